# The master file takes the checksum of a foreign file of 0.2.0 (open)

**Found by** an independent tester (a model). Such a file replaced a released one. After `verify`, an archiver wrote the master file again,
and `run import` then took 100 foreign frames and exited with 0.

**Cause.** The checksums come from the scanned files, and not from the registry.

**Not tried.** Keeping the old master file's checksum for a file without an origin whose frames the registry lists as lost.

**Test.** `test_master_file_takes_no_checksum_from_a_foreign_wedge_file_of_0_2`, expected to fail.
