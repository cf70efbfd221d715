"""Finds the modules whose counters are behind, although their pieces have joined frames. No I/O.

A module that has missed exposures gives later ones their numbers. Until the detector stops, its stream can equal that
of a module that has started earlier, or of a port that lags. It then lacks the last numbers, which no healthy one does.

Rules:
- A module that lacks the last k frames of an acquisition is *behind* if its timestamps exceed the others' by k periods
  from its first frame on. It has only lost those frames if the timestamps are equal. Otherwise it is *unverified*.
- After an early stop, healthy modules end at different numbers too. A module is then unverified if it would otherwise
  be behind, and is never behind.
- A port *trails* in an acquisition if it has begun that nearer to another port's next one than to the same one.
- A module is behind if it lacks a whole acquisition that began when its port began its latest one. That concerns each
  of the consecutive acquisitions in which the port has trailed.
- Bunch ids make these rules unnecessary, and a lost connection explains the absent frames.
"""

from wedgeline.gateway.sls.messages import CheckedClocks
from wedgeline.gateway.sls.sequences import Acquisition, Port, Sequence


def compare_last_frames(acquisition: Acquisition, clocks: CheckedClocks) -> tuple[set[int], set[int]]:
    """Return the ports that are behind, and those that are unverified. `acquisition` has ended, and is assembled."""
    members = [each for each in acquisition.members.values() if each.start.origin == acquisition.first_frame_number]
    if not members or _has_bunch_ids(acquisition):
        return set(), set()
    base = max(members, key=lambda each: each.last_frame_number)
    behind_ports, unverified_ports = set(), set()
    for member in members:
        index, module_members = member.start.port_index, _list_module_members(acquisition, member)
        absent_count = base.last_frame_number - max(each.last_frame_number for each in module_members)
        if absent_count <= 0 or member.is_interrupted or index in clocks.shift_ids:
            continue
        first_offset, last_offset = _measure_offsets(clocks, index, base.start.port_index)
        if first_offset == absent_count and base.has_armed_frames:
            behind_ports.add(index)
        elif first_offset == absent_count or (base.has_armed_frames and (first_offset or last_offset != 0)):
            unverified_ports.add(index)
    return behind_ports, unverified_ports


def record_next_sequence(port: Port) -> None:
    """Call when a sequence of `port` is decided, while `port.acquisition` is still the previous one."""
    if (acquisition := port.acquisition) and _is_trailing(port, acquisition):
        port.trailed_doubts.append(acquisition.doubts)
    else:
        port.trailed_doubts.clear()


def check_absent_port(port: Port, closed: Acquisition) -> None:
    """Pause the earlier runs that are mixed if `port`, which `closed` lacks, has had its exposures in one of them."""
    earlier, member = port.acquisition, port.latest
    if not (earlier and member and member.acquisition is earlier and earlier.precedes(closed)):
        return
    if member.is_interrupted or _list_module_members(closed, member) or not _is_trailing(port, earlier):
        return
    if any(_has_begun_with(member, other) for other in closed.members.values()):
        for doubts in (*port.trailed_doubts, earlier.doubts):
            doubts.record_trailing_port(member.start.port_index)


def _has_bunch_ids(acquisition: Acquisition) -> bool:
    return all(member.start.bunch_id for member in acquisition.members.values())


def _list_module_members(acquisition: Acquisition, sequence: Sequence) -> list[Sequence]:
    """Return the members that have the counter of `sequence`. The two ports of a module share one."""
    size = acquisition.layout.ports_per_module
    module_index = sequence.start.port_index // size
    return [each for each in acquisition.members.values() if each.start.port_index // size == module_index]


def _measure_offsets(clocks: CheckedClocks, port_index: int, base_index: int) -> tuple[int | None, int | None]:
    """Return by how many periods the timestamp of `port_index` exceeds that of `base_index`, or None if unknown.

    The two values are for the first frame of the detector's latest start, and for the latest frame with both ports.
    """
    for reference in reversed(clocks.references):
        if {port_index, base_index} <= reference.clocks.keys():
            (timestamp, clock), (base_timestamp, base_clock) = map(
                reference.clocks.__getitem__, (port_index, base_index)
            )
            if interval := base_clock.min_interval:
                first_offset = round((clock.start_timestamp - base_clock.start_timestamp) / interval)
                last_offset = round((timestamp - base_timestamp) / interval)
                return first_offset if clock.start_id == base_clock.start_id else None, last_offset
    return None, None


def _is_trailing(port: Port, acquisition: Acquisition) -> bool:
    if (member := acquisition.members.get(port)) is None or _has_bunch_ids(acquisition):
        return False
    return any(
        other is not member and member.arrival_time > (other.arrival_time + other.next_arrival_time) / 2
        for other in acquisition.members.values()
    )


def _has_begun_with(member: Sequence, other: Sequence) -> bool:
    """Return whether the two have arrived within half of the interval between `other` and its previous sequence."""
    return other.is_numbering_continued and abs(member.arrival_time - other.arrival_time) < other.interval / 2
