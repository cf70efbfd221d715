"""Sends a payload without copying it: the socket refers to its pages, through vmsplice and splice.

That releases the GIL once for each MiB, so it suits a receiver, and not a sender, whose threads would queue for it.
See journal/tcp-tuning.md and journal/receiver-copy-path.md.
"""

import contextlib
import ctypes
import fcntl
import os
import socket
import struct
from collections import deque
from collections.abc import Sequence

from wedgeline.transport.connection import Connection

PIPE_SIZE = 1 << 20
MAX_IDLE_PIPE_COUNT = 4

_IOVEC = struct.Struct("PN")
_idle_pipes: deque[tuple[int, int]] = deque()  # Empty ones.
_vmsplice = ctypes.PyDLL(None).vmsplice  # Keeps the GIL: with an empty pipe, the call never blocks.
_vmsplice.argtypes = (ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_uint)
_vmsplice.restype = ctypes.c_ssize_t


def splice_message(connection: Connection, message: object, payloads: Sequence[memoryview]) -> None:
    """Send `message` and the writable `payloads`. Small payloads are copied, which costs less than a pipe."""
    if sum(map(len, payloads)) <= PIPE_SIZE * len(payloads):
        connection.send_message(message, payloads)
        return
    connection.send_message(message)
    for payload in payloads:
        if remainder := payload[splice_payload(connection.socket, payload) :]:
            connection.socket.sendall(remainder)


def splice_payload(tcp_socket: socket.socket, payload: memoryview) -> int:
    """Return how many bytes of the writable `payload` were sent: fewer than all if the kernel refuses a pipe or a call.

    Those bytes must not change until the peer has received them.
    """
    if not payload:
        return 0
    try:
        read_end, write_end = pipe = _take_pipe()
    except OSError:  # The user's pipes are at the limit fs.pipe-user-pages-soft.
        return 0
    is_reusable = False
    try:
        address, offset = ctypes.addressof(ctypes.c_char.from_buffer(payload)), 0
        while offset < len(payload):
            size = _vmsplice(write_end, _IOVEC.pack(address + offset, len(payload) - offset), 1, 0)
            if size <= 0:
                break
            offset += size
            while size:
                size -= os.splice(read_end, tcp_socket.fileno(), size)
        is_reusable = len(_idle_pipes) < MAX_IDLE_PIPE_COUNT
        return offset
    finally:
        (_idle_pipes.append if is_reusable else _close_pipe)(pipe)


def _take_pipe() -> tuple[int, int]:
    with contextlib.suppress(IndexError):
        return _idle_pipes.pop()
    pipe = os.pipe()
    try:
        fcntl.fcntl(pipe[1], fcntl.F_SETPIPE_SZ, PIPE_SIZE)
    except OSError:
        _close_pipe(pipe)
        raise
    return pipe


def _close_pipe(pipe: tuple[int, int]) -> None:
    for descriptor in pipe:
        os.close(descriptor)
