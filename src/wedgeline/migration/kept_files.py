"""Files that a migration keeps, because they may hold something that the new files lack.

Such a file gets the name `NAME.unconverted-INODE`, which no other code reads, and a text file beside it says why. The
text file is written first, so an interrupted migration still reports the file when it is repeated.
"""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from wedgeline.storage.files import open_descriptor, sync_directory, sync_file

KEPT_INFIX = ".unconverted-"
REASON_SUFFIX = ".txt"


def keep_file(path: Path, directory: Path, reason: str, leaves_name: bool = False) -> None:
    """Move `path` to its kept name in `directory`. With `leaves_name`, it also stays at `path` until it is replaced."""
    kept_path = directory / f"{path.name}{KEPT_INFIX}{path.lstat().st_ino}"
    reason_path = Path(f"{kept_path}{REASON_SUFFIX}")
    reason_path.write_text(f"{reason}\n")
    with open_descriptor(reason_path, os.O_RDONLY) as descriptor:
        sync_file(descriptor)
    if leaves_name:
        with contextlib.suppress(FileExistsError):
            os.link(path, kept_path, follow_symlinks=False)
    else:
        path.rename(kept_path)
    sync_directory(directory)


def describe_kept_files(directory: Path, prefixes: Iterable[str]) -> list[str]:
    """Return the reason for each kept file whose name, without a leading dot, starts with one of `prefixes`."""
    names, prefixes = set(os.listdir(directory)), tuple(prefixes)
    return [
        f"{name} {(directory / (name + REASON_SUFFIX)).read_text().strip()}"
        for name in sorted(names)
        if KEPT_INFIX in name and name + REASON_SUFFIX in names and name.removeprefix(".").startswith(prefixes)
    ]
