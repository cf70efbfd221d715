# A sender's bursts starved repair

**Found by** an independent tester (a model).

**Symptom.** Beside a sender of 20 MB/s in bursts, 74% of an emptied disk's records still had one copy after 60 s. A second disk
fault 32 s after the first lost 1,448 to 3,046 acknowledged records, in three runs of three.

**Cause.** Repair was paced by the instantaneous occupancy of the sender's buffer, so each burst held it at its minimum.

**Fix.** Receivers follow the minimum delay of each 0.1 s, which a burst does not raise, and repair has a reservation. A minimum
over one second was tried first, and was too late for a buffer of one second. See [scheduler.md](../../decisions/scheduler.md#the-design), and
[bug-sender-queue-starves-repair.md](../clients/sender-queue-starves-repair.md) for a later case.

**Cost.** On a full link, repair takes a share that workers would otherwise get.

**Tests.**

- `tests/faults/test_sharing.py::test_repair_ends_while_a_sender_sends_bursts`
- `tests/unit/flow/test_scheduler.py::test_bursts_do_not_slow_repair`
