"""What a guard proves before it gives up its log, or takes the place of another member, to join a running quorum."""

import asyncio
import contextlib
import enum
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from wedgeline.cluster.etcd_member import EtcdMember, get_peer_url
from wedgeline.cluster.guard_messages import GuardReport
from wedgeline.cluster.launch_policy import LogSummary
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import ConfigurationError, UnavailableError
from wedgeline.registry import schema
from wedgeline.registry.election import decode_head
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.history import MAX_EPOCH_COUNT
from wedgeline.registry.schema import RESET_HINT
from wedgeline.registry.verification import find_corruption

LEARNER_TIMEOUT = 10.0
MAX_LEARNER_TIMEOUT = 640.0


class LearnerTimer:
    """Decides when a guard that waits to rejoin removes the learner of another node. No I/O.

    etcd admits one learner at a time, so one that cannot catch up would keep every restarted node from voting. The
    timeout doubles each time that this guard has been a learner without becoming a voter. A node that cannot catch up
    therefore yields to healthy ones, and two nodes that are only slow do not remove each other for ever.
    """

    def __init__(self) -> None:
        self._timeout = LEARNER_TIMEOUT
        self._deadlines: dict[str, float] = {}  # The deadlines are keyed by the node name of the learner.

    def has_timed_out(self, learner_name: str, now: float) -> bool:
        return now >= self._deadlines.setdefault(learner_name, now + self._timeout)

    def record_attempt(self) -> None:
        """Call when this guard has added its own member as a learner."""
        self._timeout = min(2 * self._timeout, MAX_LEARNER_TIMEOUT)
        self._deadlines.clear()


class LogRelation(enum.Enum):
    CONTAINED = enum.auto()  # The quorum has every write that the log shows as confirmed.
    WRITTEN_OFF = enum.auto()  # The log is halted, or precedes a restore by version 0.3.3 or earlier.
    AHEAD = enum.auto()
    FOREIGN = enum.auto()


async def _read_value(peer: EtcdMember, key: bytes, range_end: bytes = b"") -> bytes | None:
    """Return the value of `key`. With `range_end`, return that of the last key from `key` on and before `range_end`."""
    request = rpc_pb2.RangeRequest(key=key, range_end=range_end, limit=1, sort_order=rpc_pb2.RangeRequest.DESCEND)
    entries = (await peer.call(rpc_pb2_grpc.KVStub, "Range", request)).kvs
    if entries and schema.is_corrupt(entries[0].value):
        raise UnavailableError(f"the database of {peer.node.name} has a corrupt {entries[0].key.decode()}")
    return entries[0].value if entries else None


async def compare_log(log: LogSummary | None, peer: EtcdMember) -> LogRelation:
    """Compare registry positions. Raft's cannot be used: two registries at the same addresses share their ids."""
    if log is None or log.head is None:
        return LogRelation.CONTAINED
    epoch, batch = log.head.position.epoch, log.head.position.batch
    head = decode_head(await _read_value(peer, schema.HEAD_KEY))
    if head is None or head.registry_id != log.head.registry_id:
        return LogRelation.FOREIGN
    if log.halt_reason or epoch < head.first_intact_epoch:
        return LogRelation.WRITTEN_OFF
    value = await _read_value(peer, schema.SkipRecord.format_key(epoch), schema.SkipRecord.format_key(epoch, batch))
    if value and schema.decode_stored(value, schema.SkipRecord).has_position(log.head.position):
        return LogRelation.AHEAD
    if epoch == head.position.epoch:
        is_contained = head.first_batch == log.head.first_batch and batch <= head.position.batch
    elif value := await _read_value(peer, schema.EpochRecord.format_key(epoch)):
        record = schema.decode_stored(value, schema.EpochRecord)
        is_contained = record.first_batch == log.head.first_batch and batch <= record.last_batch
    else:
        is_contained = epoch < head.position.epoch - MAX_EPOCH_COUNT
    return LogRelation.CONTAINED if is_contained else LogRelation.AHEAD


def describe_refusal(relation: LogRelation, name: str, directory: Path) -> str | None:
    if relation == LogRelation.AHEAD:
        return (
            f"the running quorum lacks confirmed writes that {name} holds; put back the newest data directories of the "
            f"other registry nodes, or if they are back and {directory} is a rolled-back copy, move that elsewhere; "
            f"otherwise {RESET_HINT}"
        )
    if relation == LogRelation.FOREIGN:
        return f"the running quorum is another registry than the one in {directory}; to join it, move that elsewhere"
    return None


async def ensure_intact_leader(config: ClusterConfig, members: Sequence[EtcdMember]) -> bool:
    """Verify the leader's database, which a learner copies. If it is corrupt, transfer leadership to an intact voter.

    Return False if every voter of `members` that answers is corrupt. Raise `UnavailableError` if none is the leader.
    """
    replies = await asyncio.gather(*(member.get_status() for member in members), return_exceptions=True)
    statuses = {
        member: reply
        for member, reply in zip(members, replies, strict=True)
        if not isinstance(reply, BaseException) and not reply.isLearner
    }
    leaders = [member for member, status in statuses.items() if status.leader == status.header.member_id]
    if len(leaders) != 1:
        raise UnavailableError("the etcd leader does not answer, so its database cannot be verified")
    (leader,) = leaders
    async with EtcdStore(config) as store:
        for member in sorted(statuses, key=lambda member: member is not leader):
            if await find_corruption(store, config.registry_nodes.index(member.node)) is None:
                if member is not leader:
                    request = rpc_pb2.MoveLeaderRequest(targetID=statuses[member].header.member_id)
                    await leader.call(rpc_pb2_grpc.MaintenanceStub, "MoveLeader", request)
                return True
    return False


async def prepare_replacement(config: ClusterConfig, member_index: int) -> bool:
    """Return whether this corrupt member may stop now, to rejoin with a copy of the leader's database.

    Corrupt members rejoin in the order of their indexes, each while all others vote, so the quorum keeps running.
    """
    members = [EtcdMember(config, node) for node in config.registry_nodes]
    if not await ensure_intact_leader(config, members):
        return False
    async with EtcdStore(config) as store:
        for index in range(member_index):
            if await find_corruption(store, index):
                return False
    return not any([(await member.get_status()).isLearner for member in members])


def describe_corrupt_quorum(name: str, directory: Path) -> str:
    return (
        f"every voter that answers has a corrupt database, and {name} may hold the last intact one; "
        f"{RESET_HINT} and dumps that database, or to copy the corrupt one, move {directory} elsewhere"
    )


async def check_not_replaced(
    config: ClusterConfig,
    node: RegistryNodeConfig,
    log: LogSummary | None,
    members: list[Any],
    reports: Iterable[GuardReport],
) -> None:
    """Raise `ConfigurationError` if another host has the name of `node`.

    A replacement starts before the other nodes know its address, so their disagreement counts only against a host that
    has been a member before.
    """
    own_url = get_peer_url(node)
    expected_urls = {report.peer_urls.get(node.name) for report in reports} - {None}
    if any(member.peerURLs[0] == own_url for member in members):
        return
    other_url = None
    if log and own_url not in expected_urls and any(own_url in voters for voters in log.configurations):
        other_url = next(iter(expected_urls), None)
    for member in members:
        if member.name == node.name and member.clientURLs:
            address = urlsplit(member.clientURLs[0])
            other_node = msgspec.structs.replace(node, host=address.hostname, etcd_client_port=address.port)
            with contextlib.suppress(UnavailableError):
                await EtcdMember(config, other_node).get_status()
                other_url = member.peerURLs[0]
    if other_url:
        raise ConfigurationError(
            f"{node.name} now runs at {other_url}, not at {own_url}; disable the service on this host, or to move "
            f"the node here, stop the other and start this one with an empty {node.data_directory}"
        )
