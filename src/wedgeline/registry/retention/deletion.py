"""Deleting runs.

The registry cannot see files. The caller asks what a deletion would remove, reads that from the recorded exports, and
sends what it found with the request. The comparison and the deletion are one step, so a frame or result that arrived
during the verification blocks the deletion. `last_copy` decides, the tombstone persists that, and the reconciler passes
it to each receiver. A guessed run id gets no tombstone, because the id and its objects may be those of another run.

An export may replace a results file of a run that the cluster still has. It keeps the old file under another name until
`WithdrawResultExport` succeeds. That fails if the deletion came first, and otherwise invalidates the `verification_id`
of every deletion that may have read the old file. The ids are not persisted, so a takeover invalidates them too.
"""

import itertools

from pyroaring import BitMap

from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol import control
from wedgeline.protocol.records import EPOCH_MARGIN, ID_COUNTER_BITS, decode_bitmap, format_numbers
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.frame_sets.forgotten import add_placeholder, has_guessed_id, is_placeholder
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.inventory import find_readable_copies
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import INVENTORY_TOPIC, NotReadyError, PendingCall, Topic, TopicKind
from wedgeline.registry.retention.discards import DiscardPolicy
from wedgeline.registry.retention.last_copy import Evidence, LastCopyGuard
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

NO_CONTENTS = control.RunContents(BitMap().serialize(), BitMap().serialize(), [])
RUN_RECORD_TYPES = (
    schema.RunRecord,
    schema.ExclusionRecord,
    schema.ResultFilesRecord,
    schema.RunSummaryRecord,
    schema.WedgeRecord,
    schema.ReleasedObjectsRecord,
)
FRAME_SET_RECORD_TYPES = (
    schema.FrameSetRecord,
    schema.DirectoryRecord,
    schema.BitmapBlockRecord,
    schema.FrameSummaryRecord,
    schema.LostPartRecord,
    schema.FrameLogRecord,
    schema.SessionRecord,
)


class Deleter:
    def __init__(
        self, state: State, sessions: Sessions, scheduler: Scheduler, guard: LastCopyGuard, discards: DiscardPolicy
    ) -> None:
        self._state = state
        self._sessions = sessions
        self._scheduler = scheduler
        self._guard = guard
        self._discards = discards
        self._verification_ids: dict[int, int] = {}  # By run id.
        self._verification_counter = itertools.count(1)

    def plan_deletion(self, _: PendingCall, request: control.PlanDeletion) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        if not self._state.locations.has_all_inventories():
            return INVENTORY_TOPIC
        self._require_no_obstacle(run)
        frames, names = self._list_last_copies(run)
        discarded_frames = self._state.copies.get_frame_copies(run.info.frame_set_id).discarded.numbers
        verification_id = (self._state.head.position.epoch << ID_COUNTER_BITS) + next(self._verification_counter)
        return control.RunContents(
            bitmaps.serialize_bitmap(frames - discarded_frames),
            bitmaps.serialize_bitmap(run.completed),
            names,
            bitmaps.serialize_bitmap(frames & discarded_frames),
            self._has_last_metadata(run),
            self._verification_ids.setdefault(run.run_id, verification_id),
        )

    def withdraw_result_export(self, _: PendingCall, request: control.WithdrawResultExport) -> control.Reply:
        self._verification_ids.pop(self._state.get_run(request.run_id).run_id, None)
        return control.Done()

    def _has_last_metadata(self, run: Run) -> bool:
        other_runs = (other_run for other_run in self._state.list_runs(run.frame_set) if other_run is not run)
        return run.info.metadata_json not in (b"", b"{}", *(other_run.info.metadata_json for other_run in other_runs))

    def _require_no_obstacle(self, run: Run) -> None:
        if obstacle := self._guard.find_obstacle(run.frame_set, None) or self._find_unlinked_frames(run):
            raise PreconditionError(f"run {run.info.name} is not deleted without --force: {obstacle}")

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
            f"{self._state.runs[other_ids[0]].info.name} needs too; `wedgeline archive` links them"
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
        are_frames_kept = other_runs and (run.info.original_run or START_ATTACHMENT not in run.info.attachments)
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
        if phrases:
            raise PreconditionError(
                f"run {run.info.name} is not deleted without --force: no verified export holds {' and '.join(phrases)}"
            )
        has_result_exports = run.completed and self._state.copies.result_files.get(run.run_id)
        if has_result_exports and verified.verification_id != self._verification_ids.get(run.run_id):
            raise PreconditionError(
                f"run {run.info.name} is not deleted without --force: an export of its results may have been "
                "replaced during the verification; repeat the deletion"
            )

    def _require_archive_scan(self, run: Run) -> None:
        """The last known run takes its frames with it, and after a recovery a forgotten run may share them."""
        state, recovery_epoch = self._state, self._state.head.recovery_epoch
        if len(run.frame_set.run_ids) > 1 or run.info.frame_set_id >> ID_COUNTER_BITS >= recovery_epoch:
            return
        if not state.locations.has_all_inventories():  # A receiver may yet report a forgotten archive.
            raise NotReadyError(INVENTORY_TOPIC)
        if (archive := state.copies.archive) and archive.scanned_epoch < recovery_epoch:
            raise UnavailableError(
                f"run {run.info.name} is not deleted yet, even with --force: the registry was restored, and "
                f"the archive {archive.paths[0].format_path()} may hold a forgotten run that shares its frames; start "
                "`wedgeline archive` there, or, if that archive is gone for good, use `wedgeline archive DIR --forget`"
            )

    def _may_have_forgotten_successor(self, run: Run) -> bool:
        """Whether a recovery may have undone a deletion of `run` that left its frames to another, forgotten run.

        A receiver that learns of such a deletion stores the id of `run`, except in version 0.3.1 and earlier, and
        removes its objects. It is ruled out only if every receiver has reported its ids, the receivers still hold all
        the objects from before the recovery, and one of those predates every recovery. Frames in the present archive
        need no run, and a lost frame needs one while a receiver can return with it.
        """
        state, frame_set, locations = self._state, run.frame_set, self._state.locations
        if len(frame_set.run_ids) > 1 or run.run_id >> ID_COUNTER_BITS >= state.head.recovery_epoch:
            return False
        copies = state.copies.get_frame_copies(frame_set.frame_set_id)
        held_frames = frame_set.saved - copies.released.numbers
        if locations.is_loss_final:
            held_frames -= locations.find_lost_frames(frame_set.frame_set_id)
        # Until the adoption, the recorded frames are those of the dump, and the user may have removed their files.
        if (archive := state.copies.archive) and not state.awaits_adoption(frame_set):
            held_frames -= copies.find_archived_frames(archive.archive_id)
        if not held_frames:
            return False
        run_ids = state.superseded_run_ids
        may_be_omitted = len(run_ids) == control.MAX_SUPERSEDED_RUN_COUNT and run.run_id < run_ids[0]
        if run.run_id in run_ids or may_be_omitted or locations.list_absent_receivers():
            return True
        series_list = [each for each in locations.list_series(run.run_id) if each.origin < state.head.recovery_epoch]
        receivers = [receiver for receiver in locations.receivers.values() if receiver.is_readable]
        for series in series_list:  # `locations.lost` lags behind the inventories after a takeover.
            if locations.required[series] - find_readable_copies(series, locations.required[series], receivers):
                return True
        earliest_recovery_epoch = (run.run_id >> ID_COUNTER_BITS) + EPOCH_MARGIN
        return not any(series.origin < earliest_recovery_epoch for series in series_list)

    def delete_run(self, _: PendingCall, request: control.DeleteRun) -> control.Reply | Topic:
        state = self._state
        if request.run_id in state.tombstones:
            return control.Done()
        run = state.get_run(request.run_id)
        frame_set = run.frame_set
        if obstacle := state.damaged_records.find_obstacle(frame_set.frame_set_id):
            raise PreconditionError(f"run {run.info.name} is not deleted, even with --force: {obstacle}")
        if request.force and not is_placeholder(run.info):  # A placeholder stands for the forgotten runs.
            self._require_archive_scan(run)
            if self._may_have_forgotten_successor(run):
                add_placeholder(state, frame_set.record, state.allocate_id(), {})
        if not request.force:
            if not state.locations.has_all_inventories():
                return INVENTORY_TOPIC
            self._require_copies(run, request.verified or NO_CONTENTS)
            self._discards.protect_hits(run)
        for other in state.list_runs(frame_set):
            if other.record.source_run_id == run.run_id:  # It still inherits from the sources of `run`.
                other.record.source_run_id = run.record.source_run_id
                state.batches.put_record(other.record)
                state.batches.end_group()
        if max(frame_set.run_ids) > run.run_id:
            state.add_superseded_runs([run.run_id])
        self._scheduler.forget_run(run)
        self._verification_ids.pop(run.run_id, None)
        state.remove_run(run)
        self._delete_collection(run.run_id, RUN_RECORD_TYPES, needs_tombstone=not has_guessed_id(run.info))
        if not frame_set.run_ids:
            self._sessions.forget_frame_set(frame_set)
            del state.frame_sets[frame_set.frame_set_id]
            self._delete_collection(frame_set.frame_set_id, FRAME_SET_RECORD_TYPES)
        state.parked.notify_kinds(*TopicKind)
        return control.Done()

    def _delete_collection(
        self, collection_id: int, record_types: tuple[type[schema.Record], ...], needs_tombstone: bool = True
    ) -> None:
        state = self._state
        if needs_tombstone:
            state.tombstones.add(collection_id)
            state.batches.put_record(schema.TombstoneRecord(collection_id))
        state.copies.forget_collection(collection_id)
        state.change_times.pop(collection_id, None)
        state.locations.stop_requiring_collection(collection_id)
        for record_type in record_types:
            state.batches.delete_prefix(record_type.format_key(collection_id))
