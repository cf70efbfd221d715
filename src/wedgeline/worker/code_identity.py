"""The digests of the code that an attempt has used, which the registry compares with those of the run's results.

A result must never carry a digest other than that of what its processor read. A module's digest is taken from the bytes
that Python compiles. For any other file the worker cannot see the read, so it takes the digest before the attempt, and
requires the same signature afterwards. Equal contents would not do, because an edit may have been reverted. The worker
cannot see who wrote a file either, so a write by the program itself fails the attempt too.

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
from wedgeline.worker.file_digests import DigestCache, Signatures, read_signatures
from wedgeline.worker.loaded_modules import LoadedModules
from wedgeline.worker.messages import CodeDigest
from wedgeline.worker.named_files import CommandFiles, NamedFiles, list_dependencies

CACHED_RUN_COUNT = 16

_Result = TypeVar("_Result")


class ChangedCodeError(WedgelineError):
    """A file has changed while the processor could read it."""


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
        files = self._list_files(run_name)
        signatures = _read_all_signatures(files)
        for name in list_dependencies(self._settings.dependencies, run_name) if self._target else ():
            if self._first_signatures.setdefault(name, signatures[name]) != signatures[name]:
                raise StaleDependencyError(f"the {name} has changed, so the slot loads {self._target} again")
        digests = {name: CodeDigest(self._cache.compute_digest(signatures[name]), files[name]) for name in files}
        try:
            result = process()
        finally:
            modules = self._modules.collect_digests(run_name)
        new_signatures = _read_all_signatures(self._list_files(run_name))
        changed_names = [
            name for name in signatures | new_signatures if signatures.get(name) != new_signatures.get(name)
        ]
        for name, module in modules.items():
            if module.patterns and self._cache.compute_digest(read_signatures(module.patterns)) != module.digest:
                changed_names.append(name)
        if changed_names:
            raise ChangedCodeError(
                f"the {changed_names[0]} has changed during the attempt, so the result is discarded; if the processor "
                "writes it, put it below {scratch} or put {wedge} in its name, or pass --no-hash-code"
            )
        return result, {_escape_name(name): digest for name, digest in (digests | modules).items()}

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
