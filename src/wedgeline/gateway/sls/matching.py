"""Decides which segments of which ports are one acquisition. No I/O: the caller supplies the time.

No message names its acquisition. An end message can be lost or repeated, a port can miss any frames, and a user can set
`frameNumber` back between acquisitions. But `frameNumber - frameIndex`, the *origin*, is constant on one port within
one acquisition.

Rules:
- A *sequence* is the part of one acquisition that one port delivers. A segment continues a sequence if it has the same
  origin and higher frame numbers, and no end message lies between them. If the numbers can repeat, it also needs the
  same parameters, and another port must have had the frames that an interruption or an overflow has cost it.
- If the numbering has continued, two sequences are of one acquisition exactly if their numbers overlap.
- If the numbering has restarted, overlap proves nothing, and the order decides. A *burst* lasts until no port has
  started a sequence for `timeout`. No port lags by that much, so each has then started every acquisition of the burst
  that it will. Two sequences are of one acquisition if they have the same parameters and armed count, and the same
  index in a burst in which their ports have started as many as most ports. A port that has missed one has fewer.
- A burst that goes on is judged after twice `timeout`, and an acquisition that runs on two ports at once after
  `LEAD_FRAME_COUNT` frames, because a scan can last for hours. Two sequences must then also have started closer to each
  other than to a later one. That is wrong only if a port misses a whole acquisition while another lags by more than
  half the time between two starts, or by more than the pause between two acquisitions.
- Only the end of a burst shows whether a port that is behind in its count lags or has missed an acquisition. So what
  cannot be matched earlier waits for that end, within `max_waiting_bytes` for each port and `MAX_WAITING_COUNT`.
- If the bunch ids have only increased on every port, within and between its sequences, they *identify* the acquisitions
  of the burst. Two sequences are then of one acquisition exactly if their ranges of ids overlap.
- A port that skips frames after another has restarted its numbering may have lost an end and a start. Its segment is
  *doubtful*, and continues its sequence only if the port then starts as many sequences as the other.
- A sequence waits for those of the other ports, because the lowest origin is frame 0. It waits for `timeout`, or for
  `LEAD_FRAME_COUNT` frames if most ports are with it.
- A port does not join an acquisition whose frames have stopped waiting for it, because its pieces would be discarded.
- A sequence that nothing matches is an acquisition of its own. So doubt separates pieces, and never joins them.
"""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.gateway.messages import ConnectionEnded
from wedgeline.gateway.settings import DEFAULT_REORDER_TIMEOUT
from wedgeline.gateway.sls.detector_files import DetectorFiles
from wedgeline.gateway.sls.header import COLUMN_COUNT, Layout
from wedgeline.gateway.sls.messages import (
    MIN_OVERFLOW_FRAME_COUNT,
    PortEnded,
    PortEvent,
    SegmentAdvanced,
    SegmentStarted,
)
from wedgeline.gateway.sls.outliers import have_same_source
from wedgeline.jungfrau.conversion import RAW_DTYPE

LEAD_FRAME_COUNT = 64
MAX_WAITING_COUNT = 1024  # Each call of `match_sequences` visits the waiting sequences, so their number is bounded.
MAX_CLOSED_COUNT = 64  # A port's repeat of one of this many closed acquisitions is recognized, and discarded.
DEFAULT_FIRST_FRAME_NUMBER = 1  # A detector starts at this number, and users usually set it back to it.


@dataclass(slots=True, eq=False)
class Port:
    endpoint: str
    sequences: deque["Sequence"] = field(default_factory=lambda: deque(maxlen=2))  # The latest sequence is last.
    sequence_count: int = 0  # Neither this count nor that of a burst includes doubtful sequences.
    # If the port's latest image has skipped numbers, the image before it had this number.
    number_before_skip: int | None = None

    def has_restarted_at(self, origin: int) -> bool:
        """A wrong header before an end message does not make the numbers that continue after it a restart."""
        is_continued = self.number_before_skip is not None and 1 <= origin - self.number_before_skip <= 2
        return bool(self.sequences) and origin <= self.sequences[-1].last_frame_number and not is_continued


@dataclass(slots=True, eq=False)
class Burst:
    last_start_time: float
    sequence_counts: Counter[Port] = field(default_factory=Counter)
    has_restarted: bool = False
    common_count: int = 0  # Most ports have started this many sequences. Of equally common counts, it is the highest.
    # This is None until a port has started a sequence after another one.
    are_bunch_ids_increasing: bool | None = None

    def count_sequence(self, port: Port, increment: int) -> None:
        self.sequence_counts[port] += increment
        frequencies = Counter(self.sequence_counts.values())
        self.common_count = max(frequencies, key=lambda count: (frequencies[count], count))


@dataclass(slots=True, eq=False)
class Sequence:
    port: Port
    start: SegmentStarted
    ordinal: int  # This is the `sequence_count` of the port with this sequence.
    burst: Burst
    burst_index: int
    arrival_time: float
    activity_time: float
    last_frame_number: int
    has_restarted: bool  # The previous sequence of the port has reached this origin.
    is_doubtful: bool
    previous_frame_number: int | None  # The previous sequence of the port ended at this number.
    follows_end: bool  # The previous sequence of the port has had its end message.
    files: DetectorFiles
    unassigned_indexes: list[int] = field(default_factory=list)  # These are indexes of segments.
    frame_indexes: BitMap = field(default_factory=BitMap)  # The port has delivered these, counted from the origin.
    min_frame_number: int = 0
    last_bunch_id: int = 0
    acquisition: "Acquisition | None" = None
    successor: "Sequence | None" = None
    has_ended: bool = False
    is_tail_known: bool = False  # The end message has directly followed the last image.
    is_interrupted: bool = False

    @property
    def later_count(self) -> int:
        """The number of sequences that the port has started since this one."""
        return self.port.sequence_count - self.ordinal

    @property
    def is_running(self) -> bool:
        return not (self.has_ended or self.successor or self.is_interrupted)

    @property
    def is_over(self) -> bool:
        return self.has_ended or bool(self.successor and self.successor.acquisition)

    @property
    def is_long(self) -> bool:
        return self.last_frame_number - self.start.first_frame_number >= LEAD_FRAME_COUNT

    @property
    def is_numbering_continued(self) -> bool:
        """Whether the numbering is seen to continue into this sequence or, for the port's first one, out of it."""
        if self.ordinal > 1:
            return not self.has_restarted
        return self.successor is not None and not self.successor.has_restarted

    @property
    def is_identified(self) -> bool:
        """Whether the numbering has restarted, and the bunch ids identify the acquisition of this sequence."""
        return bool(self.burst.has_restarted and self.burst.are_bunch_ids_increasing and self.start.bunch_id)

    @property
    def may_repeat_numbers(self) -> bool:
        """Whether the next acquisition may have the same origin, so that only an unbroken stream separates the two."""
        return self.has_restarted or self.start.origin <= DEFAULT_FIRST_FRAME_NUMBER

    @property
    def first_awaited_number(self) -> int:
        """An earlier gateway or sequence may have had the numbers below this one, so their absence is no loss."""
        if self.follows_end:
            return self.start.origin
        first_number = self.start.first_frame_number
        return min(first_number, (self.previous_frame_number or first_number) + 1)

    @property
    def size(self) -> int:
        """The number of bytes in the raw pieces that the port has delivered."""
        return len(self.frame_indexes) * self.start.layout.piece_row_count * COLUMN_COUNT * RAW_DTYPE.itemsize

    def overlaps(self, other: "Sequence") -> bool:
        last_frame_number = min(self.last_frame_number, other.last_frame_number)
        has_common_number = max(self.start.origin, other.start.origin) <= last_frame_number
        return has_common_number and self.start.layout == other.start.layout

    def has_common_bunch_id(self, other: "Sequence") -> bool:
        return max(self.start.bunch_id, other.start.bunch_id) <= min(self.last_bunch_id, other.last_bunch_id)

    def record_bunch_id(self, bunch_id: int) -> None:
        if bunch_id < self.last_bunch_id:
            self.burst.are_bunch_ids_increasing = False
        self.last_bunch_id = bunch_id

    def has_same_index(self, other: "Sequence") -> bool:
        return self.burst is other.burst and self.burst_index == other.burst_index

    def is_continued_by(self, start: SegmentStarted) -> bool:
        own = self.start
        if self.last_frame_number + 1 < own.origin + (own.armed_count or 0) <= start.first_frame_number:
            return False  # The port would have skipped past the armed number.
        if self.may_repeat_numbers and _have_other_settings(own, start):
            return False
        return start.first_frame_number > self.last_frame_number and have_same_source(start, own)


@dataclass(slots=True, eq=False)
class Acquisition:
    number: int
    layout: Layout
    first_frame_number: int
    members: dict[Port, Sequence]
    open_time: float
    skipped_numbers: range = range(0)  # No port has delivered these numbers, which precede the acquisition.
    is_closed: bool = False

    @property
    def last_frame_number(self) -> int:
        return max(member.last_frame_number for member in self.members.values())

    def has_space_for(self, sequence: Sequence) -> bool:
        """Return whether the position of the port is free, or is held by the unended predecessor of `sequence`."""
        if own := self.members.get(sequence.port):
            is_successor = own.successor is sequence and not own.has_ended
            return is_successor and own.start.port_index == sequence.start.port_index and own.overlaps(sequence)
        return self.layout == sequence.start.layout and _has_free_position(sequence, list(self.members.values()))


class SequenceMatcher:
    """Calls `on_open` for each new acquisition, and then `on_assign` with the index of each segment."""

    def __init__(
        self,
        timeout: float,
        on_open: Callable[[Acquisition], None],
        on_assign: Callable[[Sequence, Acquisition, int], None],
    ) -> None:
        self._timeout, self._on_open, self._on_assign = timeout, on_open, on_assign
        self._ports: dict[str, Port] = {}
        self._burst = Burst(-timeout)
        self._numbers = itertools.count()
        self._acquisitions: list[Acquisition] = []  # The oldest acquisition is first.
        self.pending: list[Sequence] = []  # These sequences have no acquisition yet. The oldest one is first.
        # `match_sequences` groups them by their burst and their index in it.
        self._pending_by_index: defaultdict[tuple[Burst, int], list[Sequence]] = defaultdict(list)
        self._pending_by_bunch: dict[Sequence, list[Sequence]] = {}  # It also groups those with overlapping bunch ids.
        self.max_waiting_bytes = 0  # A reader can hold this many bytes of pending sequences, and still read.
        self.get_files: Callable[[], DetectorFiles] = DetectorFiles

    def add_event(self, endpoint: str, event: PortEvent, now: float) -> None:
        port = self._ports.setdefault(endpoint, Port(endpoint))
        if isinstance(event, SegmentStarted):
            last_number = port.sequences[-1].last_frame_number if port.sequences else event.first_frame_number
            self._add_segment(port, event, now)
            port.number_before_skip = last_number if event.first_frame_number > last_number + 2 else None
        elif port.sequences and not (latest := port.sequences[-1]).has_ended:
            match event:
                case SegmentAdvanced():
                    origin = latest.start.origin
                    latest.frame_indexes.add_range(
                        latest.last_frame_number - origin, event.last_frame_number - origin + 1
                    )
                    latest.last_frame_number = max(latest.last_frame_number, event.last_frame_number)
                    latest.record_bunch_id(event.last_bunch_id)
                    latest.activity_time, port.number_before_skip = now, None
                case PortEnded():
                    latest.has_ended, latest.is_tail_known, latest.activity_time = True, event.follows_image, now
                case ConnectionEnded():
                    latest.is_interrupted = True

    def remove_reader(self, endpoint: str) -> None:
        """The images of the reader are lost, but its sequences still show which frames existed."""
        for sequence in self.pending:
            if sequence.port.endpoint == endpoint:
                sequence.unassigned_indexes.clear()

    def close_acquisition(self, acquisition: Acquisition) -> None:
        acquisition.is_closed = True
        for other in [other for other in self._acquisitions if other.is_closed][:-MAX_CLOSED_COUNT]:
            self._acquisitions.remove(other)

    def list_awaited_ports(self, acquisition: Acquisition) -> list[int]:
        """Return the index of each port with a pending sequence that may yet join `acquisition`."""
        return [
            sequence.start.port_index
            for sequence in self.pending
            if any(map(sequence.overlaps, acquisition.members.values()))
            and acquisition.has_space_for(sequence)
            and not _is_of_other_acquisition(sequence, acquisition)
        ]

    def flush_sequences(self, now: float) -> None:
        """Give every pending sequence an acquisition, so that a stop reports its frames."""
        self.max_waiting_bytes = 0
        self.match_sequences(now + 3 * self._timeout)

    def match_sequences(self, now: float) -> None:
        self._pending_by_index.clear()
        self._pending_by_bunch = _group_by_bunch_ids(self.pending)
        for sequence in self.pending:
            self._pending_by_index[sequence.burst, sequence.burst_index].append(sequence)
        sizes: Counter[Port] = Counter()
        waiting_sequences = set()  # These are the newest ones that are within the limits.
        for sequence in reversed(self.pending[-MAX_WAITING_COUNT:]):
            sizes[sequence.port] += sequence.size
            if sizes[sequence.port] > self.max_waiting_bytes:
                break
            waiting_sequences.add(sequence)
        for sequence in list(self.pending):
            if sequence.acquisition is None:
                self._match_sequence(sequence, now, may_wait=sequence in waiting_sequences)

    def _add_segment(self, port: Port, start: SegmentStarted, now: float) -> None:
        latest, is_doubtful = port.sequences[-1] if port.sequences else None, False
        if (sequence := _find_continued_sequence(port, start)) and not self._is_unwitnessed(sequence, start):
            if not self._has_other_port_restarted(sequence) or (sequence.is_doubtful and not sequence.is_interrupted):
                if sequence is not latest:
                    (stray := port.sequences.pop()).has_ended = True
                    _uncount_sequence(stray)
                sequence.successor = None
                sequence.is_interrupted = sequence.has_ended = sequence.is_tail_known = False
                self._extend_sequence(sequence, start, now)
                return
            is_doubtful = sequence is latest and not sequence.is_interrupted
        has_restarted = port.has_restarted_at(start.origin)
        if not is_doubtful:
            if now - self._burst.last_start_time >= self._timeout:
                self._burst = Burst(now)
            self._burst.last_start_time = now
            self._burst.has_restarted |= has_restarted
            if latest and self._burst.are_bunch_ids_increasing is not False:
                self._burst.are_bunch_ids_increasing = start.bunch_id > latest.last_bunch_id
            self._burst.count_sequence(port, 1)
            port.sequence_count += 1
        sequence = Sequence(
            port,
            start,
            port.sequence_count,
            self._burst,
            self._burst.sequence_counts[port],
            arrival_time=now,
            activity_time=now,
            last_frame_number=start.first_frame_number,
            has_restarted=has_restarted,
            is_doubtful=is_doubtful,
            previous_frame_number=latest.last_frame_number if latest else None,
            follows_end=bool(latest and latest.has_ended),
            files=self.get_files(),
        )
        if latest:
            latest.successor = sequence
        port.sequences.append(sequence)
        self.pending.append(sequence)
        self._extend_sequence(sequence, start, now)

    def _extend_sequence(self, sequence: Sequence, start: SegmentStarted, now: float) -> None:
        sequence.last_frame_number, sequence.activity_time = start.first_frame_number, now
        sequence.record_bunch_id(start.bunch_id)
        sequence.frame_indexes.add(start.first_frame_number - start.origin)
        if sequence.acquisition:
            self._on_assign(sequence, sequence.acquisition, start.index)
        else:
            sequence.unassigned_indexes.append(start.index)

    def _list_witnesses(self, sequence: Sequence) -> list[Sequence]:
        """Return the sequences of other ports that are, or may be, of the same acquisition."""
        if sequence.acquisition:
            others = list(sequence.acquisition.members.values())
        else:
            others = [other for other in self.pending if other.has_same_index(sequence)]
        return [other for other in others if other.port is not sequence.port]

    def _has_other_port_restarted(self, sequence: Sequence) -> bool:
        successors = (other.successor for other in self._list_witnesses(sequence) if other.later_count)
        return any(successor and successor.has_restarted for successor in successors)

    def _is_unwitnessed(self, sequence: Sequence, start: SegmentStarted) -> bool:
        """Return whether an acquisition with the same numbers may have begun while no port was read."""
        others = self._list_witnesses(sequence)
        if sequence.is_interrupted:
            return sequence.may_repeat_numbers and not any(other.is_running for other in others)
        if not sequence.has_restarted:
            return False
        origin = sequence.start.origin
        unseen_indexes = BitMap(range(sequence.last_frame_number + 1 - origin, start.first_frame_number - origin))
        for other in others:
            unseen_indexes -= other.frame_indexes.shift(other.start.origin - origin)
        return len(unseen_indexes) >= MIN_OVERFLOW_FRAME_COUNT

    def _match_sequence(self, sequence: Sequence, now: float, may_wait: bool) -> None:
        is_final, burst = self._is_wait_over(sequence, now), sequence.burst
        is_burst_running = burst.has_restarted and now - burst.last_start_time < self._timeout
        if is_final and may_wait and is_burst_running and not sequence.is_doubtful:
            has_common_count = len(set(burst.sequence_counts.values())) == 1
            group = self._find_group(sequence, now)
            is_decided = has_common_count and len(group) == len(burst.sequence_counts)
            if not (is_decided or _has_every_port_reached(sequence, group)):
                return
        candidates = [each for each in self._acquisitions if self._accepts_sequence(each, sequence, now, is_final)]
        if len(candidates) == 1:
            self._join_acquisition(candidates[0], sequence)
            return
        group, port_count = self._find_group(sequence, now), sequence.start.layout.port_count
        if is_final or len(group) == port_count or (2 * len(group) > port_count and sequence.is_long):
            origin = min(member.start.origin for member in group)
            members = {member.port: member for member in group}
            new = Acquisition(next(self._numbers), sequence.start.layout, origin, members, now)
            self._acquisitions.append(new)
            new.skipped_numbers = self._find_skipped_numbers(new, now)
            self._on_open(new)
            for member in group:
                self._assign_sequence(new, member)

    def _find_skipped_numbers(self, acquisition: Acquisition, now: float) -> range:
        """A port that is still delivering an earlier acquisition may reach the armed number of that."""
        stop_number, members = acquisition.first_frame_number, acquisition.members.values()
        last_numbers = [each.previous_frame_number for each in members if each.previous_frame_number is not None]
        for sequence in (each for port in self._ports.values() for each in port.sequences):
            if last_numbers and sequence.start.origin < stop_number:
                last_numbers.append(sequence.last_frame_number)
                if sequence.is_running and now - sequence.activity_time < self._timeout:
                    last_numbers.append(sequence.start.origin + (sequence.start.armed_count or stop_number) - 1)
        return range(max(last_numbers, default=stop_number) + 1, stop_number)

    def _is_wait_over(self, sequence: Sequence, now: float) -> bool:
        waiting_time = now - sequence.arrival_time
        burst = self._burst if sequence.is_doubtful else sequence.burst
        needs_no_order = sequence.is_numbering_continued or sequence.is_identified
        is_decided = needs_no_order or now - burst.last_start_time >= self._timeout
        return waiting_time >= self._timeout * (1 if is_decided else 3)

    def _find_group(self, sequence: Sequence, now: float) -> list[Sequence]:
        group = [sequence]
        others = (
            self._pending_by_index[sequence.burst, sequence.burst_index] if sequence.has_restarted else self.pending
        )
        others = [*self._pending_by_bunch.get(sequence, ()), *others]
        others = [other for other in others if other.port is not sequence.port and other.acquisition is None]
        for member in group:  # The list grows, because a port that has missed frames may overlap only another member.
            for other in list(others):
                if self._are_together(member, other, now):
                    others.remove(other)
                    if _has_free_position(other, group):
                        group.append(other)
            if len(group) == sequence.start.layout.port_count:
                break
        return group

    def _are_together(self, first: Sequence, second: Sequence, now: float) -> bool:
        """Return whether two sequences of different ports are of one acquisition."""
        if first.start.layout != second.start.layout or first.is_doubtful or second.is_doubtful:
            return False
        if first.is_identified and second.is_identified:
            return first.has_common_bunch_id(second)
        if first.has_restarted or second.has_restarted:
            if _have_other_settings(first.start, second.start):
                return False
        else:
            if not first.overlaps(second):
                return False
            if first.is_numbering_continued or second.is_numbering_continued:
                return True
        burst, ports = first.burst, (first.port, second.port)
        if not first.has_same_index(second) or {burst.sequence_counts[port] for port in ports} != {burst.common_count}:
            return False
        if now - burst.last_start_time >= self._timeout:
            return True
        start_time = max(first.arrival_time, second.arrival_time)
        if now - start_time >= 2 * self._timeout:
            # The counts are equal by chance while one port has started an acquisition that the other is about to start.
            are_counts_stable = ports[0].sequences[-1].has_ended == ports[1].sequences[-1].has_ended
            return are_counts_stable and _are_nearest_in_time(first, second)
        are_simultaneous = min(first.activity_time, second.activity_time) >= start_time
        if burst.has_restarted:
            return are_simultaneous and all(each.is_running and each.is_long for each in (first, second))
        # Each is the first sequence of its port, and nothing suggests that the numbering restarts.
        are_level = first.is_running and second.is_running and first.last_frame_number == second.last_frame_number
        # A port that has missed an acquisition can end the next one before the others have started it.
        is_burst_quiet = now - burst.last_start_time >= DEFAULT_REORDER_TIMEOUT
        return are_simultaneous or are_level or (first.has_ended and second.has_ended and is_burst_quiet)

    def _accepts_sequence(self, acquisition: Acquisition, sequence: Sequence, now: float, is_final: bool) -> bool:
        if sequence.start.origin > acquisition.last_frame_number or not acquisition.has_space_for(sequence):
            return False
        is_member = sequence.port in acquisition.members
        others = [member for member in acquisition.members.values() if member.port is not sequence.port]
        if not is_member and self._is_too_late(sequence, acquisition):
            return False
        if sequence.is_doubtful:
            later_count = max((other.later_count for other in others), default=None)
            return is_final and is_member and sequence.later_count == later_count
        if not is_member and any(self._are_together(sequence, other, now) for other in others):
            return True
        # What remains is a port that has come into an acquisition which then kept running on all others.
        others = [other for other in others if other.has_ended or not other.is_interrupted]
        if not (is_final and others and not sequence.later_count and all(other.is_running for other in others)):
            return False
        has_run_since = any(other.activity_time > sequence.arrival_time + self._timeout / 2 for other in others)
        if own := acquisition.members.get(sequence.port):
            # The port has repeated a frame number, as it does for a packet that arrives out of order. Joining discards
            # the pieces up to the member's last number, so a sequence that starts at a skipped number stays separate.
            return has_run_since and sequence.start.first_frame_number - own.start.origin in own.frame_indexes
        # A sequence with the first frame is the backlog of a port that lags, and may be of an earlier acquisition.
        previous = sequence.port.sequences[0].acquisition
        is_next = acquisition.number == (previous.number + 1 if previous else 0)
        is_backlog = sequence.start.first_frame_number <= acquisition.first_frame_number
        if (is_backlog and not is_next) or sequence.burst is others[0].burst:
            return False
        awaits_trigger = sequence.is_running and sequence.last_frame_number == acquisition.last_frame_number
        return has_run_since or awaits_trigger

    def _is_too_late(self, sequence: Sequence, acquisition: Acquisition) -> bool:
        """The assemblers await a silent port for `timeout`, and need a part of that to learn of `sequence`."""
        members, arrival_time = acquisition.members.values(), sequence.arrival_time
        was_over = all(member.is_over and member.activity_time < arrival_time for member in members)
        return acquisition.is_closed or (was_over and arrival_time - acquisition.open_time > self._timeout * 3 / 4)

    def _join_acquisition(self, acquisition: Acquisition, sequence: Sequence) -> None:
        if own := acquisition.members.get(sequence.port):
            sequence.min_frame_number = max(own.min_frame_number, own.last_frame_number + 1)
            sequence.last_frame_number = max(sequence.last_frame_number, own.last_frame_number)
            _uncount_sequence(sequence)
            sequence.has_restarted, sequence.is_doubtful = own.has_restarted, False
            sequence.ordinal, sequence.burst, sequence.burst_index = own.ordinal, own.burst, own.burst_index
        acquisition.members[sequence.port] = sequence
        self._assign_sequence(acquisition, sequence)

    def _assign_sequence(self, acquisition: Acquisition, sequence: Sequence) -> None:
        self.pending.remove(sequence)
        sequence.acquisition = acquisition
        sequence.min_frame_number = max(sequence.min_frame_number, acquisition.first_frame_number)
        while sequence.unassigned_indexes:
            self._on_assign(sequence, acquisition, sequence.unassigned_indexes.pop(0))


def _find_continued_sequence(port: Port, start: SegmentStarted) -> Sequence | None:
    """A sequence of one image may lie between, so that a header with a wrong number costs no other image."""
    if not port.sequences:
        return None
    if (
        latest := port.sequences[-1]
    ).has_ended:  # The very next `frameIndex` shows that the end message was a stray one.
        is_open = not (latest.acquisition and latest.acquisition.is_closed)
        is_next = start.first_frame_number == latest.last_frame_number + 1
        return latest if is_open and is_next and latest.is_continued_by(start) else None
    previous, is_single = port.sequences[0], latest.last_frame_number == latest.start.first_frame_number
    continues_previous = is_single and not previous.has_ended and previous.is_continued_by(start)
    if latest.is_continued_by(start):
        return previous if continues_previous and start.first_frame_number == previous.last_frame_number + 1 else latest
    return previous if continues_previous else None


def _have_other_settings(first: SegmentStarted, second: SegmentStarted) -> bool:
    return len({first.armed_count, second.armed_count} - {None}) > 1 or first.parameters != second.parameters


def _are_nearest_in_time(first: Sequence, second: Sequence) -> bool:
    """Return whether the later of two sequences has started closer to the earlier one than to that one's successor."""
    earlier, later = sorted((first, second), key=lambda sequence: sequence.arrival_time)
    if earlier.successor is None:
        return True
    return later.arrival_time - earlier.arrival_time < earlier.successor.arrival_time - later.arrival_time


def _group_by_bunch_ids(sequences: list[Sequence]) -> dict[Sequence, list[Sequence]]:
    """Map each identified one of `sequences` to those with which overlapping ranges of bunch ids connect it."""
    groups: dict[Sequence, list[Sequence]] = {}
    group: list[Sequence] = []
    last_bunch_id = 0
    for sequence in sorted((each for each in sequences if each.is_identified), key=lambda each: each.start.bunch_id):
        group = groups[sequence] = group if sequence.start.bunch_id <= last_bunch_id else []
        group.append(sequence)
        last_bunch_id = max(last_bunch_id, sequence.last_bunch_id)
    return groups


def _has_every_port_reached(sequence: Sequence, group: list[Sequence]) -> bool:
    """Return whether the bunch ids prove that each port of the burst is in `group`, or has missed its acquisition."""
    absent_ports = sequence.burst.sequence_counts.keys() - {member.port for member in group}
    bunch_ids = (port.sequences[-1].start.bunch_id for port in absent_ports)
    return sequence.is_identified and all(bunch_id > sequence.last_bunch_id for bunch_id in bunch_ids)


def _is_of_other_acquisition(sequence: Sequence, acquisition: Acquisition) -> bool:
    """With restarted numbers, only a sequence with the index or bunch id of its members can join one that is over."""
    members = acquisition.members.values()
    if sequence.is_identified and any(map(sequence.has_common_bunch_id, members)):
        return False
    has_other_index = all(member.is_over and not member.has_same_index(sequence) for member in members)
    return sequence.has_restarted and not sequence.is_doubtful and has_other_index


def _uncount_sequence(sequence: Sequence) -> None:
    """Call for the latest sequence of a port, once it has proved to be no further acquisition."""
    if not sequence.is_doubtful:
        sequence.is_doubtful = True
        sequence.port.sequence_count -= 1
        sequence.burst.count_sequence(sequence.port, -1)


def _has_free_position(sequence: Sequence, members: list[Sequence]) -> bool:
    port, port_index = sequence.port, sequence.start.port_index
    return not any(member.port is port or member.start.port_index == port_index for member in members)
