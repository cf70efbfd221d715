# A worker failed every wedge after its scratch directory was removed

**Found by** an independent tester (a model), who emptied `--scratch` under an idle worker, as a job epilog does.

**Cause.** A slot's directory was created once, with its process.

**Fix.** The process checks the directory after each attempt, and each second while idle. If it is gone, the slot starts a new process with a new one.
Creating it again in place would leave it without the supervisor's lock, so another worker would remove it as stale. One attempt can still fail.

**Test.** `tests/faults/test_worker_evidence.py::test_removed_scratch_directory_is_created_again`.
