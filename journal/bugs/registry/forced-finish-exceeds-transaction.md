# `finish --force` with 4,096 partitions exceeded etcd's limit on operations

**Found by** the test of the stated limits, after a reviewer (a model) had suspected it.

**Cause.** Every abandoned session was written in one group, and so in one transaction, which etcd refuses each time.

**Fix.** Each record ends a group. The request is repeated to a successor that has loaded only some.

**Test.** `test_steps_and_replies_are_bounded[build_many_senders]`.
