# Running receivers never connected to added registry nodes

**Found by** an independent tester (a model). The registry grew from three nodes to five. Once a new node was the coordinator, a standby relayed
the receivers' calls until their restart, and `status --check` blamed the network.

**Cause.** A reload of the cluster file took only the hosts of known names.

**Fix.** A reload also adds the new names, and an unknown coordinator starts one. A new node's authentication error fails no call, so a wrong file stays safe.

**Cost.** A client whose file lacks the coordinator reads that file at most every 2 s.

**Test.** `test_client_connects_to_a_node_that_was_added_to_the_file`.
