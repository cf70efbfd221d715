# `create_run` succeeded with attachments that the cluster had deleted

**Found by** an independent tester (a model). A client was cut off from the registry for 12 minutes between its reservation and `CreateRun`, with a takeover in between. Its run then had no geometry, and status was critical.

**Cause.** Only the reservation's tombstone refused the late request, and a tombstone expires after 10 to 20 minutes. A call without a timeout is repeated for longer. A repeat could revive a deleted run in the same way.

**Fix.** An id at or below the highest expired tombstone's is refused. The client then reserves again, as it does while the tombstone exists.

**Tests.** `test_repeated_creation_does_not_revive_a_run_whose_tombstone_has_expired`.
