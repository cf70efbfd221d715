# `migrate` called an intact archive damaged if an attachment was in an earlier archive

**Found by** an independent tester (a model). After `--release` and a change of the archive, `migrate` said "attachment mask is absent", and exited with 3. No released version has this bug.

**Cause.** A new check of absent records exempted the frames and results of an earlier archive. The manifest does not record which attachments are there.

**Fix.** `migrate` expects the attachments only of a run that has no record in an earlier archive. For any other, `verify`, the scrub and `run import` still name an absent one.

**Test.** `test_migrate_does_not_expect_the_attachments_of_a_run_that_an_earlier_archive_has`.
