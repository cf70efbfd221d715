# A paused archiver resumed in the old copy of a moved archive

**Found by** an independent tester (a model). Runs were archived and deleted while the archive that status named lacked 220 to 270 of 600 frames.

**Cause.** A copy has the marker's id, and only `OpenArchive` compared the marker's inode, with that of the live archivers.

**Fix.** The archive's record keeps the inode. A claim from another path with another inode is refused, and that archiver exits.

**Cost.** One field in the record.

**Tests.** `tests/unit/registry/test_archive_edges.py`.
