# `autoscale` replaced no lost job while a refused one idled

**Found by** an independent tester (a model). A job had loaded an edited processor, so the run refused it. When the other job ended, no wedge completed until the refused job's time limit.

**Cause.** The idle slots of a refused job counted as capacity, and as proof that a further job would get nothing.

**Fix.** One refused job is replaced after 30 s, and the others when a newer job works. The first idea, to end every refused job, was rejected by reasoning: an old run whose code no longer exists refuses every job for good, and would cost the warm jobs of `--min` at each sample change. Such a run now costs one job at doubling intervals, six in the first 33 minutes and then one an hour at most.

**Tests.** `test_one_refused_job_is_replaced_and_the_others_once_its_successor_is_accepted` and `test_run_that_refuses_every_job_costs_one_job_at_growing_intervals` in `tests/unit/autoscale/test_policy.py`.
