# A slow etcd renewed a paused worker's lease for ever

**Found by** reading, and reproduced by an independent tester (a model) with one stall of 1.5 s in each lease term.

**Cause.** Every transaction that took over a second gave each lease and session a new term, so that clients could reconnect.

**Fix.** Outages restart a timer at most three times without a request from its client. The clock that expires leases stops during
an outage anyway, so a live client keeps at least one full term of service in which to reconnect. The same limit applies to
the timers of receivers and archivers: a silent receiver stayed up and was never repaired, and a paused archiver kept its job.

**Tests.** `tests/unit/registry/test_slow_store.py`.
