"""Publishes record files: read-only, and by a call that cannot replace a name.

That call is `link`, because NFS and most parallel file systems lack `RENAME_NOREPLACE`. Some of those have hard links
only within one directory, so the file first moves to a hidden name beside its final one.
"""

import contextlib
import errno
import os
import secrets
import shutil
import stat
import time
from pathlib import Path

from wedgeline.errors import StorageError
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file

UNPUBLISHED_SUFFIX = ".unpublished"
UNPUBLISHED_RETENTION_SECONDS = 60.0  # A younger file probably belongs to an active writer.
WRITE_PERMISSIONS = stat.S_IWUSR | stat.S_IWGRP | stat.S_IWOTH
NO_HARD_LINK_ERRNOS = frozenset({errno.EPERM, errno.EXDEV, errno.EOPNOTSUPP, errno.EMLINK})

FileVersion = tuple[int, int, int]  # The values are the inode number, the size and the modification time.


def create_unique_name(suffix: str) -> str:
    """Return a name that is never used again, whatever is lost or restored. Later names sort higher."""
    return f"{time.time_ns():016x}-{secrets.token_hex(4)}{suffix}"


def create_subdirectory(root: Path, path: Path) -> None:
    """Create `path` below `root` durably. `root` is never created, because its file system may be unmounted."""
    for name in path.relative_to(root).parts:
        (root / name).mkdir(exist_ok=True)
        sync_directory(root)
        root /= name


def get_file_version(path: Path) -> FileVersion:
    status = path.stat()
    return status.st_ino, status.st_size, status.st_mtime_ns


def publish_once(temporary_path: Path, path: Path, verified_version: FileVersion | None = None) -> None:
    """Sync the staged file and give it the name `path`. Raise `FileExistsError` if that name exists.

    A backup that was taken while the file was being written has a part of it under the staged name. If it is copied
    back after the file was verified, the file no longer has `verified_version`. No backup has the hidden name.
    """
    with open_descriptor(temporary_path, os.O_RDONLY) as descriptor:
        if (mode := stat.S_IMODE(os.fstat(descriptor).st_mode)) & WRITE_PERMISSIONS:
            os.fchmod(descriptor, mode & ~WRITE_PERMISSIONS)
        sync_file(descriptor)
    hidden_path = path.with_name(f".{secrets.token_hex(8)}{UNPUBLISHED_SUFFIX}")
    temporary_path.rename(hidden_path)  # The rename fails if another writer has fenced this one.
    try:
        if verified_version not in (None, get_file_version(hidden_path)):
            raise StorageError(f"the new version of {path} was overwritten after its verification; write it again")
        os.link(hidden_path, path)
    finally:
        hidden_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def remove_unpublished_files(directory: Path) -> None:
    """Remove what a writer that was killed in `publish_once` has left. A writer that is only paused starts again."""
    for path in directory.glob(f".*{UNPUBLISHED_SUFFIX}"):
        with contextlib.suppress(FileNotFoundError):
            if time.time() - path.lstat().st_ctime > UNPUBLISHED_RETENTION_SECONDS:
                path.unlink()


def write_staged_file(path: Path, payload: bytes, staging: Staging) -> Path:
    """Write the temporary file of `path`, read it back from the disk, and return it."""
    temporary_path = staging.get_temporary_path(path)
    temporary_path.write_bytes(payload)
    evict_file(temporary_path)
    if temporary_path.read_bytes() != payload:
        raise StorageError(f"{path} differs from what was written to it; check the file system")
    return temporary_path


def link_or_copy_file(source_path: Path, path: Path) -> None:
    """Create `path` as a hard link, or as a copy on a file system that has no hard links between directories."""
    try:
        os.link(source_path, path)
    except OSError as error:
        if error.errno not in NO_HARD_LINK_ERRNOS:
            raise
        shutil.copyfile(source_path, path)
