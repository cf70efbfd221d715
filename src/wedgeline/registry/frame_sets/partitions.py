"""What the latest session of each partition shows about the frames that are not saved."""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.placement import Partition
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.schema import SenderState, SessionRecord, SessionState

Layout = tuple[int, int]  # The count and the block size of partitions.


@dataclass
class _LayoutSessions:
    """The last session of each index in one layout. `latest` and `succeeded` hold indexes."""

    records: dict[int, SessionRecord] = field(default_factory=dict)
    latest: BitMap = field(default_factory=BitMap)
    succeeded: BitMap = field(default_factory=BitMap)
    predecessor: SessionRecord | None = None  # Of another layout. It had succeeded, and one of these overlaps it.
    overlaps: dict[tuple[Layout, int], BitMap] = field(default_factory=dict)  # A cache, by layout and offset.

    def add_session(self, record: SessionRecord) -> None:
        index = record.partition.index
        self.records[index] = record
        self.latest.add(index)
        (self.succeeded.add if _has_succeeded(record) else self.succeeded.discard)(index)

    def find_overlapping_indexes(self, layout: Layout, partition: Partition) -> BitMap:
        """Return the `latest` that `partition` overlaps. `layout` is that of these sessions."""
        modulus = math.gcd(partition.count * partition.block_size, math.prod(layout))
        key = (partition.count, partition.block_size), partition.index * partition.block_size % modulus
        if key not in self.overlaps:
            self.overlaps[key] = BitMap(_list_overlapping_indexes(partition, *layout))
        return self.latest & self.overlaps[key]


def list_latest_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    """Return the sessions that no later session has replaced."""
    return _select_latest_sessions(frame_set.sessions.values(), None, frame_set.saved, frame_set.find_failed_frames())


def _select_latest_sessions(
    records: Collection[SessionRecord],
    known_extent: int | None = None,
    saved_frames: BitMap | None = None,
    failed_frames: BitMap | None = None,
) -> list[SessionRecord]:
    """A session replaces each earlier one that it overlaps, even in part, so the returned partitions are disjoint.

    A partial overlap shows that the frames were divided again. The close of the earlier sender then says nothing about
    the rest of its partition, whose new sender may have crashed or may not have started. If that sender had succeeded,
    the new layout is not its retry. Unless the new sessions are *refills*, whose frames all lie below an earlier one,
    the acquisition has continued. They then replace each session of another layout that succeeded, overlapped or not,
    unless it has sent its own share of that continuation. A session without frames counts like the rest of its layout.
    The continuation starts at the first of `saved_frames` that follows the overlapped sender in its partition.
    Unsaved `failed_frames` count as sent.

    Pass `known_extent` only if a caller has stated where the run ends. Frames below it count as refills too, and a
    refill that succeeded then replaces no partition of another layout that did, so the result can have overlaps.
    """
    layouts: dict[Layout, _LayoutSessions] = {}
    extent = known_extent or 0
    saved_frames, failed_frames = saved_frames or BitMap(), failed_frames or BitMap()
    layout_extents: dict[Layout, int] = {}
    for record in records:
        layout = record.partition.count, record.partition.block_size
        layout_extents[layout] = max(layout_extents.get(layout, 0), record.frame_extent)
    for record in records:
        partition = record.partition
        layout = partition.count, partition.block_size
        is_refill = 0 < (record.frame_extent or layout_extents[layout]) <= extent
        extent = max(extent, record.frame_extent)
        keeps_closes = known_extent is not None and is_refill and _has_succeeded(record)
        siblings = layouts.pop(layout, None) or _LayoutSessions()
        siblings.add_session(record)
        for (count, block_size), others in layouts.items():
            indexes = others.find_overlapping_indexes((count, block_size), partition)
            if succeeded_indexes := indexes & others.succeeded:
                siblings.predecessor = others.records[succeeded_indexes.max()]
            others.latest -= indexes - others.succeeded if keeps_closes and count > 1 else indexes
        if siblings.predecessor and not is_refill:
            unsaved_frames = bitmaps.create_range(0, layout_extents[layout]) - saved_frames
            gaps = failed_frames - saved_frames
            continuation = range(_compute_next_frame(siblings.predecessor, unsaved_frames), layout_extents[layout])
            siblings.predecessor = None
            for others in layouts.values():
                indexes = others.latest & others.succeeded
                others.latest -= BitMap(
                    each for each in indexes if not _has_sent(others.records[each], continuation, gaps)
                )
        layouts = {key: others for key, others in layouts.items() if others.latest} | {layout: siblings}
    return [sessions.records[index] for sessions in layouts.values() for index in sessions.latest]


def _compute_next_frame(record: SessionRecord, gaps: BitMap) -> int:
    """Return the first frame number from `frame_extent` on in the partition of `record` that is not in `gaps`."""
    partition, extent = record.partition, max(record.frame_extent, gaps.max() + 1 if gaps else 0)
    if numbers := bitmaps.select_partition(bitmaps.create_range(record.frame_extent, extent) - gaps, partition):
        return numbers.min()
    block = extent // partition.block_size
    block += (partition.index - block) % partition.count
    return max(extent, block * partition.block_size)


def _has_sent(record: SessionRecord, numbers: range, gaps: BitMap) -> bool:
    """Whether the last frame of `record` is among or past `numbers`, and its later share of them is in `gaps`."""
    return record.frame_extent > numbers.start and _compute_next_frame(record, gaps) >= numbers.stop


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


def _list_effective_sessions(
    frame_set: FrameSet, awaits_retries: bool, known_extent: int | None = None
) -> list[SessionRecord]:
    """Return the latest sessions. With `awaits_retries`, failed or lost senders of the whole run replace none."""
    records = list(frame_set.sessions.values())
    last = records[-1] if awaits_retries and records else None
    if last and (last.partition.count > 1 or last.is_failed_partition or _is_sender_lost(last)):
        records = [record for record in records if record.partition.count > 1 or _has_succeeded(record)]
    return _select_latest_sessions(records, known_extent, frame_set.saved, frame_set.find_failed_frames())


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


def select_closed_partitions(frame_set: FrameSet, numbers: BitMap, awaits_successors: bool = False) -> BitMap:
    """Return the `numbers` whose latest sender has closed.

    With `awaits_successors`, omit the sessions with `may_have_successor`.
    """
    closed_partitions, other_partitions = list[Partition](), list[Partition]()
    for record in list_latest_sessions(frame_set):
        is_awaited = awaits_successors and record.may_have_successor
        (closed_partitions if is_sender_closed(record) and not is_awaited else other_partitions).append(
            record.partition
        )
    return bitmaps.select_partitions(numbers, closed_partitions) - bitmaps.select_partitions(numbers, other_partitions)


def list_idle_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    """Return the latest sessions whose sender is idle but has not closed, so that it may open another session."""
    records = list_latest_sessions(frame_set)
    return [record for record in records if record.sender_state == SenderState.IDLE and not is_sender_closed(record)]


def has_unclosed_partition(frame_set: FrameSet, awaits_retries: bool = False, known_extent: int | None = None) -> bool:
    """Whether the latest senders were partitioned, and some frame number has no sender among them that closed.

    With `awaits_retries`, a session with `is_failed_partition` does not count as closed.
    """
    records = _list_effective_sessions(frame_set, awaits_retries, known_extent)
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
