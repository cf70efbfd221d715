# Frequent transient read errors stopped the archive, and the receivers refused frames

**Found by** our own benchmark. With 1 in 23 of the archiver's disk calls failing, [a shift](../../measurements/shift-with-disk-errors.md) filled the receivers in its fifth run. With 1 in 97 it did not.

**Cause.** HDF5 makes 31 reads to verify a small wedge file, and repeats none. One failure counted as a file without any intact frame, so the job said that the frames "differ from what was written", and started again. With every 23rd read failing, no read-back could ever end: 66 of the 82 failed jobs in the first two minutes had that message. We had guessed the backoff, or one read for each frame. The frames take one read in all.

**Fix.** Each read of a wedge file is tried up to three times by itself, also those of HDF5, which now reads through a file object. A sync or a write that fails still repeats the job, because nothing says what such a call has left on the disk.

**Cost.** A bad sector is read three times instead of once or twice. The read-back of a tiny wedge file takes 4.6, 4.2 and 3.2 ms of CPU instead of 3.7, 4.0 and 2.9, in three alternating runs.

**Tests.** `test_wedge_is_written_at_the_first_attempt_although_every_second_read_fails`, `test_lasting_error_in_any_read_of_a_wedge_file_fails_its_verification`.
