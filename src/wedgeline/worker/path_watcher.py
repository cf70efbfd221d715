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
import fnmatch
import glob
import os
import re
from typing import NamedTuple

from wedgeline.errors import WedgelineError
from wedgeline.worker.file_digests import WILDCARD, ChangedCodeError
from wedgeline.worker.inotify import Inotify
from wedgeline.worker.named_files import NamedFiles

MAX_LINK_COUNT = 40  # Linux follows at most this many symbolic links in one path.
_ESCAPED_CHARACTER = re.compile(rb"\[([*?[])\]")


class _Lookup(NamedTuple):
    name: str  # The name of the file set.
    is_last: bool  # Whether the entry is the last component of the path.


class _Directory:
    """The lookups in the directory at `path`, which ends with a slash, and the events that concern them."""

    def __init__(self, path: bytes, inotify: Inotify) -> None:
        self.entry_lookups: dict[bytes, set[_Lookup]] = {}  # The keys are the names of entries.
        self.wildcard_lookups: dict[bytes, set[_Lookup]] = {}  # The keys have the syntax of `glob`.
        self.is_outdated = False
        self.watch_descriptor: int | None = None
        self._path = path
        self._missing_events_reason: str | None = None
        self._changed_names: set[str] = set()
        try:
            self.watch_descriptor = inotify.add_listener(path, self)
        except OSError as error:
            self._missing_events_reason = error.strerror
        self._version = _read_version(path)

    def record_entry(self, entry: bytes, is_directory: bool) -> None:
        lookups = list(self.entry_lookups.get(entry, ()))
        for component, wildcard_lookups in self.wildcard_lookups.items():
            lookups += wildcard_lookups if _select_matches([entry], component) else ()
        if lookups:
            self.is_outdated = True
            self._changed_names.update(name for name, is_last in lookups if not (is_last and is_directory))

    def record_missing_events(self, reason: str) -> None:
        self._missing_events_reason, self.is_outdated = reason, True

    def forget_changes(self) -> None:
        self._changed_names.clear()
        self._version = _read_version(self._path)

    def add_errors(self, errors: dict[str, WedgelineError]) -> None:
        for name in self._changed_names:
            errors[name] = ChangedCodeError(f"the {name}")
        if (reason := self._missing_events_reason) and (version := _read_version(self._path)) != self._version:
            self.is_outdated = True  # inotify may accept the watch by now.
            for name, _ in set().union(*self.entry_lookups.values(), *self.wildcard_lookups.values()):
                error = _create_unwatched_error(name, self._path, reason) if version else None
                errors.setdefault(name, error or ChangedCodeError(f"the {name}"))


class PathWatcher:
    """Watches the paths of `files` as they are now."""

    def __init__(self, inotify: Inotify, files: NamedFiles) -> None:
        self.entry_paths: dict[bytes, None] = {}  # The directory entries that are looked up, whether or not they exist.
        self.wildcards: dict[tuple[bytes, bytes], None] = {}  # The arguments of each call of `list_matches`.
        self._inotify = inotify
        self._directories: dict[bytes, _Directory] = {}
        with inotify.lock:
            inotify.deliver_events()
            for name, file_set in files.items():
                for pattern in file_set.patterns:
                    self._watch_pattern(name, b"./", pattern, 0)

    @property
    def is_outdated(self) -> bool:
        """Whether the events up to the last call of a method show that the paths need a new watcher."""
        return any(directory.is_outdated for directory in self._directories.values())

    def forget_changes(self) -> None:
        with self._inotify.lock:
            self._inotify.deliver_events()
            for directory in self._directories.values():
                directory.forget_changes()

    def list_changes(self) -> dict[str, WedgelineError]:
        """Return an error for the name of each file set whose paths have had, or may have had, a new entry."""
        errors: dict[str, WedgelineError] = {}
        with self._inotify.lock:
            self._inotify.deliver_events()
            for directory in self._directories.values():
                directory.add_errors(errors)
        return errors

    def close(self) -> None:
        with self._inotify.lock:
            for directory in self._directories.values():
                if directory.watch_descriptor is not None:
                    self._inotify.remove_listener(directory.watch_descriptor, directory)

    def _watch_pattern(self, name: str, path: bytes, pattern: bytes, link_count: int) -> None:
        """Watch the lookups of `pattern` from the directory at `path`, each before it is made."""
        path = b"/" if pattern.startswith(b"/") else path
        component, _, rest = pattern.strip(b"/").partition(b"/")
        rest = component if component == b"**" else rest.lstrip(b"/")
        if not component or link_count > MAX_LINK_COUNT or not (path in self._directories or os.path.isdir(path)):
            return
        if component in (b".", b".."):
            self._watch_pattern(name, path if component == b"." else path + b"../", rest, link_count)
            return
        if path not in self._directories:
            self._directories[path] = _Directory(path, self._inotify)
        directory, lookup = self._directories[path], _Lookup(name, not rest)
        if WILDCARD.search(component):
            directory.wildcard_lookups.setdefault(component, set()).add(lookup)
            self.wildcards[path, component] = None
            entries = list_matches(path, component)
        else:
            entries = [_ESCAPED_CHARACTER.sub(rb"\1", component)]
            directory.entry_lookups.setdefault(entries[0], set()).add(lookup)
        for entry in entries:
            self.entry_paths[path + entry] = None
            try:
                target = os.readlink(path + entry)
            except OSError:  # The entry is absent, or is no link.
                self._watch_pattern(name, path + entry + b"/", rest, link_count)
            else:
                self._watch_pattern(name, path, glob.escape(target) + b"/" + rest, link_count + 1)


def list_matches(directory: bytes, component: bytes) -> list[bytes]:
    """Return the entries of `directory` that the wildcard `component` matches, or none if it cannot be listed."""
    with contextlib.suppress(OSError):
        return _select_matches(os.listdir(directory), component)
    return []


def _select_matches(entries: list[bytes], component: bytes) -> list[bytes]:
    matches = entries if component == b"**" else fnmatch.filter(entries, component)
    includes_hidden = component.startswith(b".")
    return [entry for entry in matches if entry != b"__pycache__" and (includes_hidden or entry[:1] != b".")]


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
