"""Answers the export's questions from a registry dump, whose packed parts are objects on the receivers."""

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.run_knowledge import LOST_REASON, RELEASED_REASON, Reasons, RunKnowledge
from wedgeline.protocol.control import AcceptedResult, ChunkEntry
from wedgeline.protocol.records import ObjectPointer, Row
from wedgeline.registry.dump import load_dump
from wedgeline.registry.model.packed_parts import PartMissError, ReadPart
from wedgeline.registry.runs.code_identity import describe_code_difference
from wedgeline.registry.runs.labels import get_label_version, get_labels, list_label_records
from wedgeline.registry.status.queries import describe_results

PartReader = Callable[[ObjectPointer], bytes | None]
_Value = TypeVar("_Value")


class DumpReader:
    def __init__(self, path: Path) -> None:
        self._state = load_dump(path)
        self.registry_id = self._state.head.registry_id
        self.tombstones = self._state.tombstones
        self.receivers = self._state.membership.receivers

    def list_problems(self) -> list[str]:
        damaged_records = self._state.damaged_records
        return [f"the dump's {damaged_records.describe_errors()}"] if damaged_records.errors else []

    def list_descriptors(self) -> list[RunDescriptor]:
        runs = self._state.runs.values()
        return [RunDescriptor.create(self.registry_id, run.info, run.record.creation_time) for run in runs]

    def describe_run(self, run_id: int) -> RunKnowledge:
        if (run := self._state.runs.get(run_id)) is None:
            return RunKnowledge()
        frame_set, copies = run.frame_set, self._state.copies.get_frame_copies(run.info.frame_set_id)
        omissions = {each.reason: each.frames for each in run.classify_exclusions()}
        rejections: Reasons = {}  # These are not cut at the count. Nobody has rejected a late frame.
        for table in (each.exclusions for each in (run.parent, run) if each):
            for reason, frames in table.by_reason.items():
                rejections[reason] = rejections.get(reason, BitMap()) | (frames - table.gaps)
        position = self._state.head.position
        return RunKnowledge(
            frame_set.extent,
            frame_set.is_finished and not frame_set.is_frame_count_uncertain,
            frame_set.record.finish_reason,
            frame_set.saved,
            copies.discarded.numbers,
            frame_set.failures,
            {RELEASED_REASON: copies.released.numbers},
            rejections,
            omissions,
            run.completed,
            expected_frame_count=run.info.expected_frame_count,
            late_frames=run.find_late_frames() | (run.parent.find_late_frames() if run.parent else BitMap()),
            pause_reason=run.record.pause_reason,
            labels=get_labels(self._state, run),
            label_version=get_label_version(self._state, run),
            label_records=list_label_records(self._state, run),
            code_difference=describe_code_difference(run.record),
            status_positions=(position, position),
            lost_frames={LOST_REASON: copies.find_lost_frames()},
        )

    def list_saved_rows(self, frame_set_id: int, frames: BitMap, read_part: PartReader) -> list[Row]:
        """Return the rows that the dump has for `frames`, or none if they are in a lost part."""
        if (frame_set := self._state.frame_sets.get(frame_set_id)) is None:
            return []
        rows = self._call_with_parts(partial(frame_set.get_rows, frames), read_part)
        return [] if rows is None else [row for row in rows.tolist() if row[2]]  # A lost row has the checksum 0.

    def list_chunk_entries(self, frame_set_id: int) -> list[ChunkEntry]:
        frame_set = self._state.frame_sets.get(frame_set_id)
        return frame_set.chunks.entries if frame_set else []

    def is_doubt_settled(self, frame_set_id: int) -> bool:
        frame_set = self._state.frame_sets.get(frame_set_id)
        return frame_set is not None and frame_set.record.is_doubt_marker_settled

    def get_marker_id(self, path: Path) -> str:
        """Return the id of the archive that the dump's registry had at `path`, or an empty string."""
        archive = self._state.copies.archive
        return archive.marker_id if archive and archive.paths[0].path == bytes(path) else ""

    def iter_results(self, run_id: int, read_part: PartReader) -> Iterator[AcceptedResult]:
        """Yield the accepted results, except those of a lost part."""
        cursor, run = 0, self._state.runs.get(run_id)
        while run and cursor < len(run.completed):
            if wedges := self._call_with_parts(partial(run.list_committed, cursor), read_part):
                yield from describe_results(self._state, run, wedges)
                cursor += len(wedges)
            elif (part_index := run.find_cursor_part(cursor)) is not None:
                cursor = run.parts.entry_offsets[part_index + 1]
            else:
                return

    def _call_with_parts(self, function: Callable[[], _Value], read_part: PartReader) -> _Value | None:
        """Call `function` until it has the parts that it needs. Return None if one of them cannot be read."""
        cache = self._state.part_cache
        while True:
            try:
                return function()
            except UnavailableError:
                return None
            except PartMissError:
                pointers = [request.pointer for request in cache.requests if isinstance(request, ReadPart)]
                cache.requests.clear()
                if not pointers:
                    return None
                for pointer in pointers:
                    if (payload := read_part(pointer)) is None:
                        cache.record_failure(pointer, "no receiver returned an intact copy")
                    else:
                        cache.store_payload(pointer, payload)
