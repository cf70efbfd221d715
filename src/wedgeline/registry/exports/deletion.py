"""Deleting runs.

The registry cannot see files. The caller asks what a deletion would remove, reads that from the recorded exports, and
sends what it found with the request. The comparison and the deletion are one step, so a frame or result that arrived
during the verification blocks the deletion.
"""

from pyroaring import BitMap

from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, format_ranges, iter_ranges
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.exports.retention import Retention
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall, TopicKind
from wedgeline.registry.runs.run import Run
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

NO_CONTENTS = control.RunContents(BitMap().serialize(), BitMap().serialize(), [])
RUN_RECORD_TYPES = (
    schema.RunRecord,
    schema.ExclusionRecord,
    schema.ResultFilesRecord,
    schema.ArchivedRunRecord,
    schema.RunSummaryRecord,
    schema.WedgeRecord,
)
FRAME_SET_RECORD_TYPES = (
    schema.FrameSetRecord,
    schema.ExportRecord,
    schema.ExportDirectoryRecord,
    schema.BitmapBlockRecord,
    schema.FrameSummaryRecord,
    schema.LostPartRecord,
    schema.FrameLogRecord,
    schema.SessionRecord,
)


class Deleter:
    def __init__(self, state: State, sessions: Sessions, scheduler: Scheduler) -> None:
        self._state = state
        self._sessions = sessions
        self._scheduler = scheduler

    def plan_deletion(self, _: PendingCall, request: control.PlanDeletion) -> control.Reply:
        return self._list_contents(self._state.get_run(request.run_id))

    def _list_contents(self, run: Run) -> control.RunContents:
        """Return what the cluster would no longer hold after the deletion of `run`."""
        state, frame_set = self._state, run.frame_set
        if frame_set.active_sessions:
            raise PreconditionError(
                f"run {run.info.name} has an open sender, whose frames may be unreported; close it, or pass --force"
            )
        other_runs = [state.runs[run_id] for run_id in frame_set.run_ids if run_id != run.run_id]
        kept_contents = {
            pointer.row[1:]
            for other_run in other_runs
            for pointer in other_run.info.attachments.values()
            if pointer.row[0] not in state.locations.lost.get(pointer.series, ())
        }
        discarded_frames = state.copies.get_frame_copies(frame_set.frame_set_id).discarded.numbers
        return control.RunContents(
            bitmaps.serialize_bitmap(BitMap() if other_runs else frame_set.saved - discarded_frames),
            bitmaps.serialize_bitmap(run.completed),
            [name for name, pointer in run.info.attachments.items() if pointer.row[1:] not in kept_contents],
        )

    def _require_copies(self, run: Run, verified: control.RunContents) -> None:
        contents = self._list_contents(run)
        frames = decode_bitmap(contents.frames) - decode_bitmap(verified.frames)
        wedges = decode_bitmap(contents.result_wedges) - decode_bitmap(verified.result_wedges)
        names = [name for name in contents.attachments if name not in verified.attachments]
        phrases = [
            f"{count} {kind} ({details}; use `wedgeline export {kind}`)"
            for count, kind, details in (
                (len(frames), "frames", format_ranges(iter_ranges(frames))),
                (len(wedges), "results", f"wedges {format_ranges(iter_ranges(wedges))}"),
                (len(names), "attachments", ", ".join(names)),
            )
            if count
        ]
        if phrases:
            raise PreconditionError(
                f"run {run.info.name} is not deleted without --force: no verified export holds {' and '.join(phrases)}"
            )

    def delete_run(self, _: PendingCall, request: control.DeleteRun) -> control.Reply:
        state = self._state
        if request.run_id in state.tombstones:
            return control.Done()
        run = state.get_run(request.run_id)
        frame_set = run.frame_set
        if not request.force:
            self._require_copies(run, request.verified or NO_CONTENTS)
            Retention(state).protect_hits(run)
        self._scheduler.forget_run(run)
        state.remove_run(run)
        self._delete_collection(run.run_id, RUN_RECORD_TYPES)
        if not frame_set.run_ids:
            self._sessions.forget_frame_set(frame_set)
            del state.frame_sets[frame_set.frame_set_id]
            self._delete_collection(frame_set.frame_set_id, FRAME_SET_RECORD_TYPES)
        state.parked.notify_kinds(*TopicKind)
        return control.Done()

    def _delete_collection(self, collection_id: int, record_types: tuple[type[schema.Record], ...]) -> None:
        state = self._state
        state.tombstones.add(collection_id)
        state.copies.forget_collection(collection_id)
        state.change_times.pop(collection_id, None)
        state.locations.stop_requiring_collection(collection_id)
        state.batches.put_record(schema.TombstoneRecord(collection_id))
        for record_type in record_types:
            state.batches.delete_prefix(record_type.format_key(collection_id))
