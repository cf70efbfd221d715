# `Sender.close` in a signal handler could wait for ever

**Found by** an independent tester (a model), with a SIGTERM handler that closes the sender of a loop of small frames.

**Cause.** The handler ran under the intake's reentrant lock, and waited for the sender's thread, which needs that lock.

**Fix.** `close` and `flush` raise `InvalidRequestError` if their thread holds the lock. The error unwinds the interrupted call, and `with`
then flushes. Releasing the lock for the handler was rejected: if the handler returned, the interrupted call would add its frame to a
batch that was already sent. The far shorter locks of a future and of `get_status` are not checked.

**Test.** `tests/faults/test_sender_close.py::test_signal_handler_that_interrupts_a_send_cannot_wait_for_the_sender`.
