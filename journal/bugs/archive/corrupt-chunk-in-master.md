# An image with a corrupt compressed block failed reads of the master file

**Found by** an independent tester (a model). The export listed nothing, and any slice with that image raised `OSError`. A frame that was corrupt in
its file and lost in the cluster was not listed either.

**Cause.** The writer checked only the block lengths. The master file trusted each wedge file's index.

**Fix.** The writer decompresses each image once, and masks and lists one that fails. An export masks and lists the frames that it could not verify.

**Cost.** One decompression for each image that an export, an archiver, a draft or a program's input writes, and one more when an archiver verifies a
draft. The archive's figures for CPU time predate this.

**Tests.** `test_image_with_a_corrupt_block_is_masked` in `tests/unit/formats/test_damaged_files.py`, and `tests/faults/test_following_exports.py`.
