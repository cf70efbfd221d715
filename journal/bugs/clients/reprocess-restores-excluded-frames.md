# `run reprocess` took back the frames that an operator had excluded

**Found by** an independent tester (a model). Status advises that command to exclude further frames, and the new run merged 95 crystals in place of 85.

**Cause.** Only the request's own frames were excluded from the new run.

**Fix.** The registry copies the exclusions that are neither gaps nor non-hits, with their reasons, in the transaction that creates the run. A copy by the client could miss one that is made meanwhile, and cannot tell a late frame from a rejected one.
Each stage inherits from the stage of its name. A stage that the new run replaces, because it has its processor, passes its exclusions to that run. The command prints them, and `--no-exclusions` takes them back.

**Cost.** Exclusions of over 1 MiB or 512 records do not fit that transaction, and are refused with a remedy.

**Tests.** `test_new_run_and_its_stages_inherit_only_the_frames_that_an_operator_has_rejected`. `test_hits_only_keeps_every_frame_that_no_complete_result_classified` now passes `keeps_exclusions=False`, so it still shows that an excluded frame is no non-hit.
