# `run reprocess` took back the frames that an operator had excluded

**Found by** an independent tester (a model). Status advises that command to exclude further frames, and the new run merged 95 crystals in place of 85.

**Cause.** Only the request's own frames were excluded from the new run.

**Fix.** The registry copies the exclusions that are neither gaps nor non-hits, with their reasons, in the transaction that creates the run. A copy by the client could miss one that is made meanwhile, and cannot tell a late frame from a rejected one.
Each stage inherits from the stage of its name. A stage that the new run replaces, because it has its processor, passes its exclusions to that run. The command prints them, and `--no-exclusions` takes them back.

**Cost.** Exclusions of over 1 MiB or 512 records do not fit that transaction, and are refused with a remedy.

**Tests.** `test_new_run_and_its_stages_inherit_only_the_frames_that_an_operator_has_rejected`. `test_hits_only_keeps_every_frame_that_no_complete_result_classified` now passes `keeps_exclusions=False`, so it still shows that an excluded frame is no non-hit.

**The first fix inherited too much**, as two independent testers (models) showed within the hour. It took every exclusion that was neither a gap nor a non-hit for an operator's.

| Case | Effect | Correction |
|---|---|---|
| The registry's own exclusion of discarded frames, which were then sent again | A later run processed 4 of 20 frames | That reason is not inherited |
| Missing last frames that were excluded before the finish, as every import of such a run does | They were not gaps, because they lay past the last saved frame, so a later run processed 15 of 20 | Once the senders have left, the expected frames after the last saved one are gaps (`test_last_frames_that_were_excluded_as_missing_are_late_and_not_inherited`) |

Frames that are excluded while their sender is still open, together with saved ones, count as rejected, as the manual says. The command prints them.
