# `merge` counted a run and its import twice

**Found by** the developer (a model), as a lead, and reproduced with `export frames`, `run import` and `merge`.

**Symptom.** The merge of both runs exited with 0. Each crystal counted twice, which raises the multiplicity and CC1/2.

**Cause.** Runs were compared only by frame set id, and an import gets a new one.

**Fix.** Before a result is merged, the sizes and checksums of the frames around its wedge are compared with those of each other run. One
difference settles a pair as distinct. A pair that agrees in at least two different frames, and differs in none, is refused.

The first version waited for the archive's adoption after a restore, as an independent tester (a model) found. It now also gets the withheld rows.

**Rejected.** Recording the source in the imported run: the directories of 0.2.0 name no frame set, and a program can copy frames too.
One comparison at the start: with `--follow`, the import can arrive later.

**Cost.** One registry call for each pair of runs, repeated for each result while the pair has no common frames. Runs whose common frames
are all one payload are not refused, because blank images are equal in unrelated runs. docs/merging.md states that rule, so it breaks no promise.
Such frames are one image, whose crystals already count once for each repeat within a single run.

**Tests.** `test_run_and_its_import_are_refused` and the three after it in tests/integration/test_merge.py, and
`test_merge_of_two_runs_does_not_await_adoption`.
