"""Takes each frame of a sender to its outcome: through the buffer and the replicator, and across sessions."""

import itertools
import logging
import threading
import time
from collections.abc import Callable

from pyroaring import BitMap

from wedgeline.client.batch import FrameBatch
from wedgeline.client.failures import FrameFailures
from wedgeline.client.frame_buffer import FrameBuffer
from wedgeline.client.future import FrameFuture, resolve_futures
from wedgeline.client.registry_connection import RegistryConnection
from wedgeline.client.replicator import Outcome, Replicator
from wedgeline.client.session import PAGE_FRAME_COUNT, SenderSession
from wedgeline.errors import FrameConflictError, FrameRefusedError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Membership, Partition
from wedgeline.protocol.records import Payload, compute_checksum

logger = logging.getLogger(__name__)

MAX_UNREPORTED_FRAME_COUNT = 1 << 22  # Bounds memory during a registry outage: an hour at 1,100 frames/s.
BATCH_DELAY = 0.004  # How long a batch of small frames waits for the rest of its stripe while others are in flight.

Resolution = tuple[list[FrameFuture], WedgelineError | None]


class FrameDispatcher:
    """The `SessionOwner`. A method that does not take `lock` itself must be called with it.

    Futures are resolved outside the lock, because that runs the caller's callbacks.
    """

    def __init__(
        self,
        registry: RegistryConnection,
        run: control.RunInfo,
        partition: Partition,
        buffer_bytes: int,
        call_timeout: float,
        get_frame_timeout: Callable[[], float],
        lock: threading.Condition,
    ) -> None:
        self._run_name, self._get_frame_timeout, self._lock = run.name, get_frame_timeout, lock
        self._is_stopped = False
        self.acknowledged_frame_count = 0
        self.buffer = FrameBuffer(buffer_bytes, self._submit_batch)
        membership = registry.get_membership(call_timeout)
        self.session = SenderSession(registry, run, partition, call_timeout, lock)
        self.failures = FrameFailures(run.name, self.session)
        self.replicator = Replicator(run, membership, registry.credential, get_frame_timeout, self)
        self.session.start(self)
        threading.Thread(target=self._submit_late_batches, name="wedgeline-batches", daemon=True).start()

    def has_space(self, size: int) -> bool:
        return self.buffer.has_space(size) and self.session.unreported_frame_count < MAX_UNREPORTED_FRAME_COUNT

    def describe_problems(self) -> str | None:
        if self.session.unreported_frame_count >= MAX_UNREPORTED_FRAME_COUNT:
            return f"the registry has not confirmed the last {MAX_UNREPORTED_FRAME_COUNT} frames"
        if self.buffer.pending:
            return self.replicator.problems
        return self._describe_suspension() if self.buffer.suspended else None

    def buffer_new_frame(self, number: int, payload: Payload, future: FrameFuture) -> bool:
        """Return False unless `admit_frame` would do nothing but buffer the frame. This is the path of nearly all."""
        session = self.session
        is_open = session.frame_count is None and session.session_id is not None
        if (
            not is_open
            or number in self.buffer.pending
            or session.is_pinned(number)
            or not self.has_space(len(payload))
        ):
            return False
        self.buffer.add_frame(number, payload, future)
        return True

    def admit_frame(
        self, number: int, payload: Payload, future: FrameFuture, is_buffered: bool = False
    ) -> list[Resolution]:
        """Buffer the frame, or return its outcome. It never waits for the registry."""
        session = self.session
        error, pinned_row = session.fatal_error, None
        twin_batch = self.buffer.pending.get(number)
        needs_registry = session.session_id is None
        if twin_batch is not None:
            pinned_row = twin_batch.get_rows()[twin_batch.numbers.index(number)]
        elif not needs_registry and session.is_pinned(number):
            pinned_row = session.find_pinned_row(number)
            needs_registry = pinned_row is None
        if pinned_row is not None and pinned_row != (number, len(payload), compute_checksum(payload)):
            error = FrameConflictError(f"frame {number} of run {self._run_name} was already sent with different bytes")
        elif pinned_row is not None and number in session.saved_frames and number not in session.lost_frames:
            return [([future], None)]
        elif session.frame_count is not None and number >= session.frame_count:
            error = FrameRefusedError(f"run {self._run_name} is finished with {session.frame_count} frames")
        elif not error and not is_buffered and not self.has_space(len(payload)):
            error = FrameRefusedError(f"the sender's buffer is full: {self.describe_problems()}")
        if error is not None:
            self.failures.record_failure([number], error)
            return [([future], error)]
        if twin_batch is not None:
            self.buffer.add_duplicate(number, future)
        elif needs_registry:
            self.buffer.add_suspended_frame(number, payload, future, self.replicator.tick_clock)
            session.wake()
        else:
            self.buffer.add_frame(number, payload, future)
        return []

    def _describe_suspension(self) -> str:
        if self.session.session_id is None:
            return "the sender session was sealed, and the registry has not opened a new one yet"
        return "a saved frame was sent again, and the registry has not returned its checksum yet"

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

    def _fail_batches(self, batches: list[FrameBatch], error: WedgelineError) -> list[Resolution]:
        self._release_batches(batches)
        for batch in batches:
            self.failures.record_failure(batch.numbers, error)
        return [(batch.list_futures(), error) for batch in batches]

    def _readmit_batches(self, batches: list[FrameBatch]) -> list[Resolution]:
        self._release_batches(batches)
        resolutions = []
        for batch in batches:
            for index, future in [*enumerate(batch.futures), *batch.duplicates]:
                resolutions += self.admit_frame(batch.numbers[index], batch.payloads[index], future, is_buffered=True)
        return resolutions

    def _resolve_batches(self, batches: list[FrameBatch], resolutions: list[Resolution]) -> None:
        for resolution in resolutions:
            resolve_futures(*resolution)
        with self._lock:
            for batch in batches:
                self.buffer.unresolved.pop(batch, None)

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
                    self.acknowledged_frame_count += len(batch.numbers)
                else:
                    self.failures.record_failure(batch.numbers, error, batch.get_rows() if was_sent else ())
        self._resolve_batches(batches, [(batch.list_futures(), error) for batch, error, _ in outcomes])

    def mark_sealed(self, session_id: int) -> None:
        with self._lock:
            self.session.mark_sealed(session_id)

    def expire_suspended_frames(self, now: float) -> None:
        suspended, timeout = self.buffer.suspended, self._get_frame_timeout()
        if not suspended:
            return
        with self._lock:
            batches = list(itertools.takewhile(lambda batch: now - suspended[batch] > timeout, suspended))
            error = UnavailableError(f"not acknowledged in {timeout:g} s: {self._describe_suspension()}")
            resolutions = self._fail_batches(batches, error)
        self._resolve_batches(batches, resolutions)

    def abort(self, cause: Exception) -> None:
        """Fail every frame after an unexpected exception on a thread, which may have left any change half done."""
        logger.error("a thread of the sender failed", exc_info=cause)
        error = UnavailableError(f"internal error in the sender: {cause!r:.200}; open a new sender")
        with self._lock:
            self.session.abort(error)
            self._stop_threads()
            futures = self.buffer.list_futures()
            self.failures.record_failure(
                [number for batch in self.buffer.unresolved for number in batch.numbers], error
            )
            self.buffer.clear_batches()
        resolve_futures(futures, error)

    # The rest of the `SessionOwner` interface.

    def has_unresolved_frames(self) -> bool:
        return bool(self.buffer.pending or self.buffer.suspended)

    def update_membership(self, membership: Membership) -> None:
        self.replicator.update_membership(membership)

    def suspend_frames(self) -> None:
        self.replicator.cancel_all()
        self.buffer.suspend_pending_batches(self.replicator.tick_clock)

    def resume_frames(self, session_id: int, missing_frames: BitMap) -> None:
        """Admit the suspended frames again: since they were sent, they may have been adopted or written by others."""
        with self._lock:
            if missing_frames:
                error = UnavailableError("both copies were lost before the report")
                self.failures.record_failure(list(missing_frames), error)
            self.session.session_id = session_id
            batches = list(self.buffer.suspended)
            resolutions = self._readmit_batches(batches)
        self._resolve_batches(batches, resolutions)

    def check_duplicates(self) -> None:
        """Fetch one page of checksums, and admit the frames that wait for it. Each is alone in its batch."""
        with self._lock:
            if self.session.session_id is None or not self.buffer.suspended:
                return
            page_index = next(iter(self.buffer.suspended)).numbers[0] // PAGE_FRAME_COUNT
        self.session.load_page(page_index)
        with self._lock:
            batches = [batch for batch in self.buffer.suspended if self.session.find_pinned_row(batch.numbers[0])]
            if self.session.session_id is None or not batches:
                return
            resolutions = self._readmit_batches(batches)
            if self.buffer.suspended:
                self.session.wake()
        self._resolve_batches(batches, resolutions)

    def fail_frames(self, error: WedgelineError) -> None:
        """Stop for good, and fail every frame that has no outcome yet."""
        with self._lock:
            self._stop_threads()
            self.suspend_frames()
            batches = list(self.buffer.suspended)
            resolutions = self._fail_batches(batches, error)
        self._resolve_batches(batches, resolutions)

    def _stop_threads(self) -> None:
        self._is_stopped = True
        self.buffer.has_filling_batch.set_flag()
        self.replicator.close()
