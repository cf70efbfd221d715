# Finished runs share one weight against open runs (a deliberate limit)

**Found by** reading. `run priority --help` says that runs with a backlog get grants in proportion to their weights. That holds among open
runs, and among finished runs. Against open runs, all finished ones count as one, with the highest of their weights: beside two finished runs,
an open run gets 50% and not 33%. Higher priorities for finished runs still work, and no run starves.

**Not fixed.** It conflicts with `docs/scale.md`, by which an open run gets 50% beside 200 finished runs. Strict proportions would give the
run that is being measured 0.5%, and its results are the ones that steer the experiment. No rule satisfies both statements, and
`test_backlog_of_old_runs_does_not_dilute_the_live_run` requires the second. A limit on the sum of the finished weights would break both.

**Test.** `test_finished_runs_together_get_the_share_of_one_open_run`. The help of `run priority` now states the rule.
