"""The address of a launch guard, and the messages that it exchanges: one request and one reply on each connection."""

from typing import Any, NamedTuple

import msgspec

from wedgeline.cluster.launch_policy import MemberState
from wedgeline.config import RegistryNodeConfig
from wedgeline.protocol.messages import Failure, Message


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
    is_rebuilding: bool = False  # The node then counts as absent, so that no other guard builds on its old log.
    corruption: str | None = None  # What the last check of its records has found.
    peer_urls: dict[str, str] = {}  # Of its cluster file, by node name.


class GetCorruption(Message, frozen=True):
    """Reply: `CorruptionReport`. Unlike `GetGuardReport`, it accesses neither the disk nor etcd."""


class CorruptionReport(Message, frozen=True):
    corruption: str | None


class PermitBootstrap(Message, frozen=True):
    """Reply: `GuardReport`. Creates a registry that has only `head`, which must keep coordinators from taking over."""

    head: bytes


class RebuildQuorum(Message, frozen=True):
    """Reply: `QuorumRebuilt`. `seen_epoch` is the highest epoch that any other node reported."""

    seen_epoch: int
    accepts_corruption: bool = False


class QuorumRebuilt(Message, frozen=True):
    epoch: int


class GuardEndpoint(NamedTuple):
    name: str
    host: str
    port: int

    @classmethod
    def create(cls, node: RegistryNodeConfig) -> "GuardEndpoint":
        return cls(f"{node.name} guard", node.host, node.guard_port)


guard_request_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(
    GetGuardReport | GetCorruption | PermitBootstrap | RebuildQuorum
)
guard_reply_decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(
    GuardReport | CorruptionReport | QuorumRebuilt | Failure
)
