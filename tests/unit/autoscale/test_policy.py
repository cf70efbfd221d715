"""One scenario for each rule of the policy."""

from wedgeline.autoscale.policy import (
    CONNECT_TIMEOUT,
    DRAIN_TIMEOUT,
    Cancel,
    Drain,
    Job,
    JobState,
    Limits,
    ScalingPolicy,
    Submit,
)
from wedgeline.protocol.demand import WorkerDemand

PENDING, RUNNING, INACTIVE, PREEMPTED, ENDED = JobState


def create_jobs(*states, run_seconds=100):
    """The ids start at 10, and the indexes at 0."""
    return [Job(10 + index, index, state, 1, run_seconds, "details") for index, state in enumerate(states)]


def create_demand(slot_count, busy_job_ids=(), idle_job_ids=(), queued_count=0):
    worker_ids = [[f"host:1@{job_id}/0" for job_id in job_ids] for job_ids in (busy_job_ids, idle_job_ids)]
    return WorkerDemand(slot_count, queued_count, *worker_ids)


def test_restart_adopts_the_jobs_and_fills_the_lowest_free_indexes():
    jobs = create_jobs(RUNNING, ENDED, PENDING, PREEMPTED)
    assert ScalingPolicy(Limits(0, 8)).plan_actions(0, jobs, create_demand(4, [10])) == [Submit(1), Submit(3)]


def test_first_job_is_submitted_alone_and_its_cpus_give_the_size_of_the_others():
    policy, demand = ScalingPolicy(Limits(0, 100)), create_demand(40)
    assert policy.plan_actions(0, [], demand) == [Submit(0)]
    assert policy.plan_actions(5, [Job(10, 0, PENDING, cpu_count=16)], demand) == [Submit(1), Submit(2)]


def test_pending_jobs_end_first_then_idle_ones():
    policy, jobs = ScalingPolicy(Limits(1, 8)), create_jobs(RUNNING, PENDING, RUNNING, RUNNING)
    demand = create_demand(1, busy_job_ids=[13], idle_job_ids=[10, 12])
    assert policy.plan_actions(0, jobs, demand) == []
    assert [warning.event for warning in policy.plan_actions(300, jobs, demand)] == ["job_delayed"]
    assert policy.plan_actions(301, jobs, demand) == [Cancel(11, PENDING), Drain(12, False), Drain(10, False)]


def test_lower_maximum_applies_at_once():
    actions = ScalingPolicy(Limits(0, 0)).plan_actions(0, create_jobs(RUNNING, PENDING), create_demand(9, [10]))
    assert actions == [Cancel(11, PENDING), Drain(10, False)]


def test_job_that_starts_before_its_cancellation_is_drained():
    policy = ScalingPolicy(Limits(0, 0))
    assert policy.plan_actions(0, create_jobs(PENDING), create_demand(1)) == [Cancel(10, PENDING)]
    assert policy.plan_actions(5, create_jobs(RUNNING), create_demand(1, [10])) == [Drain(10, True)]


def test_draining_job_is_cancelled_only_after_it_has_held_no_lease():
    policy, jobs = ScalingPolicy(Limits(0, 0)), create_jobs(RUNNING)
    for now in range(0, 1001, 100):
        assert policy.plan_actions(now, jobs, create_demand(1, [10])) == [Drain(10, now > 0)]
    assert policy.plan_actions(1000 + DRAIN_TIMEOUT, jobs, create_demand(0)) == [Drain(10, True)]
    assert policy.plan_actions(1001 + DRAIN_TIMEOUT, jobs, create_demand(0)) == [Cancel(10, RUNNING)]


def test_pending_duplicates_are_cancelled():
    jobs = [Job(10, 0, PENDING, 1), Job(11, 0, RUNNING, 1), Job(12, 1, PENDING, 1), Job(13, 1, PENDING, 1)]
    actions = ScalingPolicy(Limits(2, 2)).plan_actions(0, jobs, create_demand(2))
    assert actions == [Cancel(10, PENDING), Cancel(13, PENDING)]


def test_suspended_job_is_replaced_within_the_maximum():
    actions = ScalingPolicy(Limits(0, 3)).plan_actions(0, create_jobs(INACTIVE, RUNNING), create_demand(5, [11]))
    assert actions == [Submit(2)]


def test_workers_outside_the_jobs_count_also_between_their_claims():
    policy = ScalingPolicy(Limits(0, 8))
    assert policy.plan_actions(0, [], WorkerDemand(2, 0, ["desk:1/0"], ["desk:1/1"])) == []
    assert policy.plan_actions(5, [], WorkerDemand(2, 0, ["desk:1/0"], [])) == []
    assert policy.plan_actions(20, [], WorkerDemand(2, 0, ["desk:1/0"], [])) == [Submit(0)]


def test_refused_workers_outside_the_jobs_are_no_capacity():
    demand = WorkerDemand(1, 18, [], ["desk:1/0"], refused_worker_ids=["desk:1/0"])
    assert ScalingPolicy(Limits(0, 8)).plan_actions(0, [], demand) == [Submit(0)]


def test_wedges_that_idle_workers_may_not_take_get_no_further_job():
    demand = WorkerDemand(50, 1000, [], ["host:1@10/0"], refused_worker_ids=["host:1@10/0"])
    assert ScalingPolicy(Limits(0, 8)).plan_actions(0, create_jobs(RUNNING), demand) == []


def test_outage_restarts_every_timeout():
    policy, jobs, demand = ScalingPolicy(Limits(0, 8)), create_jobs(RUNNING, PENDING), create_demand(0)
    assert policy.plan_actions(0, jobs[:1], demand) == []
    policy.record_outage()
    assert policy.plan_actions(1000, jobs, demand) == policy.plan_actions(1060, jobs, demand) == []
    assert policy.plan_actions(1061, jobs, demand)[-2:] == [Cancel(11, PENDING), Drain(10, False)]


def test_recovering_registry_starts_at_most_one_job_and_ends_none():
    policy, jobs = ScalingPolicy(Limits(0, 8)), create_jobs(RUNNING)
    assert policy.plan_actions(0, [], WorkerDemand(50, 0, [], [], is_recovering=True)) == [Submit(0)]
    assert policy.plan_actions(5, jobs, WorkerDemand(50, 0, [], [], is_recovering=True)) == []
    assert policy.plan_actions(1000, jobs, WorkerDemand(0, 0, [], [], is_recovering=True)) == []


def test_jobs_that_fail_at_once_are_probed_singly_with_a_growing_backoff_until_a_worker_connects():
    policy, jobs, submission_times, reasons = ScalingPolicy(Limits(4, 4)), [], [], []
    for now in range(500):
        for action in policy.plan_actions(now, jobs, create_demand(0)):
            if isinstance(action, Submit):
                jobs.append(Job(len(jobs), action.job_index, ENDED, 1, 0, "FAILED, exit status 127"))
                policy.record_submission(now, action.job_index, jobs[-1].job_id)
                submission_times.append(now)
            else:
                reasons.append(action.reason)
    assert submission_times == [0, 0, 0, 0, 6, 17, 38, 79, 160, 281, 402]
    assert len(reasons) == len(jobs)
    assert reasons[-1] == (
        "job 10 ended after 0 s, before the registry showed a worker of it (FAILED, exit status 127); "
        "no job is submitted for 120 s"
    )
    assert policy.plan_actions(530, [], create_demand(0)) == [Submit(0)]
    assert policy.plan_actions(535, create_jobs(RUNNING), create_demand(0)) == []
    actions = policy.plan_actions(540, create_jobs(RUNNING), create_demand(0, idle_job_ids=[10]))
    assert actions == [Submit(1), Submit(2), Submit(3)]


def test_refusals_back_off_and_are_forgotten():
    policy = ScalingPolicy(Limits(2, 2))
    assert [policy.record_refusal(now) for now in (0, 5, 15)] == [5, 10, 20]
    assert policy.plan_actions(34, [], create_demand(0)) == []
    assert policy.plan_actions(35, [], create_demand(0)) == [Submit(0)]
    assert policy.record_refusal(1000) == 5


def test_early_preemption_is_no_failure_but_a_job_that_slurm_has_forgotten_is():
    policy = ScalingPolicy(Limits(1, 1))
    policy.record_submission(0, 0, 10)
    assert policy.plan_actions(5, create_jobs(PREEMPTED, run_seconds=1), create_demand(0)) == [Submit(0)]
    policy.record_submission(5, 0, 11)
    [warning] = policy.plan_actions(10, [], create_demand(0))
    assert (warning.event, warning.job_id) == ("job_failed", 11)


def test_running_job_without_a_worker_is_reported_and_replaced():
    policy, jobs, demand = ScalingPolicy(Limits(0, 2)), create_jobs(RUNNING), create_demand(1)
    assert policy.plan_actions(0, jobs, demand) == policy.plan_actions(CONNECT_TIMEOUT, jobs, demand) == []
    warning, drain = policy.plan_actions(CONNECT_TIMEOUT + 1, jobs, demand)
    assert "has had no worker of this processor at the registry for 300 s" in warning.reason
    assert drain == Drain(10, False)
    assert policy.plan_actions(CONNECT_TIMEOUT + 6, jobs, demand) == [Drain(10, True), Submit(1)]


def create_refusal(busy_job_ids, refused_job_ids):
    busy_ids, refused_ids = ([f"host:1@{job_id}/0" for job_id in ids] for ids in (busy_job_ids, refused_job_ids))
    return WorkerDemand(3, 100, busy_ids, refused_ids, refused_worker_ids=refused_ids)


def test_one_refused_job_is_replaced_and_the_others_once_its_successor_is_accepted():
    policy, jobs, demand = ScalingPolicy(Limits(0, 8)), create_jobs(*[RUNNING] * 3), create_refusal([], [10, 11, 12])
    assert policy.plan_actions(0, jobs, demand) == policy.plan_actions(30, jobs, demand) == []
    warning, *actions = policy.plan_actions(31, jobs, demand)
    assert (warning.event, actions) == ("job_refused", [Drain(12, False), Submit(3)])
    policy.record_submission(31, 3, 13)
    jobs = create_jobs(RUNNING, RUNNING, ENDED, RUNNING)
    actions = policy.plan_actions(35, jobs, create_refusal([13], [10, 11]))
    assert [action for action in actions if isinstance(action, Drain)] == [Drain(10, False), Drain(11, False)]
    assert Submit(2) in policy.plan_actions(40, jobs, create_refusal([13], [10, 11]))


def test_run_that_refuses_every_job_costs_one_job_at_growing_intervals():
    policy, jobs, replacement_times = ScalingPolicy(Limits(2, 2)), create_jobs(RUNNING, RUNNING), []
    for now in range(0, 2000, 5):
        for action in policy.plan_actions(now, jobs, create_refusal([], [job.job_id for job in jobs])):
            if isinstance(action, Drain):
                assert jobs.pop().job_id == action.job_id != 10
                replacement_times.append(now)
            elif isinstance(action, Submit):
                jobs.append(Job(100 + now, action.job_index, RUNNING, 1))
                policy.record_submission(now, action.job_index, 100 + now)
    assert replacement_times == [35, 100, 225, 470, 955, 1920] and len(jobs) == 2
