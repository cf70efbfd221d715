# Released results stayed lost after their one lost file was put back

**Found by** an independent tester (a model). `RUN_results.bin`, or only its index, was absent for 15 s. With the same file back, no result was readable.

**Cause.** The archiver had written a new, empty pair. It overwrote an index without a file, and it kept a file without an index but never read it again.

**Fix.** A lone index is kept as `*.superseded-*` too. A replacement pairs each file and index that lack their partner. Every part is still checked against the
registry, so a wrong pair gives no result.

**Test.** `test_results_return_with_the_one_file_that_was_lost`.
