"""Hooks inside the processes under test. They inject the faults that would otherwise need root, and record disk writes.

The runner writes the `Conditions` of a node to a file, which each process of that node polls.
"""

import asyncio
import collections
import contextlib
import errno
import os
import random
import secrets
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.protocol.records import ROW, Series
from wedgeline.qualification import history
from wedgeline.qualification.partition_proxy import PartitionProxy

DIRECTORY_VARIABLE = "WEDGELINE_QUALIFICATION_DIRECTORY"
NODE_VARIABLE = "WEDGELINE_QUALIFICATION_NODE"
PROXY_VARIABLE = "WEDGELINE_QUALIFICATION_PROXY"
COORDINATOR_NAME = "coordinator"  # The node name of every coordinator.
CACHE_SECONDS = 0.05

# Magic, collection id, origin and record count, from docs/disk-format.md and not from the code under test.
_ENTRY_HEADER = struct.Struct("<4s20xQQ12xI8x")


class Conditions(msgspec.Struct, frozen=True):
    blocked_addresses: frozenset[tuple[str, int]] = frozenset()  # IP address and port.
    read_error_fraction: float = 0.0
    write_errno: int = 0  # ENOSPC, or EDQUOT, which does not show in the free space.


def get_hook_variables(log_directory: Path, has_proxy: bool, node_name: str = "") -> list[str]:
    """Return arguments for `env`. Without `node_name`, the process is a receiver, whose last argument is its name."""
    python_path = os.pathsep.join(filter(None, [str(Path(__file__).with_name("startup")), os.getenv("PYTHONPATH")]))
    return [
        f"PYTHONPATH={python_path}",
        f"{DIRECTORY_VARIABLE}={log_directory}",
        f"{PROXY_VARIABLE}={has_proxy:d}",
        f"{NODE_VARIABLE}={node_name}",
    ]


def _get_conditions_path(log_directory: Path, node_name: str) -> Path:
    return log_directory / f"{node_name}.conditions"


def clear_conditions(log_directory: Path, node_name: str) -> None:
    _get_conditions_path(log_directory, node_name).unlink(missing_ok=True)


@contextlib.contextmanager
def apply_conditions(log_directory: Path, node_name: str, conditions: Conditions) -> Iterator[None]:
    _get_conditions_path(log_directory, node_name).write_bytes(msgspec.json.encode(conditions))
    try:
        yield
    finally:
        clear_conditions(log_directory, node_name)


class _ConditionWatcher:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._conditions = Conditions()
        self._expiry_time = 0.0

    @property
    def conditions(self) -> Conditions:
        if time.monotonic() >= self._expiry_time:
            try:
                self._conditions = msgspec.json.decode(self._path.read_bytes(), type=Conditions)
            except (FileNotFoundError, msgspec.DecodeError):
                self._conditions = Conditions()
            # Set last, or another thread would use the previous conditions while this one reads the file.
            self._expiry_time = time.monotonic() + CACHE_SECONDS
        return self._conditions


class _DiskHooks:
    """Each method replaces the function that is its first argument."""

    def __init__(self, watcher: _ConditionWatcher, recorder: history.Recorder) -> None:
        self._watcher = watcher
        self._record = recorder.record
        # The write ids are keyed by inode.
        self._unsynced_write_ids: dict[int, list[int]] = collections.defaultdict(list)
        self._lock = threading.Lock()

    def read_buffers(self, preadv: Callable[..., int], *arguments: Any) -> int:
        if random.random() < self._watcher.conditions.read_error_fraction:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(*arguments)

    def use_space(self, function: Callable[..., Any], *arguments: Any) -> Any:
        if error_number := self._watcher.conditions.write_errno:
            raise OSError(error_number, os.strerror(error_number))
        return function(*arguments)

    def get_space(self, fstatvfs: Callable[[int], os.statvfs_result], descriptor: int) -> os.statvfs_result:
        status = fstatvfs(descriptor)
        is_full = self._watcher.conditions.write_errno == errno.ENOSPC
        return os.statvfs_result((*status[:3], 0, 0, *status[5:])) if is_full else status

    def write_buffers(
        self, pwritev: Callable[..., int], descriptor: int, buffers: Sequence[memoryview], *arguments: Any
    ) -> int:
        write_ids = []
        for buffer in buffers:
            if bytes(buffer[:4]) == b"WLen":
                _, collection_id, origin, record_count = _ENTRY_HEADER.unpack_from(buffer)
                numbers = buffer[_ENTRY_HEADER.size :][: record_count * ROW.size].cast("I")[:: ROW.size // 4].tobytes()
                write_ids.append(secrets.randbits(63))
                self._record(history.CopiesWritten(collection_id, origin, numbers, time.time(), write_ids[-1]))
        byte_count = pwritev(descriptor, buffers, *arguments)
        with self._lock:
            self._unsynced_write_ids[os.fstat(descriptor).st_ino] += write_ids
        return byte_count

    def sync_file(self, fdatasync: Callable[[int], None], descriptor: int) -> None:
        with self._lock:
            write_ids = self._unsynced_write_ids.pop(os.fstat(descriptor).st_ino, [])
        fdatasync(descriptor)
        if write_ids:
            self._record(history.CopiesSynced(write_ids, time.time()))

    def drop_records(
        self,
        drop_records: Callable[..., BitMap],
        store: object,
        series: Series,
        numbers: BitMap,
        disks: Collection[str],
    ) -> BitMap:
        start_time = time.time()  # A copy that is written during the call is a new one.
        if dropped_numbers := drop_records(store, series, numbers, disks):
            self._record(history.CopiesDropped(*series, history.pack_numbers(dropped_numbers), start_time))
        return dropped_numbers


def _record_release_changes(recorder: history.Recorder) -> None:
    from wedgeline.registry.machine import StateMachine
    from wedgeline.registry.model.frame_set import FrameSet
    from wedgeline.registry.state import State

    def get_released_frames(state: State, frame_set: FrameSet) -> BitMap:
        return state.copies.get_frame_copies(frame_set.frame_set_id).released.numbers

    def record_change(state: State, frame_set: FrameSet, released_frames: BitMap, cancelled_frames: BitMap) -> None:
        discarded_frames = released_frames & state.copies.get_frame_copies(frame_set.frame_set_id).discarded.numbers
        packed_frames = map(history.pack_numbers, (released_frames, discarded_frames, cancelled_frames))
        epoch, run_ids = state.head.position.epoch, list(frame_set.run_ids)
        recorder.record(history.ReleaseChanged(frame_set.frame_set_id, epoch, time.time(), run_ids, *packed_frames))

    def record_difference(function: Callable[..., None], state: State, frame_set: FrameSet, numbers: BitMap) -> None:
        old_frames = numbers & get_released_frames(state, frame_set)
        function(state, frame_set, numbers)
        if (new_frames := numbers & get_released_frames(state, frame_set)) != old_frames:
            record_change(state, frame_set, new_frames - old_frames, old_frames - new_frames)

    def record_takeover(finish_restore: Callable[..., None], machine: StateMachine) -> None:
        finish_restore(machine)
        for frame_set in machine.state.frame_sets.values():
            record_change(machine.state, frame_set, get_released_frames(machine.state, frame_set), BitMap())

    _wrap_function(State, "release_frames", record_difference)
    _wrap_function(State, "retain_frames", record_difference)
    _wrap_function(StateMachine, "finish_restore", record_takeover)


def _wrap_function(owner: object, name: str, hook: Callable[..., Any]) -> None:
    function = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **options: hook(function, *arguments, **options))


def install_hooks() -> None:
    log_directory = Path(os.environ[DIRECTORY_VARIABLE])
    node_name = os.environ[NODE_VARIABLE] or sys.orig_argv[-1]
    watcher = _ConditionWatcher(_get_conditions_path(log_directory, node_name))
    if int(os.environ[PROXY_VARIABLE]):
        proxy = PartitionProxy(lambda address: address in watcher.conditions.blocked_addresses)
        _wrap_function(socket.socket, "connect", proxy.connect_socket)
        _wrap_function(asyncio, "open_connection", proxy.open_stream)
    if node_name == COORDINATOR_NAME:
        _record_release_changes(history.Recorder(log_directory, node_name))
    if os.environ[NODE_VARIABLE]:
        return
    from wedgeline.storage.store import Store  # Imports NumPy, which would slow the start of every worker.

    recorder = history.Recorder(log_directory, node_name)
    recorder.record(history.ReceiverStarted(time.time()))
    hooks = _DiskHooks(watcher, recorder)
    _wrap_function(os, "preadv", hooks.read_buffers)
    _wrap_function(os, "pwritev", hooks.write_buffers)
    _wrap_function(os, "pwritev", hooks.use_space)
    _wrap_function(os, "posix_fallocate", hooks.use_space)
    _wrap_function(os, "fstatvfs", hooks.get_space)
    _wrap_function(os, "fdatasync", hooks.sync_file)
    _wrap_function(Store, "drop_records", hooks.drop_records)
