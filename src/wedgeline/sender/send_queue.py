"""The order in which the unsent batches of a sender or a gateway leave, and which of them overload gives up. No I/O.

One missing frame blocks its wedge, so a wedge with a refused frame is *broken*. Its unsent frames are *sheddable*: they
are sent only when nothing else waits, and are given up when a frame of an intact wedge needs their space. Refusals
therefore gather in few wedges, and the receivers spend their time on wedges that can complete.
"""

from collections import deque
from collections.abc import Callable, Sequence
from typing import Generic, Protocol, TypeVar

from pyroaring import AbstractBitMap, BitMap


class Batch(Protocol):
    @property
    def numbers(self) -> Sequence[int]: ...

    @property
    def number_set(self) -> AbstractBitMap: ...

    @property
    def size(self) -> int: ...


_Batch = TypeVar("_Batch", bound=Batch)


class SendQueue(Generic[_Batch]):
    """`split_batch` groups the frames of a batch by one key for each frame."""

    def __init__(self, wedge_size: int, split_batch: Callable[[_Batch, Sequence[int]], dict[int, _Batch]]) -> None:
        self.wedge_size = wedge_size
        self.missing_frames = BitMap()
        self.frame_count = self.sheddable_bytes = self.sheddable_frame_count = 0
        self._split_batch = split_batch
        self._intact: deque[_Batch] = deque()
        self._intact_frames = BitMap()
        self._sheddable: deque[_Batch] = deque()

    def add_batch(self, batch: _Batch) -> None:
        self.frame_count += len(batch.numbers)
        if not self.missing_frames:
            self._append_intact(batch)
            return
        if refilled_frames := self.missing_frames & batch.number_set:
            self.missing_frames -= refilled_frames
            bounds = self._get_wedge_bounds(refilled_frames.min(), refilled_frames.max())
            for other in self._extract_batches(lambda other: other.number_set.range_cardinality(*bounds) > 0):
                self._classify_batch(other)
        self._classify_batch(batch)

    def return_batch(self, batch: _Batch) -> None:
        """Make a batch that was removed, and could not be sent, the next one."""
        self.frame_count += len(batch.numbers)
        self._append_intact(batch)
        self._intact.rotate()

    def record_missing_frames(self, numbers: AbstractBitMap) -> None:
        if not (numbers := numbers - self.missing_frames):
            return
        self.missing_frames |= numbers
        bounds = self._get_wedge_bounds(numbers.min(), numbers.max())
        # Overload breaks the newest wedges, so a search from the end of a long queue stops early.
        batches = []
        while self._intact_frames.range_cardinality(*bounds):
            batches.append(batch := self._intact.pop())
            self._intact_frames -= batch.number_set
        for batch in reversed(batches):
            self._classify_batch(batch)

    def has_broken_wedge(self, first_number: int, last_number: int) -> bool:
        return self.missing_frames.range_cardinality(*self._get_wedge_bounds(first_number, last_number)) > 0

    def list_batches(self) -> list[_Batch]:
        return [*self._intact, *self._sheddable]

    def get_next_batch(self) -> _Batch | None:
        return self._intact[0] if self._intact else self._sheddable[0] if self._sheddable else None

    def remove_next_batch(self) -> None:
        if self._intact:
            self._intact_frames -= (batch := self._intact.popleft()).number_set
        else:
            self._count_sheddable(batch := self._sheddable.popleft(), -1)
        self.frame_count -= len(batch.numbers)

    def shed_batches(self, byte_count: int, frame_count: int) -> list[_Batch]:
        """Remove and return the oldest sheddable batches, until they hold `byte_count` and `frame_count`."""
        batches = []
        while self._sheddable and (byte_count > 0 or frame_count > 0):
            batches.append(batch := self._sheddable.popleft())
            self._count_sheddable(batch, -1)
            self.missing_frames |= batch.number_set
            self.frame_count -= len(batch.numbers)
            byte_count -= batch.size
            frame_count -= len(batch.numbers)
        return batches

    def shed_frame(self) -> _Batch:
        """Remove and return the oldest sheddable frame alone. There must be one."""
        self.split_oldest_sheddable_batch()
        return self.shed_batches(0, 1)[0]

    def split_oldest_sheddable_batch(self) -> None:
        """Give each of its frames a batch of its own, so that `shed_batches` takes no more of them than it needs."""
        if self._sheddable:
            batch = self._sheddable.popleft()
            self._sheddable.extendleft(reversed(self._split_batch(batch, range(len(batch.numbers))).values()))

    def remove_batches(self, is_selected: Callable[[_Batch], bool]) -> list[_Batch]:
        removed = self._extract_batches(is_selected)
        self.frame_count -= sum(len(batch.numbers) for batch in removed)
        return removed

    def _extract_batches(self, is_selected: Callable[[_Batch], bool]) -> list[_Batch]:
        removed = []
        for batches in (self._intact, self._sheddable):
            for _ in range(len(batches)):
                if not is_selected(batch := batches.popleft()):
                    batches.append(batch)
                    continue
                removed.append(batch)
                if batches is self._sheddable:
                    self._count_sheddable(batch, -1)
                else:
                    self._intact_frames -= batch.number_set
        return removed

    def _get_wedge_bounds(self, first_number: int, last_number: int) -> tuple[int, int]:
        """Return the start and the stop of the frames in the wedges from `first_number` to `last_number`."""
        size = self.wedge_size
        return first_number // size * size, (last_number // size + 1) * size

    def _classify_batch(self, batch: _Batch) -> None:
        if not self.has_broken_wedge((numbers := batch.number_set).min(), numbers.max()):
            self._append_intact(batch)
            return
        size = self.wedge_size
        wedge_ends = [number - number % size + size - 1 for number in batch.numbers]
        broken_ends = {number for number in set(wedge_ends) if self.has_broken_wedge(number, number)}
        for is_broken, part in self._split_batch(batch, [number in broken_ends for number in wedge_ends]).items():
            if is_broken:
                self._sheddable.append(part)
                self._count_sheddable(part, 1)
            else:
                self._append_intact(part)

    def _append_intact(self, batch: _Batch) -> None:
        self._intact.append(batch)
        self._intact_frames |= batch.number_set

    def _count_sheddable(self, batch: _Batch, sign: int) -> None:
        self.sheddable_bytes += sign * batch.size
        self.sheddable_frame_count += sign * len(batch.numbers)
