# `open_archive` omitted a nested archive, and failed for a run named like a manifest directory

**Found by** an independent tester (a model). `merge --where` on a directory with one run and a copy of an archive merged only that run. A run `test_manifests` made every listing fail.

**Cause.** The scan read one level, and took that run's directory for the manifests of a run `test`.

**Fix.** A subdirectory with an archive's marker is scanned too. A directory that has manifests of its own name is a run's.

**Tests.** `test_directory_may_hold_a_copy_of_an_archive_and_runs_of_any_name`.
