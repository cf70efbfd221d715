# At the limit of threads, workers and registry nodes exited with a traceback

**Found by** an independent tester (a model), beside [the same fault of receivers and senders](../receivers/thread-limit-ended-streams.md). To reproduce it, another process of the same user took the rest of `ulimit -u` for 28 s.

**Symptom.** A worker with `--command` exited, because the thread of a commit could not start. All three registry nodes exited, because their periodic probe of the launch guards starts threads. A worker that was starting said only "Resource temporarily unavailable". Nothing was lost.

**Cause.** `Thread.start` raises a plain `RuntimeError`, which nothing expected.

**Fix.** A slot that gets no thread commits on its own, an upload that gets none fails its attempt, and a child that gets none is started again. The coordinator repeats its periodic probes. Any command that cannot go on exits with one line that names the limit.

**Result.** In one run each, a Python worker and a `--command` worker outlasted the limit and completed their run. Two of three registry nodes outlasted it. gRPC aborted the third after it had logged `pthread_create failed`, which we cannot prevent, and the run was complete after its restart.
A coordinator that gets no thread for a stored part also still exits, so that a standby takes over.

**Cost.** At the limit, a slot waits for each commit, which includes the 5 s of an undeclared result.

**Tests.** `test_thread_limit_exits.py`.
