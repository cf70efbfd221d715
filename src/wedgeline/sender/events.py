"""What `SenderCore` takes, and what it returns."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

from pyroaring import BitMap

from wedgeline.errors import WedgelineError
from wedgeline.protocol import control, data
from wedgeline.protocol.placement import Membership
from wedgeline.protocol.records import Series
from wedgeline.sender.batch import FrameBatch


class BatchesSubmitted(NamedTuple):
    batches: list[FrameBatch]


class FramesFailed(NamedTuple):
    """These frames never entered a batch, and their futures already hold `error`."""

    numbers: BitMap
    error: WedgelineError


class GapsReported(NamedTuple):
    numbers: BitMap
    reason: str


class SpaceRequested(NamedTuple):
    """Give up this many bytes and frames among the unsent frames of broken wedges, or all of them."""

    byte_count: int
    frame_count: int


class RepeatRefused(NamedTuple):
    """Give up the batch of a `DeferRepeat` if it still waits for the registry, because the repeat buffer is full."""

    batch: FrameBatch


class FlushRequested(NamedTuple):
    """Gets two `NotifyFlush`: when each earlier frame has its outcome, and when the registry knows that.

    With `is_final`, the second comes when the session has ended.
    """

    waiter: Any
    is_final: bool


class ReportRequested(NamedTuple):
    """Report without delay. The registry awaits a sender after a seal only if that sender has reported."""


class RepliesReceived(NamedTuple):
    receiver: str
    replies: Sequence[data.Credit | data.CopyOutcome]


class StreamLost(NamedTuple):
    receiver: str
    reason: str


class RegistryAnswered(NamedTuple):
    reply: control.Reply
    frame_extent: int = 0  # One more than the highest number that callers have passed, even if no event had it yet.
    has_intake_frames: bool = False  # Callers have passed frames that no event had yet.


class MembershipChanged(NamedTuple):
    membership: Membership


class Tick(NamedTuple):
    has_intake_frames: bool = False  # Callers have passed frames that no event has carried yet.
    free_buffer_bytes: float = math.inf  # Frames are refused after this many further bytes.
    transferring_receivers: Sequence[str] = ()  # A batch for each of these still waits for this host or its link.


class Aborted(NamedTuple):
    """End without a final report. Every frame without an outcome, and every later one, fails with `error`."""

    error: WedgelineError


Event = (
    BatchesSubmitted
    | FramesFailed
    | GapsReported
    | SpaceRequested
    | RepeatRefused
    | FlushRequested
    | ReportRequested
    | RepliesReceived
    | StreamLost
    | RegistryAnswered
    | MembershipChanged
    | Tick
    | Aborted
)


class SendBatch(NamedTuple):
    batch_id: int
    batch: FrameBatch
    series: Series
    receiver: str
    forward_to: str | None


class ResolveBatch(NamedTuple):
    batch: FrameBatch
    error: WedgelineError | None  # The error is None if the batch is acknowledged.


class DeferRepeat(NamedTuple):
    """`batch` repeats saved frames and waits for the registry, so it must not occupy the buffer of new frames."""

    batch: FrameBatch


class CallRegistry(NamedTuple):
    """Repeat `request` until it is answered. At most one call is in flight."""

    request: control.Request


class SendHeartbeats(NamedTuple):
    session_id: int


class NotifyFlush(NamedTuple):
    waiter: Any


class WarnOfDelay(NamedTuple):
    problem: str


Action = SendBatch | ResolveBatch | DeferRepeat | CallRegistry | SendHeartbeats | NotifyFlush | WarnOfDelay
