"""The frame writer: a bounded buffer in which each frame stays until it is acknowledged or has failed."""

import logging
import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Literal, Self

import msgspec
from pyroaring import BitMap

from wedgeline.client.batch import FrameBatch
from wedgeline.client.failures import FrameFailures
from wedgeline.client.future import FrameFuture, resolve_futures
from wedgeline.client.registry_connection import DEFAULT_TIMEOUT, RegistryConnection
from wedgeline.client.replicator import Outcome, Replicator
from wedgeline.client.session import SenderSession
from wedgeline.client.validation import validate_frame
from wedgeline.client.wakeup import Wakeup
from wedgeline.errors import (
    FrameConflictError,
    FrameRefusedError,
    InvalidRequestError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.protocol import control
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.placement import Membership, Partition, get_stripe
from wedgeline.protocol.records import Payload, Row, compute_checksum

logger = logging.getLogger(__name__)

# At 9.9 GB/s, every frame waits out a 0.25 s failover (2.5 GB) on top of 0.1 s of acknowledgment latency.
DEFAULT_BUFFER_BYTES = 4 << 30
MAX_BUFFERED_FRAME_COUNT = 1 << 17
MAX_UNREPORTED_FRAME_COUNT = 1 << 22  # Bounds memory during a registry outage: an hour at 1,100 frames/s.
BATCH_DELAY = 0.004  # How long a batch of small frames waits for the rest of its stripe while others are in flight.
# A frame may be irreplaceable, so by default it outlasts the reboot of a host, unless a thread waits for an outcome.
DEFAULT_FRAME_TIMEOUT = 600.0
AWAITED_FRAME_TIMEOUT = DEFAULT_TIMEOUT

OverflowPolicy = Literal["block", "refuse"]
_Resolution = tuple[list[FrameFuture], WedgelineError | None]


class SenderStatus(msgspec.Struct, frozen=True):
    buffered_bytes: int
    buffered_frame_count: int
    acknowledged_frame_count: int
    failed_frame_count: int
    resent_bytes: int
    problem: str | None  # Why the buffered frames are waiting.


class Sender:
    """Thread-safe. The callbacks of a future run on a network thread, and must not block."""

    def __init__(
        self,
        registry: RegistryConnection,
        run: control.RunInfo,
        partition: Partition,
        buffer_bytes: int,
        on_overflow: OverflowPolicy,
        timeout: float | None,
    ) -> None:
        if on_overflow not in ("block", "refuse"):
            raise InvalidRequestError(f"on_overflow is {on_overflow!r}, expected 'block' or 'refuse'")
        validate_range("buffer_bytes", buffer_bytes, 1, 1 << 50)
        self._frame_timeout, timeout = timeout, DEFAULT_TIMEOUT if timeout is None else timeout
        validate_range("timeout", timeout, 0.1, 1e9)
        self._waiting_thread_ids: set[int] = set()
        self._run_name, self._partition = run.name, partition
        self._buffer_bytes, self._is_blocking = buffer_bytes, on_overflow == "block"
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._unresolved: dict[FrameBatch, None] = {}  # Every batch that has an unresolved future, oldest first.
        self._pending: dict[int, FrameBatch] = {}  # By frame number.
        self._filling: dict[tuple[int, int], tuple[FrameBatch, float]] = {}  # By stripe, with the creation time.
        self._has_filling_batch = Wakeup()
        self._suspended: list[FrameBatch] = []  # Waiting for a session.
        self._buffered_bytes = self._buffered_frame_count = self._acknowledged_frame_count = 0
        self._is_closed = self._is_stopped = False
        membership = registry.get_membership(timeout)
        self._session = SenderSession(registry, run, partition, timeout, self._changed)
        self._failures = FrameFailures(run.name, self._session)
        self._replicator = Replicator(
            run,
            membership,
            registry.credential,
            self._get_frame_timeout,
            self._settle_batches,
            self._mark_sealed,
            self.abort,
        )
        self._session.start(self)
        threading.Thread(target=self._submit_late_batches, name="wedgeline-batches", daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, exception: BaseException | None, __: object) -> None:
        try:
            self.close()
        except WedgelineError as error:
            if exception is None:
                raise
            exception.add_note(f"While closing the sender: {error}")

    def send_frame(self, frame_number: int, payload: Payload, copy: bool = True) -> Future[None]:
        """Queue one frame. The future is resolved when two receivers have synced it, or holds the error.

        A mutable `payload` is copied. With `copy=False` it is not, and must stay unchanged until the future is done.
        """
        number, payload = validate_frame(frame_number, payload, copy, self._partition)
        future: FrameFuture = FrameFuture()
        future.waiting_thread_ids = self._waiting_thread_ids
        with self._lock:
            if self._has_space(len(payload)) and self._is_new_frame(number):
                self._buffer_frame(number, payload, future)
                return future
        self._send_exceptional_frame(number, payload, future)
        return future

    def send_frames(self, first_frame: int, payloads: Iterable[Payload], copy: bool = True) -> list[Future[None]]:
        return [self.send_frame(number, payload, copy) for number, payload in enumerate(payloads, first_frame)]

    def report_gaps(self, frame_numbers: Iterable[int], reason: str) -> None:
        """Tell the registry why frames will not be sent, so that status shows `reason` for their gaps."""
        with self._lock:
            self._session.record_failed(frame_numbers, reason)

    def flush(self) -> None:
        """Wait until each frame sent so far is acknowledged or has failed, and the registry knows it."""
        with self._lock:
            self._submit_filling_batches(float("inf"))
            futures = [future for batch in self._unresolved for future in batch.list_futures()]
        for future in futures:
            future.exception()
        with self._lock:
            self._session.wait_until_reported()

    def close(self) -> None:
        """Flush and give up the partition. Raises `UnsavedFramesError` if frames failed and were not saved later."""
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = True
            self._changed.notify_all()
        try:
            self.flush()
            self._session.wait_until_ended()
        except UnavailableError:
            if not self.get_status().failed_frame_count:
                raise
        finally:
            self.stop_threads()
            with self._lock:
                self._session.stop()
                self.suspend_frames()
            self.fail_suspended_frames(UnavailableError("the sender was closed before the acknowledgment"))
        with self._lock:
            self._failures.raise_for_unsaved_frames()

    def get_status(self) -> SenderStatus:
        with self._lock:
            return SenderStatus(
                self._buffered_bytes,
                self._buffered_frame_count,
                self._acknowledged_frame_count,
                len(self._failures.get_unsaved_frames()),
                self._replicator.resent_bytes,
                self._describe_problems(),
            )

    def _get_frame_timeout(self) -> float:
        return self._frame_timeout or (AWAITED_FRAME_TIMEOUT if self._waiting_thread_ids else DEFAULT_FRAME_TIMEOUT)

    def _describe_problems(self) -> str | None:
        if self._suspended:
            return "the sender session was sealed, and the registry has not opened a new one yet"
        if self._session.unreported_frame_count >= MAX_UNREPORTED_FRAME_COUNT:
            return f"the registry has not confirmed the last {MAX_UNREPORTED_FRAME_COUNT} frames"
        return self._replicator.problems if self._unresolved else None

    def _has_space(self, size: int) -> bool:
        return (
            self._buffered_frame_count < MAX_BUFFERED_FRAME_COUNT
            and (self._buffered_bytes + size <= self._buffer_bytes or not self._buffered_bytes)
            and self._session.unreported_frame_count < MAX_UNREPORTED_FRAME_COUNT
        )

    def _is_new_frame(self, number: int) -> bool:
        """Return whether `_admit_frame` would do nothing but buffer the frame. This is the path of nearly all."""
        session = self._session
        is_open = session.frame_count is None and session.session_id is not None and not self._is_closed
        return is_open and number not in self._pending and not session.is_pinned(number)

    def _send_exceptional_frame(self, number: int, payload: Payload, future: FrameFuture) -> None:
        pinned_row, size = None, len(payload)
        resolutions: list[_Resolution] = []
        while True:
            with self._lock:
                if self._is_blocking:
                    self._changed.wait_for(
                        lambda: self._has_space(size) or self._is_closed or self._session.fatal_error
                    )
                if self._is_closed:
                    raise InvalidRequestError("the sender is closed")
                if self._admit_frame(number, payload, future, pinned_row, resolutions):
                    break
            try:
                pinned_row = self._session.load_page(number)
            except WedgelineError as error:
                with self._lock:
                    self._failures.record_failure([number], error)
                resolutions.append(([future], error))
                break
        for resolution in resolutions:
            resolve_futures(*resolution)

    def _admit_frame(
        self,
        number: int,
        payload: Payload,
        future: FrameFuture,
        pinned_row: Row | None,
        resolutions: list[_Resolution],
        is_buffered: bool = False,
    ) -> bool:
        """Queue the frame, or add its outcome to `resolutions`. Return False if `pinned_row` must be fetched first."""
        session = self._session
        error = session.fatal_error
        twin_batch = self._pending.get(number)
        if twin_batch is not None:
            pinned_row = twin_batch.get_rows()[twin_batch.numbers.index(number)]
        elif session.session_id is not None and session.is_pinned(number):
            pinned_row = session.find_pinned_row(number) or pinned_row
            if pinned_row is None:
                return False
        if pinned_row is not None and pinned_row != (number, len(payload), compute_checksum(payload)):
            error = FrameConflictError(f"frame {number} of run {self._run_name} was already sent with different bytes")
        elif pinned_row is not None and number in session.saved_frames and number not in session.lost_frames:
            resolutions.append(([future], None))
            return True
        elif session.frame_count is not None and number >= session.frame_count:
            error = FrameRefusedError(f"run {self._run_name} is finished with {session.frame_count} frames")
        elif not error and not is_buffered and not self._has_space(len(payload)):
            error = FrameRefusedError(f"the sender's buffer is full: {self._describe_problems()}")
        if error is not None:
            self._failures.record_failure([number], error)
            resolutions.append(([future], error))
        elif twin_batch is not None:
            twin_batch.duplicates.append((twin_batch.numbers.index(number), future))
            self._buffered_frame_count += 1
        else:
            self._buffer_frame(number, payload, future)
        return True

    def _buffer_frame(self, number: int, payload: Payload, future: FrameFuture) -> None:
        stripe = stripe_size, stripe_index = get_stripe(number, len(payload))
        was_idle, session_id = not self._pending, self._session.session_id
        entry = self._filling.get(stripe)
        batch = entry[0] if entry else FrameBatch(stripe_index)
        try:
            self._unresolved[batch] = None
            batch.add_frame(number, payload, future)
            self._buffered_bytes += len(payload)
            self._buffered_frame_count += 1
            if session_id is None:
                self._suspended.append(batch)
                self._session.wake()
                return
            self._pending[number] = batch
            if was_idle or (number + 1) % stripe_size == 0:
                self._filling.pop(stripe, None)
                self._replicator.submit(batch, session_id)
            elif entry is None:
                self._filling[stripe] = batch, time.monotonic()
                self._has_filling_batch.set_flag()
        except BaseException:
            self._filling.pop(stripe, None)
            self._recover_batch(batch)
            raise

    def _recover_batch(self, batch: FrameBatch) -> None:
        """Queue `batch` and recount the buffer, after `KeyboardInterrupt` has ended a change at an unknown step."""
        batch.discard_partial_frame()
        if not batch.numbers:
            self._unresolved.pop(batch, None)
        elif self._session.session_id is not None:
            self._pending.update(dict.fromkeys(batch.numbers, batch))
            self._replicator.submit(batch, self._session.session_id)
        elif batch not in self._suspended:
            self._suspended.append(batch)
        batches = {*self._pending.values(), *self._suspended}
        self._buffered_bytes = sum(batch.size for batch in batches)
        self._buffered_frame_count = sum(len(batch.list_futures()) for batch in batches)

    def _submit_filling_batches(self, created_before: float) -> None:
        for stripe, (batch, creation_time) in list(self._filling.items()):
            if creation_time <= created_before and self._session.session_id is not None:
                try:
                    del self._filling[stripe]
                    self._replicator.submit(batch, self._session.session_id)
                except BaseException:
                    self._recover_batch(batch)
                    raise

    def _submit_late_batches(self) -> None:
        while self._has_filling_batch.take_flag() and not self._is_stopped:
            time.sleep(BATCH_DELAY / 2)
            with self._lock:
                self._submit_filling_batches(time.monotonic() - BATCH_DELAY)
                if self._filling:
                    self._has_filling_batch.set_flag()

    def _release_batch(self, batch: FrameBatch) -> None:
        self._buffered_bytes -= batch.size
        self._buffered_frame_count -= len(batch.futures) + len(batch.duplicates)

    def _settle_batches(self, outcomes: list[Outcome]) -> None:
        with self._lock:
            # After an interrupt, a batch may have been submitted twice.
            outcomes = list({outcome[0]: outcome for outcome in outcomes if not outcome[0].is_settled}.values())
            for batch, error, was_sent in outcomes:
                batch.is_settled = True
                self._release_batch(batch)
                for number in batch.numbers:
                    del self._pending[number]
                if error is None:
                    self._session.record_acknowledged(batch.numbers, batch.get_rows())
                    self._acknowledged_frame_count += len(batch.numbers)
                else:
                    self._failures.record_failure(batch.numbers, error, batch.get_rows() if was_sent else ())
            self._changed.notify_all()
        resolutions = [(batch.list_futures(), error) for batch, error, _ in outcomes]
        self._resolve_batches([outcome[0] for outcome in outcomes], resolutions)

    def _resolve_batches(self, batches: list[FrameBatch], resolutions: list[_Resolution]) -> None:
        for resolution in resolutions:
            resolve_futures(*resolution)  # Outside the lock, because it runs the caller's callbacks.
        with self._lock:
            for batch in batches:
                self._unresolved.pop(batch, None)

    def _mark_sealed(self, session_id: int) -> None:
        with self._lock:
            self._session.mark_sealed(session_id)

    # The rest is the `SessionOwner` interface.

    def has_unresolved_frames(self) -> bool:
        return bool(self._pending or self._suspended)

    def update_membership(self, membership: Membership) -> None:
        self._replicator.update_membership(membership)

    def abort(self, cause: Exception) -> None:
        """Fail every frame after an unexpected exception on a thread, which may have left any change half done."""
        logger.error("a thread of the sender failed", exc_info=cause)
        error = UnavailableError(f"internal error in the sender: {cause!r:.200}; open a new sender")
        with self._lock:
            self._session.abort(error)
            self.stop_threads()
            futures = [future for batch in self._unresolved for future in batch.list_futures()]
            self._failures.record_failure([number for batch in self._unresolved for number in batch.numbers], error)
            self._unresolved.clear()
            self._suspended.clear()
            self._buffered_bytes = self._buffered_frame_count = 0
        resolve_futures(futures, error)

    def stop_threads(self) -> None:
        with self._lock:
            self._is_stopped = True
            self._has_filling_batch.set_flag()
            self._replicator.close()

    def suspend_frames(self) -> None:
        self._replicator.cancel_all()
        for batch in dict.fromkeys(self._pending.values()):
            batch.is_settled = True  # An outcome from the sealed session that is still on its way is ignored.
            self._suspended.append(batch)
        self._pending.clear()
        self._filling.clear()

    def fail_suspended_frames(self, error: WedgelineError) -> None:
        with self._lock:
            batches, self._suspended = self._suspended, []
            for batch in batches:
                self._release_batch(batch)
                self._failures.record_failure(batch.numbers, error)
            self._changed.notify_all()
        self._resolve_batches(batches, [(batch.list_futures(), error) for batch in batches])

    def resume_frames(self, session_id: int, missing_frames: BitMap) -> None:
        """Admit the suspended frames again: since they were sent, they may have been adopted or written by others."""
        pinned_rows: dict[int, Row] = {}
        resolutions: list[_Resolution] = []
        with self._lock:
            if missing_frames:
                error = UnavailableError("both copies were lost before the report")
                self._failures.record_failure(list(missing_frames), error)
        while True:
            with self._lock:
                numbers = BitMap(number for batch in self._suspended for number in batch.numbers)
                unknown_numbers = (numbers & self._session.saved_frames) - BitMap(pinned_rows)
                if not unknown_numbers:
                    self._session.session_id = session_id
                    batches, self._suspended = self._suspended, []
                    for batch in batches:
                        self._release_batch(batch)
                        for index, future in [*enumerate(batch.futures), *batch.duplicates]:
                            number = batch.numbers[index]
                            pinned_row = pinned_rows.get(number)
                            self._admit_frame(number, batch.payloads[index], future, pinned_row, resolutions, True)
                    self._changed.notify_all()
                    break
            for number in unknown_numbers:
                pinned_rows[number] = self._session.find_pinned_row(number) or self._session.load_page(number)
        self._resolve_batches(batches, resolutions)
