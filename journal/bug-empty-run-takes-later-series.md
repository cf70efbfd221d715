# A run without an image took those of a later series

**Found by** an independent tester (a model). A detector that repeats its ids was armed and disarmed. The gateway missed the next start
message, and stored that series under the earlier one.

**Cause.** `is_same_series` compares `series_date` only with that of saved images.

**Fix.** A run without an image rejects images that are dated over 1 s after its `arm_date` in two cases: the end message has finished it
with a certain count, or the previous series with the same ids was dated within 1 s of its own arming.

**Rejected.** The comparison with `arm_date` alone. The capture of a real detector has a `series_date` 1.1 s after its `arm_date`, so a
restart of the gateway between arming and trigger would cost such a series its start message, also with unique ids.

**Still open.** The gateway is stopped or killed while the detector is armed, misses the next start message, and no earlier series shows
that the detector repeats its ids and dates a series at its arming. A late trigger of the armed series gives the same messages.

**Cost.** With repeated ids, a restart while armed, and a trigger that is late for the first time, the images get a run without the start message.

**Tests.** `test_run_without_an_image_takes_none_of_a_later_series`, `test_armed_run_takes_its_images_after_a_restart` and
`test_armed_run_takes_no_later_series_after_a_restart`, whose case `None` is expected to fail.
