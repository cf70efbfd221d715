# A worker removed a shared memory file that another process had open

**Found by** the test suite on a loaded machine, in `test_killed_attempt_leaves_only_other_files_in_shared_memory`.

**Cause.** After a killed attempt, the worker looks for other users of each file that the program had created. One descriptor that closed during
that scan raised an error, which ended the scan of its whole process. That this happened in the failed run is inferred from the code.

**Fix.** The error skips only that descriptor. It costs nothing.

**Test.** `tests/unit/test_shared_memory_users.py` closes a descriptor during the scan.
