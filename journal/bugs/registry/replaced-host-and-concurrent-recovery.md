# Registry hosts evicted each other, and two recoveries deadlocked

Both were found by an independent tester (a model).

**A replaced host that booted again** removed its replacement from etcd, because a guard removed any member with its name, and the two
repeated that every 2 s. A guard that is no member now exits if a member with its name answers at another address, or if it has been
a member and every other guard has another address for it. Its coordinator waits up to 10 s for that check, because no client could reach it.
The first version let the other guards' agreement override the first rule. The test showed that they still have the old address until their restart.

**Two `registry recover` commands** each rebuilt one survivor, since a rebuilding guard counted as absent, and each guard broke the tie
in favor of the other. A guard now reports that it is rebuilding, reads the others' reports after setting its own flag, and refuses
if a rival or a quorum exists. Ties are broken by address.

Tests: `test_replaced_host_exits_and_evicts_nobody`, `test_concurrent_rebuilds_leave_one_quorum`,
`test_every_guard_prefers_the_same_of_two_recovered_logs`.
