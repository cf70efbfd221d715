# A dead sender made reads of archived hits time out without a reason

**Found by** an independent tester (a model). A sender died while both receivers were down. `iter_frames` over archived hits failed after 30 s.

**Cause.** A range with discarded frames [waits for the sender's report or seal](unreported-repeat-counts-as-discarded.md), and no seal is possible then.

**Fix.** The read still cannot succeed: only the absent receivers know whether a discarded frame was sent again, so skipping it could omit an
acknowledged frame. After 10 s of sealing, the call fails at once, and its error names the frames, the receivers and the remedy.

**Cost.** In this state `reprocess`, and reads of a range with a discarded frame, are unavailable. `read_frame` of a hit works.

**Test.** `test_repeat_on_absent_receivers_does_not_count_as_discarded[0-exit-read]`.
