"""Requests to one named node, each on a new connection and without retries."""

import contextlib
import functools
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec

from wedgeline.cluster.guard_messages import (
    CheckQuorum,
    CreateRegistry,
    DeclareLost,
    EndLog,
    GetGuardReport,
    GetGuardSummary,
    GuardEndpoint,
    GuardReport,
    GuardSummary,
    LogEnded,
    guard_reply_decoder,
)
from wedgeline.config import ClusterConfig, Credential, NodeConfig, RegistryNodeConfig
from wedgeline.protocol import control, data
from wedgeline.protocol.codec import encode_value
from wedgeline.protocol.control import Done
from wedgeline.protocol.messages import Message, Position, unwrap_reply
from wedgeline.protocol.status import ClusterStatus
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection

PROBE_TIMEOUT = 1.0
COMMAND_TIMEOUT = 5.0  # `cluster check`, `registry recover` and `registry reset` do not retry a busy node.
LOG_READ_TIMEOUT = 10.0
RESET_TIMEOUT = 600.0
MAX_CONCURRENT_PROBE_COUNT = 64

_Node = TypeVar("_Node", bound=NodeConfig)
_Reply = TypeVar("_Reply")


def get_guard_report(
    node: RegistryNodeConfig, credential: Credential, include_log: bool = False, timeout: float = PROBE_TIMEOUT
) -> GuardReport:
    reply = _call_guard(node, credential, GetGuardReport(include_log), LOG_READ_TIMEOUT, timeout)
    return unwrap_reply(reply, GuardReport)


def get_guard_summary(node: RegistryNodeConfig, credential: Credential) -> GuardSummary:
    return unwrap_reply(_call_guard(node, credential, GetGuardSummary(), PROBE_TIMEOUT, PROBE_TIMEOUT), GuardSummary)


def check_quorum(node: RegistryNodeConfig, credential: Credential, timeout: float) -> None:
    unwrap_reply(_call_guard(node, credential, CheckQuorum(), COMMAND_TIMEOUT, timeout), Done)


def declare_members_lost(node: RegistryNodeConfig, credential: Credential, peer_urls: list[str]) -> None:
    unwrap_reply(_call_guard(node, credential, DeclareLost(peer_urls), COMMAND_TIMEOUT), Done)


def end_log(node: RegistryNodeConfig, credential: Credential, generation: int) -> LogEnded:
    return unwrap_reply(_call_guard(node, credential, EndLog(generation), RESET_TIMEOUT), LogEnded)


def create_registry(node: RegistryNodeConfig, credential: Credential, request: CreateRegistry) -> None:
    unwrap_reply(_call_guard(node, credential, request, RESET_TIMEOUT), Done)


def get_receiver_report(
    node: NodeConfig, credential: Credential, includes_usage: bool = False, timeout: float = PROBE_TIMEOUT
) -> data.ReceiverReport:
    with contextlib.closing(Connection.open(node, credential, timeout)) as connection:
        connection.send_message(data.GetReceiverReport(includes_usage))
        return unwrap_reply(connection.receive_message(data.data_reply_decoder), data.ReceiverReport)


def probe_receivers(config: ClusterConfig, timeout: float = PROBE_TIMEOUT) -> dict[str, data.ReceiverReport]:
    """Return the report of each configured receiver that answers by name, unless it has another cluster's disks."""
    get_report = functools.partial(get_receiver_report, timeout=timeout)
    reports = probe_nodes(get_report, config.receivers, config.load_credential())
    return {name: report for name, report in reports.items() if not report.is_of_other_cluster}


def ping_coordinator(node: NodeConfig, credential: Credential, timeout: float = PROBE_TIMEOUT) -> control.Pong:
    return unwrap_reply(_call_coordinator(node, credential, timeout), control.Pong)


def get_cluster_status(node: NodeConfig, credential: Credential, timeout: float = PROBE_TIMEOUT) -> ClusterStatus:
    reply = _call_coordinator(node, credential, timeout, control.GetClusterStatus())
    return unwrap_reply(reply, control.ClusterStatusReply).status


def probe_nodes(
    probe: Callable[[_Node, Credential], _Reply], nodes: Iterable[_Node], credential: Credential
) -> dict[str, _Reply]:
    """Run `probe` on all `nodes` at once. Return the replies by node name, without the nodes that failed."""
    replies = {}
    with ThreadPoolExecutor(MAX_CONCURRENT_PROBE_COUNT) as executor:
        for name, future in {node.name: executor.submit(probe, node, credential) for node in nodes}.items():
            with contextlib.suppress(*CONNECTION_ERRORS):
                replies[name] = future.result()
    return replies


def _call_guard(
    node: RegistryNodeConfig,
    credential: Credential,
    request: Message,
    timeout: float,
    connect_timeout: float = COMMAND_TIMEOUT,
) -> object:
    with contextlib.closing(Connection.open(GuardEndpoint.create(node), credential, connect_timeout)) as connection:
        connection.set_timeouts(timeout, connect_timeout)
        connection.send_message(request)
        return connection.receive_message(guard_reply_decoder)


def _call_coordinator(node: NodeConfig, credential: Credential, timeout: float, *requests: Message) -> object:
    """Send `Hello`, then each of `requests`. Return the last reply."""
    with contextlib.closing(Connection.open(node, credential, timeout)) as connection:
        for call_id, request in enumerate([control.Hello("probe"), *requests]):
            connection.send_message(control.Call(call_id, None, Position(), msgspec.Raw(encode_value(request))))
            reply = connection.receive_message(control.answer_decoder).reply
    return reply
