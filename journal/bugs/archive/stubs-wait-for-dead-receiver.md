# After a restore, one dead receiver blocked a run with discards for ever

**Found by** an independent tester (a model). With `--keep hits --release`, status said "Awaiting the archive" without end, and `run finish` timed
out.

**Cause.** A stub was adopted only while every receiver was up.

**Fix.** One absent failure domain is tolerated, as for a finish: an unreleased frame would have its other copy on a live receiver.

**Cost.** If that other copy is lost too, the returning receiver drops a frame that the archive had already recorded as no hit.

**Tests.** `tests/unit/registry/test_archive_edges.py`.
