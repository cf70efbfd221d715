"""Tells readers and workers which records the receivers cannot supply, and where the archive has them."""

import functools

from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from wedgeline.protocol import control
from wedgeline.protocol.columns import list_sizes
from wedgeline.protocol.records import RecordSet
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.replica_policy import Inventory, index_objects
from wedgeline.registry.model.run import Run
from wedgeline.registry.state import State

MIN_OFFER_BYTES = 16 << 20  # The transfer of a smaller wedge costs less than a worker spends on its file.
NO_WEDGES = FrozenBitMap()


def _select_absent_frames(state: State, frame_set: FrameSet, frames: BitMap) -> BitMap:
    """Return the `frames` that are released, or that are archived and on no reachable receiver."""
    copies = state.copies.get_frame_copies(frame_set.frame_set_id)
    if not copies.list_archive_directories():
        return BitMap()
    lost_frames = frames & state.locations.find_lost_frames(frame_set.frame_set_id)
    return (frames & copies.released.numbers) | (lost_frames and lost_frames & copies.find_archived_frames())


def count_archive_only_frames(state: State, lost_records: Inventory) -> int:
    """Return how many of `lost_records`, which no reachable receiver holds, are frames that the archive supplies."""
    find_frames = functools.cache(
        lambda frame_set_id: state.copies.get_frame_copies(frame_set_id).find_readable_frames()
    )
    return sum(
        numbers.intersection_cardinality(find_frames(series.collection_id))
        for series, numbers in lost_records.items()
        if series.holds_frames and series.collection_id in state.frame_sets
    )


def locate_archived_frames(state: State, frame_set: FrameSet, frames: BitMap) -> control.ArchivedFrames | None:
    if not (absent_frames := _select_absent_frames(state, frame_set, frames)):
        return None
    copies = state.copies.get_frame_copies(frame_set.frame_set_id)
    discarded_frames = frames & copies.released.numbers & copies.discarded.numbers
    return control.ArchivedFrames(
        bitmaps.serialize_bitmap(absent_frames), bitmaps.serialize_bitmap(discarded_frames), copies.list_locations()
    )


def create_archive_offer(state: State, run: Run, wedge_index: int, table: bytes) -> control.ArchiveOffer | None:
    """Under `--keep hits` there are no drafts, because most of their bytes would be written for nothing."""
    archive = state.copies.archive
    if archive is None or sum(list_sizes(table)) < MIN_OFFER_BYTES:
        return None
    copies, frames = state.copies.get_frame_copies(run.info.frame_set_id), run.get_wedge_frames(wedge_index)
    directory = copies.find_directory(run.info, archive.archive_id)
    absent_frames = frames - copies.get_frames(directory)
    needs_draft = absent_frames == frames and not (archive.keeps_only_hits or run.info.original_run)
    if directory is None or (absent_frames and not needs_draft):
        return None
    return control.ArchiveOffer(copies.locate_directory(directory), has_wedge=not absent_frames)


def locate_archived_objects(state: State, run: Run, objects: Inventory) -> control.ArchivedObjects:
    return control.ArchivedObjects(
        [RecordSet.create(series, numbers) for series, numbers in objects.items()],
        state.copies.get_frame_copies(run.info.frame_set_id).list_locations(),
        state.copies.list_result_files(run.info),
        run.record.creation_time,
    )


def find_released_attachments(state: State, run: Run) -> Inventory:
    if not state.locations.get_released_objects(run.run_id):
        return {}
    return index_objects(filter(state.locations.is_object_released, run.info.attachments.values()))


def find_archived_wedges(state: State, run: Run) -> BitMap:
    """Return the wedges that wait for a worker, and that only a worker which can read the archive can process."""
    wedge_indexes = run.full - run.completed - run.awaiting_parent
    if find_released_attachments(state, run):
        return wedge_indexes
    frames = bitmaps.expand_blocks(wedge_indexes, run.info.wedge_size) - run.excluded
    return bitmaps.find_overlapping_blocks(_select_absent_frames(state, run.frame_set, frames), run.info.wedge_size)


def find_unreachable_wedges(state: State, run: Run) -> AbstractBitMap:
    """Return the unprocessed wedges with a frame which neither a reachable receiver nor the archive has.

    No attempt at them can succeed, and each would occupy a worker's slot until its read times out.
    """
    locations = state.locations
    if not (locations.lost and locations.receivers):  # Without a receiver, no inventory shows that a frame is absent.
        return NO_WEDGES
    frames = locations.find_lost_frames(run.info.frame_set_id) - run.excluded
    if frames:
        frames -= state.copies.get_frame_copies(run.info.frame_set_id).find_archived_frames()
    return (bitmaps.find_overlapping_blocks(frames, run.info.wedge_size) & run.full) - run.completed
