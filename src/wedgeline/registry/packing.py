"""Moves frame rows and the records of completed wedges out of etcd, so that a takeover loads only a tail.

A job stores the oldest rows of a frame set, or the oldest results of a run, as one immutable part on the receivers.
One atomic group appends a summary of them and deletes their keys. A collection is packed whenever it has a full part,
and entirely once it has had no new frame or result for `pack_delay`, whether or not it is finished. That delay doubles
with each further small part of a run that is not drained, so a slow trickle does not add a summary at every pause.

A small part, such as that of a short run, is *inline*: its summary holds it, and no receiver does.

Nothing that a job packs can change meanwhile: a saved row and a completed wedge are immutable. Nothing is unpacked,
and no summary is rewritten. The state is the sum of the summaries, in order, and of the keys that remain.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec
from pyroaring import BitMap

from wedgeline.backoff import compute_backoff
from wedgeline.protocol.control import FailedFrames
from wedgeline.protocol.groups import GroupStatus, add_group_counts
from wedgeline.protocol.records import ROW, ObjectPointer, RecordSet, Series, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.model.frame_log import LogSection
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.packed_parts import IndexedPart, PartIndex, WritePart
from wedgeline.registry.model.replica_policy import group_objects
from wedgeline.registry.model.run import (
    PackedWedges,
    Run,
    add_counters,
    count_inline_bytes,
    list_result_objects,
    take_results,
)
from wedgeline.registry.state import State

MAX_JOB_COUNT = 4
MAX_INLINE_PART_COUNT = 32  # One step makes at most this many inline parts.
MAX_PASS_COUNT = 500  # After a takeover, one step examines this many of the loaded frame sets.
MAX_MERGE_COUNT = 4  # One step merges at most this many blocks of non-hits.
MAX_LOG_KEY_COUNT = 1000  # One job stops adding log sections once it has this many keys to delete.
FREE_SMALL_PART_COUNT = 4  # A collection gets this many parts under half their full size after the plain `pack_delay`.
MAX_MERGED_FAILURE_SIZE = 1 << 20  # The merged failures of one summary take at most this many bytes.
MAX_PART_RESULT_BYTES = 4 << 20  # A part is full once its results have this many bytes.
RETRY_DELAY = 10.0
LOSS_SCAN_INTERVAL = 1.0


@dataclass(slots=True)
class Job:
    part: schema.PackedPart
    payload: bytes
    save_summary: Callable[[list[schema.PackedPart]], None]


def summarize_failures(frame_set: FrameSet, sections: list[LogSection]) -> list[FailedFrames]:
    """Return the failed frames of `sections` by their present reasons, or as reported if that is too large.

    Later reports can split one range into any number of bytes. The size of the reports themselves is bounded.
    """
    failed_frames = bitmaps.compute_union(section.failed_frames for section in sections)
    failures = [
        FailedFrames(bitmaps.serialize_bitmap(numbers & failed_frames), reason)
        for reason, numbers in frame_set.failures.items()
        if numbers.intersect(failed_frames)
    ]
    if sum(len(failure.frames) + len(failure.reason.encode()) for failure in failures) <= MAX_MERGED_FAILURE_SIZE:
        return failures
    return [failure for section in sections for failure in section.failures]


def _needs_merge(run: Run) -> bool:
    return run.exclusions.needs_merge(is_final=(run.parent or run).is_drained)


class Packer:
    def __init__(self, state: State, has_reservation: Callable[[int], bool]) -> None:
        self._state = state
        self._has_reservation = has_reservation
        self._jobs: dict[int, Job] = {}  # The jobs are keyed by collection id.
        # `_loaded_parts` and `_loaded_results` are kept until `finish_page`.
        self._loaded_parts: list[schema.PackedPart] = []
        self._loaded_results: list[tuple[RecordSet, int]] = []
        self._subscription = state.changes.create_subscription()
        self._changed_ids: dict[int, None] = {}  # These collections may have a full part.
        self._merging_run_ids: dict[int, None] = {}  # These stages have small records of non-hits to merge.
        self._inline_part_count = 0  # The present step has made this many.
        self._retry_time = 0.0
        self._loss_scan_time = 0.0

    def has_job(self, collection_id: int) -> bool:
        """Return whether a part, or a chunk of added metadata, may be in transit to the collection."""
        return collection_id in self._jobs or self._has_reservation(collection_id)

    def start_jobs(self) -> None:
        state = self._state
        self._replace_lost_parts()
        for frame_set in filter(None, map(state.frame_sets.get, self._subscription.take_changes(MAX_PASS_COUNT))):
            self._add_changed_ids([frame_set.frame_set_id, *frame_set.run_ids])
            self._merging_run_ids |= {run.run_id: None for run in state.list_runs(frame_set) if _needs_merge(run)}
        self._merge_non_hits()
        if state.clock.service < self._retry_time:
            return
        times, idle_time = state.change_times, state.clock.service - state.settings.pack_delay
        idle_ids = itertools.takewhile(lambda collection_id: times[collection_id] <= idle_time, times)
        examined_ids, self._inline_part_count = [], 0
        for collection_id in itertools.chain(self._changed_ids, idle_ids):
            if len(self._jobs) >= MAX_JOB_COUNT or self._inline_part_count >= MAX_INLINE_PART_COUNT:
                break
            if collection_id in times and collection_id not in self._jobs:
                self._pack_collection(collection_id, state.clock.service - times[collection_id])
            examined_ids.append(collection_id)
        for collection_id in examined_ids:
            self._changed_ids.pop(collection_id, None)
            if collection_id in times and not self._has_tail(collection_id):
                del times[collection_id]

    def _merge_non_hits(self) -> None:
        """Each merge is a write, so a run that needs another one comes back with the next changes."""
        for run_id in list(itertools.islice(self._merging_run_ids, MAX_MERGE_COUNT)):
            del self._merging_run_ids[run_id]
            if (run := self._state.runs.get(run_id)) and _needs_merge(run):
                run.exclusions.merge_non_hits(self._state.batches)

    def _add_changed_ids(self, collection_ids: list[int]) -> None:
        self._changed_ids.update(dict.fromkeys(filter(self._state.change_times.__contains__, collection_ids)))

    def _has_tail(self, collection_id: int) -> bool:
        run = self._state.runs.get(collection_id)
        return bool(run.committed if run else self._state.frame_sets[collection_id].log.sections)

    def _pack_collection(self, collection_id: int, idle_seconds: float) -> None:
        state = self._state
        if not self._has_tail(collection_id):
            return
        if run := state.runs.get(collection_id):
            is_idle = self._is_idle(idle_seconds, run.is_drained, run.parts, state.settings.part_wedge_count)
            self._pack_wedges(run, is_idle)
        else:
            frame_set, full_count = state.frame_sets[collection_id], state.settings.part_frame_count
            self._pack_frames(frame_set, self._is_idle(idle_seconds, frame_set.is_closed, frame_set.parts, full_count))

    def _is_idle(self, idle_seconds: float, is_final: bool, parts: PartIndex, full_entry_count: int) -> bool:
        delay = self._state.settings.pack_delay
        if idle_seconds < delay or is_final:
            return idle_seconds >= delay
        small_count = sum(2 * entry.part.entry_count < full_entry_count for entry in parts.entries)
        return idle_seconds >= compute_backoff(small_count - FREE_SMALL_PART_COUNT + 2, delay, math.inf)

    def finish_write(self, pointer: ObjectPointer, is_stored: bool) -> None:
        state = self._state
        job = self._jobs.pop(pointer.collection_id)
        if pointer.collection_id in state.tombstones:
            return
        if is_stored:
            job.save_summary([job.part])
            state.part_cache.store_payload(pointer, job.payload)  # Workers and readers are seldom far behind.
        else:
            self._retry_time = state.clock.service + RETRY_DELAY
            self._add_changed_ids([pointer.collection_id])

    def _start_job(
        self,
        collection_id: int,
        primaries: list[str],
        content: object,
        numbers: BitMap,
        save_summary: Callable[[list[schema.PackedPart]], None],
    ) -> None:
        payload = schema.encode_stored(content)
        pointer = ObjectPointer.create(collection_id, self._state.allocate_id(), payload)
        part = schema.PackedPart(pointer, numbers.min(), numbers.max(), len(numbers))
        if len(payload) <= self._state.settings.max_inline_part_size:
            self._inline_part_count += 1
            save_summary([msgspec.structs.replace(part, payload=payload)])
        else:
            self._jobs[collection_id] = Job(part, payload, save_summary)
            self._state.part_cache.requests.append(WritePart(pointer, primaries, payload))

    def _replace_keys(self, summary: schema.Record, keys: list[bytes]) -> None:
        batches = self._state.batches
        batches.put_record(summary)
        for key in keys:
            batches.delete_key(key)
        batches.end_group()

    def _require_records(self, parts: list[schema.PackedPart], required: list[tuple[RecordSet, int]]) -> None:
        locations, position = self._state.locations, self._state.batches.position
        for records, byte_count in required:
            locations.require_records(records.series, records.decode_numbers(), byte_count, position)
        locations.require_metadata((part.pointer for part in parts if part.payload is None), position)

    def finish_page(self) -> None:
        """Require the objects of the summaries just loaded. One step for each series keeps a takeover short."""
        objects: dict[Series, list[tuple[bytes, int]]] = {}
        parts, results, self._loaded_parts, self._loaded_results = self._loaded_parts, self._loaded_results, [], []
        for records, byte_count in results:
            objects.setdefault(records.series, []).append((records.bitmap, byte_count))
        for series, entries in objects.items():
            data, byte_counts = zip(*entries, strict=True)
            numbers = bitmaps.compute_union(map(decode_bitmap, data))
            self._state.locations.require_records(series, numbers, sum(byte_counts), self._state.batches.position)
        self._require_records(parts, [])

    def _compress_required(self, collection_id: int) -> None:
        """Bitmaps that grew number by number take a bit for each, until they are converted to ranges."""
        for series in self._state.locations.list_series(collection_id):
            self._state.locations.required[series].run_optimize()

    # Runs

    def _pack_wedges(self, run: Run, is_idle: bool) -> None:
        part_wedge_count = self._state.settings.part_wedge_count
        if is_idle or len(run.committed) >= part_wedge_count or run.committed_bytes >= MAX_PART_RESULT_BYTES:
            wedges = take_results(run.committed[:part_wedge_count], MAX_PART_RESULT_BYTES)
            indexes = [wedge.wedge_index for wedge in wedges]
            content = PackedWedges(indexes, [msgspec.Raw(msgspec.msgpack.encode(wedge)) for wedge in wedges])
            save_summary = partial(self._summarize_wedges, run, wedges)
            self._start_job(run.run_id, run.info.primaries, content, BitMap(indexes), save_summary)

    def _summarize_wedges(self, run: Run, wedges: list[schema.WedgeRecord], parts: list[schema.PackedPart]) -> None:
        counters: dict[str, int] = {}
        groups: dict[str, GroupStatus] = {}
        for wedge in wedges:
            assert wedge.result is not None
            add_counters(
                counters, {name: value for name, value in wedge.result.counters.items() if name in run.counters}
            )
            if wedge.result.groups:
                add_group_counts(groups, wedge.result.groups.counts)
            run.committed_bytes -= wedge.result.estimate_size()
            del run.wedges[wedge.wedge_index]
        del run.committed[: len(wedges)]
        self._state.inline_bytes -= count_inline_bytes(wedges)
        pointers = list_result_objects(wedges)
        required = [(RecordSet.create(series, numbers), size) for series, numbers, size in group_objects(pointers)]
        indexes = BitMap(wedge.wedge_index for wedge in wedges)
        marks = [
            frames for wedge in wedges if wedge.result and (frames := wedge.result.decode_hit_frames()) is not None
        ]
        inferred_flags = [wedge.result.is_inferred for wedge in wedges if wedge.result]
        summary = schema.RunSummaryRecord(
            run.run_id,
            parts,
            required,
            bitmaps.serialize_bitmap(indexes),
            counters,
            run.mean_wedge_seconds,
            self._state.allocate_id(),
            sum(map(len, marks)),
            len(marks),
            sum(wedge.result.is_complete for wedge in wedges if wedge.result),
            groups,
            len(wedges) - len(pointers),
            None if None in inferred_flags else inferred_flags.count(True),
        )
        run.parts.add_parts(parts, indexes)
        self._require_records(parts, [])
        self._compress_required(run.run_id)
        self._replace_keys(summary, [wedge.key for wedge in wedges])

    def restore_run(self, summary: schema.RunSummaryRecord) -> None:
        run, indexes = self._state.runs[summary.run_id], decode_bitmap(summary.completed_wedges)
        self._loaded_parts += summary.parts
        self._loaded_results += summary.required
        run.parts.add_parts(summary.parts, indexes)
        run.completed |= indexes
        run.ready -= indexes
        add_counters(run.counters, summary.counters)
        add_group_counts(run.groups, summary.groups)
        run.hit_frame_count += summary.hit_frame_count
        run.marked_wedge_count += summary.marked_wedge_count
        if summary.inferred_result_count is not None:
            run.inferred_result_count += summary.inferred_result_count
            run.declared_result_count += summary.marked_wedge_count - summary.inferred_result_count
        run.complete_result_count += summary.complete_result_count
        run.inline_result_count += summary.inline_result_count
        run.result_bytes += sum(size for _, size in summary.required)
        run.mean_wedge_seconds = summary.mean_wedge_seconds

    # Frame sets

    def _pack_frames(self, frame_set: FrameSet, is_idle: bool) -> None:
        sections = []
        size = key_count = 0
        for section in frame_set.log.sections:
            sections.append(section)
            size += section.size
            key_count += len(section.sequences)
            if size >= self._state.settings.part_frame_count * ROW.size or key_count >= MAX_LOG_KEY_COUNT:
                break
        else:
            if not is_idle:
                return
        frame_set.log.close_section()
        save_summary = partial(self._summarize_frames, frame_set, sections)
        if numbers := bitmaps.compute_union(section.frames for section in sections) & frame_set.rows.numbers:
            table = frame_set.rows.get_rows(numbers).tobytes()
            self._start_job(frame_set.frame_set_id, frame_set.record.primaries, table, numbers, save_summary)
        else:
            save_summary([])

    def _summarize_frames(
        self, frame_set: FrameSet, sections: list[LogSection], parts: list[schema.PackedPart]
    ) -> None:
        """The summary has the present addresses and reasons. Loading repeats the later records that changed them."""
        frame_set_id, locations = frame_set.frame_set_id, self._state.locations
        frames = bitmaps.compute_union(section.frames for section in sections)
        summary = schema.FrameSummaryRecord(
            frame_set_id,
            parts,
            [
                (RecordSet(series, bitmaps.serialize_bitmap(numbers)), len(numbers) * locations.get_mean_size(series))
                for series in locations.list_series(frame_set_id)
                if series.holds_frames and (numbers := frames & locations.required[series])
            ],
            sum(section.saved_bytes for section in sections),
            summarize_failures(frame_set, sections),
            self._state.allocate_id(),
            bitmaps.serialize_bitmap(frames),
        )
        del frame_set.log.sections[: len(sections)]
        frame_set.rows.remove_rows(frames - bitmaps.compute_union(section.frames for section in frame_set.log.sections))
        frame_set.parts.add_parts(parts, frames)
        frame_set.saved.run_optimize()
        self._require_records(parts, [])
        self._compress_required(frame_set_id)
        sequences = [sequence for section in sections for sequence in section.sequences]
        self._replace_keys(
            summary, [schema.FrameLogRecord.format_key(frame_set_id, sequence) for sequence in sequences]
        )

    def restore_frame_set(self, summary: schema.FrameSummaryRecord, frames: BitMap) -> None:
        frame_set = self._state.frame_sets[summary.frame_set_id]
        if frames.intersect(frame_set.saved):
            self._state.locations.stop_requiring_frames(summary.frame_set_id, frames)
        self._loaded_parts += summary.parts
        self._require_records([], summary.required)
        frame_set.parts.add_parts(summary.parts, frames)
        frame_set.saved |= frames
        frame_set.saved_bytes += summary.saved_bytes
        frame_set.add_failures(summary.failures)

    def _replace_lost_parts(self) -> None:
        """Recover the rows of each lost frame part. It is given up only once all are stored again, as it may return."""
        state = self._state
        if state.clock.service < self._loss_scan_time or (
            state.locations.lost and not state.locations.may_abandon_parts
        ):
            return
        self._loss_scan_time = state.clock.service + LOSS_SCAN_INTERVAL
        damaged_ids = {series.collection_id for series in state.locations.lost if not series.holds_frames}
        for frame_set_id in sorted(damaged_ids & state.frame_sets.keys()):
            frame_set = state.frame_sets[frame_set_id]
            for entry in frame_set.parts.entries:
                if state.locations.is_object_lost(entry.part.pointer):
                    self._replace_lost_part(frame_set, entry)

    def _replace_lost_part(self, frame_set: FrameSet, lost: IndexedPart) -> None:
        state = self._state
        unknown_frames = lost.numbers - frame_set.rows.numbers
        for part, numbers in frame_set.parts.iter_parts(lost.numbers):
            if len(numbers) == part.entry_count and not state.locations.is_object_lost(part.pointer):
                unknown_frames -= numbers
        if unknown_frames:
            state.row_recovery.request_rows(frame_set.frame_set_id, unknown_frames)
        else:
            record = schema.LostPartRecord(frame_set.frame_set_id, lost.part.pointer.object_id)
            self.forget_part(record)
            state.batches.put_record(record)
            state.batches.end_group()

    def forget_part(self, record: schema.LostPartRecord) -> None:
        for part, numbers in self._state.frame_sets[record.frame_set_id].parts.entries:
            if part.pointer.object_id == record.object_id:
                numbers.clear()
                self._state.locations.stop_requiring_object(part.pointer)
