# Repair on full disks left an open sender too little for its last frames

**Found by** a new assertion, after a reviewer (a model) saw that no test sent frames after `drain --dead` any more.
In 2 of 11 runs, the last of the expected frames was not acknowledged.

**Cause.** Repair left free exactly the payload bytes that open senders would still write. Entries have headers, and a
receiver refuses frames once less than 1 MiB is free.

**Fix.** Repair leaves 2% and 2 MiB more. A sender that opens after repair has filled the disks waits with "the disk is
full", and continues when a run is deleted. Results are stored meanwhile, from `result_reserve`.

**Cost.** That much less is repaired until the sender closes.

**Test.** `test_second_copies_take_the_last_space_and_a_drain_does_not` in `tests/faults/test_replica_targets.py`.
