# A failed repeat excluded its original

**Found by** an independent tester (a model), under `on_gap="exclude"`. Repeats that timed out in a registry outage excluded 100 acknowledged
frames. Without any fault, refused duplicates excluded 17% of the frames, which were buffered and then acknowledged.

**Cause.** The sender reported the failure as a gap unless the original was queued or in flight. That missed an original that was acknowledged
but unreported, still in the intake, or whose number a shed duplicate had removed from `_pending_numbers`.

**Fix.** Reports and closes omit saved frames from their gaps. The intake hands over its filling batches before a failure, and omits reserved
images from it. If a gap has a pinned row, the report omits the frames of every unresolved batch. An original that fails later reports its own gap.

**Cost.** A refusal ends the filling batches early.

**Tests.** `tests/unit/sender/test_gap_reports.py`.
