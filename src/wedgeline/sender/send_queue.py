"""The order in which unsent batches leave, and which of them overload gives up.

One missing frame blocks its wedge, so a wedge with a refused frame is *broken*. Its unsent frames are *sheddable*: they
are sent only when nothing else waits, and are given up when a frame of an intact wedge needs their space. Refusals
therefore gather in few wedges, and the receivers spend their time on wedges that can complete.
"""

from collections import deque
from collections.abc import Callable, Sequence

from pyroaring import AbstractBitMap, BitMap

from wedgeline.sender.batch import FrameBatch

SplitBatch = Callable[[FrameBatch, Sequence[bool]], dict[bool, FrameBatch]]


class SendQueue:
    """`split_batch` groups the frames of a batch by one key for each frame."""

    def __init__(self, wedge_size: int, split_batch: SplitBatch) -> None:
        self._wedge_size = wedge_size
        self._split_batch = split_batch
        self._intact: deque[FrameBatch] = deque()
        self._sheddable: deque[FrameBatch] = deque()
        self._missing_frames = BitMap()
        self.frame_count = self.sheddable_bytes = self.sheddable_frame_count = 0

    def add_batch(self, batch: FrameBatch) -> None:
        self.frame_count += len(batch.numbers)
        if not self._missing_frames:
            self._intact.append(batch)
            return
        if refilled_frames := self._missing_frames & batch.number_set:
            self._missing_frames -= refilled_frames
            self._reclassify_batches(self._get_wedge_bounds(refilled_frames))
        self._classify_batch(batch)

    def record_missing_frames(self, numbers: AbstractBitMap) -> None:
        if not (numbers := numbers - self._missing_frames):
            return
        start, stop = bounds = self._get_wedge_bounds(numbers)
        was_broken = stop - start == self._wedge_size and self._missing_frames.range_cardinality(*bounds)
        self._missing_frames |= numbers
        if not was_broken:
            self._reclassify_batches(bounds)

    def list_batches(self) -> list[FrameBatch]:
        return [*self._intact, *self._sheddable]

    def get_next_batch(self) -> FrameBatch | None:
        return self._intact[0] if self._intact else self._sheddable[0] if self._sheddable else None

    def remove_next_batch(self) -> None:
        self.frame_count -= len((self._intact or self._sheddable)[0].numbers)
        if self._intact:
            self._intact.popleft()
        else:
            self._count_sheddable(self._sheddable.popleft(), -1)

    def shed_batches(self, byte_count: int, frame_count: int) -> list[FrameBatch]:
        """Remove and return the oldest sheddable batches, until they hold `byte_count` and `frame_count`."""
        batches = []
        while self._sheddable and (byte_count > 0 or frame_count > 0):
            batches.append(batch := self._sheddable.popleft())
            self._count_sheddable(batch, -1)
            self._missing_frames |= batch.number_set
            self.frame_count -= len(batch.numbers)
            byte_count -= batch.size
            frame_count -= len(batch.numbers)
        return batches

    def remove_batches(self, is_selected: Callable[[FrameBatch], bool]) -> list[FrameBatch]:
        removed = self._extract_batches(is_selected)
        self.frame_count -= sum(len(batch.numbers) for batch in removed)
        return removed

    def _extract_batches(self, is_selected: Callable[[FrameBatch], bool]) -> list[FrameBatch]:
        removed = []
        for batches in (self._intact, self._sheddable):
            for _ in range(len(batches)):
                if not is_selected(batch := batches.popleft()):
                    batches.append(batch)
                    continue
                removed.append(batch)
                if batches is self._sheddable:
                    self._count_sheddable(batch, -1)
        return removed

    def _get_wedge_bounds(self, numbers: AbstractBitMap) -> tuple[int, int]:
        """Return the start and the stop of the frames in the wedges that `numbers` spans."""
        size = self._wedge_size
        return numbers.min() // size * size, (numbers.max() // size + 1) * size

    def _reclassify_batches(self, bounds: tuple[int, int]) -> None:
        for batch in self._extract_batches(lambda batch: batch.number_set.range_cardinality(*bounds) > 0):
            self._classify_batch(batch)

    def _classify_batch(self, batch: FrameBatch) -> None:
        count_missing, size = self._missing_frames.range_cardinality, self._wedge_size
        if not count_missing(*self._get_wedge_bounds(batch.number_set)):
            self._intact.append(batch)
            return
        wedge_indexes = [number // size for number in batch.numbers]
        broken_indexes = {index for index in set(wedge_indexes) if count_missing(index * size, (index + 1) * size)}
        for is_broken, part in self._split_batch(batch, [index in broken_indexes for index in wedge_indexes]).items():
            if is_broken:
                self._sheddable.append(part)
                self._count_sheddable(part, 1)
            else:
                self._intact.append(part)

    def _count_sheddable(self, batch: FrameBatch, sign: int) -> None:
        self.sheddable_bytes += sign * batch.size
        self.sheddable_frame_count += sign * len(batch.numbers)
