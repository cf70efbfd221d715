"""The digests of the code that an attempt has used, which the registry compares with those of the run's results.

A result must never carry a digest other than that of what its processor read. A module's digest is taken from the bytes
that Python compiles. For any other file the worker cannot see the read, so it requires the same signature before and
after the attempt. Equal contents would not do, since an edit may have been reverted. A file that exists only in between
has no signature, so its path is watched too. The worker cannot see who wrote a file, so a write by the program itself
fails the attempt like any other.

Python code in the slot's own process may keep what it has read from a `--dependency`. So one such process uses only one
content of each, and is replaced when that changes.
"""

import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from wedgeline.errors import WedgelineError
from wedgeline.worker import messages
from wedgeline.worker.command_line import split_command
from wedgeline.worker.file_digests import ChangedCodeError, DigestCache, Signatures, StaleCodeError, read_signatures
from wedgeline.worker.loaded_modules import LoadedModules, create_change_error, create_module_digests
from wedgeline.worker.messages import CodeDigest
from wedgeline.worker.named_files import CommandFiles, NamedFiles, list_dependencies
from wedgeline.worker.path_watcher import PathWatcher

CACHED_RUN_COUNT = 16

_Result = TypeVar("_Result")


class CodeTracker:
    """Belongs to the process of one slot. Create it before the processor is imported."""

    def __init__(self, settings: messages.ProcessorSettings, scratch_directory: Path) -> None:
        self._settings = settings
        self._target = settings.transform if isinstance(settings, messages.CommandProcessor) else settings.target
        self._cache = DigestCache()
        self._get_command_files = functools.lru_cache(CACHED_RUN_COUNT)(self._create_command_files)
        self._watcher = PathWatcher()
        self._watcher.watch_files(dependencies := list_dependencies(settings.dependencies, None))
        self._first_signatures = _read_all_signatures(dependencies)
        self._changed_names: set[str] = set()  # The watcher has reported these names while the processor could read.
        package = self._target and self._target.partition(":")[0].partition(".")[0]
        self._modules = LoadedModules(scratch_directory, None if package == "wedgeline" else package)

    def finish_import(self) -> None:
        self._modules.collect_loads(None)
        self._collect_path_changes()

    def track_attempt(self, run_name: str, process: Callable[[], _Result]) -> tuple[_Result, dict[str, CodeDigest]]:
        """Return the result of `process`, and the digests of its code by name."""
        self._watcher.watch_files(files := self._list_files(run_name))
        signatures = _read_all_signatures(files)
        for name in list_dependencies(self._settings.dependencies, run_name) if self._target else ():
            first_signatures = self._first_signatures.setdefault(name, signatures[name])
            if first_signatures != signatures[name] or name in self._changed_names:
                raise StaleCodeError(f"the {name} has changed, so the slot loads {self._target} again")
        self._modules.remove_exited_processes()
        try:
            result = process()
        except BaseException:
            self._modules.collect_loads(run_name, has_failed=True)
            self._collect_path_changes()
            raise
        loads, command_files = self._modules.collect_loads(run_name), self._get_command_files(run_name)
        for error in self._collect_path_changes().values():
            raise error
        digests = self._compute_file_digests(run_name, signatures)
        modules = create_module_digests(loads, command_files.is_wedge_specific if command_files else lambda _: False)
        for name, module in modules.items():
            if module.files and self._cache.compute_digest(module.files) != module.digest:
                raise create_change_error(name)
        return result, {_escape_name(name): digest for name, digest in (digests | modules).items()}

    def _collect_path_changes(self) -> dict[str, WedgelineError]:
        errors = self._watcher.collect_changes()
        self._changed_names.update(errors)
        return errors

    def _compute_file_digests(self, run_name: str, old_signatures: dict[str, Signatures]) -> dict[str, CodeDigest]:
        files = self._list_files(run_name)
        signatures = _read_all_signatures(files)
        for name in old_signatures | signatures:
            if signatures.get(name, {}) != old_signatures.get(name, {}):
                raise ChangedCodeError(f"the {name}")
        digests = {}
        for name, file_set in files.items():
            digests[name] = CodeDigest(self._cache.compute_digest(file_set, signatures[name]), file_set)
            if file_set.are_alternatives and len(file_set.patterns) > 1 and signatures[name]:
                # Among workers with one working directory, it also matters which alternative has which content.
                exact_set = messages.FileSet(file_set.patterns, labels=file_set.labels)
                digest = self._cache.compute_digest(exact_set, signatures[name])
                digests[f"{name} (from the working directory {os.getcwd()})"] = CodeDigest(digest, exact_set)
        return digests

    def _create_command_files(self, run_name: str) -> CommandFiles | None:
        if isinstance(self._settings, messages.CommandProcessor):
            return CommandFiles(split_command(self._settings.command), run_name)
        return None

    def _list_files(self, run_name: str) -> NamedFiles:
        command_files = self._get_command_files(run_name)
        files = command_files.list_files() if command_files else {}
        return files | list_dependencies(self._settings.dependencies, run_name)


def _read_all_signatures(files: NamedFiles) -> dict[str, Signatures]:
    return {name: read_signatures(file_set) for name, file_set in files.items()}


def _escape_name(name: str) -> str:
    return os.fsencode(name).decode(errors="backslashreplace")
