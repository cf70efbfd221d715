"""Deleting runs.

The registry cannot see files. The caller asks what a deletion would remove, reads that from the recorded exports, and
sends what it found with the request. The comparison and the deletion are one step, so a frame or result that arrived
during the verification blocks the deletion. `last_copy` decides, the tombstone persists that, and the reconciler passes
it to each receiver.

An export may replace a results file of a run that the cluster still has. It keeps the old file under another name until
`WithdrawResultExport` succeeds. That fails if the deletion came first, and otherwise invalidates the `verification_id`
of every deletion that may have read the old file. The ids are not persisted, so a takeover invalidates them too.
"""

import itertools

import msgspec
from pyroaring import BitMap

from wedgeline.errors import PreconditionError
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol import control
from wedgeline.protocol.records import (
    CALIBRATION_ATTACHMENT,
    CALIBRATION_RUN_PREFIX,
    ID_COUNTER_BITS,
    compute_checksum,
    decode_bitmap,
    format_numbers,
)
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.copies import compute_bitmap_checksum
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic, TopicKind
from wedgeline.registry.retention.discards import DiscardPolicy
from wedgeline.registry.retention.last_copy import Evidence, LastCopyGuard
from wedgeline.registry.runs.exclusion import transfer_exclusions
from wedgeline.registry.runs.labels import get_labels, transfer_labels
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

NO_CONTENTS = control.RunContents(BitMap().serialize(), BitMap().serialize(), [])
RUN_RECORD_TYPES = (
    schema.RunRecord,
    schema.ExclusionRecord,
    schema.OptionalGapsRecord,
    schema.ResultFilesRecord,
    schema.RunSummaryRecord,
    schema.GroupTallyRecord,
    schema.WedgeRecord,
    schema.ReleasedObjectsRecord,
)
FRAME_SET_RECORD_TYPES = (
    schema.FrameSetRecord,
    schema.DirectoryRecord,
    schema.BitmapBlockRecord,
    schema.FrameSummaryRecord,
    schema.LostPartRecord,
    schema.ChunkPageRecord,
    schema.FrameLogRecord,
    schema.SessionRecord,
)


def _are_frames_kept(run: Run) -> bool:
    """Return whether the deletion of `run` needs no export of its frames, because another run has them."""
    is_original_of_images = run.info.original_run is None and START_ATTACHMENT in run.info.attachments
    return len(run.frame_set.run_ids) > 1 and not is_original_of_images


def _count_last_chunks(run: Run) -> int:
    """Return the number of chunks of added metadata that an export must hold, which it must if it must hold frames."""
    return 0 if _are_frames_kept(run) else len(run.frame_set.chunks.entries)


class Deleter:
    def __init__(
        self, state: State, sessions: Sessions, scheduler: Scheduler, guard: LastCopyGuard, discards: DiscardPolicy
    ) -> None:
        self._state = state
        self._sessions = sessions
        self._scheduler = scheduler
        self._guard = guard
        self._discards = discards
        self._verification_ids: dict[int, int] = {}  # The verification ids are keyed by run id.
        self._verification_counter = itertools.count(1)

    def plan_deletion(self, _: PendingCall, request: control.PlanDeletion) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        if not self._state.locations.has_all_inventories():
            return INVENTORY_TOPIC
        self._require_no_obstacle(run)
        frames, names = self._list_last_copies(run)
        discarded_frames = self._state.copies.get_frame_copies(run.info.frame_set_id).discarded.numbers
        # A discard that no result confirms any more needs a file with the frame, as `select_removable_records` does.
        discarded_frames = self._discards.find_non_hits(run.frame_set, frames & discarded_frames)
        verification_id = (self._state.head.position.epoch << ID_COUNTER_BITS) + next(self._verification_counter)
        return control.RunContents(
            bitmaps.serialize_bitmap(frames - discarded_frames),
            bitmaps.serialize_bitmap(run.completed),
            names,
            bitmaps.serialize_bitmap(frames & discarded_frames),
            self._has_last_metadata(run),
            self._verification_ids.setdefault(run.run_id, verification_id),
            _count_last_chunks(run),
            self._compute_state_checksum(run),
        )

    def _compute_state_checksum(self, run: Run) -> int:
        """Cover the facts that only a manifest keeps, and that can change without a new frame or result."""
        frame_set = run.frame_set
        facts = (
            sorted(get_labels(self._state, run).items()),
            frame_set.is_finished,
            frame_set.frame_count,
            frame_set.is_frame_count_uncertain,
            compute_bitmap_checksum(run.find_omitted_frames()),
            len(run.exclusions.by_reason.get(control.NON_HIT_REASON, ())),
            run.record.pause_reason,
            len(frame_set.chunks.entries),
        )
        return compute_checksum(msgspec.msgpack.encode(facts))

    def withdraw_result_export(self, _: PendingCall, request: control.WithdrawResultExport) -> control.Reply:
        self._verification_ids.pop(self._state.get_run(request.run_id).run_id, None)
        return control.Done()

    def _has_last_metadata(self, run: Run) -> bool:
        other_runs = (other_run for other_run in self._state.list_runs(run.frame_set) if other_run is not run)
        return run.info.metadata_json not in (b"", b"{}", *(other_run.info.metadata_json for other_run in other_runs))

    def _require_no_obstacle(self, run: Run) -> None:
        obstacle = self._guard.find_obstacle(run.frame_set, None) or self._find_unlinked_frames(run)
        if obstacle := obstacle or self._find_calibration_user(run):
            raise PreconditionError(f"run {run.info.name} is not deleted without --force: {obstacle}")

    def _find_calibration_user(self, run: Run) -> str | None:
        """The exports of a scan's runs read their calibration from its run. Only such a run causes a pass over all."""
        for other in self._state.runs.values() if run.info.name.startswith(CALIBRATION_RUN_PREFIX) else ():
            is_attached = any(name.startswith(CALIBRATION_ATTACHMENT) for name in other.info.attachments)
            if other.acquisition_facts.calibration_run == run.info.name and not is_attached:
                return f"it holds the calibration of run {other.info.name}; delete it after the runs that name it"
        return None

    def _find_unlinked_frames(self, run: Run) -> str | None:
        """The user may remove the directory of a deleted run, so the runs that stay need links to its files first."""
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        other_ids = [run_id for run_id in run.frame_set.run_ids if run_id != run.run_id]
        frames = copies.find_run_stubs(run.run_id) - bitmaps.compute_union(map(copies.find_run_stubs, other_ids))
        frames |= copies.released.numbers & copies.find_run_frames(run.run_id)
        frames -= bitmaps.compute_union(map(copies.find_run_frames, other_ids))
        if not (frames and other_ids):
            return None
        return (
            f"only its archive directory holds frames {format_numbers(frames)}, which run "
            f"{self._state.runs[other_ids[0]].info.name} needs too; `wedgeline archive` links them. "
            "If they are in an earlier archive, "
            "`wedgeline export frames` of that run into its directory in the present archive copies them"
        )

    def _list_last_copies(self, run: Run) -> tuple[BitMap, list[str]]:
        """Return the frames and attachments that the cluster would no longer supply after the deletion of `run`.

        The results of every run over a set of images name the wedge files of the original run, so those must exist.
        """
        state, frame_set = self._state, run.frame_set
        other_runs = [other_run for other_run in state.list_runs(frame_set) if other_run is not run]
        kept_contents = {
            pointer.row[1:]
            for other_run in other_runs
            for pointer in other_run.info.attachments.values()
            if not (state.locations.is_object_lost(pointer) or state.locations.is_object_released(pointer))
        }
        copies = state.copies.get_frame_copies(frame_set.frame_set_id)
        are_frames_kept = _are_frames_kept(run)
        return (
            BitMap() if are_frames_kept else frame_set.saved - (copies.discarded.numbers & copies.released.numbers),
            [name for name, pointer in run.info.attachments.items() if pointer.row[1:] not in kept_contents],
        )

    def _require_copies(self, run: Run, verified: control.RunContents) -> None:
        def select_kept(numbers: BitMap, evidence: Evidence) -> BitMap:
            return numbers - self._guard.select_removable_records(run.frame_set, None, numbers, evidence)

        self._require_no_obstacle(run)
        frames, names = self._list_last_copies(run)
        frames = select_kept(frames, Evidence(decode_bitmap(verified.frames), decode_bitmap(verified.non_hits)))
        wedges = select_kept(run.completed, Evidence(decode_bitmap(verified.result_wedges)))
        verified_indexes = BitMap(index for index, name in enumerate(names) if name in verified.attachments)
        names = [names[index] for index in select_kept(BitMap(range(len(names))), Evidence(verified_indexes))]
        phrases = [
            f"{count} {kind} ({details}; use `wedgeline export {kind}`)"
            for count, kind, details in (
                (len(frames), "frames", format_numbers(frames)),
                (len(wedges), "results", f"wedges {format_numbers(wedges)}"),
                (len(names), "attachments", ", ".join(names)),
            )
            if count
        ]
        if self._has_last_metadata(run) and not verified.has_metadata:
            phrases.append("its metadata (use `wedgeline export attachments`)")
        if verified.metadata_chunk_count < _count_last_chunks(run):
            phrases.append("all of its added frame metadata (use `wedgeline export frames`)")
        if phrases:
            raise PreconditionError(
                f"run {run.info.name} is not deleted without --force: no verified export holds {' and '.join(phrases)}"
            )
        directories = self._state.copies.get_frame_copies(run.info.frame_set_id).directories.values()
        has_manifest = any(each.run_id == run.run_id and each.generation for each in directories)
        if has_manifest and verified.state_checksum not in (None, self._compute_state_checksum(run)):
            raise PreconditionError(
                f"run {run.info.name} is not deleted without --force: its labels, frame count, exclusions, pause or "
                "added frame metadata have changed during the verification; repeat the deletion"
            )
        has_result_exports = run.completed and self._state.copies.result_files.get(run.run_id)
        if has_result_exports and verified.verification_id != self._verification_ids.get(run.run_id):
            raise PreconditionError(
                f"run {run.info.name} is not deleted without --force: an export of its results may have been "
                "replaced during the verification; repeat the deletion"
            )

    def delete_run(self, _: PendingCall, request: control.DeleteRun) -> control.Reply | Topic:
        state = self._state
        if request.run_id in state.tombstones:
            return control.Done()
        run = state.get_run(request.run_id)
        frame_set = run.frame_set
        if obstacle := state.damaged_records.find_obstacle(frame_set.frame_set_id):
            raise PreconditionError(f"run {run.info.name} is not deleted, even with --force: {obstacle}")
        if not request.force:
            if not state.locations.has_all_inventories():
                return INVENTORY_TOPIC
            self._require_copies(run, request.verified or NO_CONTENTS)
            self._discards.protect_hits(run)
        transfer_exclusions(state, run)
        transfer_labels(state, run)
        for other in state.list_runs(frame_set):
            if other.record.source_run_id == run.run_id:  # It still inherits from the parent or the source of `run`.
                other.record.source_run_id = run.parent.run_id if run.parent else run.record.source_run_id
                state.batches.put_record(other.record)
                state.batches.end_group()
        self._scheduler.forget_run(run)
        self._verification_ids.pop(run.run_id, None)
        state.remove_run(run)
        state.part_cache.forget_parts(run.parts)
        self._delete_collection(run.run_id, RUN_RECORD_TYPES)
        if not frame_set.run_ids:
            self._sessions.forget_frame_set(frame_set)
            del state.frame_sets[frame_set.frame_set_id]
            state.part_cache.forget_parts(frame_set.parts)
            self._delete_collection(frame_set.frame_set_id, FRAME_SET_RECORD_TYPES)
        state.parked.notify_kinds(*TopicKind)
        return control.Done()

    def _delete_collection(self, collection_id: int, record_types: tuple[type[schema.Record], ...]) -> None:
        state = self._state
        state.tombstones.add(collection_id)
        state.batches.put_record(schema.TombstoneRecord(collection_id))
        state.copies.forget_collection(collection_id)
        state.change_times.pop(collection_id, None)
        state.locations.stop_requiring_collection(collection_id)
        for record_type in record_types:
            state.batches.delete_prefix(record_type.format_key(collection_id))
