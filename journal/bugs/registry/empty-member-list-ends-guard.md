# An empty member list ended a registry node

**Found by** continuous integration under load, in `test_empty_member_completes_a_quorum_that_has_a_learner`. With 24 copies of that test on
12 cores, 17 of 82 runs failed.

**Cause.** A starting etcd answers `/members` with `null` until it has replayed its first log entries. The guard of an empty node iterated
over it, and exited with a `TypeError`. The other nodes then waited for that one.

**Fix.** Such an answer counts as none, so the guard asks again.

**Cost.** None.

**Test.** `tests/unit/cluster/test_member_list.py`.
