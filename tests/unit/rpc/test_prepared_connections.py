"""A commit connects to the receivers of its result while it waits for its permit."""

import contextlib
import threading
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline.client.commits import Commit, commit_results
from wedgeline.config import Credential, Role
from wedgeline.errors import StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.protocol.records import ObjectPointer
from wedgeline.rpc import connection_pool
from wedgeline.rpc.record_client import RecordClient

RECEIVERS = [ReceiverInfo(f"receiver-{index}", "127.0.0.1", 1, f"rack-{index // 2}") for index in range(6)]


@pytest.fixture
def handshakes(monkeypatch):
    """Records the receiver of each handshake, which ends only once `may_end` is set."""
    handshakes = mock.Mock(receivers=[], may_end=threading.Event())

    def open_data_connection(receiver, *_):
        handshakes.receivers.append(receiver)
        assert handshakes.may_end.wait(60)
        return mock.Mock()

    monkeypatch.setattr(connection_pool, "open_data_connection", open_data_connection)
    yield handshakes
    handshakes.may_end.set()


@pytest.fixture
def records():
    membership, credential = Membership(1, RECEIVERS, "id"), Credential(Role.WORKER, bytes(32))
    with contextlib.closing(
        RecordClient(credential, lambda: membership, lambda: None, lambda: {"receiver-0"})
    ) as records:
        yield records


def request_permit(records, result):
    """The registry refuses the token, so only what precedes the permit happens."""
    registry = mock.Mock(**{"call.side_effect": StaleTokenError("expired"), "credential.role": Role.WORKER})
    commit = Commit(control.CommitResult(0, ObjectPointer.create(6, 1, result), {}), result)
    with pytest.raises(StaleTokenError):
        commit_results(registry, records, mock.Mock(primaries=[]), [commit], 60)


def test_upload_takes_over_the_handshakes_with_its_first_two_live_failure_domains(records, handshakes):
    for _ in range(2):
        request_permit(records, bytes(2000))
    wait_until(lambda: len(handshakes.receivers) == 2)
    assert {receiver.failure_domain for receiver in handshakes.receivers} == {"rack-1", "rack-2"}
    futures = [records.connections.start_connection(receiver, "id", None) for receiver in handshakes.receivers]
    handshakes.may_end.set()
    assert all(future.result(60) for future in futures) and len(handshakes.receivers) == 2


def test_unused_connection_becomes_idle(records, handshakes):
    handshakes.may_end.set()
    request_permit(records, bytes(2000))
    receiver = wait_until(lambda: handshakes.receivers)[0]
    assert wait_until(lambda: records.connections.take_idle_connection(receiver, "id"))


def test_inline_result_opens_no_connection(records):
    with mock.patch.object(records.connections, "prepare_connection") as prepare_connection:
        request_permit(records, b"result")
    prepare_connection.assert_not_called()
