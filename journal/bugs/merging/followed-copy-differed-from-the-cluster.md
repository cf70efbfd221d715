# A cluster, its archive and a followed copy gave different answers

**Found by** a fixer (a model), with a new seeded test. The test compares status, labels, exclusions, results, frame tables and merges of all three on random histories, and follows each with `merge --where`.

**Cause.** There were seven.

| Symptom | Cause | Fix |
|---|---|---|
| A followed copy lacked a run's crystals for good, and called its results lost | A drained run was never read again, and its manifest had arrived before its results | A run with lost results is polled again |
| The follower ended when a new run's `RUN_run.json` arrived before its manifest, which is rsync's order | Each `StorageError` was final | For `--where --follow` on a directory, it is a warning until the files come |
| The archive kept the first of two reasons for a pause | A directory's version had only whether there is a reason | It has the reason's checksum |
| With a gap that only a stage excludes, the cluster's merge omitted that wedge without a warning and exited with 0, and the archive's stage was never drained | Both took the stage's own exclusions for what blocks it, but its parent's wedge gets no result either | The merge uses the status's blocking frames, and an archive reads the parent's manifest |
| A follower's warnings and runs had another order than a new merge's | They were in the order in which the runs had matched | They are in the order of the selection |
| `--exclude RUN` omitted nothing if another run had had that name | The archive calls it `RUN@ID` | The plain name matches too |
| CC1/2 of such a run differed from the cluster's | The half-sets were a hash of `RUN@ID` | They use the plain name |

The last two were found by reading, while the test was written.

**Fix.** The table has each. The directory of a run that is paused with a reason is written once more after the upgrade, and an export of such a run must be repeated before `run delete`.

**Tests.** `test_cluster_archive_and_followed_copy_give_the_same_answers`, `test_gap_that_only_a_stage_excludes_is_a_blocked_wedge_in_both_sources` and `test_run_whose_name_was_reused_is_excluded_and_merged_as_in_the_cluster`.
