# Valid pixels were masked, and invalid ones counted as photons

**Found by** an independent tester (a model).

**Symptom.** With `underload_value=-0.5`, CrystFEL masked all negative noise. The JUNGFRAU example averaged padding into its
pedestals, and converted saturated pixels to photons.

**Cause.** Fractional limits were rounded inward to integers. The example did not know the raw values 0xFFFF and 0xC000.

**Fix.** The worker's copy replaces invalid values, and the limits are rounded outward. Rounding outward alone admits invalid
values: [program-input.md](../../decisions/program-input.md#invalid-pixels). The example treats both raw values as invalid.

**Cost.** The input file of floating-point images is rewritten, which needs twice the scratch space.

**Tests.**

- `tests/unit/test_program_input.py::test_readers_that_take_integer_limits_see_exactly_the_valid_pixels`
- `tests/unit/test_program_options.py::test_jungfrau_padding_and_saturation_are_neither_dark_samples_nor_photons`
