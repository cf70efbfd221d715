"""Accepts connections on an event loop, and passes on only those that prove the cluster secret."""

import asyncio
import contextlib
import itertools
import logging
import resource
import socket
from collections.abc import Awaitable, Callable
from typing import Any

from wedgeline.config import Credential, Role
from wedgeline.errors import ConfigurationError
from wedgeline.protocol.handshake import GREETING, PROOF_SIZE, ServerHandshake
from wedgeline.protocol.limits import MAX_CONNECTION_COUNT
from wedgeline.transport.connection import CONNECTION_ERRORS, configure_socket, describe_error

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT = 5.0
MAX_HANDSHAKE_COUNT = 2048
ACCEPT_BURST_SIZE = 64

ConnectionHandler = Callable[[socket.socket, Role], Awaitable[None]]


async def receive_exactly(tcp_socket: socket.socket, size: int) -> bytes:
    """Read `size` bytes from a non-blocking socket, and nothing beyond them."""
    data = b""
    while len(data) < size:
        chunk = await asyncio.get_running_loop().sock_recv(tcp_socket, size - len(data))
        if not chunk:
            raise ConnectionResetError("connection closed by the peer")
        data += chunk
    return data


class Listener:
    """Binds in the constructor. `handler` gets a non-blocking socket, which is closed when the handler returns."""

    def __init__(self, name: str, host: str, port: int, credential: Credential, handler: ConnectionHandler) -> None:
        if credential.role != Role.ADMIN:
            raise ConfigurationError(f"{name} needs the admin credential, but credential_file is the worker's")
        self._name = name
        self._credential = credential
        self._handler = handler
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            self._socket = socket.create_server((host, port), family=family, backlog=4096)
        except OSError as error:
            raise ConfigurationError(f"{name} cannot listen on {host}:{port}: {describe_error(error)}") from None
        self.port: int = self._socket.getsockname()[1]
        self._socket.setblocking(False)
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self._tasks: set[asyncio.Task[None]] = set()
        self._handshaking: dict[socket.socket, None] = {}  # The oldest socket is first.
        self.connection_count = 0

    async def serve_forever(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            for accepted_count in itertools.count():
                try:
                    tcp_socket, address = await self._accept_connection(accepted_count % ACCEPT_BURST_SIZE > 0)
                except OSError as error:
                    logger.warning("accept failed", extra={"error": describe_error(error)})
                    await asyncio.sleep(0.1)
                    continue
                self._evict_oldest_handshake()
                self._handshaking[tcp_socket] = None
                task = loop.create_task(self._serve_connection(tcp_socket, address[0]))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.discard)
        finally:
            self._socket.close()

    async def _accept_connection(self, may_skip_loop: bool) -> tuple[socket.socket, Any]:
        """`sock_accept` takes a turn of the loop, which on a busy server would throttle a burst of connections."""
        if may_skip_loop:
            with contextlib.suppress(BlockingIOError):
                tcp_socket, address = self._socket.accept()
                tcp_socket.setblocking(False)
                return tcp_socket, address
        await asyncio.sleep(0)
        return await asyncio.get_running_loop().sock_accept(self._socket)

    def _evict_oldest_handshake(self) -> None:
        """Make room, so that idle unauthenticated connections cannot lock out a real client."""
        if len(self._handshaking) >= MAX_HANDSHAKE_COUNT:
            oldest = next(iter(self._handshaking))
            del self._handshaking[oldest]
            with contextlib.suppress(OSError):
                oldest.shutdown(socket.SHUT_RDWR)

    async def _authenticate(self, tcp_socket: socket.socket) -> Role:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                configure_socket(tcp_socket)
                greeting = await receive_exactly(tcp_socket, GREETING.size)
                handshake = ServerHandshake(self._credential, self._name, greeting)
                await asyncio.get_running_loop().sock_sendall(tcp_socket, handshake.challenge)
                return handshake.verify_proof(await receive_exactly(tcp_socket, PROOF_SIZE))
        finally:
            self._handshaking.pop(tcp_socket, None)

    async def _serve_connection(self, tcp_socket: socket.socket, peer_host: str) -> None:
        with tcp_socket:
            try:
                role = await self._authenticate(tcp_socket)
                if self.connection_count >= MAX_CONNECTION_COUNT:
                    raise ConfigurationError(f"the limit of {MAX_CONNECTION_COUNT} connections is reached")
                self.connection_count += 1
                try:
                    await self._handler(tcp_socket, role)
                finally:
                    self.connection_count -= 1
            except CONNECTION_ERRORS as error:
                level = logging.DEBUG if isinstance(error, OSError) else logging.WARNING
                logger.log(level, "connection closed", extra={"peer": peer_host, "error": describe_error(error)})
            except Exception:
                logger.exception("connection handler failed", extra={"peer": peer_host})
