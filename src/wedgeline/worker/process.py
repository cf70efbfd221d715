"""The supervisor's handle on one child process.

The child leads its own session and process group. The supervisor holds both ends of a pipe, each set to send SIGKILL to
that group when the other closes. The kernel therefore kills the processor and the programs that it started when the
supervisor dies, even by SIGKILL, and even if the child has died first.

`kill` waits for nothing. `close` waits for the exit and removes files, which a hung disk blocks without limit, so the
caller must first end its attempt.
"""

import contextlib
import fcntl
import functools
import math
import os
import resource
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable

import msgspec

from wedgeline.config import Credential, Role
from wedgeline.errors import ConfigurationError, ProtocolError
from wedgeline.observability import forward_output
from wedgeline.thread_limit import explain_failed_fork
from wedgeline.transport.connection import Connection
from wedgeline.worker import messages
from wedgeline.worker.child import describe_interruption, run_child
from wedgeline.worker.process_tree import kill_process_tree
from wedgeline.worker.scratch import create_scratch_directory
from wedgeline.worker.settings import WorkerSettings
from wedgeline.worker.signal_tracer import SlotTracer, can_call_ptrace

TRANSFER_TIMEOUT = 30.0  # This timeout ends the wait for a child that stops in the middle of a message.
POLL_INTERVAL = 0.05  # A kill follows the decision to abandon a wedge by at most this long.
EXIT_TIMEOUT = 1.0


_INHERITED_DESCRIPTOR_LIMITS = resource.getrlimit(resource.RLIMIT_NOFILE)
_can_call_ptrace = functools.cache(explain_failed_fork()(can_call_ptrace))


def _fork_child(socket_descriptor: int, output_descriptor: int) -> int:
    if pid := os.fork():
        return pid
    try:
        os.setsid()
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(output_descriptor, 1)
        os.dup2(output_descriptor, 2)
        for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, socket_descriptor}:
            with contextlib.suppress(OSError):  # One was that of the directory listing.
                os.close(descriptor)
        resource.setrlimit(resource.RLIMIT_NOFILE, _INHERITED_DESCRIPTOR_LIMITS)
        run_child(socket_descriptor)
    finally:
        os._exit(1)


def _spawn_child(socket_descriptor: int, output_descriptor: int) -> int:
    new_descriptor = 4 if socket_descriptor == 3 else 3
    file_actions = [
        (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
        (os.POSIX_SPAWN_DUP2, output_descriptor, 1),
        (os.POSIX_SPAWN_DUP2, output_descriptor, 2),
        (os.POSIX_SPAWN_DUP2, socket_descriptor, new_descriptor),
    ]
    arguments = [sys.executable, "-P", "-m", run_child.__module__, str(new_descriptor)]
    pid = os.posix_spawn(sys.executable, arguments, os.environ, file_actions=file_actions, setsid=True)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, _INHERITED_DESCRIPTOR_LIMITS)
    return pid


def _runs_user_code(processor: messages.ProcessorSettings) -> bool:
    """Return whether the child itself runs code of the user."""
    if isinstance(processor, messages.CommandProcessor):
        return processor.transform is not None
    return processor.fingerprint is None


class ChildProcess:
    """Starts at construction. Only one thread at a time may use it. It is not usable after `kill` or `close`."""

    def __init__(self, settings: WorkerSettings, credential: Credential) -> None:
        self._processor = processor = settings.processor
        self._is_killed = False
        self._needs_tracer = _runs_user_code(processor) and processor.traces_signals and _can_call_ptrace()
        self._tracer: SlotTracer | None = None
        self._code_digests: dict[str, messages.CodeDigest] | None = None  # The latest result had these digests.
        resource.setrlimit(resource.RLIMIT_NOFILE, (_INHERITED_DESCRIPTOR_LIMITS[1],) * 2)  # Five for each slot.
        with contextlib.ExitStack() as resources:
            scratch_directory = None
            is_command = isinstance(processor, messages.CommandProcessor)
            hashes_code = settings.hashes_code and (is_command or _runs_user_code(processor))
            if is_command or hashes_code:
                scratch_directory = os.fsencode(
                    resources.enter_context(create_scratch_directory(settings.scratch_directory))
                )
            parent_socket, child_socket = socket.socketpair()
            self._connection = Connection(resources.enter_context(parent_socket))
            with child_socket:
                self._start_process(child_socket, resources)
            self._connection.set_timeouts(TRANSFER_TIMEOUT, TRANSFER_TIMEOUT)
            credential = credential.derive(Role.WORKER)
            prefetch_bytes = settings.compute_prefetch_bytes()
            self.send_message(messages.Setup(processor, credential, scratch_directory, prefetch_bytes, hashes_code))
            self._resources = resources.pop_all()

    def _start_process(self, child_socket: socket.socket, resources: contextlib.ExitStack) -> None:
        kill_descriptors = os.pipe()
        for descriptor in kill_descriptors:
            resources.callback(os.close, descriptor)
        self._output_descriptor, write_end = os.pipe()
        self._output = resources.enter_context(contextlib.ExitStack())
        self._output.callback(os.close, self._output_descriptor)
        self._is_output_forwarded = False
        try:
            # A fork saves a second round of imports, but is safe only before the supervisor has threads.
            start_process = _fork_child if threading.active_count() == 1 else _spawn_child
            with explain_failed_fork():
                self._pid = start_process(child_socket.fileno(), write_end)
        finally:
            os.close(write_end)
        resources.callback(self._reap_process)
        for descriptor in kill_descriptors:
            fcntl.fcntl(descriptor, fcntl.F_SETOWN, -self._pid)
            fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)

    def _reap_process(self) -> None:
        self.kill()
        while os.WIFSTOPPED(os.waitpid(self._pid, 0)[1]):  # A traced child reports its stops too.
            pass

    def _get_exit_status(self) -> int | None:
        """Does not reap the child, so that its pid is not reused before its processes are killed."""
        event = os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        if event is None or event.si_code not in (os.CLD_EXITED, os.CLD_KILLED, os.CLD_DUMPED):
            return None
        return event.si_status if event.si_code == os.CLD_EXITED else -event.si_status

    def is_alive(self) -> bool:
        return not self._is_killed and self._get_exit_status() is None

    def can_miss_signals(self) -> bool:
        """Return whether a signal to the child can reach a native handler unobserved."""
        return _runs_user_code(self._processor) and not (self._tracer and self._tracer.is_attached)

    def kill(self) -> None:
        """Send SIGKILL to the child and its descendants. Safe to repeat."""
        if not self._is_killed:
            self._is_killed = True
            kill_process_tree(self._pid)

    def close(self) -> None:
        """Kill the child, wait for its exit and remove its scratch directory. Safe to repeat."""
        self._resources.close()

    def send_message(self, message: messages.Setup | messages.Job) -> None:
        try:
            self._connection.send_message(message)
        except OSError:
            self._connection.shutdown()  # The next receive reports the failure.

    def start_output_forwarding(self) -> None:
        """Not part of the construction, because no thread may precede the last fork. Safe to repeat."""
        if not self._is_output_forwarded:
            self._is_output_forwarded = True
            with contextlib.ExitStack() as stack:  # The thread takes over the descriptor only if it starts.
                stack.enter_context(forward_output(self._output_descriptor))
                self._output.pop_all()
                self._output.push(stack.pop_all())

    def wait_for_reply(self, is_cancelled: Callable[[], bool]) -> bool:
        """Return True when a receive will not wait for the processor. A reply that is ready wins over cancellation."""
        self.start_output_forwarding()
        while not self._connection.wait_until_readable(POLL_INTERVAL):
            if is_cancelled():
                return self._connection.wait_until_readable(0)
        return True

    def receive_fingerprint(self) -> str:
        reply = self._receive_reply()
        if isinstance(reply, messages.Ready):
            self._tracer = SlotTracer(self._pid) if self._needs_tracer else None
            return reply.fingerprint
        assert isinstance(reply, messages.Failed)
        if isinstance(self._processor, messages.CommandProcessor):
            options = "--command with --transform" if self._processor.transform else "--command"
            raise ConfigurationError(f"cannot use {options}: {reply.reason}")
        raise ConfigurationError(
            f"cannot load the processor {self._processor.target}: {reply.reason}; "
            "it must be importable from the current directory, $PYTHONPATH or this Python environment"
        )

    def receive_output(self) -> messages.Outcome:
        reply = self._receive_reply()
        assert not isinstance(reply, messages.Ready)
        if isinstance(reply, messages.Skipped):
            return reply
        needs_restart = isinstance(reply, messages.Failed) and reply.needs_restart
        # The child may be in its next attempt already, to which any later signal belongs.
        end_time = reply.end_time if isinstance(reply, messages.Completed) else math.inf
        signals = self._tracer.take_signals(end_time) if self._tracer else []
        if not needs_restart and len(signals) > reply.absorbed_signal_count:
            reply, needs_restart = describe_interruption(signals[0]), True
        if isinstance(reply, messages.Completed) and not reply.is_declared and self.can_miss_signals():
            reply = msgspec.structs.replace(reply, is_complete=False)
        if needs_restart:
            self.kill()
        return reply

    def _receive_reply(self) -> messages.Ready | messages.Outcome:
        try:
            reply = self._connection.receive_message(messages.reply_decoder)
            if isinstance(reply, messages.Completed):
                if reply.code_digests is not None:
                    self._code_digests = reply.code_digests
                result = self._connection.receive_bytes(reply.result_size)
                return msgspec.structs.replace(reply, result=result, code_digests=self._code_digests)
            return reply
        except (OSError, ProtocolError):
            return messages.Failed(self._describe_exit(), needs_restart=True)

    def _describe_exit(self) -> str:
        deadline = time.monotonic() + EXIT_TIMEOUT
        while (status := self._get_exit_status()) is None and time.monotonic() < deadline:
            time.sleep(0.001)
        if status is None:
            return "the processor closed its connection to the worker, or stopped in the middle of a message"
        if status >= 0:
            return f"the processor exited with status {status}"
        hint = ", possibly for lack of memory" if -status == signal.SIGKILL else ""
        return f"the processor was killed by signal {-status} ({signal.strsignal(-status)}){hint}"
