"""The last writer of each frame number: the newest session whose partition holds that number.

Sessions may divide a run into partitions of any layout, and divide it again later. Nothing here interprets such a
change. Each function only looks up, number by number, what the last writer has stated.
"""

import itertools
import math
from collections.abc import Callable, Iterator

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.schema import SessionRecord


def _get_layout(record: SessionRecord) -> tuple[int, int]:
    return record.partition.count, record.partition.block_size


def _iter_layers(frame_set: FrameSet, numbers: BitMap) -> Iterator[tuple[list[SessionRecord], BitMap]]:
    """Yield sessions with disjoint partitions, newest first, and the `numbers` that no later session holds."""
    newest_records: dict[int, SessionRecord] = {}
    for _, records in itertools.groupby(reversed(frame_set.sessions.values()), _get_layout):
        if partitions := [record.partition for record in newest_records.values()]:
            numbers = numbers - bitmaps.select_partitions(numbers, partitions)
        if not numbers:
            return
        newest_records = {record.partition.index: record for record in reversed(list(records))}
        yield list(newest_records.values()), numbers


def _create_period(frame_set: FrameSet) -> BitMap:
    """Return the frame numbers after which the assignment of numbers to sessions repeats."""
    periods = {math.prod(_get_layout(record)) for record in frame_set.sessions.values() if record.partition.count > 1}
    return bitmaps.create_range(0, min(math.lcm(*periods), MAX_FRAME_COUNT))


def list_last_writers(frame_set: FrameSet) -> list[SessionRecord]:
    """Return each session that is the last writer of some frame number."""
    writers = []
    for records, numbers in _iter_layers(frame_set, _create_period(frame_set)):
        indexes = bitmaps.find_occupied_indexes(numbers, *_get_layout(records[0]))
        writers += [record for record in records if record.partition.index in indexes]
    return writers


def select_by_last_writer(frame_set: FrameSet, numbers: BitMap, predicate: Callable[[SessionRecord], bool]) -> BitMap:
    """Return the `numbers` that have a last writer, and whose last writer satisfies `predicate`."""
    return bitmaps.compute_union(
        bitmaps.select_partitions(remaining_numbers, (record.partition for record in filter(predicate, records)))
        for records, remaining_numbers in _iter_layers(frame_set, numbers)
    )


def select_unassigned_frames(frame_set: FrameSet, numbers: BitMap) -> BitMap:
    """Return the `numbers` that are in the partition of no session."""
    return numbers - bitmaps.select_partitions(numbers, (record.partition for record in frame_set.sessions.values()))


def has_unstarted_partition(frame_set: FrameSet) -> bool:
    """Return whether some frame numbers have had a writer, and others have had none."""
    return bool(frame_set.sessions and select_unassigned_frames(frame_set, _create_period(frame_set)))


def is_partitioned(frame_set: FrameSet) -> bool:
    """Return whether the newest session, and so the last writer of some frame numbers, has only a share of them."""
    return any(record.partition.count > 1 for record in itertools.islice(reversed(frame_set.sessions.values()), 1))


def has_outdated_close(frame_set: FrameSet) -> bool:
    """Return whether the run has continued after a close, and some last writer has not sent its last frame.

    A saved frame past the extent of a closed sender, in that sender's partition, proves that a close was not the end
    of this run. A partition that ends before the others may then continue too.
    """
    if not any(record.has_sent_all for record in frame_set.sessions.values()) or len(list_last_writers(frame_set)) < 2:
        return False
    if not (unreported_gaps := frame_set.find_unreported_gaps()):
        return False

    has_continued = any(
        bitmaps.select_partition(frame_set.saved - bitmaps.create_range(0, record.frame_extent), record.partition)
        for record in list(frame_set.sessions.values())[:-1]
        if record.has_sent_all
    )
    shares = (
        bitmaps.select_partition(numbers, record.partition)
        for records, numbers in _iter_layers(frame_set, bitmaps.create_range(0, frame_set.extent))
        for record in records
    )
    return has_continued and any(share.max() in unreported_gaps for share in shares if share)


def find_buffered_frames(frame_set: FrameSet, first_frame: int) -> BitMap:
    """Return the frames from `first_frame` on that a sender which has not closed may hold, or held when it died."""
    frames = BitMap()
    for record in frame_set.sessions.values():
        frames -= bitmaps.select_partition(frames, record.partition)
        if not record.is_sender_closed:
            frames |= bitmaps.select_partition(bitmaps.create_range(first_frame, record.frame_extent), record.partition)
    return frames - frame_set.saved - (frame_set.find_failed_frames() - frame_set.find_retried_frames())
