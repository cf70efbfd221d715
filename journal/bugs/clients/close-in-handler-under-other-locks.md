# `close` in a signal handler waited for ever during `get_status` or the first `send_image`

**Found by** an independent tester (a model), with a SIGTERM handler that closes the sender.

**Cause.** [The refusal of such a call](close-in-signal-handler.md) checked neither `core_lock` nor `_image_lock`.

**Fix.** Both record their owner, and `close` and `flush` raise `InvalidRequestError` on that thread.

**Limit.** The locks of futures were not checked. [A later fix](close-in-handler-under-future-locks.md) covers them.

**Test.** `test_signal_handler_that_interrupts_the_holder_of_a_lock_is_refused`.
