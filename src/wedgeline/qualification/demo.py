"""The scenario of `wedgeline demo`, fitted to this machine."""

import math
import os
import shutil
from pathlib import Path

from msgspec.structs import replace

from wedgeline.config import ByteCount
from wedgeline.errors import ConfigurationError
from wedgeline.qualification.scenario import Scenario, load_scenario
from wedgeline.transport.memory import read_memory_limit
from wedgeline.units import format_size

DISK_BYTES_PER_FRAME_BYTE = 2.5  # Two copies, the repair of one receiver, and preallocation.
DISK_RESERVE = 1 << 30
MIN_FRAME_COUNT = 60
FRAME_COUNT_PER_CORE = 80
BASE_MEMORY = 1800 << 20  # The servers at the smallest pool, and the clients other than the joining workers.
WORKER_MEMORY = 120 << 20
MIN_JOINING_WORKER_COUNT = 3
MIN_BUFFER_POOL = ByteCount(64 << 20)


def read_available_memory() -> int:
    """Return the smaller of the machine's available memory and the limit of this container."""
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return min(int(fields["MemAvailable"].split()[0]) << 10, read_memory_limit())


def is_in_memory(directory: Path) -> bool:
    device = directory.stat().st_dev
    mounts = [line.split() for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    types = {fields[2]: fields[fields.index("-") + 1] for fields in mounts}
    return types.get(f"{os.major(device)}:{os.minor(device)}") in ("tmpfs", "ramfs")


def get_usable_bytes(directory: Path) -> int:
    free_bytes = shutil.disk_usage(directory).free
    return min(free_bytes, (read_available_memory() - BASE_MEMORY) // 2) if is_in_memory(directory) else free_bytes


def select_directory(candidates: list[Path]) -> Path:
    """Return the first writable directory that is on a disk with room for the whole demo, or else the best one."""
    writable = [path for path in candidates if os.access(path, os.W_OK | os.X_OK) and path.is_dir()]
    if not writable:
        raise ConfigurationError(f"cannot write to {', '.join(map(str, candidates))}; pass --directory DIR")

    def rank_directory(path: Path) -> tuple[bool, int]:
        usable_bytes = get_usable_bytes(path)
        return usable_bytes > 3 * DISK_RESERVE and not is_in_memory(path), min(usable_bytes, 12 * DISK_RESERVE)

    return max(writable, key=rank_directory)


def fit_scenario(core_count: int, memory_bytes: int, disk_bytes: int) -> Scenario:
    """Scale down the frame rate, the joining workers and the pools of the demo scenario. Its times stay."""
    scenario = load_scenario("demo")
    load, (*first_groups, joining_group) = scenario.load, scenario.workers
    frame_disk_bytes = load.frame_size * DISK_BYTES_PER_FRAME_BYTE
    frame_count = min(
        load.frame_count, core_count * FRAME_COUNT_PER_CORE, int((disk_bytes - DISK_RESERVE) / frame_disk_bytes)
    )
    if frame_count < MIN_FRAME_COUNT:
        raise ConfigurationError(
            f"the demo needs {format_size(MIN_FRAME_COUNT * frame_disk_bytes + DISK_RESERVE)} of disk space and has "
            f"{format_size(max(disk_bytes, 0))}; pass --directory DIR on a larger disk"
        )
    spare_memory = memory_bytes - BASE_MEMORY
    worker_count = min(joining_group.count, 2 * core_count, spare_memory // 2 // WORKER_MEMORY)
    buffer_pool = min(scenario.cluster.buffer_pool, spare_memory // 4 // scenario.cluster.receiver_count)
    return replace(
        scenario,
        cluster=replace(scenario.cluster, buffer_pool=ByteCount(max(buffer_pool, MIN_BUFFER_POOL))),
        load=replace(
            load,
            frame_count=frame_count,
            frame_rate=frame_count / load.run_seconds,
            wedge_size=math.ceil(load.wedge_size * frame_count / load.frame_count),
        ),
        workers=[*first_groups, replace(joining_group, count=max(worker_count, MIN_JOINING_WORKER_COUNT))],
    )
