"""Decides which sequences of which ports are one acquisition. No I/O: the caller supplies the time.

`sequences.py` defines the terms, and journal/decisions/jungfrau-matching.md has the reasons.

Rules:
- Sequences are joined by their frame numbers, in the order of each port: only a port's oldest pending sequence is
  matched, with the oldest acquisition that lacks the port and does not precede the port's previous one.
- Once the numbering has restarted, names that conflict veto a join. Names that repeat prove nothing, so `repeats.py`
  pauses those runs. While the numbering continues, names that conflict are joined, and pause the run.
- Arrival time never joins. It decides when to stop waiting: a sequence waits for those of the other ports, because the
  lowest origin is frame 0, for `timeout`, or for `LEAD_FRAME_COUNT` frames if most ports are with it.
- A segment continues its port's sequence if it has the same origin and a higher number. But if the numbers can repeat,
  a skip can hide an end and a start. The timestamps must then explain the delay, or another port must still be
  delivering the acquisition. Otherwise the segment starts a new sequence.
- The images of a segment wait while `repeats.py` cannot tell whether their run must be paused first.
- A sequence goes to a side run if its acquisition is closed, if it has the position of another port, or if it is short
  and has numbers that the other ports or its own next header contradict.
- Any other sequence that nothing matches is an acquisition of its own.
"""

import itertools
from collections.abc import Callable, Iterable

from wedgeline.gateway.attachments import AttachmentReads
from wedgeline.gateway.messages import ConnectionEnded
from wedgeline.gateway.sls.counters import check_absent_port, record_next_sequence
from wedgeline.gateway.sls.detector_files import DetectorFiles
from wedgeline.gateway.sls.lag import TICKS_PER_SECOND
from wedgeline.gateway.sls.messages import LATE_REASON, PortEnded, PortEvent, SegmentAdvanced, SegmentStarted
from wedgeline.gateway.sls.outliers import have_same_source
from wedgeline.gateway.sls.repeats import AcquisitionHistory, awaits_restart
from wedgeline.gateway.sls.sequences import (
    LEAD_FRAME_COUNT,
    Acquisition,
    Break,
    Port,
    Sequence,
    UnassignedSegment,
    have_other_armed_counts,
)

MAX_WRONG_HEADER_COUNT = 2  # After a jump, more consecutive headers than this are believed without another port.
POSITION_REASON = "its header has the position of another port"
NUMBER_REASON = "its header has a frameNumber that does not fit its port's other headers, and that no other port has"


class SequenceMatcher:
    """Calls `on_open` for each new acquisition, and `on_assign` with the index of each segment that it has decided."""

    def __init__(
        self,
        timeout: float,
        silence_timeout: float,
        on_open: Callable[[Acquisition], None],
        on_assign: Callable[[Sequence, int], None],
    ) -> None:
        self._timeout, self._silence_timeout = timeout, silence_timeout
        self._on_open, self._on_assign = on_open, on_assign
        self._ports: dict[str, Port] = {}
        self._numbers = itertools.count()
        self._open_acquisitions: list[Acquisition] = []  # The oldest acquisition is first.
        self._deferred: list[Sequence] = []  # These have an acquisition, and segments that await `repeats.py`.
        self._history = AcquisitionHistory(timeout, silence_timeout)
        self._now = 0.0
        self._is_flushing = False
        # A run gets the files as they are when its first piece arrives.
        self.get_files: Callable[[], DetectorFiles] = DetectorFiles
        self.read_attachments: Callable[[], AttachmentReads] = dict

    @property
    def pending(self) -> list[Sequence]:
        return [sequence for port in self._ports.values() for sequence in port.pending]

    def add_event(self, endpoint: str, event: PortEvent, now: float) -> None:
        port = self._ports.get(endpoint) or self._ports.setdefault(endpoint, Port(endpoint))
        port.is_connected = not isinstance(event, ConnectionEnded)
        match event:
            case SegmentStarted():
                self._add_segment(port, event, now)
            case SegmentAdvanced() if current := port.current:
                first_index = current.last_frame_number - current.start.origin
                current.frame_indexes.add_range(first_index, event.last_frame_number - current.start.origin + 1)
                current.last_frame_number, current.activity_time = event.last_frame_number, now
                current.last_timestamp, current.last_bunch_id = event.last_timestamp, event.last_bunch_id
            case PortEnded():
                for sequence in (port.current, port.latest):
                    if sequence and not sequence.has_ended:
                        sequence.has_ended, sequence.activity_time = True, now
                        sequence.is_tail_known = event.follows_image and sequence is port.current
            case ConnectionEnded() if port.latest:
                port.latest.is_interrupted = True

    def remove_reader(self, endpoint: str) -> None:
        """The images of the reader are lost, but its sequences still show which frames existed."""
        port = self._ports[endpoint]
        for sequence in (*port.pending, *(each for each in self._deferred if each.port is port)):
            sequence.unassigned_segments.clear()

    def close_acquisition(self, acquisition: Acquisition) -> None:
        acquisition.is_closed = True
        self._open_acquisitions.remove(acquisition)
        self._history.record_close(acquisition)
        for port in self._ports.values():
            if port not in acquisition.members:
                check_absent_port(port, acquisition, self._timeout)

    def list_awaited_ports(self, acquisition: Acquisition) -> list[int]:
        """Return the index of each port with a pending sequence that may yet join `acquisition`."""
        indexes = []
        for port in self._ports.values():
            if member := acquisition.members.get(port):
                head = port.pending[0] if port.pending else None
                has_break = head is not None and head.unexplained_break and head.predecessor is member
                sequences = [member] if has_break or member.unassigned_segments else []
            else:
                members = acquisition.members.values()
                sequences = [each for each in port.pending if any(self._may_join(each, other) for other in members)]
            indexes += [sequence.start.port_index for sequence in sequences[:1]]
        return indexes

    def flush_sequences(self, now: float) -> None:
        """Decide every pending sequence, so that a stop reports its frames."""
        self._is_flushing = True
        self.match_sequences(now)

    def match_sequences(self, now: float) -> None:
        self._now = now
        self._assign_deferred_segments()
        while any(map(self._resolve_break, self._list_heads())) or any(map(self._match_sequence, self._list_heads())):
            pass

    def _list_heads(self) -> list[Sequence]:
        """Return the oldest pending sequence of each port, in the order of their arrival."""
        heads = [port.pending[0] for port in self._ports.values() if port.pending]
        return sorted(heads, key=lambda sequence: sequence.arrival_time)

    def _is_due(self, sequence: Sequence) -> bool:
        return self._is_flushing or self._now - sequence.arrival_time >= self._timeout

    def _has_restarted_recently(self, sequence: Sequence) -> bool:
        return sequence.has_restarted or sequence.arrival_time - sequence.port.restart_time < self._silence_timeout

    def _add_segment(self, port: Port, start: SegmentStarted, now: float) -> None:
        current = port.current
        if current and current is not port.latest and _is_extended_by(current, start):
            self._extend_sequence(current, start, now)
            return
        if (latest := port.latest) and _is_stray(latest, start):
            self._remove_sequence(latest, NUMBER_REASON)
        unexplained_break = None
        if (latest := port.latest) and self._may_continue(latest, start):
            unexplained_break = self._find_break(latest, start, now)
            if unexplained_break is None:
                latest.has_ended = latest.is_tail_known = latest.is_interrupted = False
                self._extend_sequence(latest, start, now)
                return
        port.sequence_count += 1
        files = self.get_files(), self._get_attachment_reads(port, start)
        sequence = Sequence(port, start, port.sequence_count, now, *files, unexplained_break)
        if latest:
            sequence.set_predecessor(latest)
        port.latest = sequence
        port.pending.append(sequence)
        self._extend_sequence(sequence, start, now)
        _record_restart(sequence)
        self._history.record_sequence(sequence)

    def _get_attachment_reads(self, port: Port, start: SegmentStarted) -> AttachmentReads:
        """The ports of one acquisition share the reads of the first one, so that each file is read once."""
        for other in (each.pending[-1] for each in self._ports.values() if each.pending and each is not port):
            is_unused = port.latest is None or port.latest.attachment_reads is not other.attachment_reads
            if is_unused and (other.start.origin, other.start.parameters) == (start.origin, start.parameters):
                return other.attachment_reads
        return self.read_attachments()

    def _may_continue(self, sequence: Sequence, start: SegmentStarted) -> bool:
        """Return whether `start` can be of the acquisition of `sequence`, which is the latest one of its port."""
        if not have_same_source(sequence.start, start) or start.first_frame_number == start.origin:
            return False
        if start.follows(sequence.last_frame_number) and not sequence.has_ended:
            return True
        if sequence.has_ended and not start.follows(sequence.last_frame_number):  # Otherwise the end may be a stray.
            return False
        if not (sequence.may_repeat_numbers or self._has_restarted_recently(sequence)):
            return True
        is_changed = start.parameters != sequence.last_parameters or have_other_armed_counts(sequence.start, start)
        # A lower number starts an acquisition, unless it returns to the numbers that wrong headers have jumped over.
        index, indexes = start.first_frame_number - start.origin, sequence.frame_indexes
        is_in_hole = indexes.min() < index and not indexes.range_cardinality(index, index + LEAD_FRAME_COUNT // 2)
        return not is_changed and (start.first_frame_number > sequence.last_frame_number or is_in_hole)

    def _find_break(self, sequence: Sequence, start: SegmentStarted, now: float) -> Break | None:
        """Return None if `start`, which may continue `sequence`, needs no evidence of other ports."""
        skipped_count = start.first_frame_number - sequence.last_frame_number - 1
        if start.follows(sequence.last_frame_number) and not sequence.has_ended:
            return None
        if skipped_count < 0:
            return Break.BOUNDARY
        if sequence.may_repeat_numbers or self._has_restarted_recently(sequence):
            elapsed_seconds = (start.timestamp - sequence.last_timestamp) / TICKS_PER_SECOND
            is_explained = elapsed_seconds >= 0 and now - sequence.activity_time - elapsed_seconds <= self._timeout / 2
            is_closed = sequence.acquisition is not None and sequence.acquisition.is_closed
            if not is_explained or is_closed or sequence.has_ended or _has_later_bunch_id(sequence, start):
                return Break.BOUNDARY
        return Break.JUMP if skipped_count > LEAD_FRAME_COUNT and start.layout.port_count > 1 else None

    def _extend_sequence(self, sequence: Sequence, start: SegmentStarted, now: float) -> None:
        may_follow_loss = not (sequence.frame_indexes and start.follows(sequence.last_frame_number))
        sequence.unassigned_segments.append(UnassignedSegment(start, now, may_follow_loss))
        sequence.last_frame_number, sequence.activity_time = start.first_frame_number, now
        sequence.last_timestamp, sequence.last_bunch_id = start.timestamp, start.bunch_id
        sequence.last_parameters, sequence.port.current = start.parameters, sequence
        sequence.frame_indexes.add(start.first_frame_number - start.origin)
        self._assign_segments(sequence)

    def _assign_deferred_segments(self) -> None:
        sequences, self._deferred = self._deferred, []
        for sequence in sequences:
            self._assign_segments(sequence)

    def _assign_segments(self, sequence: Sequence) -> None:
        segments, acquisition = sequence.unassigned_segments, sequence.acquisition
        if segments and acquisition:
            self._history.mark_if_ambiguous(sequence, acquisition)
        # A reader gets its acquisitions in their order.
        may_wait = sequence.port.acquisition is acquisition and not self._is_flushing
        while segments and (acquisition or sequence.side_reason):
            if (
                acquisition
                and may_wait
                and awaits_restart(segments[0], sequence, acquisition, self._timeout, self._now)
            ):
                self._deferred += [] if sequence in self._deferred else [sequence]
                return
            self._on_assign(sequence, segments.pop(0).start.index)

    def _resolve_break(self, sequence: Sequence) -> bool:
        """Return whether the other ports have decided if `sequence` is the rest of its predecessor."""
        if sequence.unexplained_break is None or (predecessor := sequence.predecessor) is None:
            return False
        others, first_number = _list_other_members(predecessor), sequence.start.first_frame_number
        if sequence.unexplained_break is Break.JUMP:
            peers = [*others, *(each for other in others for each in other.port.pending if each.unexplained_break)]
            is_reached = any(other.last_frame_number + LEAD_FRAME_COUNT >= first_number for other in peers)
            if is_reached or len(sequence.frame_indexes) > MAX_WRONG_HEADER_COUNT:
                self._merge_sequence(sequence, predecessor)
            elif not self._is_due(sequence):
                return False
            elif any(other.is_tail_known for other in others):
                self._remove_sequence(sequence, NUMBER_REASON)
            else:
                self._merge_sequence(sequence, predecessor)
            return True
        has_restarted = any(other.precedes_restart for other in others)
        is_witnessed = any(
            other.activity_time >= sequence.arrival_time - self._timeout / 2
            and (other.last_frame_number >= first_number or not (other.has_ended or other.port.pending))
            for other in others
        )
        if is_witnessed and not has_restarted and not _has_later_bunch_id(predecessor, sequence.start):
            self._merge_sequence(sequence, predecessor)
            return True
        # If every other port has a break or a later sequence too, none of them will witness this one.
        has_no_witness = all(other.port.pending for other in others) and (sequence.is_long or not others)
        if has_restarted or has_no_witness or self._is_due(sequence):
            sequence.unexplained_break = None
            _record_restart(sequence)
        return sequence.unexplained_break is None

    def _merge_sequence(self, sequence: Sequence, predecessor: Sequence) -> None:
        predecessor.frame_indexes |= sequence.frame_indexes
        predecessor.unassigned_segments += sequence.unassigned_segments
        predecessor.last_frame_number, predecessor.activity_time = sequence.last_frame_number, sequence.activity_time
        predecessor.last_timestamp, predecessor.last_bunch_id = sequence.last_timestamp, sequence.last_bunch_id
        predecessor.last_parameters, predecessor.is_interrupted = sequence.last_parameters, sequence.is_interrupted
        predecessor.has_ended, predecessor.is_tail_known = sequence.has_ended, sequence.is_tail_known
        if sequence.port.current is sequence:
            sequence.port.current = predecessor
        _unlink_sequence(sequence)
        self._assign_segments(predecessor)

    def _remove_sequence(self, sequence: Sequence, side_reason: str) -> None:
        """The headers of `sequence` are wrong, so its port continues as if it had not delivered them."""
        if (predecessor := sequence.predecessor) and sequence.has_ended and not predecessor.has_ended:
            predecessor.has_ended = True
        sequence.side_reason = side_reason
        _unlink_sequence(sequence)
        self._assign_segments(sequence)

    def _match_sequence(self, sequence: Sequence) -> bool:
        """Return whether `sequence` has been decided."""
        if sequence.unexplained_break:
            return False
        is_due = self._is_due(sequence)
        if self._is_misplaced(sequence):
            if is_due:
                self._remove_sequence(sequence, POSITION_REASON)
            return is_due
        waiting_ones = self._list_waiting_acquisitions(sequence)
        if acquisition := self._find_interrupted_acquisition(sequence) or self._find_acquisition(
            sequence, waiting_ones
        ):
            self._settle_sequence(sequence, acquisition)
            return True
        group, port_count = self._find_group(sequence), sequence.start.layout.port_count
        is_majority = 2 * len(group) > port_count
        if not (is_due or (is_majority and sequence.is_long) or len(group) + self._count_past(group) >= port_count):
            return False
        if (acquisition := self._find_missed_acquisition(sequence)) and (
            not is_majority or _is_rest_of(group, acquisition)
        ):
            sequence.side_reason = (
                LATE_REASON if acquisition.is_closed or sequence.port in acquisition.members else None
            )
            self._settle_sequence(sequence, acquisition)
        else:
            self._open_acquisition(group)
        return True

    def _is_misplaced(self, sequence: Sequence) -> bool:
        """Return whether another port has the position of `sequence`, with at least as much evidence.

        That is the position of its previous sequence, and then a second header that agrees with the first one.
        """

        def rank_evidence(each: Sequence) -> tuple[bool, bool]:
            return each.has_same_position, len(each.frame_indexes) > 1

        has_moved = sequence.predecessor is not None and not sequence.has_same_position
        others = (port.current for port in self._ports.values() if port.is_connected and port is not sequence.port)
        return any(
            other.has_position_of(sequence)
            and rank_evidence(other) >= rank_evidence(sequence)
            and (has_moved or other.overlaps(sequence))
            for other in filter(None, others)
        )

    def _may_join(self, first: Sequence, second: Sequence) -> bool:
        """Return whether two sequences of different ports may be of one acquisition."""
        if not first.overlaps(second):
            return False
        has_restarted = any(self._has_restarted_recently(each) for each in (first, second))
        return not (has_restarted and first.conflicts_with(second))

    def _are_joined(self, sequence: Sequence, other: Sequence) -> bool:
        """Names that conflict at the start of a gateway wait, because the numbering may be about to restart."""
        if not self._may_join(sequence, other):
            return False
        is_continued = sequence.is_numbering_continued or other.is_numbering_continued
        return is_continued or self._is_due(sequence) or not sequence.conflicts_with(other)

    def _find_interrupted_acquisition(self, sequence: Sequence) -> Acquisition | None:
        """Return the port's previous acquisition if other ports still deliver it, with the numbers of `sequence`.

        The port has a new origin if only its own slsReceiver was started again.
        """
        predecessor = sequence.predecessor
        if predecessor is None or sequence.has_restarted or not sequence.has_same_position:
            return None
        is_running = any(
            other.last_frame_number >= sequence.start.first_frame_number
            and other.activity_time >= sequence.arrival_time - self._timeout / 2
            and not (other.is_over or other.port.pending)
            for other in _list_other_members(predecessor)
        )
        is_changed = predecessor.may_repeat_numbers and sequence.start.parameters != predecessor.last_parameters
        return predecessor.acquisition if is_running and not is_changed else None

    def _list_waiting_acquisitions(self, sequence: Sequence) -> list[Acquisition]:
        """Return the acquisitions whose frames may still have awaited the port when `sequence` arrived."""
        deadline = sequence.arrival_time - self._timeout
        lacking = (each for each in self._open_acquisitions if sequence.port not in each.members)
        return [each for each in lacking if max(each.open_time, each.activity_time) > deadline]

    def _find_acquisition(self, sequence: Sequence, acquisitions: Iterable[Acquisition]) -> Acquisition | None:
        port = sequence.port
        for acquisition in acquisitions:
            members = acquisition.members.values()
            if (
                port not in acquisition.members
                and any(self._are_joined(sequence, member) for member in members)
                and not any(map(sequence.has_position_of, members))
                and not (
                    port.acquisition and (acquisition is port.acquisition or acquisition.precedes(port.acquisition))
                )
            ):
                return acquisition
        return None

    def _find_missed_acquisition(self, sequence: Sequence) -> Acquisition | None:
        """Return the acquisition whose frames have stopped waiting for the pieces of `sequence`."""
        predecessor = sequence.predecessor
        if predecessor and _list_other_members(predecessor) and self._may_continue(predecessor, sequence.start):
            return predecessor.acquisition
        return self._find_acquisition(sequence, self._history.list_recent(self._now))

    def _find_group(self, sequence: Sequence) -> list[Sequence]:
        group, positions = [sequence], {sequence.start.port_index}
        others = [other for other in self._list_heads() if other is not sequence and not other.unexplained_break]
        for member in group:  # The list grows, because a port that has missed frames may overlap only another member.
            for other in [other for other in others if self._are_joined(member, other)]:
                others.remove(other)
                is_free = other.start.port_index not in positions and not self._is_misplaced(other)
                if is_free and not self._find_acquisition(other, self._list_waiting_acquisitions(other)):
                    group.append(other)
                    positions.add(other.start.port_index)
        return group

    def _count_past(self, group: list[Sequence]) -> int:
        """Return how many other ports have begun with the acquisition that follows that of `group`."""
        if len(pending := group[0].port.pending) < 2 or pending[1].unexplained_break:
            return 0
        heads = (head for head in self._list_heads() if head not in group and not head.unexplained_break)
        return sum(
            self._are_joined(head, pending[1])
            and not self._may_join(head, group[0])
            # A head with a lower origin may yet reach the numbers of `group`.
            and (head.start.origin >= group[0].start.origin or head.conflicts_with(group[0]))
            for head in heads
        )

    def _open_acquisition(self, group: list[Sequence]) -> None:
        restart_count = self._history.restart_count + any(member.has_restarted for member in group)
        origin, members = min(member.start.origin for member in group), {member.port: member for member in group}
        new = Acquisition(next(self._numbers), group[0].start.layout, origin, members, self._now, restart_count)
        new.skipped_numbers = self._find_skipped_numbers(new)
        new.is_fragment = self._count_simultaneous_ports(group) > len(group)
        self._open_acquisitions.append(new)
        self._history.add_acquisition(new)
        self._on_open(new)
        for member in group:
            self._settle_sequence(member, new)

    def _count_simultaneous_ports(self, group: list[Sequence]) -> int:
        """Return how many other ports have begun a sequence at about the same time as `group`."""
        other_ports = set(self._ports.values()).difference(member.port for member in group)
        return sum(
            any(
                each is not None and abs(each.arrival_time - group[0].arrival_time) < self._timeout / 4
                for each in (
                    port.latest,
                    *port.pending,
                    port.acquisition.members.get(port) if port.acquisition else None,
                )
            )
            for port in other_ports
        )

    def _settle_sequence(self, sequence: Sequence, acquisition: Acquisition) -> None:
        if predecessor := sequence.predecessor:
            predecessor.next_origin, sequence.predecessor = sequence.start.origin, None
            predecessor.attachment_reads, predecessor.next_arrival_time = {}, sequence.arrival_time
        sequence.files = DetectorFiles()  # The history would otherwise keep hundreds of calibrations in memory.
        sequence.port.pending.remove(sequence)
        record_next_sequence(sequence.port)
        previous_acquisition, sequence.port.acquisition = sequence.port.acquisition, acquisition
        if not sequence.side_reason:
            sequence.acquisition, acquisition.members[sequence.port] = acquisition, sequence
            if any(map(sequence.names_other_acquisition, _list_other_members(sequence))):
                acquisition.doubts.record_conflict()
                if previous_acquisition and previous_acquisition.has_unexplained_parameters:
                    previous_acquisition.doubts.record_conflict()
        self._assign_deferred_segments()
        self._assign_segments(sequence)

    def _find_skipped_numbers(self, acquisition: Acquisition) -> range:
        """A port that is still delivering an earlier acquisition may reach the armed number of that."""
        stop_number, members = acquisition.first_frame_number, acquisition.members.values()
        last_numbers = {each.previous_frame_number for each in members if each.previous_frame_number is not None}
        if not last_numbers:
            return range(0)
        # If the modules have stopped at different numbers, the vendor's `stop` sets all to the highest next one plus 1.
        realigned_count = int(len(last_numbers) > 1)
        others = [*self.pending, *filter(None, (port.latest for port in self._ports.values()))]
        for earlier in self._history.list_latest(acquisition.restart_count):
            others += earlier.members.values()
        for sequence in (each for each in others if each.start.origin < stop_number):
            last_numbers.add(sequence.last_frame_number)
            is_running = not (sequence.is_over or sequence.is_interrupted) and sequence is sequence.port.latest
            if is_running and self._now - sequence.activity_time < self._timeout:
                last_numbers.add(sequence.start.origin + (sequence.start.armed_count or stop_number) - 1)
        numbers = range(max(last_numbers) + 1, stop_number)
        return numbers if numbers.stop - numbers.start > realigned_count else range(0)


def _is_extended_by(sequence: Sequence, start: SegmentStarted) -> bool:
    is_higher = start.first_frame_number > sequence.last_frame_number
    return is_higher and not sequence.has_ended and have_same_source(sequence.start, start)


def _is_rest_of(group: list[Sequence], acquisition: Acquisition) -> bool:
    """Return whether `group`, although it has most ports, is the late part of `acquisition` and no new one."""
    has_same_origin = min(member.start.origin for member in group) == acquisition.first_frame_number
    is_absent = not any(member.port in acquisition.members for member in group)
    return has_same_origin and is_absent and not acquisition.doubts.is_repeated


def _is_stray(sequence: Sequence, start: SegmentStarted) -> bool:
    """Return whether `start` continues the stream from before `sequence`, which is pending and has a few images."""
    predecessor = sequence.predecessor
    if predecessor is None or sequence.is_long or sequence.has_ended or _is_extended_by(sequence, start):
        return False
    return _is_extended_by(predecessor, start)


def _list_other_members(sequence: Sequence) -> list[Sequence]:
    members = sequence.acquisition.members.values() if sequence.acquisition else ()
    return [member for member in members if member is not sequence]


def _has_later_bunch_id(sequence: Sequence, start: SegmentStarted) -> bool:
    """Return whether the other ports had the number of `start`, and have ended, before its bunch id."""
    return any(
        other.has_ended
        and other.last_frame_number >= start.first_frame_number
        and 0 < other.last_bunch_id < start.bunch_id
        for other in _list_other_members(sequence)
    )


def _record_restart(sequence: Sequence) -> None:
    if sequence.predecessor and sequence.has_restarted and not sequence.unexplained_break:
        sequence.predecessor.precedes_restart, sequence.port.restart_time = True, sequence.arrival_time


def _unlink_sequence(sequence: Sequence) -> None:
    """Remove a pending sequence from the order of its port."""
    port, predecessor = sequence.port, sequence.predecessor
    port.pending.remove(sequence)
    sequence.predecessor = None
    if predecessor:
        predecessor.precedes_restart = False
    if port.latest is sequence:
        port.latest = predecessor
    for later in port.pending:
        if later.predecessor is sequence:
            later.predecessor = None
            if predecessor:
                later.set_predecessor(predecessor)
                _record_restart(later)
            if sequence.side_reason:
                later.unexplained_break = None
