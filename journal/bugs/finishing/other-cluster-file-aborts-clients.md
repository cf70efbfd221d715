# Another cluster's file ended running clients

**Found by** an independent tester (a model), in the [fix for replaced hosts](../receivers/replaced-registry-hosts-disconnect-receivers.md). After a
switch of the cluster file and a registry restart, a sender failed with 80 of 90 frames unsaved, and a worker exited.

**Cause.** A majority of the reloaded hosts refused the credential, which fails every call.

**Fix.** A refusal by a host from a reloaded file counts as a failed connection, until that host has completed a handshake.

**Cost.** None.

**Test.** `tests/faults/test_replaced_registry_hosts.py::test_host_of_another_cluster_in_the_file_fails_no_call`.
