"""`ControlChannel` against three model nodes, on a virtual clock."""

import math
from collections import deque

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
        self.paused_names = set()  # These nodes answer no relay either.
        self.size_limits = {}  # In bytes, by name. A larger request blocks a connection to that node for good.
        self.blocked_connection_ids = set()
        self.errors = {}  # Raised by a connection to the node, by name.
        self.confirms_calls = True
        self.client_count, self.busy_delay = 1, 0.0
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
        if path[-1] in self.paused_names:
            return
        if isinstance(request, control.OpenRelay | control.Ping | control.Hello):
            pong = control.Pong(path[-1] == self.active_name, self.epoch, "", self.active_name)
            answer = control.Answer(call.call_id, pong, client_count=self.client_count, busy_delay=self.busy_delay)
            self.channel.receive_answers(connection_id, [answer], self.now)
        elif self.confirms_calls:
            self.confirmed_requests.append(request)
            answer = control.Answer(call.call_id, control.Done(), "id", busy_delay=self.busy_delay)
            self.channel.receive_answers(connection_id, [answer], self.now)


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


class BusyNetwork(ModelNetwork):
    """The active coordinator handles each call after `busy_delay`, except the first of a connection."""

    def __init__(self, busy_delay):
        super().__init__()
        self.queued_calls, self._used_connection_ids = deque(), set()
        self.advance_time(0.2)
        self.busy_delay, self.connection_count = busy_delay, 0

    def _answer_call(self, connection_id, path, call):
        is_first_call = connection_id not in self._used_connection_ids
        self._used_connection_ids.add(connection_id)
        if path[-1] == self.active_name and self.busy_delay and not is_first_call:
            self.queued_calls.append((self.now + self.busy_delay, connection_id, path, call))
        else:
            super()._answer_call(connection_id, path, call)

    def call_repeatedly(self, seconds, request=None):
        call_count = len(self.replies)
        for _ in range(round(seconds / STEP)):
            if len(self.replies) == call_count:
                call_count += 1
                self.start_call(request or control.GetMembership())
            self.advance_time(STEP)
            while self.queued_calls and self.queued_calls[0][0] <= self.now:
                super()._answer_call(*self.queued_calls.popleft()[1:])


@pytest.mark.parametrize("busy_delay", [0.6, 1.5, 3.0])
def test_busy_coordinator_causes_connections_only_until_it_has_said_so(busy_delay):
    network = BusyNetwork(busy_delay)
    network.call_repeatedly(5)
    first_count, route = network.connection_count, network.channel.route
    network.call_repeatedly(60)
    assert network.connection_count == first_count <= 10
    assert network.channel.route is route
    assert len(network.replies) >= 60 / busy_delay


def test_search_opens_one_connection_to_each_standby_and_closes_it(network):
    network.confirms_calls, network.connection_count = False, 0
    network.start_call(control.GetMembership())
    network.advance_time(30)
    assert network.connection_count == 2
    network.active_name, network.epoch, network.confirms_calls = "b", 2, True
    network.advance_time(1.1)
    assert network.replies == [control.Done()]
    assert list(network.paths.values()) == [["b"]]


def test_search_replaces_a_kept_connection_that_has_failed(network):
    network.confirms_calls = False
    network.start_call(control.GetMembership())
    network.advance_time(5)
    (connection_id,) = (key for key, path in network.paths.items() if path == ["b"])
    network.channel.fail_connection(connection_id, ConnectionResetError())
    network.active_name, network.epoch, network.confirms_calls = "b", 2, True
    network.advance_time(1.1)
    assert network.replies == [control.Done()]
    assert connection_id not in network.paths


@pytest.mark.parametrize("is_killed", [True, False])
def test_timers_are_short_again_once_the_coordinator_is_not_busy_or_is_killed(network, is_killed):
    for network.busy_delay in (5.0, 5.0 if is_killed else 0.0):
        network.start_call(control.GetMembership())
        network.advance_time(STEP * 2)
    network.unreachable_names = {"a"}
    network.active_name, network.epoch, network.busy_delay = "b", 2, 0.0
    if is_killed:
        network.channel.fail_connection(network.channel.route.connection_id, ConnectionResetError())
    network.start_call(control.GetMembership())
    network.advance_time(0.6)
    assert len(network.replies) == 3


def test_route_keeps_its_position_in_a_queue_that_is_longer_than_any_timer():
    network = BusyNetwork(20.0)
    route = network.channel.route
    network.call_repeatedly(65)
    assert (network.channel.route, len(network.replies)) == (route, 3)
    assert network.connection_count <= 12


@pytest.mark.parametrize("is_worker", [True, False])
def test_long_queue_of_workers_delays_only_their_change_of_route(network, is_worker):
    route = network.channel.route
    network.blocked_connection_ids.add(route.connection_id)
    network.start_call(control.UpdateLeases() if is_worker else control.GetMembership())
    answer = control.Answer(0, control.Pong(True, 1), worker_busy_delay=1.0)
    network.channel.receive_answers(network.channel.route.connection_id, [answer], network.now)
    network.advance_time(1)
    assert (network.channel.route is route) == is_worker


@pytest.mark.parametrize("busy_delay", [0.2, 1.0, 3.0, 20.0])
@pytest.mark.parametrize("wait_seconds", [0, 600])
@pytest.mark.parametrize("pause_time", [25.0, 25.3, 26.7, 39.0])
def test_successor_of_an_overloaded_coordinator_is_found_within_two_seconds(busy_delay, wait_seconds, pause_time):
    network = BusyNetwork(busy_delay)
    network.confirms_calls = not wait_seconds
    network.call_repeatedly(pause_time, control.ListResults(1, 0, wait_seconds=wait_seconds))
    network.paused_names = {"a"}
    network.advance_time(1.2)  # A standby takes over, and loads the registry.
    network.active_name, network.epoch, network.busy_delay = "b", 2, 0.0
    network.advance_time(0.8)
    assert network.channel.route.epoch == 2


def test_successor_is_found_if_it_has_relayed_to_the_overloaded_coordinator(network):
    network.unreachable_names = {"a", "c"}
    for network.busy_delay in (0.0, 3.0):
        network.start_call(control.GetMembership())
        network.advance_time(1)
    assert network.paths[network.channel.route.connection_id] == ["b", "a"]
    network.paused_names = {"a"}
    network.start_call(control.GetMembership())
    network.active_name, network.epoch, network.busy_delay = "b", 2, 0.0
    network.advance_time(1)
    assert network.channel.route.epoch == 2


def test_long_busy_delay_is_not_trusted_indefinitely(network):
    network.busy_delay = 3600.0
    network.start_call(control.GetMembership())
    network.advance_time(STEP * 2)
    network.unreachable_names, network.busy_delay = {"a"}, 0.0
    network.start_call(control.GetMembership())
    network.advance_time(32)
    assert network.replies == [control.Done()] * 2


def test_connections_to_standbys_are_closed_when_the_overload_ends():
    network = BusyNetwork(1.5)
    network.call_repeatedly(10)
    network.busy_delay = 0.0
    network.call_repeatedly(2)
    assert list(network.paths.values()) == [["a"]]
