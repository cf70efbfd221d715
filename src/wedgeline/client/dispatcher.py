"""Takes each frame of a sender to its outcome: through the buffer and the replicator, and across sessions."""

import itertools
import logging
import threading
import time
from collections.abc import Callable, Sequence

from pyroaring import BitMap

from wedgeline.client.batch import FrameBatch
from wedgeline.client.failures import FrameFailures
from wedgeline.client.frame_buffer import FrameBuffer, FrameGroup, RepeatedFrame
from wedgeline.client.future import FrameFuture, resolve_futures
from wedgeline.client.replicator import Outcome, Replicator
from wedgeline.client.session import PAGE_FRAME_COUNT, SenderSession
from wedgeline.errors import FrameConflictError, FrameRefusedError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Membership, Partition
from wedgeline.protocol.records import Payload, Row, compute_checksum
from wedgeline.rpc.registry_client import RegistryClient

logger = logging.getLogger(__name__)

MAX_UNREPORTED_FRAME_COUNT = 1 << 22  # Bounds memory during a registry outage: an hour at 1,100 frames/s.
BATCH_DELAY = 0.004  # How long a batch of small frames waits for the rest of its stripe while others are in flight.
_SEALED_PROBLEM = "the sender session was sealed, and the registry has not opened a new one yet"
_REPEATED_PROBLEM = "saved frames were sent again, and the registry has not returned their checksums yet"

Resolution = tuple[list[FrameFuture], WedgelineError | None]
_Failed = tuple[Sequence[FrameGroup], list[Resolution]]


class FrameDispatcher:
    """The `SessionOwner`. A method that does not take `lock` itself must be called with it.

    Futures are resolved outside the lock, because that runs the caller's callbacks.
    """

    def __init__(
        self,
        registry: RegistryClient,
        run: control.RunInfo,
        partition: Partition,
        buffer_bytes: int,
        is_blocking: bool,
        call_timeout: float,
        get_frame_timeout: Callable[[], float],
        lock: threading.Condition,
    ) -> None:
        self._run_name, self._get_frame_timeout, self._lock = run.name, get_frame_timeout, lock
        self._is_blocking, self._is_stopped = is_blocking, False
        self._repeat_progress_time = 0.0  # On the tick clock: repeated frames have waited in vain since then.
        self.acknowledged_frame_count = 0
        self.buffer = FrameBuffer(buffer_bytes, self._submit_batch)
        membership = registry.get_membership(call_timeout)
        self.session = SenderSession(registry, run, partition, call_timeout, lock)
        self.failures = FrameFailures(run.name, self.session)
        self.replicator = Replicator(run, membership, registry.credential, get_frame_timeout, self)
        self.session.start(self)
        threading.Thread(target=self._submit_late_batches, name="wedgeline-batches", daemon=True).start()

    def _has_space(self, size: int) -> bool:
        return self.buffer.has_space(size) and self.session.unreported_frame_count < MAX_UNREPORTED_FRAME_COUNT

    def describe_problems(self) -> str | None:
        if self.session.unreported_frame_count >= MAX_UNREPORTED_FRAME_COUNT:
            return f"the registry has not confirmed the last {MAX_UNREPORTED_FRAME_COUNT} frames"
        if self.buffer.pending:
            return self.replicator.problems
        return _SEALED_PROBLEM if self.buffer.suspended else _REPEATED_PROBLEM if self.buffer.repeated else None

    def buffer_new_frame(self, number: int, payload: Payload, future: FrameFuture) -> bool:
        """Return False unless `admit_frame` would do nothing but buffer the frame. This is the path of nearly all."""
        session = self.session
        is_open = session.frame_count is None and session.session_id is not None
        if (
            not is_open
            or number in self.buffer.pending
            or session.is_pinned(number)
            or not self._has_space(len(payload))
        ):
            return False
        self.buffer.add_frame(number, payload, future)
        return True

    def admit_frame(
        self, number: int, payload: Payload, future: FrameFuture, is_buffered: bool = False
    ) -> list[Resolution] | None:
        """Buffer the frame, or return its outcome. Return None if a blocking sender must wait for space."""
        session, buffer = self.session, self.buffer
        twin_batch, pinned_row = buffer.pending.get(number), None
        is_pinned = twin_batch is not None or (session.session_id is not None and session.is_pinned(number))
        needs_payload = not is_pinned or number not in session.saved_frames or number in session.lost_frames
        if is_pinned:
            row = number, len(payload), compute_checksum(payload)
            pinned_row = twin_batch.get_row(number) if twin_batch else session.find_pinned_row(number)
            if pinned_row and (conflict := self._find_conflict(row, pinned_row)):
                return self._fail_frame(number, future, conflict)
            if pinned_row and not needs_payload:
                return self._acknowledge_repeat(number, future)
        if session.frame_count is not None and number >= session.frame_count:
            error = FrameRefusedError(f"run {self._run_name} is finished with {session.frame_count} frames")
            return self._fail_frame(number, future, error)
        if session.fatal_error:
            return self._fail_frame(number, future, session.fatal_error)
        is_repeat = is_pinned and pinned_row is None
        is_full = (needs_payload and not self._has_space(len(payload))) or (
            is_repeat and not buffer.has_space_for_repeat()
        )
        if is_full and not is_buffered:
            error = FrameRefusedError(f"the sender's buffer is full: {self.describe_problems()}")
            return None if self._is_blocking else self._fail_frame(number, future, error)
        if twin_batch is not None:
            buffer.add_duplicate(number, future)
        elif is_repeat:
            self._buffer_repeated_frame(RepeatedFrame(row, payload if needs_payload else None, future))
        elif session.session_id is None:
            buffer.add_suspended_frame(number, payload, future, self.replicator.tick_clock)
            session.wake()
        else:
            buffer.add_frame(number, payload, future)
        return []

    def _find_conflict(self, row: Row, pinned_row: Row) -> WedgelineError | None:
        if row == pinned_row:
            return None
        return FrameConflictError(f"frame {row[0]} of run {self._run_name} was already sent with different bytes")

    def _acknowledge_repeat(self, number: int, future: FrameFuture) -> list[Resolution]:
        self.failures.record_success([number])
        return [([future], None)]

    def _fail_frame(self, number: int, future: FrameFuture, error: WedgelineError) -> list[Resolution]:
        self.failures.record_failure([number], error)
        return [([future], error)]

    def _buffer_repeated_frame(self, frame: RepeatedFrame) -> None:
        if not self.buffer.repeated:
            self._repeat_progress_time = self.replicator.tick_clock
        self.buffer.add_repeated_frame(frame.row[0] // PAGE_FRAME_COUNT, frame)
        self.session.wake()

    def _check_repeated_frame(self, frame: RepeatedFrame) -> list[Resolution]:
        number = frame.row[0]
        if (pinned_row := self.session.find_pinned_row(number)) is None:
            error = UnavailableError(f"the registry has no checksum for frame {number}; send it again")
            return self._fail_frame(number, frame.future, error)
        if conflict := self._find_conflict(frame.row, pinned_row):
            return self._fail_frame(number, frame.future, conflict)
        if frame.payload is None:
            return self._acknowledge_repeat(number, frame.future)
        return self.admit_frame(number, frame.payload, frame.future, is_buffered=True) or []

    def _submit_batch(self, batch: FrameBatch) -> None:
        assert self.session.session_id is not None  # Without a session, no batch is pending.
        self.replicator.submit(batch, self.session.session_id)

    def _submit_late_batches(self) -> None:
        while self.buffer.has_filling_batch.take_flag() and not self._is_stopped:
            time.sleep(BATCH_DELAY / 2)
            with self._lock:
                self.buffer.submit_filling_batches(time.monotonic() - BATCH_DELAY)

    def _release_batches(self, batches: list[FrameBatch]) -> None:
        self.buffer.release_batches(batches)
        self._lock.notify_all()

    def _fail_waiting_frames(
        self, batches: list[FrameBatch], page_indexes: list[int], error: WedgelineError
    ) -> _Failed:
        """Fail the suspended `batches`, and the repeated frames of `page_indexes`."""
        groups: list[FrameGroup] = [*batches, *map(self.buffer.take_repeated_frames, page_indexes)]
        self._release_batches(batches)
        for group in groups:
            self.failures.record_failure(group.numbers, error)
        return groups, [(group.list_futures(), error) for group in groups]

    def _resolve_groups(self, groups: Sequence[FrameGroup], resolutions: list[Resolution]) -> None:
        for error, consecutive in itertools.groupby(resolutions, lambda resolution: resolution[1]):
            resolve_futures([future for futures, _ in consecutive for future in futures], error)
        with self._lock:
            for group in groups:
                self.buffer.unresolved.pop(group, None)

    # The `ReplicatorOwner` interface.

    def settle_batches(self, outcomes: list[Outcome]) -> None:
        with self._lock:
            # After an interrupt, a batch may have been submitted twice.
            outcomes = list({outcome[0]: outcome for outcome in outcomes if not outcome[0].is_settled}.values())
            batches = [outcome[0] for outcome in outcomes]
            self._release_batches(batches)
            for batch, error, was_sent in outcomes:
                if error is None:
                    self.session.record_acknowledged(batch.numbers, batch.get_rows())
                    self.failures.record_success(batch.numbers)
                    self.acknowledged_frame_count += len(batch.numbers)
                else:
                    self.failures.record_failure(batch.numbers, error, batch.get_rows() if was_sent else ())
        self._resolve_groups(batches, [(batch.list_futures(), error) for batch, error, _ in outcomes])

    def mark_sealed(self, session_id: int) -> None:
        with self._lock:
            self.session.mark_sealed(session_id)

    def expire_waiting_frames(self, now: float) -> None:
        buffer = self.buffer
        if not buffer.suspended and not buffer.repeated:
            return
        timeout = self._get_frame_timeout()
        with self._lock:
            problem = _SEALED_PROBLEM if buffer.suspended else _REPEATED_PROBLEM
            start_time = next(iter(buffer.suspended.values()), self._repeat_progress_time if buffer.repeated else now)
            self.replicator.warn_of_delay(now - start_time, problem)
            batches = list(itertools.takewhile(lambda batch: now - buffer.suspended[batch] > timeout, buffer.suspended))
            page_indexes = list(buffer.repeated) if now - self._repeat_progress_time > timeout else []
            error = UnavailableError(f"not acknowledged in {timeout:g} s: {problem}")
            failed = self._fail_waiting_frames(batches, page_indexes, error)
        self._resolve_groups(*failed)

    def abort(self, cause: Exception) -> None:
        """Fail every frame after an unexpected exception on a thread, which may have left any change half done."""
        logger.error("a thread of the sender failed", exc_info=cause)
        error = UnavailableError(f"internal error in the sender: {cause!r:.200}; open a new sender")
        with self._lock:
            self.session.abort(error)
            self._stop_threads()
            futures = self.buffer.list_futures()
            self.failures.record_failure(
                [number for group in self.buffer.unresolved for number in group.numbers], error
            )
            self.buffer.clear_batches()
        resolve_futures(futures, error)

    # The rest of the `SessionOwner` interface.

    def has_unresolved_frames(self) -> bool:
        return bool(self.buffer.pending or self.buffer.suspended or self.buffer.repeated)

    def get_frame_extent(self) -> int:
        return self.buffer.frame_extent

    def update_membership(self, membership: Membership) -> None:
        self.replicator.update_membership(membership)

    def suspend_frames(self) -> None:
        self.replicator.cancel_all()
        self.buffer.suspend_pending_batches(self.replicator.tick_clock)

    def resume_frames(self, session_id: int, missing_frames: BitMap) -> None:
        """Admit the suspended frames again: since they were sent, they may have been adopted or written by others."""
        resolutions: list[Resolution] = []
        with self._lock:
            if missing_frames:
                error = UnavailableError("both copies were lost before the report")
                self.failures.record_failure(list(missing_frames), error)
            self.session.session_id = None if self.session.fatal_error else session_id
            batches = list(self.buffer.suspended)
            self._release_batches(batches)
            for batch in batches:
                for index, future in [*enumerate(batch.futures), *batch.duplicates]:
                    resolutions += self.admit_frame(batch.numbers[index], batch.payloads[index], future, True) or []
        self._resolve_groups(batches, resolutions)

    def check_repeated_frames(self) -> None:
        """Fetch one page of checksums, and judge the frames that wait for it. More would delay the next report."""
        with self._lock:
            if (page_index := next(iter(self.buffer.repeated), None)) is None:
                return
        self.session.load_page(page_index)
        with self._lock:
            self._repeat_progress_time = self.replicator.tick_clock
            if page_index not in self.buffer.repeated:  # They have failed meanwhile.
                return
            group = self.buffer.take_repeated_frames(page_index)
            resolutions = [resolution for frame in group.frames for resolution in self._check_repeated_frame(frame)]
            self._lock.notify_all()
            if self.buffer.repeated:
                self.session.wake()
        self._resolve_groups([group], resolutions)

    def fail_frames(self, error: WedgelineError) -> None:
        """Stop for good, and fail every frame that has no outcome yet."""
        with self._lock:
            self._stop_threads()
            self.suspend_frames()
            failed = self._fail_waiting_frames(list(self.buffer.suspended), list(self.buffer.repeated), error)
        self._resolve_groups(*failed)

    def _stop_threads(self) -> None:
        self._is_stopped = True
        self.buffer.has_filling_batch.set_flag()
        self.replicator.close()
