# Hits that were sent again after the loss of the archive were never released

**Found by** an independent tester (a model), as a regression of [an earlier fix](returned-stub-file-erases-frames.md).

**Symptom.** A `--keep hits` archive was lost and replaced, and its hits were sent again. The receivers filled, and senders failed.

**Cause.** A wedge released nothing until its lost stubs returned, and they never could.

**Fix.** The wait protects only what a returned file would erase. It ignores the stubs of other archives, and frames that were sent
again and have no stub, since the lost file had those whole.

**Limits.** A frame that fills a gap of such a wedge and is then sent a second time counts as one of those. If the file is lost for good
and its archive stays, the wedge's other new frames stay on the receivers.

**Test.** `test_lost_stubs_block_only_releases_that_a_returned_file_would_erase`.
