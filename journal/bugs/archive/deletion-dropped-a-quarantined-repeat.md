# `run delete` removed acknowledged repeats that were quarantined

**Found by** independent testers (models).

**Symptom.** Ten discarded frames were sent again and acknowledged, and their sender died before its report. Both copies were unreadable for a while.
`run delete` succeeded without `--force`, and no file had those frames.

**Cause.** The guard counted quarantined copies only of frames that are not saved, and a discarded frame counts as saved.

**Fix.** A quarantined copy of a discarded and released frame blocks the deletion, unless it is known to predate the release.

**Cost.** If that copy never becomes readable, the deletion needs `--force`.

**Test.** `test_quarantined_repeat_blocks_a_deletion_unless_a_file_has_the_frame`.
