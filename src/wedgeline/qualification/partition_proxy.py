"""Routes each outgoing TCP connection of this process through a loopback proxy that can hold its bytes.

As in a real partition, neither side gets an error or an end of stream, and the held bytes arrive afterwards.
"""

import contextlib
import signal
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

CHUNK_SIZE = 256 << 10
POLL_SECONDS = 0.05
ACCEPT_TIMEOUT = 60.0

Address = tuple[str, int]
Connect = Callable[[socket.socket, Any], None]


class PartitionProxy:
    def __init__(self, is_blocked: Callable[[Address], bool]) -> None:
        self._is_blocked = is_blocked
        self._connect: Connect = socket.socket.connect  # This keeps the original method, before it is replaced.

    def connect_socket(self, connect: Connect, client: socket.socket, address: Any) -> None:
        """Replaces `connect`, which is `socket.socket.connect`."""
        connect(client, self._open_route(address) if client.family == socket.AF_INET else address)

    def open_stream(self, open_connection: Callable[..., Any], host: str, port: int, **options: Any) -> Any:
        """Replaces `open_connection`, which is `asyncio.open_connection`. uvloop does not use `socket.socket`."""
        return open_connection(*self._open_route((socket.gethostbyname(host), port)), **options)

    def _open_route(self, address: Address) -> Address:
        """Return the address of a listener that forwards one connection to `address`."""
        listener = socket.create_server(("127.0.0.1", 0))
        proxy_address: Address = listener.getsockname()
        signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # The thread inherits the mask.
        threading.Thread(target=self._serve_connection, args=(listener, address), daemon=True).start()
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
        return proxy_address

    def _serve_connection(self, listener: socket.socket, address: Address) -> None:
        listener.settimeout(ACCEPT_TIMEOUT)
        with contextlib.suppress(OSError), listener, listener.accept()[0] as client, socket.socket() as server:
            listener.close()
            self._wait_until_unblocked(address)
            self._connect(server, address)
            reply_thread = threading.Thread(target=self._forward_bytes, args=(server, client, address), daemon=True)
            reply_thread.start()
            self._forward_bytes(client, server, address)
            reply_thread.join()

    def _forward_bytes(self, source: socket.socket, destination: socket.socket, address: Address) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(CHUNK_SIZE):
                self._wait_until_unblocked(address)
                destination.sendall(data, socket.MSG_NOSIGNAL)
        self._wait_until_unblocked(address)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _wait_until_unblocked(self, address: Address) -> None:
        while self._is_blocked(address):
            time.sleep(POLL_SECONDS)
