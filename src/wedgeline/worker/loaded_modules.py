"""The Python modules that a slot's process and its descendants have loaded from outside the installed packages.

Rules:
- A module counts for the attempt that loads it, and for every later one while the process that loaded it lives.
- Every load counts, even from a temporary file. Two contents of one path fail the attempt, under any names.
- A module has the same name in the slot's process and in its descendants.
- A module that one import has loaded from a directory in which another has missed it has two contents too.
- Otherwise, the absence of a module is the digest of one more file of that name, which comes last. It does not count
  if the same process has loaded that name, as after an extension of `sys.path`.
- An absence in a failed attempt does not count, because the user may then supply the missing module.
- Only a later attempt's load of a name in the same process replaces an earlier one, and a run keeps what was loaded
  during its own attempts.
- A name has no directory, so that a copy of the code elsewhere is compared with the original. Several files with one
  name are numbered in the order of their first loads.
- A module that a failed attempt has loaded may or may not be in memory, so its file must keep that content.
"""

import glob
import os
import re
import shlex
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from wedgeline.worker.file_digests import StaleCodeError
from wedgeline.worker.messages import CodeDigest, FileSet
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

HOOK_DIRECTORY = os.path.dirname(recorder.__file__)
REPORT_NAME = "modules"
REPORT_FIELD_COUNT = 4


class _Load(NamedTuple):
    pid: int
    name: str
    path: bytes  # For an absent module, this is the search that `install_recorder` describes.
    digest: bytes
    is_from_failed_attempt: bool = False


_ResidentLoads = dict[tuple[int, str], list[_Load]]  # The loads are keyed by the pid and the name.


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

    def __init__(self, scratch_directory: Path, own_package: str | None) -> None:
        self._pid = os.getpid()
        self._report_path = scratch_directory / REPORT_NAME
        self._own_loads: list[_Load] = []
        self._resident_loads: _ResidentLoads = {}
        self._loads_by_run: dict[str | None, _ResidentLoads] = {}
        recorder.install_recorder(self._add_record, own_package)
        os.environ[recorder.REPORT_VARIABLE] = str(self._report_path)
        os.environ[recorder.PACKAGE_VARIABLE] = own_package or ""
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [HOOK_DIRECTORY, os.environ.get("PYTHONPATH")]))

    def remove_exited_processes(self) -> None:
        """Call this before an attempt, because a process that exits during one may have contributed to it."""
        tables = [self._resident_loads, *self._loads_by_run.values()]
        live_pids = _select_live_pids({pid for table in tables for pid, _ in table})
        for table in tables:
            for pid, name in [key for key in table if key[0] not in live_pids]:
                del table[pid, name]

    def collect_loads(self, run_name: str | None, has_failed: bool = False) -> list[_Load]:
        """Return the loads that count for the attempt that has just ended. `run_name` is None for the first import."""
        loads = self._take_loads()
        if has_failed:
            loads = [load._replace(is_from_failed_attempt=True) for load in loads if load.digest]
        new_loads: _ResidentLoads = defaultdict(list)
        for load in loads:
            new_loads[load.pid, load.name].append(load)
        self._resident_loads.update(new_loads)
        (run_loads := self._loads_by_run.setdefault(run_name, {})).update(new_loads)
        tables = self._resident_loads | run_loads
        return [load for key, earlier_loads in tables.items() if key not in new_loads for load in earlier_loads] + loads

    def _add_record(self, name: str, path: str, digest: bytes) -> None:
        if os.getpid() == self._pid:
            self._own_loads.append(_Load(self._pid, name, os.fsencode(path), digest))
        else:  # A fork.
            recorder.append_record(str(self._report_path), name, path, digest)

    def _take_loads(self) -> list[_Load]:
        loads, self._own_loads = self._own_loads, []
        try:
            path = self._report_path.rename(self._report_path.with_suffix(".read"))  # A later record starts a new file.
        except FileNotFoundError:
            return loads
        fields = iter(path.read_bytes().split(b"\0")[:-1])
        for pid, name, module_path, digest in zip(*[fields] * REPORT_FIELD_COUNT, strict=True):
            loads.append(_Load(int(pid), os.fsdecode(name), module_path, bytes.fromhex(digest.decode())))
        return loads


def create_module_digests(loads: list[_Load], is_excluded: Callable[[bytes], bool]) -> dict[str, CodeDigest]:
    """Return the digests of `loads` by name. Raises `StaleCodeError` if one path has two contents."""
    loads_by_name: dict[str, dict[bytes, list[_Load]]] = defaultdict(lambda: defaultdict(list))
    digests_by_path: dict[bytes, set[bytes]] = defaultdict(set)
    for load in loads:
        if load.digest:
            loads_by_name[load.name][load.path].append(load)
            digests_by_path[load.path].add(load.digest)
    live_pids = _select_live_pids({load.pid for load in loads})
    digests = {}
    for name, loads_by_path in loads_by_name.items():
        for index, path in enumerate(path for path in loads_by_path if not is_excluded(path)):
            if len(digests_by_path[path]) > 1:
                raise create_change_error(name)
            is_resident = any(load.pid in live_pids and not load.is_from_failed_attempt for load in loads_by_path[path])
            files = None if is_resident or not os.path.exists(path) else FileSet((glob.escape(path),))
            digests[_number_name(name, index)] = CodeDigest(loads_by_path[path][0].digest, files)
    loaded_keys = {(load.pid, load.name) for load in loads if load.digest}
    for absence in dict.fromkeys(load for load in loads if not load.digest):
        paths = [path for path in loads_by_name.get(absence.name, ()) if not is_excluded(path)]
        if any(_was_searched(absence, path) for path in paths):
            raise StaleCodeError(
                f"the {absence.name} was created or removed between two imports, so the result is discarded and the "
                "slot restarts; if the processor generates it each time, do so before the first import"
            )
        if (absence.pid, absence.name) not in loaded_keys and (paths or absence.name not in loads_by_name):
            digests[_number_name(absence.name, len(paths))] = CodeDigest(recorder.ABSENT_DIGEST)
    return digests


def _number_name(name: str, index: int) -> str:
    return f"{name} (file {index + 1} of that name)" if index else name


def _was_searched(absence: _Load, path: bytes) -> bool:
    """Return whether the import that has recorded `absence` would have found a file at `path`."""
    suffixes, *directories = os.fsdecode(absence.path).split(recorder.SEARCH_SEPARATOR)
    module_name = absence.name.removeprefix("module ").rpartition(".")[2]
    for ending in (f"/{module_name}{stem}{suffix}" for stem in ("", "/__init__") for suffix in suffixes.split()):
        if (text := os.fsdecode(path)).endswith(ending):
            return os.path.realpath(text.removesuffix(ending) + "/") in map(os.path.realpath, directories)
    return False


def _select_live_pids(pids: set[int]) -> set[int]:
    return {pid for pid in pids if os.path.exists(f"/proc/{pid}")}
