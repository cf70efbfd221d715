"""`wedgeline` with a disk whose reads and writes of records together take `$DISK_RATE` bytes per second."""

import os
import threading
import time

from wedgeline.__main__ import main
from wedgeline.storage import files
from wedgeline.storage.segment import SegmentWriter

_lock, _free_time = threading.Lock(), 0.0
_write_entries, _read_range = SegmentWriter.write_entries, files.read_range


def wait_for_disk(byte_count):
    global _free_time
    with _lock:
        _free_time = end_time = max(_free_time, time.monotonic()) + byte_count / float(os.environ["DISK_RATE"])
    time.sleep(max(end_time - time.monotonic(), 0))


def write_entries(writer, entries):
    wait_for_disk(sum(entry.used_bytes for entry in entries))
    return _write_entries(writer, entries)


def read_range(descriptor, offset, size, buffer):
    wait_for_disk(size)
    return _read_range(descriptor, offset, size, buffer)


if __name__ == "__main__":
    SegmentWriter.write_entries, files.read_range = write_entries, read_range
    main()
