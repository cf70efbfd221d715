"""One question to one node, on a connection of its own."""

import contextlib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import msgspec

from wedgeline.cluster.launch_policy import MemberState
from wedgeline.config import Credential, NodeConfig, RegistryNodeConfig
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control, data
from wedgeline.protocol.codec import encode_value
from wedgeline.protocol.messages import Failure, Message, Position
from wedgeline.protocol.status import ClusterStatus
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection

PROBE_TIMEOUT = 1.0
LOG_READ_TIMEOUT = 10.0
REBUILD_TIMEOUT = 600.0

_Node = TypeVar("_Node", bound=NodeConfig)
_Reply = TypeVar("_Reply")


class GetGuardReport(Message, frozen=True):
    """Reply: `GuardReport`. Its `state.log` is None unless `include_log` is set."""

    include_log: bool = False


class GuardReport(Message, frozen=True, kw_only=True):
    version: str
    state: MemberState
    etcd_pid: int | None
    etcd_version: str | None  # None unless etcd answered just now.
    has_served: bool  # This etcd process has answered a client.
    is_voter: bool  # etcd answered just now as a voter that knows a leader.
    is_leader: bool
    wait_reason: str | None
    needs_operator: bool
    free_bytes: int


class RebuildQuorum(Message, frozen=True):
    """Reply: `QuorumRebuilt`. `seen_epoch` is the highest epoch that any other node reported."""

    seen_epoch: int


class QuorumRebuilt(Message, frozen=True):
    epoch: int


class GuardEndpoint(NamedTuple):
    name: str
    host: str
    port: int

    @classmethod
    def create(cls, node: RegistryNodeConfig) -> "GuardEndpoint":
        return cls(f"{node.name} guard", node.host, node.guard_port)


guard_request_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(GetGuardReport | RebuildQuorum)
_guard_reply_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(GuardReport | QuorumRebuilt | Failure)


def get_guard_report(node: RegistryNodeConfig, credential: Credential, include_log: bool = False) -> GuardReport:
    reply = _call_guard(node, credential, GetGuardReport(include_log), LOG_READ_TIMEOUT)
    return _expect_reply(node, reply, GuardReport)


def request_quorum_rebuild(node: RegistryNodeConfig, credential: Credential, seen_epoch: int) -> int:
    reply = _call_guard(node, credential, RebuildQuorum(seen_epoch), REBUILD_TIMEOUT)
    return _expect_reply(node, reply, QuorumRebuilt).epoch


def get_receiver_report(node: NodeConfig, credential: Credential) -> data.ReceiverReport:
    with contextlib.closing(Connection.open(node, credential, PROBE_TIMEOUT)) as connection:
        connection.send_message(data.GetReceiverReport())
        return _expect_reply(node, connection.receive_message(data.data_reply_decoder), data.ReceiverReport)


def ping_coordinator(node: NodeConfig, credential: Credential) -> control.Pong:
    return _expect_reply(node, _call_coordinator(node, credential), control.Pong)


def get_cluster_status(node: NodeConfig, credential: Credential) -> ClusterStatus:
    reply = _call_coordinator(node, credential, control.GetClusterStatus())
    return _expect_reply(node, reply, control.ClusterStatusReply).status


def probe_nodes(
    probe: Callable[[_Node, Credential], _Reply], nodes: Iterable[_Node], credential: Credential
) -> dict[str, _Reply]:
    """Run `probe` on all `nodes` at once. Return the replies by node name, without the nodes that failed."""
    replies = {}
    with ThreadPoolExecutor(max_workers=64) as executor:
        for name, future in {node.name: executor.submit(probe, node, credential) for node in nodes}.items():
            with contextlib.suppress(*CONNECTION_ERRORS):
                replies[name] = future.result()
    return replies


def _call_guard(node: RegistryNodeConfig, credential: Credential, request: Message, timeout: float) -> object:
    with contextlib.closing(Connection.open(GuardEndpoint.create(node), credential, PROBE_TIMEOUT)) as connection:
        connection.set_timeouts(timeout, PROBE_TIMEOUT)
        connection.send_message(request)
        return connection.receive_message(_guard_reply_decoder)


def _call_coordinator(node: NodeConfig, credential: Credential, *requests: Message) -> object:
    """Send `Hello`, then each of `requests`. Return the last reply."""
    with contextlib.closing(Connection.open(node, credential, PROBE_TIMEOUT)) as connection:
        for call_id, request in enumerate([control.Hello("probe"), *requests]):
            connection.send_message(control.Call(call_id, None, Position(), msgspec.Raw(encode_value(request))))
            reply = connection.receive_message(control.answer_decoder).reply
    return reply


def _expect_reply(node: NodeConfig, reply: Any, reply_type: type[_Reply]) -> _Reply:
    if isinstance(reply, Failure):
        raise reply.to_error()
    if not isinstance(reply, reply_type):
        raise UnavailableError(f"{node.name} answered {type(reply).__name__}, expected {reply_type.__name__}")
    return reply
