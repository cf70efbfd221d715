"""Which receivers may be the source of a copy that no task has yet, and in which series.

A record that lacks a copy usually has one source, so a repair ends when its last source does. Copies are therefore
planned by source. The backlog is only an index: the planner checks each entry when it uses it, and a scan that repeats
for as long as any record is below its target adds the entries that are missing.
"""

from collections import OrderedDict

from pyroaring import BitMap

from wedgeline.protocol.records import Series
from wedgeline.registry.model.inventory import Locations, Receiver
from wedgeline.registry.model.replica_policy import Inventory

SCAN_INTERVAL = 0.1
SCAN_BUDGET = 1536  # One step of the scan examines this many pairs of a series and a receiver.
MAX_SCAN_SERIES_COUNT = 128


class CopyBacklog:
    def __init__(self, locations: Locations, records: Inventory, assigned: Inventory) -> None:
        """`records` is one of the assessments of `locations`, and `assigned` holds the records of the running tasks."""
        self._locations = locations
        self._records = records
        self._assigned = assigned
        self.series_by_source: dict[Receiver, OrderedDict[Series, None]] = {}  # No value is empty.
        self._unscanned_series: list[Series] = []
        self._scan_time = 0.0

    def advance_scan(self, now: float) -> None:
        """Take one bounded step, unless the last was less than `SCAN_INTERVAL` before the service time `now`."""
        if now < self._scan_time:
            return
        self._scan_time, locations = now + SCAN_INTERVAL, self._locations
        remaining_count = min(max(SCAN_BUDGET // len(locations.receivers), 1), MAX_SCAN_SERIES_COUNT)
        if not self._unscanned_series:
            self._unscanned_series = list(reversed(self._records))
        while self._unscanned_series and remaining_count:
            series, remaining_count = self._unscanned_series.pop(), remaining_count - 1
            if numbers := self._select_unassigned(series, None):
                for source in locations.receivers.values():
                    if series in source.inventory and source.is_up and numbers.intersect(source.inventory[series]):
                        self.add_entry(source, series)

    def add_entry(self, source: Receiver, series: Series) -> None:
        """Objects precede frames, because they are small, and one of them can be needed for a whole run."""
        queue = self.series_by_source.setdefault(source, OrderedDict())
        if series not in queue:
            queue[series] = None
            queue.move_to_end(series, last=series.holds_frames)

    def find_next_records(self, source: Receiver) -> tuple[Series, BitMap]:
        """Return the next series of `source`, and its records there that need a task.

        The entry is removed if there are none. Otherwise it stays first until `postpone_entry`.
        """
        queue = self.series_by_source[source]
        series = next(iter(queue))
        if source.is_up and (numbers := self._select_unassigned(series, source.inventory.get(series, BitMap()))):
            return series, numbers
        del queue[series]
        if not (queue and source.is_up):
            del self.series_by_source[source]
        return series, BitMap()

    def postpone_entry(self, source: Receiver, series: Series) -> None:
        self.series_by_source[source].move_to_end(series)

    def _select_unassigned(self, series: Series, held: BitMap | None) -> BitMap:
        """Return the records of `series` that have no task. None for `held` selects all of them."""
        numbers = self._records.get(series, BitMap())
        numbers = (numbers if held is None else numbers & held) - self._assigned.get(series, BitMap())
        return self._locations.select_assessed(series, numbers) if numbers else numbers
