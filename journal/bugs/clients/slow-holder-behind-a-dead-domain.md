# A read waited for 32 dead receivers before it asked a slow holder again

**Found by** the loss of 32 of 192 receivers in [the repeated main job](../../measurements/main-job-repeated.md).

**Symptom.** 60 of 13,253 attempts of workers failed with "no receiver returned a valid copy ... within 30 s". Each message names at least one live receiver that had timed out, and nearly all name 15 to 32 dead ones. Every wedge succeeded later.

**Cause.** [The search tries a silent failure domain last](read-waits-for-each-receiver-of-a-dead-domain.md), but it ends a pass over all receivers before it asks any of them again. If the one live holder is silent for 1 s,
the dead receivers then take 1 s each, which exceeds the timeout of the read. With six receivers, the same pass costs 1 s.

**Fix.** A receiver that is the only silent one of its failure domain is asked again after the 2nd, 4th, 8th and 16th timeout in another domain. With 32 dead receivers, that is about 3, 6, 11 and 20 s into the read.
The pass still asks every receiver, and the error of a failed read is still a timeout, so no answer changes. These times are computed; the main job was not repeated.

| Option | Verdict |
|---|---|
| Skip the receivers whose probe has failed | Not tried. A pass would no longer ask every receiver |
| Ask the silent domain concurrently | Not tried. It needs a thread and a connection for each of its receivers, in every read |
| Retry after each timeout | It doubles the time of a pass |
| Retry after 2, 4, 8 and so on | Chosen. A single dead receiver beside a dead domain of 32 adds at most 5 s to a pass |

**What remains.** The read still times out, and its attempt is repeated, if the holder misses all of those retries, or if another receiver of the holder's domain is silent too.

**A wrong guess.** The first version counted only `TimeoutError`, like the test's model. A real socket showed that the timeout of `recv` is a `BlockingIOError`, which is the slow holder's error. The model now raises both.

**Tests.** `test_read_retries_a_slow_holder_before_the_rest_of_a_silent_failure_domain` and `test_retries_of_a_silent_receiver_omit_no_other_receiver_from_the_pass`.
