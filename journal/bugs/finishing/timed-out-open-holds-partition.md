# An `open_sender` that had timed out opened a session without a sender

**Suspected by** an independent tester (a model), and reproduced with paused coordinators. Another client got `PartitionHeldError`,
and the complete run finished with "Last frames may be lost".

**Cause.** The registry served the request after the timeout. Only 10 s of silence ended that session, as one whose sender is presumed dead.

**Fix.** The client sends `CancelClaim` with the request's key, which earlier coordinators ignore. The registry fails the parked request,
or seals its session if no sender has reported. A seal is safe even if a repeated `open_sender` has got that session: its sender opens
the next one. `CloseSender` would be wrong, because a close states that the partition is done.

**Cost.** A repeated `open_sender` can need a second session.

**Limit.** A cancellation that overtakes its request on a new connection has no effect.

**Tests.** `test_open_sender_that_timed_out_holds_no_partition`, and those of cancellations in `tests/unit/registry/test_parked_sessions.py`.
