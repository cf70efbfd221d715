"""Lets the wedges of a run be processed without some of their frames.

Rules:
- An *optional* frame is a gap for which no wedge waits. It is looked up whenever it matters (optional_frames.py), and
  is processed like any other frame if it is saved before the grant of its wedge.
- An *exclusion* is permanent, and belongs to one run. An operator's exclusion by number also holds for its stages.
  A run that reprocesses it starts with a copy of those that are neither gaps nor non-hits. An operator's exclusion
  of a non-hit replaces its reason.
- A grant takes every frame that is saved and not excluded, and stores the other numbers with its lease. The commit
  makes those exclusions, in the transaction of the result. The frames that a result lacks are therefore exactly the
  excluded frames in its range.
- The lease of a wedge is revoked before an operator's exclusion changes its frames, so a result covers its grant.
- A wedge of which a grant would take no frame is *skipped*: its frames are excluded, and the watermark passes it.
- A frame that was excluded because it was not saved, and that is saved now, is *late*. Only another run processes it.
  A request that names only listed gaps excludes them for that reason. One that also names other frames excludes them
  for their content, except for the gaps that a sender has left. Once the senders have left, the expected frames after
  the last saved one count as listed gaps.
"""

from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import decode_bitmap, format_numbers
from wedgeline.protocol.status import DISCARDED_REASON
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import MAX_GROUP_SIZE
from wedgeline.registry.frame_sets.report_barrier import request_frame_reports
from wedgeline.registry.model import writers
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.optional_frames import classify_stated_gaps
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

REOPEN_TIMEOUT = 3.0  # A running sender has responded to a seal within this many seconds after its last report.


def find_excludable_gaps(frame_set: FrameSet) -> BitMap:
    """Return the gaps that are not pending, without the unreported ones of a partition that may yet be sent."""
    gaps, finish = frame_set.find_final_gaps(), frame_set.record.finish
    if not writers.is_partitioned(frame_set) or (finish and finish.abandons_partitions and frame_set.is_finished):
        return gaps
    reported_gaps = gaps & frame_set.find_failed_frames()
    if writers.has_outdated_close(frame_set):
        return reported_gaps
    return reported_gaps | writers.select_by_last_writer(frame_set, gaps, lambda record: record.is_sender_closed)


def transfer_exclusions(state: State, run: Run) -> None:
    """Call before the deletion of `run`, so that the runs which look up its exclusions keep what they found."""
    batches, frame_set = state.batches, run.frame_set
    stated_gaps = classify_stated_gaps(run, bitmaps.create_range(0, frame_set.extent) - frame_set.saved)
    for other in state.list_runs(frame_set):
        for reason, frames in stated_gaps.items() if run in other.list_ancestors() else ():
            other.optional_gaps.add_frames(batches, frames, BitMap(), reason, is_atomic=False)
    for stage in run.stages:
        completed_frames = bitmaps.expand_blocks(stage.completed, stage.info.wedge_size)
        for reason, frames in run.exclusions.by_reason.items():
            gaps, non_hits = run.exclusions.gaps, _select_replaced_non_hits(stage, frames - run.exclusions.gaps, reason)
            stage.exclusions.add_frames(
                batches, frames - completed_frames, gaps, reason, is_atomic=False, non_hits=non_hits
            )


def _select_replaced_non_hits(run: Run, frames: BitMap, reason: str) -> BitMap:
    """Return the non-hits of `run` that take `reason` if `frames` are excluded for it."""
    if reason in (control.NON_HIT_REASON, DISCARDED_REASON):
        return BitMap()
    return frames & run.exclusions.by_reason.get(control.NON_HIT_REASON, BitMap())


def find_rejected_frames(runs: Iterable[Run]) -> dict[str, BitMap]:
    """Return the frames that an operator has excluded from one of `runs` for their content, by reason."""
    rejected_frames: dict[str, BitMap] = {}
    for run in runs:
        for reason, frames in run.exclusions.by_reason.items():
            if reason not in (control.NON_HIT_REASON, DISCARDED_REASON) and (frames := frames - run.exclusions.gaps):
                bitmaps.add_numbers(rejected_frames, reason, frames)
    return rejected_frames


def plan_inherited_exclusions(source: Run, request: control.CreateRun) -> dict[int, dict[str, BitMap]]:
    """Return the exclusions that the run and the stages of `request` take over from `source`, by run id and reason.

    A stage of `source` passes its own to the new stage of its name, or to the new run if that has its processor.
    """
    replaced_stages = [stage for stage in source.stages if stage.info.processor == request.processor]
    parents = [source.parent] if source.parent else []
    exclusions = {request.run_id: find_rejected_frames([source, *parents, *replaced_stages])}
    for new_stage in request.stages:
        name = control.format_stage_run_name(source.info.name, new_stage.name)
        exclusions[new_stage.run_id] = find_rejected_frames(stage for stage in source.stages if stage.info.name == name)
    return exclusions


class Excluder:
    def __init__(self, state: State, scheduler: Scheduler) -> None:
        self._state = state
        self._scheduler = scheduler

    def exclude_frames(self, call: PendingCall, request: control.ExcludeFrames) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set = run.frame_set
        if request.frames is None:
            frames = find_excludable_gaps(frame_set)
            if self._awaits_reports(call, frame_set, frames - run.find_omitted_frames()):
                return Topic(TopicKind.REPORT, frame_set.frame_set_id)
            frames -= frame_set.find_retried_frames()
            run.optional_gaps.add_frames(self._state.batches, frames, BitMap(), request.reason, is_atomic=False)
            self._state.notify_frame_set_waiters(frame_set)
        else:
            frames = decode_bitmap(request.frames)
            extent = frame_set.extent
            if frame_set.saved and not frame_set.active_sessions:  # No sender is bringing the expected last frames.
                extent = max(extent, run.info.expected_frame_count or 0)
            listed_gaps = (frames & bitmaps.create_range(0, extent)) - frame_set.saved
            final_gaps = frames & frame_set.find_final_gaps()
            final_gaps -= writers.select_unassigned_frames(frame_set, final_gaps)
            gaps = frames if frames == listed_gaps else final_gaps
            self.add_exclusion(run, frames, request.reason, gaps)
            if request.reason == control.NON_HIT_REASON:  # Only a result or `CreateRun` may consent to a discard.
                copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
                copies.protected.update_numbers(self._state.batches, frames)
        return control.ExcludedFrames(bitmaps.serialize_bitmap(frames))

    def _awaits_reports(self, call: PendingCall, frame_set: FrameSet, gaps: BitMap) -> bool:
        """Return whether one of `gaps` may be about to be reported, or a pending frame about to become a gap."""
        if not frame_set.is_closed and self._may_reopen_session(frame_set):
            return True
        return bool(request_frame_reports(call, frame_set, gaps))

    def _may_reopen_session(self, frame_set: FrameSet) -> bool:
        """Return whether a sender that has just been sealed has yet to say if it has frames. They are pending."""
        return any(
            (progress := frame_set.report_progress.get(session_id))
            and progress.report_time is not None
            and self._state.clock.service - progress.report_time < REOPEN_TIMEOUT
            for session_id in frame_set.awaited_sessions
        )

    def add_exclusion(self, run: Run, frames: BitMap, reason: str, gaps: BitMap | None = None) -> None:
        """Exclude `frames`, of which `gaps` are late if they are saved. Only a non-hit gets a further reason."""
        non_hits = _select_replaced_non_hits(run, frames, reason)
        frames = frames - run.excluded
        if not (frames or non_hits):
            return
        gaps = frames & gaps if gaps else BitMap()
        if frames:
            self._validate_frame_number(run, frames.max())
        wedge_indexes = bitmaps.find_overlapping_blocks(frames, run.info.wedge_size)
        if completed := wedge_indexes & run.completed:
            command = f"wedgeline run reprocess {(run.parent or run).info.name} NEW --exclude FRAMES"
            stage_remedy = f", or exclude them from a stage, such as {run.stages[0].info.name}" if run.stages else ""
            raise PreconditionError(
                f"no frame was excluded, because wedges {format_numbers(completed)} of run {run.info.name} "
                f"already have a result; use `{command}`{stage_remedy}"
            )
        records = run.exclusions.create_records(frames | non_hits, gaps, reason)
        size = sum(len(record.frames) + len(record.gaps or b"") + len(reason.encode()) for record in records)
        limits.validate_range("the size of the bitmap of excluded frames", size, 0, MAX_GROUP_SIZE)
        self._scheduler.reset_wedges(run, wedge_indexes, f"frames were excluded: {reason}")
        run.exclusions.add_frames(self._state.batches, frames, gaps, reason, is_atomic=True, non_hits=non_hits)
        self._state.batches.end_group()
        self._state.notify_frame_set_waiters(run.frame_set)

    @staticmethod
    def _validate_frame_number(run: Run, number: int) -> None:
        limits.validate_range("frame number", number, 0, limits.MAX_FRAME_COUNT - 1)
        frame_count = run.frame_set.record.frame_count
        if frame_count is not None and number >= frame_count:
            raise InvalidRequestError(f"run {run.info.name} has {frame_count} frames, so it has no frame {number}")
