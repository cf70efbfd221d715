# A stalled run advised adding a receiver while receivers awaited `accept-disks`

**Found by** an independent tester (a model). Only the cluster's status named the command.

**Cause.** The remedy for too few writable failure domains knew only of receivers that are down or full.

**Fix.** It names the receivers, and both ways out: mounting the old disks, and `receiver accept-disks`. It costs nothing.

**Test.** `test_run_summary_names_accept_disks_while_receivers_await_it` in `tests/unit/registry/test_receiver_identity.py`.
