"""A receiver whose store discards frames, to measure everything but the disk. Results are stored as usual.

A frame can be read only while it is in the receiver's cache.
"""

import sys
import threading
from pathlib import Path
from types import SimpleNamespace

import cyclopts
from pyroaring import BitMap

from wedgeline.config import load_config
from wedgeline.errors import StorageError
from wedgeline.protocol.columns import list_numbers
from wedgeline.protocol.records import ROW
from wedgeline.receiver.server import serve_receiver
from wedgeline.storage import layout
from wedgeline.storage.catalog import Catalog
from wedgeline.storage.segment import SEGMENT_SIZE, Segment
from wedgeline.storage.store import EntryLocation, Store

COMMAND = [sys.executable, "-m", "benchmarks.discarding_receiver"]
FIRST_SEGMENT_ID = 1 << 29  # Above the ids of real segments.
UNLIMITED_BYTES = 1 << 50
NULL_DIRECTORY = SimpleNamespace(path=Path(), problem=None, add_used_bytes=lambda _: None)


class DiscardingStore(Store):
    """Frames are indexed as usual, in a catalog of their own whose segments have no files."""

    def __init__(self, directories, *, on_change, **options):
        super().__init__(directories, on_change=on_change, **options)
        self._discarded = Catalog(on_change)
        self._append_lock = threading.Lock()
        self._open_segments = {}
        self._disk_id = self.disk_ids[0]

    def append(self, series, table, buffer, on_done, **options):
        if not series.holds_frames:
            super().append(series, table, buffer, on_done, **options)
            return
        catalog, numbers = self._discarded, BitMap(list_numbers(table))
        with self._append_lock:
            collection = catalog.claim_records(series, numbers, is_repeat=True)
            segment = self._open_segments.get(collection)
            if segment is None or segment.end_offset > SEGMENT_SIZE:
                segment = Segment(
                    FIRST_SEGMENT_ID + catalog.allocate_segment_id(), NULL_DIRECTORY, series.collection_id
                )
                catalog.add_segment(collection, segment)
                self._open_segments[collection] = segment
            location = EntryLocation(self._disk_id, segment.segment_id, segment.end_offset)
            payload_offset = location.offset + layout.get_payload_offset(len(table) // ROW.size)
            catalog.add_extents(collection, segment, [layout.Extent(series.origin, 0, payload_offset, table)], 0)
            catalog.release_claim(collection, series, numbers, is_repeat=False)
            on_done(location)

    def locate(self, collection_id, origin, rows):
        return (self._discarded.locate_rows if origin is None else super().locate)(collection_id, origin, rows)

    def read(self, plan, buffer):
        if plan.ranges[0].segment_id >= FIRST_SEGMENT_ID:
            raise StorageError("the frame was discarded")
        return super().read(plan, buffer)

    def get_space(self):
        return super().get_space()._replace(free_bytes=UNLIMITED_BYTES)

    def get_inventory(self):
        return super().get_inventory() | self._discarded.get_inventory()


def run_receiver(*, cluster: Path, name: str):
    serve_receiver(load_config(cluster), name, DiscardingStore)


if __name__ == "__main__":
    cyclopts.run(run_receiver)
