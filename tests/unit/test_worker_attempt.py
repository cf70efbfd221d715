"""Failures that take minutes of timeouts to reach on a real cluster."""

import contextlib
import threading
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline import Frame, StaleTokenError, UnavailableError
from wedgeline.config import Credential, Role
from wedgeline.protocol import control
from wedgeline.protocol.placement import Membership
from wedgeline.protocol.records import pack_rows
from wedgeline.worker import child, messages
from wedgeline.worker.attempt import Attempt
from wedgeline.worker.messages import Completed

TIMEOUT_ERROR = UnavailableError("timed out")


@pytest.fixture
def start_attempt():
    """Return a function that takes the outcomes of a mock lease's calls, and returns (attempt, event names)."""
    with contextlib.ExitStack() as stack:

        def start(lease_duration=3600, **outcomes):
            lease = mock.Mock(is_stored=False, **{f"{name}.side_effect": values for name, values in outcomes.items()})
            lease.is_client_closed = False
            events = []
            attempt = Attempt(lease, "worker/0", lease_duration, events.append)
            stack.callback(attempt.has_ended.set)
            return attempt, events

        yield start


def test_renewal_ends_when_the_commit_is_sent(start_attempt):
    threads = []
    attempt, _ = start_attempt(0.004, renew=lambda: threads.append(threading.current_thread()))
    wait_until(lambda: len(threads) > 1)
    attempt.lease.is_stored = True
    wait_until(lambda: not threads[0].is_alive())
    assert not attempt.has_ended.is_set()


def test_renewal_continues_through_timeouts_and_stops_at_a_refusal(start_attempt):
    attempt, _ = start_attempt(0.004, renew=[TIMEOUT_ERROR] * 5 + [None, StaleTokenError("expired")])
    wait_until(lambda: attempt.fencing_error)
    assert attempt.lease.renew.call_count == 7


def test_commit_is_repeated_for_as_long_as_the_registry_is_silent(start_attempt):
    attempt, events = start_attempt(commit=[TIMEOUT_ERROR] * 10 + [None], renew=[TIMEOUT_ERROR] * 9 + [None])
    attempt.commit_output(Completed(6, {}, result=b"result"))
    assert events[-1] == "commit_accepted"


def test_commit_fails_if_the_registry_answers_and_the_result_cannot_be_stored(start_attempt):
    attempt, _ = start_attempt(commit=TIMEOUT_ERROR)
    with pytest.raises(UnavailableError):
        attempt.commit_output(Completed(6, {}, result=b"result"))
    assert attempt.lease.commit.call_count == 2


def test_commit_ends_if_the_lease_is_lost_while_the_result_cannot_be_stored(start_attempt):
    attempt, events = start_attempt(commit=TIMEOUT_ERROR, renew=StaleTokenError("expired"))
    attempt.commit_output(Completed(6, {}, result=b"result"))
    assert events[-1] == "commit_refused" and attempt.has_ended.is_set()


def test_processor_that_catches_a_read_error_gets_no_partial_result_committed(monkeypatch):
    def read_one_frame(*arguments, **options):
        yield Frame(0, b"a")
        raise TIMEOUT_ERROR

    def ignore_errors(wedge):
        with contextlib.suppress(Exception):
            list(wedge.iter_frames())
        return b"partial result"

    monkeypatch.setattr(child, "iter_table_frames", read_one_frame)
    run = control.RunInfo(1, 1, "run", "processor", 2, [], b"{}", {})
    job = messages.Job(run, control.Grant(1, 0, 1, 0, pack_rows([(0, 1, 0), (1, 1, 0)])), Membership(1, []))
    with pytest.raises(UnavailableError):
        child.JobRunner(ignore_errors, Credential(Role.WORKER, bytes(32))).run_job(job)
