# `drain` retired a receiver whose disk was not mounted

**Found by** an independent tester (a model).

**Symptom.** The command exited with 0 at once and permitted the removal, with 28 of 100 frames at one copy and no space for
another. One disk fault then lost 14.

**Cause.** A drain looked only at the receiver's present inventory, which was empty.

**Fix.** A known disk that is absent may hold any record, so its receiver retires only when every record has two copies elsewhere.
The command waits, or names the missing space or the records without a copy. It also says when it waits for a receiver that is down.

**Cost.** Such a drain also waits for the repair of other faults.

**Test.** `test_drain_of_a_receiver_with_an_absent_disk_waits_for_every_second_copy`.
