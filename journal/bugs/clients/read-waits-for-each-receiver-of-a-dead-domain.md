# A read waited for each receiver of a dead failure domain in turn

**Found by** the loss of 32 of 192 receivers in [the main job](../../measurements/main-job.md).

**Symptom.** Two attempts failed, one with "no receiver returned a valid copy of frame 281980-281989 within 30 s", although the frames had a live copy. The retries succeeded.

**Cause.** A reader searches the whole preference list for a copy that a sender has placed elsewhere, and each silent receiver takes 1 s of its timeout.

**Fix.** After a receiver has failed, the search tries the rest of its failure domain last. The second copy is in another domain.

**Test.** `test_read_tries_the_rest_of_a_silent_failure_domain_last`.
