"""What the leader knows of each port's stream, and what the headers of two streams say about each other. No I/O.

No message names its acquisition. An end message can be lost or repeated, a port can miss any frames, and a user can set
`frameNumber` back. But `frameNumber - frameIndex`, the *origin*, is constant on one port within one acquisition.

A *sequence* is the part of one acquisition that one port delivers. Its *name* is what its headers say about that
acquisition: the frame numbers, the bunch ids, the `rx_jsonpara` values and the armed count.
"""

import enum
import math
from collections import deque
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from pyroaring import BitMap

from wedgeline.gateway.attachments import AttachmentReads
from wedgeline.gateway.sls.detector_files import DetectorFiles
from wedgeline.gateway.sls.doubts import Doubts
from wedgeline.gateway.sls.header import Layout
from wedgeline.gateway.sls.messages import SegmentStarted

# This many consecutive headers are no accident. A reader's queue has space for at least twice as many images.
LEAD_FRAME_COUNT = 64
MAX_TRAILED_COUNT = 4096
DEFAULT_FIRST_FRAME_NUMBER = 1  # A detector starts at this number, and users usually set it back to it.


class Break(enum.Enum):
    """Why a sequence that may be the rest of its predecessor awaits the evidence of other ports."""

    BOUNDARY = enum.auto()  # The numbers can repeat, and the port may have lost an end and a start.
    JUMP = enum.auto()  # The numbers skip far ahead, so the headers may be wrong.


class UnassignedSegment(NamedTuple):
    start: SegmentStarted
    arrival_time: float
    may_follow_loss: bool  # Messages of its port may be lost directly before it.


@dataclass(slots=True, eq=False)
class Port:
    endpoint: str
    latest: "Sequence | None" = None  # This is the latest sequence whose headers have not proved wrong.
    current: "Sequence | None" = None  # The latest segment belongs to this sequence.
    pending: deque["Sequence"] = field(default_factory=deque)  # These have no acquisition yet. The oldest is first.
    acquisition: "Acquisition | None" = None  # The latest sequence that has one was of this acquisition.
    sequence_count: int = 0
    restart_time: float = -math.inf  # The numbering last restarted at this time.
    is_connected: bool = True
    # These are of the acquisitions before `acquisition` since the port first trailed. See `counters.py`.
    trailed_doubts: deque[Doubts] = field(default_factory=lambda: deque(maxlen=MAX_TRAILED_COUNT))
    aligned_count: int = 0  # The port was aligned in this many acquisitions directly before `acquisition`.
    # It increases when the port trails, and decreases, to at least 0, when it begins with another module instead.
    net_trailing_count: int = 0


@dataclass(slots=True, eq=False)
class Sequence:
    port: Port
    start: SegmentStarted
    ordinal: int  # It increases with each sequence of the port.
    arrival_time: float
    files: DetectorFiles
    attachment_reads: AttachmentReads
    unexplained_break: Break | None = None
    # The next seven fields follow from the previous sequence of the port. Only a pending one refers to that.
    predecessor: "Sequence | None" = None
    previous_frame_number: int | None = None
    interval: float = 0.0  # The previous sequence has arrived this many seconds earlier.
    follows_end: bool = False
    has_restarted: bool = False  # The previous sequence has reached this origin.
    has_same_position: bool = False
    changed_keys: frozenset[str] = frozenset()  # These `rx_jsonpara` values differ from those of the previous one.
    # The next five fields describe the latest image.
    activity_time: float = 0.0
    last_frame_number: int = 0
    last_timestamp: int = 0
    last_bunch_id: int = 0
    last_parameters: dict[str, Any] = field(default_factory=dict)
    frame_indexes: BitMap = field(default_factory=BitMap)  # The port has delivered these, counted from the origin.
    unassigned_segments: list[UnassignedSegment] = field(default_factory=list)
    acquisition: "Acquisition | None" = None
    side_reason: str | None = None  # The pieces go to a side run for this reason.
    has_ended: bool = False
    is_tail_known: bool = False  # The end message has directly followed the last image.
    is_interrupted: bool = False
    precedes_restart: bool = False  # The next sequence of the port has restarted the numbering.
    next_origin: int | None = None  # The next sequence of the port has this origin, and is of another acquisition.
    next_arrival_time: float = math.inf  # That sequence has arrived at this time.

    @property
    def is_over(self) -> bool:
        return self.has_ended or self.next_origin is not None

    @property
    def is_long(self) -> bool:
        return len(self.frame_indexes) > LEAD_FRAME_COUNT

    @property
    def span(self) -> int:
        """The number of frames from the origin to the latest image."""
        return self.last_frame_number + 1 - self.start.origin

    @property
    def has_armed_frames(self) -> bool:
        """Whether the port has reached its armed count, or a multiple of it, or that count is unknown."""
        counts = self.start.armed_counts
        return counts is None or self.span % counts[0] == 0 or counts[0] <= self.span <= counts[1]

    @property
    def is_numbering_continued(self) -> bool:
        return self.previous_frame_number is not None and not self.has_restarted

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

    def set_predecessor(self, predecessor: "Sequence") -> None:
        self.predecessor, self.previous_frame_number = predecessor, predecessor.last_frame_number
        self.follows_end, self.has_same_position = predecessor.has_ended, self.has_position_of(predecessor)
        self.interval = self.arrival_time - predecessor.arrival_time
        self.has_restarted = self.start.origin <= predecessor.last_frame_number
        self.changed_keys = _find_differing_keys(self.start.parameters, predecessor.start.parameters)

    def names_other_acquisition(self, other: "Sequence") -> bool:
        """Return whether the armed counts differ, or a parameter that changes from one acquisition to the next.

        Any other parameter may name the module. One that changes within an acquisition can reach a port late.
        """
        own, others = self.start.parameters, other.start.parameters
        is_equal = own in (others, other.last_parameters) or others == self.last_parameters
        keys = frozenset() if is_equal else _find_differing_keys(own, others) & (self.changed_keys | other.changed_keys)
        return bool(keys) or have_other_armed_counts(self.start, other.start)

    def has_position_of(self, other: "Sequence") -> bool:
        return (self.start.layout, self.start.port_index) == (other.start.layout, other.start.port_index)

    def overlaps(self, other: "Sequence") -> bool:
        """Return whether the two have a frame number in common, and nothing shows that they count differently.

        A port whose origin directly follows its previous image has lost no first frames. So if another port starts far
        below that, its module has its own numbering, as after a reboot.
        """
        lower, higher = (self, other) if self.start.origin <= other.start.origin else (other, self)
        origin = higher.start.origin
        if origin > lower.last_frame_number or self.start.layout != other.start.layout:
            return False
        follows_previous = higher.previous_frame_number in (origin - 1, origin - 2)  # The vendor's `stop` can skip one.
        return not (follows_previous and origin - lower.start.origin > LEAD_FRAME_COUNT)

    def conflicts_with(self, other: "Sequence") -> bool:
        """Return whether the names differ in something else than their frame numbers. Unknown equals anything."""
        own, others = self.start, other.start
        if own.parameters != others.parameters or have_other_armed_counts(own, others):
            return True
        if not (own.bunch_id and others.bunch_id):
            return False
        own_ids, other_ids = sorted((own.bunch_id, self.last_bunch_id)), sorted((others.bunch_id, other.last_bunch_id))
        return max(own_ids[0], other_ids[0]) > min(own_ids[1], other_ids[1])


@dataclass(slots=True, eq=False)
class Acquisition:
    number: int
    layout: Layout
    first_frame_number: int
    members: dict[Port, Sequence]
    open_time: float
    restart_count: int  # The numbering has restarted this often since the gateway started.
    skipped_numbers: range = range(0)  # No port has delivered these numbers, which precede the acquisition.
    doubts: Doubts = field(default_factory=Doubts)
    is_fragment: bool = False  # More ports have begun another acquisition at the same time.
    is_closed: bool = False

    @property
    def last_frame_number(self) -> int:
        return max(member.last_frame_number for member in self.members.values())

    @property
    def activity_time(self) -> float:
        return max(member.activity_time for member in self.members.values())

    def compare_counters(self) -> tuple[set[int], set[int]]:
        """Return the ports with another origin that have proved to count like the others, and those that have not.

        A port that has delivered its armed count up to the others' last number has only lost its first frames. One that
        has delivered it from another origin counts differently. After an early stop, the modules can end anywhere.
        """
        members = self.members.values()
        base = min(members, key=lambda each: (abs(each.start.origin - self.first_frame_number), -each.span))
        counts = base.start.armed_counts
        others = [member for member in members if base.has_armed_frames and member.start.origin != base.start.origin]
        aligned_ports = {each.start.port_index for each in others if each.last_frame_number == base.last_frame_number}
        offset_ports = {each.start.port_index for each in others if counts and each.span == base.span}
        return aligned_ports, offset_ports

    @property
    def has_unexplained_parameters(self) -> bool:
        """Whether the ports' parameters differ, and no earlier acquisition shows that they name the modules."""
        first, *others = self.members.values()
        return first.previous_frame_number is None and any(
            first.start.parameters != each.start.parameters for each in others
        )

    def precedes(self, other: "Acquisition") -> bool:
        """Return whether a port has delivered this acquisition before `other`."""
        pairs = ((member, other.members.get(port)) for port, member in self.members.items())
        return any(later is not None and member.ordinal < later.ordinal for member, later in pairs)


def _find_differing_keys(first: dict[str, Any], second: dict[str, Any]) -> frozenset[str]:
    return frozenset(key for key in first.keys() | second.keys() if first.get(key) != second.get(key))


def have_other_armed_counts(first: SegmentStarted, second: SegmentStarted) -> bool:
    if first.armed_counts is None or second.armed_counts is None:
        return False
    return first.armed_counts[0] > second.armed_counts[1] or second.armed_counts[0] > first.armed_counts[1]
