"""Checks that the pieces of each frame are of one exposure. No I/O.

Each module counts `timestamp` from its own start of the measurement, with its own oscillator. So the timestamps of one
exposure differ between modules, and only the time *between* two frames of one *start* of the detector is comparable. A
new start shows as a timestamp that falls, or as a multiple of the armed count.

Rules:
- Pieces with different nonzero bunch ids are of different pulses, and a frame keeps those of the most common one. Equal
  ids prove one exposure if they change from frame to frame. Otherwise the clocks are compared.
- The *reference* of some ports is the latest frame in which they agreed with each other or, failing that, the first
  frame of the start that they all have. Another assembler may have had that one, so each piece carries the timestamps
  of the previous `EARLIER_TIMESTAMP_COUNT` frames.
  The time since then must agree to within half of the smallest interval between two frames, plus the drift.
  Unless every frame since the reference was checked, the drift that was measured before it is extrapolated, and any
  further drift counts for at most a quarter of that interval, so that a shift by a whole one is not accepted.
- The timestamps of the ports must fall at the same frame.
- The larger group of ports is right or, of two equal ones, that with the earlier time, because a module that has missed
  a trigger is late. The first piece that disagrees is removed. If the port's next piece disagrees too, or is of a
  later start, the port is *shifted* for the rest of the acquisition: its pieces are kept, and each frame names it.
- A module with another origin than the acquisition has lost its first frames, or counts differently. Bunch ids, or
  timestamps that are almost equal to those of the others, *verify* the first. An almost equal timestamp of its own
  first frame and of theirs *refutes* it.
- A zero timestamp contradicts nothing, and verifies nothing.
- An assembler that joins during an acquisition begins with the references and the shifted ports of the others.
- A gateway that continues an acquisition begins with the reference and the shifted ports of `continuation.py`.
- Each frame with several pieces records which check it has passed. That is none if a shift by one interval could have
  passed, or if the modules' origins differ and no bunch id proves that they count alike.
"""

import math
import statistics
import struct
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from msgspec.structs import replace

from wedgeline.gateway.sls.header import Header
from wedgeline.gateway.sls.messages import (
    AcquisitionInfo,
    CheckedClocks,
    ClockState,
    EarlierClocks,
    ExposureReport,
    Piece,
    ReferenceFrame,
)

Pieces = Mapping[int, Piece]  # The keys are port indexes.

MAX_RELATIVE_DRIFT = 250e-6  # The oscillators of two modules differ by at most this share.
MIN_TOLERANCE = 20  # Ticks, which are 2 microseconds.
EARLIER_TIMESTAMP_COUNT = 256  # This covers one turn of 25 assemblers.
TIMESTAMP = struct.Struct("<Q")
MAX_REFERENCE_COUNT = 16  # Past this count, the reference with the fewest ports is forgotten.
VERIFYING_SHARE = 1 / 50  # Two timestamps verify a module if they differ by less than this share of an interval.
SHIFTED_PORTS_KEY = "other_exposure_ports"  # This key and the next one are in the metadata of a frame.
TIMESTAMP_OFFSETS_KEY = "timestamp_offsets"
BUNCH_REASON = "its bunch id differs from that of the other pieces of its frame"
CLOCK_REASON = "its timestamp shows another exposure than that of the other pieces of its frame"


class PortClock:
    """A reader follows the timestamps of one acquisition, because each assembler sees only some of its frames.

    A timestamp that is out of line with both of its neighbors is wrong, and is no new start.
    """

    def __init__(self, armed_count: int | None) -> None:
        self._armed_count = armed_count
        self._states: list[tuple[int, ClockState]] = []  # The last two images have these timestamps and states.
        self._image_id = self._bunch_id = 0  # These are of the previous image.
        self._timestamps = b""  # This has the timestamps of consecutive image ids, up to that of the latest image.

    def get_earlier_timestamps(self) -> bytes:
        """Return the timestamps of the image ids that directly precede the latest image. That of a lost one is 0."""
        return self._timestamps[: -TIMESTAMP.size]

    def record_image(self, image_id: int, header: Header) -> ClockState:
        timestamp, step = header.timestamp, image_id - self._image_id
        if not self._states:
            state = ClockState(image_id, timestamp, image_id)
        else:
            (earlier_timestamp, earlier_state), (previous_timestamp, state) = self._states[0], self._states[-1]
            timestamp = timestamp or previous_timestamp
            if step != 1:
                state = replace(state, unbroken_id=image_id)
            if self._armed_count and image_id // self._armed_count != self._image_id // self._armed_count:
                state = replace(state, start_id=image_id, start_timestamp=header.timestamp)
            elif (
                state.fall_ids != earlier_state.fall_ids
                and timestamp > earlier_timestamp
                and not self._is_armed_start()
            ):
                state, self._states = replace(earlier_state, unbroken_id=state.unbroken_id), self._states[:1]
            elif step > 0 and 0 < (interval := (timestamp - previous_timestamp) // step) < (
                state.min_interval or math.inf
            ):
                state = replace(state, min_interval=interval)
            if timestamp < previous_timestamp and (timestamp <= earlier_timestamp or len(self._states) < 2):
                fall_ids = min(self._image_id + 1, image_id), image_id
                state = replace(state, start_id=image_id, start_timestamp=timestamp, fall_ids=fall_ids)
            if state.has_new_bunch_id != (header.bunch_id != self._bunch_id):
                state = replace(state, has_new_bunch_id=not state.has_new_bunch_id)
        self._states = [*self._states[-1:], (timestamp, state)]
        earlier_timestamps = b""
        if self._timestamps and header.timestamp and 0 < step <= EARLIER_TIMESTAMP_COUNT:
            earlier_timestamps = self._timestamps + bytes((step - 1) * TIMESTAMP.size)
        self._timestamps = earlier_timestamps[-EARLIER_TIMESTAMP_COUNT * TIMESTAMP.size :] + TIMESTAMP.pack(
            header.timestamp
        )
        self._image_id, self._bunch_id = image_id, header.bunch_id
        return state

    def _is_armed_start(self) -> bool:
        """Return whether the armed count explains the latest fall."""
        return _has_multiple(self._states[-1][1].fall_ids, self._armed_count)


@dataclass(frozen=True, slots=True, eq=False)
class _Reference:
    image_id: int
    pieces: Pieces


class Verdict(NamedTuple):
    side_reasons: dict[int, str]  # The pieces of these ports are not of the frame.
    report: ExposureReport | None
    metadata: dict[str, Any]  # The frame gets these entries.


class ExposureChecker:
    """Checks the frames that one assembler emits for one acquisition, in any order."""

    def __init__(self, info: AcquisitionInfo, checked_clocks: CheckedClocks | None) -> None:
        self._info = info
        # The oldest reference is first, and each has a port that every later one lacks.
        self._references: list[_Reference] = []
        self._latest_reference: _Reference | None = None
        self._removals: dict[int, _Reference] = {}  # The latest piece of each of these ports disagreed in that frame.
        self._shift_ids: dict[int, int] = {}  # Each of these ports is shifted from this image id on.
        if clocks := info.earlier_clocks:
            self._references.append(_create_reference(info, _describe_earlier_frame(clocks)))
            self._shift_ids = dict.fromkeys(clocks.shifted_ports, 0)
        if checked_clocks:
            self._references = [_create_reference(info, frame) for frame in checked_clocks.references]
            self._shift_ids = dict(checked_clocks.shift_ids)
            if self._references and not checked_clocks.is_interrupted:
                self._latest_reference = self._references[-1]

    def describe_clocks(self) -> CheckedClocks:
        references = [
            ReferenceFrame(each.image_id, {i: (piece.timestamp, piece.clock) for i, piece in each.pieces.items()})
            for each in self._references
        ]
        return CheckedClocks(references, dict(self._shift_ids))

    def check_frame(self, image_id: int, pieces: Pieces) -> Verdict:
        side_reasons = dict.fromkeys(_find_other_pulses(pieces), BUNCH_REASON)
        pieces = {index: piece for index, piece in pieces.items() if index not in side_reasons}
        has_bunch_ids = all(piece.bunch_id for piece in pieces.values())
        is_proved = has_bunch_ids and any(piece.clock.has_new_bunch_id for piece in pieces.values())
        shifted_ports = sorted(index for index in pieces if self._is_shifted(index, image_id))
        timed_pieces = {
            index: piece for index, piece in pieces.items() if piece.timestamp and index not in shifted_ports
        }
        intervals = [piece.clock.min_interval for piece in pieces.values() if piece.clock.min_interval]
        interval = statistics.median_low(intervals) if intervals else 0
        disagreeing_ports, is_conclusive = (set(), True) if is_proved else self._compare_clocks(timed_pieces, interval)
        reference = _Reference(image_id, {i: piece for i, piece in timed_pieces.items() if i not in disagreeing_ports})
        self._latest_reference = reference
        if interval or not self._info.earlier_clocks:  # The mean interval of bursts is too long to replace those.
            self._add_reference(reference)
        for index in disagreeing_ports | (self._removals.keys() & timed_pieces.keys()):
            self._record_comparison(index, reference, has_disagreed=index in disagreeing_ports)
            if self._is_shifted(index, image_id):
                shifted_ports = sorted([*shifted_ports, index])
            elif index in disagreeing_ports:
                side_reasons[index] = CLOCK_REASON
                del pieces[index]
        shifted_ports = [] if is_proved or len(pieces) < 2 else shifted_ports
        port_lists = shifted_ports, *self._compare_origins(pieces, interval, is_proved)
        metadata: dict[str, Any] = {SHIFTED_PORTS_KEY: shifted_ports} if shifted_ports else {}
        if len(pieces) > 1:
            has_one_origin = len({piece.origin_id for piece in pieces.values()}) == 1
            is_checked = is_conclusive and has_one_origin and pieces.keys() == reference.pieces.keys()
            metadata["exposure_check"] = "bunch_id" if is_proved else "timestamp" if is_checked else "none"
            if timed_pieces and not is_proved:
                metadata[TIMESTAMP_OFFSETS_KEY] = _list_timestamp_offsets(pieces, self._info.layout.port_count)
        return Verdict(side_reasons, ExposureReport(*port_lists) if any(port_lists) else None, metadata)

    def _add_reference(self, new: _Reference) -> None:
        if len(new.pieces) > 1:
            references = [each for each in self._references if not each.pieces.keys() <= new.pieces.keys()]
            if len(references) == MAX_REFERENCE_COUNT:
                references.remove(min(references, key=lambda each: len(each.pieces)))
            self._references = [*references, new]

    def _is_shifted(self, port_index: int, image_id: int) -> bool:
        return self._shift_ids.get(port_index, math.inf) <= image_id

    def _record_comparison(self, port_index: int, frame: _Reference, has_disagreed: bool) -> None:
        """Only a later frame of the same start shows that a disagreement has not lasted."""
        removal = self._removals.get(port_index)
        if removal is None:
            self._removals[port_index] = frame
        elif has_disagreed or (frame.image_id > removal.image_id and _has_new_start(removal, frame.pieces)):
            self._shift_ids[port_index] = min(
                frame.image_id, removal.image_id, self._shift_ids.get(port_index, frame.image_id)
            )
        elif frame.image_id > removal.image_id:
            del self._removals[port_index]

    def _compare_clocks(self, pieces: Pieces, interval: int) -> tuple[set[int], bool]:
        """Return the ports that disagree with the others, and whether a shift of any port by `interval` would have.

        At least one port agrees.
        """
        is_conclusive = False
        disagreeing_ports, unchecked_ports = _compare_falls(pieces, self._info.armed_count), set(pieces)
        compared_ports: list[set[int]] = []
        for reference in reversed(self._references):
            pairs = {i: (reference.pieces[i], piece) for i, piece in pieces.items() if i in reference.pieces}
            is_needed = len(pairs) > 1 and not any(pairs.keys() <= ports for ports in compared_ports)
            # A port that has lost images may have missed the new start that another has seen.
            if is_needed and not _has_new_start(reference, pieces):
                compared_ports.append(set(pairs))
                is_unbroken = reference is self._latest_reference and all(
                    max(earlier.clock.unbroken_id, piece.clock.unbroken_id) <= min(earlier.image_id, piece.image_id)
                    for earlier, piece in pairs.values()
                )
                durations = {i: piece.timestamp - earlier.timestamp for i, (earlier, piece) in pairs.items()}
                if not is_unbroken:
                    rates = _measure_rates({index: earlier for index, (earlier, _) in pairs.items()})
                    durations = {index: round(each / rates.get(index, 1)) for index, each in durations.items()}
                # In a gateway's first frames, `interval` is unknown, or is the one in which a trigger was missed.
                frame_count = next(iter(pairs.values()))[1].image_id - reference.image_id
                mean_interval = statistics.median_low(durations.values()) // (frame_count or 1)
                known_interval = min((each for each in (interval, mean_interval) if each > 0), default=0)
                tolerance = _get_tolerance(durations, known_interval, math.inf if is_unbroken else known_interval / 4)
                disagreeing_ports |= _find_outliers(durations, tolerance)
                if len(pairs) == len(pieces):
                    unchecked_ports.clear()
                    is_conclusive |= _is_conclusive(durations, tolerance, interval)
        if unchecked_ports:
            # Long after the start, the drift could hide a shift, and only a recent frame shows one.
            start_ids = {piece.clock.start_id for piece in pieces.values()}
            recent_id = next(iter(pieces.values())).image_id - EARLIER_TIMESTAMP_COUNT
            for start_id in {*start_ids, max(recent_id, min(start_ids))}:
                durations = _measure_durations(pieces, start_id)
                if not durations:
                    continue
                tolerance = _get_tolerance(durations, interval, math.inf)
                disagreeing_ports |= _find_outliers(durations, tolerance)
                if start_id in start_ids and len(durations) == len(pieces):
                    is_conclusive |= _is_conclusive(durations, tolerance, interval)
        if pieces and len(disagreeing_ports) == len(pieces):
            disagreeing_ports.remove(min(pieces))
        return disagreeing_ports, is_conclusive

    def _compare_origins(
        self, pieces: Pieces, interval: int, is_proved: bool
    ) -> tuple[list[int], list[int], list[int]]:
        """Return the ports with another origin that this frame verifies, does not verify, and refutes."""
        base = min(pieces.values(), key=lambda piece: abs(piece.origin_id))
        verified_ports, unverified_ports, refuted_ports = [], [], []
        for index, piece in pieces.items():
            if piece.origin_id != base.origin_id:
                # The two ports of a module share its counter.
                sibling = pieces.get(index ^ 1) if self._info.layout.ports_per_module == 2 else None
                is_simultaneous = bool(piece.timestamp and base.timestamp) and (
                    abs(piece.timestamp - base.timestamp) < interval * VERIFYING_SHARE
                )
                if not (is_proved or is_simultaneous or (sibling and sibling.origin_id == base.origin_id)):
                    unverified_ports.append(index)
                    if _have_simultaneous_origins(piece, base, interval):
                        refuted_ports.append(index)
                elif base.origin_id == 0:
                    verified_ports.append(index)
        return verified_ports, unverified_ports, refuted_ports


def _create_reference(info: AcquisitionInfo, frame: ReferenceFrame) -> _Reference:
    pieces = {
        index: Piece(info, index, frame.image_id, 0, 0, 0, 0, timestamp, 0, clock=clock)
        for index, (timestamp, clock) in frame.clocks.items()
    }
    return _Reference(frame.image_id, pieces)


def _describe_earlier_frame(clocks: EarlierClocks) -> ReferenceFrame:
    start_timestamps, port_clocks = dict(enumerate(clocks.start_timestamps)), {}
    for index, timestamp in enumerate(clocks.timestamps):
        if timestamp and index not in clocks.shifted_ports:
            start = (clocks.start_id, each) if (each := start_timestamps.get(index)) else (clocks.image_id, timestamp)
            port_clocks[index] = timestamp, ClockState(*start)
    return ReferenceFrame(clocks.image_id, port_clocks)


def _measure_durations(pieces: Pieces, start_id: int) -> dict[int, int]:
    """Return the time since the first frame from `start_id` on that has the most of the ports which began by then."""
    pieces = {index: piece for index, piece in pieces.items() if piece.clock.start_id <= start_id}
    image_id, durations = next(iter(pieces.values())).image_id, dict[int, int]()
    for earlier_id in (start_id, *range(max(start_id + 1, image_id - EARLIER_TIMESTAMP_COUNT), image_id)):
        timestamps = {index: _get_timestamp(piece, earlier_id) for index, piece in pieces.items()}
        if sum(map(bool, timestamps.values())) > len(durations):
            durations = {index: pieces[index].timestamp - each for index, each in timestamps.items() if each}
        if len(durations) == len(pieces):
            break
    return durations


def _get_timestamp(piece: Piece, earlier_id: int) -> int:
    """Return the timestamp that the port of `piece` had in the frame `earlier_id`, or 0 if that is unknown."""
    if earlier_id == piece.clock.start_id:
        return piece.clock.start_timestamp
    offset = len(piece.earlier_timestamps) - (piece.image_id - earlier_id) * TIMESTAMP.size
    return (
        TIMESTAMP.unpack_from(piece.earlier_timestamps, offset)[0] if 0 <= offset < len(piece.earlier_timestamps) else 0
    )


def _list_timestamp_offsets(pieces: Pieces, port_count: int) -> list[int | None]:
    """Return by port index how much each timestamp exceeds that of the first piece, which is that of the frame."""
    frame_timestamp = pieces[min(pieces)].timestamp
    offsets = {index: piece.timestamp - frame_timestamp for index, piece in pieces.items() if piece.timestamp}
    return [offsets.get(index) for index in range(port_count)]


def _have_simultaneous_origins(first: Piece, second: Piece, interval: int) -> bool:
    are_known = all(piece.timestamp and piece.clock.start_id == piece.origin_id for piece in (first, second))
    return are_known and abs(first.clock.start_timestamp - second.clock.start_timestamp) < interval * VERIFYING_SHARE


def _measure_rates(pieces: Pieces) -> dict[int, float]:
    """Return the relative rates of the clocks, from the first frame of the start to the frame of `pieces`."""
    ((start_id, _),) = Counter(piece.clock.start_id for piece in pieces.values()).most_common(1)
    spans = {
        i: each.timestamp - each.clock.start_timestamp for i, each in pieces.items() if each.clock.start_id == start_id
    }
    if (common_span := statistics.median_low(spans.values())) * MAX_RELATIVE_DRIFT < MIN_TOLERANCE:
        return {}
    rates = {index: span / common_span for index, span in spans.items()}
    return {index: rate for index, rate in rates.items() if abs(rate - 1) <= MAX_RELATIVE_DRIFT}


def _identify_start(piece: Piece) -> tuple[object, int]:
    """`start_id` would not do, because it also changes when the port's reader is restarted."""
    armed_count = piece.acquisition.armed_count
    return piece.clock.fall_ids, piece.image_id // armed_count if armed_count else 0


def _has_new_start(reference: _Reference, pieces: Pieces) -> bool:
    pairs = ((earlier, pieces.get(index)) for index, earlier in reference.pieces.items())
    return any(piece is not None and _identify_start(piece) != _identify_start(earlier) for earlier, piece in pairs)


def _find_other_pulses(pieces: Pieces) -> list[int]:
    bunch_ids = {index: pieces[index].bunch_id for index in sorted(pieces) if pieces[index].bunch_id}
    if len(set(bunch_ids.values())) < 2:
        return []
    ((common_id, _),) = Counter(bunch_ids.values()).most_common(1)
    return [index for index, bunch_id in bunch_ids.items() if bunch_id != common_id]


def _get_tolerance(durations: dict[int, int], interval: int, max_drift: float) -> float:
    duration = min(abs(min(durations.values())), abs(max(durations.values())))
    return max(interval / 2, MIN_TOLERANCE) + min(MAX_RELATIVE_DRIFT * duration, max_drift)


def _is_conclusive(durations: dict[int, int], tolerance: float, interval: int) -> bool:
    """Return whether a shift by `interval` exceeds `tolerance`, even if the drift opposes it."""
    return any(durations.values()) and tolerance <= interval * 3 / 4


def _find_outliers(durations: dict[int, int], tolerance: float) -> set[int]:
    """Return the ports whose durations, in ticks, are outside the largest group that agrees."""
    if max(durations.values()) - min(durations.values()) <= tolerance:
        return set()
    groups = [
        {index for index, other in durations.items() if 0 <= other - duration <= tolerance}
        for duration in sorted(durations.values())
    ]
    largest_group = max(groups, key=len)
    return set(durations) - largest_group


def _has_multiple(image_ids: tuple[int, int] | None, armed_count: int | None) -> bool:
    return bool(image_ids and armed_count and image_ids[1] - image_ids[1] % armed_count >= image_ids[0])


def _compare_falls(pieces: Pieces, armed_count: int | None) -> set[int]:
    """Return the ports whose timestamps have fallen at a frame at which those of another port have not.

    At a multiple of the armed count, the timestamps may fall on only some modules, if they hardly change.
    """
    clocks = {index: piece.clock for index, piece in pieces.items()}
    if len({clock.fall_ids for clock in clocks.values()}) < 2:
        return set()
    contradicted_ports = set()
    for index, clock in clocks.items():
        if (fall_ids := clock.fall_ids) and not _has_multiple(fall_ids, armed_count):
            for other in (other for other in clocks.values() if other.unbroken_id < fall_ids[0]):
                first_id, last_id = other.fall_ids or (-1, -1)
                if last_id < fall_ids[0] or (first_id > fall_ids[1] and clock.unbroken_id < first_id):
                    contradicted_ports.add(index)
    if 2 * len(contradicted_ports) > len(pieces):
        return pieces.keys() - contradicted_ports or contradicted_ports
    return contradicted_ports
