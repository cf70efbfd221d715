# A restored run read the frames of a later run of its name

**Found by** an independent tester (a model). The deletion had removed its checksums, so `read_frame` and leases trusted the files at its path: 40 of
40 were another run's.

**Cause.** Only the archiver compared the owner of a file.

**Fix.** A row without a checksum is not read from a directory whose description names another run.

**Cost.** One small read for such rows.

**Tests.** `tests/integration/test_archive_directories.py`.
