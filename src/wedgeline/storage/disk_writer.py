"""A file object for h5py that writes a new file past the page cache. See journal/decisions/archiver-cost.md.

The end of the file, its *tail*, is in an aligned buffer, which goes to the disk with O_DIRECT whenever it is full.
Whatever precedes the tail is read and written through the page cache. HDF5 does that only for its metadata.

No method that HDF5 calls raises the error of a disk. HDF5 would go on calling methods while that exception is pending,
and h5py then reports an unrelated one. So the writer keeps the first error, and discards what it is given afterwards.
"""

import contextlib
import errno
import io
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

from wedgeline.storage.disk_reader import borrow_buffer, open_direct_descriptor
from wedgeline.storage.files import sync_file, write_all
from wedgeline.storage.layout import ALIGNMENT

TAIL_SIZE = 8 << 20

_Item = TypeVar("_Item")


@contextlib.contextmanager
def create_synced_file(path: Path) -> Iterator["DiskWriter"]:
    """Yield the empty file `path`. It is complete and synced only if the block ends without an exception."""
    with (
        path.open("w+b", buffering=0) as file,
        open_direct_descriptor(path, os.O_WRONLY) as direct_descriptor,
        borrow_buffer() as buffer,
        DiskWriter(path, file.fileno(), direct_descriptor, buffer[:TAIL_SIZE]) as writer,
    ):
        try:
            yield writer
            writer.write_tail()
        finally:
            writer.raise_error()  # It is the cause of any other exception.
        sync_file(file.fileno())


class DiskWriter(io.RawIOBase):
    def __init__(self, path: Path, descriptor: int, direct_descriptor: int, buffer: memoryview) -> None:
        self._path, self._descriptor, self._direct_descriptor, self._tail = path, descriptor, direct_descriptor, buffer
        self._tail_offset = self._tail_size = self._position = 0
        self._error: OSError | None = None

    def raise_error(self) -> None:
        if self._error:
            raise self._error

    def iter_until_error(self, items: Iterable[_Item]) -> Iterator[_Item]:
        """Pass the file's `items` through, and raise the disk's error before the next one is produced."""
        for item in items:
            yield item
            self.raise_error()

    def _write_range(self, view: memoryview, offset: int, is_direct: bool = False) -> None:
        try:
            if view and not self._error:
                write_all(self._direct_descriptor if is_direct else self._descriptor, [view], offset)
        except OSError as error:
            if is_direct and error.errno == errno.EINVAL:
                self._write_range(view, offset)  # A size limit has cut the write to an unaligned size. This names it.
            else:
                self._error = error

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
            try:
                self._position += os.preadv(self._descriptor, [view[:head_size]], start)
            except OSError as error:
                self._error = self._error or error
            view = view[head_size:]
        if self._position >= self._tail_offset:
            part = self._tail[self._position - self._tail_offset : self._tail_size][: len(view)]
            view[: len(part)] = part
            self._position += len(part)
        return self._position - start

    def write(self, data: Any) -> int:
        view, start = memoryview(data).cast("B"), self._position
        if (head_size := min(self._tail_offset - start, len(view))) > 0:
            self._write_range(view[:head_size], start)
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
        self._write_range(self._tail[:aligned_size], self._tail_offset, is_direct=True)
        self._write_range(self._tail[aligned_size : self._tail_size], self._tail_offset + aligned_size)
        self._tail_offset, self._tail_size = self._tail_offset + self._tail_size, 0
