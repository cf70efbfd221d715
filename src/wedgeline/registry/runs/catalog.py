"""Creating, listing, changing and deleting runs."""

import heapq

from wedgeline.errors import InvalidRequestError, PreconditionError, RunExistsError, RunNotFoundError
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import ID_COUNTER_BITS, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.batches import MAX_GROUP_SIZE
from wedgeline.registry.frame_sets.frame_set import FrameSet
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall, TopicKind
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

RUN_PAGE_SIZE = 200
MAX_PRIORITY = 1000

RUN_RECORD_TYPES = (schema.RunRecord, schema.RunSummaryRecord, schema.WedgeRecord)
FRAME_SET_RECORD_TYPES = (
    schema.FrameSetRecord,
    schema.ExportRecord,
    schema.FrameSummaryRecord,
    schema.FrameLogRecord,
    schema.SessionRecord,
)


class Catalog:
    def __init__(self, state: State, sessions: Sessions, scheduler: Scheduler) -> None:
        self._state, self._sessions, self._scheduler = state, sessions, scheduler

    def _validate_new_name(self, name: str) -> None:
        limits.validate_name("run name", name)
        if name in self._state.runs_by_name:
            raise RunExistsError(f"run {name} already exists; choose another name")

    def reserve_run(self, _: PendingCall, request: control.ReserveRun) -> control.Reply:
        self._validate_new_name(request.name)
        limits.validate_range("attachment count", request.attachment_count, 0, limits.MAX_ATTACHMENT_COUNT)
        run_id, *object_ids = [self._state.allocate_id() for _ in range(1 + request.attachment_count)]
        return control.RunReservation(run_id, object_ids, self._state.list_active_receivers())

    def create_run(self, _: PendingCall, request: control.CreateRun) -> control.Reply:
        state = self._state
        if (run := state.runs.get(request.run_id)) and run.info.name == request.name:
            return run.info
        if request.run_id in state.tombstones:
            raise RunNotFoundError(f"run {request.name!r:.200} was deleted")
        self._validate_new_run(request)
        if request.source_run_id is None:
            record = schema.FrameSetRecord(state.allocate_id(), state.list_active_receivers())
            frame_set = state.frame_sets[record.frame_set_id] = FrameSet(record, state.part_cache)
            state.batches.put_record(record)
        else:
            frame_set = state.get_run(request.source_run_id).frame_set
        info = control.RunInfo(
            request.run_id,
            frame_set.frame_set_id,
            request.name,
            request.processor,
            request.wedge_size,
            frame_set.record.primaries,
            request.metadata_json,
            request.attachments,
            request.expected_frame_count,
        )
        state.batches.put_record(state.add_run(schema.RunRecord(request.run_id, info, state.clock.wall)).record)
        return info

    def _validate_new_run(self, request: control.CreateRun) -> None:
        state = self._state
        self._validate_new_name(request.name)
        issued_ids = range(1 << ID_COUNTER_BITS, state.next_id)
        if request.run_id not in issued_ids or request.run_id in state.runs or request.run_id in state.frame_sets:
            raise InvalidRequestError(f"run_id {request.run_id} was not reserved for this run")
        limits.validate_range("wedge_size", request.wedge_size, 1, limits.MAX_WEDGE_SIZE)
        limits.validate_range("expected_frame_count", request.expected_frame_count or 0, 0, limits.MAX_FRAME_COUNT)
        limits.validate_range("metadata size", len(request.metadata_json), 0, limits.MAX_METADATA_SIZE)
        limits.validate_range("attachment count", len(request.attachments), 0, limits.MAX_ATTACHMENT_COUNT)
        for name, pointer in request.attachments.items():
            limits.validate_name("attachment name", name)
            limits.validate_range(f"the size of attachment {name}", pointer.size, 0, limits.MAX_OBJECT_SIZE)
            if pointer.collection_id != request.run_id or pointer.object_id not in issued_ids:
                raise InvalidRequestError(f"the object id of attachment {name} was not reserved for this run")

    def get_run(self, _: PendingCall, request: control.GetRun) -> control.Reply:
        return self._state.get_run(request.key).info

    def list_runs(self, _: PendingCall, request: control.ListRuns) -> control.Reply:
        runs = self._state.runs
        run_ids = heapq.nsmallest(RUN_PAGE_SIZE, (run_id for run_id in runs if run_id > request.after_run_id))
        return control.RunList([runs[run_id].info for run_id in run_ids])

    def set_priority(self, _: PendingCall, request: control.SetPriority) -> control.Reply:
        limits.validate_range("priority", request.priority, 1, MAX_PRIORITY)
        record = self._state.get_run(request.run_id).record
        record.priority = request.priority
        self._state.batches.put_record(record)
        return control.Done()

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
