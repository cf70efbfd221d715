# `migrate` does not miss a file that held only the metadata of discarded frames

**Found by** an independent tester (a model). With that file removed, `migrate` exits with 0. This bug is open.

**Cause.** A manifest lists the discarded frames, but not which of them have their metadata in this directory. That metadata can rightly be in an earlier archive.

**Fix.** None was tried. Expecting a stub for each discarded frame would call such directories damaged, and recording the fact needs a new field in the manifest.

**Tests.** `test_migrate_names_an_absent_file_of_discarded_frames`, which is expected to fail.
