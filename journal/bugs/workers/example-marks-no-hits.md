# `--keep hits` discarded nothing with the tutorial's processor

**Found by** an independent tester (a model).

**Symptom.** Status showed 26 hits of 60 images, no discard and no warning.

**Cause.** The example counted hits, but never set `hit_frames`.

**Fix.** It marks them, and status warns "Hits not marked" for any processor that does not.

**Tests.**

- `tests/unit/test_command_processor.py::test_example_hit_finder_reports_its_hits`
- `tests/unit/registry/test_retention.py::test_run_without_a_hit_is_archived_whole_with_a_warning`
