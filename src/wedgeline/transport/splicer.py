"""Sends a payload without copying it: the socket refers to its pages, through vmsplice and splice.

That takes two system calls for each MiB, so it suits a receiver, and not a sender, whose threads would queue for the
GIL. See journal/tcp-tuning.md.
"""

import ctypes
import fcntl
import os
import socket
from collections.abc import Sequence

from wedgeline.transport.connection import Connection

PIPE_SIZE = 1 << 20

_vmsplice = ctypes.CDLL(None, use_errno=True).vmsplice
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
    read_end, write_end = os.pipe()
    try:
        try:
            fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, PIPE_SIZE)
        except OSError:  # The user's pipes are at the limit fs.pipe-user-pages-soft.
            return 0
        address, offset = ctypes.addressof(ctypes.c_char.from_buffer(payload)), 0
        while offset < len(payload):
            size = _vmsplice(write_end, (ctypes.c_size_t * 2)(address + offset, len(payload) - offset), 1, 0)
            if size <= 0:
                break
            offset += size
            while size:
                size -= os.splice(read_end, tcp_socket.fileno(), size)
        return offset
    finally:
        os.close(read_end)
        os.close(write_end)
