"""A receiver whose store discards frames, to measure everything but the disk. Results are stored as usual.

A frame can be read only while it is in the receiver's cache.
"""

import sys
import threading
from pathlib import Path

import cyclopts
from pyroaring import BitMap

from wedgeline.config import load_config
from wedgeline.errors import StorageError
from wedgeline.protocol.records import unpack_rows
from wedgeline.receiver.server import serve_receiver
from wedgeline.storage import layout
from wedgeline.storage.store import EntryLocation, Location, Store

COMMAND = [sys.executable, "-m", "benchmarks.discarding_receiver"]
SEGMENT_ID = -1
MAX_LOCATION_COUNT = 100_000


class DiscardingStore(Store):
    def __init__(self, directories, *, on_change, **options):
        super().__init__(directories, on_change=on_change, **options)
        self._on_change = on_change
        self._append_lock = threading.Lock()
        self._end_offset = 0
        self._locations = {}
        self._discarded = {}
        self._disk_id = self.disk_ids[0]

    def append(self, series, table, buffer, on_done, **options):
        if not series.holds_frames:
            super().append(series, table, buffer, on_done, **options)
            return
        rows = unpack_rows(table)
        numbers = BitMap(row[0] for row in rows)
        with self._append_lock:
            entry_offset, offset = self._end_offset, self._end_offset + layout.get_payload_offset(len(rows))
            self._end_offset += len(buffer)
            if len(self._locations) > MAX_LOCATION_COUNT:
                self._locations = dict(list(self._locations.items())[MAX_LOCATION_COUNT // 2 :])
            for number, size, checksum in rows:
                self._locations[series.collection_id, number] = Location(
                    SEGMENT_ID, offset, size, checksum, series.origin
                )
                offset += size
            self._discarded.setdefault(series, BitMap()).update(numbers)
            self._on_change(series, numbers, True)
            on_done(EntryLocation(self._disk_id, SEGMENT_ID, entry_offset))

    def locate(self, collection_id, origin, rows):
        if origin is not None:
            return super().locate(collection_id, origin, rows)
        return [self._locations.get((collection_id, row[0])) for row in rows]

    def read(self, segment_id, *arguments):
        if segment_id == SEGMENT_ID:
            raise StorageError("the frame was discarded")
        return super().read(segment_id, *arguments)

    def get_inventory(self):
        return super().get_inventory() | {series: numbers.copy() for series, numbers in list(self._discarded.items())}


def run_receiver(*, cluster: Path, name: str):
    serve_receiver(load_config(cluster), name, DiscardingStore)


if __name__ == "__main__":
    cyclopts.run(run_receiver)
