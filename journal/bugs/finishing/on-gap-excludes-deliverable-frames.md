# `on_gap="exclude"` excluded frames that another sender delivered, and kept gaps that nobody would fill

**Found by** independent testers (models), without any fault; the last row by reading.

| Effect | Cause | Fix |
|---|---|---|
| One partition's `report_gaps` excluded 300 acknowledged frames of the other | Failures were not compared with the partition | The registry keeps only those in the session's partition |
| The unsent frames of a partition that started after `finish(N)` blocked their wedges | Only the first finish excluded | Each finish does, for the senders that have closed by then |
| A refused repeat excluded a frame whose original was in flight | Every failure was reported as a gap | A report omits numbers that are still in the buffer |

**Tests.** `test_reported_gaps_concern_only_the_partition_of_their_sender` and
`test_repeated_finish_excludes_the_unsent_frames_of_a_later_partition` in `tests/unit/registry/test_finish_evidence.py`, and
`tests/unit/sender/test_seal_answers.py::test_refused_repeat_is_no_gap_while_its_original_is_in_flight`.
