"""The state of one series, which the tracker sets and the writer of the series reads. No I/O."""

import enum
from array import array
from dataclasses import dataclass, field
from datetime import datetime
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from pyroaring import BitMap

from wedgeline.formats.stream_v2 import SeriesKey, StartMessage
from wedgeline.gateway.buffer import ImageQueue
from wedgeline.protocol.records import Payload

if TYPE_CHECKING:
    from numpy.typing import NDArray


class SeriesStart(NamedTuple):
    """What describes a series. A protocol without a start message can create one from the gateway's options."""

    message: StartMessage
    payload: Payload
    fingerprint: str  # Equal for the copies that several endpoints send for one series.


class FrameCount(enum.Enum):
    """What a finish states about the frame count of a run."""

    UNDECLARED = enum.auto()  # Further images may arrive, and the run accepts them.
    RECEIVED = enum.auto()  # No image follows the highest one.
    ARMED = enum.auto()  # The series is over, but its last images may be lost, so the rest of the armed count is a gap.


@dataclass(frozen=True, eq=False, slots=True)
class Finish:
    frame_count: FrameCount
    reason: str


class PrefixChecksums:
    """The prefix checksum of each image of a series, by image id. It takes eight bytes for each image."""

    def __init__(self) -> None:
        self._values: NDArray[np.uint64] = np.zeros(0, np.uint64)

    def __getitem__(self, image_id: int) -> int:
        return int(self._values[image_id])

    def add_checksums(self, image_ids: list[int], checksums: list[int], highest_id: int) -> None:
        if highest_id >= len(self._values):
            values = np.zeros(2 * highest_id + 1, np.uint64)  # Its pages take no memory until they are written.
            values[: len(self._values)] = self._values
            self._values = values
        self._values[array("q", image_ids)] = array("Q", checksums)  # Faster than the conversion of lists by NumPy.


@dataclass(eq=False, slots=True)
class DetectorSeries:
    """Once `is_ready`, a writer thread takes images from `queue`. The only field that it sets is `start`."""

    number: int  # Unique within the tracker.
    key: SeriesKey
    queue: ImageQueue
    first_message_time: float
    last_message_time: float
    follows_open_series: bool  # Another open series had the same key, so this one resumes no run.
    is_ordered: bool  # The only connection delivered each image after `start` and before `end`, and lost no message.
    are_ids_repeated: bool  # The tracker has seen another series with the same key.
    arrival_time: datetime = field(default_factory=datetime.now)
    start: SeriesStart | None = None  # It can be set after `is_ready`. The writer clears it to free its memory.
    start_fingerprint: str | None = None  # Also set if the start message did not fit into the buffer.
    armed_count: int | None = None
    received_ids: BitMap = field(default_factory=BitMap)
    checksums: PrefixChecksums = field(default_factory=PrefixChecksums)
    received_bytes: int = 0
    connections: set[int] = field(default_factory=set)  # They have delivered a message of this series.
    started_endpoints: set[str] = field(default_factory=set)
    ended_connections: set[int] = field(default_factory=set)  # They have delivered an end message of this series.
    departed_connections: set[int] = field(default_factory=set)  # They have delivered a later series.
    interrupted_connections: set[int] = field(default_factory=set)  # Since their latest image or start message of it.
    earlier_numbers: set[int] = field(default_factory=set)  # Of open series that the detector has sent before it.
    next_ids: dict[int, int] = field(default_factory=dict)  # By connection: the id after that of its latest image.
    skipped_ids: BitMap = field(default_factory=BitMap)  # An id stays in it if its image arrives after all.
    skip_limit: int = 0  # The lowest id that any connection has awaited since `skip_limit_time`.
    skip_limit_time: float = 0.0
    is_ready: bool = False  # It has a start message, or has stopped waiting for one.
    finish: Finish | None = None  # An image that follows an undeclared finish clears it.
    is_closed: bool = False  # It gets no further message. This is set after the last change to any other field.

    @property
    def extent(self) -> int:
        return self.received_ids.max() + 1 if self.received_ids else 0

    @property
    def has_armed_images(self) -> bool:
        """Whether exactly the armed images have arrived. A count of 0 may mean "unknown", so it needs `end` too."""
        is_whole = len(self.received_ids) == self.extent == self.armed_count
        return is_whole and bool(self.armed_count or self.ended_connections)
