# A corrupt frame number made `run import` omit a whole file of 0.2.0

**Found by** an independent tester (a model), in a test of [an earlier fix](import-omits-file-with-corrupt-row.md): 100 of 200 frames were imported.

**Cause.** A frame's checksum does not cover its number. Every row verified, but they differed from the master file's, as in a file of another run.

**Fix.** If the rows match the master file's checksum once they have its frame numbers, only those with another number are omitted.

**Cost.** None.

**Test.** `test_corrupt_row_in_a_wedge_file_of_0_2_costs_only_its_frame[number]`.
