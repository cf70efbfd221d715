# A run without an image takes those of a later series (open)

**Found by** an independent tester (a model). A detector that repeats its ids was armed and disarmed. The gateway missed the next start
message, and stored that series under the earlier one.

**Cause.** `is_same_series` compares `series_date` only with that of saved images.

**Not fixed.** No fix was tried. A comparison with `arm_date` would also reject the run's own images if a detector dates them at the trigger.

**Test.** `test_run_without_an_image_takes_none_of_a_later_series`, which is expected to fail.
