"""What the latest session of each partition shows about the frames that are not saved."""

import math
from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.placement import Partition
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.schema import SenderState, SessionRecord, SessionState


def list_latest_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    """Return the sessions whose partition no later session overlaps."""
    return _select_latest_sessions(frame_set.sessions.values())


def _select_latest_sessions(records: Iterable[SessionRecord]) -> list[SessionRecord]:
    """A session replaces each earlier one that it overlaps, even in part, so the returned partitions are disjoint.

    A partial overlap shows that the frames were divided again. The close of the earlier sender then says nothing about
    the rest of its partition, whose new sender may have crashed or may not have started.
    """
    layouts: dict[tuple[int, int], dict[int, SessionRecord]] = {}  # By count and block size, then by index.
    for record in records:
        partition = record.partition
        layout = partition.count, partition.block_size
        siblings = layouts.pop(layout, {})
        siblings[partition.index] = record
        for key, sessions in list(layouts.items()):
            for index in _list_overlapping_indexes(partition, *key):
                sessions.pop(index, None)
            if not sessions:
                del layouts[key]
        layouts[layout] = siblings
    return [record for sessions in layouts.values() for record in sessions.values()]


def _list_overlapping_indexes(partition: Partition, count: int, block_size: int) -> Iterable[int]:
    """Return the indexes that `partition` overlaps in the layout with `count` and `block_size`."""
    modulus = math.gcd(partition.count * partition.block_size, count * block_size)
    if partition.block_size + block_size > modulus:
        return range(count)
    return (
        index % count
        for start in range(partition.index * partition.block_size % modulus, count * block_size, modulus)
        for index in range(start // block_size, (start + partition.block_size - 1) // block_size + 1)
    )


def _list_effective_sessions(frame_set: FrameSet, awaits_retries: bool) -> list[SessionRecord]:
    """Return the latest sessions. With `awaits_retries`, failed or lost senders of the whole run replace none."""
    records = list(frame_set.sessions.values())
    last = records[-1] if awaits_retries and records else None
    if last and (last.partition.count > 1 or last.is_failed_partition or _is_sender_lost(last)):
        records = [record for record in records if record.partition.count > 1 or _has_succeeded(record)]
    return _select_latest_sessions(records)


def is_partitioned(frame_set: FrameSet, awaits_retries: bool = False) -> bool:
    return any(record.partition.count > 1 for record in _list_effective_sessions(frame_set, awaits_retries))


def is_sender_closed(record: SessionRecord) -> bool:
    has_final_report = record.state == SessionState.ENDED or record.has_final_report
    return (has_final_report and not record.may_end_when_idle) or record.sender_state == SenderState.CLOSED


def _has_succeeded(record: SessionRecord) -> bool:
    return is_sender_closed(record) and not record.is_failed_partition


def _is_sender_lost(record: SessionRecord) -> bool:
    is_unknown = record.state == SessionState.SEALED and record.sender_state == SenderState.UNKNOWN
    return is_unknown and not is_sender_closed(record)


def list_lost_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    """Return the latest sessions that were sealed, and whose sender has neither closed nor shown that it is alive."""
    return list(filter(_is_sender_lost, list_latest_sessions(frame_set)))


def list_unconfirmed_session_ids(frame_set: FrameSet) -> list[int]:
    """Return the sessions whose senders have not closed, and were given up or replaced."""
    latest_ids = {record.session_id for record in list_latest_sessions(frame_set)}
    return [
        session_id
        for session_id, record in frame_set.sessions.items()
        if not is_sender_closed(record) and (record.sender_state == SenderState.UNKNOWN or session_id not in latest_ids)
    ]


def has_presumed_dead_sender(frame_set: FrameSet) -> bool:
    """Whether only a timeout has given up a sender, and no later one in its partition has accepted a higher frame."""
    records = frame_set.sessions.values()
    return any(
        not any(
            other.session_id > record.session_id
            and other.frame_extent > record.frame_extent
            and other.partition.overlaps(record.partition)
            for other in records
        )
        for record in records
        if record.is_presumed_dead and record.sender_state == SenderState.UNKNOWN and not is_sender_closed(record)
    )


def select_closed_partitions(
    frame_set: FrameSet, numbers: BitMap, first_session_id: int = 0, awaits_successors: bool = False
) -> BitMap:
    """Return the `numbers` whose latest sender has closed, and has a session id of at least `first_session_id`.

    With `awaits_successors`, omit the sessions with `may_have_successor`.
    """
    records = (record for record in list_latest_sessions(frame_set) if record.session_id >= first_session_id)
    records = (record for record in records if not (awaits_successors and record.may_have_successor))
    return bitmaps.select_partitions(numbers, (record.partition for record in records if is_sender_closed(record)))


def select_idle_partitions(frame_set: FrameSet, numbers: BitMap) -> BitMap:
    """Return the `numbers` whose latest sender is idle but has not closed, so that it may open another session."""
    records = (record for record in list_latest_sessions(frame_set) if record.sender_state == SenderState.IDLE)
    return bitmaps.select_partitions(numbers, (record.partition for record in records if not is_sender_closed(record)))


def has_unclosed_partition(frame_set: FrameSet, awaits_retries: bool = False) -> bool:
    """Whether the latest senders were partitioned, and some frame number has no sender among them that closed.

    With `awaits_retries`, a session with `is_failed_partition` does not count as closed.
    """
    records = _list_effective_sessions(frame_set, awaits_retries)
    periods = [record.partition.count * record.partition.block_size for record in records]
    numbers = bitmaps.create_range(0, min(math.lcm(*periods), MAX_FRAME_COUNT))
    is_closed = _has_succeeded if awaits_retries else is_sender_closed
    closed_numbers = bitmaps.select_partitions(numbers, (record.partition for record in records if is_closed(record)))
    return is_partitioned(frame_set, awaits_retries) and closed_numbers != numbers


def find_buffered_frames(frame_set: FrameSet, first_frame: int) -> BitMap:
    """Return the frames from `first_frame` on that a sender which has not closed may hold, or held when it died."""
    frames = BitMap()
    for record in frame_set.sessions.values():
        frames -= bitmaps.select_partition(frames, record.partition)
        if not is_sender_closed(record):
            frames |= bitmaps.select_partition(bitmaps.create_range(first_frame, record.frame_extent), record.partition)
    return frames - frame_set.saved - (frame_set.find_failed_frames() - frame_set.find_retried_frames())


def get_partition_extent(frame_set: FrameSet, partition: Partition) -> int:
    frames = bitmaps.select_partition(frame_set.saved, partition)
    return frames.max() + 1 if frames else 0


def may_have_lost_last_frames(frame_set: FrameSet) -> bool:
    """Whether acknowledged frames may lie past the saved ones. Once a higher frame is saved, such frames are gaps."""
    return any(
        record.uncertain_extent == get_partition_extent(frame_set, record.partition)
        for record in frame_set.sessions.values()
        if record.uncertain_extent is not None
    )
