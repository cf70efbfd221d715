"""Detects, in the process of a slot, whether a terminating signal may have truncated the processor's result.

A batch system signals every process of a job, in no defined order, and code that handles the signal may return a
partial result as a success. An attempt is therefore in one of three classes:

- Interrupted: this process received a signal that the processor or one of its subprocesses could react to. The result
  is discarded, and the process is replaced, because a handler may have set a flag that would truncate the next result.
- Interruptible: a signal could have arrived unobserved, at a subprocess or at a native handler. Unless the processor
  declared its frames (see completeness.py), the supervisor commits the result only if it gets no signal itself until
  `COMMIT_DELAY` has passed, and the result does not count as complete.
- Neither: no code of the processor has seen a signal, and the result is committed at once.

A native handler that is removed again before the attempt ends leaves no trace in this process. The supervisor therefore
counts the signals too (see `SlotTracer`), and treats the attempt as interrupted if this process absorbed fewer. Without
a trace, it releases an undeclared result if it got a signal itself during the attempt and this process absorbed none.
"""

import contextlib
import ctypes
import os
import platform
import resource
import signal
from pathlib import Path

from wedgeline.worker.process_tree import list_child_pids

TERMINATING_SIGNALS = (
    signal.SIGTERM,
    signal.SIGINT,
    signal.SIGHUP,
    signal.SIGQUIT,
    signal.SIGUSR1,
    signal.SIGUSR2,
    signal.SIGXCPU,
)
PIPE_CAPACITY = 1 << 16
WAIT_FOR_CLONES = 0x40000000  # __WALL

_get_native_handler = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))


class SignalMonitor:
    """Must be created and used on the main thread, before the processor is imported."""

    def __init__(self) -> None:
        # The interpreter writes the number of each signal to this pipe, whichever Python handler is installed.
        self._read_end, self._write_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._write_end, warn_on_full_buffer=False)
        self._absorbed_count = 0
        self.attempt_absorbed_count = 0  # The signals that had no effect on the latest classified attempt.
        # The supervisor decides whether the wedge finishes. Unlike SIG_IGN, a handler is not inherited by a program.
        signal.signal(signal.SIGTERM, self._absorb_signal)
        self._observable_handlers = {signal.SIG_DFL, signal.SIG_IGN, _get_native_handler(signal.SIGTERM)}
        platform.processor()  # Cached. Importing h5py would run `uname` for it, and so delay the first commit.
        self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        os.register_at_fork(
            before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]),
            after_in_parent=_unblock_sigterm,
            after_in_child=_reset_signals,
        )

    def classify_attempt(self) -> tuple[signal.Signals | None, bool]:
        """Return the signal that interrupted the attempt that has just ended, and whether it was interruptible."""
        is_interruptible = (
            self._has_reaped_child()
            or (_has_child() and _has_exposed_descendant(os.getpid()))
            or self._has_hidden_handler()
        )
        received = b""
        with contextlib.suppress(BlockingIOError):
            received = os.read(self._read_end, PIPE_CAPACITY)
        is_interruptible |= len(received) == PIPE_CAPACITY  # Timer signals have filled the pipe.
        signals = [signal.Signals(number) for number in received if number in TERMINATING_SIGNALS]
        self.attempt_absorbed_count, self._absorbed_count = self._absorbed_count, 0
        is_interrupted = len(signals) > (0 if is_interruptible else self.attempt_absorbed_count)
        return signals[0] if is_interrupted else None, is_interruptible

    def _absorb_signal(self, *_: object) -> None:
        self._absorbed_count += 1

    def _has_reaped_child(self) -> bool:
        previous_usage, self._child_usage = self._child_usage, resource.getrusage(resource.RUSAGE_CHILDREN)
        return self._child_usage != previous_usage or signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN

    def _has_hidden_handler(self) -> bool:
        """Return whether a signal would bypass the pipe, as with asyncio or a native library's handler."""
        descriptor = signal.set_wakeup_fd(self._write_end, warn_on_full_buffer=False)
        if descriptor != self._write_end:
            signal.set_wakeup_fd(descriptor)
            return True
        return not self._observable_handlers.issuperset(map(_get_native_handler, TERMINATING_SIGNALS))


def reset_ignored_signals() -> None:
    """SIG_IGN survives exec, as under `nohup`. It would hide a signal that a program installs its own handler for."""
    for signal_number in signal.valid_signals() - {signal.SIGPIPE, signal.SIGXFSZ}:  # Python itself ignores these.
        if signal.getsignal(signal_number) == signal.SIG_IGN:
            signal.signal(signal_number, signal.SIG_DFL)


def _has_child() -> bool:
    """One system call answers this, whereas a list of the children takes several for each thread."""
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT | WAIT_FOR_CLONES)
    except ChildProcessError:
        return False
    return True


def _has_exposed_descendant(pid: int) -> bool:
    """Return whether the process has a descendant that does not ignore SIGTERM."""
    return any(
        not has_signal_in_mask(child_pid, "SigIgn", signal.SIGTERM) or _has_exposed_descendant(child_pid)
        for child_pid in list_child_pids(pid)
    )


def has_signal_in_mask(pid: int, mask_name: str, signal_number: int) -> bool:
    """`mask_name` is a field of /proc/PID/status, such as SigIgn."""
    try:
        status = Path(f"/proc/{pid}/status").read_bytes()
    except OSError:
        return False
    return bool(int(status.partition(f"\n{mask_name}:".encode())[2].split()[0], 16) & 1 << (signal_number - 1))


def _unblock_sigterm() -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])


def _reset_signals() -> None:
    """A process pool ends its forks with SIGTERM, which must neither be absorbed nor count as an interruption."""
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _unblock_sigterm()
