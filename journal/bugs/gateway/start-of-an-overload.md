# The start of an overload cost far more than its share

**Found by** the developer of the previous fix (a model). It was a known issue: each port lost other frames until the second overflow had been read. A model with libzmq's real queue then showed that an overload below 2% never started the shedding.

**Cause.** One gap could not be told from a stall, short gaps were taken for lost packets, and the shedding discarded a backlog that the queues would have held.

**Fix.** A reader [measures the queue at its first gap](../../decisions/jungfrau-shedding.md#shedding-starts-at-the-first-overflow-and-keeps-the-backlog), and the readers keep their backlog. In the model, the worst of the moderate cases went from 903 frames beyond the share to 201. That some frames are lost on different ports [cannot be avoided](../../decisions/jungfrau-shedding.md#no-rule-can-precede-the-first-overflow).

**Tests.** `test_brief_overload_costs_only_its_share_of_the_frames`, `test_backlog_that_stays_queued_offsets_the_overflows_before_the_shedding`, `test_severe_overload_costs_about_its_share_of_the_frames` and `test_short_gaps_start_shedding_only_if_one_queue_length_is_between_them`.
