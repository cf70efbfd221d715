# A run and its import were merged twice from an archive without pixels

**Found by** an independent tester (a model). CC1/2 was 0.76 for 0.56, with exit status 0.

**Cause.** Duplicates were found by the frames' checksums, which only the wedge files have. An unknown checksum counted as no common frame.

**Fix.** An import records the origin of its frames in its descriptor, and every run over those frames, and every further import, keeps it. Two runs of one origin are refused as soon as one has a crystal in a frame that the other has saved, unless known checksums differ.
Runs from before 0.4.2 have no such record, so a merge that has one and cannot compare frames warns. A warning alone was rejected: it would cover every healthy merge of a copy without pixels.

**Tests.** `test_import_is_refused_in_an_archive_without_pixels`.
