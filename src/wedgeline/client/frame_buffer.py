"""The frames that a sender holds, grouped into batches and counted."""

import time
from collections.abc import Callable, Iterable

from wedgeline.client.batch import FrameBatch
from wedgeline.client.future import FrameFuture
from wedgeline.client.wakeup import Wakeup
from wedgeline.protocol.placement import get_stripe
from wedgeline.protocol.records import Payload

MAX_BUFFERED_FRAME_COUNT = 1 << 17


class FrameBuffer:
    """The sender's lock must be held for every method.

    A batch is *pending* from its first frame until its outcome, and is given to `submit_batch` once it has filled. Or
    it is *suspended*: it waits for the registry, to open a session or to name the checksum of a saved frame.
    The methods that run on the caller's thread leave the buffer valid after `KeyboardInterrupt` at any step.
    """

    def __init__(self, byte_limit: int, submit_batch: Callable[[FrameBatch], None]) -> None:
        self._byte_limit, self._submit_batch = byte_limit, submit_batch
        self.unresolved: dict[FrameBatch, None] = {}  # Every batch that has an unresolved future, oldest first.
        self.pending: dict[int, FrameBatch] = {}  # By frame number.
        self.suspended: dict[FrameBatch, float] = {}  # With the time of suspension, oldest first.
        self._filling: dict[tuple[int, int], tuple[FrameBatch, float]] = {}  # By stripe, with the creation time.
        self.has_filling_batch = Wakeup()
        self.byte_count = self.frame_count = 0

    def has_space(self, size: int) -> bool:
        return self.frame_count < MAX_BUFFERED_FRAME_COUNT and (
            self.byte_count + size <= self._byte_limit or not self.byte_count
        )

    def list_futures(self) -> list[FrameFuture]:
        return [future for batch in self.unresolved for future in batch.list_futures()]

    def add_frame(self, number: int, payload: Payload, future: FrameFuture) -> None:
        stripe = stripe_size, stripe_index = get_stripe(number, len(payload))
        was_idle = not self.pending
        entry = self._filling.get(stripe)
        batch = entry[0] if entry else FrameBatch(stripe_index)
        try:
            self.unresolved[batch] = None
            batch.add_frame(number, payload, future)
            self.byte_count += len(payload)
            self.frame_count += 1
            self.pending[number] = batch
            if was_idle or (number + 1) % stripe_size == 0:
                self._filling.pop(stripe, None)
                self._submit_batch(batch)
            elif entry is None:
                self._filling[stripe] = batch, time.monotonic()
                self.has_filling_batch.set_flag()
        except BaseException:
            self._filling.pop(stripe, None)
            self._recover_batch(batch)
            raise

    def add_duplicate(self, number: int, future: FrameFuture) -> None:
        """Give `future` the outcome of the pending frame `number`."""
        batch = self.pending[number]
        duplicate = batch.numbers.index(number), future
        self.frame_count += 1  # First: an interrupt can follow the call below, but cannot precede it.
        batch.duplicates.append(duplicate)

    def add_suspended_frame(self, number: int, payload: Payload, future: FrameFuture, now: float) -> None:
        batch = FrameBatch(get_stripe(number, len(payload))[1])
        batch.add_frame(number, payload, future)
        # No call follows, so no interrupt can separate these changes.
        self.unresolved[batch] = None
        self.suspended[batch] = now
        self.byte_count += batch.size
        self.frame_count += 1

    def submit_filling_batches(self, created_before: float) -> None:
        for stripe, (batch, creation_time) in list(self._filling.items()):
            if creation_time <= created_before:
                try:
                    del self._filling[stripe]
                    self._submit_batch(batch)
                except BaseException:
                    self._recover_batch(batch)
                    raise
        if self._filling:
            self.has_filling_batch.set_flag()

    def suspend_pending_batches(self, now: float) -> None:
        for batch in dict.fromkeys(self.pending.values()):
            batch.is_settled = True  # An outcome from the sealed session that is still on its way is ignored.
            self.suspended[batch] = now
        self.pending.clear()
        self._filling.clear()

    def release_batches(self, batches: Iterable[FrameBatch]) -> None:
        """Free the space of pending or suspended batches. They stay in `unresolved`."""
        for batch in batches:
            batch.is_settled = True
            self.byte_count -= batch.size
            self.frame_count -= len(batch.futures) + len(batch.duplicates)
            if self.suspended.pop(batch, None) is None:
                for number in batch.numbers:
                    del self.pending[number]

    def clear_batches(self) -> None:
        for collection in (self.unresolved, self.pending, self.suspended, self._filling):
            collection.clear()
        self.byte_count = self.frame_count = 0

    def _recover_batch(self, batch: FrameBatch) -> None:
        """Submit `batch` and recount the buffer, after `KeyboardInterrupt` has ended a change at an unknown step."""
        batch.discard_partial_frame()
        if batch.numbers:
            self.pending.update(dict.fromkeys(batch.numbers, batch))
            self._submit_batch(batch)
        else:
            self.unresolved.pop(batch, None)
        batches = {*self.pending.values(), *self.suspended}
        self.byte_count = sum(batch.size for batch in batches)
        self.frame_count = sum(len(batch.list_futures()) for batch in batches)
