"""Handles the requests that create, list, pause and prioritize runs."""

import itertools

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, RunExistsError, RunNotFoundError
from wedgeline.protocol import control, limits
from wedgeline.protocol.groups import validate_group_key
from wedgeline.protocol.labels import validate_labels
from wedgeline.protocol.records import ID_COUNTER_BITS, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.frame_sets import pauses
from wedgeline.registry.model.exclusions import BLOCK_SIZE
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.paging import take_page
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.exclusion import Excluder, plan_inherited_exclusions
from wedgeline.registry.runs.labels import iter_matching_runs
from wedgeline.registry.state import State

RUN_PAGE_SIZE = 200
EXCLUSION_REASON = "excluded by number"
MAX_INITIAL_BITMAP_SIZE = 2 << 20  # This many bytes hold 16 million frames. The bitmap is stored in one transaction.
MAX_INHERITED_SIZE = 1 << 20
MAX_INHERITED_RECORD_COUNT = 512


def _validate_initial_frames(request: control.CreateRun) -> None:
    for name, data in (("non_hit_frames", request.non_hit_frames), ("excluded_frames", request.excluded_frames)):
        if data is not None:
            limits.validate_range(f"the size of {name}", len(data), 0, MAX_INITIAL_BITMAP_SIZE)
            if frames := decode_bitmap(data):
                limits.validate_range("frame number", frames.max(), 0, limits.MAX_FRAME_COUNT - 1)


def _list_initial_exclusions(
    request: control.CreateRun, frame_set: FrameSet, source: Run | None
) -> list[tuple[str, BitMap]]:
    """Return the frames that `request` itself excludes, with their reasons. The first reason of a frame counts."""
    exclusions = []
    if request.excluded_frames is not None:
        exclusions.append((EXCLUSION_REASON, frame_set.select_possible_frames(decode_bitmap(request.excluded_frames))))
    if request.non_hit_frames is not None:
        non_hits = decode_bitmap(request.non_hit_frames) & frame_set.saved
        if source:  # No result has classified a late frame, although one past a provisional count is not listed.
            non_hits -= source.exclusions.gaps
        exclusions.append((control.NON_HIT_REASON, non_hits))
    return exclusions


class RunRequests:
    def __init__(self, state: State, excluder: Excluder) -> None:
        self._state = state
        self._excluder = excluder

    def is_name_used(self, name: str) -> bool:
        return name in self._state.runs_by_name or name in self._state.damaged_records.run_names

    def _validate_new_name(self, name: str) -> None:
        limits.validate_name("run name", name)
        if self.is_name_used(name):
            raise RunExistsError(f"run {name} already exists; choose another name")

    def reserve_run(self, _: PendingCall, request: control.ReserveRun) -> control.Reply:
        self._validate_new_name(request.name)
        limits.validate_range("attachment count", request.attachment_count, 0, limits.MAX_ATTACHMENT_COUNT)
        state = self._state
        run_id = state.allocate_id()
        object_ids = [state.allocate_id() for _ in range(request.attachment_count)]
        frame_set_id = state.allocate_id() if request.reserves_frame_set_id else None
        return control.RunReservation(
            run_id, object_ids, state.list_active_receivers(), frame_set_id, state.head.registry_id, state.clock.wall
        )

    def describe_exclusions(self, _: PendingCall, request: control.PlanExclusions) -> control.Reply:
        creation = request.creation
        _validate_initial_frames(creation)
        source, plan = self._state.get_run(creation.source_run_id or 0), self._plan_exclusions(creation)
        for reason, frames in _list_initial_exclusions(creation, source.frame_set, source):
            own = plan.setdefault(creation.run_id, {})
            bitmaps.add_numbers(own, reason, frames - bitmaps.compute_union(own.values()))
        return control.ExclusionPlan(
            {
                run_id: {reason: bitmaps.serialize_bitmap(frames) for reason, frames in exclusions.items() if frames}
                for run_id, exclusions in plan.items()
            }
        )

    def create_run(self, _: PendingCall, request: control.CreateRun) -> control.Reply:
        state = self._state
        if (run := state.runs.get(request.run_id)) and run.info.name == request.name:
            self._exclude_initial_frames(request)  # A takeover may have lost the writes that followed the run's record.
            return run.info
        if request.run_id in state.damaged_records.collection_ids:
            return state.get_run(request.run_id).info  # Raises the error that names the record.
        if not state.tombstones.isdisjoint([request.run_id, *(stage.run_id for stage in request.stages)]):
            raise RunNotFoundError(f"run {request.name!r:.200} was deleted")
        if 0 < request.run_id <= state.deleted_id_bound:  # Its tombstone may have expired, with its objects deleted.
            raise RunNotFoundError(f"the reservation of run {request.name!r:.200} has expired")
        exclusions = self._plan_exclusions(request)
        info = self.add_runs(request, state.list_active_receivers())
        for run_id, frames_by_reason in exclusions.items():  # They are stored in the transaction of the run.
            for reason, frames in frames_by_reason.items():
                state.runs[run_id].exclusions.add_frames(state.batches, frames, BitMap(), reason, is_atomic=True)
        if request.excluded_frames is not None and request.non_hit_frames is not None:
            # Both may exceed one transaction, so the run is stored as paused until the second is stored.
            pauses.store_pause(state, state.runs[info.run_id], True, pauses.INCOMPLETE_REASON)
        self._exclude_initial_frames(request)
        return info

    def _plan_exclusions(self, request: control.CreateRun) -> dict[int, dict[str, BitMap]]:
        """Return the inherited exclusions by run id and reason, or refuse them if they exceed one transaction."""
        if request.source_run_id is None or not request.keeps_exclusions:
            return {}
        exclusions = plan_inherited_exclusions(self._state.get_run(request.source_run_id), request)
        frame_sets = [frames for frames_by_reason in exclusions.values() for frames in frames_by_reason.values()]
        size = sum(len(bitmaps.serialize_bitmap(frames)) for frames in frame_sets)
        record_count = sum(len(bitmaps.find_overlapping_blocks(frames, BLOCK_SIZE)) for frames in frame_sets)
        if size > MAX_INHERITED_SIZE or record_count > MAX_INHERITED_RECORD_COUNT:
            raise InvalidRequestError(
                f"the exclusions that run {request.name:.200} would inherit have {size} bytes in {record_count} "
                f"records, expected at most {MAX_INHERITED_SIZE} in {MAX_INHERITED_RECORD_COUNT}; pass "
                "--no-exclusions, and name the frames with --exclude"
            )
        return exclusions

    def add_runs(self, request: control.CreateRun, primaries: list[str]) -> control.RunInfo:
        """Validate `request`, and store its run and stages. It does not end the group of writes."""
        state = self._state
        self._validate_new_run(request)
        self._validate_stages(request)
        source = None if request.source_run_id is None else state.get_run(request.source_run_id).info
        if source is None:
            record = schema.FrameSetRecord(request.reserved_frame_set_id or state.allocate_id(), primaries)
            frame_set = state.add_frame_set(record)
            state.batches.put_record(record)
        else:
            frame_set = state.frame_sets[source.frame_set_id]
        infos = request.describe_runs(frame_set.frame_set_id, frame_set.record.primaries, source)
        descriptors = {pointer.collection_id: pointer for pointer in request.descriptors}
        for info in infos:
            run = state.add_run(
                schema.RunRecord(
                    info.run_id,
                    info,
                    request.creation_time or state.clock.wall,
                    source_run_id=info.source_run_id,
                    descriptor=descriptors.get(info.run_id),
                    needs_descriptor=False,
                    labels=dict(info.initial_labels),
                )
            )
            if info.parent_run_id is not None:
                run.attach_parent(state.runs[info.parent_run_id])
            if reason := pauses.get_doubt(state.runs[source.run_id]) if source else None:
                run.record.is_paused, run.record.pause_reason = True, reason
            state.batches.put_record(run.record)
        return infos[0]

    def _exclude_initial_frames(self, request: control.CreateRun) -> None:
        run, source = self._state.runs[request.run_id], self._state.runs.get(request.source_run_id or 0)
        for reason, frames in _list_initial_exclusions(request, run.frame_set, source):
            self._excluder.add_exclusion(run, frames, reason)
        if run.record.pause_reason == pauses.INCOMPLETE_REASON:
            doubt = pauses.get_doubt(source) if source else None
            pauses.store_pause(self._state, run, doubt is not None, doubt)

    def _validate_new_run(self, request: control.CreateRun) -> None:
        state = self._state
        self._validate_new_name(request.name)
        issued_ids = range(1 << ID_COUNTER_BITS, state.next_id)
        if request.run_id not in issued_ids or request.run_id in state.runs or request.run_id in state.frame_sets:
            raise InvalidRequestError(f"run_id {request.run_id} was not reserved for this run")
        limits.validate_range("wedge_size", request.wedge_size, 1, limits.MAX_WEDGE_SIZE)
        limits.validate_range("expected_frame_count", request.expected_frame_count or 0, 0, limits.MAX_FRAME_COUNT)
        validate_group_key(request.group_by)
        if validate_labels(request.labels) and request.source_run_id is not None:
            raise InvalidRequestError(f"run {request.name} inherits its labels; set others after its creation")
        limits.validate_range("metadata size", len(request.metadata_json), 0, limits.MAX_METADATA_SIZE)
        limits.validate_range("attachment count", len(request.attachments), 0, limits.MAX_ATTACHMENT_COUNT)
        _validate_initial_frames(request)  # An error must precede the creation of the run.
        for name, pointer in request.attachments.items():
            limits.validate_name("attachment name", name)
            limits.validate_range(f"the size of attachment {name}", pointer.size, 0, limits.MAX_OBJECT_SIZE)
            if pointer.collection_id != request.run_id or pointer.object_id not in issued_ids:
                raise InvalidRequestError(f"the object id of attachment {name} was not reserved for this run")
        if any(pointer.object_id for pointer in request.descriptors):
            raise InvalidRequestError(f"a descriptor of run {request.name} has an object id other than 0")

    def _validate_stages(self, request: control.CreateRun) -> None:
        state, frame_set_id = self._state, request.reserved_frame_set_id
        if not request.stages and frame_set_id is None:
            return
        limits.validate_stage_names([stage.name for stage in request.stages], request.processor)
        frame_set_ids = [frame_set_id or 0] if request.source_run_id is None else []
        ids = [request.run_id, *frame_set_ids, *(stage.run_id for stage in request.stages)]
        is_used = frame_set_id in state.runs or frame_set_id in state.frame_sets or frame_set_id in state.tombstones
        if is_used or ids[-1] >= state.next_id or ids != sorted(set(ids)):
            raise InvalidRequestError(f"the ids {ids} were not reserved for run {request.name}, its frames and stages")
        for stage in request.stages:
            name = control.format_stage_run_name(request.name, stage.name)
            self._validate_new_run(
                replace(
                    request,
                    run_id=stage.run_id,
                    name=name,
                    metadata_json=stage.metadata_json,
                    attachments=stage.attachments,
                )
            )

    def get_run(self, _: PendingCall, request: control.GetRun) -> control.Reply:
        return self._state.get_run(request.key).info

    def list_runs(self, _: PendingCall, request: control.ListRuns) -> control.Reply:
        runs = itertools.islice(iter_matching_runs(self._state, request.after_run_id, request.where), RUN_PAGE_SIZE)
        return control.RunList(take_page(run.info for run in runs))

    def set_paused(self, _: PendingCall, request: control.SetPaused) -> control.Reply:
        run = self._state.get_sender_run(request.run_id, request.frame_set_id)
        pauses.set_paused(self._state, run, request.is_paused, request.reason)
        return control.Done()

    def record_series_facts(self, _: PendingCall, request: control.RecordSeriesFacts) -> control.Reply:
        frame_set = self._state.get_run(request.run_id).frame_set
        if request.overloaded_reader_count:
            frame_set.overloaded_reader_count = request.overloaded_reader_count
            frame_set.overload_time = self._state.clock.service
        record = frame_set.record
        record.has_unordered_frames |= request.has_unordered_frames
        record.incomplete_frame_count = max(record.incomplete_frame_count, request.incomplete_frame_count)
        record.series_dates = max(
            record.series_dates, request.series_dates, key=lambda dates: (len(dates), len(set(dates)))
        )
        self._state.batches.put_record(record)
        return control.Done()

    def set_priority(self, _: PendingCall, request: control.SetPriority) -> control.Reply:
        limits.validate_range("priority", request.priority, 1, limits.MAX_PRIORITY)
        record = self._state.get_run(request.run_id).record
        record.priority = request.priority
        self._state.batches.put_record(record)
        return control.Done()
