# Putting a lost file back destroyed what had been released since

**Found by** an independent tester (a model). While a results file was absent, 40 further results were released into a new file of its name. The
documented remedy then replaced it.

**Cause.** Nothing kept the contents of the successor.

**Fix.** A results file that lacks a result has a verified copy under another name, which the next replacement merges and removes. Nothing is released
into a wedge file that lacks released frames.

**Rejected.** Releasing no results meanwhile: they filled the receivers. A hard link: `cp` overwrites the shared inode.

**Cost.** Such a results file is written twice. The later frames of a wedge with lost frames stay on the receivers.

**Tests.** `tests/integration/test_archive_directories.py` and `tests/unit/registry/test_archive_edges.py`.
