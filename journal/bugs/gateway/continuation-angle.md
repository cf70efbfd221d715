# A continuation was exported with the angle and time of image 0

**Found by** an independent tester (a model). Image 100 was at 10 degrees and 0 s instead of 60 degrees and 100 s.

**Cause.** The files took frame 0 as image 0 of the start message.

**Fix.** `load_start_message` advances the date and the goniometer by the run's `first_image_id`. `start.cbor` stays as the detector sent
it, so stored runs are corrected too.

**Tests.** `tests/integration/test_gateway_continuations.py::test_continuation_is_exported_with_its_own_angle_and_time`.
