# The registry stayed down after a power loss during a rejoin, plus one lost disk

**Found by** an independent tester (a model), with a real power loss.

**Symptom.** One node was a learner when power failed, and a voter lost its disk. With every node running, the empty voter's etcd exited with
"member count is unequal" at each launch, and no quorum formed.

**Cause.** The guard gave an empty member the voters of the newest log. etcd compares that list with all members that a running one knows, learners included.

**Fix.** The guard reads the list where etcd does, from the peer port of a running voter. Adding the log's learners was rejected: the log does
not show which changes the running member has applied. The policy still decides alone whether the member may start.

**Cost.** One request before such a launch. If the list changes meanwhile, as while that voter replays its log, the launch fails and is repeated.

**Test.** `test_empty_member_completes_a_quorum_that_has_a_learner`.
