# A restore rejected an archive whose file system was replaced after the dump

**Found by** an independent tester (a model).

**Symptom.** The running archiver exited, a restarted one refused the marker, and released runs did not return.

**Cause.** The dump's record of the path kept its id, although the receivers had stored a newer registration with another.

**Fix.** Only `--forget` gives a path another id, so such a registration repeats it. An archiver whose archive the restored registry lacks
waits for the receivers' reports.

**Cost.** That wait. If every receiver is down until it times out, a starting archiver still gets the id of the dump, and needs `--forget`.

**Test.** `test_restored_registry_accepts_an_archive_that_replaced_that_of_the_dump` in tests/unit/registry/test_archive_files.py.
