"""Removes the shared memory and semaphores that a killed program leaves in /dev/shm, as indexamajig does.

While a program runs, each new file that its process group has mapped or open is listed in the attempt's directory.
Whoever removes that directory after a failure first removes those files, except any that another process uses.
"""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

SHARED_MEMORY_DIRECTORY = "/dev/shm"
LIST_NAME = "shared-memory.json"
ATTRIBUTION_SECONDS = 2.0  # A new file that the group has not used in this time belongs to another process.


class _FileList(msgspec.Struct):
    process_group: int
    inodes: set[int]


class SharedMemoryTracker:
    """Create it before the program starts, in the program's process group."""

    def __init__(self, attempt_directory: Path) -> None:
        self._list_path = attempt_directory / LIST_NAME
        self._files = _FileList(os.getpgrp(), set())
        self._deadlines = dict.fromkeys(_list_files(), 0.0)  # The deadlines are keyed by inode.

    def record_new_files(self) -> None:
        now = time.monotonic()
        self._deadlines = {inode: self._deadlines.get(inode, now + ATTRIBUTION_SECONDS) for inode in _list_files()}
        new_inodes = {inode for inode, deadline in self._deadlines.items() if now < deadline} - self._files.inodes
        if new_inodes and (inodes := new_inodes & _find_used_inodes(lambda group: group == self._files.process_group)):
            self._files.inodes |= inodes
            temporary_path = self._list_path.with_suffix(".new")
            temporary_path.write_bytes(msgspec.json.encode(self._files))
            temporary_path.replace(self._list_path)


def remove_shared_memory(attempt_directory: Path) -> None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        files = msgspec.json.decode((attempt_directory / LIST_NAME).read_bytes(), type=_FileList)
        # Inode numbers start again after a reboot, which a scratch directory can outlast.
        if (attempt_directory / LIST_NAME).stat().st_mtime < time.time() - time.clock_gettime(time.CLOCK_BOOTTIME):
            return
        unused_inodes = files.inodes - _find_used_inodes(lambda group: group != files.process_group)
        for inode, path in _list_files().items():
            if inode in unused_inodes:
                os.unlink(path)


def _list_files() -> dict[int, str]:
    """Return the path of each regular file by its inode, which tmpfs does not reuse."""
    with contextlib.suppress(OSError), os.scandir(SHARED_MEMORY_DIRECTORY) as entries:
        return {entry.inode(): entry.path for entry in entries if entry.is_file(follow_symlinks=False)}
    return {}


def _find_used_inodes(is_selected_group: Callable[[int], bool]) -> set[int]:
    """A mapped semaphore has the name of a temporary file, so only its inode identifies it."""
    inodes: set[int] = set()
    prefix = f"{os.path.realpath(SHARED_MEMORY_DIRECTORY)}/"
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited, or is another user's.
            if is_selected_group(os.getpgid(int(process.name))):
                lines = (process / "maps").read_text(errors="replace").splitlines()
                inodes.update(int(line.split()[4]) for line in lines if f" {prefix}" in line)
                for link in (process / "fd").iterdir():
                    with contextlib.suppress(OSError):  # This descriptor has been closed. The others still count.
                        if os.path.realpath(link).startswith(prefix):
                            inodes.add(link.stat().st_ino)
    return inodes
