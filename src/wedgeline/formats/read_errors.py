"""Lets a caller that can repair a file, or has another copy, treat a bad sector like a wrong checksum.

The error may still be transient. So the outcome is never cached, and only an equal or later file replaces the file.
"""

import errno
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

# These errors concern the content of one file. Any other, such as a lack of permission or descriptors, is raised.
DAMAGE_ERRNOS = frozenset({errno.EIO, errno.EBADMSG, errno.ENODATA, errno.EUCLEAN})
ATTEMPT_COUNT = 2

_Value = TypeVar("_Value")


def read_unless_damaged(read_value: Callable[[], _Value]) -> _Value | None:
    """Return `read_value()`, or None if each attempt fails with one of `DAMAGE_ERRNOS`."""
    for _ in range(ATTEMPT_COUNT):
        try:
            return read_value()
        except OSError as error:
            if error.errno not in DAMAGE_ERRNOS:
                raise
    return None


def has_content(path: Path, payload: bytes) -> bool:
    return path.is_file() and read_unless_damaged(path.read_bytes) == payload
