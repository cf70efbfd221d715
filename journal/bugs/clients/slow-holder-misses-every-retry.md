# A slow holder behind a dead failure domain still failed reads

**Found by** a reviewer (a model), in what [the earlier fix](slow-holder-behind-a-dead-domain.md) had left: a holder that misses every retry, and one with a silent neighbour.

**Cause.** The retries never got more than the first pass's 1 s, and that pass, through 32 dead receivers in turn, outlasted the read.

**Fix.** Once two receivers of a domain have timed out, each pass asks the rest of that domain at once, for one record. A dead domain then costs one timeout a pass, so later passes, with longer timeouts, are reached. The schedule of retries is gone.

**Cost.** A thread for each receiver of such a domain, for one timeout. Only a read that has not found a record in the other domains pays that.

**Test.** `test_read_reaches_a_slow_holder_behind_a_silent_failure_domain`.
