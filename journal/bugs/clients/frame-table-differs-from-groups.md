# The frame table and the groups disagreed about a frame's value

**Found by** an independent tester (a model), and from the author's own list of limits.

**Symptoms.**
- One text among added booleans turned them into `"0"` and `"1"`, so `find_frames` returned 9 of 59 dark frames. One `1` among them made 100 frames look like conflicts.
- NaN in an image's metadata was the group `nan`, and contradicted the value that the timing system added later.
- `merge --group-by` named a list, a map, a long text, or a boolean among numbers differently than a worker does.
- The table did not warn of a lost chunk of added metadata, and lacked the `crystal_counts` that a Python processor had committed.

**Cause.** The table and `--group-by` took their values from the columns of the HDF5 files, whose conversions suit CrystFEL and lose the type. So there were two rules for
the identity of a value, and the second depended on the other values of a column.

**Fix.** `protocol/groups.py` has the only rule. A column that mixes types holds the names of the groups. The second index of a wedge file keeps the original values of each
column that converts one, and is unchanged for any other file. For a map or a value past the limits of a column, `--group-by` reads the frames whole.
Readers and manifests record the frames of lost chunks, and a listed result has its crystal counts.

Reading whole frames wherever a column is ambiguous would have needed no new field. It was rejected, because a key with the integers 0 and 1 is ambiguous, and is common.

**Still open.** A wedge file from before 0.4.1 has only the converted values.

**Tests.** From `test_value_of_another_type_leaves_the_booleans_of_a_column_in_their_groups` on, in `tests/unit/archive/test_open_archive.py`.
