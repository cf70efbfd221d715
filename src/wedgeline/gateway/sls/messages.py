"""The messages between the leader, the readers and the assemblers.

A reader has the connection to one port. It reports to the leader which frame numbers arrive, and learns from it their
acquisition. It then converts and compresses each piece, and sends it to the assembler that owns the frame. That joins
the pieces, and holds the image like the reader of a Stream V2 gateway. See journal/decisions/jungfrau-gateway.md.
"""

from typing import Any

import msgspec

from wedgeline.gateway import link
from wedgeline.gateway.messages import ConnectionEnded, MessageRejected
from wedgeline.gateway.sls.header import Layout
from wedgeline.protocol.messages import Failure, Message

STRIPE_SIZE = 10  # This many consecutive frames go to one assembler.
MIN_OVERFLOW_FRAME_COUNT = 10  # A shorter gap in a port's frame numbers may be due to lost packets.
SIDE_NUMBER = -1  # This acquisition number has the route of the pieces that join no frame.
LATE_REASON = "it arrived after its frame was complete"


class EarlierClocks(msgspec.Struct, frozen=True, array_like=True):
    """What the frames of an earlier gateway say about an acquisition. A port without a timestamp has 0."""

    shifted_ports: tuple[int, ...] = ()
    image_id: int = 0  # This is one of the last frames. It has `timestamps`, by port index.
    timestamps: tuple[int, ...] = ()
    start_id: int = 0  # This is an early frame of the same start of the detector. It has `start_timestamps`.
    start_timestamps: tuple[int, ...] = ()


class AcquisitionInfo(msgspec.Struct, frozen=True, array_like=True):
    number: int  # The number is unique within the leader.
    first_frame_number: int  # The frame with this `frameNumber` has the image id 0.
    layout: Layout
    calibration_id: int | None = None  # The pixels stay raw if it is None.
    photon_energy: float = 0.0  # keV.
    stated_energy: str | None = None  # This is `photon_energy_kev` in the `rx_jsonpara` values of the first frame.
    armed_count: int | None = None
    earlier_clocks: EarlierClocks | None = None


# Each entry has a first image id, and the names of the assemblers that get the stripes from there on in turn.
Route = list[tuple[int, list[str]]]


class AssemblerAddress(msgspec.Struct, frozen=True):
    name: str
    host: str  # An empty host is that of the leader.
    port: int


class JoinAsReader(Message, frozen=True):
    endpoint: str


class SegmentStarted(Message, frozen=True, kw_only=True):
    """A *segment* is a series of images on one connection with consecutive frame numbers and equal parameters."""

    index: int
    first_frame_number: int
    origin: int  # The first frame number that the port has received in the acquisition.
    layout: Layout
    port_index: int
    file_index: int = 0
    # The remaining fields are those of the first header.
    padded_count: int = 0  # This many images directly before it were slsReceiver's padding.
    armed_counts: tuple[int, int] | None = None  # The armed count is between these two, or equal to them.
    is_unlimited: bool = False  # `armed_counts` is None because the count is too large to be reached.
    timestamp: int = 0
    bunch_id: int = 0
    daq_info: int = 0
    exposure_length: int = 0
    module_id: int | None = None
    parameters: dict[str, Any] = {}
    checksum: int | None = None  # This is `ImageReceived.checksum`.

    @property
    def armed_count(self) -> int | None:
        """The armed count, if it is known exactly and this image is within it."""
        counts, frame_index = self.armed_counts, self.first_frame_number - self.origin
        return counts[0] if counts and counts[0] == counts[1] > frame_index else None

    def follows(self, frame_number: int) -> bool:
        """Return whether no message is lost between the image with `frame_number` and this segment."""
        return self.first_frame_number - self.padded_count == frame_number + 1


class SegmentAdvanced(Message, frozen=True):
    """The latest segment has reached `last_frame_number`. This precedes any other event that follows that image."""

    last_frame_number: int
    last_timestamp: int = 0
    last_bunch_id: int = 0


class PortEnded(Message, frozen=True):
    follows_image: bool  # Since the latest image, no message was rejected, and nothing has interrupted the stream.


PortEvent = SegmentStarted | SegmentAdvanced | PortEnded | ConnectionEnded


class ReaderOverloaded(Message, frozen=True):
    """Since its previous report, the reader has let images queue in slsReceiver, or has shed `shed_count` pieces."""

    shed_count: int


class PortsLate(link.ReplaceableMessage, frozen=True):
    """Pieces of these ports arrived after an assembler had evicted their frames. The leader tells their readers."""

    port_indexes: list[int]


class StartShedding(link.ReplaceableMessage, frozen=True):
    """A reader sends it, and the leader forwards it to all. `shedding.py` has the rules."""

    queue_capacity: int = 0  # slsReceiver always has space for this many images. With 0, the readers keep no backlog.


class JoinAsAssembler(Message, frozen=True):
    address: AssemblerAddress
    host_name: str
    host_buffer_size: int  # This is the default of `--buffer` on that host.


class ExposureReport(msgspec.Struct, frozen=True, array_like=True):
    """What one frame shows about its ports. `exposures.py` defines the terms."""

    shifted_ports: list[int]
    verified_ports: list[int]
    unverified_ports: list[int]
    refuted_ports: list[int]


class ClockState(msgspec.Struct, frozen=True, array_like=True):
    """What the earlier images of one port in one acquisition say about its latest one."""

    start_id: int = 0  # This is the port's first image of the latest start of the detector.
    start_timestamp: int = 0
    unbroken_id: int = 0  # From this image id on, the port has delivered every image.
    fall_ids: tuple[int, int] | None = None  # The timestamps last fell at one of these two images, or between them.
    min_interval: int = 0  # This is the smallest time between two frames, in ticks. It is 0 if unknown.
    has_new_bunch_id: bool = False  # The previous image had another bunch id.


class ReferenceFrame(msgspec.Struct, frozen=True, array_like=True):
    image_id: int
    clocks: dict[int, tuple[int, ClockState]]  # These are the timestamps and the states, by port index.


class CheckedClocks(msgspec.Struct, frozen=True, array_like=True):
    """The state of an `ExposureChecker`. The leader keeps the latest one for the assemblers that join later."""

    references: list[ReferenceFrame] = []
    shift_ids: dict[int, int] = {}  # Each of these ports is shifted from this image id on.
    is_interrupted: bool = False  # No assembler is checking the frames that follow `references`.

    @property
    def image_id(self) -> int:
        return max((reference.image_id for reference in self.references), default=-1)


class AssembledFrame(msgspec.Struct, frozen=True, array_like=True):
    acquisition_number: int
    image_id: int
    image: link.ImageReference
    missing_row_count: int
    conversion_error: str | None
    report: ExposureReport | None


class FramesAssembled(Message, frozen=True):
    """At most one is unanswered. Reply: `OfferAnswered`."""

    frames: list[AssembledFrame]
    # This maps each acquisition number to an image id, below which the assembler awaits no piece.
    floors: dict[int, int]
    clocks: dict[int, CheckedClocks]  # The keys are the acquisition numbers of `frames`.


class SideFormat(msgspec.Struct, frozen=True, array_like=True):
    """The images of one side run have these values of `AcquisitionInfo`."""

    layout: Layout
    calibration_id: int | None = None
    photon_energy: float = 0.0


class ReserveSideIds(Message, frozen=True):
    """An image has its id in its bytes, so the assembler needs that first. Reply: `SideIdsReserved`."""

    format: SideFormat
    count: int
    first_frame_number: int  # These two fields are those of the first piece.
    first_reason: str


class SideIdsReserved(Message, frozen=True):
    """Reply: `SideImagesBuilt`, unless `first_id` is None, which discards the pieces."""

    first_id: int | None


class SideImagesBuilt(Message, frozen=True):
    format: SideFormat
    images: list[link.ImageReference]


class FlushPieces(Message, frozen=True):
    """Every reader has ended. The assembler returns this message once it has offered all their pieces."""


class AssemblerLeaving(Message, frozen=True):
    pass


class Start(Message, frozen=True):
    timeout: float  # A port that is silent for this many seconds is not awaited.
    transit_limit: int  # Each queue of pieces has at most this many bytes.
    shedding_period_size: int
    clocks: dict[int, CheckedClocks] = {}  # An assembler gets these, by the numbers of the open acquisitions.


class SetCalibration(Message, frozen=True):
    """The calibration of one module. It precedes each `AssignSegment` that needs another one than the previous."""

    calibration_id: int
    module_index: int
    payload: bytes


class SetRoutes(link.ReplaceableMessage, frozen=True):
    assemblers: list[AssemblerAddress]
    routes: dict[int, Route]  # The keys are the numbers of the open acquisitions, and `SIDE_NUMBER`.


class AssignSegment(Message, frozen=True):
    index: int
    acquisition: AcquisitionInfo


class RejectSegment(Message, frozen=True):
    """The images of the segment belong to no open acquisition, and go to a side run."""

    index: int
    reason: str


class SetAcquisitions(link.ReplaceableMessage, frozen=True):
    # Each open acquisition has the image id after its highest one, and the ports that are known not to be silent.
    acquisitions: list[tuple[AcquisitionInfo, int, list[int]]]
    stop_number: int  # Every other acquisition with a lower number is closed.


LinkMessage = (
    JoinAsReader
    | PortEvent
    | MessageRejected
    | ReaderOverloaded
    | PortsLate
    | StartShedding
    | JoinAsAssembler
    | FramesAssembled
    | ReserveSideIds
    | SideIdsReserved
    | SideImagesBuilt
    | FlushPieces
    | AssemblerLeaving
    | Start
    | SetCalibration
    | SetRoutes
    | AssignSegment
    | RejectSegment
    | SetAcquisitions
    | link.Join
    | link.Outcomes
    | link.ReaderStatus
    | link.OfferAnswered
    | link.SetMembership
    | link.SendImages
    | link.ReleaseImages
    | link.StopReading
    | link.ProbeQueue
    | link.ProbeStatus
    | Failure
)
LINK_DECODER: "msgspec.msgpack.Decoder[LinkMessage]" = msgspec.msgpack.Decoder(LinkMessage)


class Piece(msgspec.Struct, frozen=True, array_like=True):
    """The piece has `size` bytes of bslz4 blocks, or none if no row is valid."""

    acquisition: AcquisitionInfo
    port_index: int
    image_id: int
    size: int
    checksum: int
    missing_row_count: int
    bunch_id: int
    timestamp: int
    daq_info: int
    conversion_error: str | None = None  # The piece is raw for this cause, although its acquisition is converted.
    other_energy: float | None = None  # The header states this photon energy, which is not that of the acquisition.
    exposure_length: int = 0
    origin_id: int = 0  # This is the image id of the port's origin.
    clock: ClockState = ClockState()
    side_reason: str | None = None  # The piece joins no frame for this reason.
    earlier_timestamps: bytes = b""  # `PortClock.get_earlier_timestamps` describes these bytes.
    parameters: dict[str, Any] | None = None  # Only a piece of no acquisition has its `rx_jsonpara` values here.


class Watermark(msgspec.Struct, frozen=True, array_like=True):
    """The reader has sent all its pieces below `next_image_id`. It repeats the message while it holds further ones."""

    acquisition: AcquisitionInfo
    port_index: int
    next_image_id: int


class PieceBatch(msgspec.Struct, frozen=True, array_like=True):
    """From a reader to an assembler. The blocks of `pieces` follow."""

    pieces: list[Piece]
    watermarks: list[Watermark]


BATCH_DECODER = msgspec.msgpack.Decoder(PieceBatch)


def select_route(routes: dict[int, Route], piece: Piece) -> tuple[Piece, Route]:
    """Return `piece`, which is late if its acquisition is closed, and its route."""
    if piece.side_reason is None and piece.acquisition.number not in routes:
        piece = msgspec.structs.replace(piece, side_reason=LATE_REASON)
    return piece, routes[SIDE_NUMBER if piece.side_reason else piece.acquisition.number]


def select_assembler(route: Route, image_id: int) -> str:
    names = next(names for first_id, names in reversed(route) if first_id <= max(image_id, 0))
    return names[image_id // STRIPE_SIZE % len(names)]
