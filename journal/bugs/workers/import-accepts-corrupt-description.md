# `run import` accepted a corrupt `RUN_run.json`

**Found by** an independent tester (a model). One flipped bit changed the metadata of the imported run, with exit status 0.

**Cause.** The file has no checksum, and the import did not compare the fields that it holds twice.

**Fix.** If the two copies of the name, processor, wedge size or metadata of a run or stage differ, the command imports the frames,
names the field and exits with 1. Nothing shows which copy is right, so the run gets the first. It costs nothing.

That left the fields with one copy, such as `group_by`. The file now has the key `file_checksum`, which earlier versions ignore. It covers
the stored encoding of the other values, so it survives new fields and indentation. An archiver or a repeated export adds it to an older file.
A separate checksum file was rejected, because two files cannot be replaced in one step.

With an unreadable description the command imported nothing, or, in an export of two runs, the other run. It now takes the run's names and
wedge size from the master file, imports the frames and attachments, and exits with 1.

**Still open.** A wrong value passes in a file of 0.3.0 or earlier that was never written again. No fix is possible.
Take two runs of 0.3.0 without gaps that differ only in `on_gap`. That version stores the value once, in the description, and no other file depends on it.
So the first run's directory with that value changed is, byte for byte, the intact directory of the second. An import has no other input, since it needs no
registry that knows the run. It must report the one and accept the other. A refusal, or exit status 1, would therefore apply to every intact directory of
0.3.0 or earlier, and those must open whole.

**Tests.** `test_import_reports_a_corrupt_description` in `tests/integration/test_archive_directories.py`. The two tests after it cover older
and unreadable files. `test_import_reports_a_corrupt_description_of_0_3` is expected to fail.

**Later.** This became [a stated limit](../../../docs/guarantees.md#files), and that test is gone: [the migration](../../decisions/migration.md) reports the settings of 0.3.0 or earlier as unverified.
