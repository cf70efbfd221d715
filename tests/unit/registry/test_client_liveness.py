"""Which connection speaks for a client, and sender sessions that only the receivers hear from."""

import pytest

from tests.unit.registry.harness import ModelClient
from wedgeline.config import Role
from wedgeline.errors import PartitionHeldError, ProtocolError
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE
from wedgeline.protocol.messages import Failure, Position
from wedgeline.registry.core import SendAnswer
from wedgeline.rpc.control_channel import ControlChannel, OutgoingCall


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


def test_calls_that_are_delayed_across_a_takeover_are_refused(harness):
    channel = ControlChannel(["node"], "user", None, Position())
    channel.start_call(OutgoingCall(control.ReserveRun("delayed", 0), 0, lambda reply: None))
    channel.take_actions(0)
    pong = control.Pong(True, harness.active_node.core.head.position.epoch, active_name="node")
    channel.receive_answers(0, [control.Answer(0, pong)], 0)
    delayed_calls = [action.call for action in channel.take_actions(0)]
    harness.restart_coordinator()
    core, connection_id = harness.active_node.core, next(harness.identifiers)
    for call in delayed_calls:
        core.receive_call(connection_id, Role.ADMIN, call)
    answers = [output.data for output in core.take_outputs() if isinstance(output, SendAnswer)]
    replies = [control.answer_decoder.decode(data[PREFIX_SIZE:]).reply for data in answers]
    assert [type(reply) for reply in replies] == [control.NotActive, Failure]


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
