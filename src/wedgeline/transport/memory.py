"""How much memory this process may use, and large `bytes` objects that are cheap to fill."""

import ctypes
import itertools
import mmap
import os
import resource
from contextlib import suppress
from pathlib import Path

CGROUP_TABLE_PATH = Path("/proc/self/cgroup")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
CGROUP_V1_LIMIT_FILES = ("memory.limit_in_bytes", "memory.soft_limit_in_bytes")
CGROUP_V2_LIMIT_FILES = ("memory.max", "memory.high")  # Above the second, the kernel throttles every allocation.

_WRITABLE = 0x200  # PyBUF_WRITE
_create_bytes = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)
_get_bytes_address = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object)(("PyBytes_AsString", ctypes.pythonapi))
_view_memory = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)
_madvise = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)(
    ("madvise", ctypes.CDLL(None))
)


def allocate_bytes(size: int) -> tuple[bytes, memoryview]:
    """Return uninitialized `bytes` of several MiB, and the view through which the caller fills them before any use.

    They ask for huge pages: faulting a prefetched wedge in by 4 KiB costs more than receiving it.
    The view does not keep the bytes alive.
    """
    content: bytes = _create_bytes(None, size)
    address = _get_bytes_address(content)
    _madvise(address - address % mmap.PAGESIZE, size + address % mmap.PAGESIZE, mmap.MADV_HUGEPAGE)
    return content, _view_memory(address, size, _WRITABLE)


def get_physical_memory() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def read_memory_limit() -> int:
    """Return the smallest of the host's memory and the limits of this process and its cgroups, such as a job's."""
    process_limits = {resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)}
    limits = [get_physical_memory(), *(process_limits - {resource.RLIM_INFINITY})]
    for line in CGROUP_TABLE_PATH.read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        cgroup = Path(name.lstrip("/"))
        file_names = CGROUP_V1_LIMIT_FILES if controllers else CGROUP_V2_LIMIT_FILES  # Version 1 names its controllers.
        for ancestor, file_name in itertools.product((cgroup, *cgroup.parents), file_names):
            with suppress(OSError, ValueError):  # The file is absent, or holds "max", if there is no limit.
                limits.append(int((CGROUP_DIRECTORY / controllers / ancestor / file_name).read_text()))
    return min(limits)
