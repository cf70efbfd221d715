# A receiver's death killed the sender's program

**Found by** an independent tester (a model).

**Symptom.** A program with the default action for SIGPIPE ended, with its buffered frames, when a receiver died during a send.

**Cause.** `sendfile` cannot pass `MSG_NOSIGNAL`.

**Fix.** The threads of write streams and of the registry client block SIGPIPE, so the write raises `BrokenPipeError` and the
batch fails over. The program's own signal action is unchanged.

**Test.** `tests/unit/transport/test_sigpipe.py::test_sendfile_to_a_closed_connection_fails_the_batch_only`
