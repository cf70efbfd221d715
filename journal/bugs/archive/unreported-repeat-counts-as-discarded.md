# An acknowledged repeat of a discarded frame still counted as discarded

**Found by** an independent tester (a model). Between the acknowledgment and the sender's next report, `iter_frames` omitted 50 of 50 such frames,
and `reprocess` excluded 30 of 40 for good.

**Cause.** Reads waited for reports only for unsaved frames, and a discarded frame counts as saved. `create_run` never waited.

**Fix.** Both wait for a report from each open sender whose partition has a discarded and released frame, or until its session is sealed.

**Cost.** One report's delay for such a read or reprocess, and the session timeout if that sender is paused.

**Test.** `test_unreported_repeat_does_not_count_as_discarded`.
