# Wrong geometry passed without a message

**Found by** an independent tester (a model).

**Symptom.** `run reprocess --metadata distance=...`, as in the manual, changed nothing. A distance of 120 m, a wavelength in
meters and a two-theta axis were accepted silently.

**Cause.** Readers take the geometry from the start message, which no option changed and nothing checked.

**Fix.** `run reprocess` has `--distance`, `--beam-center` and `--wavelength`, and warns of such metadata. Unusual values are
warnings, and impossible ones are refused where a program would use them. One range for each value, and a refusal in
`ImageFormat`, both failed: [program-input.md](../../decisions/program-input.md#geometry).

**Cost.** A two-theta angle is reported and not applied, because Stream V2 gives it no direction.

**Tests.**

- `tests/integration/test_reprocess.py::test_corrected_geometry_reaches_programs_and_exports`
- `tests/integration/test_reprocess.py::test_invalid_geometry_option_creates_no_run_and_geometry_in_metadata_is_a_warning`
- `tests/unit/formats/test_geometry_checks.py::test_impossible_value_is_a_warning_for_a_new_run_and_is_refused_in_a_correction`
- `tests/unit/formats/test_geometry_checks.py::test_problem_of_a_detector_is_an_export_warning_until_the_geometry_is_replaced`
