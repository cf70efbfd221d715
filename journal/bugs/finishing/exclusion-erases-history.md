# An exclusion erased the history of a wedge

**Found by** an independent tester (a model). After all frames of a failing wedge were excluded, `history` showed no event and omitted none.

**Cause.** The record of an emptied wedge was deleted, so that a takeover would not queue it again.

**Fix.** The record stays, and a takeover queues no wedge whose frames are all excluded. It costs one key for each such wedge that had a
grant, until the run is deleted.

**Test.** `test_wedge_whose_frames_are_all_excluded_keeps_its_history_and_gets_no_grant`.
