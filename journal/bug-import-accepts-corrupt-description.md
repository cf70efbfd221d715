# `run import` accepted a corrupt `RUN_run.json`

**Found by** an independent tester (a model). One flipped bit changed the metadata of the imported run, with exit status 0.

**Cause.** The file has no checksum, and the import did not compare the fields that it holds twice.

**Fix.** If the two copies of the name, processor, wedge size or metadata of a run or stage differ, the command imports the frames,
names the field and exits with 1. Nothing shows which copy is right, so the run gets the first. It costs nothing.

**Still open.** A valid but wrong value passes in a field with one copy, such as `group_by`, and in a file of 0.2.0. Existing files
hold nothing to compare it with. A checksum for new files would change the format, and was not attempted.

**Tests.** `test_import_reports_a_corrupt_description` in `tests/integration/test_archive_directories.py`. Its case `group_by` is
expected to fail.
