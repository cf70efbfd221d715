"""Temporary storage for a payload that is still arriving."""

import errno
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Self

from wedgeline.errors import DiskFullError, StorageError
from wedgeline.storage import files
from wedgeline.storage.directory import DataDirectory


class SpoolFile:
    """A file for `size` bytes without a name, so that a crash leaves nothing behind. It raises `StorageError`."""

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

    def read_into(self, view: memoryview) -> None:
        """Fill `view` from the start of the file. A mapping would turn a read error into SIGBUS."""
        with self._convert_errors():
            offset = 0
            while offset < len(view):
                if not (read_size := os.preadv(self._file.fileno(), [view[offset:]], offset)):
                    raise OSError(errno.EIO, f"the spool file ends after {offset} bytes")
                offset += read_size

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            error_type = DiskFullError if error.errno in files.NO_SPACE_ERRNOS else StorageError
            raise error_type(
                f"cannot spool {self._size} bytes in data directory {self._directory.path}: {error.strerror}"
            ) from None
