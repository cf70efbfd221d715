# The autoscaler counted an idle worker with another fingerprint as capacity

**Found by** an independent tester (a model). 18 wedges stayed queued for 70 s without a job.

**Cause.** The policy inferred that each worker of a processor can serve its runs. That broke "record facts; do not infer them".

**Fix.** `WorkerDemand` lists the idle slots that a run with work refuses, for a fingerprint, a code digest or an unreadable archive. Those outside the jobs are no capacity.
The simpler rule, to ignore idle slots while wedges are queued, was rejected by reasoning: the queue is empty once a job keeps up, so that job would be ended and submitted again in turns.

**Tests.** `test_idle_slots_that_a_run_with_work_refuses_are_listed` in `tests/unit/health/test_worker_demand.py`, and `test_refused_workers_outside_the_jobs_are_no_capacity` in `tests/unit/autoscale/test_policy.py`.
