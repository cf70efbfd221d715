# A pause for a check held only one of the runs over the doubted frames

**Found by** a review of the pause of a JUNGFRAU's runs. A run that reprocessed a paused Stream V2 or imported run was processed without a warning.

**Cause.** The reason concerns the frames, but three places each copied it to some runs. The same mistake had five more forms. A stage had no reason, so its merge had no warning, and a run that reprocessed it or outlived its parent was processed.
A JUNGFRAU's later doubt missed an existing reprocessed run, and its withdrawal left that one paused. `--hits-only` with `--exclude` erased the inherited reason. And a successor that withdrew its own doubt erased its predecessor's.

**Fix.** `registry/frame_sets/pauses.py` has the one rule: a call with a reason applies to every run over the frames, and a new run takes its source's. Exports and the archive record each run's own reason, so they now have it for stages too.

**Cost.** Status shows the warning for each stage. `run resume` of the parent ends those too.

**Tests.** `tests/unit/registry/test_pauses.py`, `test_new_run_keeps_the_doubt_of_a_paused_source` and `test_doubt_that_a_successor_withdraws_leaves_the_pause_of_its_predecessor`.
