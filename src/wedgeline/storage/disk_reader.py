"""Reads whose bytes come from the disk, and not from pages that a writer left in the cache."""

import contextlib
import errno
import mmap
import os
from collections.abc import Iterable, Iterator, Sequence, Sized
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

from wedgeline.errors import StorageError
from wedgeline.formats.read_errors import retry_read
from wedgeline.storage.files import allocate_buffer, get_read_buffer_size, open_descriptor, read_range, sync_file

BUFFER_SIZE = 16 << 20
WRITEBACK_SIZE = 32 << 20

_Frame = TypeVar("_Frame", bound=tuple[object, Sized])  # A key and a payload.
_idle_buffers: list[memoryview] = []


def _allocate_huge_pages(size: int) -> memoryview:
    buffer = allocate_buffer(size)
    assert isinstance(buffer.obj, mmap.mmap)
    with contextlib.suppress(OSError):  # A kernel without transparent huge pages refuses the advice.
        buffer.obj.madvise(mmap.MADV_HUGEPAGE)
    return buffer


@contextlib.contextmanager
def borrow_buffer() -> Iterator[memoryview]:
    """Yield `BUFFER_SIZE` aligned bytes with arbitrary content. Buffers are reused, which saves their page faults."""
    try:
        buffer = _idle_buffers.pop()
    except IndexError:
        buffer = _allocate_huge_pages(BUFFER_SIZE)
    try:
        yield buffer
    finally:
        _idle_buffers.append(buffer)


@contextlib.contextmanager
def open_direct_descriptor(path: Path, flags: int) -> Iterator[int]:
    try:
        descriptor = os.open(path, flags | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        raise StorageError(
            f"the file system of {path.parent} does not accept O_DIRECT, which verification needs; "
            "export to another directory"
        ) from None
    try:
        yield descriptor
    finally:
        os.close(descriptor)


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


class DiskReader:
    """Syncs the file and drops it from the page cache, for any reader of it. Its own reads use O_DIRECT."""

    def __init__(self, path: Path) -> None:
        evict_file(path)
        with contextlib.ExitStack() as stack:
            self._descriptor = stack.enter_context(open_direct_descriptor(path, os.O_RDONLY))
            self._buffer = stack.enter_context(borrow_buffer())
            self._stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stack.close()

    def read_ranges(self, ranges: Sequence[range]) -> list[memoryview]:
        """Return a view of each byte range, which the next call overwrites. A view ends where the file does."""
        sizes = [get_read_buffer_size(len(each)) for each in ranges]
        if sum(sizes) > len(self._buffer):
            self._buffer = _allocate_huge_pages(sum(sizes))
        views, position = [], 0
        for byte_range, size in zip(ranges, sizes, strict=True):
            arguments = self._descriptor, byte_range.start, len(byte_range), self._buffer[position:]
            views.append(retry_read(partial(read_range, *arguments)))
            position += size
        return views
