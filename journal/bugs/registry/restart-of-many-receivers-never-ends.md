# After a restart of 192 receivers, the coordinator did not recover

**Found by** restarting every process of the cluster of [the main job](../../measurements/main-job.md).

**Symptom.** 100 s after the restart, the coordinator was active but answered no client within 30 s. It had 16,000 open connections and used its whole core.

**Cause.** The first sync of a restarted receiver examined the pending drops of every absent receiver, and listed the absent receivers again for each of them.
That took 73% of the samples of the coordinator's main thread. A round of such syncs is cubic in the receivers, and outlasted their timeout of 10 s. A receiver without a directive then
sends the same first message again, so the queue did not drain.

**Fix.** The absent failure domains are computed once for each message. With the quadratic scan removed, all 192 receivers were up within 10 s of their start.

**What remains.** The coordinator still executes the calls of a client that has given up, so any other message that takes it 50 ms could do the same in a cluster of this size.

**Test.** `test_first_sync_after_a_restart_of_every_receiver_is_linear_in_the_receivers`.
