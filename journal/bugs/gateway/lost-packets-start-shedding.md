# One short loss of packets made all readers shed a burst

**Found by** an independent tester (a model). With `rx_zmqhwm` 4,000, a burst of 2,400 frames fits. One port omitted 12 frames, and the gateway then shed 940 more. It was a regression of the shedding at the first gap.

**Cause.** Any gap of ten images behind a slow reader was taken for an overflow, and the momentary queue length for the capacity. The developer had listed that as a cost, which was wrong: it breaks the promise that a burst which fits loses nothing.

**Fix.** An overflow has a position that lost packets have only by chance. libzmq accepts a whole number of batches, each as long as the queue that the next image finds. The reader counts its connection's messages, and requires that. The gaps that the real slsReceiver left in a second acquisition followed messages 5,000, 5,500 and 5,500. This also replaces the rule for the short gaps of a slight overload.

**Costs.** Only capacities that are multiples of 250 are tried. Steps of 50 matched a round frame number in the first test. Any other `rx_zmqhwm`, or a rejected message on the connection, leaves the earlier rule of two long gaps. A loss of packets exactly at such a position cannot be told from an overflow, and still starts the shedding.

**Tests.** `test_lost_packets_during_an_overload_that_the_queues_absorb_start_no_shedding` and `test_gap_starts_shedding_only_after_a_whole_number_of_batches`.
