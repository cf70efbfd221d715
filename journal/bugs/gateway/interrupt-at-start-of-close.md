# One interrupt at the start of `close` skipped the flush

**Found by** an independent tester (a model). With a backlog of `send_image`, one SIGINT in the first millisecond of `close` lost
5,200 to 7,200 of 8,000 buffered images in 16 of 20 trials, and the exception named none.

**Cause.** A regression of [bug-close-in-handler-during-image-copy.md](../clients/close-in-handler-during-image-copy.md). Its check takes the
intake's lock and scans every reservation, and ran before the `try` that defers the first interrupt.

**Fix.** The scan runs inside that `try`.

**Limit.** Python can still raise in the few non-blocking calls between the entry of `close` and the `try`.

**Test.** `test_interrupt_during_the_scan_of_reservations_does_not_skip_the_flush`.
