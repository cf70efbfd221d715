"""A file object for h5py that writes a new file past the page cache. See journal/decisions/archiver-cost.md.

The end of the file, its *tail*, is in an aligned buffer, which goes to the disk with O_DIRECT whenever it is full.
Whatever precedes the tail is read and written through the page cache. HDF5 does that only for its metadata.
"""

import contextlib
import errno
import io
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, cast

from wedgeline.storage.disk_reader import borrow_buffer, open_direct_descriptor
from wedgeline.storage.files import sync_file, write_all
from wedgeline.storage.layout import ALIGNMENT

TAIL_SIZE = 8 << 20


@contextlib.contextmanager
def create_synced_file(path: Path) -> Iterator[BinaryIO]:
    """Yield the empty file `path`. It is complete and synced only if the block ends without an exception."""
    with (
        path.open("w+b", buffering=0) as file,
        open_direct_descriptor(path, os.O_WRONLY) as direct_descriptor,
        borrow_buffer() as buffer,
        _DiskWriter(path, file.fileno(), direct_descriptor, buffer[:TAIL_SIZE]) as writer,
    ):
        yield cast(BinaryIO, writer)
        writer.write_tail()
        sync_file(file.fileno())


class _DiskWriter(io.RawIOBase):
    def __init__(self, path: Path, descriptor: int, direct_descriptor: int, buffer: memoryview) -> None:
        self._path, self._descriptor, self._direct_descriptor, self._tail = path, descriptor, direct_descriptor, buffer
        self._tail_offset = self._tail_size = self._position = 0

    def __repr__(self) -> str:
        return os.fspath(self._path)  # Error messages name the file with it.

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._tail_offset + self._tail_size)[whence]
        return self._position

    def tell(self) -> int:
        return self._position

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else size
        if size < self._tail_offset:
            raise io.UnsupportedOperation(f"size {size} is below the {self._tail_offset} bytes that are written")
        self._extend_file(size)
        self._tail_size = size - self._tail_offset
        return size

    def readinto(self, buffer: Any) -> int:
        view, start = memoryview(buffer).cast("B"), self._position
        if (head_size := min(self._tail_offset - start, len(view))) > 0:
            self._position += os.preadv(self._descriptor, [view[:head_size]], start)
            view = view[head_size:]
        if self._position >= self._tail_offset:
            part = self._tail[self._position - self._tail_offset : self._tail_size][: len(view)]
            view[: len(part)] = part
            self._position += len(part)
        return self._position - start

    def write(self, data: Any) -> int:
        view, start = memoryview(data).cast("B"), self._position
        if (head_size := min(self._tail_offset - start, len(view))) > 0:
            write_all(self._descriptor, [view[:head_size]], start)
            self._position, view = start + head_size, view[head_size:]
        self._extend_file(self._position)
        while view:
            if self._position == self._tail_offset + len(self._tail):
                self.write_tail()
            offset = self._position - self._tail_offset
            size = min(len(view), len(self._tail) - offset)
            self._tail[offset : offset + size] = view[:size]
            self._tail_size = max(self._tail_size, offset + size)
            self._position, view = self._position + size, view[size:]
        return self._position - start

    def _extend_file(self, size: int) -> None:
        """Append zeros until the file has at least `size` bytes."""
        while (missing_size := size - self._tail_offset - self._tail_size) > 0:
            if self._tail_size == len(self._tail):
                self.write_tail()
            stop = min(self._tail_size + missing_size, len(self._tail))
            self._tail[self._tail_size : stop] = bytes(stop - self._tail_size)
            self._tail_size = stop

    def write_tail(self) -> None:
        """No write may follow, unless the tail is full."""
        aligned_size = self._tail_size - self._tail_size % ALIGNMENT
        try:
            if aligned_size:
                write_all(self._direct_descriptor, [self._tail[:aligned_size]], self._tail_offset)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            aligned_size = 0  # A limit on the file's size has cut the write to an unaligned size. The next names it.
        if aligned_size < self._tail_size:
            write_all(self._descriptor, [self._tail[aligned_size : self._tail_size]], self._tail_offset + aligned_size)
        self._tail_offset, self._tail_size = self._tail_offset + self._tail_size, 0
