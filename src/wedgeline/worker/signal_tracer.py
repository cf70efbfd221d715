"""Observes, with ptrace, the signals that reach an external program and all of its descendants.

The kernel stops a traced thread before it delivers a signal, and resumes it only at the tracer's request. No process
can therefore react to a signal before it is recorded here, in whatever order a batch system signals a job. System calls
are not traced: a thread stops only for a signal, a fork or an exec.

Rules:
- A terminating signal interrupts the program unless its receiver ignores it or the program sent it to itself, as a
  process pool does to end its workers. Of the kernel's own signals only SIGXCPU does: the others come from a timer,
  a descriptor or a pseudo-terminal that the program has set up.
- A trace can prove an interruption, but not that there was none. `sigwait` and SIGKILL cause no stop, and the work of
  `srun` or `docker run` is not done by a descendant. A traced result therefore still waits for `COMMIT_DELAY`.
- Unless the tracer is root, a traced process gains no privileges from a set-user-ID file. The program is killed before
  such a file runs, so that the caller can start it again without a tracer.
"""

import contextlib
import ctypes
import math
import os
import queue
import signal
import socket
import stat
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable

from wedgeline.worker.interruption import TERMINATING_SIGNALS, has_signal_in_mask

PTRACE_CONT = 7
PTRACE_GETSIGINFO = 0x4202
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
PTRACE_LISTEN = 0x4208
EVENT_FORK, EVENT_VFORK, EVENT_CLONE, EVENT_EXEC, EVENT_STOP = 1, 2, 3, 4, 128
TRACE_OPTIONS = sum(1 << event for event in (EVENT_FORK, EVENT_VFORK, EVENT_CLONE, EVENT_EXEC))
WAIT_FLAGS = 0x40000000 | 0x20000000  # __WALL | __WNOTHREAD: all tracees of this thread, and no child of another.
SIGINFO_SIZE = 128
SIGINFO_HEADER = struct.Struct("@iii0Pi")  # si_signo, si_errno, si_code, si_pid
SENDER_CODES = (0, -1, -6)  # SI_USER, SI_QUEUE and SI_TKILL, for which si_pid is valid.
PID_FORMAT = struct.Struct("@i")
POLL_INTERVAL = 0.001  # The processes that outlast the program are polled at this interval.

_ptrace = ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(
    ("ptrace", ctypes.CDLL(None))
)


def can_call_ptrace() -> bool:
    """Return False if a seccomp filter, such as systemd's `SystemCallFilter`, kills a process that calls ptrace."""

    def call_and_exit() -> None:
        _ptrace(PTRACE_CONT, os.getpid(), None, None)
        os._exit(0)

    return subprocess.call([sys.executable], preexec_fn=call_and_exit) == 0


class SignalTracer:
    """Traces one program. Pass `wait_until_attached` as its `preexec_fn`. If `is_attached`, the tracer reaps it.

    The tracer is a thread. It exits at `close`, and the kernel then detaches any process that the program left running.
    """

    def __init__(self) -> None:
        self.interruption: signal.Signals | None = None
        self.needs_privileges = False
        self.is_attached = False
        self.exit_status: int | None = None
        self._closing = threading.Event()
        self._thread_ids: set[int] = set()  # The set includes exited threads, because a signal can outlast its sender.
        self._tracer_socket, self._program_socket = socket.socketpair()
        self._thread = threading.Thread(target=self._trace_program, name="signal-tracer", daemon=True)
        self._thread.start()

    def wait_until_attached(self) -> None:
        """Runs in the program's process, between fork and exec."""
        self._program_socket.send(PID_FORMAT.pack(os.getpid()))
        self._program_socket.recv(1)

    def close(self) -> None:
        self._closing.set()
        self._program_socket.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._program_socket.close()
        self._tracer_socket.close()

    def _trace_program(self) -> None:
        if not (message := self._tracer_socket.recv(PID_FORMAT.size)):
            return  # The fork failed.
        (program_pid,) = PID_FORMAT.unpack(message)
        self.is_attached = _ptrace(PTRACE_SEIZE, program_pid, None, TRACE_OPTIONS) == 0
        self._tracer_socket.shutdown(socket.SHUT_WR)
        if not self.is_attached:
            return
        self._thread_ids.add(program_pid)
        with contextlib.suppress(ChildProcessError):  # No tracee is left.
            while not self.needs_privileges and (self.exit_status is None or not self._closing.is_set()):
                thread_id, status = os.waitpid(-1, WAIT_FLAGS | (0 if self.exit_status is None else os.WNOHANG))
                if not thread_id:
                    self._closing.wait(POLL_INTERVAL)
                elif thread_id == program_pid and not os.WIFSTOPPED(status) and self.exit_status is None:
                    self.exit_status = os.waitstatus_to_exitcode(status)
                else:
                    self._handle_event(thread_id, status)
            if self.needs_privileges:
                self._kill_tracees()
        if self.exit_status is None:
            self.exit_status = -signal.SIGKILL

    def _handle_event(self, thread_id: int, status: int) -> None:
        self._thread_ids.add(thread_id)
        if not os.WIFSTOPPED(status):
            return
        event, signal_number = status >> 16, os.WSTOPSIG(status)
        if event == EVENT_EXEC and os.geteuid() != 0 and _has_privileged_executable(thread_id):
            self.needs_privileges = True
            os.kill(thread_id, signal.SIGKILL)
        elif not event and _is_interruption(thread_id, signal_number, self._thread_ids.__contains__):
            self.interruption = self.interruption or signal.Signals(signal_number)
        _resume_thread(thread_id, event, signal_number)

    def _kill_tracees(self) -> None:
        """Ends with `ChildProcessError`. Only a thread that reports a stop is killed, so no reused pid can be."""
        for thread_id in self._thread_ids:
            _ptrace(PTRACE_INTERRUPT, thread_id, None, None)
        while True:
            thread_id, status = os.waitpid(-1, WAIT_FLAGS)
            if os.WIFSTOPPED(status):
                os.kill(thread_id, signal.SIGKILL)
                _ptrace(PTRACE_CONT, thread_id, None, None)


class SlotTracer:
    """Lets the supervisor count the signals to a slot's process, whichever handler takes them.

    A native library can install a handler for one call, and restore the previous one before anything in the process can
    see it. The kernel may deliver a signal to any thread, so every thread is traced. Each new one waits for the
    supervisor before it starts. The trace follows no fork, and does not reap the process.
    """

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._signals: deque[tuple[float, signal.Signals]] = deque()  # Each has a time before its delivery.
        outcome: queue.SimpleQueue[bool] = queue.SimpleQueue()
        threading.Thread(target=self._trace_slot, args=(outcome,), name="slot-tracer", daemon=True).start()
        self.is_attached = outcome.get()

    def take_signals(self, end_time: float = math.inf) -> list[signal.Signals]:
        """Return the terminating signals from outside the slot's session, from the previous call up to `end_time`."""
        signals = []
        while self._signals and self._signals[0][0] <= end_time:
            signals.append(self._signals.popleft()[1])
        return signals

    def _trace_slot(self, outcome: "queue.SimpleQueue[bool]") -> None:
        outcome.put(is_attached := self._seize_threads())
        with contextlib.suppress(ChildProcessError):  # The process was reaped.
            while is_attached and (state := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | WAIT_FLAGS)):
                if state.si_code == os.CLD_TRAPPED:  # The stop of a tracee needs no WSTOPPED.
                    event, signal_number = divmod(state.si_status, 256)
                    if not event and _is_interruption(state.si_pid, signal_number, self._is_in_session):
                        self._signals.append((time.monotonic(), signal.Signals(signal_number)))
                    _resume_thread(state.si_pid, event, signal_number)
                elif state.si_pid == self._pid:
                    return
                else:
                    os.waitpid(state.si_pid, WAIT_FLAGS)  # The process cannot be reaped before its traced threads.

    def _seize_threads(self) -> bool:
        if _ptrace(PTRACE_SEIZE, self._pid, None, 1 << EVENT_CLONE):
            return False
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The process has exited.
            for thread_id in set(map(int, os.listdir(f"/proc/{self._pid}/task"))) - {self._pid}:
                _ptrace(PTRACE_SEIZE, thread_id, None, 1 << EVENT_CLONE)  # Fails if the thread has exited.
        return True

    def _is_in_session(self, pid: int) -> bool:
        with contextlib.suppress(OSError):
            return os.getsid(pid) == self._pid
        return False


def _resume_thread(thread_id: int, event: int, signal_number: int) -> None:
    is_job_control_stop = event == EVENT_STOP and signal_number != signal.SIGTRAP
    # This fails only if SIGKILL has ended the stop, which the next event reports.
    _ptrace(PTRACE_LISTEN if is_job_control_stop else PTRACE_CONT, thread_id, None, 0 if event else signal_number)


def _is_interruption(thread_id: int, signal_number: int, is_own_process: Callable[[int], bool]) -> bool:
    if signal_number not in TERMINATING_SIGNALS:
        return False
    siginfo = ctypes.create_string_buffer(SIGINFO_SIZE)
    if _ptrace(PTRACE_GETSIGINFO, thread_id, None, siginfo) or has_signal_in_mask(thread_id, "SigIgn", signal_number):
        return False
    _, _, code, sender_pid = SIGINFO_HEADER.unpack_from(siginfo)
    if code not in SENDER_CODES:
        return signal_number == signal.SIGXCPU
    # In a container's PID namespace, `sender_pid` is 0 for a sender outside it, and is not comparable otherwise.
    return not sender_pid or (not is_own_process(sender_pid) and not _has_other_pid_namespace(thread_id))


def _has_privileged_executable(pid: int) -> bool:
    path = f"/proc/{pid}/exe"
    try:
        if os.stat(path).st_mode & (stat.S_ISUID | stat.S_ISGID):
            return True
        return "security.capability" in os.listxattr(path)
    except OSError as error:
        return isinstance(error, PermissionError)  # A set-user-ID file is often unreadable, which hides the link.


def _has_other_pid_namespace(thread_id: int) -> bool:
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{thread_id}/ns/pid") != os.readlink("/proc/self/ns/pid")
    return False
