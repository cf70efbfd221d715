# A corrupt head was reported as a missing quorum

**Found by** a second reader (a model). With the head damaged in every etcd member, `status` said "it cannot reach a quorum of etcd" beside three healthy members. Only `cluster check` named the head, after about a minute.

**Cause.** The etcd client treats a member with a corrupt head as one that did not answer, and the coordinator was told only that there was no answer.

**Fix.** The client keeps the reason until it reads a usable head, and the coordinator gives it to its callers.

**Tests.** `test_head_that_is_corrupt_in_every_member_is_named_as_the_cause`.
