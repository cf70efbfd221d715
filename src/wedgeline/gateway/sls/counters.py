"""Finds the modules whose counters are behind, although their pieces have joined frames. No I/O.

A module that has missed exposures gives later ones their numbers. Until the detector stops, its stream can equal that
of a module that has started earlier, or of a port that lags. It then lacks the last numbers, which no healthy one does.

Rules:
- A module that lacks the last k frames of an acquisition is *behind* if its timestamps exceed the others' by k periods
  from its first frame on. It has only lost those frames if the timestamps are equal. Otherwise it is *unverified*.
- After an early stop, healthy modules end at different numbers too. A module is then unverified if it would otherwise
  be behind, and is never behind.
- A port *trails* in an acquisition if it has begun that nearer to another port's next one than to the same one.
  It is *aligned* if it has begun that with every other port, to within half of the time until their next ones.
- A module is behind if it lacks the last acquisition before an idle time, and that began when its port began its latest
  one. That concerns every acquisition since the port first trailed. A delay of another port or of the leader changes
  the arrival times, so only `MIN_ALIGNED_COUNT` consecutive aligned acquisitions clear the earlier ones.
- In a fast scan, a healthy port also begins its latest acquisition near the last one. So a module is behind only if its
  port has trailed more often than it has begun with another module, from some acquisition through its latest one.
- Bunch ids make these rules unnecessary, and a port whose connection has ended is neither unverified nor trailing.
"""

from wedgeline.gateway.sls.messages import CheckedClocks
from wedgeline.gateway.sls.sequences import Acquisition, Port, Sequence

MIN_ALIGNED_COUNT = 4


def compare_last_frames(acquisition: Acquisition, clocks: CheckedClocks) -> tuple[set[int], set[int]]:
    """Return the ports that are behind, and those that are unverified. Call once `acquisition` is assembled."""
    members = [each for each in acquisition.members.values() if each.start.origin == acquisition.first_frame_number]
    if not members or _has_bunch_ids(acquisition):
        return set(), set()
    base = max(members, key=lambda each: each.last_frame_number)
    is_complete = base.has_armed_frames and not base.start.is_unlimited
    behind_ports, unverified_ports = set(), set()
    for member in (each for each in members if each.last_frame_number < base.last_frame_number):
        index, module_members = member.start.port_index, _list_module_members(acquisition, member)
        absent_count = base.last_frame_number - max(each.last_frame_number for each in module_members)
        if absent_count <= 0 or index in clocks.shift_ids:
            continue
        first_offset, last_offset = _measure_offsets(clocks, index, base)
        if first_offset == absent_count and is_complete:
            behind_ports.add(index)
        elif member.is_interrupted:
            continue
        elif first_offset == absent_count or (is_complete and (first_offset or last_offset != 0)):
            unverified_ports.add(index)
    return behind_ports, unverified_ports


def record_next_sequence(port: Port) -> None:
    """Call when a sequence of `port` is decided, while `port.acquisition` is still the previous one."""
    if (acquisition := port.acquisition) is None or (member := acquisition.members.get(port)) is None:
        return
    port.aligned_count = port.aligned_count + 1 if _is_aligned(member, acquisition) else 0
    port.net_trailing_count = _compute_net_trailing_count(member, acquisition)
    if port.aligned_count >= MIN_ALIGNED_COUNT:
        port.trailed_doubts.clear()
        port.net_trailing_count = 0
    elif port.trailed_doubts or _is_trailing(member, acquisition):
        port.trailed_doubts.append(acquisition.doubts)


def check_absent_port(port: Port, closed: Acquisition, timeout: float) -> None:
    """Pause the earlier runs that are mixed if `port`, which `closed` lacks, has had its exposures in one of them."""
    earlier, member = port.acquisition, port.latest
    if not (earlier and member and member.acquisition is earlier and earlier.precedes(closed)):
        return
    if member.is_interrupted or _list_module_members(closed, member) or _has_bunch_ids(earlier):
        return
    others = [each for each in closed.members.values() if _precedes_idle_time(each, timeout)]
    has_begun_together = any(
        other.is_numbering_continued
        and abs(member.arrival_time - other.arrival_time) < max(other.interval / 2, timeout / 4)
        for other in others
    )
    if has_begun_together and _compute_net_trailing_count(member, earlier) > 0:
        for doubts in (*port.trailed_doubts, earlier.doubts):
            doubts.record_trailing_port(member.start.port_index)
        port.trailed_doubts.clear()
        port.net_trailing_count = 0


def _has_bunch_ids(acquisition: Acquisition) -> bool:
    return all(member.start.bunch_id for member in acquisition.members.values())


def _list_module_members(acquisition: Acquisition, sequence: Sequence) -> list[Sequence]:
    """Return the members that have the counter of `sequence`. The two ports of a module share one."""
    size = acquisition.layout.ports_per_module
    module_index = sequence.start.port_index // size
    return [each for each in acquisition.members.values() if each.start.port_index // size == module_index]


def _measure_offsets(clocks: CheckedClocks, port_index: int, base: Sequence) -> tuple[int | None, int | None]:
    """Return by how many periods the timestamp of `port_index` exceeds that of `base`, or None if unknown.

    The two values are for the first frame of the detector's latest start, and for the latest frame with both ports.
    """
    # A reference has no interval if it is the first frame.
    step_count = max(base.last_frame_number - base.start.first_frame_number, 1)
    mean_interval, base_index = (base.last_timestamp - base.start.timestamp) // step_count, base.start.port_index
    for reference in reversed(clocks.references):
        if {port_index, base_index} <= reference.clocks.keys():
            (timestamp, clock), (base_timestamp, base_clock) = (reference.clocks[i] for i in (port_index, base_index))
            if (interval := base_clock.min_interval or mean_interval) > 0:
                first_offset = round((clock.start_timestamp - base_clock.start_timestamp) / interval)
                last_offset = round((timestamp - base_timestamp) / interval)
                return first_offset if clock.start_id == base_clock.start_id else None, last_offset
    return None, None


def _is_trailing(member: Sequence, acquisition: Acquisition) -> bool:
    return not _has_bunch_ids(acquisition) and any(
        other is not member and member.arrival_time > (other.arrival_time + other.next_arrival_time) / 2
        for other in acquisition.members.values()
    )


def _is_aligned(member: Sequence, acquisition: Acquisition) -> bool:
    has_other_module = len(acquisition.members) > len(_list_module_members(acquisition, member))
    return has_other_module and all(_has_begun_with(member, other) for other in acquisition.members.values())


def _has_begun_with(member: Sequence, other: Sequence) -> bool:
    interval = min(each.next_arrival_time - each.arrival_time for each in (member, other))
    return 2 * abs(member.arrival_time - other.arrival_time) < interval


def _compute_net_trailing_count(member: Sequence, acquisition: Acquisition) -> int:
    """Return `net_trailing_count` of the port of `member`, including `acquisition`."""
    count = member.port.net_trailing_count
    if _is_trailing(member, acquisition):
        return count + 1
    module_members = _list_module_members(acquisition, member)
    if any(_has_begun_with(member, other) for other in acquisition.members.values() if other not in module_members):
        return max(count - 1, 0)
    return count


def _precedes_idle_time(sequence: Sequence, timeout: float) -> bool:
    """Return whether the port of `sequence` has begun no other one within `timeout` seconds of its last message."""
    next_time = min([sequence.next_arrival_time, *(each.arrival_time for each in sequence.port.pending)])
    return next_time - sequence.activity_time >= timeout
