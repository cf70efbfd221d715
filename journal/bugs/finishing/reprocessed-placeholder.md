# A run that reprocessed a `recovered-*` run was never archived

**Found by** an independent tester (a model).

**Symptom.** After the archive had brought back the real run, the reprocessed one got no wedge files, and blocked the deletion of the real one.

**Cause.** It kept the file names and the wedge size of the placeholder, so no wedge job of the real run covered it.

**Fix.** A placeholder cannot be reprocessed until the archive has been scanned.

**Rejected.** Renaming the files of the reprocessed run at the adoption: its results can already name them.

**Cost.** That reprocessing needs an archiver first.

**Later.** An archive that was forgotten before the reprocessing and opened after it still had the effect. Such a run now gets
[copy jobs](../archive/reprocessed-run-of-0-1-not-archived.md): `test_placeholder_that_is_reprocessed_while_the_archive_is_forgotten_is_archived`.

**Test.** `test_placeholder_is_not_reprocessed_until_the_archive_is_scanned` in tests/unit/registry/test_restored_runs.py.
