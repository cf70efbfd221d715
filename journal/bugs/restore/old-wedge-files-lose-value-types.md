# Wedge files from before 0.4.1 gave `1` for `True`

**Found by** an independent tester (a model).

**Symptom.** If a key mixed booleans with numbers or text, or had lists, the frame table and the groups from such a file had the converted values.

**Cause.** Those files have only the HDF5 datasets, which convert such values. The frames still have the originals.

**Fix.** A reader of such a file reads the frames whose value may be converted: 0, 1, or text that can be JSON.

**Cost.** For an old file with an integer key of only 0 and 1, the frame table reads every frame. `export frames` to a new directory ends that.

**Tests.** `test_wedge_file_of_0_4_0_keeps_booleans_apart_from_numbers`.
