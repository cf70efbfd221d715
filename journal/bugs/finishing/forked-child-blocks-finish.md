# The forked child of a killed sender blocked the finish

**Found by** a model as a lead, and reproduced on real processes by the author of the fix (a model).

**Symptom.** A sender forked a child that never used the client, as a `multiprocessing` pool does, and was killed. `finish` waited for
as long as the child lived.

**Cause.** The child inherited the registry connection. The registry takes a silent sender with an open connection for a paused one.

**Fix.** A fork handler replaces the child's copy of each registry connection with `/dev/null`. It compares the inode first, because the
event loop may have closed the descriptor, and another file may have its number.

**Limit.** The handler misses a fork by native code without an `exec`, and a fork during the TCP handshake. `finish` then waits until
the child exits, or needs `force`.

**Tests.** `tests/faults/test_forked_client.py`.
