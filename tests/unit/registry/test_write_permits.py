import pytest

from wedgeline.config import Role
from wedgeline.errors import InvalidRequestError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.permits import is_write_permitted
from wedgeline.protocol.records import ObjectPointer


def request_permit(client, grant, payload):
    pointer = ObjectPointer.create(grant.run_id, grant.token, payload)
    permit = client.wait_for_reply(control.PermitResult(grant.wedge_index, pointer)).permit
    assert is_write_permitted(b"key", client.registry_id, pointer, permit)
    assert not is_write_permitted(b"key", "another registry", pointer, permit)


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(10))
    return harness.create_client("worker", Role.WORKER)


def test_lease_gets_a_permit_for_one_result_across_a_takeover_and_its_commit(harness, worker):
    grant = worker.claim_wedge()
    request_permit(worker, grant, b"first")
    harness.restart_coordinator()
    with pytest.raises(InvalidRequestError, match="different result"):
        worker.commit_result(grant, payload=b"second")
    for _ in range(2):
        with pytest.raises(InvalidRequestError, match="different result"):
            request_permit(worker, grant, b"second")
        request_permit(worker, grant, b"first")
        worker.commit_result(grant, payload=b"first")


def test_only_the_holder_of_an_open_lease_gets_a_permit(harness, worker):
    grant = worker.claim_wedge()
    with pytest.raises(StaleTokenError, match="another client"):
        request_permit(harness.create_client("other", Role.WORKER), grant, b"result")
    worker.release_lease(grant)
    with pytest.raises(StaleTokenError, match="released"):
        request_permit(worker, grant, b"result")
