# A run without an image takes those of a later series

**Found by** an independent tester (a model). A detector that repeats its ids was armed and disarmed. The gateway missed the next start
message, and stored that series under the earlier one.

**Cause.** `is_same_series` compares `series_date` only with that of saved images.

**Not fixed.** A comparison with `arm_date` alone would also reject the run's own images: the capture of a real detector has a `series_date` 1.1 s later.

**Failed attempt** (3c437a6, reverted). A run without an image rejected images dated over 1 s after its `arm_date` if an end message had finished it, or if
the previous series with those ids was dated at its arming. A second tester (a model) showed that a late trigger gives the same messages. After a restart
while armed, a series then lost its start message and `store_only`. With unique ids too, the late image of a one-image series missed its gap.

**Test.** `test_run_without_an_image_takes_none_of_a_later_series`, which is expected to fail.

**Later.** Fixed: `test_run_without_an_image_takes_none_of_a_later_series` passes with [the new assignment of series](../../decisions/series-by-ids.md).
