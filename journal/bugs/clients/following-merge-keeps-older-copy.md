# `merge --follow --archive` kept reading an older copy of a run

**Found by** an independent tester (a model). It was a lead from reading the code, and a test confirmed it. After a newer copy of a run was added to the directory, a following merge stayed at 2 of 6 crystals, while a new merge had all 6.

**Cause.** The merge identified a run by its ids alone, and kept the reader of the directory that it had first chosen. Runs that were named were never looked up again.

**Fix.** A run's key in the merge includes its directory, so the merge starts again when another copy counts, as it does when a run is relabelled. Named runs are looked up again every 10 s. A copy that has no manifest yet changes nothing.

**Cost.** A following merge of named runs lists the archive's directories every 10 s, and a change of copy reads all results again.

**Tests.** `test_following_merge_changes_to_a_newer_copy`.
