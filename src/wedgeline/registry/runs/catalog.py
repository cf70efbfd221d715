"""Creating, listing, changing and deleting runs."""

import heapq

from wedgeline.errors import InvalidRequestError, RunExistsError, RunNotFoundError
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import ID_COUNTER_BITS
from wedgeline.registry import schema
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.state import State

RUN_PAGE_SIZE = 200
MAX_PRIORITY = 1000


class Catalog:
    def __init__(self, state: State) -> None:
        self._state = state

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
        original_run = None
        if request.source_run_id is None:
            record = schema.FrameSetRecord(state.allocate_id(), state.list_active_receivers())
            frame_set = state.add_frame_set(record)
            state.batches.put_record(record)
        else:
            source = state.get_run(request.source_run_id)
            frame_set = source.frame_set
            original_run = source.info.original_run or (source.info.name, source.info.wedge_size)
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
            original_run,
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

    def set_paused(self, _: PendingCall, request: control.SetPaused) -> control.Reply:
        run = self._state.get_run(request.run_id)
        run.record.is_paused = request.is_paused
        run.idle_start_time = self._state.clock.service
        self._state.batches.put_record(run.record)
        self._state.notify_run_waiters(run)
        return control.Done()

    def set_priority(self, _: PendingCall, request: control.SetPriority) -> control.Reply:
        limits.validate_range("priority", request.priority, 1, MAX_PRIORITY)
        record = self._state.get_run(request.run_id).record
        record.priority = request.priority
        self._state.batches.put_record(record)
        return control.Done()
