# An overloaded JUNGFRAU gateway lost far more than its share

**Found by** the rate benchmark: at 12 to 23% of overload, only 51 to 58% of the frames stayed whole.

**Cause.** A shed piece still had to be sent and received. The readers then failed to catch up within one prefix, stopped shedding, and left the losses to each port's queue.

**Fix and cost.** A reader that lags [suspends its subscription](../../decisions/jungfrau-shedding.md#a-reader-that-lags-suspends-its-subscription). An end message after a suspension no longer proves the last frame. The start of an overload remains a known issue.

**Tests.** `test_shortage_of_cpu_time_costs_about_its_share_of_the_frames` and `test_slow_network_costs_about_its_share_of_the_frames`. The second replaces a test of the removed backoff.
