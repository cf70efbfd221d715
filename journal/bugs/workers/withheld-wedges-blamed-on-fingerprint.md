# Status blamed the workers' fingerprint for wedges that awaited the archive

**Found by** an independent tester (a model).

**Symptom.** After a restore, with a stopped archiver and an idle worker, status said that the workers had another fingerprint. None was pinned.

**Cause.** The rule took every backlog with idle workers for a mismatch, but a restore also withholds wedges until the adoption.

**Fix.** During an adoption the finding names the archiver, and mentions the fingerprint only if one is pinned. There is no cost.

**Test.** `test_status_names_the_archive_as_the_cause_of_withheld_wedges`.
