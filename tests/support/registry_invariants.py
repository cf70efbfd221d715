"""What must hold between any two events of the state machine. The checks cost O(state)."""

import itertools
from typing import Any

from pyroaring import BitMap

from tests.support.index_invariants import check_indexes
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry import bitmaps
from wedgeline.registry.machine import StateMachine
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.optional_frames import classify_omissions
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.model.run import Run, count_inline_bytes
from wedgeline.registry.schema import SessionState


def check_invariants(machine: StateMachine) -> None:
    """Raise `AssertionError` with the name of the first invariant that is broken."""
    check_state(machine)
    check_indexes(machine)


def check_state(machine: StateMachine) -> None:
    state, locations = machine.state, machine.state.locations
    for frame_set in state.frame_sets.values():
        _check_frame_set(machine, frame_set)
    for run in state.runs.values():
        _check_run(machine, run)
    assert len(state.runs_by_name) == len(state.runs), "run names are unique"
    lease_count = sum(len(run.leased) for run in state.runs.values())
    assert len(machine.scheduler.leases) == lease_count, "each lease belongs to one leased wedge"
    inline_bytes = sum(count_inline_bytes(run.committed) for run in state.runs.values())
    assert state.inline_bytes == inline_bytes <= state.settings.max_inline_bytes, "inline results stay in their limit"
    collection_ids = state.runs.keys() | state.frame_sets.keys()
    assert not state.grants.collection_ids & (collection_ids | state.tombstones), "granted ids are not in use"
    assert not collection_ids & state.tombstones, "no live collection has a tombstone"
    assert {series.collection_id for series in locations.required} <= collection_ids, "required records have an owner"
    for inventory in (*locations.assessments, locations.metadata):
        assert _is_subset(inventory, locations.required), "only required records are assessed"
    for series, numbers in locations.required.items():
        assert not numbers.intersect(locations.get_droppable_records(series)), "no required record has the target none"


def _is_subset(inventory: Inventory, other: Inventory) -> bool:
    return all(series in other and numbers <= other[series] for series, numbers in inventory.items())


def _check_frame_set(machine: StateMachine, frame_set: FrameSet) -> None:
    locations = machine.state.locations
    addresses = [
        locations.required[series] for series in locations.list_series(frame_set.frame_set_id) if series.holds_frames
    ]
    kept = frame_set.saved - locations.get_released_frames(frame_set.frame_set_id)
    assert bitmaps.compute_union(addresses) == kept, "each saved frame is required or released"
    assert sum(map(len, addresses)) == len(kept), "each saved frame has one address"
    logged = bitmaps.compute_union(section.frames for section in frame_set.log.sections)
    assert frame_set.rows.numbers == logged, "exactly the rows of the frame log are in memory"
    if all(numbers for _, numbers in frame_set.parts.entries):  # No part is lost.
        packed = bitmaps.compute_union(numbers for _, numbers in frame_set.parts.entries)
        assert logged | packed == frame_set.saved, "each saved frame has a row"
    assert not frame_set.saved or frame_set.saved.max() < frame_set.extent, "the frame count covers each saved frame"
    assert frame_set.run_ids, "each frame set has a run"
    for first, second in itertools.combinations(frame_set.active_sessions.values(), 2):
        assert not first.partition.overlaps(second.partition), "each frame number has one writer"
    for session_id, record in frame_set.sessions.items():
        is_active = record.state in (SessionState.OPEN, SessionState.SEALING)
        assert (session_id in frame_set.active_sessions) == (session_id in machine.sessions.active) == is_active


def _check_run(machine: StateMachine, run: Run) -> None:
    frame_set = run.frame_set
    omitted, size = run.find_omitted_frames(), run.info.wedge_size
    numbers = bitmaps.create_range(0, run.wedge_count * size)
    omitted |= bitmaps.compute_union(classify_omissions(run, numbers).values())
    empty = frame_set.find_covered_wedges(omitted, size)
    full = frame_set.find_covered_wedges(frame_set.saved | omitted, size) - empty
    assert run.full == full, "exactly the wedges that have frames and wait for none are released"
    assert run.skipped <= frame_set.find_covered_wedges(run.excluded, size), (
        "the frames of a skipped wedge are excluded"
    )
    for index in run.completed:
        assert run.get_wedge_range(index) - run.excluded <= frame_set.saved, "a result covers each frame or excludes it"
    wedge_indexes = sorted([*run.awaiting_parent, *run.ready, *run.waiting, *run.leased, *run.completed])
    assert wedge_indexes == (list(full) if run.info.processor else []), "each released wedge is in exactly one state"
    if run.parent:
        assert not run.awaiting_parent & run.parent.completed, "a stage does not wait for a result that exists"
        assert not run.ready - run.parent.completed - BitMap(run.wedges), "a stage waits for its parent's result"
    else:
        assert not run.awaiting_parent, "only a stage with a parent waits for one"
    passed = run.completed | run.skipped
    known_count = (
        run.wedge_count if frame_set.is_finished else frame_set.saved.max() // size + 1 if frame_set.saved else 0
    )
    assert run.watermark <= max(known_count, run.record.lowest_watermark), (
        "the watermark passes only wedges that have existed"
    )
    assert bitmaps.create_range(0, min(run.watermark, known_count)) <= passed, (
        "each wedge below the watermark has a result"
    )
    assert run.watermark not in passed, "the watermark stops only at a hole"
    packed_count = run.parts.entry_offsets[-1]
    cursors = [wedge.result.cursor for wedge in run.committed if wedge.result]
    assert cursors == list(range(packed_count + 1, len(run.completed) + 1)), "each result has the next cursor"
    for index, wedge in run.wedges.items():
        assert (wedge.lease is not None) == (index in run.leased), "a leased wedge has a stored lease"
        assert (wedge.result is not None) == (index in run.completed), "a completed wedge has a stored result"
        if wedge.lease:
            assert machine.scheduler.leases[wedge.lease.token].wedge is wedge, "a stored lease is open"
            assert wedge.lease.token < machine.state.next_id, "later tokens are higher"
        if wedge.result and wedge.result.payload is not None:
            pointer, required = wedge.result.pointer, machine.state.locations.required
            assert pointer.row[0] not in required.get(pointer.series, ()), "no inline result is required"
            assert pointer == ObjectPointer.create(run.run_id, pointer.object_id, wedge.result.payload), (
                "an inline result matches its pointer"
            )
        elif wedge.result and not machine.state.locations.is_object_released(wedge.result.pointer):
            pointer = wedge.result.pointer
            assert pointer.row[0] in machine.state.locations.required[pointer.series], "each result is required"


def _describe_file_copies(file_copies):
    frame_copies = file_copies._frame_copies.values()
    return (
        {record.directory_id: record for copies in frame_copies for record in copies.directories.values()},
        {
            (bitmap.frame_set_id, bitmap.bitmap_id): bitmap.numbers
            for copies in frame_copies
            for bitmap in copies.stored_bitmaps.values()
            if bitmap.numbers
        },
        file_copies.archives,
        {run_id: files for run_id, files in file_copies.result_files.items() if files},
    )


def describe_durable_state(machine: StateMachine) -> dict[str, Any]:
    """Return a value that is equal for a machine whose batches are all confirmed and for its successor."""
    state = machine.state
    return {
        "membership": state.membership,
        "copies": _describe_file_copies(state.copies),
        "tombstones": state.tombstones,
        "required": state.locations.required,
        "reported_series": state.locations.reported_series,
        "metadata": state.locations.metadata,
        "orphans": state.locations.orphans,
        "grants": state.grants.records,
        "sessions": machine.sessions.records,
        "frame_sets": {
            frame_set_id: (
                frame_set.record,
                frame_set.rows.get_rows(frame_set.rows.numbers).tobytes(),
                frame_set.parts.entries,
                (frame_set.chunks.entries, frame_set.chunks.keys),
                frame_set.saved_bytes,
                frame_set.classify_gaps(),
            )
            for frame_set_id, frame_set in state.frame_sets.items()
        },
        "runs": {
            run_id: (
                run.record,
                run.wedges,
                run.parts.entries,
                run.counters,
                run.exclusions.by_reason,
                run.exclusions.gaps,
                run.optional_gaps.by_reason,
                run.skipped,
                run.full,
                run.awaiting_parent,
                run.completed,
                run.failing,
                run.watermark,
                (run.hit_frame_count, run.marked_wedge_count, run.result_bytes, run.inline_result_count),
                state.locations.get_released_objects(run_id),
            )
            for run_id, run in state.runs.items()
        },
    }
