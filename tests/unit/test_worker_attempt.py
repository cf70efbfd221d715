"""Failures that take minutes of timeouts to reach on a real cluster."""

import contextlib
import math
from unittest import mock

import pytest

from wedgeline import Frame, StaleTokenError, UnavailableError
from wedgeline.config import Credential, Role
from wedgeline.protocol import control
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import Membership
from wedgeline.protocol.records import pack_rows
from wedgeline.worker import child, messages
from wedgeline.worker.attempt import Attempt, LeaseKeeper
from wedgeline.worker.messages import Completed
from wedgeline.worker.slot import BATCH_SECONDS, choose_batch_size

TIMEOUT_ERROR = UnavailableError("timed out")


RENEWED = control.LeaseUpdates()
ACCEPTED = control.LeaseUpdates([control.Done()])
PERMITTED = control.LeaseUpdates([control.WritePermit(b"permit")])
LARGE_RESULT = bytes(2000)


def create_attempt(token=1, is_started=True):
    lease = mock.Mock(token=token, **{"grant.run_id": 1, "renew.side_effect": StaleTokenError("expired")})
    return Attempt(lease, "worker/0", renewal_deadline=math.inf if is_started else -math.inf)


def create_client(replies, write_error=None):
    outcomes = {"registry.call.side_effect": replies, "records.write_objects.side_effect": write_error}
    return mock.Mock(**outcomes, **{"registry.is_closed": False})


def list_requests(client):
    return [call.args[0] for call in client.registry.call.call_args_list]


def commit_results(client, *results):
    """Return the attempts, their commits, and the counts of the logged events."""
    keeper, attempts = LeaseKeeper(client), [create_attempt(index + 1) for index in range(len(results))]
    commits = {
        attempt: attempt.prepare_commit(Completed(len(result), {}, result=result), {})
        for attempt, result in zip(attempts, results, strict=True)
    }
    keeper.commit_results(commits)
    return attempts, list(commits.values()), keeper.event_counts


def test_one_message_renews_each_started_lease_until_its_commit_is_sent():
    client = create_client([RENEWED])
    attempts = [create_attempt(1), create_attempt(2), create_attempt(3), create_attempt(4, is_started=False)]
    attempts[1].prepare_commit(Completed(0, {}), {})
    attempts[2].prepare_commit(Completed(0, {}), {}).is_sent = True
    LeaseKeeper(client).renew_leases(attempts)
    assert list_requests(client) == [control.UpdateLeases(renewed_tokens=[1, 2], is_deferrable=True)]


def test_renewal_continues_through_timeouts_and_stops_at_a_refusal():
    client = create_client([TIMEOUT_ERROR] * 5 + [RENEWED, control.LeaseUpdates(closed_tokens=[1]), RENEWED])
    keeper, attempts = LeaseKeeper(client), [create_attempt(1), create_attempt(2)]
    for _ in range(8):
        keeper.renew_leases(attempts)
    assert [request.renewed_tokens for request in list_requests(client)] == [[1, 2]] * 7 + [[2]]
    assert [bool(attempt.fencing_error) for attempt in attempts] == [True, False]


def test_commit_is_repeated_for_as_long_as_the_registry_is_silent():
    client = create_client([TIMEOUT_ERROR] * 19 + [RENEWED, ACCEPTED])
    _, _, event_counts = commit_results(client, b"result")
    assert (event_counts["commit_delayed"], event_counts["commit_accepted"]) == (10, 1)


def test_commit_fails_if_the_registry_answers_and_the_result_cannot_be_stored():
    client = create_client([PERMITTED, RENEWED] * 2, TIMEOUT_ERROR)
    (attempt,), (commit,), _ = commit_results(client, LARGE_RESULT)
    assert commit.error is TIMEOUT_ERROR and not attempt.has_ended
    assert client.records.write_objects.call_count == 2


def test_commit_ends_if_the_lease_is_lost_while_the_result_cannot_be_stored():
    client = create_client([PERMITTED, control.LeaseUpdates(closed_tokens=[1])], TIMEOUT_ERROR)
    (attempt,), _, event_counts = commit_results(client, LARGE_RESULT)
    assert event_counts["commit_refused"] == 1 and attempt.has_ended


def test_each_result_of_a_batch_gets_its_own_decision():
    """The second is small, but the registry has no room for it."""
    permit, stale = control.WritePermit(b"permit"), Failure.create(StaleTokenError("expired"))
    replies = [[control.Done(), permit, permit, stale], [control.Done(), control.CodeMismatch("module", "differs")]]
    client = create_client(list(map(control.LeaseUpdates, replies)))
    attempts, commits, _ = commit_results(client, b"first", b"second", LARGE_RESULT, b"fourth")
    assert [commit.is_accepted for commit in commits] == [True, True, False, False]
    assert [attempt.has_ended for attempt in attempts] == [True, True, False, True]
    ((objects, _, _),) = (call.args for call in client.records.write_objects.call_args_list)
    assert [item.payload for item in objects] == [b"second", LARGE_RESULT]
    assert [request.payload for request in list_requests(client)[1].requests] == [None, None]


def test_batch_size_follows_the_wedge_time_and_grows_gradually():
    assert choose_batch_size(64, 18.0) == 1
    assert choose_batch_size(64, BATCH_SECONDS / 8) == 8
    assert choose_batch_size(3, 1e-6) == 12
    assert choose_batch_size(64, 1e-6) == 64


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
