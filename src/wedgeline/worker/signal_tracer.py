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
import os
import signal
import socket
import stat
import struct
import subprocess
import sys
import threading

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
    """Traces one program. Pass `wait_until_attached` as its `preexec_fn`, and reap it only after `wait_for_exit`.

    The tracer is a thread, at whose exit the kernel detaches any process that the program left running.
    """

    def __init__(self) -> None:
        self.interruption: signal.Signals | None = None
        self.needs_privileges = False
        self._thread_ids: set[int] = set()  # Includes exited ones, because a signal can outlast its sender.
        self._tracer_socket, self._program_socket = socket.socketpair()
        self._thread = threading.Thread(target=self._trace_program, name="signal-tracer", daemon=True)
        self._thread.start()

    def wait_until_attached(self) -> None:
        """Runs in the program's process, between fork and exec."""
        self._program_socket.send(PID_FORMAT.pack(os.getpid()))
        self._program_socket.recv(1)

    def wait_for_exit(self, timeout: float) -> bool:
        """Return whether the trace has ended. If the kernel refused it, the program is then still running."""
        self._thread.join(timeout)
        return not self._thread.is_alive()

    def close(self) -> None:
        self._program_socket.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._program_socket.close()
        self._tracer_socket.close()

    def _trace_program(self) -> None:
        if not (message := self._tracer_socket.recv(PID_FORMAT.size)):
            return  # The fork failed.
        (program_pid,) = PID_FORMAT.unpack(message)
        is_attached = _ptrace(PTRACE_SEIZE, program_pid, None, TRACE_OPTIONS) == 0
        self._tracer_socket.shutdown(socket.SHUT_WR)
        if not is_attached:
            return
        self._thread_ids.add(program_pid)
        with contextlib.suppress(ChildProcessError):  # The exec failed, or `_kill_tracees` has reaped the last one.
            while not self.needs_privileges:
                event = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | WAIT_FLAGS)
                assert event is not None
                if event.si_pid == program_pid and event.si_code in (os.CLD_EXITED, os.CLD_KILLED, os.CLD_DUMPED):
                    return
                self._handle_event(*os.waitpid(event.si_pid, WAIT_FLAGS))
            self._kill_tracees()

    def _handle_event(self, thread_id: int, status: int) -> None:
        self._thread_ids.add(thread_id)
        if not os.WIFSTOPPED(status):
            return
        event, signal_number = status >> 16, os.WSTOPSIG(status)
        if event == EVENT_EXEC and os.geteuid() != 0 and _has_privileged_executable(thread_id):
            self.needs_privileges = True
            os.kill(thread_id, signal.SIGKILL)
        elif not event and signal_number in TERMINATING_SIGNALS and self._is_interruption(thread_id, signal_number):
            self.interruption = self.interruption or signal.Signals(signal_number)
        is_job_control_stop = event == EVENT_STOP and signal_number != signal.SIGTRAP
        # This fails only if SIGKILL has ended the stop, which the next event reports.
        _ptrace(PTRACE_LISTEN if is_job_control_stop else PTRACE_CONT, thread_id, None, 0 if event else signal_number)

    def _is_interruption(self, thread_id: int, signal_number: int) -> bool:
        siginfo = ctypes.create_string_buffer(SIGINFO_SIZE)
        if _ptrace(PTRACE_GETSIGINFO, thread_id, None, siginfo) or has_signal_in_mask(
            thread_id, "SigIgn", signal_number
        ):
            return False
        _, _, code, sender_pid = SIGINFO_HEADER.unpack_from(siginfo)
        if code not in SENDER_CODES:
            return signal_number == signal.SIGXCPU
        # In a container's PID namespace, `sender_pid` is 0 for a sender outside it, and is not comparable otherwise.
        return not sender_pid or (sender_pid not in self._thread_ids and not _has_other_pid_namespace(thread_id))

    def _kill_tracees(self) -> None:
        """Ends with `ChildProcessError`. Only a thread that reports a stop is killed, so no reused pid can be."""
        for thread_id in self._thread_ids:
            _ptrace(PTRACE_INTERRUPT, thread_id, None, None)
        while True:
            thread_id, status = os.waitpid(-1, WAIT_FLAGS)
            if os.WIFSTOPPED(status):
                os.kill(thread_id, signal.SIGKILL)
                _ptrace(PTRACE_CONT, thread_id, None, None)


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
