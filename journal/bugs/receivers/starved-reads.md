# Reads starved beside ingest

**Found by** trials on capped links. An independent tester (a model) found the forced congestion control.

**Symptom.** At 110% load, 1% of the whole wedges got a result during the stream. One slow receiver slowed the reads of all to 3
MB/s. Full disks throttled the archiver. After a stream, unthrottled reads made repair time out. A lossy link carried an eighth of
its rate.

**Cause.** One signal, the occupancy of the sender's whole buffer, paced every class on every receiver, and nothing paced them
without a sender. Every connection used Reno.

**Fix.** Each receiver has one scheduler, with its own delay, a reservation for each class and a window for each resource.
Connections between machines use the host's congestion control. [scheduler.md](../../decisions/scheduler.md) has every version and trial.

**Cost.** A blocking sender slows to the rate at which workers read. Overload on full links leaves 87% of the wedges whole instead
of 89%.

**Open.** Beside a link that is five times slower, the backlog still grows ([scheduler.md](../../decisions/scheduler.md#open)). An audit also
found, in a unit test only, that healthy receivers yield while a slow peer's batches are almost as late as the sender's buffer is
deep: the lowest delay and the lowest time to overflow of an interval come from different batches. Deriving the time from the lowest
buffer depth and the lowest delay passes that test and the scheduler's model, but was rejected: beside a sender with a delay of
0.05 s, reads no longer yield to one that is 0.03 s from refusing frames (its overflow pressure falls from 2.0 to 0.08). A fix needs
a standing load for each sender, and trials on capped links. The second case of the last test below is expected to fail.

**Tests.**

- `tests/unit/flow/test_scheduler.py::test_workers_keep_up_in_overload`
- `tests/unit/flow/test_scheduler.py::test_archiver_precedes_the_workers_when_the_disks_fill`
- `tests/unit/flow/test_scheduler.py::test_reads_that_free_space_do_not_yield_when_the_disks_are_about_to_be_full`
- `tests/unit/flow/test_scheduler.py::test_reads_fill_an_idle_link_without_a_long_queue_and_no_class_starves`
- `tests/unit/transport/test_connection.py::test_socket_keeps_the_congestion_control_of_the_host`
- `tests/unit/flow/test_slow_receiver.py::test_slow_receiver_delays_only_its_own_reads`

**Later.** The audit's case became [a deliberate limit](../../decisions/slow-receiver-trials.md), whose test passes, but no later entry has a fix for the backlog beside a slow link.

A second reader (a model) looked for a quick test of that backlog. In the model of one receiver, with a fifth of the rate and a load of 1 to 4, the reads kept up with the frames that the receiver took, with either kind of sender.

`test_receiver_on_a_slow_link_serves_reads_while_the_buffer_of_the_sender_is_nearly_empty` shows its first cause on a virtual clock, and is expected to fail. It does not model the backlog itself.
