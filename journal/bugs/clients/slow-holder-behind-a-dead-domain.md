# A read waited for 32 dead receivers before it asked a slow holder again

**Open.**

**Found by** the loss of 32 of 192 receivers in [the repeated main job](../../measurements/main-job-repeated.md).

**Symptom.** 60 of 13,253 attempts of workers failed with "no receiver returned a valid copy ... within 30 s". Each message names at least one live receiver that had timed out, and nearly all name 15 to 32 dead ones. Every wedge succeeded later.

**Cause.** [The search tries a silent failure domain last](read-waits-for-each-receiver-of-a-dead-domain.md), but it ends a pass over all receivers before it asks any of them again. If the one live holder is silent for 1 s,
the dead receivers then take 1 s each, which exceeds the timeout of the read. With six receivers, the same pass costs 1 s.

**What a fix needs.** A pass could skip the receivers whose probe has failed, or ask them concurrently. Neither was tried.

**Test.** `test_read_retries_a_slow_holder_before_the_rest_of_a_silent_failure_domain`, which is expected to fail.
