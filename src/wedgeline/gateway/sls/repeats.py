"""Finds the acquisitions whose names repeat, so that only each port's order has joined their pieces. No I/O.

A port can miss a whole acquisition, or lag by one, and the stream shows neither. So if two acquisitions have the same
name, a frame of either may have pieces of both.

Rules:
- An acquisition *repeats* an earlier one if their numbers overlap and their names do not conflict, and if that is the
  previous acquisition of one of its ports, or is recent and the numbering has restarted twice since. So one restart, as
  by a reboot, affects no acquisition after the next one.
- Both are marked, unless the earlier one is no longer recent. So is an acquisition whose ports were joined despite
  conflicting names before the first restart.
- A port's first image, and one after a skip, may already be of a later acquisition. So before such an image joins a
  frame, its acquisition is marked if another port has begun a later one that the image fits too.
- If another port has had the image's number, and has been silent since the image arrived, the image's port either lags,
  or leads in the next acquisition. So the image first waits for that port's next message, for as long as it would lag,
  and at most for `MAX_RESTART_WAIT`. After an end message, it waits that long if the numbers can repeat.
- An open acquisition is also marked as soon as one port begins a later one that fits a port which still delivers it.
- Marked acquisitions without a long pause between them are a *scan*. If one of them closes without a port that another
  has, the ports' counts of acquisitions differ. That marks the later ones, and the earlier ones since the last time
  when every port was idle.
"""

import itertools
import math
from collections import deque
from dataclasses import dataclass, field

from wedgeline.gateway.sls.sequences import LEAD_FRAME_COUNT, Acquisition, Port, Sequence, UnassignedSegment

MAX_HISTORY_COUNT = 256  # Each new acquisition is compared with at most this many.
MAX_UNCONFIRMED_COUNT = 4096  # A difference in the counts marks at most this many earlier acquisitions.
MAX_RESTART_WAIT = 0.5  # Seconds. A `timeout` of less than twice this shortens the wait.


@dataclass(slots=True)
class _Scan:
    ports: set[Port] = field(default_factory=set)
    min_port_count: int | None = None  # This is the fewest ports that a closed acquisition has had.
    # The ports' counts have not been seen to agree since these acquisitions.
    unconfirmed: deque[Acquisition] = field(default_factory=lambda: deque(maxlen=MAX_UNCONFIRMED_COUNT))


class AcquisitionHistory:
    """An acquisition is *recent* for `silence_timeout` after its latest message."""

    def __init__(self, timeout: float, silence_timeout: float) -> None:
        self._timeout, self._silence_timeout = timeout, silence_timeout
        self._acquisitions: deque[Acquisition] = deque(maxlen=MAX_HISTORY_COUNT)  # The oldest acquisition is first.
        self._scan = _Scan()

    @property
    def restart_count(self) -> int:
        return self._acquisitions[-1].restart_count if self._acquisitions else 0

    def list_recent(self, now: float) -> list[Acquisition]:
        return [each for each in self._acquisitions if self._is_recent(each, now)]

    def list_latest(self, restart_count: int) -> list[Acquisition]:
        """Return the last two acquisitions, as far as they have `restart_count`."""
        return [each for each in list(self._acquisitions)[-2:] if each.restart_count == restart_count]

    def add_acquisition(self, new: Acquisition) -> None:
        """Call before the ports of `new` refer to it."""
        previous_ones = {port.acquisition for port in new.members if port.acquisition}
        if self._acquisitions:
            latest = self._acquisitions[-1]
            idle_seconds = min(member.arrival_time for member in new.members.values()) - latest.activity_time
            if idle_seconds >= self._silence_timeout:
                self._scan = _Scan()
            elif latest.is_closed and idle_seconds >= self._timeout:
                self._scan.unconfirmed.clear()
        if new.restart_count and new.layout.port_count > 1:
            if repeated_ones := self._list_repeated(new, previous_ones):
                self._mark_acquisitions(
                    [*(each for each in repeated_ones if self._is_recent(each, new.open_time)), new]
                )
            elif new.restart_count > self.restart_count:
                self._mark_acquisitions([each for each in previous_ones if self._has_conflict(each, new.open_time)])
        self._acquisitions.append(new)

    def mark_if_ambiguous(self, sequence: Sequence, acquisition: Acquisition) -> None:
        """Mark `acquisition` if its member `sequence` fits a later sequence of another port too, even a pending one."""
        if acquisition.doubts.is_repeated:
            return
        later_ones = list(itertools.takewhile(lambda each: each is not acquisition, reversed(self._acquisitions)))
        for port, member in acquisition.members.items():
            if member is not sequence and member is not port.latest:
                others = (*port.pending, *(each.members[port] for each in later_ones if port in each.members))
                if any(_may_repeat(other, member, sequence) for other in others):
                    self._mark_acquisitions([acquisition])
                    return

    def record_sequence(self, sequence: Sequence) -> None:
        """Mark the open acquisition of the port of `sequence` if that begins to repeat it. Call when it arrives.

        Only a header with the `frameIndex` 0 counts, because a wrong `frameNumber` gives a lower origin too.
        """
        acquisition, is_first_image = (
            sequence.port.acquisition,
            sequence.start.first_frame_number == sequence.start.origin,
        )
        if acquisition and not acquisition.is_closed and sequence.has_restarted and is_first_image:
            for other in (each for each in acquisition.members.values() if not each.is_over):
                self.mark_if_ambiguous(other, acquisition)

    def record_close(self, acquisition: Acquisition) -> None:
        if acquisition.doubts.is_repeated:
            self._count_ports(acquisition)

    def _is_recent(self, acquisition: Acquisition, now: float) -> bool:
        return not acquisition.is_closed or now - acquisition.activity_time < self._silence_timeout

    def _has_conflict(self, acquisition: Acquisition, now: float) -> bool:
        return acquisition.has_unexplained_parameters and self._is_recent(acquisition, now)

    def _list_repeated(self, new: Acquisition, previous_ones: set[Acquisition]) -> list[Acquisition]:
        """Return the acquisitions that `new` repeats. Of those that are marked already, one is enough."""
        sequence, repeated_ones = _select_least_named(new), list[Acquisition]()
        for earlier in dict.fromkeys([*previous_ones, *reversed(self._acquisitions)]):
            is_previous = earlier in previous_ones
            if (
                new.restart_count - earlier.restart_count >= (1 if is_previous else 2)
                and not (repeated_ones and earlier.doubts.is_repeated)
                and not sequence.conflicts_with(earlier.members.get(sequence.port) or _select_least_named(earlier))
                and _have_same_numbers(new, earlier)
                and (is_previous or self._is_recent(earlier, new.open_time))
            ):
                repeated_ones.append(earlier)
        return repeated_ones

    def _mark_acquisitions(self, acquisitions: list[Acquisition]) -> None:
        for acquisition in acquisitions:
            if not acquisition.doubts.is_repeated:
                acquisition.doubts.record_repeat(has_unequal_counts=False)
                self._scan.unconfirmed.append(acquisition)
                self._count_ports(acquisition)

    def _count_ports(self, acquisition: Acquisition) -> None:
        scan = self._scan
        scan.ports.update(acquisition.members)
        if acquisition.is_closed:
            scan.min_port_count = min(len(acquisition.members), scan.min_port_count or len(scan.ports))
        if scan.min_port_count is not None and scan.min_port_count < len(scan.ports):
            while scan.unconfirmed:
                scan.unconfirmed.popleft().doubts.record_repeat(has_unequal_counts=True)


def awaits_restart(
    segment: UnassignedSegment, sequence: Sequence, acquisition: Acquisition, timeout: float, now: float
) -> bool:
    """Return whether `segment` of `sequence` must wait, because another port may be about to repeat `acquisition`."""
    members, time = acquisition.members.values(), segment.arrival_time
    if not segment.may_follow_loss or acquisition.doubts.is_repeated or all(each.start.bunch_id for each in members):
        return False
    others, wait_seconds = [each for each in members if each is not sequence], 0.0
    for other in others:
        latest = other.port.latest or other
        if latest.activity_time > time:
            if latest is not other and latest.arrival_time > time and not latest.unexplained_break:
                return False
        elif latest.has_ended and other.may_repeat_numbers:
            wait_seconds = math.inf
        elif latest is other and other.last_frame_number >= segment.start.first_frame_number:
            wait_seconds = max(wait_seconds, time - other.arrival_time)
    return now - time < min(wait_seconds, MAX_RESTART_WAIT, timeout / 2)


def _may_repeat(later: Sequence, member: Sequence, sequence: Sequence) -> bool:
    """Return whether `later` has restarted the numbers of `member`, on the same port, with the name of `sequence`."""
    has_restarted = later.ordinal > member.ordinal and later.start.origin <= member.last_frame_number
    is_near = abs(later.start.origin - sequence.start.origin) <= LEAD_FRAME_COUNT
    return has_restarted and is_near and not later.unexplained_break and not later.conflicts_with(sequence)


def _select_least_named(acquisition: Acquisition) -> Sequence:
    """Bunch ids tell two acquisitions apart only if every port has them."""
    return min(acquisition.members.values(), key=lambda member: bool(member.start.bunch_id))


def _have_same_numbers(new: Acquisition, earlier: Acquisition) -> bool:
    """A port whose origin is far from that of an acquisition would pause its run for that reason."""
    first_numbers = new.first_frame_number, earlier.first_frame_number
    armed_count = max(member.start.armed_count or 0 for member in new.members.values())
    last_number = max(new.last_frame_number, new.first_frame_number + armed_count - 1)  # It may still be running.
    is_overlapping = max(first_numbers) <= min(last_number, earlier.last_frame_number)
    return (
        is_overlapping and max(first_numbers) - min(first_numbers) <= LEAD_FRAME_COUNT and new.layout == earlier.layout
    )
