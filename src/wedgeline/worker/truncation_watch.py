"""Detects with inotify that a file may have been opened with O_TRUNC after data was written to it.

inotify does not report the flags of an open, so one that appends is indistinguishable from one that truncates.
"""

import contextlib
import ctypes
import os
import struct
from pathlib import Path

IN_MODIFY, IN_OPEN, IN_Q_OVERFLOW, IN_ONESHOT = 0x2, 0x20, 0x4000, 0x80000000
READ_SIZE = 1 << 16
_EVENT_HEADER = struct.Struct("iIII")
_libc = ctypes.CDLL(None)


class TruncationWatch:
    """Creates `path` as an empty file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._truncation_events: list[int] = []  # Empty if inotify is unavailable.
        path.touch()
        self._descriptor: int = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._add_watch(path.parent, IN_OPEN | IN_MODIFY):
            path.write_bytes(b"")  # The order of IN_OPEN and IN_MODIFY for O_TRUNC depends on the kernel version.
            events = self._read_events()
            # The kernel coalesces equal consecutive events. This watch inserts another after the first IN_MODIFY.
            if self._add_watch(path, IN_MODIFY | IN_ONESHOT):
                self._truncation_events = events

    def may_have_lost_data(self) -> bool:
        """Call once, after the last write. Return True also if inotify is unavailable or has dropped events."""
        if not self._truncation_events or IN_Q_OVERFLOW in (events := self._read_events()):
            return True
        remaining_events = iter(events)
        return all(mask in remaining_events for mask in (IN_MODIFY, *self._truncation_events))  # A subsequence.

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def _add_watch(self, path: Path, mask: int) -> bool:
        return bool(_libc.inotify_add_watch(self._descriptor, bytes(path), ctypes.c_uint32(mask)) >= 0)

    def _read_events(self) -> list[int]:
        masks = []
        with contextlib.suppress(BlockingIOError):
            while data := os.read(self._descriptor, READ_SIZE):
                offset = 0
                while offset < len(data):
                    _, mask, _, name_size = _EVENT_HEADER.unpack_from(data, offset)
                    offset += _EVENT_HEADER.size + name_size
                    name = os.fsdecode(data[offset - name_size : offset].rstrip(b"\0"))
                    if name == self._path.name or mask == IN_Q_OVERFLOW:
                        masks.append(mask)
        return masks
