# A reset made a receiver active that `drain --dead` had retired

**Found by** an independent tester (a model). The receiver had been down at its retirement, and reached the new registry first. It stayed active after the others had shown their newer lists, and stored 17 MB of the next run.

**Cause.** An inherited retirement was applied only to a receiver that had not joined yet.

**Fix.** A receiver that has joined is drained. Like every drain after a reset, that ends only after the purge.

**Rejected.** Retiring it at once would lose frames if two such receivers had joined first and acknowledged them.

**Tests.** `test_dead_receiver_that_joins_a_new_registry_first_is_retired_again`.
