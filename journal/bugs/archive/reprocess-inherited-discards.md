# A reprocessed run omitted discarded frames that had been sent again

**Found by** an independent tester (a model), before the fault was released.

**Symptom.** Non-hits were discarded, and a reprocessed run excluded them. They were sent again, but a run that reprocessed the second one still omitted them.

**Cause.** A reprocessed run inherits an operator's exclusions, and the registry's own exclusion of a discarded frame passed for one.

**Fix.** That exclusion is not inherited. The creation of each run excludes the frames that are discarded at that time.

**Cost.** None.

**Test.** `test_reprocessed_run_inherits_no_exclusion_of_a_discarded_frame_that_was_sent_again`.
