"""A program with the default action for SIGPIPE survives a write to a connection that its peer has closed."""

import subprocess
import sys

PROGRAM = """
import os, queue, signal, socket
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.rpc import data_channel
from wedgeline.transport.connection import Connection

signal.signal(signal.SIGPIPE, signal.SIG_DFL)
ours, theirs = socket.socketpair()
data_channel.open_data_connection = lambda *_: Connection(ours)
outcomes = queue.SimpleQueue()

class Batch:
    def send_on(self, connection):
        connection.socket.shutdown(socket.SHUT_WR)
        os.sendfile(connection.socket.fileno(), os.open(os.__file__, os.O_RDONLY), 0, 100)

    on_dequeued = outcomes.put

data_channel.WriteStream(ReceiverInfo("a", "", 1, "a"), None, "registry", False, print, str).send(Batch())
print(outcomes.get(), flush=True)
os._exit(0)
"""


def test_sendfile_to_a_closed_connection_fails_the_batch_only():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "False\n"
