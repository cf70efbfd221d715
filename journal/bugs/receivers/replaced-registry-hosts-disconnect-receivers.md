# Receivers and clients kept the addresses of replaced registry hosts

**Found by** an independent tester (a model), who replaced two registry hosts under other names, as documented, and then killed the third node.
A quorum ran, but every receiver was down until its restart.

**Cause.** Each process read the addresses once, and the procedure restarts only registry nodes.

**Fix.** After a failed connection, receivers and clients read their cluster file again, on a thread and at most every 2 s. If a node's `host` has changed,
they alternate between it and the last host that worked, so a wrong file disconnects nobody.

**Limit.** The new file must reach each host, at the path from which the process has read it.

**Test.** `tests/faults/test_replaced_registry_hosts.py`.
