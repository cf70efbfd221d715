"""Sends large payloads with vmsplice and splice, so that the kernel does not copy them. See journal/tcp-tuning.md.

As a program, it is a discarding receiver that forwards this way. It may reuse a buffer that the kernel still refers to.
"""

import ctypes
import fcntl
import os
import sys
import threading
from unittest import mock

import cyclopts
import numpy as np

from benchmarks.discarding_receiver import run_receiver
from wedgeline.transport.connection import Connection

COMMAND = [sys.executable, "-m", "experiments.spliced_sends"]
PIPE_SIZE = 1 << 20

_pipes = threading.local()
_vmsplice = ctypes.CDLL(None).vmsplice
_send_message = Connection.send_message


def send_spliced_message(connection, message, payloads=()):
    if len(payloads) != 1 or len(payloads[0]) < PIPE_SIZE:
        _send_message(connection, message, payloads)
        return
    if not hasattr(_pipes, "ends"):
        _pipes.ends = os.pipe()
        fcntl.fcntl(_pipes.ends[1], fcntl.F_SETPIPE_SZ, PIPE_SIZE)
    _send_message(connection, message)
    address, remaining_size = np.frombuffer(payloads[0], np.uint8).ctypes.data, len(payloads[0])
    while remaining_size:
        size = _vmsplice(_pipes.ends[1], (ctypes.c_size_t * 2)(address, remaining_size), 1, 0)
        address, remaining_size = address + size, remaining_size - size
        while size:
            size -= os.splice(_pipes.ends[0], connection.socket.fileno(), size)


def splice_sends():
    return mock.patch.object(Connection, "send_message", send_spliced_message)


if __name__ == "__main__":
    with splice_sends():
        cyclopts.run(run_receiver)
