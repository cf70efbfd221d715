"""`ControlChannel` against three model nodes, on a virtual clock."""

import math

import pytest

from wedgeline.errors import AuthenticationError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.rpc.control_channel import ControlChannel, DeliverReply, OutgoingCall, SendCall
from wedgeline.rpc.coordinator_search import OpenConnection

STEP = 0.01


class ModelNetwork:
    def __init__(self):
        self.channel = ControlChannel(["a", "b", "c"], "client", None, Position())
        self.now = 0.0
        self.active_name, self.epoch = "a", 1
        self.unreachable_names = set()  # From the client only.
        self.size_limits = {}  # In bytes, by name. A larger request blocks a connection to that node for good.
        self.blocked_connection_ids = set()
        self.errors = {}  # Raised by a connection to the node, by name.
        self.confirms_calls = True
        self.client_count = 1
        self.connection_count = 0
        self.paths = {}  # The node names along each open connection.
        self.confirmed_requests, self.replies = [], []

    def start_call(self, request):
        self.channel.start_call(OutgoingCall(request, self.now, self.replies.append))

    def advance_time(self, seconds):
        for _ in range(round(seconds / STEP)):
            self.now += STEP
            for action in self.channel.take_actions(self.now):
                self._execute_action(action)

    def _execute_action(self, action):
        if isinstance(action, DeliverReply):
            action.call.on_reply(action.reply)
        elif isinstance(action, OpenConnection):
            self.paths[action.connection_id] = [action.node_name]
            self.connection_count += 1
        elif not isinstance(action, SendCall):
            del self.paths[action.connection_id]
        elif (path := self.paths[action.connection_id])[0] in self.errors:
            self.channel.fail_connection(action.connection_id, self.errors[path[0]])
        elif len(action.call.request) > self.size_limits.get(path[0], math.inf):
            self.blocked_connection_ids.add(action.connection_id)
        elif path[0] not in self.unreachable_names and action.connection_id not in self.blocked_connection_ids:
            self._answer_call(action.connection_id, path, action.call)

    def _answer_call(self, connection_id, path, call):
        request = control.request_decoder.decode(call.request)
        if isinstance(request, control.OpenRelay):
            path.append(self.active_name)
        if isinstance(request, control.OpenRelay | control.Ping | control.Hello):
            pong = control.Pong(path[-1] == self.active_name, self.epoch, "", self.active_name)
            self.channel.receive_answers(
                connection_id, [control.Answer(call.call_id, pong, client_count=self.client_count)], self.now
            )
        elif self.confirms_calls:
            self.confirmed_requests.append(request)
            self.channel.receive_answers(connection_id, [control.Answer(call.call_id, control.Done(), "id")], self.now)


@pytest.fixture
def network():
    network = ModelNetwork()
    network.advance_time(0.2)
    assert list(network.paths.values()) == [["a"]]
    return network


def test_call_is_relayed_within_a_second_and_the_direct_route_returns(network):
    network.unreachable_names = {"a", "b"}
    network.start_call(control.GetMembership())
    network.advance_time(1)
    assert network.replies == [control.Done()]
    assert network.paths[network.channel.route.connection_id] == ["c", "a"]

    network.unreachable_names = set()
    network.advance_time(4)
    assert list(network.paths.values()) == [["a"]]


def test_parked_call_is_repeated_within_two_seconds_with_the_rest_of_its_wait(network):
    network.unreachable_names = {"a"}
    network.start_call(control.ListResults(1, 0, wait_seconds=60))
    network.advance_time(2)
    (request,) = network.confirmed_requests
    assert 58 < request.wait_seconds < 59


def test_idle_client_moves_to_a_relay_before_its_connection_times_out(network):
    network.unreachable_names = {"a"}
    network.advance_time(5)
    assert network.channel.route.is_relay


@pytest.mark.parametrize("unreachable_names", ["", "abc"])
def test_stalled_route_stays_open_while_there_is_no_better_one(network, unreachable_names):
    route = network.channel.route
    network.unreachable_names, network.confirms_calls = set(unreachable_names), False
    network.start_call(control.GetMembership())
    network.advance_time(30)
    assert network.channel.route is route
    assert len(network.paths) <= 4


def test_successor_is_found_while_the_previous_coordinator_hangs(network):
    network.unreachable_names = {"a"}
    network.active_name, network.epoch = "b", 2
    network.start_call(control.GetMembership())
    network.advance_time(0.6)
    assert network.replies == [control.Done()]


@pytest.mark.parametrize(("names", "reply_type"), [("b", "Done"), ("abc", "Failure")])
def test_calls_fail_only_if_a_majority_has_another_secret(names, reply_type):
    network = ModelNetwork()
    network.errors = dict.fromkeys(names, AuthenticationError("another secret"))
    network.start_call(control.GetMembership())
    network.advance_time(0.1)
    assert [type(reply).__name__ for reply in network.replies] == [reply_type]


@pytest.mark.parametrize(
    ("request_", "is_delayed"),
    [(control.ClaimWedge("key", "worker", "p", "v1", 10, 0), True), (control.GetMembership(), False)],
)
def test_only_workers_delay_their_search_when_the_coordinator_has_many_clients(network, request_, is_delayed):
    network.client_count, network.confirms_calls, network.connection_count = 10_000, False, 0
    network.start_call(request_)
    network.advance_time(2)
    assert (network.connection_count == 0) == is_delayed
    network.active_name, network.epoch, network.confirms_calls = "b", 2, True
    network.advance_time(2)
    assert network.replies == [control.Done()]


def test_worker_abandons_ever_fewer_handshakes_with_nodes_that_do_not_answer():
    network = ModelNetwork()
    network.unreachable_names = {"a", "b", "c"}
    network.start_call(control.ClaimWedge("key", "worker", "p", "v1", 10, 0))
    network.advance_time(29)
    assert network.connection_count == 3 * 4  # With timeouts of 2, 4, 8 and 16 s.


@pytest.mark.parametrize("limited_names", ["a", "ab"])
def test_path_that_drops_large_packets_gives_way_to_a_relay(network, limited_names):
    network.size_limits = dict.fromkeys(limited_names, 1500)
    for call_count in (1, 2, 3):
        network.start_call(control.GetRun("x" * 2000))
        network.advance_time(5)
        assert network.replies == [control.Done()] * call_count
    network.size_limits = {}
    network.advance_time(6)
    assert not network.channel.route.is_relay
