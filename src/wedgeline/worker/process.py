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
import sys
import threading
import time
from collections.abc import Callable

import msgspec

from wedgeline.config import Credential, Role
from wedgeline.errors import ConfigurationError, ProtocolError
from wedgeline.transport.connection import Connection
from wedgeline.worker import messages
from wedgeline.worker.child import run_child
from wedgeline.worker.scratch import create_scratch_directory
from wedgeline.worker.settings import WorkerSettings

TRANSFER_TIMEOUT = 30.0  # For a child that stops in the middle of a message.
POLL_INTERVAL = 0.05  # How long a kill may follow the decision to abandon a wedge.
EXIT_TIMEOUT = 1.0


def _fork_child(socket_descriptor: int, pipe_descriptor: int) -> int:
    if pid := os.fork():
        return pid
    try:
        os.setsid()
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, socket_descriptor, pipe_descriptor}:
            with contextlib.suppress(OSError):  # One was that of the directory listing.
                os.close(descriptor)
        os.set_inheritable(pipe_descriptor, True)
        run_child(socket_descriptor)
    finally:
        os._exit(1)


def _spawn_child(socket_descriptor: int, pipe_descriptor: int) -> int:
    new_descriptor = max(socket_descriptor, pipe_descriptor) + 1
    file_actions = [
        (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
        (os.POSIX_SPAWN_DUP2, 2, 1),
        (os.POSIX_SPAWN_DUP2, socket_descriptor, new_descriptor),
        (os.POSIX_SPAWN_DUP2, pipe_descriptor, new_descriptor + 1),
    ]
    arguments = [sys.executable, "-P", "-m", run_child.__module__, str(new_descriptor)]
    return os.posix_spawn(sys.executable, arguments, os.environ, file_actions=file_actions, setsid=True)


class ChildProcess:
    """Starts at construction. Only one thread at a time may use it. It is not usable after `close`."""

    def __init__(self, settings: WorkerSettings, credential: Credential) -> None:
        self._processor = processor = settings.processor
        self._exit_status: int | None = None
        with contextlib.ExitStack() as resources:
            scratch_directory = None
            if isinstance(processor, messages.CommandProcessor):
                scratch_directory = os.fsencode(
                    resources.enter_context(create_scratch_directory(settings.scratch_directory))
                )
            parent_socket, child_socket = socket.socketpair()
            self._connection = Connection(resources.enter_context(parent_socket))
            with child_socket:
                self._start_process(child_socket, resources)
            self._connection.set_timeouts(TRANSFER_TIMEOUT, TRANSFER_TIMEOUT)
            credential = credential.derive(Role.WORKER)
            self.send_message(
                messages.Setup(processor, credential, scratch_directory, settings.compute_prefetch_bytes())
            )
            self._resources = resources.pop_all()

    def _start_process(self, child_socket: socket.socket, resources: contextlib.ExitStack) -> None:
        read_end, write_end = os.pipe()
        resources.callback(os.close, write_end)
        try:
            # A fork saves a second round of imports, but is safe only before the supervisor has threads.
            start_process = _fork_child if threading.active_count() == 1 else _spawn_child
            self._pid = start_process(child_socket.fileno(), read_end)
            resources.callback(self._kill_process_group)
            fcntl.fcntl(read_end, fcntl.F_SETOWN, -self._pid)
            fcntl.fcntl(read_end, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(read_end, fcntl.F_SETFL, os.O_ASYNC)
        finally:
            os.close(read_end)

    def _kill_process_group(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        with contextlib.suppress(ProcessLookupError):  # The child had not created its group yet.
            os.killpg(self._pid, signal.SIGKILL)
        self._exit_status = os.waitstatus_to_exitcode(os.waitpid(self._pid, 0)[1])

    def is_alive(self) -> bool:
        """Does not reap the child, so that its pid is not reused before the group is killed."""
        return self._exit_status is None and not os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)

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
            options = "--command with --transform" if self._processor.transform else "--command"
            raise ConfigurationError(f"cannot use {options}: {reply.reason}")
        raise ConfigurationError(
            f"cannot load the processor {self._processor.target}: {reply.reason}; "
            "it must be importable from the current directory, $PYTHONPATH or this Python environment"
        )

    def receive_output(self) -> messages.Completed | messages.Failed:
        reply = self._receive_reply()
        assert not isinstance(reply, messages.Ready)
        if isinstance(reply, messages.Failed) and reply.needs_restart:
            self.close()
        return reply

    def _receive_reply(self) -> messages.Ready | messages.Completed | messages.Failed:
        try:
            reply = self._connection.receive_message(messages.reply_decoder)
            if isinstance(reply, messages.Completed):
                return msgspec.structs.replace(reply, result=self._connection.receive_bytes(reply.result_size))
            return reply
        except (OSError, ProtocolError):
            return messages.Failed(self._describe_exit())

    def _describe_exit(self) -> str:
        deadline = time.monotonic() + EXIT_TIMEOUT
        while self.is_alive() and time.monotonic() < deadline:
            time.sleep(0.001)
        self.close()
        status = self._exit_status or 0
        if status >= 0:
            return f"the processor exited with status {status}"
        hint = ", possibly for lack of memory" if -status == signal.SIGKILL else ""
        return f"the processor was killed by signal {-status} ({signal.strsignal(-status)}){hint}"
