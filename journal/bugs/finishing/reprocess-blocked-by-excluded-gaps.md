# A reprocessed run blocked on gaps that the original had excluded

**Found by** an independent tester (a model).

**Symptom.** It stayed at 2 of 3 wedges until an operator excluded the gap again, while `status --check` passed.

**Cause.** It inherited no exclusion, so that it could process frames that had arrived after theirs.

**Fix.** It inherits the exclusions of frames that are still missing: [exclusion.md](../../decisions/exclusion.md). For the check, see
[bug-check-passes-for-stuck-run.md](../status/check-passes-for-stuck-run.md).

**Cost.** A missing frame must be sent before the run is reprocessed.

**Test.** `tests/unit/registry/test_gap_exclusion.py::test_reprocessed_run_inherits_the_exclusions_of_missing_frames`
