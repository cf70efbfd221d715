# The master file took the checksum of a foreign file of 0.2.0

**Found by** an independent tester (a model). Such a file replaced a released one. After `verify`, an archiver wrote the master file again,
and `run import` then took 100 foreign frames and exited with 0. The master file also listed the foreign frames as exported.

**Cause.** The checksums came from the scanned files, and a lost frame counted as put back if it matched its own file's row.

**Fix.** The rows of a file without an origin are compared with the registry's. If one differs, the master file gets the checksum of the saved
rows, and masks the lost frames that differ. Keeping the old master file's checksum instead would fail if that file lacked the wedge or the checksums.

**Cost.** Each slot makes one more metadata read and one registry call for each file of 0.2.0 or earlier.
Like a wedge job, `run import` now refuses a run's own file of 0.2.0 if one of its frames was saved with other bytes after a restore.
`run import` still takes a foreign file that [also has a corrupt frame](import-omits-file-with-corrupt-row.md).

**Test.** `test_master_file_takes_no_checksum_from_a_foreign_wedge_file_of_0_2`.
