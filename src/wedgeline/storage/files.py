"""System calls, with their partial results handled."""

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
DATA_LOSS_ERRNOS = frozenset({errno.EIO, errno.ENOENT, errno.ENODATA, errno.EBADMSG, errno.EUCLEAN})
FILE_MODE = 0o600


class SyncError(OSError):
    """fdatasync or fsync failed. The kernel may have discarded the data, so a retry would prove nothing."""


@contextmanager
def open_descriptor(path: Path, flags: int) -> Iterator[int]:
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
