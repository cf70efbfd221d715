"""`COMMAND` is `wedgeline receiver serve` on a disk that writes `BYTES_PER_SECOND`."""

import sys
import threading
import time

from wedgeline.__main__ import main
from wedgeline.storage.segment import SegmentWriter

BYTES_PER_SECOND = 20e6
COMMAND = [sys.executable, "-P", __file__, "receiver", "serve"]

_disk_lock = threading.Lock()
_write_entries = SegmentWriter.write_entries


def write_entries_slowly(writer, entries):
    with _disk_lock:
        time.sleep(sum(entry.used_bytes for entry in entries) / BYTES_PER_SECOND)
    return _write_entries(writer, entries)


if __name__ == "__main__":
    SegmentWriter.write_entries = write_entries_slowly
    main()
