"""The stream of inventory changes that a receiver sends to the coordinator. No I/O."""

import itertools
import threading
from collections import defaultdict
from collections.abc import Callable

from pyroaring import BitMap

from wedgeline.protocol.records import RecordSet, Series

MAX_MESSAGE_BYTES = 8 << 20
MAX_MESSAGE_SERIES_COUNT = 2000  # The coordinator applies a message in one step, at about 10 microseconds a series.
MAX_QUARANTINE_BYTES = 1 << 20


class InventoryChanges:
    """Changes that no message has carried yet. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._added: defaultdict[Series, BitMap] = defaultdict(BitMap)
        self._removed: defaultdict[Series, BitMap] = defaultdict(BitMap)
        # The stream has these records, or will have them with the changes. They are keyed by collection id.
        self._listed: dict[int, dict[Series, BitMap]] = {}
        self._withheld: list[tuple[Series, BitMap]] = []  # One entry for each pending drop.
        self.has_unreported_loss = False  # The changes remove a record that the coordinator has not asked to remove.

    def record_change(self, series: Series, numbers: BitMap, is_added: bool) -> None:
        with self._lock:
            if not is_added and numbers.intersect(self._listed.get(series.collection_id, {}).get(series, BitMap())):
                self.has_unreported_loss = True
            self._record_change(series, numbers, is_added)

    def record_deletion(self, collection_id: int) -> None:
        with self._lock:
            for series, numbers in list(self._listed.get(collection_id, {}).items()):
                self._record_change(series, numbers.copy(), False)

    def withhold_records(self, series: Series, numbers: BitMap) -> None:
        """Report these records as absent until `stop_withholding_records`, in this stream and in any later one."""
        with self._lock:
            self._record_change(series, numbers, False)
            self._withheld.append((series, numbers))

    def stop_withholding_records(
        self, series: Series, numbers: BitMap, select_held: Callable[[Series, BitMap], BitMap]
    ) -> None:
        with self._lock:
            self._withheld.remove((series, numbers))
            self._record_change(series, select_held(series, numbers), True)

    def is_any_withheld(self, series: Series, numbers: BitMap) -> bool:
        with self._lock:
            return self._omit_withheld(series, numbers) != numbers

    def list_quarantined(self, get_quarantined: Callable[[], dict[Series, BitMap]]) -> list[RecordSet]:
        """Omit the copies whose drop is pending. Series that do not fit in a message follow when others are dropped."""
        with self._lock:
            record_sets = [
                RecordSet.create(series, kept_numbers)
                for series, numbers in get_quarantined().items()
                if (kept_numbers := self._omit_withheld(series, numbers))
            ]
        offsets = itertools.accumulate((len(records.bitmap) for records in record_sets), initial=0)
        return [item for item, offset in zip(record_sets, offsets, strict=False) if offset < MAX_QUARANTINE_BYTES]

    def _omit_withheld(self, series: Series, numbers: BitMap) -> BitMap:
        for withheld_series, withheld_numbers in self._withheld:
            if withheld_series == series:
                numbers = numbers - withheld_numbers
        return numbers

    def restart(self, get_inventory: Callable[[], dict[Series, BitMap]]) -> None:
        """Replace the changes by the whole inventory."""
        with self._lock:
            self._added.clear()
            self._removed.clear()
            self._listed.clear()
            for series, numbers in get_inventory().items():
                self._record_change(series, numbers, True)

    def take_changes(self) -> tuple[list[RecordSet], list[RecordSet], bool]:
        """Return (added, removed, whether nothing is left)."""
        added: list[RecordSet] = []
        removed: list[RecordSet] = []
        size = 0
        with self._lock:
            self.has_unreported_loss = False
            for changes, record_sets in ((self._removed, removed), (self._added, added)):
                while changes and size < MAX_MESSAGE_BYTES and len(added) + len(removed) < MAX_MESSAGE_SERIES_COUNT:
                    series, numbers = changes.popitem()
                    if numbers:
                        numbers.run_optimize()
                        record_sets.append(RecordSet.create(series, numbers))
                        size += len(record_sets[-1].bitmap)
            return added, removed, not self._added and not self._removed

    def _record_change(self, series: Series, numbers: BitMap, is_added: bool) -> None:
        if is_added:
            numbers = self._omit_withheld(series, numbers)
        changes, opposite_changes = (self._added, self._removed) if is_added else (self._removed, self._added)
        changes[series] |= numbers
        if series in opposite_changes:
            opposite_changes[series] -= numbers
        listed = self._listed.setdefault(series.collection_id, {})
        listed_numbers = listed.setdefault(series, BitMap())
        if is_added:
            listed_numbers |= numbers
        else:
            listed_numbers -= numbers
        if not listed_numbers:
            del listed[series]
        if not listed:
            del self._listed[series.collection_id]
