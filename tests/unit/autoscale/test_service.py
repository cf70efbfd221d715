"""The autoscaler's loop while Slurm or the registry fails."""

from unittest.mock import Mock, call

import pytest

from wedgeline.autoscale import service
from wedgeline.autoscale.policy import Job, JobState, Limits, ScalingPolicy
from wedgeline.autoscale.slurm import SlurmError, SlurmPool
from wedgeline.errors import RegistryResetError, UnavailableError
from wedgeline.protocol.demand import WorkerDemand

JOBS = [Job(10, 0, JobState.RUNNING, 1), Job(11, 1, JobState.PENDING, 1)]
NO_DEMAND = WorkerDemand(0, 0, [], [])


@pytest.fixture
def client_class(monkeypatch):
    monkeypatch.setattr(service, "RegistryClient", client_class := Mock())
    client_class.return_value.call.return_value = NO_DEMAND
    return client_class


@pytest.fixture
def pool():
    return Mock(SlurmPool, **{"list_jobs.return_value": JOBS})


def run_steps(pool, limits, step_count):
    autoscaler = service.Autoscaler(Mock(), "processor", pool, ScalingPolicy(limits))
    for _ in range(step_count):
        autoscaler.run_step()


def list_warnings(caplog):
    return [(record.event, record.reason) for record in caplog.records if record.levelname == "WARNING"]


@pytest.mark.parametrize("error", [UnavailableError("no answer"), RegistryResetError("no answer")])
def test_no_job_changes_until_the_registry_answers(client_class, pool, caplog, error):
    client_class.return_value.call.side_effect = [error, error, NO_DEMAND]
    run_steps(pool, Limits(0, 0), 3)
    assert pool.method_calls[:3] == [call.list_jobs()] * 3
    assert call.cancel_jobs([11], JobState.PENDING) in pool.method_calls
    pool.drain_jobs.assert_called_once_with([10])
    assert list_warnings(caplog) == [("registry_unavailable", "no answer; the jobs stay as they are")]
    assert client_class.call_count == (3 if isinstance(error, RegistryResetError) else 1)


def test_failed_listing_is_not_an_empty_queue(client_class, pool, caplog):
    pool.list_jobs.side_effect = SlurmError("no answer")
    run_steps(pool, Limits(2, 2), 2)
    assert pool.method_calls == [call.list_jobs()] * 2
    assert list_warnings(caplog) == [("slurm_unavailable", "no answer; the jobs stay as they are")]


def test_refusal_ends_the_submissions_of_a_step(client_class, pool, caplog):
    pool.submit_job.side_effect = [12, SlurmError("refused")]
    run_steps(pool, Limits(9, 9), 1)
    assert pool.submit_job.call_args_list == [call(2), call(3)]
    assert list_warnings(caplog) == [("submission_failed", "refused; no job is submitted for 5 s")]


def test_failed_cancellation_is_repeated_and_prevents_no_drain(client_class, pool):
    pool.cancel_jobs.side_effect = SlurmError("no answer")
    run_steps(pool, Limits(0, 0), 2)
    assert pool.cancel_jobs.call_args_list.count(call([11], JobState.PENDING)) == 2
    assert pool.drain_jobs.call_args_list == [call([10])] * 2
