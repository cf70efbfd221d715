"""Tells the HDF5 files of this version from those before 0.4.0, without HDF5, by the version of their superblock."""

import contextlib
from pathlib import Path

from wedgeline.errors import PreconditionError
from wedgeline.formats.read_errors import open_retrying_file

HDF5_SIGNATURE = b"\x89HDF\r\n\x1a\n"  # The version follows it.
PRESENT_SUPERBLOCK_VERSION = 3
EARLIER_SUPERBLOCK_VERSION = 0  # No single flipped bit turns one version into the other.


def _read_superblock_version(path: Path) -> int | None:
    """Return None unless `path` is a regular file that starts with the signature. Opening a pipe would block."""
    if not path.is_file():
        return None
    try:
        with open_retrying_file(path, is_buffered=False) as file:
            head = file.read(len(HDF5_SIGNATURE) + 1)
    except FileNotFoundError:
        return None
    return head[-1] if head[:-1] == HDF5_SIGNATURE else None


def is_present_format(path: Path) -> bool:
    """Return whether `path` is an HDF5 file whose structures have checksums."""
    return _read_superblock_version(path) == PRESENT_SUPERBLOCK_VERSION


def is_earlier_format(path: Path) -> bool:
    return _read_superblock_version(path) == EARLIER_SUPERBLOCK_VERSION


def describe_unmigrated_file(path: Path) -> str | None:
    """Return the error that names `wedgeline migrate`, if `path` needs it."""
    with contextlib.suppress(OSError):  # The caller's own read then fails too.
        if is_earlier_format(path):
            return f"{path} was written by a version before 0.4.0; run `wedgeline migrate {path.absolute().parent}`"
    return None


def require_present_format(path: Path) -> None:
    """Raise `PreconditionError` for a file of an earlier version, so that no caller takes it for a damaged one."""
    if message := describe_unmigrated_file(path):
        raise PreconditionError(message)
