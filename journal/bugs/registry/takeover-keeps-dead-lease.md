# A takeover kept the lease of a dead worker

**Found by** an independent tester (a model). A worker that died together with the coordinator held its wedge for a whole new term of 600 s.

**Cause.** Only a closed connection started the grace period, and a new coordinator has seen none.

**Fix.** After a load, each holder has the grace period of an outage in which to reconnect: 5 s, and 1 s for each 400 leases. Slow
transactions restart that period at most three times, as they do a lease. Before, they could keep it open for ever.

**Cost.** A worker that is paused for that long across a takeover loses its lease, as it does when its connection closes at any other time.

**Tests.** `test_takeover_revokes_only_the_lease_whose_holder_does_not_reconnect` and
`test_slow_store_does_not_keep_the_lease_of_a_disconnected_worker`.
