# A worker hung at its start if its processor printed much at import

**Found by** an independent tester (a model), with a module that prints 200 KB while it fills a cache under a file lock. No release had this bug.

**Cause.** A slot's output is a pipe, which the supervisor read only once it waited for that slot. It waited for the slots in turn, so the first
could wait for a lock whose holder was blocked on its full pipe.

**Fix.** The supervisor reads the output of all slots before it waits for any. It costs nothing.

**Test.** `tests/faults/test_worker_evidence.py::test_slot_that_prints_much_at_import_blocks_no_other_slot`.
