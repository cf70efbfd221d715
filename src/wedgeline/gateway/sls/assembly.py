"""The state of one assembler: it collects the pieces of its frames. No I/O: the caller supplies the time.

Rules:
- A frame is emitted once, with at most one piece of each port. Every other piece is a *side piece*, which goes to a
  side run: one for an emitted frame or a closed acquisition, a duplicate, or one that `exposures.py` removes.
- A frame awaits a port until that port's watermark is past it, or until the port has been silent, and the frame has
  existed, for `timeout`. So a port that lags is awaited, and one that is dead delays each frame by `timeout`.
- While the waiting frames exceed `size_limit`, the oldest is *evicted*: emitted with the pieces that it has.
- The *floor* of an acquisition is the image id below which nothing is awaited. The leader takes the absent frames below
  the floors of all assemblers for gaps.
"""

from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.gateway.sls.exposures import ExposureChecker
from wedgeline.gateway.sls.messages import (
    LATE_REASON,
    STRIPE_SIZE,
    AcquisitionInfo,
    CheckedClocks,
    ExposureReport,
    Piece,
    SetAcquisitions,
    Watermark,
)
from wedgeline.protocol.records import Payload

DUPLICATE_REASON = "its port has delivered that frameNumber before"
CLOSED_REASON = (
    "its frame awaited another port when the gateway closed its acquisition, or left the rest to a successor"
)


class Frame(NamedTuple):
    acquisition: AcquisitionInfo
    image_id: int
    pieces: dict[int, tuple[Piece, Payload]]  # The keys are port indexes.
    report: ExposureReport | None = None
    exposure_metadata: Mapping[str, Any] = {}

    @property
    def size(self) -> int:
        return sum(piece.size for piece, _ in self.pieces.values())


@dataclass(slots=True)
class _Acquisition:
    next_ids: list[int]  # These are the watermarks, by port index.
    activity_times: list[float]
    checker: ExposureChecker
    frames: dict[int, tuple[float, Frame]] = field(default_factory=dict)  # Each has the time of its first piece.
    emitted_ids: BitMap = field(default_factory=BitMap)
    evicted_ids: BitMap = field(default_factory=BitMap)
    extents: deque[tuple[float, int]] = field(default_factory=deque)  # The leader announced each at that time.
    awaited_ports: list[int] = field(default_factory=list)  # The leader knows that these are not silent.
    expired_extent: int = 0  # The leader announced this extent at least `timeout` ago.


class FrameCollector:
    def __init__(self, timeout: float, size_limit: int, clocks: Mapping[int, CheckedClocks] | None = None) -> None:
        """`clocks` has what other assemblers have checked, by acquisition number."""
        self._timeout, self._size_limit, self._initial_clocks = timeout, size_limit, dict(clocks or {})
        self._acquisitions: dict[int, _Acquisition] = {}
        self._stop_number = 0
        self._waiting_bytes = 0
        self.emitted_frames: deque[Frame] = deque()
        self.side_pieces: list[tuple[Piece, Payload]] = []  # Each has its `side_reason`.
        self.emitted_bytes = 0  # This covers `side_pieces` too.
        self.has_whole_stripe = False  # One of `emitted_frames` has completed its stripe.
        self.late_ports: set[int] = set()  # These have delivered pieces of evicted frames. The caller clears the set.

    @property
    def has_frames(self) -> bool:
        has_waiting_frames = any(acquisition.frames for acquisition in self._acquisitions.values())
        return bool(self.emitted_frames or self.side_pieces) or has_waiting_frames

    def take_output(self) -> tuple[deque[Frame], list[tuple[Piece, Payload]]]:
        """Return the emitted frames and the side pieces."""
        output = self.emitted_frames, self.side_pieces
        self.emitted_frames, self.side_pieces, self.emitted_bytes, self.has_whole_stripe = deque(), [], 0, False
        return output

    def describe_clocks(self, frames: Iterable[Frame]) -> dict[int, CheckedClocks]:
        """Return by number the clocks of the acquisitions of `frames` that are still open."""
        numbers = {frame.acquisition.number for frame in frames} & self._acquisitions.keys()
        return {number: self._acquisitions[number].checker.describe_clocks() for number in numbers}

    def add_piece(self, piece: Piece, blocks: Payload, now: float) -> None:
        acquisition, image_id = None if piece.side_reason else self._record_activity(piece, now), piece.image_id
        if acquisition is None or image_id in acquisition.emitted_ids:
            self._add_side_piece(piece, blocks, piece.side_reason or LATE_REASON)
            if acquisition and image_id in acquisition.evicted_ids:
                self.late_ports.add(piece.port_index)
            return
        if (entry := acquisition.frames.get(image_id)) is None:
            entry = acquisition.frames[image_id] = now, Frame(piece.acquisition, image_id, {})
        if piece.port_index in (pieces := entry[1].pieces):
            self._add_side_piece(piece, blocks, DUPLICATE_REASON)
            return
        pieces[piece.port_index] = piece, blocks
        self._waiting_bytes += piece.size
        if len(pieces) == len(acquisition.next_ids):
            self._emit_frame(acquisition, image_id)
        while self._waiting_bytes > self._size_limit:
            oldest = next(acquisition for acquisition in self._acquisitions.values() if acquisition.frames)
            oldest.evicted_ids.add(evicted_id := next(iter(oldest.frames)))
            self._emit_frame(oldest, evicted_id)

    def add_watermark(self, watermark: Watermark, now: float) -> None:
        if acquisition := self._record_activity(watermark, now):
            acquisition.next_ids[watermark.port_index] = watermark.next_image_id

    def set_acquisitions(self, message: SetAcquisitions, now: float) -> None:
        for info, extent, awaited_ports in message.acquisitions:
            acquisition = self._acquisitions.get(info.number) or self._open_acquisition(info, now)
            for index in acquisition.awaited_ports:
                acquisition.activity_times[index] = now
            acquisition.awaited_ports = awaited_ports
            if extent > (acquisition.extents[-1][1] if acquisition.extents else acquisition.expired_extent):
                acquisition.extents.append((now, extent))
        self._stop_number, open_numbers = message.stop_number, {info.number for info, _, _ in message.acquisitions}
        for number in [number for number in self._acquisitions if number < self._stop_number]:
            if number not in open_numbers:
                for _, frame in self._acquisitions.pop(number).frames.values():
                    self._waiting_bytes -= frame.size
                    for piece, blocks in frame.pieces.values():
                        self._add_side_piece(piece, blocks, CLOSED_REASON)

    def expire_frames(self, now: float) -> dict[int, int]:
        """Emit the frames that await no port. Return the floors, which cover every frame that has been emitted."""
        floors, deadline = {}, now - self._timeout
        for number, acquisition in self._acquisitions.items():
            while acquisition.extents and acquisition.extents[0][0] <= deadline:
                acquisition.expired_extent = acquisition.extents.popleft()[1]
            next_ids = acquisition.next_ids
            ports = set(range(len(next_ids)))
            active_ports = {index for index in ports if acquisition.activity_times[index] > deadline}
            active_ports.update(acquisition.awaited_ports)
            for image_id, (first_time, frame) in list(acquisition.frames.items()):
                missing_ports = (active_ports if first_time <= deadline else ports).difference(frame.pieces)
                if all(next_ids[index] > image_id for index in missing_ports):
                    self._emit_frame(acquisition, image_id)
            awaited_ids = [
                next_id if index in active_ports else max(next_id, acquisition.expired_extent)
                for index, next_id in enumerate(next_ids)
            ]
            floors[number] = min([*awaited_ids, *acquisition.frames])
        return floors

    def _record_activity(self, message: Piece | Watermark, now: float) -> _Acquisition | None:
        """Return the acquisition of `message`, or None if it is closed."""
        if (acquisition := self._acquisitions.get(message.acquisition.number)) is None:
            if message.acquisition.number < self._stop_number:
                return None
            acquisition = self._open_acquisition(message.acquisition, now)
        acquisition.activity_times[message.port_index] = now
        return acquisition

    def _open_acquisition(self, info: AcquisitionInfo, now: float) -> _Acquisition:
        port_count, checker = info.layout.port_count, ExposureChecker(info, self._initial_clocks.pop(info.number, None))
        self._acquisitions[info.number] = _Acquisition([0] * port_count, [now] * port_count, checker)
        return self._acquisitions[info.number]

    def _add_side_piece(self, piece: Piece, blocks: Payload, reason: str) -> None:
        self.side_pieces.append((replace(piece, side_reason=reason), blocks))
        self.emitted_bytes += piece.size

    def _emit_frame(self, acquisition: _Acquisition, image_id: int) -> None:
        _, frame = acquisition.frames.pop(image_id)
        acquisition.emitted_ids.add(image_id)
        first_id = image_id - image_id % STRIPE_SIZE
        self.has_whole_stripe |= acquisition.emitted_ids.contains_range(first_id, first_id + STRIPE_SIZE)
        self._waiting_bytes -= frame.size
        verdict = acquisition.checker.check_frame(image_id, {index: entry[0] for index, entry in frame.pieces.items()})
        for index, reason in verdict.side_reasons.items():
            self._add_side_piece(*frame.pieces.pop(index), reason)
        self.emitted_frames.append(frame._replace(report=verdict.report, exposure_metadata=verdict.metadata))
        self.emitted_bytes += frame.size
