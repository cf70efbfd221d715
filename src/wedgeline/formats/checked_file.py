"""A file object for h5py that reports each error of the disk, but only after HDF5 has closed the file.

HDF5 writes a small dataset when it closes that dataset, and h5py ignores the error of that close. The file then has
zeros in its place. After other write errors, HDF5 can crash. So HDF5 sees no error, and makes no system call itself.
"""

import contextlib
import io
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, cast


@contextlib.contextmanager
def open_checked_file(path: Path, is_new: bool) -> Iterator[BinaryIO]:
    """Yield `path` for reading and writing. The first `OSError` of the file is raised at the end of the block."""
    with path.open("w+b" if is_new else "r+b", buffering=0) as file, _CheckedFile(path, file) as checked_file:
        try:
            yield cast(BinaryIO, checked_file)
        finally:
            if checked_file.error:
                raise checked_file.error  # It is the cause of any other exception.


class _CheckedFile(io.RawIOBase):
    def __init__(self, path: Path, file: io.FileIO) -> None:
        self._path, self._file = path, file
        self.error: OSError | None = None

    def __repr__(self) -> str:
        return os.fspath(self._path)  # h5py takes this for the name of the file.

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._file.seek(offset, whence)

    def tell(self) -> int:
        return self._file.tell()

    def truncate(self, size: int | None = None) -> int:
        try:
            return self._file.truncate(size)
        except OSError as error:
            self.error = self.error or error
            return 0

    def readinto(self, buffer: Any) -> int:
        try:
            return self._file.readinto(buffer) or 0
        except OSError as error:
            self.error = self.error or error
            return 0

    def write(self, data: Any) -> int:
        view = remainder = memoryview(data).cast("B")
        try:
            while remainder and not self.error:
                remainder = remainder[self._file.write(remainder) :]
        except OSError as error:
            self.error = error
        return len(view)
