"""Reports that a named file came to exist, or that its path led elsewhere, even if that was undone afterwards.

Signatures cannot show this, because they are read only before and after an attempt.

Rules:
- A path can only come to lead to another file through a new directory entry for one of its components, or for a
  component of a symbolic link's target. So each directory in which one of those is looked up is watched with inotify.
- A new directory counts only if the path continues below it. It was not watched, so it may have held the file.
- If events are missing, only an unchanged ctime proves that a directory has had no new entry.
- inotify does not report what another host does on a network file system.
"""

import contextlib
import ctypes
import fnmatch
import glob
import os
import re
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from wedgeline.errors import WedgelineError
from wedgeline.worker.file_digests import WILDCARD, ChangedCodeError
from wedgeline.worker.named_files import NamedFiles

MAX_LINK_COUNT = 40  # Linux follows at most this many symbolic links in one path.
_IN_MOVED_TO, _IN_CREATE, _IN_Q_OVERFLOW, _IN_ISDIR = 0x80, 0x100, 0x4000, 0x40000000
_EVENT_HEADER = struct.Struct("iIII")  # The watch descriptor, the mask, a cookie and the size of the name.
_READ_SIZE = 65536
_ESCAPED_CHARACTER = re.compile(rb"\[([*?[])\]")
_libc = ctypes.CDLL(None, use_errno=True)


class _Lookup(NamedTuple):
    name: str  # The name of the file set.
    component: bytes  # The component has the syntax of `glob`.
    is_last: bool

    def is_match(self, entry: bytes) -> bool:
        is_hidden = entry == b"__pycache__" or (entry.startswith(b".") and not self.component.startswith(b"."))
        return not (is_hidden and WILDCARD.search(self.component)) and fnmatch.fnmatchcase(entry, self.component)


@dataclass
class _Directory:
    watch_descriptor: int  # The descriptor is negative if inotify has refused the watch.
    missing_events_reason: str | None
    version: tuple[int, int] | None
    lookups: set[_Lookup] = field(default_factory=set)


class PathWatcher:
    """Watches the paths of the last call of `watch_files`. Without any path, it takes no inotify instance."""

    def __init__(self) -> None:
        self._descriptor = -1
        self._directories: dict[bytes, _Directory] = {}

    def watch_files(self, files: NamedFiles) -> None:
        self._read_events()
        old_directories, self._directories = self._directories, {}
        for name, file_set in files.items():
            for pattern in file_set.patterns:
                self._watch_pattern(name, b"./", pattern, 0)
        descriptors = {directory.watch_descriptor for directory in self._directories.values()}
        for descriptor in {directory.watch_descriptor for directory in old_directories.values()} - descriptors:
            _libc.inotify_rm_watch(self._descriptor, descriptor)

    def collect_changes(self) -> dict[str, WedgelineError]:
        """Return an error for the name of each file set whose paths have, or may have, had a new entry."""
        events = self._read_events()
        errors: dict[str, WedgelineError] = {}
        has_overflowed = any(mask & _IN_Q_OVERFLOW for mask, _ in events.get(-1, ()))
        for path, directory in self._directories.items():
            reason = "its queue has overflowed" if has_overflowed else directory.missing_events_reason
            if reason and _read_version(path) != directory.version:
                errors |= {
                    lookup.name: _create_unwatched_error(lookup.name, path, reason) for lookup in directory.lookups
                }
            for mask, entry in events.get(directory.watch_descriptor, ()):
                for lookup in directory.lookups:
                    if entry and not (lookup.is_last and mask & _IN_ISDIR) and lookup.is_match(entry):
                        errors[lookup.name] = ChangedCodeError(f"the {lookup.name}")
        return errors

    def _watch_pattern(self, name: str, directory: bytes, pattern: bytes, link_count: int) -> None:
        """Watch the lookups of `pattern` from `directory`, which ends with a slash, each before it is made."""
        if pattern.startswith(b"/"):
            directory = b"/"
        component, _, rest = pattern.strip(b"/").partition(b"/")
        if not component or link_count > MAX_LINK_COUNT or not os.path.isdir(directory):
            return
        if component in (b".", b".."):
            self._watch_pattern(name, directory + component + b"/", rest.lstrip(b"/"), link_count)
            return
        rest = component if component == b"**" else rest.lstrip(b"/")
        self._add_lookup(directory, lookup := _Lookup(name, component, not rest))
        for entry in _iter_entries(directory, lookup):
            try:
                target = os.readlink(directory + entry)
            except OSError:  # The entry is absent, or is no link.
                self._watch_pattern(name, directory + entry + b"/", rest, link_count)
            else:
                self._watch_pattern(name, directory, glob.escape(target) + b"/" + rest, link_count + 1)

    def _add_lookup(self, path: bytes, lookup: _Lookup) -> None:
        if path not in self._directories:
            if self._descriptor < 0:
                self._descriptor = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
            descriptor = self._descriptor
            if descriptor >= 0:
                descriptor = _libc.inotify_add_watch(descriptor, path, _IN_CREATE | _IN_MOVED_TO)
            reason = os.strerror(ctypes.get_errno()) if descriptor < 0 else None
            self._directories[path] = _Directory(descriptor, reason, _read_version(path))
        self._directories[path].lookups.add(lookup)

    def _read_events(self) -> dict[int, list[tuple[int, bytes]]]:
        """Return the mask and the entry of each new event by its watch descriptor, which is -1 for an overflow."""
        events: dict[int, list[tuple[int, bytes]]] = {}
        with contextlib.suppress(BlockingIOError):
            while self._descriptor >= 0:
                buffer, offset = os.read(self._descriptor, _READ_SIZE), 0
                while offset < len(buffer):
                    descriptor, mask, _, size = _EVENT_HEADER.unpack_from(buffer, offset)
                    offset += _EVENT_HEADER.size + size
                    events.setdefault(descriptor, []).append((mask, buffer[offset - size : offset].rstrip(b"\0")))
        return events


def _iter_entries(directory: bytes, lookup: _Lookup) -> Iterator[bytes]:
    if not WILDCARD.search(lookup.component):
        yield _ESCAPED_CHARACTER.sub(rb"\1", lookup.component)
        return
    with contextlib.suppress(OSError):  # Like `glob`, find nothing in a directory that cannot be listed.
        yield from filter(lookup.is_match, os.listdir(directory))


def _read_version(directory: bytes) -> tuple[int, int] | None:
    try:
        status = os.stat(directory)
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns


def _create_unwatched_error(name: str, directory: bytes, reason: str) -> WedgelineError:
    return WedgelineError(
        f"the {name} may have changed during the attempt, so the result is discarded: the entries of "
        f"{os.fsdecode(os.path.abspath(directory))} have changed, and inotify cannot report which ({reason}); "
        "write outputs to another directory, raise the limits in /proc/sys/fs/inotify, or pass --no-hash-code"
    )
