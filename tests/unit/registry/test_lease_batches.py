import pytest

from tests.unit.registry.harness import PACK_DELAY
from wedgeline.config import Role
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control, limits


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


def test_waiting_workers_share_the_wedges_of_one_report(harness, admin, run):
    workers = [harness.create_client(role=Role.WORKER) for _ in range(4)]
    outcomes = [each.send(each.format_claim(wait_seconds=10, wedge_count=64)) for each in workers]
    admin.save_frames(run, range(120))
    counts = [1 + len(outcome.get_reply().further_grants) for outcome in outcomes]
    assert counts == [3] * 4


def test_prefetch_never_waits_and_leaves_the_last_wedges_to_idle_workers(harness, worker):
    other = harness.create_client("other", Role.WORKER)
    assert len(worker.claim_wedges(10)) == 10
    assert list_indexes(other.claim_wedges(1)) == [10]
    assert isinstance(worker.call(worker.format_claim(wait_seconds=10, is_prefetch=True)), control.NoWork)
    assert list_indexes(harness.create_client("idle", Role.WORKER).claim_wedges(1)) == [11]


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_only_started_leases_of_a_lost_worker_count_as_failures(harness, admin, worker, run, is_disconnected):
    grants = worker.claim_wedges(3, duration=1) + worker.claim_wedges(1, duration=1, is_prefetch=True)
    worker.call(control.UpdateLeases(renewed_tokens=[grants[1].token]))
    if is_disconnected:
        worker.disconnect()
    harness.advance_time(0.6 if is_disconnected else 1.1)
    assert admin.get_status(run).leased_wedge_count == 0
    assert list_failure_counts(harness, run) == [1, 1, 0, 0]


def test_wedge_that_lost_an_unstarted_lease_is_granted_alone_and_as_started(harness, worker, run):
    worker.claim_wedges(2, duration=1, is_prefetch=True)
    harness.advance_time(1.1)
    assert list_indexes(worker.claim_wedges(4, duration=1, is_prefetch=True)) == [0]
    harness.advance_time(1.1)
    assert list_failure_counts(harness, run) == [1, 0]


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
        [worker.format_claim(wedge_count=0), worker.format_claim(wedge_count=2)],
    )
    harness.advance_time(0.6)
    reply = worker.call(request)
    assert [type(each).__name__ for each in reply.replies] == ["Done", "Failure", "Done", "WritePermit", "Done"]
    assert reply.replies[1].error_type == "StaleTokenError"
    assert reply.closed_tokens == [grants[1].token, foreign.token]
    assert reply.claim_replies[0].error_type == "InvalidRequestError"
    assert list_indexes([reply.claim_replies[1], *reply.claim_replies[1].further_grants]) == [0, 6]
    assert worker.call(request) == reply
    harness.advance_time(0.6)
    assert list(harness.active_node.core.machine.state.runs[run.run_id].leased) == [0, 3, 6]


def test_claim_in_a_message_does_not_wait(harness, admin, run):
    [reply] = admin.call(control.UpdateLeases(claims=[admin.format_claim(wait_seconds=10)])).claim_replies
    assert isinstance(reply, control.NoWork)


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


def test_full_registry_accepts_the_commits_of_a_message_and_refuses_its_claims(harness, worker):
    commit = worker.format_inline_commit(worker.claim_wedge())
    harness.active_node.core.store_status.quota.quota_bytes = 1
    reply = worker.call(control.UpdateLeases([commit], claims=[worker.format_claim()]))
    assert reply.replies == [control.Done()]
    assert "quota" in reply.claim_replies[0].message
