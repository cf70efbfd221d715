"""The records whose copies may have changed since they were last assessed.

A series is assessed in *passes*. A pass takes the records that were marked before it began, from the lowest on, and
further marks wait for the next pass. New frames therefore cannot keep older records from being assessed. The series
take turns.
"""

import math
from collections import OrderedDict
from collections.abc import KeysView
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps

OVERDUE_SECONDS = 5.0  # Counts of copies are not trusted once a mark has waited this long.


@dataclass(slots=True)
class Marks:
    time: float  # This is the service time of the oldest mark, or -inf if a marked record may have lost a copy.
    numbers: BitMap = field(default_factory=BitMap)
    # Every number in these bitmaps is marked too. They are keyed by `id`, and belong to the inventories of receivers.
    inventories: dict[int, BitMap] = field(default_factory=dict)


class AssessmentQueue:
    def __init__(self) -> None:
        self.now = 0.0  # The owner sets this service time.
        self.due_time = math.inf  # No pass starts for marks that are all later than this service time.
        self._turns: OrderedDict[Series, None] = OrderedDict()  # These are the keys of `_passes` and `_waiting`.
        self._passes: dict[Series, Marks] = {}
        self._waiting: dict[Series, Marks] = {}

    @property
    def series(self) -> KeysView[Series]:
        """The series that have a mark, in the order of their turns."""
        return self._turns.keys()

    def add_numbers(self, series: Series, numbers: BitMap, may_have_lost_copy: bool) -> None:
        if numbers:
            self._get_waiting_marks(series, may_have_lost_copy).numbers |= numbers

    def add_inventory(self, series: Series, numbers: BitMap) -> None:
        """Mark `numbers` at a constant cost, by keeping a reference. The caller marks each number that it removes."""
        self._get_waiting_marks(series, may_have_lost_copy=True).inventories[id(numbers)] = numbers

    def _get_waiting_marks(self, series: Series, may_have_lost_copy: bool) -> Marks:
        if (marks := self._waiting.get(series)) is None:
            marks = self._waiting[series] = Marks(self.now)
            self._turns[series] = None
        if may_have_lost_copy:
            marks.time = -math.inf
        return marks

    def is_due(self, series: Series) -> bool:
        return series in self._passes or (series in self._waiting and self._waiting[series].time <= self.due_time)

    def find_due_series(self) -> Series | None:
        """Return the next series in turn that is due. The ones before it lose their turn."""
        for _ in range(len(self._turns)):
            if self.is_due(series := next(iter(self._turns))):
                return series
            self._turns.move_to_end(series)
        return None

    def take_numbers(self, series: Series, container_limit: int) -> tuple[BitMap, int]:
        """Take the next marked numbers of `series`. Return them, and how many containers they span at most."""
        if (marks := self._passes.get(series)) is None:
            marks = self._passes[series] = self._waiting.pop(series)
            marks.numbers |= bitmaps.compute_union(marks.inventories.values())
            marks.inventories.clear()
        numbers, container_count = bitmaps.take_containers(marks.numbers, container_limit)
        if not marks.numbers:
            del self._passes[series]
        if series in self._passes or series in self._waiting:
            self._turns.move_to_end(series)
        else:
            del self._turns[series]
        return numbers, container_count

    def _list_marks(self, series: Series) -> list[Marks]:
        return [marks[series] for marks in (self._passes, self._waiting) if series in marks]

    def select_marked(self, series: Series, numbers: BitMap) -> BitMap:
        return bitmaps.compute_union(
            numbers & marked
            for marks in self._list_marks(series)
            for marked in (marks.numbers, *marks.inventories.values())
        )

    def find_listed_numbers(self, series: Series) -> BitMap:
        """Return the marked numbers, except those of `add_inventory` that no pass has taken yet."""
        return bitmaps.compute_union(marks.numbers for marks in self._list_marks(series))

    def estimate_marked_count(self, series: Series) -> int:
        """Return an upper bound, which needs no union of bitmaps."""
        count = 0
        for marks in self._list_marks(series) if series in self._turns else ():
            count += len(marks.numbers) + sum(map(len, marks.inventories.values()))
        return count

    def is_overdue(self, series: Series) -> bool:
        return any(marks.time < self.now - OVERDUE_SECONDS for marks in self._list_marks(series))
