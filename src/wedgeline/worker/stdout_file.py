"""A regular file as a program's standard output, and detection of a truncation that discards earlier output.

Rules:
- Output is lost if a program that has reopened the file empties it, and has not read it since the last write.
- A private mapping shows whether the file was emptied. As soon as the file has data, the worker writes a marker to its
  copy of the first page. The kernel discards that copy only when the size becomes 0.
- inotify shows the order of the opens, reads, writes and resizes, but no size. Before the marker is written, a resize
  next to an open therefore counts as O_TRUNC, unless the file has data that no later event accounts for.
- If events are missing, the marker decides alone.

inotify reports a write and a resize as the same event, IN_MODIFY. But IN_EXCL_UNLINK suppresses only the events of
a descriptor, and a resize is an event of the inode. So the program's descriptor, and with it /dev/stdout, refers to
an unlinked name. The watch on the directory reports every event of that name, and the watch on the file, which has
IN_EXCL_UNLINK, repeats only the resizes.
"""

import contextlib
import ctypes
import mmap
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path

IN_ACCESS, IN_MODIFY, IN_CLOSE, IN_OPEN, IN_Q_OVERFLOW, IN_EXCL_UNLINK = 0x1, 0x2, 0x18, 0x20, 0x4000, 0x4000000
EVENT_HEADER = struct.Struct("@iIII")  # wd, mask, cookie, len
READ_SIZE = 1 << 20  # Holds a full queue of the default length.
MARKER_SIZE = 16
UNLINKED_NAME = "file"

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
_libc.mmap.restype = ctypes.c_ssize_t
_libc.munmap.argtypes = ctypes.c_void_p, ctypes.c_size_t


class _PageMarker:
    """Only system calls access the page: while the file is empty they fail with EFAULT, where a load raises SIGBUS."""

    def __init__(self, path: Path, stack: contextlib.ExitStack) -> None:
        self._value = os.urandom(MARKER_SIZE)
        self._copy_file = stack.enter_context(open(os.memfd_create("marker"), "r+b", buffering=0))  # noqa: SIM115
        self._copy_file.write(self._value)
        with path.open("rb") as file:
            protection = mmap.PROT_READ | mmap.PROT_WRITE
            address = _libc.mmap(None, MARKER_SIZE, protection, mmap.MAP_PRIVATE, file.fileno(), 0)
        if address == -1:
            raise OSError(
                f"cannot map the standard output {path}: {os.strerror(ctypes.get_errno())}; "
                "choose another --scratch, or write the result to {output}"
            )
        stack.callback(_libc.munmap, address, MARKER_SIZE)
        self._page = (ctypes.c_char * MARKER_SIZE).from_address(address)

    def write_value(self) -> bool:
        """Return False if the file is empty."""
        with contextlib.suppress(OSError):
            return os.preadv(self._copy_file.fileno(), [self._page], 0) > 0
        return False

    def is_intact(self) -> bool:
        with contextlib.suppress(OSError):
            os.pwrite(self._copy_file.fileno(), self._page, MARKER_SIZE)
            return os.pread(self._copy_file.fileno(), MARKER_SIZE, MARKER_SIZE) == self._value
        return False


class StdoutFile:
    """Creates the file `path`. `stack` releases the descriptors and the mapping."""

    def __init__(self, path: Path, stack: contextlib.ExitStack) -> None:
        path.touch()
        self._marker = _PageMarker(path, stack)
        self._is_marked = False
        # O: open. C: close. R: read. M: write. MT: resize. ?: missing events. |: the marker is written.
        self._events = bytearray()
        self.event_descriptor: int | None = None
        try:
            (directory := path.with_name("stdout")).mkdir()
            (link := directory / UNLINKED_NAME).hardlink_to(path)
            os.symlink(path, f"{link} (deleted)")  # The target of /proc/self/fd/1. HDF5 needs its `realpath`.
            with link.open("ab") as file:
                self.event_descriptor = _watch_file(link, stack)
                link.unlink()
                self.file = stack.enter_context(os.fdopen(os.dup(file.fileno()), "ab"))
        except OSError:  # The user's inotify limits are reached, or the file system has no links.
            self._events += b"?"
            self.file = stack.enter_context(path.open("ab"))
        self.link_targets = {str(path), os.readlink(f"/proc/self/fd/{self.file.fileno()}")}  # NFS renames `link`.

    def record_changes(self) -> None:
        has_new_marker = not self._is_marked and self._marker.write_value()
        self.read_events()
        if has_new_marker:
            self._is_marked = True
            self._events += b"|"

    def read_events(self) -> bool:
        """Return False if the queue was empty."""
        if self.event_descriptor is None:
            return False
        try:
            data, offset = os.read(self.event_descriptor, READ_SIZE), 0
        except BlockingIOError:
            return False
        symbols = {IN_OPEN: b"O", IN_ACCESS: b"R", IN_MODIFY: b"M", IN_Q_OVERFLOW: b"?"}
        while offset < len(data):
            _, mask, _, name_size = EVENT_HEADER.unpack_from(data, offset)
            offset += EVENT_HEADER.size + name_size
            self._events += b"T" if mask == IN_MODIFY and not name_size else symbols.get(mask, b"C")
        return True

    def was_truncated(self) -> bool:
        """Return whether the program has lost output. Kernels differ in the order of the two events of O_TRUNC."""
        self.record_changes()
        while self.read_events():
            pass
        events = self._events.replace(b"M|T", b"|MT").replace(b"MT", b"t")
        if self._is_marked and not self._marker.is_intact():
            # inotify merges consecutive opens, so a close counts too. The first event may be the only open.
            was_reopened = re.search(rb"[OC]", events[1:].rstrip(b"OCRM|"))
            return b"?" in events or bool(was_reopened and re.search(rb"M[OC|]*[Tt]", events))
        resize = re.search(rb"M[OC]*(Ot|tO)", events.partition(b"|")[0])
        return bool(resize and (not self._is_marked or re.search(rb"[MTt?]", events[resize.end() :])))


@contextlib.contextmanager
def create_stdout_file(path: Path) -> Iterator[StdoutFile]:
    with contextlib.ExitStack() as stack:
        yield StdoutFile(path, stack)


def _watch_file(path: Path, stack: contextlib.ExitStack) -> int:
    """Return a nonblocking inotify instance."""
    descriptor = _check_return_value(_libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
    stack.callback(os.close, descriptor)
    mask = IN_ACCESS | IN_MODIFY | IN_CLOSE | IN_OPEN
    _check_return_value(_libc.inotify_add_watch(descriptor, bytes(path.parent), mask))
    _check_return_value(_libc.inotify_add_watch(descriptor, bytes(path), IN_MODIFY | IN_EXCL_UNLINK))
    return descriptor


def _check_return_value(value: int) -> int:
    if value < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return value
