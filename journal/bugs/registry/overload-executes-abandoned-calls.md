# An overloaded coordinator executed abandoned calls, and let leases expire

**Found by** a reviewer (a model), from the measurements at scale.

**Cause.** A call that had timed out stayed in the coordinator's queue. A renewal that waited in that queue counted as missing.

**Fix.** A client that abandons a query names it in a further call, and the coordinator skips it if both still wait. Expiries compare with the time up to which the queued calls have been handled.

**Not changed.** An abandoned call that changes state is still executed. Its caller cannot know the outcome in either case, and such calls are cheap.

**Tests.** `test_no_call_is_read_while_the_batches_are_full_and_an_abandoned_one_is_skipped`, `test_time_in_the_queue_of_the_coordinator_is_no_silence`.
