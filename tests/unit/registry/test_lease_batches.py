import math

import pytest

from tests.unit.registry.harness import PACK_DELAY
from wedgeline.config import Role
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control, limits
from wedgeline.registry.core import DEFERRAL_SECONDS

pytestmark = pytest.mark.usefixtures("store_every_part")


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(120))
    return harness.create_client("worker", Role.WORKER)


def list_indexes(grants):
    return [grant.wedge_index for grant in grants]


def list_failure_counts(harness, run):
    return [wedge.failure_count for wedge in harness.active_node.core.machine.state.runs[run.run_id].wedges.values()]


def test_claim_gets_adjacent_wedges_and_its_repeat_gets_the_open_ones(harness, worker):
    grants = worker.claim_wedges(4, request_key="key")
    assert list_indexes(grants) == [0, 1, 2, 3]
    assert len({grant.token for grant in grants}) == len({grant.table for grant in grants}) == 4
    worker.release_lease(grants[1])
    harness.restart_coordinator()
    tokens = [grant.token for grant in worker.claim_wedges(4, request_key="key")]
    assert tokens == [grants[index].token for index in (0, 2, 3)]
    worker.call(control.CancelClaim("key"))
    assert not harness.active_node.core.machine.scheduler.leases


@pytest.mark.parametrize("wedge_count", [0, limits.MAX_CLAIM_WEDGE_COUNT + 1])
def test_wedge_count_out_of_range_is_refused(worker, wedge_count):
    with pytest.raises(InvalidRequestError, match="wedge_count"):
        worker.claim_wedges(wedge_count)


@pytest.mark.parametrize(("wedge_count", "expected_counts"), [(8, [3, 3, 3, 3]), (24, [6, 6])])
def test_waiting_workers_share_the_wedges_of_one_report(harness, admin, run, wedge_count, expected_counts):
    workers = [harness.create_client(role=Role.WORKER) for _ in range(4)]
    outcomes = [each.send(each.format_claim(wait_seconds=10, wedge_count=wedge_count)) for each in workers]
    admin.save_frames(run, range(120))
    counts = [1 + len(outcome.reply.further_grants) for outcome in outcomes if outcome.reply]
    assert counts == expected_counts


def test_claim_leaves_a_share_for_the_busy_workers(harness, worker):
    assert len(harness.create_client("other", Role.WORKER).claim_wedges(1)) == 1
    assert list_indexes(worker.claim_wedges(12)) == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_only_started_leases_of_a_lost_worker_count_as_failures(harness, admin, worker, run, is_disconnected):
    grants = worker.claim_wedges(4, duration=1)
    worker.call(control.UpdateLeases(renewed_tokens=[grants[1].token]))
    if is_disconnected:
        worker.disconnect()
    harness.advance_time(0.6 if is_disconnected else 1.1)
    assert admin.get_status(run).leased_wedge_count == 0
    assert list_failure_counts(harness, run) == [1, 1, 0, 0]


def test_wedge_that_lost_an_unstarted_lease_is_granted_alone_and_as_started(harness, worker, run):
    first, *_ = worker.claim_wedges(4, duration=1)
    worker.release_lease(first)
    harness.advance_time(1.1)
    assert [list_indexes(worker.claim_wedges(4, duration=1)) for _ in range(2)] == [[0], [1]]
    harness.advance_time(1.1)
    assert list_failure_counts(harness, run) == [1, 1, 0, 0]


def test_each_request_of_a_message_has_its_own_reply(harness, admin, worker, run):
    grants = worker.claim_wedges(5, duration=1)
    foreign = admin.claim_wedge(duration=1)
    stored = worker.format_commit(grants[2])
    request = control.UpdateLeases(
        [
            control.ReleaseLease(run.run_id, 0, grants[0].token),
            worker.format_inline_commit(grants[0]),
            worker.format_inline_commit(grants[1]),
            control.PermitResult(2, stored.result),
            stored,
        ],
        [grants[1].token, grants[3].token, foreign.token],
    )
    harness.advance_time(0.6)
    reply = worker.call(request)
    assert [type(each).__name__ for each in reply.replies] == ["Done", "Failure", "Done", "WritePermit", "Done"]
    assert reply.replies[1].error_type == "StaleTokenError"
    assert reply.closed_tokens == [grants[1].token, foreign.token]
    assert worker.call(request) == reply
    harness.advance_time(0.6)
    assert list(harness.active_node.core.machine.state.runs[run.run_id].leased) == [3]


def test_message_that_waits_for_a_packed_part_keeps_its_leases(harness, worker):
    commit = worker.format_inline_commit(worker.claim_wedge())
    worker.call(commit)
    harness.advance_time(PACK_DELAY + 2)
    harness.restart_coordinator()
    grant = worker.claim_wedge(duration=1)
    harness.archive_requests = []
    outcome = worker.send(control.UpdateLeases([commit], [grant.token]))
    harness.advance_time(3)
    assert outcome.reply is None
    harness.transfer_archive(harness.active_node, *harness.archive_requests)
    harness.exchange_messages()
    assert outcome.get_reply() == control.LeaseUpdates([control.Done()])


def test_deferrable_requests_share_a_transaction_unless_another_request_arrives(harness, admin, worker, run):
    first, second, third = worker.claim_wedges(3)
    core, revision = harness.active_node.core, harness.store.revision

    def send_commit(grant):
        return worker.send(control.UpdateLeases([worker.format_inline_commit(grant)], is_deferrable=True))

    outcomes = [send_commit(first), send_commit(second)]
    assert [outcome.reply for outcome in outcomes] == [None, None]
    assert core.deferral_deadline == harness.now + DEFERRAL_SECONDS
    core.advance_time(core.deferral_deadline, core.deferral_deadline)
    harness.exchange_messages()
    assert [outcome.get_reply().replies for outcome in outcomes] == [[control.Done()]] * 2
    assert harness.store.revision == revision + 1
    outcome = send_commit(third)
    assert outcome.reply is None
    assert admin.call(control.GetRunStatus(run.run_id, 0)).status.completed_wedge_count == 3
    assert outcome.get_reply().replies == [control.Done()]


@pytest.mark.parametrize(
    ("wedge_count", "attempt_seconds", "expected_seconds"), [(4, 0.05, 0.05), (1, 0.05, 2), (4, math.inf, 2)]
)
def test_time_of_a_wedge_excludes_the_others_of_its_claim(
    harness, admin, run, worker, wedge_count, attempt_seconds, expected_seconds
):
    grants = worker.claim_wedges(wedge_count)
    harness.advance_time(2)
    for grant in grants:
        worker.commit_result(grant, attempt_seconds=attempt_seconds)
    assert admin.get_status(run).mean_wedge_seconds == pytest.approx(expected_seconds, rel=0.1)
    harness.restart_coordinator()
    assert admin.get_status(run).mean_wedge_seconds == pytest.approx(expected_seconds, rel=0.1)
