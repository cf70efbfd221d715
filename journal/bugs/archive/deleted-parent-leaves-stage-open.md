# A stage stayed open after its parent was deleted during the series

An independent tester (a model) suspected this from the code. After `run delete PARENT --force`, the gateway saved the rest of the series
into the frames that the stage kept, but never finished the stage. With all expected frames saved, status named no remedy.

**Cause.** The gateway forgot the runs of a series when one was not found.

**Fix.** It first finishes the oldest stage or reprocessed run over the frames of each deleted run. Runs that still exist, and `recovered-*` runs, are left
as before, because a restore raises the same error, and a finish could then wait for adoption while images are buffered.

**Test.** `test_stage_is_finished_if_its_parent_is_deleted_during_the_series`.
