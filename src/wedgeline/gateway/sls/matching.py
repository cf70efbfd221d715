"""Decides which segments of which ports are one acquisition. No I/O: the caller supplies the time.

No message names its acquisition. An end message can be lost or repeated, a port can miss any frames, and a user can set
`frameNumber` back between acquisitions. But `frameNumber - frameIndex`, the *origin*, is constant on one port within
one acquisition.

Rules:
- A *sequence* is the part of one acquisition that one port delivers. A segment continues a sequence if it has the same
  origin and higher frame numbers, no end message lies between them, and the frames that it skips hide no restart.
- If the numbering has continued on their ports, two sequences are of one acquisition exactly if their numbers overlap.
- If the numbering has restarted, overlap proves nothing. Two sequences then also need the same *depth*, which is the
  number of sequences that their ports have started since, at a time when neither port lags. A port is taken to lag by
  less than `timeout`, or for a long acquisition by less than `LEAD_FRAME_COUNT` frames and the pause before it.
- A sequence waits for those of the other ports, because the lowest origin is frame 0. It waits for `timeout`, or for
  twice that while an overlapping sequence is unproven. Most ports together wait for at most `LEAD_FRAME_COUNT` frames.
- A sequence that nothing matches is an acquisition of its own. So doubt separates pieces, and never joins them.
"""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from wedgeline.gateway.messages import ConnectionEnded
from wedgeline.gateway.sls.header import Layout
from wedgeline.gateway.sls.messages import PortEnded, PortEvent, SegmentAdvanced, SegmentStarted

LEAD_FRAME_COUNT = 64
MAX_CLOSED_COUNT = 64  # A late sequence of one of this many closed acquisitions is recognized, and discarded.
DEFAULT_FIRST_FRAME_NUMBER = 1  # A detector starts at this number, and users usually set it back to it.


@dataclass(slots=True, eq=False)
class Port:
    endpoint: str
    sequences: deque["Sequence"] = field(default_factory=lambda: deque(maxlen=2))  # The latest sequence is last.
    sequence_count: int = 0
    is_new_connection: bool = True  # The connection has delivered no image yet.
    may_have_missed_acquisition: bool = False  # Since its latest image, it has reconnected, or had an end without one.


@dataclass(slots=True, eq=False)
class Sequence:
    port: Port
    start: SegmentStarted
    ordinal: int
    arrival_time: float
    activity_time: float
    last_frame_number: int
    has_restarted: bool  # The port has had these frame numbers before.
    has_continued: bool  # The port has had only lower frame numbers in its previous sequence.
    is_on_new_connection: bool  # A PUB socket queues nothing for a new connection, so the sequence is not outdated.
    predecessor: "Sequence | None"  # It is None unless the port has certainly had no acquisition between the two.
    unassigned_indexes: list[int] = field(default_factory=list)  # These are indexes of segments.
    min_frame_number: int = 0
    acquisition: "Acquisition | None" = None
    successor: "Sequence | None" = None
    has_ended: bool = False
    is_tail_known: bool = False  # The end message has directly followed the last image.
    is_interrupted: bool = False

    @property
    def depth(self) -> int:
        return self.port.sequence_count - 1 - self.ordinal

    @property
    def is_running(self) -> bool:
        return not (self.has_ended or self.successor or self.is_interrupted)

    @property
    def is_over(self) -> bool:
        return self.has_ended or bool(self.successor and self.successor.acquisition)

    @property
    def is_long(self) -> bool:
        return self.last_frame_number - self.start.first_frame_number >= LEAD_FRAME_COUNT

    def overlaps(self, other: "Sequence") -> bool:
        origin = max(self.start.origin, other.start.origin)
        return self.start.layout == other.start.layout and origin <= min(
            self.last_frame_number, other.last_frame_number
        )


@dataclass(slots=True, eq=False)
class Acquisition:
    number: int
    layout: Layout
    first_frame_number: int
    members: dict[Port, Sequence]
    is_closed: bool = False

    @property
    def last_frame_number(self) -> int:
        return max(member.last_frame_number for member in self.members.values())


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
        self._numbers = itertools.count()
        self._acquisitions: list[Acquisition] = []  # The oldest acquisition is first.
        self.pending: list[Sequence] = []  # These sequences have no acquisition yet. The oldest one is first.

    def add_event(self, endpoint: str, event: PortEvent, now: float) -> None:
        port = self._ports.setdefault(endpoint, Port(endpoint))
        latest = port.sequences[-1] if port.sequences else None
        match event:
            case SegmentStarted():
                self._add_segment(port, event, now)
            case SegmentAdvanced() if latest:
                latest.last_frame_number, latest.activity_time = event.last_frame_number, now
            case PortEnded() if latest and not latest.has_ended:
                latest.has_ended, latest.is_tail_known, latest.activity_time = True, event.follows_image, now
            case PortEnded():
                port.may_have_missed_acquisition = True
            case ConnectionEnded():
                port.is_new_connection = port.may_have_missed_acquisition = True
                if latest:
                    latest.is_interrupted = True

    def remove_reader(self, endpoint: str, now: float) -> None:
        """The images of the reader are lost, but its sequences still show which frames existed."""
        self.add_event(endpoint, ConnectionEnded(), now)
        for sequence in self.pending:
            if sequence.port.endpoint == endpoint:
                sequence.unassigned_indexes.clear()

    def close_acquisition(self, acquisition: Acquisition) -> None:
        acquisition.is_closed = True
        for other in [other for other in self._acquisitions if other.is_closed][:-MAX_CLOSED_COUNT]:
            self._acquisitions.remove(other)
            for member in other.members.values():  # Otherwise each sequence would keep all earlier ones in memory.
                if member.successor:
                    member.successor.predecessor = None

    def match_sequences(self, now: float) -> None:
        for sequence in list(self.pending):
            if sequence.acquisition is None:
                self._match_sequence(sequence, now)

    def _add_segment(self, port: Port, start: SegmentStarted, now: float) -> None:
        # The previous sequence is a candidate too, so that one header with a wrong number costs no other image.
        for sequence in reversed(port.sequences):
            if sequence.has_ended:
                break
            if _is_continuation(sequence, start) and not self._may_hide_restart(sequence):
                if sequence is not port.sequences[-1]:
                    sequence.ordinal, port.sequence_count = port.sequence_count - 2, port.sequence_count - 1
                    port.sequences.pop().has_ended = True
                sequence.successor, sequence.is_interrupted = None, False
                self._extend_sequence(sequence, start, now)
                return
        previous = port.sequences[-1] if port.sequences else None
        has_continued = previous is not None and start.origin > previous.last_frame_number
        sequence = Sequence(
            port,
            start,
            port.sequence_count,
            arrival_time=now,
            activity_time=now,
            last_frame_number=start.first_frame_number,
            has_restarted=previous is not None and not has_continued,
            has_continued=has_continued,
            is_on_new_connection=port.is_new_connection,
            predecessor=None if port.may_have_missed_acquisition else previous,
        )
        if previous:
            previous.successor = sequence
        port.sequences.append(sequence)
        port.sequence_count += 1
        self.pending.append(sequence)
        self._extend_sequence(sequence, start, now)

    def _extend_sequence(self, sequence: Sequence, start: SegmentStarted, now: float) -> None:
        sequence.last_frame_number, sequence.activity_time = start.first_frame_number, now
        sequence.port.is_new_connection = sequence.port.may_have_missed_acquisition = False
        if sequence.acquisition:
            self._on_assign(sequence, sequence.acquisition, start.index)
        else:
            sequence.unassigned_indexes.append(start.index)

    def _may_hide_restart(self, sequence: Sequence) -> bool:
        """Return whether the port may have lost the end of `sequence`, and the start of one with the same numbers."""
        acquisition = sequence.acquisition
        others = list(acquisition.members.values()) if acquisition else list(filter(sequence.overlaps, self.pending))
        others = [other for other in others if other.port is not sequence.port]
        if any(other.successor and other.successor.has_restarted for other in others):
            return True
        is_unwitnessed = sequence.is_interrupted and all(other.is_interrupted for other in others)
        return (is_unwitnessed or bool(acquisition and acquisition.is_closed)) and may_repeat_numbers(sequence)

    def _match_sequence(self, sequence: Sequence, now: float) -> None:
        waiting_time = now - sequence.arrival_time
        others = [other for other in self.pending if other.port is not sequence.port and other.overlaps(sequence)]
        group = self._find_group(sequence, others, now, is_final=False)
        grouped_ports = {member.port for member in group}
        is_unproven = any(other.port not in grouped_ports for other in others)
        is_final = waiting_time >= self._timeout * (1 + is_unproven)
        candidates = [each for each in self._acquisitions if self._accepts_sequence(each, sequence, now, is_final)]
        if len(candidates) == 1:
            self._join_acquisition(candidates[0], sequence)
            return
        port_count = sequence.start.layout.port_count
        if is_final:
            group = self._find_group(sequence, others, now, is_final)
        if is_final or len(group) == port_count or (2 * len(group) > port_count and sequence.is_long):
            origin = min(member.start.origin for member in group)
            members = {member.port: member for member in group}
            self._acquisitions.append(new := Acquisition(next(self._numbers), sequence.start.layout, origin, members))
            self._on_open(new)
            for member in group:
                self._assign_sequence(new, member)

    def _find_group(self, sequence: Sequence, others: list[Sequence], now: float, is_final: bool) -> list[Sequence]:
        group = [sequence]
        for member in group:  # The list grows, because a port that missed frames may overlap only another member.
            for other in self.pending if member is not sequence else others:
                is_free = all(_are_distinct_ports(other, each) for each in group)
                if is_free and other.overlaps(member) and self._are_together(member, other, now, is_final):
                    group.append(other)
        return group

    def _accepts_sequence(self, acquisition: Acquisition, sequence: Sequence, now: float, is_final: bool) -> bool:
        own = acquisition.members.get(sequence.port)
        if own and (own.has_ended or own.successor is not sequence or not is_final):
            return False
        others = [member for member in acquisition.members.values() if member is not own]
        if acquisition.layout != sequence.start.layout or not all(_are_distinct_ports(sequence, o) for o in others):
            return False
        if own:
            # The port has repeated a frame while the others went on, or has skipped one while it lagged behind them.
            return any(
                other.overlaps(sequence)
                and other.depth == sequence.depth
                and (_is_continuation(own, sequence.start) if other.depth else _has_outlasted(other, sequence))
                for other in others
            )
        # Between slow triggers, the first frame of this port can be one that all others have missed.
        is_ahead = is_final and not sequence.has_restarted and all(other.is_running for other in others)
        return (is_ahead and sequence.start.origin > acquisition.last_frame_number) or any(
            other.overlaps(sequence) and self._are_together(sequence, other, now, is_final) for other in others
        )

    def _are_together(self, first: Sequence, second: Sequence, now: float, is_final: bool) -> bool:
        """Return whether two sequences of different ports, whose numbers overlap, are of one acquisition."""
        has_restarted = first.has_restarted or second.has_restarted
        if not has_restarted and (first.has_continued or second.has_continued):
            return True
        # Depths can be equal by chance while one port has started an acquisition that the other is about to start.
        is_same_phase = first.port.sequences[-1].has_ended == second.port.sequences[-1].has_ended
        if first.depth != second.depth or not (is_same_phase or is_final):
            return False
        if not has_restarted:  # Each is the first sequence of its port.
            return True
        earlier, later = sorted((first, second), key=lambda sequence: sequence.arrival_time)
        acquisitions = [each.predecessor and each.predecessor.acquisition for each in (first, second)]
        is_in_step = acquisitions[0] is not None and acquisitions[0] is acquisitions[1]
        if now - later.arrival_time < self._timeout:
            return is_in_step and all(each.is_running and each.is_long for each in (first, second))
        is_current = is_in_step or later.is_on_new_connection
        return later.arrival_time - earlier.arrival_time <= self._timeout or (
            is_current and _has_outlasted(earlier, later)
        )

    def _join_acquisition(self, acquisition: Acquisition, sequence: Sequence) -> None:
        if own := acquisition.members.get(sequence.port):
            sequence.min_frame_number = max(own.min_frame_number, own.last_frame_number + 1)
            sequence.last_frame_number = max(sequence.last_frame_number, own.last_frame_number)
        acquisition.members[sequence.port] = sequence
        self._assign_sequence(acquisition, sequence)

    def _assign_sequence(self, acquisition: Acquisition, sequence: Sequence) -> None:
        self.pending.remove(sequence)
        sequence.acquisition = acquisition
        sequence.min_frame_number = max(sequence.min_frame_number, acquisition.first_frame_number)
        while sequence.unassigned_indexes:
            self._on_assign(sequence, acquisition, sequence.unassigned_indexes.pop(0))


def may_repeat_numbers(sequence: Sequence) -> bool:
    """Return whether the next acquisition may have the same origin, so that only a continuous stream separates them."""
    return sequence.has_restarted or sequence.start.origin <= DEFAULT_FIRST_FRAME_NUMBER


def _is_continuation(sequence: Sequence, start: SegmentStarted) -> bool:
    first = sequence.start
    return start.first_frame_number > sequence.last_frame_number and (
        (start.origin, start.layout, start.port_index, start.file_index)
        == (first.origin, first.layout, first.port_index, first.file_index)
    )


def _are_distinct_ports(first: Sequence, second: Sequence) -> bool:
    return first.port is not second.port and first.start.port_index != second.start.port_index


def _has_outlasted(sequence: Sequence, later: Sequence) -> bool:
    """Return whether `sequence` is still running, and has delivered an image since `later` began."""
    return sequence.is_running and sequence.activity_time > later.arrival_time
