"""Keeps the registry below the quota of etcd, where etcd would refuse even the write that deletes a run.

The registry is full some way below the quota. Requests that would make it grow then wait, and fail with the cause.
Reads, deletions, exports, packing and the commits of open leases continue, and several of them free space.

An open sender repeats a refused request, so it does not wait: each repetition has its current `frame_extent`, which is
stored. That replaces a record, and lets the frame count cover the sender's buffer if it dies before space is free.
"""

import math
from collections.abc import Callable
from typing import Any

import msgspec

from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.registry.parking import PendingCall, Topic, TopicKind, get_sender_session_id

MAX_RESERVE_BYTES = 1 << 30
SPACE_TIMEOUT = 8.0  # A request waits this many seconds. A deletion shows as free space only after the next compaction.
QUOTA_HINT = "raise etcd.quota in the cluster file and restart the registry nodes"

# `BindGrant` is absent, because its frames are already acknowledged, and a gateway has a bounded number of grants.
_GROWING_REQUESTS = (
    control.ReserveRun,
    control.CreateRun,
    control.ReserveChunks,
    control.RenewGrants,
    control.OpenSession,
    control.ClaimWedge,
)


class QuotaUsage:
    """An upper estimate of the bytes in etcd: the last measurement, plus what has been written since."""

    def __init__(self) -> None:
        self.quota_bytes: int | None = None
        self.written_bytes = 0  # This coordinator has written this many bytes since its start.
        self._offset_bytes = 0

    @property
    def is_full(self) -> bool:
        if self.quota_bytes is None:
            return False
        reserve_bytes = min(self.quota_bytes // 2, MAX_RESERVE_BYTES)
        return self.written_bytes + self._offset_bytes > self.quota_bytes - reserve_bytes

    def record_measurement(self, used_bytes: int, written_bytes: int) -> None:
        """`used_bytes` includes the first `written_bytes` that this coordinator wrote."""
        self._offset_bytes = used_bytes - written_bytes


def handle_call_when_full(
    handler: Callable[[PendingCall, Any], control.Reply | Topic], call: PendingCall, now: float
) -> control.Reply | Topic:
    request = call.request
    if isinstance(request, _GROWING_REQUESTS) or (isinstance(request, control.ReportFrames) and request.table):
        if call.deadline == math.inf:
            call.deadline = now + SPACE_TIMEOUT
        if now < call.deadline and get_sender_session_id(request) is None:
            return Topic(TopicKind.STORE_SPACE)
        raise UnavailableError(f"the registry has reached the quota of etcd; delete a run, or {QUOTA_HINT}")
    if isinstance(request, control.SyncReceiver):  # Without descriptions, sealing waits and adopts no frame.
        directive = handler(call, msgspec.structs.replace(request, descriptions=[]))
        assert isinstance(directive, control.ReceiverDirective)
        return msgspec.structs.replace(directive, describe=[])
    return handler(call, request)
