# One node that could not catch up cost every restarted node its vote

**Found by** an independent tester (a model), with five nodes and a firewall on one node's peer port.

**Symptom.** Each node that restarted removed its member, and was refused with "too many learner members". After two restarts and the loss of one more host, the registry stopped although three healthy nodes ran.

**Cause.** etcd admits one learner. A guard removed another node's learner only if that node's guard did not answer.

**Fix.** A guard that has waited 10 s for a learner removes it. Its own timeout doubles, up to 640 s, each time that it has been a learner without becoming a voter.
So a node that cannot catch up yields to healthy ones, and two nodes that are only slow stop removing each other.

| Option | Verdict |
|---|---|
| Measure the learner's progress | Not built. A snapshot in transit does not advance the log, and a learner can receive entries without ever being promoted |
| A fixed timeout | Two nodes that each need longer would remove each other for ever |
| Keep the own member until the learner has gone | Not built. A voter that is down raises the quorum, so its early removal helps |

**Cost.** If two nodes rejoin at once and one needs over 10 s, its transfer is repeated.

**Tests.** `test_restarted_member_replaces_a_learner_that_cannot_catch_up` and `test_learner_timer.py`.
