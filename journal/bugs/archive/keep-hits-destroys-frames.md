# `--keep hits` destroyed frames that were not known to be blank

**Found by** an independent tester (a model).

**Symptom.** It discarded a whole run without a marked hit, the frames that a signalled program had never examined, hits with a
NaN pixel, and the metadata of every non-hit.

**Cause.** Every frame absent from `hit_frames` counted as a non-hit. DIALS finds no spots in an image with a NaN. Wedge files had
no row for a discarded frame.

**Fix.** A run without a hit is archived whole, with a warning. Only a complete result classifies frames, and the worker traces
signals ([result-completeness.md](../../decisions/result-completeness.md)). The worker's copy of an image has no NaN
([program-input.md](../../decisions/program-input.md#invalid-pixels)). Wedge files keep a stub for each discarded frame
([archive-rebuild.md](../../decisions/archive-rebuild.md#the-metadata-of-non-hits)). Those entries have the rejected options.

**Cost.** The archiver fetches every frame. A program that does not declare its frames causes no discard.

**Tests.**

- `tests/unit/registry/test_retention.py::test_run_without_a_hit_is_archived_whole_with_a_warning`
- `tests/faults/test_preemption.py::test_program_that_alone_is_signalled_fails_and_its_retry_is_committed`
- `tests/unit/registry/test_archiving.py::test_incomplete_result_makes_no_frame_a_non_hit`
- `tests/unit/test_program_input.py::test_readers_that_take_integer_limits_see_exactly_the_valid_pixels`
- `tests/faults/test_archive_files.py::test_metadata_of_non_hits_survives_their_release_a_rewrite_and_an_export`
