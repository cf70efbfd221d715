"""The state of the named files at one moment. It is computed again only if something that it depends on has changed.

A snapshot is a function of the answers to its probes: the type and identity of each path that was looked up, the
matches of each wildcard, the signature of each file, and the command's variables. Each attempt repeats the probes, so
changes by other hosts are seen as well. Only the computation is saved.

The answers that are kept with a snapshot were read before its computation began. Answers from after it could already
show a change that the snapshot lacks, which no later probe would then reveal. Which probes a snapshot needs is known
only from its computation, so it is reused only once two consecutive computations have needed the same ones.
"""

import os
import re
from dataclasses import dataclass
from typing import NamedTuple

from wedgeline.errors import WedgelineError
from wedgeline.worker import messages
from wedgeline.worker.command_line import split_command
from wedgeline.worker.file_digests import Signatures, read_file_signature, read_signatures
from wedgeline.worker.inotify import Inotify
from wedgeline.worker.named_files import CommandFiles, NamedFiles, list_dependencies
from wedgeline.worker.path_watcher import PathWatcher, list_matches

CACHED_RUN_COUNT = 16
_CURRENT_DIRECTORY_PREFIX = re.compile(rb"\A(\./+)+")


@dataclass
class FileSnapshot:
    files: NamedFiles
    signatures: dict[str, Signatures]  # The signatures are keyed like `files`.
    digests: dict[str, messages.CodeDigest] | None = None  # The first attempt that succeeds computes the digests.


class _Probes(NamedTuple):
    file_paths: tuple[bytes, ...] = ()
    other_paths: tuple[bytes, ...] = ()
    wildcards: tuple[tuple[bytes, bytes], ...] = ()


class FileObserver:
    """Observes the `dependencies` and the files that the command names, for one run."""

    def __init__(self, inotify: Inotify, command_files: CommandFiles | None, dependencies: NamedFiles) -> None:
        self.command_files = command_files
        self.dependencies = dependencies
        self._inotify = inotify
        self._watcher = PathWatcher(inotify, {})
        self._probes = _Probes()
        self._answers: list[object] | None = None
        self._snapshot = FileSnapshot({}, {})

    def start_observation(self) -> FileSnapshot:
        if not (self.command_files or self.dependencies):
            return self._snapshot
        self._watcher.forget_changes()
        return self._take_snapshot()

    def finish_observation(self) -> tuple[FileSnapshot, dict[str, WedgelineError]]:
        """Return the current snapshot, and an error for each name whose paths have had a new entry since the start."""
        if not (self.command_files or self.dependencies):
            return self._snapshot, {}
        errors = self._watcher.list_changes()
        return self._take_snapshot(), errors

    def close(self) -> None:
        self._watcher.close()

    def _take_snapshot(self) -> FileSnapshot:
        answers: list[object] = [
            self.command_files and self.command_files.resolve_environment(),
            *map(read_file_signature, self._probes.file_paths),
            *map(_read_identity, self._probes.other_paths),
            *[list_matches(*wildcard) for wildcard in self._probes.wildcards],
        ]
        if answers != self._answers or self._watcher.is_outdated:
            self._answers = None  # An error must not leave the old snapshot valid beside the new watcher.
            files = (self.command_files.list_files() if self.command_files else {}) | self.dependencies
            old_watcher, self._watcher = self._watcher, PathWatcher(self._inotify, files)
            old_watcher.close()
            self._snapshot = FileSnapshot(files, {name: read_signatures(file_set) for name, file_set in files.items()})
            probes = self._list_probes()
            self._probes, self._answers = probes, answers if probes == self._probes else None
        return self._snapshot

    def _list_probes(self) -> _Probes:
        file_paths = [path for signatures in self._snapshot.signatures.values() for _, path in signatures]
        paths = list(self._watcher.entry_paths)
        paths += [b".", *self.command_files.list_candidate_paths()] if self.command_files else []
        unique_file_paths = _deduplicate_paths(file_paths)
        other_paths = [path for path in _deduplicate_paths(paths) if path not in unique_file_paths]
        return _Probes(tuple(unique_file_paths), tuple(other_paths), tuple(self._watcher.wildcards))


class FileObservers:
    """The observers of the latest runs. All runs share one, unless `settings` have the placeholder {run}."""

    def __init__(self, settings: messages.ProcessorSettings) -> None:
        self._dependency_paths = settings.dependencies
        self._command = settings.command if isinstance(settings, messages.CommandProcessor) else ""
        self._depends_on_run = any("{run}" in text for text in (self._command, *self._dependency_paths))
        self._inotify = Inotify()
        self._observers: dict[str, FileObserver] = {}  # The observers are keyed by the run's name, oldest first.

    def create_import_observer(self) -> FileObserver:
        """Return an observer of the dependencies that a processor can read before it has a run."""
        return FileObserver(self._inotify, None, list_dependencies(self._dependency_paths, None))

    def get_observer(self, run_name: str) -> FileObserver:
        key = run_name if self._depends_on_run else ""
        if key not in self._observers:
            if len(self._observers) >= CACHED_RUN_COUNT:
                self._observers.pop(next(iter(self._observers))).close()
            command_files = CommandFiles(split_command(self._command), run_name) if self._command else None
            dependencies = list_dependencies(self._dependency_paths, run_name)
            self._observers[key] = FileObserver(self._inotify, command_files, dependencies)
        return self._observers[key]


def _deduplicate_paths(paths: list[bytes]) -> dict[bytes, None]:
    return dict.fromkeys(_CURRENT_DIRECTORY_PREFIX.sub(b"", path) or b"." for path in paths)


def _read_identity(path: bytes) -> tuple[int, int, int, bool] | None:
    """Return what decides whether `path` counts as a file or directory, but nothing that a write to it changes."""
    if not os.access(path, os.F_OK):  # Most words of a command name nothing, and an exception takes longer.
        return None
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_dev, status.st_ino, status.st_mode, os.access(path, os.R_OK)
