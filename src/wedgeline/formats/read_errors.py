"""Reads that survive a transient error, and that let a caller treat a bad sector like a wrong checksum.

Each system call is repeated by itself. The verification of one wedge file makes dozens of them, so on a disk with
frequent errors it would rarely end if it started again after each.

A read that fails every attempt may still succeed later. So its outcome is never cached, and only an equal or later file
replaces the file.
"""

import errno
import io
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO, TypeVar, cast

# These errors concern the content of one file. Any other, such as a lack of permission or descriptors, is raised.
DAMAGE_ERRNOS = frozenset({errno.EIO, errno.EBADMSG, errno.ENODATA, errno.EUCLEAN})
ATTEMPT_COUNT = 3

_Value = TypeVar("_Value")


def retry_read(read_value: Callable[[], _Value]) -> _Value:
    """Return `read_value()`. An error among `DAMAGE_ERRNOS` is raised only from the last attempt."""
    for _ in range(ATTEMPT_COUNT - 1):
        try:
            return read_value()
        except OSError as error:
            if error.errno not in DAMAGE_ERRNOS:
                raise
    return read_value()


def read_unless_damaged(read_value: Callable[[], _Value]) -> _Value | None:
    """Return `read_value()`, or None if each attempt fails with one of `DAMAGE_ERRNOS`."""
    try:
        return retry_read(read_value)
    except OSError as error:
        if error.errno not in DAMAGE_ERRNOS:
            raise
        return None


def open_retrying_file(path: Path, is_buffered: bool = True) -> BinaryIO:
    """Open `path` for reading, with `retry_read` around each system call."""
    file = _RetryingFile(path.open("rb", buffering=0))
    return cast(BinaryIO, io.BufferedReader(file) if is_buffered else file)


class _RetryingFile(io.RawIOBase):
    def __init__(self, file: io.FileIO) -> None:
        self._file, self._position = file, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        origin = self._file.seek(0, whence) if whence == io.SEEK_END else self._position * (whence == io.SEEK_CUR)
        self._position = origin + offset
        return self._position

    def readinto(self, buffer: Any) -> int:
        size = retry_read(partial(os.preadv, self._file.fileno(), [buffer], self._position))
        self._position += size
        return size

    def close(self) -> None:
        super().close()
        self._file.close()


def has_content(path: Path, payload: bytes) -> bool:
    return path.is_file() and read_unless_damaged(path.read_bytes) == payload
