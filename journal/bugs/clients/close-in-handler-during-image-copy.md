# `close` in a signal handler waited for ever during `send_image`

**Found by** an independent tester (a model), with a SIGTERM handler that closes the sender.

**Cause.** [The refusal of such a call](close-in-signal-handler.md) checked only the intake's lock. That is free while `send_image`
copies the array, and `close` waited for a reservation that only the interrupted call could complete.

**Fix.** A reservation names its caller's thread until its job is queued. On that thread, `close` and `flush` raise `InvalidRequestError`.

**Test.** `test_signal_handler_that_interrupts_the_copy_of_an_image_is_refused`.
