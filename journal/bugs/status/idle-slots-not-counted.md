# After failed attempts, live slots were not counted as workers

**Found by** an independent tester (a model), in a browser. Four slots counted as 0 to 4 for minutes, with a false "No workers".

**Cause.** A slot waited out its backoff before every claim until it had a result, also after a claim that found no work.
The registry counts a slot without a claim or a lease only for 10 s after a failure.

**Fix.** A slot backs off once after each failure. A slot that fails every wedge still takes only one in 5 s.

**Test.** `test_slot_backs_off_only_before_the_first_claim_after_a_failure`.
