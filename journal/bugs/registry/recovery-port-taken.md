# A recovery lost its port, and blamed the database

**Found by** continuous integration, in `test_guard_keeps_a_log_whose_writes_the_quorum_lacks`: `registry recover` reported a corrupt database,
and etcd had logged "address already in use".

**Cause.** The private etcd of a recovery or trial got two ephemeral ports, which the kernel could assign again before etcd bound them.

**Fix.** One closed connection leaves each port in TIME_WAIT for 60 s.

**Cost.** Two local connections.

**Test.** `tests/unit/cluster/test_local_ports.py::test_ports_of_a_private_node_stay_reserved_for_etcd`.
