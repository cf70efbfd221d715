# A full registry forgot the buffered frames of a crashed sender

**Found by** an independent tester (a model). With the registry at its quota and a receiver down, a sender was killed with 100 frames
in its buffer. `finish` gave 200 of 300 frames, and the run read as complete.

**Cause.** A full registry parked and then refused the whole report, with its `frame_extent`, and the sender repeated the same report.
The close of its connection proved the crash, so the count was certain.

**Fix.** A full registry stores the `frame_extent` of a report, or of a request for the next session, and refuses the rest at once.
Each repetition has the current extent, which covers failed frames too. A sender that exits while such a request is parked for
another reason is only presumed dead, so a derived count is uncertain.

**Cost.** At the quota, each sender rewrites its session record up to twice a second. Compaction frees that space.

**Tests.** `test_buffered_frames_of_a_sender_that_crashes_at_the_quota_are_gaps`,
`test_repetition_of_a_refused_report_covers_later_buffered_and_failed_frames`,
`test_count_is_uncertain_if_a_sender_crashes_while_its_request_is_parked`.
