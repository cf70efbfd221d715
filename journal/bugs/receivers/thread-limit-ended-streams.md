# A short time at the limit of threads ended write streams for good

**Found by** an independent tester (a model), who let another process of the same user take all threads while a receiver restarted.

- A sender never connected to that receiver again, and with two receivers each later frame failed.
- A receiver that forwarded to it lost one buffer with each attempt, until its ingest pool was empty. It still reported no problem.

**Cause.** `Thread.start` raises `RuntimeError`, which the code that handles failed connections did not expect. It ended the thread that reconnects a `WriteStream`, without a report, and it left
`Ingest._receive_batch` without the release of the batch's buffer.

**Fix.** A thread that cannot start is a failed connection: the stream reports a disconnect and retries, and a copy that gets no stream fails like any other. A batch's buffer is released at any exception before the store has it.
Two more cases of the kind were found by reading. The lookup of a host name now falls back to its last answer, or fails as a connection does. A receiver that joined while a sender had no thread ended all of that client's senders; its streams are now opened at a later tick.

**What remains.** A receiver that cannot start a thread for a directive of the coordinator logs that and exits, so that its supervisor restarts it.

**Tests.** `test_thread_limit.py` and `test_sender_at_its_limit_of_threads_connects_to_a_new_receiver_afterwards`.
