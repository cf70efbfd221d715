# Outdated discards survived a restore and the upgrade

**Found by** an independent tester (a model). A reprocessed run that returned from the archive was `is_archived` without 480 of its 500 hits. After
the upgrade, a run with unreleased discards of 0.2.0 could not be deleted.

**Cause.** Only the creation of a run and a change of the archive cancelled discards.

**Fix.** The adoption of a run does so too, and so does the first archiver of an archive of format 2.

**Cost.** Those wedges are archived again.

**Tests.** `tests/unit/registry/test_archive_edges.py`.
