"""The other ways to use vmsplice: in the sender too, or not at all. See journal/tcp-tuning.md.

As a program, this is a discarding receiver that copies what it forwards.
"""

import ctypes
import sys
from unittest import mock

import cyclopts
import numpy as np

from benchmarks.discarding_receiver import run_receiver
from wedgeline.transport import splicer
from wedgeline.transport.connection import Connection

COPYING_COMMAND = [sys.executable, "-m", "experiments.spliced_sends"]


def splice_sends():
    send_message = Connection.send_message

    def send_spliced_message(connection, message, payloads=()):
        send_message(connection, message)
        for payload in payloads:
            address = np.frombuffer(payload, np.uint8).ctypes.data  # `splice_payload` needs a writable view.
            view = memoryview((ctypes.c_char * len(payload)).from_address(address)).cast("B")
            connection.socket.sendall(view[splicer.splice_payload(connection.socket, view) :])

    return mock.patch.object(Connection, "send_message", send_spliced_message)


if __name__ == "__main__":
    splicer.splice_payload = lambda *_: 0
    cyclopts.run(run_receiver)
