# An import took a stage from an older export

**Found by** an independent tester (a model).

**Symptom.** With exports of two days side by side, the stage lost the exclusions of the second, with exit status 0.

**Cause.** The first match of a directory listing counted.

**Fix.** The named directory counts if it has the stage. Otherwise the manifests of all matching directories count as if they were in one.

**Cost.** None.

**Tests.** `test_stage_comes_from_its_newest_directory`.
