# A sender's frame count gave up an unstarted partition

**Found by** an independent tester (a model). Partition 0/3 called `finish()`, and 2/3 called `finish(300)`. `run exclude --gaps` then
excluded all 100 frames of 1/3, which had not started.

**Cause.** Any request that followed a stored one without a frame count gave up the missing partitions, whoever made it.

**Fix.** Only the documented requests do: `stopped_early`, or a frame count from a client that is not a sender.

**Test.** `test_frame_count_of_a_sender_gives_up_no_partition_after_a_stored_finish`.
