# A finish that had timed out took effect later

**Found by** an independent tester (a model). While a sender was paused, `finish(timeout=3)` raised. When the sender continued 40 s later,
the run was finished with 100 frames, and the other 100 were refused.

**Cause.** The client discarded the call, but the registry kept it parked for as long as that client stayed connected.

**Fix.** A client that abandons a finish, an exclusion or a deletion, by a timeout or Ctrl-C, cancels the parked call with `CancelClaim`.
An earlier coordinator accepts that request and ignores it.

**Limit.** The call can take effect before the cancellation reaches the coordinator, as any call with a lost reply can.

**Test.** `test_finish_that_timed_out_takes_no_effect_later`.
