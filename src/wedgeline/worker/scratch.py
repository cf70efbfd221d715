"""Private scratch directories that do not outlive a killed worker for long.

Each is locked by its supervisor. An unlocked one belongs to a supervisor that is dead, and the next one removes it.
The name depends on the host, because a lock on a directory is not shared between the clients of a network file system.
It is short, because programs create Unix sockets below it, whose paths are limited to 107 bytes.
"""

import base64
import contextlib
import fcntl
import hashlib
import os
import secrets
import shutil
import socket
from collections.abc import Iterator
from pathlib import Path

from wedgeline.errors import ConfigurationError
from wedgeline.worker.shared_memory import remove_shared_memory

LINK_PARENT_DIRECTORY = Path("/tmp")


@contextlib.contextmanager
def create_scratch_directory(parent_directory: Path) -> Iterator[Path]:
    owner = f"wedgeline-{os.getuid()}@{socket.gethostname()}@"
    prefix = "wl-" + base64.b32encode(hashlib.sha256(os.fsencode(owner)).digest()[:5]).decode().lower()
    with contextlib.ExitStack() as stack:
        try:
            parent_directory.mkdir(parents=True, exist_ok=True)
            _remove_unlocked_directories(parent_directory, prefix)
            name = prefix + base64.b32encode(secrets.token_bytes(5)).decode().lower()
            # It gets its final name only when it is locked, so that no other worker takes it for a stale one.
            new_directory = parent_directory.absolute() / f".{name}"
            new_directory.mkdir(mode=0o700)
            stack.enter_context(_lock_directory(new_directory))
            directory = new_directory.rename(new_directory.with_name(name))
        except OSError as error:
            raise ConfigurationError(
                f"cannot use the scratch directory {parent_directory}: {error.strerror}; pass another with --scratch"
            ) from None
        stack.callback(_remove_directory, directory)
        yield directory


@contextlib.contextmanager
def create_short_link(target: Path) -> Iterator[Path]:
    with create_scratch_directory(LINK_PARENT_DIRECTORY) as directory:
        (link := directory / "scratch").symlink_to(target)
        yield link


def _remove_directory(directory: Path) -> None:
    for attempt_directory in directory.glob("*"):
        remove_shared_memory(attempt_directory)
    shutil.rmtree(directory, ignore_errors=True)


def _remove_unlocked_directories(parent_directory: Path, prefix: str) -> None:
    for directory in parent_directory.iterdir():
        if directory.name.startswith(prefix):
            with contextlib.suppress(OSError), _lock_directory(directory):
                _remove_directory(directory)


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)
