"""Files that appear whole or not at all."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from wedgeline.errors import InvalidRequestError
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file


@contextmanager
def replace_atomically(path: Path) -> Iterator[Path]:
    """Yield a temporary path to write. On success it is synced and renamed to `path`; on failure it is removed."""
    path = path.resolve()
    if path.exists() and not path.is_file():
        raise InvalidRequestError(f"{path} exists and is not a regular file; name a file to create or replace")
    if not path.parent.is_dir():
        raise InvalidRequestError(f"directory {path.parent} does not exist; create it first")
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.partial")
    try:
        yield temporary_path
        with open_descriptor(temporary_path, os.O_RDONLY) as descriptor:
            sync_file(descriptor)
        temporary_path.replace(path)
        sync_directory(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)
