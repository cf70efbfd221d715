"""System calls, with their partial results handled."""

import ctypes
import errno
import mmap
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from wedgeline.storage.layout import ALIGNMENT, align_up

NO_SPACE_ERRNOS = frozenset({errno.ENOSPC, errno.EDQUOT, errno.EFBIG})
# The process or host is short of a resource. These say nothing about the disk or its data.
RESOURCE_ERRNOS = frozenset({errno.EMFILE, errno.ENFILE, errno.ENOMEM})
READ_ONLY_ERRNOS = frozenset({errno.EROFS, errno.EACCES, errno.EPERM})
FILE_MODE = 0o600

_PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_fallocate = ctypes.CDLL(None, use_errno=True).fallocate
_fallocate.argtypes = (ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64)


class SyncError(OSError):
    """fdatasync or fsync failed. The kernel may have discarded the data, so a retry would prove nothing."""


@contextmanager
def open_descriptor(path: Path | str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, FILE_MODE)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def allocate_buffer(size: int) -> memoryview:
    """Return page-aligned memory, as O_DIRECT requires."""
    return memoryview(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE))


def get_read_buffer_size(size: int) -> int:
    return align_up(size + 2 * ALIGNMENT)


def sync_file(descriptor: int) -> None:
    try:
        os.fdatasync(descriptor)
    except OSError as error:
        raise SyncError(error.errno, f"fdatasync failed: {error.strerror}") from error


def sync_directory(path: Path) -> None:
    with open_descriptor(path, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
        try:
            os.fsync(descriptor)
        except OSError as error:
            raise SyncError(error.errno, f"fsync of the directory failed: {error.strerror}") from error


def preallocate(descriptor: int, offset: int, size: int) -> bool:
    """Return False if the disk is full or the file system cannot preallocate."""
    try:
        os.posix_fallocate(descriptor, offset, size)
    except OSError as error:
        # On a file system without fallocate, the emulation in glibc fails with EINVAL or EBADF.
        if error.errno not in {*NO_SPACE_ERRNOS, errno.EOPNOTSUPP, errno.EINVAL, errno.EBADF}:
            raise
        return False
    return True


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    """Free the blocks of an aligned range, which then reads as zeros."""
    while _fallocate(descriptor, _PUNCH_HOLE_MODE, offset, size):
        if (error_number := ctypes.get_errno()) != errno.EINTR:
            raise OSError(error_number, os.strerror(error_number))


def read_file(path: Path) -> bytes:
    """Return the content of a small file, with a second attempt for a transient error."""
    try:
        return path.read_bytes()
    except OSError:
        return path.read_bytes()


def write_all(descriptor: int, buffers: Sequence[memoryview], offset: int) -> None:
    remaining = list(buffers)
    while remaining:
        byte_count = os.pwritev(descriptor, remaining, offset)
        if byte_count == 0:
            raise OSError(errno.EIO, f"pwritev wrote 0 bytes at offset {offset}")
        offset += byte_count
        while remaining and byte_count >= len(remaining[0]):
            byte_count -= len(remaining.pop(0))
        if byte_count:
            remaining[0] = remaining[0][byte_count:]


def read_range(descriptor: int, offset: int, size: int, buffer: memoryview) -> memoryview:
    """Read an unaligned range from an O_DIRECT descriptor. The result is shorter than `size` at the end of the file."""
    skipped_size = offset % ALIGNMENT
    end = skipped_size + size
    filled_size = 0
    while filled_size < end:
        byte_count = os.preadv(descriptor, [buffer[filled_size : align_up(end)]], offset - skipped_size + filled_size)
        filled_size += byte_count
        if byte_count == 0 or byte_count % ALIGNMENT:
            break
    return buffer[skipped_size : min(end, filled_size)]
