"""The state of one assembler: it collects the pieces of its frames. No I/O: the caller supplies the time.

Rules:
- A frame is emitted once, with at most one piece of each port. A piece for an emitted frame, or for a closed
  acquisition, is discarded and counted.
- A frame awaits a port until that port's watermark is past it, or until the port has been silent, and the frame has
  existed, for `timeout`. So a port that lags is awaited, and one that is dead delays each frame by `timeout`.
- While the waiting frames exceed `size_limit`, the oldest is *evicted*: emitted with the pieces that it has.
- Pieces with different nonzero bunch ids are of different pulses. A frame keeps those of the most common one. It
  keeps no piece whose timestamp proves another exposure, by the rules of `exposures.py`.
- The *floor* of an acquisition is the image id below which nothing is awaited. The leader takes the absent frames below
  the floors of all assemblers for gaps.
"""

from collections import Counter, deque
from dataclasses import dataclass, field
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.gateway.sls.exposures import Pieces, is_other_exposure
from wedgeline.gateway.sls.messages import STRIPE_SIZE, AcquisitionInfo, Piece, SetAcquisitions, Watermark
from wedgeline.protocol.records import Payload


class Frame(NamedTuple):
    acquisition: AcquisitionInfo
    image_id: int
    pieces: dict[int, tuple[Piece, Payload]]  # The keys are port indexes.

    @property
    def size(self) -> int:
        return sum(piece.size for piece, _ in self.pieces.values())


@dataclass(slots=True)
class _Acquisition:
    next_ids: list[int]  # These are the watermarks, by port index.
    activity_times: list[float]
    frames: dict[int, tuple[float, Frame]] = field(default_factory=dict)  # Each has the time of its first piece.
    emitted_ids: BitMap = field(default_factory=BitMap)
    evicted_ids: BitMap = field(default_factory=BitMap)
    extents: deque[tuple[float, int]] = field(default_factory=deque)  # The leader announced each at that time.
    awaited_ports: list[int] = field(default_factory=list)  # The leader knows that these are not silent.
    references: dict[int, Pieces] = field(default_factory=dict)  # The latest frame with a piece, by port index.
    expired_extent: int = 0  # The leader announced this extent at least `timeout` ago.


class FrameCollector:
    def __init__(self, timeout: float, size_limit: int) -> None:
        self._timeout, self._size_limit = timeout, size_limit
        self._acquisitions: dict[int, _Acquisition] = {}
        self._stop_number = 0
        self._waiting_bytes = 0
        self.emitted_frames: deque[Frame] = deque()
        self.emitted_bytes = 0
        self.has_whole_stripe = False  # One of `emitted_frames` has completed its stripe.
        self.discarded_count = 0  # The caller resets the count.
        self.late_ports: set[int] = set()  # These have delivered pieces of evicted frames. The caller clears the set.

    @property
    def has_frames(self) -> bool:
        return bool(self.emitted_frames) or any(acquisition.frames for acquisition in self._acquisitions.values())

    def take_frames(self) -> deque[Frame]:
        frames, self.emitted_frames, self.emitted_bytes = self.emitted_frames, deque(), 0
        self.has_whole_stripe = False
        return frames

    def add_piece(self, piece: Piece, blocks: Payload, now: float) -> None:
        acquisition, image_id = self._record_activity(piece, now), piece.image_id
        if acquisition is None or image_id in acquisition.emitted_ids:
            self.discarded_count += 1
            if acquisition and image_id in acquisition.evicted_ids:
                self.late_ports.add(piece.port_index)
            return
        if (entry := acquisition.frames.get(image_id)) is None:
            entry = acquisition.frames[image_id] = now, Frame(piece.acquisition, image_id, {})
        if piece.port_index in (pieces := entry[1].pieces):
            self.discarded_count += 1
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
                    self.discarded_count += len(frame.pieces)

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
        port_count = info.layout.port_count
        return self._acquisitions.setdefault(info.number, _Acquisition([0] * port_count, [now] * port_count))

    def _emit_frame(self, acquisition: _Acquisition, image_id: int) -> None:
        _, frame = acquisition.frames.pop(image_id)
        acquisition.emitted_ids.add(image_id)
        first_id = image_id - image_id % STRIPE_SIZE
        self.has_whole_stripe |= acquisition.emitted_ids.contains_range(first_id, first_id + STRIPE_SIZE)
        self._waiting_bytes -= frame.size
        if len({piece.bunch_id for piece, _ in frame.pieces.values()} - {0}) > 1:
            bunch_ids = {index: frame.pieces[index][0].bunch_id for index in sorted(frame.pieces)}
            common_id = Counter(filter(None, bunch_ids.values())).most_common(1)[0][0]
            for index, bunch_id in bunch_ids.items():
                if bunch_id not in (0, common_id):
                    del frame.pieces[index]
                    self.discarded_count += 1
        pieces = {index: piece for index, (piece, _) in frame.pieces.items()}
        for index, piece in list(pieces.items()):
            if is_other_exposure(piece, pieces, acquisition.references.get(index)):
                del frame.pieces[index], pieces[index]
                self.discarded_count += 1
        acquisition.references.update(dict.fromkeys(pieces, pieces))
        self.emitted_frames.append(frame)
        self.emitted_bytes += frame.size
