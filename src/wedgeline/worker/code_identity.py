"""The digests of the code that an attempt has used, which the registry compares with those of the run's results.

A result must never carry a digest other than that of what its processor read. A module's digest is taken from the bytes
that Python compiles. For any other file the worker cannot see the read, so it requires the same signature before and
after the attempt. Equal contents would not do, since an edit may have been reverted. Nor can the worker see who wrote a
file, so a write by the program itself fails the attempt too.

The exception is an argument that is neither a script, a parameter file nor an executable, because it may be a log. If
that existed before the attempt and was written during it, its digest is `WRITTEN_DIGEST`. A run pins that like any
other, so the file must be written during either all of the run's attempts or none.

Python code in the slot's own process may keep what it has read from a `--dependency`. So one such process uses only one
content of each, and is replaced when that changes.
"""

import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from wedgeline.errors import WedgelineError
from wedgeline.protocol.control import WRITTEN_DIGEST
from wedgeline.worker import messages
from wedgeline.worker.command_line import split_command
from wedgeline.worker.file_digests import ChangedCodeError, DigestCache, Signatures, read_signatures
from wedgeline.worker.loaded_modules import LoadedModules
from wedgeline.worker.messages import CodeDigest
from wedgeline.worker.named_files import CommandFiles, NamedFiles, list_dependencies

CACHED_RUN_COUNT = 16

_Result = TypeVar("_Result")


class StaleDependencyError(WedgelineError):
    """This process may have an earlier content of a dependency in memory."""


class CodeTracker:
    """Belongs to the process of one slot. Create it before the processor is imported."""

    def __init__(self, settings: messages.ProcessorSettings, scratch_directory: Path) -> None:
        self._settings = settings
        self._target = settings.transform if isinstance(settings, messages.CommandProcessor) else settings.target
        self._cache = DigestCache()
        self._get_command_files = functools.lru_cache(CACHED_RUN_COUNT)(self._create_command_files)
        self._first_signatures = {
            name: read_signatures(patterns) for name, patterns in list_dependencies(settings.dependencies, None).items()
        }
        package = self._target and self._target.partition(":")[0].partition(".")[0]
        self._modules = LoadedModules(scratch_directory, None if package == "wedgeline" else package)

    def finish_import(self) -> None:
        self._modules.collect_digests(None)

    def track_attempt(self, run_name: str, process: Callable[[], _Result]) -> tuple[_Result, dict[str, CodeDigest]]:
        """Return the result of `process`, and the digests of its code by name."""
        signatures = _read_all_signatures(self._list_files(run_name))
        for name in list_dependencies(self._settings.dependencies, run_name) if self._target else ():
            if self._first_signatures.setdefault(name, signatures[name]) != signatures[name]:
                raise StaleDependencyError(f"the {name} has changed, so the slot loads {self._target} again")
        try:
            result = process()
        finally:
            modules = self._modules.collect_digests(run_name)
        digests = self._compute_file_digests(run_name, signatures) | modules
        for name, module in modules.items():
            if module.patterns and self._cache.compute_digest(read_signatures(module.patterns)) != module.digest:
                raise ChangedCodeError(f"the {name}")
        return result, {_escape_name(name): digest for name, digest in digests.items()}

    def _compute_file_digests(self, run_name: str, old_signatures: dict[str, Signatures]) -> dict[str, CodeDigest]:
        files, command_files = self._list_files(run_name), self._get_command_files(run_name)
        signatures, digests = _read_all_signatures(files), {}
        for name in old_signatures | signatures:
            if signatures.get(name) == old_signatures.get(name):
                digests[name] = CodeDigest(self._cache.compute_digest(signatures[name]), files[name])
            elif old_signatures.get(name) and command_files and name in command_files.list_possible_outputs():
                digests[name] = CodeDigest(WRITTEN_DIGEST, files[name])
            else:
                raise ChangedCodeError(f"the {name}")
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
    return {name: read_signatures(patterns) for name, patterns in files.items()}


def _escape_name(name: str) -> str:
    return os.fsencode(name).decode(errors="backslashreplace")
