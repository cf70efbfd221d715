# A skipping sender that was paused across a takeover stopped repair

**Found by** reading, as a limit of [the fix for skipped frames](../finishing/reported-gaps-block-repair.md). Saved frames kept one copy on nearly empty
disks until the sender reported again or was presumed dead. In one trial on a local cluster, repair took 11.2 s, and 1.1 s with the fix.

**Cause.** Only the coordinator's memory had `buffered_frame_count`. Its successor took every skipped number for a buffered frame, and
reserved the space of the whole run.

**Fix.** The session's record stores the count, in the transaction that stores the `frame_extent` of the same report. A successor therefore
finds the same skipped frames as its predecessor. A record without a count still reserves the full space.

**Cost.** One optional field in the session's record, and one more write for a report that changes the count but not the extent.

**Tests.** `test_takeover_keeps_the_buffered_frame_count_of_a_paused_sender` and `test_session_record_of_0_3_1_has_no_buffered_frame_count`.
