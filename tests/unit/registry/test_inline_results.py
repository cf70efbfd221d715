import pytest
from msgspec.structs import replace

from tests.unit.registry.harness import PACK_DELAY, Harness
from wedgeline.config import Role
from wedgeline.errors import InvalidRequestError, StaleTokenError
from wedgeline.protocol import control, limits
from wedgeline.protocol.permits import is_write_permitted
from wedgeline.protocol.records import ObjectPointer


@pytest.fixture
def harness():
    return Harness(max_inline_bytes=2 * limits.MAX_INLINE_RESULT_SIZE)


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(40))
    return harness.create_client("worker", Role.WORKER)


def commit_inline(worker, payload):
    request = worker.format_inline_commit(worker.claim_wedge(), payload)
    return request, worker.wait_for_reply(request)


def list_payloads(client, run):
    return [result.payload for result in client.wait_for_reply(control.ListResults(run.run_id, 0)).results]


def test_inline_results_survive_takeovers_and_packing_without_an_object(harness, admin, worker, run):
    requests = [commit_inline(worker, payload)[0] for payload in (b"first", b"")]
    worker.commit_result(worker.claim_wedge(), payload=b"stored")
    for seconds in (0, PACK_DELAY + 2):
        harness.advance_time(seconds)
        harness.restart_coordinator()
        harness.advance_time(1)
        assert list_payloads(admin, run) == [b"first", b"", None]
        assert worker.wait_for_reply(requests[0]) == control.Done()
        assert admin.get_status(run).lost_result_count == 0
    state = harness.active_node.core.machine.state
    assert not state.runs[run.run_id].committed
    assert state.inline_bytes == 0


def test_result_past_the_limit_gets_a_permit_until_packing_makes_room(harness, admin, worker, run):
    payload = bytes(limits.MAX_INLINE_RESULT_SIZE)
    assert [commit_inline(worker, payload)[1] for _ in range(2)] == [control.Done()] * 2
    harness.restart_coordinator()
    request, reply = commit_inline(worker, payload)
    assert is_write_permitted(b"key", worker.registry_id, request.result, reply.permit)
    assert admin.get_status(run).completed_wedge_count == 2
    harness.store_object(request.result)
    assert worker.wait_for_reply(replace(request, payload=None)) == control.Done()
    harness.advance_time(PACK_DELAY + 2)
    assert commit_inline(worker, payload)[1] == control.Done()


def test_deletion_of_a_run_frees_the_room_of_its_inline_results(harness, admin, worker, run):
    commit_inline(worker, b"result")
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    assert harness.active_node.core.machine.state.inline_bytes == 0


def test_inline_result_must_be_small_match_its_pointer_and_come_from_the_holder(harness, admin, worker, run):
    grant = worker.claim_wedge()
    with pytest.raises(InvalidRequestError, match="1025 bytes, expected at most 1024"):
        worker.call(worker.format_inline_commit(grant, bytes(1025)))
    with pytest.raises(InvalidRequestError, match="does not match"):
        worker.call(replace(worker.format_inline_commit(grant, b"first"), payload=b"other"))
    with pytest.raises(StaleTokenError, match="another client"):
        harness.create_client("other", Role.WORKER).call(worker.format_inline_commit(grant))
    worker.call(control.PermitResult(grant.wedge_index, ObjectPointer.create(run.run_id, grant.token, b"first")))
    with pytest.raises(InvalidRequestError, match="different result"):
        worker.call(worker.format_inline_commit(grant, b"other"))
    worker.release_lease(grant)
    with pytest.raises(StaleTokenError):
        worker.call(worker.format_inline_commit(grant, b"first"))
    assert list_payloads(admin, run) == []
