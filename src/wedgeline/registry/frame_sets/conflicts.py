"""Finds the frames of which a recovered registry has saved one version, while the receivers hold another.

Without the final report of a session, nothing shows whether its sender had an acknowledgment. Sealing saves the version
of the later session, which is the likelier one. A copy at another address is therefore a *possible conflict*, and is
neither dropped nor left behind by a drain, until a receiver has described it and its row equals the saved row.
A copy that differs stays until another run has saved it, or its run is deleted with `force`. No comparison is
persisted: a successor compares again.

An archive file holds only frames that were saved, so its version replaces one that rests on such a guess. It does not
replace one that a sender has reported: both were acknowledged then, and the file is kept as `*.damaged-*`.
"""

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import RecordSet, RecordTable, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet, parse_rows, select_rows, sort_unique_rows
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.state import State


def _find_uncompared_frames(state: State, series: Series) -> BitMap:
    frame_set = state.frame_sets.get(series.collection_id)
    frames = state.locations.select_possible_conflicts(series, state.locations.unclaimed.get(series, BitMap()))
    if frame_set is None or not frames:
        return BitMap()
    conflicts = frame_set.conflicts.get(series.origin)
    return (frames & frame_set.saved) - (conflicts.numbers if conflicts else BitMap())


def find_possible_conflicts(state: State, frame_set: FrameSet) -> BitMap:
    """Return the frames with a copy that differs from the saved version, or that has yet to be compared with it."""
    series_list = state.locations.list_unclaimed_series(frame_set.frame_set_id)
    uncompared_frames = bitmaps.compute_union(_find_uncompared_frames(state, series) for series in series_list)
    return uncompared_frames | frame_set.find_conflicting_frames()


def list_frames_to_compare(state: State, receiver: Receiver) -> list[RecordSet]:
    record_sets, remaining_count = [], MAX_REPORT_ROW_COUNT
    for series in state.locations.unclaimed if state.head.recovery_epoch else ():
        frames = _find_uncompared_frames(state, series) & receiver.inventory.get(series, BitMap())
        if frames := bitmaps.take_lowest(frames, remaining_count):
            record_sets.append(RecordSet.create(series, frames))
            remaining_count -= len(frames)
    return record_sets


def compare_frames(state: State, descriptions: list[RecordTable]) -> None:
    for description in descriptions:
        series, rows = description.series, sort_unique_rows(parse_rows(description.table))
        if not (frames := bitmaps.convert_to_bitmap(rows["number"]) & _find_uncompared_frames(state, series)):
            continue
        frame_set, rows = state.frame_sets[series.collection_id], select_rows(rows, frames)
        try:
            saved_rows = frame_set.get_rows(frames)
        except (PartMissError, UnavailableError):
            continue  # The saved rows are in a packed part. The receiver is asked again.
        is_conflict = np.not_equal(saved_rows["checksum"], rows["checksum"]) & (saved_rows["size"] > 0)
        identical_frames = bitmaps.convert_to_bitmap(rows["number"][~is_conflict])
        bitmaps.add_numbers(state.locations.identical_copies, series, identical_frames)
        if is_conflict.any():
            frame_set.conflicts[series.origin].put_rows(rows[is_conflict], frames - identical_frames)


def _remove_conflicts(frame_set: FrameSet, session_id: int, frames: BitMap) -> None:
    frame_set.conflicts[session_id].remove_rows(frames)
    if not frame_set.conflicts[session_id].numbers:
        del frame_set.conflicts[session_id]


def adopt_archived_versions(state: State, frame_set: FrameSet, table: bytes) -> None:
    """`table` has rows that were read from an archive file, and that differ from the saved rows.

    An adopted row gets an address that no receiver has, so the frame is lost there. Sealing then restores it from any
    copy with the same bytes. Without one, `Adopter` marks it as released. May raise `PartMissError`.
    """
    locations, rows = state.locations, sort_unique_rows(parse_rows(table))
    frames = bitmaps.convert_to_bitmap(rows["number"]) & frame_set.saved
    rows, saved_rows = select_rows(rows, frames), frame_set.get_rows(frames)
    frames = bitmaps.convert_to_bitmap(rows["number"][(rows != saved_rows) & (saved_rows["size"] > 0)])
    adopted_frames = frames & locations.find_unreported_frames(frame_set.frame_set_id)
    replaced = state.copies.get_frame_copies(frame_set.frame_set_id).replaced
    replaced.update_numbers(state.batches, frames - adopted_frames)
    if not adopted_frames:
        return
    for session_id in list(frame_set.conflicts):
        _remove_conflicts(frame_set, session_id, adopted_frames)
    for series in [series for series in locations.identical_copies if series.collection_id == frame_set.frame_set_id]:
        bitmaps.remove_numbers(locations.identical_copies, series, adopted_frames)
    state.save_frames(frame_set, state.allocate_id(), select_rows(rows, adopted_frames), [])


def resolve_conflicts(state: State, request: control.ResolveConflicts) -> control.Reply:
    """May raise `PartMissError`. A successor that still finds a copy reports its conflict again."""
    locations = state.locations
    frame_set, copy_frame_set = (state.get_run(run_id).frame_set for run_id in (request.run_id, request.copy_run_id))
    # `Adopter` needs the conflict of a lost frame, to tell that the receivers lack the saved version.
    lost_frames = bitmaps.compute_union(
        locations.find_lost_frames(each.frame_set_id) for each in (frame_set, copy_frame_set)
    )
    for session_id, conflicts in list(frame_set.conflicts.items()):
        series = Series(frame_set.frame_set_id, session_id)
        frames = (conflicts.numbers & copy_frame_set.saved) - lost_frames
        rows = conflicts.get_rows(frames)
        frames = bitmaps.convert_to_bitmap(rows["number"][rows == copy_frame_set.get_rows(frames)])
        _remove_conflicts(frame_set, session_id, frames)
        bitmaps.add_numbers(locations.identical_copies, series, frames)
        released_frames = frames & locations.get_released_frames(frame_set.frame_set_id)
        for receiver in locations.receivers.values():
            bitmaps.add_numbers(receiver.released_copies, series, receiver.select_stored(series, released_frames))
    replaced = state.copies.get_frame_copies(frame_set.frame_set_id).replaced
    replaced.update_numbers(state.batches, removed=replaced.numbers)
    return control.Done()
