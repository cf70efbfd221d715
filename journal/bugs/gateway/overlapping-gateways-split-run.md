# A successor that overlapped with its predecessor paused and split a JUNGFRAU's run

**Found by** independent testers (models).

**Symptom.** The run was paused for repeated ids, and the rest of the acquisition was stored as photon counts without a format, a mask, a calibration or a processor.

**Cause.** The successor's readers subscribe one by one, so its first frames lacked pieces, and their bytes differed from the saved ones. For Stream V2 that proves another series. And a resumed series had no start message for a new run.

**Fix.** A JUNGFRAU's run is resumed by its numbers, so a frame that it already has is a duplicate, and is not sent. The series keeps its description for every further run, such as a refusal run. If the predecessor's last frame lacks a piece, that version stays.

**Tests.** `test_successor_that_overlaps_with_its_predecessor_continues_the_run` and `test_converted_frames_that_their_run_refuses_keep_their_format_and_calibration`.
