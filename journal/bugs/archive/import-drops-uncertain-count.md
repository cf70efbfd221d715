# An import was complete although the original may have lost its last frames

An independent tester (a model) suspected this from the code. A run that showed "Last frames may be lost" was archived and imported.
`run finish` of the import exited with 0, and status had no warning.

**Cause.** No file recorded `is_frame_count_uncertain`.

**Fix.** The master file has that attribute, and `FileVersion` includes it, so the file is written again when the count is confirmed or becomes uncertain.
`run import` finishes such a run with `may_lack_last_frames`, which now also applies to a given `frame_count`. The gateway passes it only for a derived one.
A derived count would not do for the import: it drops trailing gaps, or reaches the expected count and is then certain.

**Cost.** An export from before the confirmation of a count is no longer current, so `run delete` asks for the export to be repeated.

**Test.** `test_imported_run_keeps_an_uncertain_frame_count`.
