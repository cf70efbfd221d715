# Open: one open dataset cannot read more wedge files than the process has descriptors

**Found by** an independent tester (a model). With a limit of 1,024, a loop over one open `/entry/data/data` failed near image 1,005 of 1,100 wedges.

**Cause.** HDF5's `H5Dvirtual.c` opens a source at its first read. Its only calls of `H5D_close` are for a source that has the wrong rank or is probed for
an unlimited extent, and at the close or refresh of the virtual dataset. No property of the file limits the open sources, and nested virtual datasets
stay open in the same way.

**Fix.** None exists within the stored layout. The read fails and never gives wrong pixels, and a reader that reopens the dataset, as dxtbx does, or
raises `ulimit -n`, reads everything.

**Rejected.** External raw storage is closed after each read, but permits no compression. Fewer, larger files would change the names that stored
results use (see [export](../../decisions/export.md)).

**Cost.** None.

**Tests.** `test_one_open_dataset_reads_more_wedge_files_than_descriptors` in `tests/unit/archive/test_master.py`, which is expected to fail.

**Later.** This became [a stated limit](../../decisions/archive-limits.md), and `test_more_wedge_files_than_descriptors_give_right_pixels_or_an_error` has replaced that test.
