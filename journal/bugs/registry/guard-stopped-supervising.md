# One error ended the supervision of an etcd member for good

**Found by** an independent tester (a model). After 1.3 s at the limit of threads, a node that was catching up stayed a learner. One further failure then stopped the registry with two of three nodes running (3 of 3). A voter no longer verified its database. Nothing was logged.

**Cause.** The guard ran its four watchers in a task that nobody awaited. An exception in one cancelled the others, and was never retrieved.

**Fix.** An exception is logged, and the supervision starts again after a second. Ending the node was the other option, but an error of the shared directory of the cluster file would then have stopped all three members at once. The other tasks of the package are awaited or have a callback.

**Tests.** `test_supervision_resumes_after_an_error`.
