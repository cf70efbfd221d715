# `archive --forget` during an adoption left discarded frames unexcluded

**Found by** an independent tester (a model). The scan returned a reprocessed run, the run jobs failed, and the operator ended the archive. Each wedge with a
discarded frame then failed for ever.

**Cause.** Discarded frames are excluded at the end of the adoption, but only the commit of a run job did that. `--forget` also ends an adoption.

**Fix.** Both call `Adopter.exclude_discards`.

**Test.** `test_archive_that_is_forgotten_during_adoption_excludes_the_discarded_frames`.
