"""Temporary storage for a payload that is still arriving."""

import mmap
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Self

from wedgeline.errors import DiskFullError, StorageError
from wedgeline.storage import files
from wedgeline.storage.directory import DataDirectory


class SpoolFile:
    """A sparse file of `size` bytes without a name, so that a crash leaves nothing behind. It raises `StorageError`."""

    def __init__(self, directory: DataDirectory, size: int) -> None:
        self._directory, self._size = directory, size
        with self._convert_errors():
            self._file = tempfile.TemporaryFile(buffering=0, dir=directory.get_read_path(""))  # noqa: SIM115

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def write_at(self, offset: int, piece: memoryview) -> None:
        with self._convert_errors():
            while piece:
                written_size = os.pwrite(self._file.fileno(), piece, offset)
                offset, piece = offset + written_size, piece[written_size:]

    def map_privately(self) -> mmap.mmap:
        """Return a mapping that outlives this object. A write to it copies the page, so it needs no disk space."""
        with self._convert_errors():
            self._file.truncate(self._size)
            return mmap.mmap(self._file.fileno(), self._size, access=mmap.ACCESS_COPY)

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            error_type = DiskFullError if error.errno in files.NO_SPACE_ERRNOS else StorageError
            raise error_type(
                f"cannot spool {self._size} bytes in data directory {self._directory.path}: {error.strerror}"
            ) from None
