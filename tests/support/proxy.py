"""A TCP proxy on loopback that can change the bytes of either direction, or hold them as a silent partition does."""

import contextlib
import socket
import threading


class PartitionProxy:
    def __init__(self, target_port, transform=bytes):
        self._transform = transform
        self.passes_requests, self.passes_replies = threading.Event(), threading.Event()
        self.heal_partition()
        self._target_port = target_port
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.port = self._sockets[0].getsockname()[1]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def heal_partition(self):
        self.passes_requests.set()
        self.passes_replies.set()

    def end_connections(self):
        """New connections are still accepted. The target's side of each connection ends first."""
        for tcp_socket in reversed(self._sockets[1:]):
            with contextlib.suppress(OSError), tcp_socket:
                tcp_socket.shutdown(socket.SHUT_RDWR)

    def close(self):
        """Close every connection, and refuse new ones."""
        with contextlib.suppress(OSError), self._sockets[0] as listener:
            listener.shutdown(socket.SHUT_RDWR)
        self.end_connections()
        self.heal_partition()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self._sockets[0].accept()[0]
                server = socket.create_connection(("127.0.0.1", self._target_port))
                self._sockets += [client, server]
                for arguments in ((client, server, self.passes_requests), (server, client, self.passes_replies)):
                    threading.Thread(target=copy_bytes, args=(*arguments, self._transform), daemon=True).start()


def copy_bytes(source, destination, is_passing, transform):
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and is_passing.wait():
            destination.sendall(transform(data))
        is_passing.wait()
        destination.shutdown(socket.SHUT_RDWR)
