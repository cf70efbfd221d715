# An archiver replaced a wedge file that was being put back

**Found by** an independent tester (a model). A released wedge file was corrupt, one of its frames was sent again, and `cp` took 4 s to put
the backup over it. It exited with 0, but only 1 of 10 frames was readable.

**Cause.** A wedge job took the unfinished copy for a damaged file. The copy ended in `*.damaged-*`, which nothing read.

**Fix.** The jobs of a wedge file that was lost merge its `*.damaged-*` files. Each frame is still compared with the registry's checksum.

**Cost.** Those jobs read these files too.

**Test.** `test_frames_return_with_a_file_whose_copy_outlasts_a_replacement`.
