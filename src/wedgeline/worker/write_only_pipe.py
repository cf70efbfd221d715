"""The pipe that carries a program's result, in which no written byte can change.

A pipe cannot be truncated or overwritten, and a seek fails. But a program can open /dev/stdout again for reading, and
would then wait for ever or take bytes away from the worker. The mode 0200 makes that open fail. Two capabilities, which
root has, bypass the mode, so the program runs without them.
"""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from io import FileIO

WRITE_ONLY_MODE = 0o200
CAPABILITY_VERSION = 0x20080522  # _LINUX_CAPABILITY_VERSION_3
OVERRIDE_CAPABILITIES = 1 << 1 | 1 << 2  # CAP_DAC_OVERRIDE and CAP_DAC_READ_SEARCH
PR_SET_NO_NEW_PRIVS = 38

_libc = ctypes.CDLL(None, use_errno=True)
_CapabilityHeader = ctypes.c_uint32 * 2  # The version, and a thread id that is 0 for the caller.
_CapabilitySets = ctypes.c_uint32 * 6  # Effective, permitted and inheritable: their low words, then their high words.


@contextlib.contextmanager
def create_write_only_pipe() -> Iterator[tuple[FileIO, FileIO]]:
    """Yield the read end and the write end."""
    read_descriptor, write_descriptor = os.pipe()
    with FileIO(read_descriptor, "r") as read_end, FileIO(write_descriptor, "w") as write_end:
        os.fchmod(write_descriptor, WRITE_ONLY_MODE)
        yield read_end, write_end


def can_override_permissions() -> bool:
    return bool(_get_capabilities()[1] & OVERRIDE_CAPABILITIES)


def drop_permission_override() -> None:
    """Runs in the program's process, between fork and exec. Without `no_new_privs`, root would regain them at exec."""
    capabilities = _get_capabilities()
    for index in range(3):
        capabilities[index] &= ~OVERRIDE_CAPABILITIES
    _check_return_value(_libc.capset(_CapabilityHeader(CAPABILITY_VERSION), capabilities))
    _check_return_value(_libc.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))


def _get_capabilities() -> "ctypes.Array[ctypes.c_uint32]":
    _check_return_value(_libc.capget(_CapabilityHeader(CAPABILITY_VERSION), capabilities := _CapabilitySets()))
    return capabilities


def _check_return_value(value: int) -> None:
    if value < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
