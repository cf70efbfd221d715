"""The traffic of ingest without wedgeline: the same socket options, but no checksum, no disk and no registry.

A sender writes a block to the first host of a route, such as a primary, which writes it to the next, such as the
secondary. One byte returns along the same path.
"""

import contextlib
import socket
import struct
import threading
from collections import defaultdict, deque

from benchmarks.roofline import allocate_block
from wedgeline.transport.connection import configure_socket

MAX_RELAY_COUNT = 3
HEADER = struct.Struct(f"<I{MAX_RELAY_COUNT}i")  # The size of the payload; the further hosts, padded with -1.


class BlockTransport:
    def __init__(self, addresses):
        self._addresses, self._block = addresses, allocate_block()
        self._idle_sockets = defaultdict(deque)

    def send_block(self, size, host_index, *next_indexes):
        """Return when each of the hosts in turn has received `size` bytes."""
        try:
            connection = self._idle_sockets[host_index].pop()
        except IndexError:
            connection = socket.create_connection(self._addresses[host_index])
            configure_socket(connection)
        padding = [-1] * (MAX_RELAY_COUNT - len(next_indexes))
        connection.sendall(HEADER.pack(size, *next_indexes, *padding), socket.MSG_MORE)
        connection.sendall(self._block[:size])
        assert connection.recv(1) == b"\1"
        self._idle_sockets[host_index].append(connection)

    def serve_forever(self, bind_address):
        with socket.create_server(bind_address, backlog=1024) as server:
            while True:
                threading.Thread(target=self._relay_blocks, args=(server.accept()[0],), daemon=True).start()

    def _relay_blocks(self, connection):
        with connection, contextlib.suppress(ConnectionError):
            while header := connection.recv(HEADER.size, socket.MSG_WAITALL):
                size, *next_indexes = HEADER.unpack(header)
                assert connection.recv_into(self._block, size, socket.MSG_WAITALL) == size
                if next_indexes[0] >= 0:
                    self.send_block(size, *next_indexes)
                connection.sendall(b"\1")
