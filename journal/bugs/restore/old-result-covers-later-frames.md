# A result from an older dump made later frames non-hits

**Found by** an independent tester (a model).

**Symptom.** A short last wedge had its result, a dump was taken, and the run resumed. After the export, 50 frames that no worker had seen were non-hits.

**Cause.** The export dropped the exclusion of a gap when it found the frame, and knew none past the dump's count.

**Fix.** Every frame of a wedge with a result that its source did not have as saved is late, whether the source is a dump or a manifest.

**Cost.** None.

**Tests.** `test_result_of_the_dump_does_not_cover_later_frames`, `test_frames_that_a_result_lacks_are_late_when_they_are_found`.
