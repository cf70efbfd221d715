"""The policy and the estimate of the demand, against a model of Slurm. The model asserts the limit in every step."""

import pytest

from tests.unit.autoscale.model import Model, create_random_bursts, create_square_wave
from wedgeline.autoscale.policy import JobState, Limits

WEDGE_RATE = 2
SEEDS = range(3)


def assert_backlog_and_jobs_end(model, seconds=300):
    model.advance_time(seconds)
    assert model.completed_count == model.arrived_count
    assert model.cancelled_wedge_count == 0
    assert len(model.list_jobs()) == model.limits.min_job_count


@pytest.mark.parametrize("period", [20, 60, 200])
@pytest.mark.parametrize("slot_count", [1, 8])
def test_periodic_bursts_of_hits_cause_no_oscillation(period, slot_count):
    model = Model(Limits(0, 100), period, slot_count, queue_delay=20)
    model.advance_time(2000, WEDGE_RATE, create_square_wave(period, 2, 14))
    assert model.count_reversals() == 0
    assert max(model.latencies[-1000:]) < 20
    assert model.lease_seconds / model.allocated_slot_seconds > 0.35
    assert_backlog_and_jobs_end(model)
    assert model.warnings == []


@pytest.mark.parametrize("seed", SEEDS)
def test_random_bursts_of_hits_reverse_the_scaling_at_most_three_times_in_an_hour(seed):
    model = Model(Limits(1, 100), seed, slot_count=4, queue_delay=20)
    model.advance_time(3600, WEDGE_RATE, create_random_bursts(seed, 10, 2, 14))
    assert model.count_reversals() <= 3
    assert_backlog_and_jobs_end(model)


@pytest.mark.parametrize(("slot_count", "cpu_count"), [(1, 1), (4, 4), (4, 1), (2, 16)])
def test_job_count_follows_the_measured_slots_of_a_job_up_and_down(slot_count, cpu_count):
    model = Model(Limits(0, 100), 1, slot_count, cpu_count)
    for cost in (20, 4):
        model.advance_time(900, WEDGE_RATE, lambda _, cost=cost: cost)
        load = WEDGE_RATE * cost
        assert load <= len(model.list_jobs()) * slot_count <= 1.6 * load + slot_count
        assert len(model.queue) <= WEDGE_RATE
    assert model.cancelled_wedge_count == 0


def test_queued_jobs_count_as_capacity():
    model = Model(Limits(0, 100), queue_delay=600)
    model.add_wedges(10, 1)
    model.advance_time(280)
    assert [job.state for job in model.jobs] == [JobState.PENDING]
    assert [warning.event for warning in model.warnings] == ["job_delayed"]
    assert_backlog_and_jobs_end(model, 500)
    assert [sign for _, sign in model.changes] == [1, -1]


@pytest.mark.parametrize("seed", SEEDS)
def test_long_queue_delays_cause_no_oscillation(seed):
    model = Model(Limits(0, 100), seed, slot_count=4, queue_delay=300)
    model.advance_time(2400, WEDGE_RATE, lambda _: 8)
    assert model.count_reversals() == 0
    assert 4 <= len(model.list_jobs()) <= 6
    assert_backlog_and_jobs_end(model)


def test_slow_wedges_get_further_jobs_before_the_first_result():
    model = Model(Limits(0, 10))
    model.add_wedges(100, 400)
    model.advance_time(60)
    assert (model.completed_count, len(model.list_jobs(JobState.RUNNING))) == (0, 10)


def test_backlog_of_a_finished_run_keeps_its_workers_to_the_end():
    model = Model(Limits(0, 100, scale_down_delay=10))
    model.add_wedges(1000, 5)
    while model.queue:
        assert -1 not in [sign for _, sign in model.changes]
        model.advance_time(1)
    assert model.now < 160
    assert_backlog_and_jobs_end(model)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("fault", [{"preemption_rate": 1 / 200}, {"time_limit": 180}])
def test_ended_jobs_are_replaced_without_a_backoff(seed, fault):
    model = Model(Limits(0, 20), seed, slot_count=4, queue_delay=20, **fault)
    model.advance_time(1200, WEDGE_RATE, lambda _: 8)
    assert max(model.latencies[-1000:]) < 60
    assert_backlog_and_jobs_end(model)
    assert model.warnings == []


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("autoscaler_count", [1, 2])
def test_restarts_lost_replies_and_a_second_autoscaler_leave_no_duplicate(seed, autoscaler_count):
    faults = {"lost_reply_rate": 0.3, "restart_rate": 0.05, "preemption_rate": 1 / 100}
    model = Model(Limits(2, 6), seed, slot_count=2, queue_delay=10, autoscaler_count=autoscaler_count, **faults)
    model.advance_time(400, WEDGE_RATE, lambda _: 8)
    model.lost_reply_rate = model.restart_rate = model.preemption_rate = 0
    model.advance_time(100, WEDGE_RATE, lambda _: 8)
    assert sorted(job.job_index for job in model.list_jobs()) == list(range(6))
    assert_backlog_and_jobs_end(model, 900)
