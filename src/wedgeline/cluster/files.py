"""File operations that the cluster tools share."""

import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from wedgeline.errors import InvalidRequestError
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file


@contextlib.contextmanager
def lock_file(path: Path) -> Iterator[None]:
    """Exclude other threads and processes that lock `path`."""
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A forked child may share the descriptor.


def find_existing_ancestor(path: Path) -> Path:
    """Return `path` if it exists, or else its nearest parent that does."""
    return next(ancestor for ancestor in (path, *path.parents) if os.path.exists(ancestor))


def sync_tree(directory: Path) -> None:
    for path in [*directory.rglob("*"), directory]:
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            os.fsync(descriptor)


def write_file(path: Path, content: str | bytes, mode: int = 0o644) -> None:
    """Replace `path` atomically and durably. The content is never readable beyond `mode`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path = path.resolve()
    if path.exists() and not path.is_file():
        raise InvalidRequestError(f"{path} exists and is not a regular file; name a file to create or replace")
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.partial")
    try:
        temporary_path.touch(0o600, exist_ok=False)
        temporary_path.write_bytes(content.encode() if isinstance(content, str) else content)
        temporary_path.chmod(mode)
        with open_descriptor(temporary_path, os.O_RDONLY) as descriptor:
            sync_file(descriptor)
        temporary_path.replace(path)
        sync_directory(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)
