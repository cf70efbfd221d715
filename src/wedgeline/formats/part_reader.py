"""Reads many small parts of files, without opening a file for each."""

import os
import weakref
from pathlib import Path
from typing import BinaryIO

from wedgeline.formats.read_errors import read_unless_damaged


class PartReader:
    """Keeps the file of the last read open, until another file is read or the reader is collected. Not thread-safe."""

    def __init__(self) -> None:
        self._files: dict[Path, BinaryIO] = {}
        self._file_size = 0  # The open file was last seen with this size.
        weakref.finalize(self, _close_files, self._files)

    def read_part(self, path: Path, offset: int, size: int) -> bytes | None:
        """Return None unless the file has all of the `size` bytes at `offset`, which may be any numbers."""
        return read_unless_damaged(lambda: self._read_part(path, offset, size))

    def _read_part(self, path: Path, offset: int, size: int) -> bytes | None:
        if (file := self._files.get(path)) is None:
            _close_files(self._files)
            file = self._files[path] = path.open("rb")
            self._file_size = 0
        if offset + size > self._file_size:
            self._file_size = os.fstat(file.fileno()).st_size
        if not 0 <= offset <= offset + size <= self._file_size:
            return None
        file.seek(offset)
        return part if len(part := file.read(size)) == size else None


def _close_files(files: dict[Path, BinaryIO]) -> None:
    while files:
        files.popitem()[1].close()
