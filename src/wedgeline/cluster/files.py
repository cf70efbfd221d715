"""File operations that the cluster tools share."""

import contextlib
import fcntl
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path


def get_cache_directory() -> Path:
    directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "wedgeline"
    directory.mkdir(parents=True, exist_ok=True)
    return directory


@contextlib.contextmanager
def lock_file(path: Path) -> Iterator[None]:
    """Exclude other threads and processes that lock `path`."""
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A forked child may share the descriptor.


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(directory: Path) -> None:
    for path in [*directory.rglob("*"), directory]:
        sync_path(path)


def write_file(path: Path, content: str | bytes, mode: int = 0o644) -> None:
    """Replace `path` atomically and durably. The content is never readable beyond `mode`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.", delete=False) as file:
        file.write(content.encode() if isinstance(content, str) else content)
        file.flush()
        os.fchmod(file.fileno(), mode)
        os.fsync(file.fileno())
    os.replace(file.name, path)
    sync_path(path.parent)
