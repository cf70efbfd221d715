# `run import` omitted a whole file of 0.2.0 because of one corrupt row

**Found by** an independent tester (a model), as a regression of [the master file's checksums](bug-import-silent-differences.md).
One flipped bit in an index cost 100 frames instead of 1.

**Cause.** One checksum covers all rows, so the file counted as foreign.

**Failed attempt.** Letting the checksum decide only if each row matches its frame. The frames of a file that was both foreign and corrupt were imported.

**Fix.** The checksum always decides. For each unreadable frame, the size and checksum of its stored bytes are tried in place of those in the index.

**Cost.** A file of 0.2.0 whose index cannot be reconstructed, as when it has lost the offsets too, is omitted whole and named.

**Tests.** `test_corrupt_row_in_a_wedge_file_of_0_2_costs_only_its_frame`, `test_import_omits_a_foreign_wedge_file_of_0_2_with_a_corrupt_row` and
`test_measured_rows_ignore_the_sizes_and_checksums_of_the_index`.
