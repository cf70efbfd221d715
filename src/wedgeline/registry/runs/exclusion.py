"""Excludes frames from a run, so that their wedges are processed without them.

Rules:
- An exclusion is permanent. That of a saved frame belongs to one run.
- The frames of a wedge never change once it has a result. The frames that a result lacks are therefore exactly the
  excluded frames in its range, and are not stored with it.
- The lease of a wedge is revoked before its frames change, so an accepted result covers exactly its grant.
- A wedge whose frames are all excluded is *skipped*: it gets no grant and no result, and the watermark passes it.
- A gap is excluded only when no sender is expected to save it. If one saves it nevertheless, the frame is *late*.
- A frame that is excluded by number is a gap too if it is missing then, or once its sender has ended without it.
  An idle sender may open another session, so it ends only by its close, or when its process is seen to exit.
- A request that names only listed gaps, pending or not, excludes them for their absence. They are *overdue*: late if
  they are saved, but inherited only as gaps. One that also names other frames excludes them for their content.
- A reprocessed run inherits the exclusions of frames that are still missing, and those that the oldest run over its
  frames makes afterwards. It processes the frames that were late for its source. It also inherits each
  exclusion of a pending frame from its source, and from the sources of that run, when the frame becomes a gap.
- A stage gets each exclusion of its parent, after the parent. A takeover between the two repeats the second.
- With `on_gap="exclude"`, a gap is excluded when its sender reports it, or once the run is finished and that sender
  has closed. A gap that a crashed sender leaves is excluded only on request, or by a finish with `stopped_early`.
  So is a gap of a sender that closes without `has_sent_all` while a finish is pending, or of a partition that closes
  with `has_caller_failed`, because a retry may follow.
"""

from collections.abc import Iterable, Sequence

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import decode_bitmap, format_numbers
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import MAX_GROUP_SIZE
from wedgeline.registry.frame_sets import partitions
from wedgeline.registry.frame_sets.report_barrier import request_frame_reports
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import MAX_REASON_COUNT, UNREPORTED_REASON, FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import ExclusionRecord, SessionRecord
from wedgeline.registry.state import State

OTHER_REASON = "excluded"  # Replaces a new reason once a run has `MAX_REASON_COUNT` of them.
BLOCK_SIZE = 1 << 18  # Frame numbers in one record. It bounds the bytes that one further gap writes.
BLOCK_COUNT = limits.MAX_FRAME_COUNT // BLOCK_SIZE
REOPEN_TIMEOUT = 3.0  # Seconds after its last report within which a running sender has responded to a seal.


class Excluder:
    def __init__(self, state: State, scheduler: Scheduler, sessions: Sessions) -> None:
        self._state = state
        self._scheduler = scheduler
        self._sessions = sessions
        # Of the frame sets that may have an excluded frame which is neither saved nor recorded as a gap, by id.
        self._examined_versions: dict[int, int] = {}
        self._idle_client_ids: dict[int, set[str]] = {}  # Of the idle senders that may save such a frame, likewise.

    def exclude_frames(self, call: PendingCall, request: control.ExcludeFrames) -> control.Reply | Topic:
        run = self._state.get_run(request.run_id)
        frame_set = run.frame_set
        if request.frames is None:
            frames = self._find_excludable_gaps(frame_set)
            if self._awaits_frames(call, frame_set, frames - run.excluded):
                return Topic(TopicKind.REPORT, frame_set.frame_set_id)
            frames -= frame_set.find_retried_frames()
            self._exclude_gaps(run, frames, request.reason)
        else:
            frames = decode_bitmap(request.frames)
            self.add_exclusion(run, frames, request.reason)
            if frames and frames.max() < frame_set.extent and not frames.intersect(frame_set.saved):
                self._record_overdue_frames(run, frames)
            started = (record.partition for record in frame_set.sessions.values())
            gaps = bitmaps.select_partitions(frames & frame_set.find_final_gaps(), started)
            self._record_gaps(run, self._omit_idle_gaps(frame_set, gaps))
            self._examined_versions[frame_set.frame_set_id] = -1
        if run.run_id == min(frame_set.run_ids):
            for run_id in frame_set.run_ids:
                self.inherit_exclusions(self._state.runs[run_id], run)
        return control.ExcludedFrames(bitmaps.serialize_bitmap(frames))

    @staticmethod
    def _find_excludable_gaps(frame_set: FrameSet) -> BitMap:
        """Omit the unreported gaps of each partition whose sender may still start or return."""
        gaps, record = frame_set.find_final_gaps(), frame_set.record
        if not partitions.is_partitioned(frame_set) or not (record.frame_count is None or record.expects_partitions):
            return gaps
        return (gaps & frame_set.find_failed_frames()) | partitions.select_closed_partitions(frame_set, gaps)

    @staticmethod
    def _select_unreported_gaps(frame_set: FrameSet, gaps: BitMap, records: Iterable[SessionRecord]) -> BitMap:
        """Return the `gaps` in the partitions of `records` that no sender has reported."""
        unreported_gaps = gaps - frame_set.find_failed_frames()
        return bitmaps.select_partitions(unreported_gaps, (record.partition for record in records))

    def _omit_idle_gaps(self, frame_set: FrameSet, gaps: BitMap) -> BitMap:
        """Return `gaps` without the unreported ones of each idle sender whose client is connected."""
        idle_sessions = partitions.list_idle_sessions(frame_set)
        connected = (record for record in idle_sessions if self._state.connection_counts[record.client_id])
        return gaps - self._select_unreported_gaps(frame_set, gaps, connected)

    def _awaits_frames(self, call: PendingCall, frame_set: FrameSet, gaps: BitMap) -> bool:
        """Whether one of `gaps` may be about to be reported, or a pending frame about to become a gap."""
        if not frame_set.is_closed and self._may_reopen_session(frame_set):
            return True
        if not gaps:
            return False
        return bool(request_frame_reports(call, frame_set, gaps))

    def _may_reopen_session(self, frame_set: FrameSet) -> bool:
        """Whether a sender that has just been sealed has yet to say if it has frames. They are pending either way."""
        return any(
            (progress := frame_set.report_progress.get(session_id))
            and progress.report_time is not None
            and self._state.clock.service - progress.report_time < REOPEN_TIMEOUT
            for session_id in frame_set.awaited_sessions
        )

    def inherit_exclusions(self, run: Run, source: Run) -> None:
        frame_set = source.frame_set
        gaps = self._omit_idle_gaps(frame_set, source.excluded & frame_set.find_final_gaps())
        # For `SENDER_SILENCE_TIMEOUT` after a takeover, an idle sender without a connection may be about to reconnect.
        reconnecting = (each for each in partitions.list_idle_sessions(frame_set) if not self._sessions.is_silent(each))
        gaps = source.excluded_gaps | (gaps - self._select_unreported_gaps(frame_set, gaps, reconnecting))
        for reason, frames in list(source.exclusions.items()):
            self._exclude_gaps(run, frames & gaps, reason)
        self.exclude_reported_gaps(run.frame_set)

    def record_final_gaps(self) -> None:
        """Mark as missing the frames that were pending at their exclusion, and whose sender has ended since."""
        for frame_set_id, version in list(self._examined_versions.items()):
            frame_set = self._state.frame_sets.get(frame_set_id)
            idle_client_ids = self._idle_client_ids.get(frame_set_id, ())
            if frame_set is None:
                del self._examined_versions[frame_set_id]
                self._idle_client_ids.pop(frame_set_id, None)
            elif frame_set.version != version or any(map(self._sessions.has_client_exited, idle_client_ids)):
                self._examine_frame_set(frame_set)

    def _examine_frame_set(self, frame_set: FrameSet) -> None:
        self._idle_client_ids.pop(frame_set.frame_set_id, None)
        runs = self._state.list_runs(frame_set)
        frames = frame_set.select_unsaved_frames(
            bitmaps.compute_union(run.excluded - run.excluded_gaps for run in runs)
        )
        if not frames:
            del self._examined_versions[frame_set.frame_set_id]
            return
        if gaps := frames & frame_set.find_final_gaps():
            started_partitions = (record.partition for record in partitions.list_latest_sessions(frame_set))
            gaps &= bitmaps.select_partitions(gaps, started_partitions) | self._find_excludable_gaps(frame_set)
            idle_sessions = partitions.list_idle_sessions(frame_set)
            idle_sessions = [each for each in idle_sessions if not self._sessions.has_client_exited(each.client_id)]
            self._idle_client_ids[frame_set.frame_set_id] = {record.client_id for record in idle_sessions}
            gaps -= self._select_unreported_gaps(frame_set, gaps, idle_sessions)
            for run in runs:
                self._record_gaps(run, gaps, self._list_descendants(run))
        self._examined_versions[frame_set.frame_set_id] = frame_set.version

    def _list_descendants(self, run: Run) -> list[Run]:
        """Return the runs that reprocess `run`, directly or through others. A source has the lower id."""
        runs = {run.run_id: run}
        for run_id in sorted(run.frame_set.run_ids):
            if (other := self._state.runs[run_id]).record.source_run_id in runs:
                runs[run_id] = other
        return list(runs.values())[1:]

    def _record_gaps(self, run: Run, gaps: BitMap, descendants: Sequence[Run] = ()) -> None:
        """Mark the excluded frames among `gaps` as missing. Other runs inherit first, so a takeover omits none."""
        gaps = gaps - run.excluded_gaps - run.frame_set.find_retried_frames()
        for reason, frames in list(run.exclusions.items()):
            if reason_gaps := frames & gaps:
                is_oldest = run.run_id == min(run.frame_set.run_ids)
                for other in self._state.list_runs(run.frame_set) if is_oldest else descendants:
                    self._exclude_gaps(other, reason_gaps, reason)
                for record in self._create_records(run, reason_gaps, reason_gaps, reason):
                    self._state.batches.put_record(record)
                    self._state.batches.end_group()
                run.excluded_gaps |= reason_gaps

    def _record_overdue_frames(self, run: Run, frames: BitMap) -> None:
        """`frames` are excluded. If a takeover loses these writes, the repeated request makes them."""
        frames = frames - run.overdue_frames
        run.overdue_frames |= frames
        for reason, excluded_frames in run.exclusions.items():
            for record in self._create_records(run, frames & excluded_frames, BitMap(), reason):
                self._state.batches.put_record(record)
                self._state.batches.end_group()

    def exclude_reported_gaps(self, frame_set: FrameSet) -> None:
        """Call after a report with failures, and after a takeover, which may have lost the writes that followed one."""
        for run in self._list_excluding_runs(frame_set):
            for reason, frames in frame_set.failures.items():
                self._exclude_gaps(run, frames, reason)

    def exclude_unsent_frames(self, frame_set: FrameSet, numbers: BitMap, stopped_early: bool) -> None:
        """Call before the frame count is stored, so that a finished run never lacks these exclusions.

        `numbers` are those below the frame count, without the frames of which a receiver has a copy.
        """
        for run in self._list_excluding_runs(frame_set):
            frames = numbers - frame_set.select_pending_frames(numbers)
            if not stopped_early:
                frames = partitions.select_closed_partitions(frame_set, frames, awaits_successors=True)
            self._exclude_gaps(run, frames, UNREPORTED_REASON)

    def _list_excluding_runs(self, frame_set: FrameSet) -> list[Run]:
        return [run for run_id in frame_set.run_ids if (run := self._state.runs[run_id]).info.on_gap == "exclude"]

    def _exclude_gaps(self, run: Run, frames: BitMap, reason: str) -> None:
        """Exclude the `frames` that are not saved. This is never refused, because their wedges have had no grant."""
        gaps = frames - run.frame_set.saved - run.excluded
        if (frame_count := run.frame_set.record.frame_count) is not None:
            gaps &= bitmaps.create_range(0, frame_count)
        if gaps:
            self._store_exclusion(run, gaps, reason, is_gap=True)

    def add_exclusion(self, run: Run, frames: BitMap, reason: str) -> None:
        """Frames that are excluded already keep their reason."""
        frames = frames - run.excluded
        if not frames:
            return
        self._validate_frame_number(run, frames.max())
        wedge_indexes = bitmaps.find_overlapping_blocks(frames, run.info.wedge_size)
        if completed := wedge_indexes & run.completed:
            raise PreconditionError(
                f"no frame was excluded, because wedges {format_numbers(completed)} of run {run.info.name} "
                "already have a result; use `wedgeline run reprocess`, and exclude the frames from the new run"
            )
        self._store_exclusion(run, frames, reason, is_gap=False, is_atomic=True)

    def _store_exclusion(self, run: Run, frames: BitMap, reason: str, is_gap: bool, is_atomic: bool = False) -> None:
        """Only with `is_atomic` can the size be refused. Otherwise a takeover may find some of the blocks stored."""
        if reason not in run.exclusions and len(run.exclusions) >= MAX_REASON_COUNT:
            reason = OTHER_REASON
        gaps = frames if is_gap else BitMap()
        records = self._create_records(run, frames, gaps, reason)
        if is_atomic:
            fields = ((record.frames, record.gaps, record.overdue_frames, reason.encode()) for record in records)
            size = sum(len(data) for values in fields for data in values if data)
            limits.validate_range("the size of the bitmap of excluded frames", size, 0, MAX_GROUP_SIZE)
        wedge_indexes = bitmaps.find_overlapping_blocks(frames, run.info.wedge_size)
        self._scheduler.reset_wedges(run, wedge_indexes, f"frames were excluded: {reason}")
        for record in records:
            self._state.batches.put_record(record)
            if not is_atomic:
                self._state.batches.end_group()
        self._state.batches.end_group()
        if not run.backlog_wedge_count:
            run.idle_start_time = self._state.clock.service
        if wedge_count := run.add_exclusion(frames, gaps, reason):
            run.full_rate.add_amount(self._state.clock.monotonic, wedge_count)
        self._state.notify_run_waiters(run)
        for stage in run.stages:
            self._copy_exclusion(run, stage, frames, reason)

    @staticmethod
    def _create_records(run: Run, frames: BitMap, gaps: BitMap, reason: str) -> list[ExclusionRecord]:
        """Return the records of `reason` for the blocks of `frames`, with `frames` and `gaps` added."""
        first_index = ([*run.exclusions, reason].index(reason) + 1) * BLOCK_COUNT
        reason_frames, all_gaps = frames | run.exclusions.get(reason, BitMap()), run.excluded_gaps | gaps
        records = []
        for index in bitmaps.find_overlapping_blocks(frames, BLOCK_SIZE):
            block = reason_frames & bitmaps.create_range(index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE)
            data = bitmaps.serialize_bitmap(block), bitmaps.serialize_bitmap(block & all_gaps)
            overdue_frames = block & run.overdue_frames
            overdue_data = bitmaps.serialize_bitmap(overdue_frames) if overdue_frames else None
            records.append(ExclusionRecord(run.run_id, first_index + index, reason, *data, overdue_data))
        return records

    def attach_stages(self, frame_set: FrameSet) -> None:
        """Call after a takeover."""
        self._state.attach_stages(frame_set)
        for stage in self._state.list_runs(frame_set):
            if parent := stage.parent:
                for reason, frames in parent.exclusions.items():
                    self._copy_exclusion(parent, stage, frames, reason)

    def _copy_exclusion(self, parent: Run, stage: Run, frames: BitMap, reason: str) -> None:
        frames = frames - stage.excluded
        wedge_indexes = bitmaps.find_overlapping_blocks(frames, stage.info.wedge_size)
        frames -= bitmaps.expand_blocks(wedge_indexes & stage.completed, stage.info.wedge_size)
        if gaps := frames & parent.excluded_gaps:
            self._store_exclusion(stage, gaps, reason, is_gap=True)
        if others := frames - gaps:
            self._store_exclusion(stage, others, reason, is_gap=False)

    @staticmethod
    def _validate_frame_number(run: Run, number: int) -> None:
        limits.validate_range("frame number", number, 0, limits.MAX_FRAME_COUNT - 1)
        frame_count = run.frame_set.record.frame_count
        if frame_count is not None and number >= frame_count:
            raise InvalidRequestError(f"run {run.info.name} has {frame_count} frames, so it has no frame {number}")

    def restore_exclusion(self, record: ExclusionRecord) -> None:
        gaps = decode_bitmap(record.gaps) if record.gaps else BitMap()
        run = self._state.runs[record.run_id]
        run.add_exclusion(decode_bitmap(record.frames), gaps, record.reason)
        if record.overdue_frames:
            run.overdue_frames |= decode_bitmap(record.overdue_frames)
        self._examined_versions[run.frame_set.frame_set_id] = -1
