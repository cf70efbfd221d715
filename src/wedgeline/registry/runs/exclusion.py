"""Excludes frames from a run, so that their wedges are processed without them.

Rules:
- An exclusion is permanent, and belongs to one run. Other runs over the same frames are not affected.
- The frames of a wedge never change once it has a result. The frames that a result lacks are therefore exactly the
  excluded frames in its range, and are not stored with it.
- The lease of a wedge is revoked before its frames change, so an accepted result covers exactly its grant.
- A wedge whose frames are all excluded is *skipped*: it gets no grant and no result, and the watermark passes it.
"""

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import decode_bitmap, format_ranges, iter_ranges
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import MAX_GROUP_SIZE
from wedgeline.registry.frame_sets.frame_set import MAX_REASON_COUNT
from wedgeline.registry.frame_sets.report_barrier import request_frame_reports
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.run import Run
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import ExclusionRecord
from wedgeline.registry.state import State

OTHER_REASON = "excluded"  # Replaces a new reason once a run has `MAX_REASON_COUNT` of them.


class Excluder:
    def __init__(self, state: State, scheduler: Scheduler) -> None:
        self._state = state
        self._scheduler = scheduler

    def exclude_frames(self, call: PendingCall, request: control.ExcludeFrames) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set = run.frame_set
        if request.frames is None:
            frames = frame_set.find_final_gaps()
            if request_frame_reports(call, frame_set, frames - run.excluded):
                return Topic(TopicKind.REPORT, frame_set.frame_set_id)
        else:
            frames = decode_bitmap(request.frames)
        self.add_exclusion(run, frames, request.reason)
        return control.ExcludedFrames(bitmaps.serialize_bitmap(frames))

    def add_exclusion(self, run: Run, frames: BitMap, reason: str) -> None:
        """Frames that are excluded already keep their reason."""
        frames = frames - run.excluded
        if not frames:
            return
        self._validate_frame_number(run, frames.max())
        wedge_indexes = bitmaps.find_overlapping_blocks(frames, run.info.wedge_size)
        if completed := wedge_indexes & run.completed:
            raise PreconditionError(
                f"no frame was excluded, because wedges {format_ranges(iter_ranges(completed))} of run {run.info.name} "
                "already have a result; use `wedgeline run reprocess`, and exclude the frames from the new run"
            )
        if reason not in run.exclusions and len(run.exclusions) >= MAX_REASON_COUNT:
            reason = OTHER_REASON
        data = bitmaps.serialize_bitmap(frames | run.exclusions.get(reason, BitMap()))
        limits.validate_range("the size of the bitmap of excluded frames", len(data), 0, MAX_GROUP_SIZE)
        skipped = run.find_empty_wedges(run.excluded | frames)
        self._scheduler.reset_wedges(run, wedge_indexes, skipped, f"frames were excluded: {reason}")
        reason_index = [*run.exclusions, reason].index(reason)
        self._state.batches.put_record(ExclusionRecord(run.run_id, reason_index, reason, data))
        self._state.batches.end_group()
        if not run.backlog_wedge_count:
            run.idle_start_time = self._state.clock.service
        run.add_exclusion(frames, reason)
        self._state.notify_run_waiters(run)

    @staticmethod
    def _validate_frame_number(run: Run, number: int) -> None:
        limits.validate_range("frame number", number, 0, limits.MAX_FRAME_COUNT - 1)
        frame_count = run.frame_set.record.frame_count
        if frame_count is not None and number >= frame_count:
            raise InvalidRequestError(f"run {run.info.name} has {frame_count} frames, so it has no frame {number}")
