"""Replaces a file that processes on several hosts may update at once, any of which may be paused or killed.

A lock would let a paused writer block all others, so writers fence each other instead. Each one:

1. creates a staging directory with a unique name in `.NAME.partial/`;
2. removes every other staging directory there;
3. reads the file, and writes its successor in its own staging directory;
4. renames the successor to the file.

No update is lost. Suppose that B renames between steps 3 and 4 of A. Then B's directory survived step 2 of A, so it was
created after A's. Step 2 of B has therefore removed A's directory, and A's rename fails. A then starts again.
"""

import contextlib
import os
import random
import secrets
import shutil
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from wedgeline.errors import StorageError
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file

# A writer is fenced after this many seconds without a write. The timeout doubles each time the caller is fenced.
IDLE_WRITER_TIMEOUT = 1.0
POLL_INTERVAL = 0.05

_Value = TypeVar("_Value")


@dataclass(frozen=True)
class Staging:
    directory: Path

    def get_temporary_path(self, path: Path) -> Path:
        return self.directory / path.name

    def publish_file(self, path: Path) -> None:
        """Sync the temporary file of `path`, and rename it to `path`."""
        with open_descriptor(self.get_temporary_path(path), os.O_RDONLY) as descriptor:
            sync_file(descriptor)
        self.get_temporary_path(path).replace(path)
        sync_directory(path.parent)

    def link_file(self, source: Path, path: Path) -> None:
        """Replace `path` with a hard link to the synced file `source`. BeeGFS links only within one directory."""
        link_path = source.with_name(f".{source.name}.{self.directory.name}")
        os.link(source, link_path)
        try:
            link_path.rename(self.get_temporary_path(path))
        finally:
            link_path.unlink(missing_ok=True)
        self.publish_file(path)

    def remove_file(self, path: Path) -> None:
        """Remove `path` if it exists. Like `publish_file`, this fails once the writer is fenced."""
        if path.exists():
            path.replace(self.directory / f"{path.name}.removed")


@contextlib.contextmanager
def name_path_in_errors(verb: str, path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, RuntimeError) as error:  # h5py reports some write errors as `RuntimeError`.
        raise StorageError(f"could not {verb} {path}: {error}") from None


def _get_staging_root(path: Path) -> Path:
    return path.with_name(f".{path.name}.partial")


def has_writer(path: Path) -> bool:
    """Return whether a writer of `path` is active or has left files behind, which `update_file` would remove."""
    return _get_staging_root(path).exists()


def update_file(path: Path, update: Callable[[Staging], _Value]) -> _Value:
    """Call `update`, which does steps 3 and 4, and again if another writer fences it. Creates no parent directory."""
    root, idle_timeout = _get_staging_root(path), IDLE_WRITER_TIMEOUT
    with name_path_in_errors("write", path):
        while True:
            staging = Staging(root / secrets.token_hex(8))
            if root.is_file():
                raise StorageError(f"could not write {path}: {root} is a file, expected a directory; remove it")
            _wait_for_writers(root, idle_timeout)
            with contextlib.suppress(FileExistsError):
                root.mkdir()
            with contextlib.suppress(FileNotFoundError):  # The writer that has just finished can remove `root`.
                staging.directory.mkdir()
            try:
                _fence_writers(staging)
                return update(staging)
            except Exception:
                if staging.directory.exists():
                    raise
            finally:
                shutil.rmtree(staging.directory, ignore_errors=True)
                with contextlib.suppress(OSError):
                    root.rmdir()
            idle_timeout *= 2
            time.sleep(random.uniform(0, POLL_INTERVAL))


def _wait_for_writers(root: Path, idle_timeout: float) -> None:
    """Return once `root` is empty or has not changed for `idle_timeout` seconds. This only saves repeated work."""
    deadline = 0.0
    previous_sizes: dict[Path, int] = {}
    while True:
        with contextlib.suppress(FileNotFoundError):
            sizes = {path: path.lstat().st_size for path in root.rglob("*")}
            if sizes != previous_sizes:
                deadline, previous_sizes = time.monotonic() + idle_timeout, sizes
            if not sizes or time.monotonic() >= deadline:
                return
        time.sleep(random.uniform(0, POLL_INTERVAL))


def _fence_writers(staging: Staging) -> None:
    staging.directory.stat()  # A writer whose own step 1 failed must fence no other.
    for directory in set(staging.directory.parent.iterdir()) - {staging.directory}:
        with contextlib.suppress(FileNotFoundError):
            # The rename is atomic. A writer could add a file during the removal.
            shutil.rmtree(directory.rename(directory.with_name(secrets.token_hex(8))), ignore_errors=True)
