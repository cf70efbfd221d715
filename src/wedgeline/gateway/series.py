"""The state of one series, which the tracker sets and the writer of the series reads. No I/O."""

import enum
from array import array
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from pyroaring import BitMap

from wedgeline.formats.stream_v2 import SeriesKey, StartMessage
from wedgeline.gateway.attachments import AttachmentReads
from wedgeline.gateway.buffer import ImageQueue
from wedgeline.gateway.creation_order import CreationTurn
from wedgeline.gateway.run_pause import RunPause
from wedgeline.protocol.records import Payload

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from wedgeline.gateway.hand_over import HandOver, StatusRecord

# The reason of a finish after silence begins with this text, if no end message has arrived.
SILENCE_REASON_PREFIX = "no message"
# The run with the raw pieces of a converted JUNGFRAU acquisition has the `series_unique_id` of the converted run under
# this metadata key. It has no processor.
UNCONVERTED_PART_KEY = "unconverted_part_of"
FIRST_RECEIVED_ID_KEY = "first_received_image_id"  # A JUNGFRAU's run has it if the gateway started during its series.
SKIP_REASON = "the detector skipped the image, or it was malformed, or was lost with a connection or an earlier gateway"


class SeriesStart(NamedTuple):
    """The description of a series. A protocol without a start message can create one from the gateway's options."""

    message: StartMessage
    payload: Payload
    fingerprint: str  # The fingerprint is equal for the copies that several endpoints send for one series.
    metadata: Mapping[str, Any] = {}  # The run gets this metadata and these attachments too.
    attachments: Mapping[str, Payload] = {}
    on_created: Callable[[], None] | None = None  # It is called when the registry has a run with this start.


class FrameCount(enum.Enum):
    """The statement that a finish makes about the frame count of a run."""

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
        self._values[array("q", image_ids)] = array("Q", checksums)  # `array` converts a list faster than NumPy does.


class SeriesDates:
    """The values of `series_date` in the images of a series.

    Some detectors set the date anew for each image. It identifies a series only if the first two images share it.
    """

    def __init__(self) -> None:
        self.values: tuple[str, ...] = ()  # These are the first two distinct dates.
        self.constant_value: str | None = None
        self._first_image_id = 0

    def add_date(self, date: str, image_ids: BitMap) -> None:
        if not self.values:
            self._first_image_id = image_ids.min()
        if date not in self.values:
            self.values = (*self.values, date)[:2]
        if len(self.values) == 1 and (len(image_ids) > 1 or self._first_image_id not in image_ids):
            self.constant_value = date

    def has_other_date(self, stored_date: str | None) -> bool:
        """Return whether an image has another date than `stored_date` or, if that is None, than the constant one."""
        date = stored_date or self.constant_value
        return date is not None and any(value != date for value in self.values)


@dataclass(eq=False, slots=True)
class Interruption:
    """A point in the detector's order of messages, before which messages of one connection may have been lost."""

    drain_time: float | None = None  # A reader has ended at this time, on request and with an idle, working link.
    # Any further series that these connections open follows the point.
    passed_connections: set[int] = field(default_factory=set)


@dataclass(eq=False, slots=True)
class DetectorSeries:
    """Once `is_ready`, a writer thread takes images from `queue`.

    That thread clears `start`. If it resumes a run, it also sets `stored_ids` and `armed_count` from that run.
    """

    number: int  # The number is unique within the tracker.
    key: SeriesKey
    queue: ImageQueue
    first_message_time: float
    last_message_time: float
    follows_open_series: bool  # Another open series had the same key, so this one resumes no run.
    is_ordered: bool  # The only connection delivered each image after `start` and before `end`, and lost no message.
    are_ids_repeated: bool  # The tracker has seen another series with the same key.
    arrival_time: datetime = field(default_factory=datetime.now)
    # The start message can arrive after `is_ready` is set. The writer clears it to free its memory.
    start: SeriesStart | None = None
    # The fingerprint is also set if the start message did not fit into the buffer.
    start_fingerprint: str | None = None
    armed_count: int | None = None
    hand_over: "HandOver | None" = None  # These settings of `PUT /next-run` replace the gateway's options.
    # The series has no `hand_over`, but these settings may have been meant for it. It is marked if one is discarded.
    earlier_settings: "list[StatusRecord]" = field(default_factory=list)
    lost_series_ids: list[tuple[int, int]] = field(default_factory=list)  # The writer takes these from the ledger.
    creation_turn: CreationTurn = field(default_factory=CreationTurn)  # By default, the run awaits no other.
    is_fragment: bool = False  # Most ports of a JUNGFRAU are in another series, which gets the settings of a scan.
    is_side: bool = False  # The series has only pieces that have joined no frame, so it is no acquisition.
    # A JUNGFRAU's series describes itself. So any run that it needs besides its first one gets this description, and
    # an image that its resumed run already has is a duplicate, whatever its bytes.
    own_start: SeriesStart | None = None
    pause: RunPause = field(default_factory=RunPause)
    attachment_reads: AttachmentReads | None = None  # By default, the files are read when the writer is created.
    port_indexes: frozenset[int] = frozenset()  # A JUNGFRAU's acquisition has begun on these ports.
    is_announced: bool = False  # The acquisition has had its turn at the settings of the next run.
    holder_stripe_size: int = 1  # One process holds all images of each stripe of this many.
    received_ids: BitMap = field(default_factory=BitMap)
    stored_ids: BitMap = field(default_factory=BitMap)  # The resumed run already had these images.
    dates: SeriesDates = field(default_factory=SeriesDates)
    checksums: PrefixChecksums = field(default_factory=PrefixChecksums)
    received_bytes: int = 0
    incomplete_ids: BitMap = field(default_factory=BitMap)  # These images lack rows. Each is added before it is queued.
    # This maps each connection to the time of its first message of this series.
    connections: dict[int, float] = field(default_factory=dict)
    joined_endpoints: frozenset[str] = frozenset()  # Only other hosts read these endpoints. The run records them.
    # An earlier gateway may have received messages of this series from some endpoints.
    may_precede_gateway: bool = False
    follows_declaration: bool = False  # This gateway has recently declared the count of a series with the same key.
    # The series was opened before the endpoints of the previous leader were known.
    lacks_earlier_endpoints: bool = False
    started_endpoints: set[str] = field(default_factory=set)
    # These connections have delivered an end message of this series.
    ended_connections: set[int] = field(default_factory=set)
    end_time: float = 0.0  # The latest end message has arrived at this time.
    departed_connections: set[int] = field(default_factory=set)  # These connections have delivered a later series.
    # These connections have been interrupted since their latest image or start message of this series.
    interrupted_connections: set[int] = field(default_factory=set)
    broken_connections: set[int] = field(default_factory=set)  # These were interrupted while the series was open.
    has_images_after_break: bool = False  # A new image has followed such an interruption, or the series' end.
    # A message of this series has followed these interruptions.
    earlier_interruptions: set[Interruption] = field(default_factory=set)
    # These are the numbers of the open series that the detector has sent before this one.
    earlier_numbers: set[int] = field(default_factory=set)
    # This maps each connection to the id after that of its latest image.
    next_ids: dict[int, int] = field(default_factory=dict)
    skipped_ids: BitMap = field(default_factory=BitMap)  # An id stays in this set if its image arrives after all.
    skip_reason: str = SKIP_REASON
    # The gaps of these members of `skipped_ids` have `redirection_reason`, because another series has their images.
    redirected_ids: BitMap = field(default_factory=BitMap)
    redirection_reason: str = ""
    skip_limit: int = 0  # This is the lowest id that any connection has awaited since `skip_limit_time`.
    skip_limit_time: float = 0.0
    is_ready: bool = False  # The series has a start message, or has stopped waiting for one.
    finish: Finish | None = None  # An image clears an undeclared finish. A stop of the gateway can leave it None.
    is_closed: bool = False  # The series gets no further message. This is set after the last change to any other field.

    @property
    def extent(self) -> int:
        return self.received_ids.max() + 1 if self.received_ids else 0

    @property
    def has_only_end(self) -> bool:
        """Return whether end messages are all that has arrived, as after a disarm that follows the armed images."""
        return bool(self.ended_connections) and not self.received_ids and self.start_fingerprint is None

    @property
    def has_stopped_early(self) -> bool:
        """Return whether the finish states that the series has ended before its armed count."""
        is_declared = self.finish is not None and self.finish.frame_count is FrameCount.RECEIVED
        return is_declared and self.extent < (self.armed_count or 0)

    @property
    def has_armed_images(self) -> bool:
        """Return whether exactly the armed images have arrived or, after `end`, are skipped.

        A count of 0 may mean "unknown", so it needs `end` too.
        """
        image_ids = self.received_ids | self.stored_ids
        if (image_ids.max() + 1 if image_ids else 0) != self.armed_count:
            return False
        if self.ended_connections:
            return len(image_ids | self.skipped_ids) == self.armed_count
        return 0 < len(image_ids) == self.armed_count
