# A listing of copies skipped two kinds of directory

**Found by** an independent tester (a model). `merge --archive --where` omitted a copy that had ended among its wedge files, and the runs in a subdirectory without the archive's hidden marker. Neither gave a warning.

**Cause.** Only a manifest or a description made a directory a run's, and only the marker made the scan descend.

**Fix.** A directory with one of our wedge files counts as a run without a manifest, which is an error. A detector's own files have the same names, so the file's index is read. The scan descends into every subdirectory without a run, by one level.

**Tests.** `test_copy_that_has_ended_before_its_manifests_fails_the_listing` and `test_runs_in_a_subdirectory_without_a_marker_are_found`.
