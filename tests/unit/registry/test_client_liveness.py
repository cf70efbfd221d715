"""Which connection speaks for a client, and sender sessions that only the receivers hear from."""

import pytest

from tests.unit.registry.harness import ModelClient
from wedgeline.errors import PartitionHeldError, ProtocolError
from wedgeline.protocol import control


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_session_stays_open_while_a_receiver_hears_from_its_sender(harness, admin, is_disconnected):
    run = admin.create_run()
    sender = ModelClient(harness, "sender")
    session_id = sender.open_session(run)
    sessions = harness.active_node.core.machine.sessions
    if is_disconnected:
        sender.disconnect()
    for _ in range(30):
        sessions.record_receiver_contact([session_id])
        harness.advance_time(0.7)
    assert sessions.is_cut_off(sessions.active[session_id])
    with pytest.raises(PartitionHeldError):
        admin.open_session(run)

    harness.advance_time(1 if is_disconnected else 10)
    assert sessions.list_open_session_ids() == []


def test_delayed_hello_of_a_replaced_route_is_refused(harness):
    def open_route(route_number):
        client = ModelClient(harness, "worker")
        client.node, client.connection_id = harness.active_node, next(harness.identifiers)
        harness.clients[client.connection_id] = client
        client.call(control.Hello("worker", route_number, is_relayed=True))
        return client

    first_route, third_route = open_route(1), open_route(3)
    with pytest.raises(ProtocolError, match="the client has route 3"):
        open_route(2)
    assert (first_route.node, third_route.node) == (None, harness.active_node)
    harness.advance_time(2)
    assert harness.active_node.core.store_status.relayed_client_count == 1
