"""The lock that a migration of an archive holds.

No safety depends on it. It keeps archivers on several hosts from converting the same files, and tells a reader that an
old file is about to become readable.
"""

import contextlib
import fcntl
from collections.abc import Callable, Iterator
from pathlib import Path

LOCK_NAME = ".wedgeline-migration"


@contextlib.contextmanager
def lock_for_migration(archive_path: Path, report_wait: Callable[[], None]) -> Iterator[None]:
    """Wait for the lock, and hold it. The file stays, because a process that waits for it has it open."""
    with (archive_path / LOCK_NAME).open("ab") as file:
        if is_being_migrated(archive_path):
            report_wait()
        with contextlib.suppress(OSError):  # Some parallel file systems are mounted without locks.
            fcntl.flock(file, fcntl.LOCK_EX)
        yield


def is_being_migrated(archive_path: Path) -> bool:
    with contextlib.suppress(OSError), (archive_path / LOCK_NAME).open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
