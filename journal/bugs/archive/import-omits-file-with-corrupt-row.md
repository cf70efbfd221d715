# `run import` omitted a whole file of 0.2.0 because of one corrupt row

**Found by** an independent tester (a model), as a regression of [the master file's checksums](import-silent-differences.md).
One flipped bit in an index cost 100 frames instead of 1.

**Cause.** One checksum covers all rows, so the file counted as foreign.

**Fix.** The checksum decides only if each row matches its frame.

**Failed attempt.** Letting the checksum always decide, after reconstructing each unreadable row from its stored bytes. An independent tester (a model)
zeroed one sector of an index, which also erases the offsets: none of the file's 78 intact frames was imported. That was worse, and was reverted.

**Cost.** A file of 0.2.0 that is both foreign and corrupt is not recognized, as in 0.3.1.
`test_import_omits_a_foreign_wedge_file_of_0_2_with_a_corrupt_row` is expected to fail.

**Tests.** `test_corrupt_row_in_a_wedge_file_of_0_2_costs_only_its_frame` and `test_zeroed_rows_in_a_wedge_file_of_0_2_cost_only_their_frames`.

**Later.** The import no longer reads such files. [The migration](../../decisions/migration.md) does, and reports a file whose run it cannot verify, so that test is gone.
