# Programs outlived their attempt or their worker

**Found by** an independent tester (a model). Under `timeout`, each attempt left one more instance running. SIGKILL to the slots and then to
the supervisor left all programs running.

**Cause.** Only the slot's process group was killed. The pipe that kills that group at the supervisor's death had its read end in the slot, so
it had no effect once the slot was dead.

**Fix.** The supervisor stops and then kills the slot's descendants and the members of their sessions. It holds both ends of the pipe, each set to
signal the group when the other closes. A slot whose failed program leaves a process behind is replaced.

**Rejected.** As a subreaper, the slot would also find daemons, but it would have to reap them during an attempt without taking the statuses of
a processor's own children.

**Cost.** Each kill lists the host's processes: on a loaded host, 300 slots took 2.5 to 6.6 s to exit instead of 0.6 s.
A daemon that has left both its parent and its session survives, as does another process group at SIGKILL to the supervisor.

**Tests.** The last three in `tests/faults/test_worker_evidence.py`.
