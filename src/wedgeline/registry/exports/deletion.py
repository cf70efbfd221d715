"""Deleting runs."""

from wedgeline.errors import PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.batches import MAX_GROUP_SIZE
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall, TopicKind
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

RUN_RECORD_TYPES = (schema.RunRecord, schema.RunSummaryRecord, schema.WedgeRecord)
FRAME_SET_RECORD_TYPES = (
    schema.FrameSetRecord,
    schema.ExportRecord,
    schema.FrameSummaryRecord,
    schema.FrameLogRecord,
    schema.SessionRecord,
)


class Deleter:
    def __init__(self, state: State, sessions: Sessions, scheduler: Scheduler) -> None:
        self._state, self._sessions, self._scheduler = state, sessions, scheduler

    def record_export(self, _: PendingCall, request: control.RecordExport) -> control.Reply:
        frame_set = self._state.get_run(request.run_id).frame_set
        exported = frame_set.exported | (decode_bitmap(request.frames) & frame_set.saved)
        record = schema.ExportRecord(frame_set.frame_set_id, bitmaps.serialize_bitmap(exported))
        limits.validate_range("the size of the bitmap of exported frames", len(record.frames), 0, MAX_GROUP_SIZE)
        frame_set.exported = exported
        self._state.batches.put_record(record)
        return control.Done()

    def delete_run(self, _: PendingCall, request: control.DeleteRun) -> control.Reply:
        state = self._state
        if request.run_id in state.tombstones:
            return control.Done()
        run = state.get_run(request.run_id)
        frame_set = run.frame_set
        if len(frame_set.run_ids) == 1 and not request.force:
            if unexported_count := len(frame_set.saved - frame_set.exported):
                raise PreconditionError(
                    f"run {run.info.name} is the last run over {unexported_count} frames that have no verified export; "
                    "use `wedgeline export frames` first, or pass --force"
                )
            if frame_set.active_sessions:
                raise PreconditionError(
                    f"run {run.info.name} has a sender whose frames may be unreported; close it first, or pass --force"
                )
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
        state.change_times.pop(collection_id, None)
        state.locations.release_collection(collection_id)
        state.batches.put_record(schema.TombstoneRecord(collection_id))
        for record_type in record_types:
            state.batches.delete_prefix(record_type.format_key(collection_id))
