"""Finds the records on the disks whose reads hang, for the messages to the coordinator. No I/O."""

import time
from collections import defaultdict
from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.protocol.control import HungRecords
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.protocol.tables import get_numbers
from wedgeline.receiver.cache import RecentEntries
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.storage.store import Store

SCAN_INTERVAL = 0.5
SCAN_STEP_SECONDS = 0.05  # A long scan must not delay the next message, or the receiver would count as down.


class HungRecordScanner:
    """Belongs to one inventory stream."""

    def __init__(self, store: Store, cache: RecentEntries) -> None:
        self._store = store
        self._cache = cache
        self._reset_scan()

    def _reset_scan(self) -> None:
        self._changes = InventoryChanges()
        self._cached: list[RecordSet] | None = None
        self._scan = self._iter_scan_steps()

    def take_report(self) -> HungRecords | None:
        """Return None unless a read hangs."""
        if not self._store.has_hung_reads:
            self._reset_scan()
            return None
        next(self._scan)
        added, removed, is_complete = self._changes.take_changes()
        return HungRecords(added, removed, self._cached if is_complete else None)

    def _iter_scan_steps(self) -> Iterator[None]:
        """Repeat the scan, because the cache evicts entries, records are dropped, and a further disk may hang."""
        previous: defaultdict[Series, BitMap] = defaultdict(BitMap)
        while True:
            unreadable: defaultdict[Series, BitMap] = defaultdict(BitMap)
            cached: defaultdict[Series, BitMap] = defaultdict(BitMap)
            deadline = time.monotonic() + SCAN_STEP_SECONDS
            for series, locations in self._store.iter_hung_locations():
                is_cached = self._cache.find_cached_records(locations)
                cached[series] |= get_numbers(locations.compress(is_cached))
                unreadable[series] |= get_numbers(locations.compress(~is_cached))
                if time.monotonic() > deadline:
                    yield
                    deadline = time.monotonic() + SCAN_STEP_SECONDS
            for series in previous.keys() | unreadable.keys():
                self._changes.record_change(series, unreadable[series] - previous[series], True)
                self._changes.record_change(series, previous[series] - unreadable[series], False)
            previous = unreadable
            self._cached = [RecordSet.create(series, numbers) for series, numbers in cached.items() if numbers]
            deadline = time.monotonic() + SCAN_INTERVAL
            yield
            while time.monotonic() < deadline:
                yield
