"""The supervisor's handle on one child process.

The child leads its own process group. It holds the read end of a pipe that is set to send SIGKILL to that group when
the write end closes, and only the supervisor holds the write end. The kernel therefore kills the processor and the
programs that it started when the supervisor dies, even by SIGKILL.
"""

import contextlib
import fcntl
import os
import select
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from wedgeline.config import Credential, Role
from wedgeline.errors import ConfigurationError, ProtocolError
from wedgeline.transport.connection import Connection
from wedgeline.worker import messages
from wedgeline.worker.scratch import create_scratch_directory

TRANSFER_TIMEOUT = 30.0  # For a child that stops in the middle of a message.
POLL_INTERVAL = 0.05  # How long a kill may follow the decision to abandon a wedge.
EXIT_TIMEOUT = 1.0


@dataclass(frozen=True, slots=True)
class Output:
    result: bytes
    counters: dict[str, int]


class ChildProcess:
    """Starts at construction. Only one thread at a time may use it. It is not usable after `close`."""

    def __init__(self, processor: messages.ProcessorSettings, credential: Credential, scratch_parent: Path) -> None:
        self._processor = processor
        with contextlib.ExitStack() as resources:
            scratch_directory = None
            if isinstance(processor, messages.CommandProcessor):
                scratch_directory = os.fsencode(resources.enter_context(create_scratch_directory(scratch_parent)))
            parent_socket, child_socket = socket.socketpair()
            self._connection = Connection(resources.enter_context(parent_socket))
            with child_socket:
                self._start_process(child_socket, resources)
            self._connection.set_timeouts(TRANSFER_TIMEOUT, TRANSFER_TIMEOUT)
            self.send_message(messages.Setup(processor, credential.derive(Role.WORKER), scratch_directory))
            self._resources = resources.pop_all()

    def _start_process(self, child_socket: socket.socket, resources: contextlib.ExitStack) -> None:
        read_end, write_end = os.pipe()
        resources.callback(os.close, write_end)
        try:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-u", "-m", "wedgeline.worker.child", str(child_socket.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=sys.stderr,
                pass_fds=(child_socket.fileno(), read_end),
                start_new_session=True,
            )
            resources.callback(self._process.wait)
            resources.callback(os.killpg, self._process.pid, signal.SIGKILL)  # Unreaped, so the id is not reused.
            fcntl.fcntl(read_end, fcntl.F_SETOWN, -self._process.pid)
            fcntl.fcntl(read_end, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(read_end, fcntl.F_SETFL, os.O_ASYNC)
        finally:
            os.close(read_end)

    def is_alive(self) -> bool:
        if self._process.returncode is not None:
            return False
        return os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None

    def close(self) -> None:
        """Kill the process group and remove its scratch directory. Safe to repeat."""
        self._resources.close()

    def send_message(self, message: messages.Setup | messages.Job) -> None:
        try:
            self._connection.send_message(message)
        except OSError:
            self._connection.shutdown()  # The next receive reports the failure.

    def wait_for_reply(self, is_cancelled: Callable[[], bool]) -> bool:
        """Return True when a receive will not wait for the processor. A reply that is ready wins over cancellation."""
        poller = select.poll()
        poller.register(self._connection.socket, select.POLLIN)
        while not poller.poll(POLL_INTERVAL * 1000):
            if is_cancelled():
                return bool(poller.poll(0))
        return True

    def receive_fingerprint(self) -> str:
        reply = self._receive_reply()
        if isinstance(reply, messages.Ready):
            return reply.fingerprint
        assert isinstance(reply, messages.Failed)
        if isinstance(self._processor, messages.CommandProcessor):
            raise ConfigurationError(f"cannot use --command: {reply.reason}")
        raise ConfigurationError(
            f"cannot load the processor {self._processor.target}: {reply.reason}; "
            "it must be importable from the current directory, $PYTHONPATH or this Python environment"
        )

    def receive_output(self) -> Output | messages.Failed:
        reply = self._receive_reply()
        assert not isinstance(reply, messages.Ready)
        return reply

    def _receive_reply(self) -> messages.Ready | Output | messages.Failed:
        try:
            reply = self._connection.receive_message(messages.reply_decoder)
            if isinstance(reply, messages.Completed):
                return Output(self._connection.receive_bytes(reply.result_size), reply.counters)
            return reply
        except (OSError, ProtocolError):
            return messages.Failed(self._describe_exit())

    def _describe_exit(self) -> str:
        deadline = time.monotonic() + EXIT_TIMEOUT
        while self.is_alive() and time.monotonic() < deadline:
            time.sleep(0.001)
        self.close()
        status = self._process.returncode
        if status >= 0:
            return f"the processor exited with status {status}"
        hint = ", possibly for lack of memory" if -status == signal.SIGKILL else ""
        return f"the processor was killed by signal {-status} ({signal.strsignal(-status)}){hint}"
