"""Starts the processes of a gateway, and links them to the leader."""

import asyncio
import contextlib
import logging
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from wedgeline.config import Credential, Role
from wedgeline.errors import AuthenticationError, InvalidRequestError
from wedgeline.gateway.source import parse_endpoint
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error
from wedgeline.transport.listener import Listener

logger = logging.getLogger(__name__)

RESTART_DELAY = 0.25
LINK_TIMEOUT_MS = 300_000  # The end of a link loses its reader's images, whereas an outage only delays them.


class LeaderAddress(NamedTuple):
    host: str
    port: int
    name: str = "gateway"


def parse_leader_address(option: str, text: str) -> LeaderAddress:
    with contextlib.suppress(InvalidRequestError):
        if isinstance(address := parse_endpoint(f"tcp://{text}"), tuple):
            return LeaderAddress(*address)
    raise InvalidRequestError(f"{option} is {text!r}, expected HOST:PORT")


def _configure_link(link_socket: socket.socket) -> socket.socket:
    link_socket.setblocking(True)
    link_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, LINK_TIMEOUT_MS)
    Connection(link_socket).set_timeouts(0, 0)
    return link_socket


def connect_to_leader(address: LeaderAddress, credential: Credential) -> socket.socket:
    return _configure_link(Connection.open(address, credential).socket)


def start_listener(address: LeaderAddress, credential: Credential, on_link: Callable[[socket.socket], None]) -> int:
    """Accept the processes of a gateway for as long as this process lives. Return the port, which may have been 0."""

    async def accept_link(link_socket: socket.socket, role: Role) -> None:
        if role != Role.ADMIN:
            raise AuthenticationError("the worker credential cannot join a gateway")
        on_link(_configure_link(link_socket.dup()))

    listener = Listener(address.name, address.host, address.port, credential, accept_link)
    threading.Thread(target=asyncio.run, args=[listener.serve_forever()], name="wedgeline-links", daemon=True).start()
    return listener.port


class ProcessSupervisor(threading.Thread):
    """Keeps one process of `module` running until `stop`, and ends when that process has. See `child.run_child`."""

    def __init__(
        self, module: str, argument: str, credential: Credential, open_link: Callable[[], socket.socket]
    ) -> None:
        super().__init__(name="wedgeline-supervisor", daemon=True)
        self._module, self._argument = module, argument
        self.has_lost_images = False  # The last process may have ended with unsaved images.
        self._credential, self._open_link = credential, open_link
        self._process: subprocess.Popen[bytes] | None = None
        self._is_stopping = threading.Event()

    def prevent_restart(self) -> None:
        self._is_stopping.set()

    def stop(self) -> None:
        self.prevent_restart()
        if process := self._process:
            process.terminate()

    def run(self) -> None:
        delay, logged_cause = 0.0, None
        while not self._is_stopping.wait(delay):
            delay = RESTART_DELAY
            try:
                self._run_process()
                logged_cause = None
            except CONNECTION_ERRORS as error:
                if logged_cause != (logged_cause := describe_error(error)):
                    fields = {"event": "join_failed", "endpoint": self._argument, "error": logged_cause}
                    logger.warning("cannot link a process to the leading gateway, and keeps trying", extra=fields)

    def _run_process(self) -> None:
        with self._open_link() as link_socket:
            descriptor = link_socket.fileno()
            command = [sys.executable, "-P", "-m", self._module, self._argument, str(descriptor)]
            # The process exits when its standard input ends. In its own session, it gets no SIGINT of the terminal.
            process = subprocess.Popen(command, 0, stdin=subprocess.PIPE, pass_fds=[descriptor], start_new_session=True)
        with process:
            self._process = process
            assert process.stdin is not None
            process.stdin.write(msgspec.json.encode(self._credential) + b"\n")
            if self._is_stopping.is_set():
                process.terminate()
            # SIGTERM ends a process only before it has installed its handler, and so before it holds an image.
            self.has_lost_images = process.wait() not in (0, -signal.SIGTERM) and self._is_stopping.is_set()


class ReaderSupervisor(ProcessSupervisor):
    def __init__(
        self,
        endpoint: str,
        credential: Credential,
        open_link: Callable[[], socket.socket],
        module: str = "wedgeline.gateway.reader",
    ) -> None:
        parse_endpoint(endpoint)
        super().__init__(module, endpoint, credential, open_link)
