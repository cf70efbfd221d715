# A restarted gateway stored the last images of a series in the next series

**Found by** an independent tester (a model). The detector repeated its ids and armed the next series within 1 s. Twenty images were
processed with the next sample's start message. A late end message likewise finished the next run before its first image.

**Cause.** The images waited `--reorder-timeout` for a start message. Meanwhile the next series got its run, which was then the newest with
those ids, and had no image that could contradict them.

**Fix.** Before a writer creates a chain, it records the `chain_id` in each earlier unsaved series with those ids, whose lookup omits it.
Chains are now ordered by their oldest run, because the resulting continuation is newer than the next series' run and would hide it.

**Rejected.** Comparing `series_date` with `arm_date` fails for detectors without dates, and creation times depend on two hosts' clocks.

**Cost.** One pass over the unsaved series for each new chain.

**Tests.** `tests/integration/test_gateway_continuations.py::test_last_images_do_not_join_the_next_series_with_equal_ids` and
`test_late_end_message_does_not_finish_the_next_series`.
