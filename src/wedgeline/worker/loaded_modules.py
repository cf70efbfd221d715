"""The Python modules that a slot's process and its descendants have loaded from outside the installed packages.

Rules:
- A module counts for the attempt that loads it, and for every later one while the process that loaded it lives.
- A later load of a name replaces the earlier one, but a run keeps what was loaded during its own attempts.
- A module whose file is gone at the end of the attempt that loaded it was temporary, and does not count.
"""

import glob
import os
import re
import shlex
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from wedgeline.worker.file_digests import combine_digests
from wedgeline.worker.messages import CodeDigest
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

HOOK_DIRECTORY = os.path.dirname(recorder.__file__)
REPORT_NAME = "modules"
REPORT_FIELD_COUNT = 4


class _Load(NamedTuple):
    pid: int
    name: str
    path: bytes
    digest: bytes


class _ResidentModule(NamedTuple):
    pids: set[int]  # The processes that have it in memory.
    digest: CodeDigest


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
        self._resident_modules: dict[str, _ResidentModule] = {}
        self._modules_by_run: dict[str | None, dict[str, _ResidentModule]] = {}
        recorder.install_recorder(self._add_record, own_package)
        os.environ[recorder.REPORT_VARIABLE] = str(self._report_path)
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [HOOK_DIRECTORY, os.environ.get("PYTHONPATH")]))

    def collect_digests(self, run_name: str | None) -> dict[str, CodeDigest]:
        """Return the modules of the attempt that has just ended. `run_name` is None for the initial import."""
        loads_by_name = defaultdict(list)
        for load in self._take_loads():
            if os.path.exists(load.path):
                loads_by_name[load.name].append(load)
        digests = {}
        for name, loads in loads_by_name.items():
            # The first load of each path decides, so that an edit between two loads shows as a change of its file.
            file_digests = {load.path: load.digest for load in sorted(loads, key=lambda load: load.path)[::-1]}
            if pids := _select_live_pids({load.pid for load in loads}):
                module = _ResidentModule(pids, CodeDigest(combine_digests(file_digests)))
                self._resident_modules[name] = self._modules_by_run.setdefault(run_name, {})[name] = module
            else:
                digests[name] = CodeDigest(combine_digests(file_digests), tuple(map(glob.escape, file_digests)))
        modules = self._resident_modules | self._modules_by_run.get(run_name, {})
        live_pids = _select_live_pids({pid for module in modules.values() for pid in module.pids})
        return {name: module.digest for name, module in modules.items() if module.pids & live_pids} | digests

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


def _select_live_pids(pids: set[int]) -> set[int]:
    return {pid for pid in pids if os.path.exists(f"/proc/{pid}")}
