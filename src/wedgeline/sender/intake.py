"""The callers' side of a sender's buffer: it admits or refuses each frame, and gathers frames into batches.

Every method that a caller's thread runs leaves the state valid after a `KeyboardInterrupt` at any step. Python raises
that only around calls and loops, so changes that belong together have no call between them.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable, Iterable, Sequence

from pyroaring import BitMap

from wedgeline.errors import FrameRefusedError, InvalidRequestError, WedgelineError
from wedgeline.protocol.placement import MAX_STRIPE_BYTES, MAX_STRIPE_SIZE, choose_stripe_size
from wedgeline.protocol.records import Payload
from wedgeline.sender import events
from wedgeline.sender.batch import MAX_BUFFERED_FRAME_COUNT, BufferUsage, FrameBatch
from wedgeline.sender.core import OVERFLOW_MESSAGE, SenderCore
from wedgeline.sender.futures import BatchOutcome, FrameFuture, Waiter
from wedgeline.sender.remote import RemotePayload

MIN_STRIPE_BYTES = 64 << 10  # Frames whose stripe would be smaller share a batch with those of other stripes.
MIN_REPEAT_BUFFER_BYTES = 64 << 20


class Intake:
    """`wake_driver` is called without the lock, when `take_events` may have something new."""

    def __init__(self, buffer_bytes: int, is_blocking: bool, wedge_size: int, wake_driver: Callable[[], None]) -> None:
        self.is_blocking = is_blocking
        self._wedge_size = wedge_size
        self._wake_driver = wake_driver
        self._lock = threading.RLock()
        self.usage = BufferUsage(buffer_bytes)
        # Repeats of saved frames may wait for the registry, and must not take the space of new frames meanwhile.
        self.repeat_usage = BufferUsage(max(buffer_bytes, MIN_REPEAT_BUFFER_BYTES))
        self.is_closed = False
        self._frame_extent = 0
        self._failed_frames = BitMap()  # These failed frames never entered a batch.
        # Each entry holds a batch, the end of its stripe, and its creation time.
        self._batches: list[tuple[FrameBatch, int, float]] = []
        self._filling: dict[int, FrameBatch] = {}  # These members of `_batches` take more frames.
        self._filling_stripe_size = 0
        # The frames that `extend_batch` may add to `_latest_batch` without any other check.
        self._latest_batch: FrameBatch | None = None
        self._next_number = self._number_limit = self._byte_allowance = 0
        self._events: list[events.Event] = []
        self._broken_wedges = BitMap()
        self._space_waiters: list[Waiter] = []
        # Set by `copy_core_state`.
        self.stripe_size: int | None = None
        self._session_id = 0
        self._saved_frames = BitMap()  # A copy, because a bitmap must not be read while another thread changes it.
        self.sheddable_bytes = self.sheddable_frame_count = 0
        self.is_report_backlog_full = False
        self.delay_description = ""

    def extend_batch(self, number: int, payload: Payload) -> FrameFuture | None:
        """The short path of consecutive small frames, which need no validation. Return None for any other frame."""
        size = len(payload)
        with self._lock:
            batch = self._latest_batch
            if batch is None or not (
                self._next_number == number < self._number_limit and 0 < size <= self._byte_allowance
            ):
                return None
            future, usage = FrameFuture(batch.outcome, len(batch.numbers)), batch.usage
            self._next_number = number + 1
            self._byte_allowance -= size
            usage.byte_count += size
            usage.frame_count += 1
            batch.size += size
            batch.numbers += (number,)
            batch.payloads.append(payload)
            return future

    def add_frame(self, number: int, payload: Payload, number_limit: int = 0) -> FrameFuture:
        """The frames after `number` and below `number_limit` are valid too, so `extend_batch` may take them."""
        size = len(payload)
        while True:
            with self._lock:
                usage = self.repeat_usage if number in self._saved_frames else self.usage
                if self._can_admit(usage, size, 1) or self._can_displace(usage, number, size):
                    batch, needs_driver = self._append_frames(usage, (number,), (payload,), size)
                    future = FrameFuture(batch.outcome, len(batch.numbers) - 1)
                    if number + 1 < number_limit and self._filling_stripe_size > 1:
                        self._allow_extension(batch, number + 1, number_limit)
                    break
            if refused_future := self._handle_overflow(usage, number, size):
                return refused_future
        if needs_driver:
            self._wake_driver()
        return future

    def add_remote_frames(self, numbers: list[int], payloads: Sequence[RemotePayload]) -> list[FrameFuture]:
        """Never waits or refuses: the caller bounds the memory of its holders.

        Ascending frames of one stripe share a batch if they have one holder.
        """
        stripe_size, futures = self.stripe_size or 1, []
        batches: list[FrameBatch] = []
        batch_payloads: list[RemotePayload] = []
        for number, payload in zip(numbers, payloads, strict=True):
            if not (
                batches
                and payload.holder is batch_payloads[0].holder
                and number - number % stripe_size <= batches[-1].numbers[-1] < number
                and batches[-1].size + payload.size <= MAX_STRIPE_BYTES
            ):
                batches.append(FrameBatch(self.usage, BatchOutcome()))
                batches[-1].remote_payloads = batch_payloads = []
            futures.append(FrameFuture(batches[-1].outcome, len(batch_payloads)))
            batches[-1].numbers.append(number)
            batches[-1].size += payload.size
            batch_payloads.append(payload)
        with self._lock:
            self.require_open()
            self._latest_batch = None
            self._filling.clear()  # If two frames have the same number, the first must reach the core first.
            self._frame_extent = max(self._frame_extent, max(numbers) + 1)
            self.usage.byte_count += sum(batch.size for batch in batches)
            self.usage.frame_count += len(numbers)
            self._batches += [(batch, 0, time.monotonic()) for batch in batches]
        self._wake_driver()
        return futures

    def count_stripe_frames(self, number: int, size: int) -> int:
        """Return how many frames from `number` on can share its batch, if they have about `size` bytes."""
        stripe_size = self.stripe_size or 1
        if size * stripe_size < MIN_STRIPE_BYTES and self.stripe_size:
            stripe_size = MAX_STRIPE_SIZE
        return stripe_size - number % stripe_size

    def add_stripe(self, numbers: range, payloads: Sequence[Payload], size: int) -> Iterable[FrameFuture] | None:
        """Add frames of one stripe, and return their futures lazily. Return None if they need `add_frame`."""
        if self.is_blocking and size <= min(self.usage.byte_limit // 2, MAX_STRIPE_BYTES):
            self._wait_for_space(self.usage, size, len(numbers))
        with self._lock:
            if (
                size > MAX_STRIPE_BYTES
                or self._saved_frames.range_cardinality(numbers.start, numbers.stop)
                or not self._can_admit(self.usage, size, len(numbers))
            ):
                return None
            batch, needs_driver = self._append_frames(self.usage, numbers, payloads, size)
            indexes = range(len(batch.numbers) - len(numbers), len(batch.numbers))
        if needs_driver:
            self._wake_driver()
        return map(FrameFuture, itertools.repeat(batch.outcome), indexes)

    def get_failed_frames(self) -> BitMap:
        with self._lock:
            return self._failed_frames - self._saved_frames

    def post_event(self, event: events.Event) -> None:
        """Give `event` to the core after every frame that was added before it."""
        with self._lock:
            self._latest_batch = None
            self._filling.clear()
            self._events.append(event)
        self._wake_driver()

    @property
    def is_locked_by_caller(self) -> bool:
        return bool(self._lock._is_owned())  # type: ignore[attr-defined]

    def require_open(self) -> None:
        if self.is_closed:
            raise InvalidRequestError("the sender is closed")

    def close(self) -> None:
        """Make every later or blocked call raise."""
        with self._lock:
            self._latest_batch = None
            self.is_closed = True
            self.notify_space_waiters()

    # For the driver

    @property
    def has_filling_batch(self) -> bool:
        return bool(self._batches)

    @property
    def has_frames(self) -> bool:
        """Whether it has accepted a frame that the core does not have yet."""
        with self._lock:
            return bool(self._batches)

    @property
    def frame_extent(self) -> int:
        """One more than the highest frame number so far."""
        with self._lock:
            return max(self._frame_extent, self._next_number)

    def copy_core_state(self, core: SenderCore) -> None:
        if core.stripe_size:
            self.stripe_size = core.stripe_size
        if self._session_id != core.session_id:
            with self._lock:
                self._session_id = core.session_id
                self._saved_frames = core.ledger.saved_frames.copy()
        self.sheddable_bytes = core.queue.sheddable_bytes
        self.sheddable_frame_count = core.queue.sheddable_frame_count
        if self.is_report_backlog_full != core.is_report_backlog_full:
            self.delay_description = core.describe_delay()
            self.is_report_backlog_full = core.is_report_backlog_full
            self.notify_space_waiters()

    def take_events(self, creation_limit: float) -> list[events.Event]:
        """A batch that is still filling is taken only if it was created before `creation_limit`."""
        with self._lock:
            taken, self._events = self._events, []
            # A refused duplicate is no gap, so the core must have its original first.
            if any(isinstance(event, events.FramesFailed) for event in taken):
                creation_limit = math.inf
            batches, remaining = [], []
            for entry in self._batches:
                batch, key, creation_time = entry
                if self._filling.get(key) is batch:
                    if creation_time >= creation_limit:
                        remaining.append(entry)
                        continue
                    del self._filling[key]
                if batch is self._latest_batch:
                    self._latest_batch = None
                if batch.numbers:  # An interrupt can leave one empty.
                    batches.append(batch)
            self._batches = remaining
            usage = self.usage
            if self.sheddable_frame_count and not usage.has_space(0, 0):
                excess = usage.byte_count - usage.byte_limit, usage.frame_count - MAX_BUFFERED_FRAME_COUNT
                taken.append(events.SpaceRequested(*excess))
        return [events.BatchesSubmitted(batches), *taken] if batches else taken

    def release_batch(self, batch: FrameBatch, is_saved: bool) -> None:
        with self._lock:
            if is_saved:
                self._saved_frames |= batch.number_set
            batch.usage.byte_count -= batch.size
            batch.usage.frame_count -= len(batch.numbers)
            self.notify_space_waiters()

    def move_to_repeat_buffer(self, batch: FrameBatch) -> None:
        """A duplicate of a frame that was not saved at its submission is charged to `usage` until this call."""
        with self._lock:
            if batch.usage is self.repeat_usage:
                return
            if self.repeat_usage.has_space(batch.size, len(batch.numbers)):
                self.release_batch(batch, is_saved=False)
                batch.usage = self.repeat_usage
                batch.usage.byte_count += batch.size
                batch.usage.frame_count += len(batch.numbers)
                return
        if not self.is_blocking:
            self.post_event(events.RepeatRefused(batch))

    def notify_space_waiters(self) -> None:
        with self._lock:
            for waiter in self._space_waiters:
                waiter.notify()
            self._space_waiters.clear()

    def _can_admit(self, usage: BufferUsage, size: int, frame_count: int) -> bool:
        self.require_open()
        return usage.has_space(size, frame_count) and not self.is_report_backlog_full

    def _can_displace(self, usage: BufferUsage, number: int, size: int) -> bool:
        """Tell whether the frame may take the space of sheddable ones. `take_events` then has them given up."""
        return (
            usage is self.usage
            and number // self._wedge_size not in self._broken_wedges
            and self._can_admit(usage, size - self.sheddable_bytes, 1 - self.sheddable_frame_count)
        )

    def _allow_extension(self, batch: FrameBatch, number: int, number_limit: int) -> None:
        usage, stripe_size = self.usage, self._filling_stripe_size
        last_number = (number - 1) // stripe_size * stripe_size + stripe_size - 1  # That frame must close the batch.
        number_limit = min(number_limit, last_number, number + usage.free_frame_count)
        if (
            batch.usage is usage
            and number < number_limit
            and not self._saved_frames.range_cardinality(number, number_limit)
        ):
            self._byte_allowance = min(usage.byte_limit - usage.byte_count, MAX_STRIPE_BYTES - batch.size)
            self._next_number = number
            self._number_limit = number_limit
            self._latest_batch = batch

    def _append_frames(
        self, usage: BufferUsage, numbers: Sequence[int], payloads: Sequence[Payload], size: int
    ) -> tuple[FrameBatch, bool]:
        """Return the batch that took the frames, and whether it is new or has filled."""
        self._latest_batch = None
        frame_size = len(payloads[0])
        stripe_size = self.stripe_size = self.stripe_size or choose_stripe_size(frame_size, self._wedge_size)
        if frame_size * stripe_size < MIN_STRIPE_BYTES:
            stripe_size = MAX_STRIPE_SIZE
        if stripe_size != self._filling_stripe_size:
            # If two frames have the same number, the first must reach the core first, so a number has one filling
            # batch.
            self._filling = {}
            self._filling_stripe_size = stripe_size
        key = numbers[0] - numbers[0] % stripe_size + stripe_size
        batch = self._filling.get(key)
        is_new = False
        if (
            batch is None
            or batch.usage is not usage
            or batch.size + size > MAX_STRIPE_BYTES
            or len(batch.numbers) >= MAX_STRIPE_SIZE
        ):
            batch, is_new = FrameBatch(usage, BatchOutcome()), True
            self._batches.append((batch, key, time.monotonic()))
            self._filling[key] = batch
        frame_count = len(numbers)
        self._frame_extent = max(self._frame_extent, self._next_number, numbers[-1] + 1)
        batch.numbers += numbers
        batch.payloads += payloads
        batch.size += size
        usage.byte_count += size
        usage.frame_count += frame_count
        if numbers[-1] + 1 == key:
            del self._filling[key]
            return batch, True
        return batch, is_new

    def _wait_for_space(self, usage: BufferUsage, size: int, frame_count: int) -> None:
        waiter = Waiter()
        while True:
            with self._lock:
                if self._can_admit(usage, size, frame_count):
                    return
                self._space_waiters.append(waiter)
            waiter.wait_for_notification()

    def _handle_overflow(self, usage: BufferUsage, number: int, size: int) -> FrameFuture | None:
        """Return the future of the refused frame, or None once the frame may fit."""
        if self.is_blocking:
            self._wait_for_space(usage, size, 1)
            return None
        error = FrameRefusedError(f"{OVERFLOW_MESSAGE}: {self.delay_description}")
        with self._lock:
            if self._can_admit(usage, size, 1):
                return None
            self._record_failure(number, error)
        self._wake_driver()
        outcome = BatchOutcome()
        outcome.resolve_frames(None, error)
        return FrameFuture(outcome, 0)

    def _record_failure(self, number: int, error: WedgelineError) -> None:
        self._failed_frames.add(number)
        self._frame_extent = max(self._frame_extent, number + 1)
        if number not in self._saved_frames:
            self._broken_wedges.add(number // self._wedge_size)
        last = self._events[-1] if self._events else None
        if isinstance(last, events.FramesFailed) and (type(last.error), last.error.args) == (type(error), error.args):
            last.numbers.add(number)
        else:
            self._events.append(events.FramesFailed(BitMap([number]), error))
