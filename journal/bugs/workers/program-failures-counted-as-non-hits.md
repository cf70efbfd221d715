# Some failures of CrystFEL and DIALS counted as non-hits or as unindexable

**Found by** an independent tester (a model), by reading.

**Symptom.** Up to 0.11.0, `indexamajig` reports a failed peak search as "Failed to find peaks in image" or "Failed to get peaks from", which the worker did not know, so the frame was a non-hit.
DIALS's `too_many_spots` made a non-hit of the frames with the most diffraction. A `MemoryError` in its indexing counted as a frame that cannot be indexed.

**Cause.** An outcome that the worker did not know to be an error counted as evidence.

**Fix.** The messages of the peak search were read in `process_image.c` of each release from 0.9.0 to 0.13.0, and the non-hits of any other version are unclassified. So is `too_many_spots`.
DIALS 3.26 prints the text of an exception in indexing. One without a text, or with that of an allocation, counts as `failed`, and five of them without an integrated frame fail the attempt.

Failing the attempt for a single one was rejected: a bare assertion has no text either, and would block its wedge for good. The frame is a hit in any case, so it is kept.

**Tests.** `test_logged_error_fails_the_attempt`, `test_non_hits_of_an_unknown_version_are_unclassified`, `test_frame_with_too_many_spots_for_dials_is_unclassified` and
`test_memory_error_in_indexing_is_a_failure_and_not_an_unindexable_frame`.
