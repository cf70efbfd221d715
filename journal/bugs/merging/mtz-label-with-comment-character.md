# libccp4 could not open an MTZ file with a group such as "5 ps"

**Found by** an independent tester (a model), with cctbx.

**Symptom.** `merge --output` exited with 0, and `iotbx.mtz` reported "MTZ file read error".

**Cause.** A group whose value cannot be part of a label got the suffix `_#POSITION`. `#` starts a comment in libccp4's
header parser. The tests read the file with gemmi only, which accepts it.

**Fix.** The suffix is `_~POSITION`. No value gives `~`, so labels cannot collide. cctbx lists all columns.

**Test.** `tests/unit/merging/test_merger.py::test_each_crystal_is_merged_into_the_group_of_its_frame`
