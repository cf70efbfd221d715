"""The address of a launch guard, and the messages that it exchanges: one request and one reply on each connection."""

from typing import Any, NamedTuple

import msgspec

from wedgeline.cluster.launch_policy import MemberState
from wedgeline.config import RegistryNodeConfig
from wedgeline.protocol.control import Done
from wedgeline.protocol.messages import Failure, Message
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.registry.history import DumpHistory
from wedgeline.registry.schema import Head


class GetGuardReport(Message, frozen=True):
    """Reply: `GuardReport`. Its `state.log` is None unless `include_log` is set."""

    include_log: bool = False


class GuardReport(Message, frozen=True, kw_only=True):
    version: str
    state: MemberState
    etcd_pid: int | None
    etcd_version: str | None  # The version is None unless etcd answered just now.
    has_served: bool  # This etcd process has answered a client.
    is_voter: bool  # etcd answered just now as a voter that knows a leader.
    is_leader: bool
    wait_reason: str | None
    needs_operator: bool
    free_bytes: int
    is_resetting: bool = False  # The node then counts as absent, so that no other guard builds on its old log.
    corruption: str | None = None  # The last check of the member's records has found this corruption, if any.
    peer_urls: dict[str, str] = {}  # This maps each node name in the guard's cluster file to its peer URL.


class GetGuardSummary(Message, frozen=True):
    """Reply: `GuardSummary`. Unlike `GetGuardReport`, it accesses neither the disk nor etcd."""


class GuardSummary(Message, frozen=True):
    corruption: str | None
    generation: int  # This is the generation of the latest reset that the node knows of.


class CheckQuorum(Message, frozen=True):
    """Reply: `Done` if this node's etcd serves in a quorum, `PreconditionError` if that registry has halted, or else
    `UnavailableError`.
    """


class DeclareLost(Message, frozen=True):
    """Reply: `Done`. Until its etcd is next a voter, the guard counts the members at `peer_urls` as empty."""

    peer_urls: list[str]


class EndLog(Message, frozen=True):
    """Reply: `LogEnded`, or `PreconditionError` if the node has stored a higher generation.

    The guard stops etcd, sets its log aside for good, dumps each kept log that has no dump, and stores `generation`.
    """

    generation: int


class SavedDump(msgspec.Struct, frozen=True):
    path: str
    history: DumpHistory
    is_intact: bool


class LogEnded(Message, frozen=True):
    dumps: list[SavedDump]  # The list has every dump of the node, also from earlier resets.
    problems: list[str]  # Each is a sentence about a kept log without a dump, or a dump that is unusable or corrupt.


class CreateRegistry(Message, frozen=True):
    """Reply: `Done`, or `PreconditionError` unless the last `EndLog` had the generation of `head`."""

    head: Head
    receivers: list[ReceiverInfo]  # These receivers are the first membership.


class GuardEndpoint(NamedTuple):
    name: str
    host: str
    port: int

    @classmethod
    def create(cls, node: RegistryNodeConfig) -> "GuardEndpoint":
        return cls(f"{node.name} guard", node.host, node.guard_port)


guard_request_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(
    GetGuardReport | GetGuardSummary | CheckQuorum | DeclareLost | EndLog | CreateRegistry
)
guard_reply_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(
    GuardReport | GuardSummary | LogEnded | Done | Failure
)
