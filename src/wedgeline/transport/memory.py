"""How much memory this process may use."""

import os
from contextlib import suppress
from pathlib import Path

CGROUP_TABLE_PATH = Path("/proc/self/cgroup")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


def get_physical_memory() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def read_memory_limit() -> int:
    """Return the smallest of the host's memory and the limits of this process's cgroups, such as a Slurm job's."""
    limits = [get_physical_memory()]
    for line in CGROUP_TABLE_PATH.read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        cgroup = Path(name.lstrip("/"))
        file_name = "memory.limit_in_bytes" if controllers else "memory.max"  # Version 1 names its controllers.
        for ancestor in (cgroup, *cgroup.parents):
            with suppress(OSError, ValueError):  # The file is absent, or holds "max", if there is no limit.
                limits.append(int((CGROUP_DIRECTORY / controllers / ancestor / file_name).read_text()))
    return min(limits)
