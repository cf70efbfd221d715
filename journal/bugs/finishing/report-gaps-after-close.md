# `report_gaps` of a closed sender is ignored

**Found by** an independent tester (a model). The call returned normally, and status showed neither the reason nor an exclusion.

**Cause.** Unlike a send, it does not check that the sender is open.

**Rejected on paper.** Adding that check alone. The gateway reports dropped images from a second thread, which can race with the close,
and does not expect an error there.

**Test.** `test_report_gaps_of_a_closed_sender_is_refused` (xfail).

**Later.** Fixed: the call raises `InvalidRequestError`, and `test_report_gaps_of_a_closed_sender_is_refused` passes.
