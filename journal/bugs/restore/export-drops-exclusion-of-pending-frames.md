# `export cluster` erased the exclusion of frames that were saved after the last manifest

**Found by** an independent tester (a model). Frames 10 to 19 were excluded while three of them were still in transit. After a reset without a dump, the import processed those three.

**Cause.** Only a recovered manifest had `rejected_gaps`. In an archiver's, every excluded gap passed for an exclusion that ends when its frame is found.

**Fix.** The registry lists the frames that a run excludes for their content, and every manifest records which gaps are among them.

**What remains.** A manifest that an earlier version wrote for an open run lacks the field until the run changes.

**Tests.** `test_exclusion_of_frames_that_were_saved_after_the_last_manifest_stays`.
