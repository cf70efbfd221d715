# A restore discarded repeats that only an earlier archive held

**Found by** an independent tester (a model).

**Symptom.** Under `--keep hits --release`, discarded frames were sent again and released into a second archive. After a change back
to the first and a restore of an older dump, 20 of 20 read as discarded, under "Complete". Their file was intact but forgotten.

**Cause.** `RUN_earlier.json` omitted each frame whose stub the present directory had.

**Fix.** That file has a second, optional list, `repeated_frames`. Such a frame counts as forgotten unless the registry knows it
as released and not discarded. A wedge job then copies it, or names the directory that it cannot read. The first list could not serve,
because it also has stubs, which are rightly discarded.

**Test.** `tests/faults/test_returned_files.py::test_restore_keeps_repeats_that_only_an_earlier_archive_holds`
