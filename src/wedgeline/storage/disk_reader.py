"""A read-only file object for h5py whose bytes come from the disk, not from pages that a writer left in the cache."""

import contextlib
import errno
import functools
import io
import mmap
import os
from collections.abc import Iterable, Iterator, Sized
from pathlib import Path
from typing import Any, TypeVar

from wedgeline.errors import StorageError
from wedgeline.storage.files import allocate_buffer, get_read_buffer_size, open_descriptor, read_range, sync_file

MIN_DIRECT_SIZE = 1 << 20  # Smaller reads gain more from the kernel's readahead than from O_DIRECT.
MAX_DIRECT_SIZE = 16 << 20
WRITEBACK_SIZE = 32 << 20

_Frame = TypeVar("_Frame", bound=tuple[object, Sized])  # A key and a payload.


@functools.cache
def _get_aligned_buffer() -> memoryview:
    """One for each process. h5py's lock serializes its use."""
    buffer = allocate_buffer(get_read_buffer_size(MAX_DIRECT_SIZE))
    assert isinstance(buffer.obj, mmap.mmap)
    with contextlib.suppress(OSError):  # A kernel without transparent huge pages refuses the advice.
        buffer.obj.madvise(mmap.MADV_HUGEPAGE)
    return buffer


def evict_file(path: Path) -> None:
    """Sync `path` and drop it from the page cache, so that the next read comes from the disk."""
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        sync_file(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def limit_page_cache(frames: Iterable[_Frame], descriptor: int) -> Iterator[_Frame]:
    """Pass `frames` through. At intervals, start writing dirty pages and drop clean ones, which keeps the disk busy."""
    size = 0
    for frame in frames:
        yield frame
        size += len(frame[1])
        if size >= WRITEBACK_SIZE:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            size = 0


class DiskReader(io.FileIO):
    """Syncs the file and drops it from the page cache, then serves large reads with O_DIRECT."""

    def __init__(self, path: Path) -> None:
        evict_file(path)
        try:
            self._direct_file = io.FileIO(os.open(path, os.O_RDONLY | os.O_DIRECT))
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            raise StorageError(
                f"the file system of {path.parent} does not accept O_DIRECT, which verification needs; "
                "export to another directory"
            ) from None
        super().__init__(path)

    def __exit__(self, *exception_info: object) -> None:
        self._direct_file.close()
        self.close()

    def readinto(self, buffer: Any) -> int:
        view, offset, size = memoryview(buffer).cast("B"), self.tell(), 0
        if len(view) < MIN_DIRECT_SIZE:
            return super().readinto(view) or 0
        while size < len(view):
            part_size = min(len(view) - size, MAX_DIRECT_SIZE)
            part = read_range(self._direct_file.fileno(), offset + size, part_size, _get_aligned_buffer())
            if not part:
                break
            view[size : size + len(part)] = part
            size += len(part)
        self.seek(offset + size)
        return size
