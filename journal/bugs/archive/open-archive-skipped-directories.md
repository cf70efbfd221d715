# A listing of copies skipped two kinds of directory

**Found by** an independent tester (a model). `merge --archive --where` omitted a copy that had ended among its wedge files, and the runs in a subdirectory without the archive's hidden marker. Neither gave a warning.

**Cause.** Only a manifest or a description made a directory a run's, and only the marker made the scan descend.

**Fix.** Whether such a directory is meant to count cannot be known, so it is omitted, and the archive and the merge name it. A detector's own files have the same names, so the index of one file is read.

**Wrong first fix.** It made the first an error, and included the second. A second independent tester (a model) showed that links to a run's images, as one makes for DIALS, then blocked the whole directory, and that runs in `rejected/` were merged.

**Tests.** `test_copy_that_has_ended_before_its_manifests_is_named_by_a_merge` and `test_runs_in_a_subdirectory_without_a_marker_are_named_by_a_merge`.
