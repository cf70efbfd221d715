"""The frames that a sender holds, grouped into batches and counted."""

import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from wedgeline.client.batch import FrameBatch
from wedgeline.client.future import FrameFuture
from wedgeline.client.wakeup import Wakeup
from wedgeline.protocol.placement import get_stripe
from wedgeline.protocol.records import Payload, Row

MAX_BUFFERED_FRAME_COUNT = 1 << 17


class RepeatedFrame(NamedTuple):
    row: Row
    payload: Payload | None  # Kept only if it may restore a lost frame.
    future: FrameFuture


class RepeatedFrames:
    """Repeats of saved frames, which wait for one page of the registry's checksums."""

    def __init__(self) -> None:
        self.frames: list[RepeatedFrame] = []
        self.size = 0

    @property
    def numbers(self) -> list[int]:
        return [frame.row[0] for frame in self.frames]

    def list_futures(self) -> list[FrameFuture]:
        return [frame.future for frame in self.frames]


FrameGroup = FrameBatch | RepeatedFrames


class FrameBuffer:
    """The sender's lock must be held for every method.

    A batch is *pending* from its first frame until its outcome, and is given to `submit_batch` once it has filled. Or
    it is *suspended*: it waits for a session. Repeats of saved frames are counted apart, so they displace no new frame.
    The methods that run on the caller's thread leave the buffer valid after `KeyboardInterrupt` at any step.
    """

    def __init__(self, byte_limit: int, submit_batch: Callable[[FrameBatch], None]) -> None:
        self._byte_limit, self._submit_batch = byte_limit, submit_batch
        self.unresolved: dict[FrameGroup, None] = {}  # Every group that has an unresolved future, oldest first.
        self.pending: dict[int, FrameBatch] = {}  # By frame number.
        self.suspended: dict[FrameBatch, float] = {}  # With the time of suspension, oldest first.
        self.repeated: dict[int, RepeatedFrames] = {}  # By page index, oldest first.
        self._filling: dict[tuple[int, int], tuple[FrameBatch, float]] = {}  # By stripe, with the creation time.
        self.has_filling_batch = Wakeup()
        self.frame_extent = 0  # One more than the highest frame number that was ever buffered.
        self.byte_count = self.frame_count = self.repeated_frame_count = 0

    def has_space(self, size: int) -> bool:
        return self.frame_count < MAX_BUFFERED_FRAME_COUNT and (
            self.byte_count + size <= self._byte_limit or not self.byte_count
        )

    def has_space_for_repeat(self) -> bool:
        return self.repeated_frame_count < MAX_BUFFERED_FRAME_COUNT

    def list_futures(self) -> list[FrameFuture]:
        return [future for group in self.unresolved for future in group.list_futures()]

    def add_frame(self, number: int, payload: Payload, future: FrameFuture) -> None:
        stripe = stripe_size, stripe_index = get_stripe(number, len(payload))
        self.frame_extent = max(self.frame_extent, number + 1)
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
        self.frame_extent = max(self.frame_extent, number + 1)
        batch = FrameBatch(get_stripe(number, len(payload))[1])
        batch.add_frame(number, payload, future)
        # No call follows, so no interrupt can separate these changes.
        self.unresolved[batch] = None
        self.suspended[batch] = now
        self.byte_count += batch.size
        self.frame_count += 1

    def add_repeated_frame(self, page_index: int, frame: RepeatedFrame) -> None:
        group, size = self.repeated.get(page_index) or RepeatedFrames(), len(frame.payload or b"")
        # Only the last change is a call, so no interrupt can separate them.
        self.repeated[page_index], self.unresolved[group] = group, None
        group.size += size
        self.byte_count += size
        self.repeated_frame_count += 1
        group.frames.append(frame)

    def take_repeated_frames(self, page_index: int) -> RepeatedFrames:
        """Free the space of the frames of one page. They stay in `unresolved`."""
        group = self.repeated.pop(page_index)
        self.byte_count -= group.size
        self.repeated_frame_count -= len(group.frames)
        return group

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
        for collection in (self.unresolved, self.pending, self.suspended, self.repeated, self._filling):
            collection.clear()
        self.byte_count = self.frame_count = self.repeated_frame_count = 0

    def _recover_batch(self, batch: FrameBatch) -> None:
        """Submit `batch` and recount the buffer, after `KeyboardInterrupt` has ended a change at an unknown step."""
        batch.discard_partial_frame()
        if batch.numbers:
            self.pending.update(dict.fromkeys(batch.numbers, batch))
            self._submit_batch(batch)
        else:
            self.unresolved.pop(batch, None)
        batches = {*self.pending.values(), *self.suspended}
        self.byte_count = sum(batch.size for batch in batches) + sum(group.size for group in self.repeated.values())
        self.frame_count = sum(len(batch.list_futures()) for batch in batches)
