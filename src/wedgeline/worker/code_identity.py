"""The digests of the code that an attempt has used, which the registry compares with those of the run's results.

A result must never carry a digest other than that of what its processor read. A module's digest is taken from the bytes
that Python compiles. For any other file the worker cannot see the read, so it requires the same signature before and
after the attempt. Equal contents would not do, since an edit may have been reverted. A file that exists only in between
has no signature, so its path is watched too. The worker cannot see who wrote a file, so a write by the program itself
fails the attempt like any other.

Python code in the slot's own process may keep what it has read from a `--dependency`. So one such process uses only one
content of each, and is replaced when that changes.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from wedgeline.errors import WedgelineError
from wedgeline.worker import messages
from wedgeline.worker.file_digests import ChangedCodeError, DigestCache, StaleCodeError
from wedgeline.worker.file_snapshots import FileObserver, FileObservers, FileSnapshot
from wedgeline.worker.loaded_modules import LoadedModules, create_change_error, escape_name
from wedgeline.worker.messages import CodeDigest

_Result = TypeVar("_Result")


class CodeTracker:
    """Belongs to the process of one slot. Create it before the processor is imported."""

    def __init__(self, settings: messages.ProcessorSettings, scratch_directory: Path) -> None:
        self._target = settings.transform if isinstance(settings, messages.CommandProcessor) else settings.target
        self._cache = DigestCache()
        self._observers = FileObservers(settings)
        self._import_observer = self._observers.create_import_observer()
        self._first_signatures = self._import_observer.start_observation().signatures.copy()
        self._changed_names: set[str] = set()  # These names have changed while this process could read their files.
        package = self._target and self._target.partition(":")[0].partition(".")[0]
        self._modules = LoadedModules(scratch_directory, None if package == "wedgeline" else package, bool(package))
        # The last successful attempt had these digests, of code in which a difference only marks the run.
        self.observed_digests: dict[str, bytes] = {}

    def finish_import(self) -> None:
        self._modules.finish_import()
        self._finish_observation(self._import_observer)
        self._import_observer.close()

    def track_attempt(self, run_name: str, process: Callable[[], _Result]) -> tuple[_Result, dict[str, CodeDigest]]:
        """Return the result of `process`, and the digests of its code by name."""
        observer = self._observers.get_observer(run_name)
        snapshot = observer.start_observation()
        for name in observer.dependencies if self._target else ():
            signatures = snapshot.signatures[name]
            if self._first_signatures.setdefault(name, signatures) != signatures or name in self._changed_names:
                raise StaleCodeError(f"the {name} has changed, so the slot loads {self._target} again")
        self._modules.remove_exited_processes()
        try:
            result = process()
        except BaseException:
            self._modules.finish_failed_attempt(run_name)
            self._finish_observation(observer)
            raise
        last_snapshot, errors = self._finish_observation(observer)
        modules = self._modules.finish_attempt(run_name, observer.command_files)
        for error in errors.values():
            raise error
        if last_snapshot is not snapshot:
            for name in snapshot.signatures | last_snapshot.signatures:
                if snapshot.signatures.get(name, {}) != last_snapshot.signatures.get(name, {}):
                    raise ChangedCodeError(f"the {name}")
        if last_snapshot.digests is None:
            last_snapshot.digests = self._compute_file_digests(last_snapshot)
        for name, path in modules.paths_to_verify.items():
            if self._cache.compute_current_digest(path) != modules.digests[name].digest:
                raise create_change_error(name)
        used_digests = self._modules.installed_code.list_digests()
        used_digests |= self._modules.input_files.finish_attempt(run_name)
        self.observed_digests = modules.observed_digests | {
            escape_name(name): digest for name, digest in used_digests.items()
        }
        return result, last_snapshot.digests | modules.digests

    def _finish_observation(self, observer: FileObserver) -> tuple[FileSnapshot, dict[str, WedgelineError]]:
        snapshot, errors = observer.finish_observation()
        self._changed_names.update(errors)
        return snapshot, errors

    def _compute_file_digests(self, snapshot: FileSnapshot) -> dict[str, CodeDigest]:
        digests = {}
        for name, file_set in snapshot.files.items():
            signatures = snapshot.signatures[name]
            digests[name] = CodeDigest(self._cache.compute_digest(file_set, signatures), file_set)
            if file_set.are_alternatives and len(file_set.patterns) > 1 and signatures:
                # Among workers with one working directory, it also matters which alternative has which content.
                exact_set = messages.FileSet(file_set.patterns, labels=file_set.labels)
                digest = self._cache.compute_digest(exact_set, signatures)
                digests[f"{name} (from the working directory {os.getcwd()})"] = CodeDigest(digest, exact_set)
        return {escape_name(name): digest for name, digest in digests.items()}
