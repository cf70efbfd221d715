# The import of a run that a restore had renamed dropped its attachments and exclusions

**Found by** an independent tester (a model). `run import` of the intact directory of `RUN+` exited with 1.

**Cause.** It looked for files with the run's new name.

**Fix.** It takes the name from the description's file name.

**Cost.** None.

**Tests.** `tests/integration/test_archive_directories.py`.
