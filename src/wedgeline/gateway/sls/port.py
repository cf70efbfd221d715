"""The state of one reader: it divides the images of its port into segments, and holds them until they are sent. No I/O.

Rules:
- Only the leader decides to which acquisition a segment belongs. Its images wait for that, and those of other segments
  do not.
- Pieces are compressed by several threads, and so leave out of order. A watermark covers only those that have left.
"""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from wedgeline.gateway.messages import ConnectionEnded
from wedgeline.gateway.sls import messages
from wedgeline.gateway.sls.header import Header, ImageReceived
from wedgeline.gateway.sls.shedding import LoadShedder
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload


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
    queued_timestamp: int | None = None  # This is the timestamp of the latest image that has left `waiting_images`.
    monotonic_first_id: int = 0  # `messages.Piece` describes it.


class AssignedImage(NamedTuple):
    segment: Segment
    acquisition: messages.AcquisitionInfo
    image_id: int
    header: Header
    pixels: Payload
    monotonic_first_id: int
    first_timestamp: int | None


class PortState:
    """`send_event` gets the events for the leader."""

    def __init__(self, send_event: Callable[[messages.PortEvent | messages.PiecesDiscarded], None]) -> None:
        self._send_event = send_event
        self._segments: dict[int, Segment] = {}  # The oldest segment is first.
        self._indexes = itertools.count()
        self._current: Segment | None = None  # The next image can extend this segment.
        self._reported_frame_number = 0
        self._watermarks: dict[int, messages.Watermark] = {}  # These are the latest ones, by acquisition number.
        self._ready_images: deque[AssignedImage] = deque()
        self._first_timestamps: dict[int, int] = {}  # This has the latest image with id 0, by its acquisition number.
        self.discarded_count = 0  # These pieces have not been reported yet.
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
        skipped_count = header.frame_number - segment.last_frame_number - 1 if segment else 0
        if segment is None or not _is_successor(header, segment):
            self.interrupt_segment()
            self._segments[index := next(self._indexes)] = self._current = segment = Segment(header, 0)
            self._reported_frame_number = header.frame_number
            self._send_event(_describe_segment(index, header))
        segment.last_frame_number = header.frame_number
        segment.last_timestamp, segment.last_bunch_id = header.timestamp, header.bunch_id
        if header.frame_number == segment.first_header.frame_number + 1:  # The leader may be holding the first image.
            self.report_progress()
        self.waiting_bytes += len(image.pixels)
        self.shedder.record_image(skipped_count, self.occupancy)
        segment.waiting_images.append(image)
        self._queue_images(segment)

    def add_end(self) -> None:
        if segment := self._current:
            segment.has_ended = True
        self.interrupt_segment()
        self._send_event(messages.PortEnded(follows_image=segment is not None))

    def add_disconnection(self) -> None:
        self.interrupt_segment()
        self._send_event(ConnectionEnded())

    def interrupt_segment(self) -> None:
        self.report_progress()
        self._current = None

    def report_progress(self) -> None:
        if (segment := self._current) and segment.last_frame_number != self._reported_frame_number:
            self._reported_frame_number = number = segment.last_frame_number
            self._send_event(messages.SegmentAdvanced(number, segment.last_timestamp, segment.last_bunch_id))
        if self.discarded_count:
            self._send_event(messages.PiecesDiscarded(self.discarded_count))
            self.discarded_count = 0

    def assign_segment(self, assignment: messages.AssignSegment) -> None:
        (segment := self._segments[assignment.index]).assignment = assignment
        self._queue_images(segment)

    def remove_segment(self, index: int) -> int:
        """Discard a segment that is not the latest one, and has no assignment. Return the size of its images."""
        size = sum(len(image.pixels) for image in self._segments.pop(index).waiting_images)
        self.waiting_bytes -= size
        return size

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
            if info.number not in held_numbers:
                next_id = min(segment.unsent_ids, default=next_id)
                watermarks[info.number] = messages.Watermark(info, segment.first_header.port_index, next_id)
            if segment.unsent_ids:
                held_numbers.add(info.number)
            elif segment is not self._current:
                del self._segments[index]
        previous_watermarks, self._watermarks = self._watermarks, watermarks
        return [
            watermark
            for number, watermark in watermarks.items()
            if number in held_numbers or watermark != previous_watermarks.get(number)
        ]

    def _queue_images(self, segment: Segment) -> None:
        while segment.assignment and segment.waiting_images:
            header, pixels = segment.waiting_images.popleft()
            info = segment.assignment.acquisition
            image_id = header.frame_number - info.first_frame_number
            # Above a progress of 100, the detector has been started again, and each start resets the timestamps.
            is_increasing = segment.queued_timestamp is not None and header.timestamp > segment.queued_timestamp
            if not is_increasing or header.progress > 100:
                segment.monotonic_first_id = image_id
            segment.queued_timestamp = header.timestamp
            if image_id == 0:
                self._first_timestamps = {info.number: header.timestamp}
            if header.frame_number < segment.assignment.min_frame_number or image_id >= MAX_FRAME_COUNT:
                self.waiting_bytes -= len(pixels)
                self.discarded_count += 1
            elif self.shedder.shed_piece(info.number, image_id, self.occupancy):
                self.waiting_bytes -= len(pixels)
            else:
                segment.unsent_ids.add(image_id)
                timing = segment.monotonic_first_id, self._first_timestamps.get(info.number)
                self._ready_images.append(AssignedImage(segment, info, image_id, header, pixels, *timing))


def _is_successor(header: Header, segment: Segment) -> bool:
    first = segment.first_header
    return (
        header.frame_number == segment.last_frame_number + 1
        and header.origin == first.origin
        and (header.row, header.column, header.file_index) == (first.row, first.column, first.file_index)
        and (header.shape, header.detshape) == (first.shape, first.detshape)
    )


def _describe_segment(index: int, header: Header) -> messages.SegmentStarted:
    return messages.SegmentStarted(
        index=index,
        first_frame_number=header.frame_number,
        origin=header.origin,
        layout=header.layout,
        port_index=header.port_index,
        file_index=header.file_index,
        armed_count=header.find_armed_count(),
        timestamp=header.timestamp,
        bunch_id=header.bunch_id,
        daq_info=header.daq_info,
        module_id=header.mod_id,
        parameters={key: str(value) for key, value in header.add_json_header.items()},
    )
