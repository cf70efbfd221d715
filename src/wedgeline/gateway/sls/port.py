"""The state of one reader: it divides the images of its port into segments, and holds them until they are sent. No I/O.

Rules:
- Only the leader decides to which acquisition a segment belongs. Its images wait for that, and those of other segments
  do not.
- Pieces are compressed by several threads, and so leave out of order. A watermark covers only those that have left.
- slsReceiver's padding gives no piece. Its number only shows that no message is lost.
"""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from wedgeline.gateway.messages import ConnectionEnded
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.exposures import PortClock
from wedgeline.gateway.sls.header import Header, ImageReceived
from wedgeline.gateway.sls.shedding import LoadShedder
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload

RANGE_REASON = "its frameNumber is below that of frame 0 of its run, or past the limit of a run"


@dataclass(slots=True, eq=False)
class Segment:
    first_header: Header
    last_frame_number: int
    waiting_images: deque[ImageReceived] = field(default_factory=deque)
    assignment: messages.AssignSegment | None = None
    unsent_ids: set[int] = field(default_factory=set)  # These images have been taken, and not yet released.
    has_ended: bool = False
    last_timestamp: int = 0
    last_bunch_id: int = 0
    side_reason: str | None = None


class AssignedImage(NamedTuple):
    segment: Segment
    acquisition: messages.AcquisitionInfo
    image_id: int
    header: Header
    pixels: Payload
    clock: messages.ClockState
    side_reason: str | None
    earlier_timestamps: bytes

    def complete_piece(self, piece: messages.Piece) -> messages.Piece:
        """Return the encoded `piece` of this image, with what only the port knows."""
        parameters = self.header.add_json_header if self.acquisition.number == messages.SIDE_NUMBER else None
        origin_id = self.header.origin - self.acquisition.first_frame_number
        return replace(
            piece,
            origin_id=origin_id,
            clock=self.clock,
            side_reason=self.side_reason,
            earlier_timestamps=self.earlier_timestamps,
            parameters=parameters,
        )


class PortState:
    """`send_event` gets the events for the leader."""

    def __init__(self, send_event: Callable[[messages.PortEvent], None]) -> None:
        self._send_event = send_event
        self._segments: dict[int, Segment] = {}  # The oldest segment is first.
        self._indexes = itertools.count()
        self._current: Segment | None = None  # The next image can extend this segment.
        self._reported_frame_number = 0
        self._watermarks: dict[int, messages.Watermark] = {}  # These are the latest ones, by acquisition number.
        self._ready_images: deque[AssignedImage] = deque()
        self._clocks: dict[int, PortClock] = {}  # This has the latest acquisition, by its number.
        self._padded_numbers = range(0)  # The latest messages were padding with these numbers.
        self.waiting_bytes = 0
        self.size_limit = 0  # The caller reads no further image while `waiting_bytes` exceeds it.
        self.shedder = LoadShedder()

    @property
    def has_images(self) -> bool:
        return any(segment.waiting_images or segment.unsent_ids for segment in list(self._segments.values()))

    @property
    def occupancy(self) -> float:
        return self.waiting_bytes / self.size_limit if self.size_limit else 0.0

    def list_calibration_ids(self) -> set[int | None]:
        assignments = filter(None, (segment.assignment for segment in self._segments.values()))
        return {assignment.acquisition.calibration_id for assignment in assignments}

    def add_image(self, image: ImageReceived) -> None:
        header, segment = image.header, self._current
        number, padded_numbers = header.frame_number, self._padded_numbers
        padded_count = len(padded_numbers) if padded_numbers.stop == number else 0
        if header.is_padding:
            self._padded_numbers = range(number - padded_count, number + 1)
            self.shedder.message_count += 1
            return
        self._padded_numbers = range(0)
        skipped_count = number - padded_count - segment.last_frame_number - 1 if segment else 0
        if segment is None or not _is_successor(header, segment):
            self.interrupt_segment()
            self._segments[index := next(self._indexes)] = self._current = segment = Segment(header, 0)
            self._reported_frame_number = header.frame_number
            self._send_event(_describe_segment(index, image, padded_count))
        segment.last_frame_number = header.frame_number
        segment.last_timestamp, segment.last_bunch_id = header.timestamp, header.bunch_id
        if header.frame_number == segment.first_header.frame_number + 1:  # The leader may be holding the first image.
            self.report_progress()
        self.waiting_bytes += len(image.pixels)
        self.shedder.record_image(skipped_count, self.occupancy)
        self.shedder.message_count += 1
        segment.waiting_images.append(image)
        self._queue_images(segment)

    def add_end(self) -> None:
        self.shedder.message_count += 1
        if segment := self._current:
            segment.has_ended = True
        self.interrupt_segment()
        follows_image = segment is not None and not self.shedder.has_unconfirmed_suspension
        self._send_event(messages.PortEnded(follows_image))

    def add_disconnection(self) -> None:
        self.shedder.message_count = 0
        self.interrupt_segment()
        self._send_event(ConnectionEnded())

    def interrupt_segment(self) -> None:
        self.report_progress()
        self._current = None

    def report_progress(self) -> None:
        if (segment := self._current) and segment.last_frame_number != self._reported_frame_number:
            self._reported_frame_number = number = segment.last_frame_number
            self._send_event(messages.SegmentAdvanced(number, segment.last_timestamp, segment.last_bunch_id))

    def assign_segment(self, assignment: messages.AssignSegment) -> None:
        (segment := self._segments[assignment.index]).assignment = assignment
        self._queue_images(segment)

    def reject_segment(self, rejection: messages.RejectSegment) -> None:
        """The pieces stay raw. Their image ids are their frame numbers."""
        (segment := self._segments[rejection.index]).side_reason = rejection.reason
        info = messages.AcquisitionInfo(messages.SIDE_NUMBER, 0, segment.first_header.layout)
        self.assign_segment(messages.AssignSegment(rejection.index, info))

    def take_image(self) -> AssignedImage | None:
        """Call `release_image` once its piece has been sent or lost."""
        if not self._ready_images:
            return None
        self.waiting_bytes -= len(self._ready_images[0].pixels)
        return self._ready_images.popleft()

    def release_image(self, segment: Segment, image_id: int) -> None:
        segment.unsent_ids.remove(image_id)

    def collect_watermarks(self) -> list[messages.Watermark]:
        """Return the watermarks that have changed, or that a piece is holding back."""
        watermarks: dict[int, messages.Watermark] = {}
        held_numbers: set[int] = set()
        for index, segment in list(self._segments.items()):
            if segment.assignment is None:
                continue
            info = segment.assignment.acquisition
            next_id = MAX_FRAME_COUNT if segment.has_ended else segment.last_frame_number + 1 - info.first_frame_number
            if info.number not in held_numbers and not segment.side_reason:
                next_id = min(max(min(segment.unsent_ids, default=next_id), 0), MAX_FRAME_COUNT)
                watermarks[info.number] = messages.Watermark(info, segment.first_header.port_index, next_id)
            if segment.unsent_ids:
                held_numbers.add(info.number)
            elif segment is not self._current and info.number not in held_numbers:
                del self._segments[index]
        previous_watermarks, self._watermarks = self._watermarks, watermarks
        return [
            watermark
            for number, watermark in watermarks.items()
            if number in held_numbers or watermark != previous_watermarks.get(number)
        ]

    def _queue_images(self, segment: Segment) -> None:
        while segment.assignment and segment.waiting_images:
            header, pixels, _ = segment.waiting_images.popleft()
            info = segment.assignment.acquisition
            image_id = header.frame_number - info.first_frame_number
            side_reason = segment.side_reason or (None if 0 <= image_id < MAX_FRAME_COUNT else RANGE_REASON)
            timestamps = b""
            if side_reason:
                clock, is_shed = messages.ClockState(), self.shedder.shed_side_piece(self.occupancy)
            else:
                if info.number not in self._clocks:
                    self._clocks = {info.number: PortClock(info.armed_count)}
                clock = self._clocks[info.number].record_image(image_id, header)
                timestamps = self._clocks[info.number].get_earlier_timestamps()
                is_shed = self.shedder.shed_piece(info.number, image_id, self.occupancy)
            if is_shed:
                self.waiting_bytes -= len(pixels)
            else:
                segment.unsent_ids.add(image_id)
                self._ready_images.append(
                    AssignedImage(segment, info, image_id, header, pixels, clock, side_reason, timestamps)
                )


def _is_successor(header: Header, segment: Segment) -> bool:
    first = segment.first_header
    return (
        header.frame_number == segment.last_frame_number + 1
        and header.origin == first.origin
        and (header.row, header.column, header.file_index) == (first.row, first.column, first.file_index)
        and (header.shape, header.detshape) == (first.shape, first.detshape)
        and header.add_json_header == first.add_json_header
    )


def _describe_segment(index: int, image: ImageReceived, padded_count: int) -> messages.SegmentStarted:
    header = image.header
    return messages.SegmentStarted(
        index=index,
        first_frame_number=header.frame_number,
        origin=header.origin,
        layout=header.layout,
        port_index=header.port_index,
        file_index=header.file_index,
        padded_count=padded_count,
        armed_counts=(armed_counts := header.find_armed_counts()),
        is_unlimited=armed_counts is None and header.progress > 0,
        timestamp=header.timestamp,
        bunch_id=header.bunch_id,
        daq_info=header.daq_info,
        exposure_length=header.exposure_length,
        module_id=header.mod_id,
        parameters={key: str(value) for key, value in header.add_json_header.items()},
        checksum=image.checksum,
    )
