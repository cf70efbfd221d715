# A restore rejected an archive whose file system was replaced after the dump

**Found by** an independent tester (a model).

**Symptom.** The running archiver exited, a restarted one refused the marker, and released runs did not return.

**Cause.** The dump's record of the path kept its id, although the receivers had stored a newer registration with another.

**Fix.** Only `--forget` gives a path another id, so such a registration repeats it. An archiver whose archive the restored registry lacks
waits for the receivers' reports. If its marker differs from the dump's, it waits past their timeout, until at least one is up.

**Cost.** That wait. If only receivers that missed the replacement are up, an archiver still gets the id of the dump, and needs `--forget`.

**Tests.** `test_restored_registry_accepts_an_archive_that_replaced_that_of_the_dump` and
`test_replaced_archive_waits_for_receivers_that_are_down_after_a_restore` in tests/unit/registry/test_archive_files.py.
