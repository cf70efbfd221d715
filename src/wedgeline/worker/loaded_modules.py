"""The Python modules that a slot's process and its descendants have loaded from outside the installed packages.

Rules:
- A module counts for the attempt that loads it, and for every later one while the process that loaded it lives.
- Every load counts, even from a temporary file. Two contents of one path fail the attempt, under any names.
- A module has the same name in the slot's process and in its descendants.
- A module that one import has loaded from a directory in which another has missed it has two contents too.
- Otherwise, the absence of a module is the digest of one more file of that name, which comes last. It does not count
  if the same process has loaded that name, as after an extension of `sys.path`.
- An absence in a failed attempt has no digest, because the user may then supply the missing module. But a module in
  memory may depend on it, so its process gives no result unless an attempt that succeeds records that absence too.
- Only a later attempt's load of a name in the same process replaces an earlier one, and a run keeps what was loaded
  during its own attempts.
- A name has no directory, so that a copy of the code elsewhere is compared with the original. Several files with one
  name are numbered in the order of their first loads.
- A program may choose between directories that have modules of one name, and the worker cannot tell two steps from two
  versions. So what a subprocess loads or misses outside the worker's own search path has its directory in its name.
  Its digest without that directory is only *observed*: a difference marks the run, and refuses no result.
- A module that a failed attempt has loaded may or may not be in memory, so its file must keep that content.
"""

import functools
import glob
import os
import re
import shlex
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from wedgeline.worker.file_digests import StaleCodeError
from wedgeline.worker.input_files import InputFiles
from wedgeline.worker.installed_code import InstalledCode, Use
from wedgeline.worker.messages import CodeDigest, FileSet
from wedgeline.worker.named_files import CommandFiles
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

HOOK_DIRECTORY = os.path.dirname(recorder.__file__)
REPORT_NAME = "modules"
REPORT_FIELD_COUNT = 4
CACHED_RUN_COUNT = 16
CACHED_MODULE_COUNT = 8192


class _Load(NamedTuple):
    pid: int
    name: str
    path: bytes  # For an absent module, this is the search that `install_recorder` describes.
    digest: bytes
    is_from_failed_attempt: bool = False


_ResidentLoads = dict[tuple[int, str], list[_Load]]  # The loads are keyed by the pid and the name.


class ModuleDigests(NamedTuple):
    digests: dict[str, CodeDigest]  # The digests are keyed by their escaped names.
    paths_to_verify: dict[str, bytes]  # The files of these names are not in memory, so they must keep their content.
    observed_digests: dict[str, bytes]


def escape_name(name: str) -> str:
    """Return `name` as valid Unicode, which the name of a file need not be."""
    return name if name.isascii() else os.fsencode(name).decode(errors="backslashreplace")


def create_change_error(name: str) -> StaleCodeError:
    return StaleCodeError(
        f"the {name} has changed since it was loaded, so the result is discarded and the slot restarts; if the "
        "processor generates it, name it in --command with {wedge} in its path, or pass --no-hash-code"
    )


def keep_hook_on_python_path(command: str) -> str:
    """Return `command` with the hook's directory first in each value that it gives to PYTHONPATH."""
    if shlex.quote(HOOK_DIRECTORY) != HOOK_DIRECTORY:
        return command  # The right quoting would depend on how many shells read the text.
    return re.sub(r"\bPYTHONPATH=(?=[^\s;])", f"PYTHONPATH={HOOK_DIRECTORY}:", command)


class LoadedModules:
    """Changes the import system and the environment of this process, so create only one, before the first import."""

    def __init__(self, scratch_directory: Path, own_package: str | None, runs_user_code: bool = True) -> None:
        self.installed_code = InstalledCode()
        self.input_files = InputFiles()
        self._pid = os.getpid()
        self._working_directory = os.getcwd()
        self._scratch_prefixes = f"{scratch_directory}/", f"{scratch_directory.resolve()}/"
        self._search_path = {*map(os.path.abspath, ["", *os.environ.get("PYTHONPATH", "").split(os.pathsep)])}
        self._report_path = str(scratch_directory / REPORT_NAME)
        self._own_loads: list[_Load] = []
        self._resident_loads: _ResidentLoads = {}
        self._loads_by_run: dict[str | None, _ResidentLoads] = {}
        self._other_pids: set[int] = set()  # The other processes that have an entry in those tables.
        # The digests of a run's last attempt, with the loads that it added. Any change of the tables clears this.
        self._cache: dict[str, tuple[list[_Load], ModuleDigests]] = {}
        recorder.install_recorder(self._add_record, self._report_path, own_package, records_packages=runs_user_code)
        os.environ[recorder.REPORT_VARIABLE] = self._report_path
        os.environ[recorder.PACKAGE_VARIABLE] = own_package or ""
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [HOOK_DIRECTORY, os.environ.get("PYTHONPATH")]))

    def remove_exited_processes(self) -> None:
        """Call this before an attempt, because a process that exits during one may have contributed to it."""
        self.installed_code.start_attempt()
        self.input_files.start_attempt()
        if self._other_pids and (exited_pids := self._other_pids - _select_live_pids(self._other_pids)):
            self._other_pids -= exited_pids
            self._cache.clear()
            for table in (self._resident_loads, *self._loads_by_run.values()):
                for key in [key for key in table if key[0] in exited_pids]:
                    del table[key]

    def finish_import(self) -> None:
        self._add_loads(None, self._take_loads())
        self.input_files.finish_import()

    def finish_failed_attempt(self, run_name: str) -> None:
        loads = [
            load for load in self._take_loads() if load.digest or (load.pid, load.name) not in self._resident_loads
        ]
        self._add_loads(run_name, [load._replace(is_from_failed_attempt=True) for load in loads])

    def finish_attempt(self, run_name: str, command_files: CommandFiles | None) -> ModuleDigests:
        """Return the digests of the loads that count for the attempt. Raises `StaleCodeError` if they conflict."""
        loads = self._take_loads(command_files)
        if (cached := self._cache.get(run_name)) and cached[0] == loads:
            return cached[1]
        live_pids = _select_live_pids({self._pid, *self._other_pids, *(load.pid for load in loads)})
        new_keys = {(load.pid, load.name) for load in loads}
        tables = self._resident_loads | self._loads_by_run.get(run_name, {})
        all_loads = [load for key, old_loads in tables.items() if key not in new_keys for load in old_loads] + loads
        self._add_loads(run_name, [load for load in loads if load.pid in live_pids])
        digests = self._create_digests(all_loads, live_pids, command_files)
        if len(self._cache) >= CACHED_RUN_COUNT:
            self._cache.clear()
        self._cache[run_name] = loads, digests
        return digests

    def _create_digests(
        self, loads: list[_Load], live_pids: set[int], command_files: CommandFiles | None
    ) -> ModuleDigests:
        plain = _create_module_digests(loads, live_pids, command_files, lambda load: load.name)
        own_names = {load.name for load in loads if load.pid == self._pid}
        directories = {load: self._find_chosen_directory(load) for load in loads if load.name not in own_names}
        if not any(directories.values()):
            return plain

        def get_name(load: _Load) -> str:
            return f"{load.name} (in {directory})" if (directory := directories.get(load)) else load.name

        located = _create_module_digests(loads, live_pids, command_files, get_name)
        for name, code in plain.digests.items():
            if located.digests.get(name) != code:
                located.observed_digests[name] = code.digest
        return located

    def _find_chosen_directory(self, load: _Load) -> str | None:
        """Return the directory of `load`'s top-level module, unless that is temporary or on the worker's search path.

        It is relative if it lies in the working directory. An absence counts for the first directory of its search.
        """
        path, is_module = os.fsdecode(load.path), load.name.startswith("module ")
        depth = load.name.count(".") if is_module else 0
        if not load.digest:
            directory = [*path.split(recorder.SEARCH_SEPARATOR), self._working_directory][1]
        else:
            directory = os.path.dirname(path)
            depth += is_module and os.path.basename(path).startswith("__init__.")
        directory = os.path.normpath(directory + "/.." * depth)
        is_temporary = f"{directory}/".startswith(self._scratch_prefixes) or not os.path.isdir(directory)
        if is_temporary or directory in self._search_path or recorder.is_installed(f"{directory}/"):
            return None
        return directory.removeprefix(f"{self._working_directory}/")

    def _add_loads(self, run_name: str | None, loads: list[_Load]) -> None:
        if not loads:
            return
        new_loads: _ResidentLoads = defaultdict(list)
        for load in loads:
            new_loads[load.pid, load.name].append(load)
        self._resident_loads.update(new_loads)
        self._loads_by_run.setdefault(run_name, {}).update(new_loads)
        self._other_pids |= {pid for pid, _ in new_loads} - {self._pid}
        self._cache.clear()

    def _add_record(self, name: str, path: str, digest: bytes) -> None:
        if os.getpid() == self._pid:
            self._own_loads.append(_Load(self._pid, name, os.fsencode(path), digest))
        else:  # A fork.
            recorder.append_record(self._report_path, name, path, digest)

    def _take_loads(self, command_files: CommandFiles | None = None) -> list[_Load]:
        """Return the new loads, and pass the other new records to `installed_code` and `input_files`."""
        if not (records := self._take_records()):
            return records
        for prefixes, add_uses in (
            (recorder.USE_PREFIXES, self.installed_code.add_uses),
            (recorder.FILE_USE_NAMES, self.input_files.add_uses),
        ):
            uses = dict.fromkeys(record for record in records if record.name.startswith(prefixes))
            add_uses((Use(use.pid, use.name, os.fsdecode(use.path), use.digest) for use in uses), command_files)
            records = [record for record in records if record not in uses]
        return records

    def _take_records(self) -> list[_Load]:
        loads, self._own_loads = self._own_loads, []
        if not os.access(self._report_path, os.F_OK):  # An exception would take longer.
            return loads
        os.rename(self._report_path, path := self._report_path + ".read")  # A later record starts a new file.
        with open(path, "rb", buffering=0) as report:
            fields = iter(report.read().split(b"\0")[:-1])
        os.unlink(path)  # ext4 would write the next report to the disk if it replaced this one.
        for pid, name, module_path, digest in zip(*[fields] * REPORT_FIELD_COUNT, strict=True):
            loads.append(_Load(int(pid), os.fsdecode(name), module_path, bytes.fromhex(digest.decode())))
        return loads


def _create_module_digests(
    loads: list[_Load], live_pids: set[int], command_files: CommandFiles | None, get_name: Callable[[_Load], str]
) -> ModuleDigests:
    paths_by_name: dict[str, dict[bytes, None]] = {}
    digests_by_path: dict[bytes, bytes] = {}
    resident_keys = set()
    for load in loads:
        (pid, _, path, digest, is_from_failed_attempt), name = load, get_name(load)
        if not digest:
            continue
        paths = paths_by_name.setdefault(name, {})
        if command_files and command_files.is_wedge_specific(path):
            continue
        if digests_by_path.setdefault(path, digest) != digest:
            raise create_change_error(next(load.name for load in loads if load.path == path))
        paths[path] = None
        if pid in live_pids and not is_from_failed_attempt:
            resident_keys.add((name, path))
    result = ModuleDigests({}, {}, {})
    for name, paths in paths_by_name.items():
        for index, path in enumerate(paths):
            numbered_name = _number_name(name, index)
            if (name, path) in resident_keys or not os.access(path, os.F_OK):
                result.digests[numbered_name] = CodeDigest(digests_by_path[path])
            else:
                result.digests[numbered_name] = _create_file_digest(path, digests_by_path[path])
                result.paths_to_verify[numbered_name] = path
    if absences := dict.fromkeys(load for load in loads if not load.digest):
        loaded_keys = {(load.pid, load.name) for load in loads if load.digest}
        for absence in absences:
            paths = paths_by_name.get(name := get_name(absence), {})
            is_replaced = (absence.pid, absence.name) in loaded_keys
            _verify_absence(absence, paths, is_replaced)
            if not is_replaced and (paths or name not in paths_by_name):
                result.digests[_number_name(name, len(paths))] = CodeDigest(recorder.ABSENT_DIGEST)
    return result


@functools.lru_cache(CACHED_MODULE_COUNT)
def _create_file_digest(path: bytes, digest: bytes) -> CodeDigest:
    return CodeDigest(digest, FileSet((glob.escape(path),)))


def _verify_absence(absence: _Load, loaded_paths: dict[bytes, None], is_replaced: bool) -> None:
    if any(_was_searched(absence, path) for path in loaded_paths):
        raise StaleCodeError(
            f"the {absence.name} was created or removed between two imports, so the result is discarded and the "
            "slot restarts; if the processor generates it each time, do so before the first import"
        )
    if absence.is_from_failed_attempt and not is_replaced:
        raise StaleCodeError(
            f"an earlier attempt, which failed, found no {absence.name}, and the code in memory may depend on that; "
            "so the result is discarded and the slot restarts"
        )


def _number_name(name: str, index: int) -> str:
    return escape_name(f"{name} (file {index + 1} of that name)" if index else name)


def _was_searched(absence: _Load, path: bytes) -> bool:
    """Return whether the import that has recorded `absence` would have found a file at `path`."""
    suffixes, *directories = os.fsdecode(absence.path).split(recorder.SEARCH_SEPARATOR)
    module_name = absence.name.removeprefix("module ").rpartition(".")[2]
    for ending in (f"/{module_name}{stem}{suffix}" for stem in ("", "/__init__") for suffix in suffixes.split()):
        if (text := os.fsdecode(path)).endswith(ending):
            return os.path.realpath(text.removesuffix(ending) + "/") in map(os.path.realpath, directories)
    return False


def _select_live_pids(pids: set[int]) -> set[int]:
    return {pid for pid in pids if os.access(f"/proc/{pid}", os.F_OK)}
