# A restore skipped a run with a damaged `RUN_run.json`, or adopted wrong settings

**Suspected by** a developer (a model), and reproduced. If the file was absent or unreadable, a forgotten run with released frames did not return, and
status did not say so. If it was valid JSON with a wrong value, the registry adopted that value.

**Cause.** The scan listed only the descriptions that it could decode, and they had no checksum.

**Fix.** The scan adopts no description with a wrong checksum. It reports each directory that has wedge files of this cluster and no intact description.
Status names those that belong to no known or deleted run. The run returns once the file is put back, and `run import` takes its frames without it.

**Rejected.** Adopting the run from its wedge files. They lack its id, processor and attachment pointers.

**Test.** `test_forgotten_run_with_a_damaged_description_is_reported`.
