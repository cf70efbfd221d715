# SIGTERM on an idle joined host turned the last early stop into lost frames

**Found by** an independent tester (a model), as a regression of [the fix for a stopped reader](stopped-reader-lost-messages-silently.md). A series was stopped after 15 of 1,000 images, and the joined host 12 s later. Status then listed 985 frames as lost.

**Cause.** With several connections, an early stop stays open until the next series. Every reader that left was an interruption, which declares the armed count of such a series.

**Fix.** The tracker records when a reader was drained on a working link. If the end message arrives over 4 s before or after that, the count stays undeclared, as after SIGTERM on the leader. The 4 s only choose between two marked outcomes, gaps and an uncertain count, so no delay makes a loss silent.

**Rejected: a PING during the drain.** Its PONG would allow a declared count. But the leader must know that the PING followed the end message, which needs new messages on the link, and a peer without PING would keep the false gaps.

**Cost.** Such a run needs `run finish --frame-count` to become complete. An early stop within 4 s of the exit still lists gaps. Ids that the detector skips before its next series are still reported as lost, because they look like a series that was in transit.

**Tests.** `test_reader_that_is_drained_long_before_or_after_an_early_stop_causes_no_gap`, `test_later_series_declares_no_count_that_a_drained_reader_has_left_undeclared`.
