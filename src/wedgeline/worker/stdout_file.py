"""A regular file as a program's standard output, and detection of an `open` that truncates earlier output.

inotify reports a write and a truncation as the same event, IN_MODIFY. But IN_EXCL_UNLINK suppresses only the events of
a descriptor, and a truncation is an event of the inode. So the program's descriptor, and with it /dev/stdout, refers to
an unlinked name. The watch on the directory reports every event of that name, and the watch on the file, which has
IN_EXCL_UNLINK, repeats only the truncations.
"""

import contextlib
import ctypes
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

IN_ACCESS, IN_MODIFY, IN_CLOSE, IN_OPEN, IN_Q_OVERFLOW, IN_EXCL_UNLINK = 0x1, 0x2, 0x18, 0x20, 0x4000, 0x4000000
EVENT_HEADER = struct.Struct("@iIII")  # wd, mask, cookie, len
READ_SIZE = 1 << 16
UNLINKED_NAME = "file"

_libc = ctypes.CDLL(None, use_errno=True)


class StdoutFile:
    """`directory` has a hard link to the file, and `descriptor` is a nonblocking inotify instance."""

    def __init__(self, file: BinaryIO, directory: Path, descriptor: int) -> None:
        self.file = file
        self.event_descriptor = descriptor
        self.has_lost_events = False
        self.link_targets: set[str] = set()  # What /proc/PID/fd shows for the file.
        self._events = bytearray()  # O: open. M: write. MT: truncation. X: any other.
        path, mask = directory / UNLINKED_NAME, IN_ACCESS | IN_MODIFY | IN_CLOSE | IN_OPEN
        _check_return_value(_libc.inotify_add_watch(descriptor, bytes(directory), mask))
        _check_return_value(_libc.inotify_add_watch(descriptor, bytes(path), IN_MODIFY | IN_EXCL_UNLINK))

    def read_events(self) -> bool:
        """Return False if the queue was empty."""
        try:
            data, offset = os.read(self.event_descriptor, READ_SIZE), 0
        except BlockingIOError:
            return False
        while offset < len(data):
            _, mask, _, name_size = EVENT_HEADER.unpack_from(data, offset)
            offset += EVENT_HEADER.size + name_size
            self.has_lost_events |= mask == IN_Q_OVERFLOW
            self._events += {IN_OPEN: b"O", IN_MODIFY: b"M" if name_size else b"T"}.get(mask, b"X")
        return True

    def was_truncated(self) -> bool:
        """Return whether an open truncated the file after a write. Kernels differ in the order of the two events."""
        while self.read_events():
            pass
        _, _, later_events = self._events.replace(b"MT", b"t").partition(b"M")
        return b"Ot" in later_events or b"tO" in later_events


@contextlib.contextmanager
def create_stdout_file(path: Path) -> Iterator[StdoutFile]:
    directory = path.with_name("stdout")
    directory.mkdir()
    descriptor = _check_return_value(_libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
    with open(descriptor, "rb", buffering=0), (directory / UNLINKED_NAME).open("ab") as file:
        stdout_file = StdoutFile(file, directory, descriptor)
        path.hardlink_to(file.name)
        os.unlink(file.name)
        os.symlink(path, f"{file.name} (deleted)")  # The target of /proc/self/fd/1. HDF5 needs its `realpath`.
        stdout_file.link_targets |= {str(path), os.readlink(f"/proc/self/fd/{file.fileno()}")}  # NFS renames it.
        yield stdout_file


def _check_return_value(value: int) -> int:
    if value < 0:
        raise OSError(
            f"cannot watch the standard output with inotify: {os.strerror(ctypes.get_errno())}; "
            "raise fs.inotify.max_user_instances and fs.inotify.max_user_watches, or write the result to {output}"
        )
    return value
