"""Moves the frame tables and wedge records of idle, drained runs out of etcd.

A job stores immutable packed parts on the receivers, one at a time. Then one atomic group writes a summary and
deletes the keys that the parts replace. Nothing is ever unpacked: a later change is stored in etcd as usual, on top
of the summary, and the next job appends further parts.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import msgspec

from wedgeline.protocol.control import FailedFrames
from wedgeline.protocol.records import ObjectPointer, RecordSet, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.batches import MAX_GROUP_SIZE
from wedgeline.registry.frame_sets.frame_set import FrameLog, FrameSet, RowStore
from wedgeline.registry.packed_parts import WritePart
from wedgeline.registry.runs.run import PackedWedges, Run
from wedgeline.registry.state import State

PART_FRAME_COUNT = 1 << 17
PART_WEDGE_COUNT = 2000
MAX_JOB_COUNT = 4
RETRY_DELAY = 10.0

PartContent = tuple[object, int, int, int]  # The value to store, then the other fields of `PackedPart`.


@dataclass(slots=True)
class Job:
    collection: Run | FrameSet
    version: int
    contents: Iterator[PartContent]
    parts: list[schema.PackedPart] = field(default_factory=list)  # The last one is being written.


def iter_frame_parts(rows: RowStore) -> Iterator[PartContent]:
    remaining = rows.numbers.copy()
    while numbers := bitmaps.take_lowest(remaining, PART_FRAME_COUNT):
        remaining -= numbers
        yield rows.get_rows(numbers).tobytes(), numbers.min(), numbers.max(), len(numbers)


def iter_wedge_parts(committed: list[schema.WedgeRecord]) -> Iterator[PartContent]:
    for start in range(0, len(committed), PART_WEDGE_COUNT):
        wedges = committed[start : start + PART_WEDGE_COUNT]
        indexes = [wedge.wedge_index for wedge in wedges]
        records = [msgspec.Raw(msgspec.msgpack.encode(wedge)) for wedge in wedges]
        yield PackedWedges(indexes, records), min(indexes), max(indexes), len(wedges)


def get_frame_set(collection: Run | FrameSet) -> FrameSet:
    return collection.frame_set if isinstance(collection, Run) else collection


class Packer:
    def __init__(self, state: State) -> None:
        self._state = state
        self._jobs: dict[int, Job] = {}  # By collection id.

    def has_job(self, collection_id: int) -> bool:
        """Whether a part of the collection that is not required may still become so."""
        return collection_id in self._jobs

    def start_jobs(self) -> None:
        state = self._state
        for collection_id, change_time in list(state.change_times.items()):
            if len(self._jobs) >= MAX_JOB_COUNT:
                return
            if state.clock.service - change_time < state.settings.pack_delay or collection_id in self._jobs:
                continue
            collection = state.runs.get(collection_id) or state.frame_sets[collection_id]
            frame_set = get_frame_set(collection)
            run_ids = [collection_id] if isinstance(collection, Run) else frame_set.run_ids
            if collection.is_packed:
                del state.change_times[collection_id]
            elif all(state.runs[run_id].is_drained for run_id in run_ids):
                contents = (
                    iter_wedge_parts(collection.committed)
                    if isinstance(collection, Run)
                    else iter_frame_parts(collection.rows)
                )
                self._jobs[collection_id] = Job(collection, frame_set.version, contents)
                self._advance_job(collection_id)

    def finish_write(self, pointer: ObjectPointer, is_stored: bool) -> None:
        collection_id = pointer.collection_id
        job = self._jobs[collection_id]
        is_deleted = collection_id in self._state.tombstones
        if is_stored and not is_deleted and job.version == get_frame_set(job.collection).version:
            self._advance_job(collection_id)
            return
        del self._jobs[collection_id]
        if not is_deleted:
            self._state.change_times[collection_id] = self._state.clock.service + (0 if is_stored else RETRY_DELAY)

    def _advance_job(self, collection_id: int) -> None:
        state, job = self._state, self._jobs[collection_id]
        if content := next(job.contents, None):
            payload = schema.encode_stored(content[0])
            pointer = ObjectPointer.create(collection_id, state.allocate_id(), payload)
            job.parts.append(schema.PackedPart(pointer, *content[1:]))
            state.part_cache.requests.append(
                WritePart(pointer, get_frame_set(job.collection).record.primaries, payload)
            )
            return
        del self._jobs[collection_id], state.change_times[collection_id]
        self._require_metadata(part.pointer for part in job.parts)
        if isinstance(job.collection, Run):
            self._summarize_run(job.collection, job.parts)
        else:
            self._summarize_frame_set(job.collection, job.parts)
        state.batches.end_group()

    def _summarize_run(self, run: Run, parts: list[schema.PackedPart]) -> None:
        summary = schema.RunSummaryRecord(
            run.run_id,
            run.parts + parts,
            self._state.locations.list_required(run.run_id),
            bitmaps.serialize_bitmap(run.completed),
            run.counters,
            run.mean_wedge_seconds,
        )
        if self._replace_keys(summary, schema.WedgeRecord.format_key(run.run_id)):
            run.parts, run.wedges, run.committed, run.is_packed = summary.parts, {}, [], True

    def _summarize_frame_set(self, frame_set: FrameSet, parts: list[schema.PackedPart]) -> None:
        frame_set_id = frame_set.frame_set_id
        summary = schema.FrameSummaryRecord(
            frame_set_id,
            frame_set.parts + parts,
            self._state.locations.list_required(frame_set_id),
            frame_set.saved_bytes,
            [FailedFrames(bitmaps.serialize_bitmap(frames), reason) for reason, frames in frame_set.failures.items()],
        )
        if self._replace_keys(summary, schema.FrameLogRecord.format_key(frame_set_id)):
            frame_set.parts, frame_set.is_packed = summary.parts, True
            frame_set.rows, frame_set.log = RowStore(), FrameLog(frame_set_id)

    def _replace_keys(self, summary: schema.Record, prefix: bytes) -> bool:
        """A summary that is too large for one transaction is not written, and its collection stays in etcd."""
        if len(schema.encode_stored(summary)) > MAX_GROUP_SIZE:
            return False
        self._state.batches.put_record(summary)
        self._state.batches.delete_prefix(prefix)
        return True

    def restore_run(self, summary: schema.RunSummaryRecord) -> None:
        run = self._state.runs[summary.run_id]
        self._state.locations.release_collection(run.run_id)  # The summary lists the attachments too.
        self._restore_required(summary.required)
        self._require_metadata([*run.info.attachments.values(), *(part.pointer for part in summary.parts)])
        run.completed = decode_bitmap(summary.completed_wedges)
        run.ready -= run.completed
        run.advance_watermark()
        run.parts, run.counters, run.mean_wedge_seconds = summary.parts, summary.counters, summary.mean_wedge_seconds
        run.is_packed = True

    def restore_frame_set(self, summary: schema.FrameSummaryRecord) -> None:
        frame_set, locations = self._state.frame_sets[summary.frame_set_id], self._state.locations
        self._restore_required(summary.required)
        self._require_metadata(part.pointer for part in summary.parts)
        frame_set.saved = bitmaps.compute_union(
            locations.required[series] for series in locations.list_series(summary.frame_set_id) if series.holds_frames
        )
        frame_set.saved |= self._state.copies.get_frame_copies(summary.frame_set_id).released.numbers
        frame_set.add_failures(summary.failures)
        frame_set.parts, frame_set.saved_bytes, frame_set.is_packed = summary.parts, summary.saved_bytes, True

    def _restore_required(self, required: list[tuple[RecordSet, int]]) -> None:
        for records, byte_count in required:
            self._state.locations.require_records(
                records.series, records.decode_numbers(), byte_count, self._state.batches.position
            )

    def _require_metadata(self, pointers: Iterable[ObjectPointer]) -> None:
        for pointer in pointers:
            self._state.locations.require_metadata(pointer, self._state.batches.position)
