"""Runs an external program to its end, and fails the attempt unless there is positive evidence of success.

Rules:
- The exit status comes from `waitpid`. `Popen.poll` would report 0 for a child that something else has reaped.
- The standard output and error are pipes. A full disk cannot truncate a pipe, and its end of file shows that no process
  of the program can add to it.
- Files are read only after the end of both pipes, which a background process inherits unless it is a daemon. A result
  on the standard output needs only the end of that.
- A result on the standard output cannot change once it is written: see write_only_pipe.py.
"""

import contextlib
import os
import re
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from wedgeline.errors import WedgelineError
from wedgeline.protocol.limits import MAX_OBJECT_SIZE
from wedgeline.worker.installed_code import ProgramSampler
from wedgeline.worker.shared_memory import SharedMemoryTracker, remove_shared_memory
from wedgeline.worker.signal_tracer import SignalTracer
from wedgeline.worker.write_only_pipe import can_override_permissions, create_write_only_pipe, drop_permission_override

TRACKING_INTERVAL = 0.1  # Seconds between two checks of the program's shared memory, executables and free space.
EXIT_POLL_INTERVAL = 0.002
OPEN_STREAM_WARNING_DELAY = 10.0
READ_SIZE = 1 << 20
STDERR_TAIL_SIZE = 800  # The history of a wedge keeps 1,000 characters of a failure.
MIN_FREE_BYTES = 64 << 10
MAX_LOG_LINE_SIZE = 1 << 16  # The log reader may get only the end of a line that is longer than this.
PIPE_ERROR_PATTERN = re.compile(r"seek|espipe|permission denied|/dev/stdout|/fd/1\b", re.IGNORECASE)
PIPE_ADVICE = (
    "; the standard output is a pipe that cannot be read or sought, and a program that writes its result there does "
    "not bypass file permissions as root: if that is the cause, write the result to {output}"
)
SOCKET_PATH_ERROR = b"AF_UNIX path too long"


class CommandError(WedgelineError):
    """The program failed, or its output is not acceptable."""


class UntraceableProgramError(Exception):
    """The program cannot run under a `SignalTracer`."""


class SocketPathError(CommandError):
    """The program failed after it reported that the path of a Unix socket is too long."""


@dataclass(frozen=True)
class OutputMode:
    keeps_stdout: bool  # The standard output is the result.
    needs_both_ends: bool  # The worker reads {output}, {report} or the log.
    merges_streams: bool  # The program prints its errors to the standard output, as DIALS does.
    read_log: Callable[[bytes], None] | None = None  # Gets the whole lines of each stream that is not the result.


class ProgramStreams:
    def __init__(self, stdout: IO[bytes], stderr: IO[bytes] | None, mode: OutputMode) -> None:
        self._mode = mode
        self._stdout = stdout
        self._stderr = stderr or stdout
        self._pipes = {pipe.fileno(): pipe for pipe in (stdout, stderr) if pipe}
        self._partial_lines = dict.fromkeys(self._pipes, b"")
        self.stdout = bytearray()
        self._stderr_tail = b""
        self.has_socket_path_error = False  # Later tracebacks often displace it from the tail.

    def read_available(self, timeout: float) -> None:
        poller = select.poll()
        for descriptor in self._pipes:
            poller.register(descriptor, select.POLLIN)
        for descriptor, _ in poller.poll(1000 * (timeout if self._pipes else min(timeout, EXIT_POLL_INTERVAL))):
            data, pipe = os.read(descriptor, READ_SIZE), self._pipes[descriptor]
            if pipe is self._stderr:
                self.has_socket_path_error |= SOCKET_PATH_ERROR in self._stderr_tail + data
                self._stderr_tail = (self._stderr_tail + data)[-STDERR_TAIL_SIZE:]
            if pipe is self._stdout and self._mode.keeps_stdout:
                self.stdout += data
            elif self._mode.read_log:
                lines, _, partial_line = (self._partial_lines[descriptor] + (data or b"\n")).rpartition(b"\n")
                self._partial_lines[descriptor] = partial_line[-MAX_LOG_LINE_SIZE:]
                self._mode.read_log(lines)
            if not data or len(self.stdout) > MAX_OBJECT_SIZE:
                self._pipes.pop(descriptor).close()

    def has_ended(self) -> bool:
        return not any(self._mode.needs_both_ends or pipe is self._stdout for pipe in self._pipes.values())

    def format_tail(self) -> str:
        """Return the end of the program's standard error, as a suffix for a message."""
        text = self._stderr_tail.decode(errors="replace").strip()
        return text and f"; stderr: {text}"


def run_program(
    arguments: list[str], directory: Path, mode: OutputMode, is_traced: bool, temporary_directory: Path
) -> ProgramStreams:
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    tracker, program = SharedMemoryTracker(directory), arguments[0]
    drops_override = mode.keeps_stdout and can_override_permissions()

    def prepare_process() -> None:
        if drops_override:
            drop_permission_override()
        if tracer:
            tracer.wait_until_attached()

    with (
        contextlib.closing(SignalTracer()) if is_traced else contextlib.nullcontext() as tracer,
        create_write_only_pipe() as (stdout_read_end, stdout_write_end),
        subprocess.Popen(
            arguments,
            stdin=subprocess.DEVNULL,
            stdout=stdout_write_end,
            stderr=subprocess.STDOUT if mode.merges_streams else subprocess.PIPE,
            env=environment,
            preexec_fn=prepare_process if tracer or drops_override else None,
        ) as process,
    ):
        stdout_write_end.close()
        streams = ProgramStreams(stdout_read_end, process.stderr, mode)
        try:
            was_disk_full = _wait_for_end(process, tracer, streams, tracker, directory)
        finally:
            if _poll_status(process, tracer) is None:
                os.kill(process.pid, signal.SIGKILL)
    status, tail = process.returncode, streams.format_tail()
    if status != 0 or (tracer and (tracer.needs_privileges or tracer.interruption)):
        remove_shared_memory(directory)
    if len(streams.stdout) > MAX_OBJECT_SIZE:
        raise CommandError(f"the size of the standard output of {program} exceeds {MAX_OBJECT_SIZE:,} bytes")
    # A process has only one tracer, so strace, gdb, PRoot and LeakSanitizer fail. Each names ptrace in its error.
    if tracer and (tracer.needs_privileges or (status != 0 and "ptrace" in tail.lower())):
        raise UntraceableProgramError
    if mode.keeps_stdout and PIPE_ERROR_PATTERN.search(tail):
        tail += PIPE_ADVICE
    if status > 0:
        error_type = SocketPathError if streams.has_socket_path_error else CommandError
        raise error_type(f"{program} exited with status {status}{tail}")
    if status < 0:
        raise CommandError(f"{program} was ended by signal {-status} ({signal.strsignal(-status)}){tail}")
    if tracer and tracer.interruption:
        raise CommandError(
            f"{program} or one of its subprocesses received {tracer.interruption.name}, "
            "so its result may be partial and is discarded"
        )
    if was_disk_full:
        raise CommandError(f"{directory} was full while {program} ran, so its result may be partial and is discarded")
    return streams


def _wait_for_end(
    process: "subprocess.Popen[bytes]",
    tracer: SignalTracer | None,
    streams: ProgramStreams,
    tracker: SharedMemoryTracker,
    directory: Path,
) -> bool:
    """Return whether the file system of `directory` was seen full. Many programs ignore a write that fails."""
    was_disk_full, check_time, warning_time = False, time.monotonic() + TRACKING_INTERVAL, None
    sampler = ProgramSampler(process.pid)
    while (status := _poll_status(process, tracer)) is None or (status == 0 and not streams.has_ended()):
        streams.read_available(TRACKING_INTERVAL)
        if (now := time.monotonic()) >= check_time:
            check_time = now + TRACKING_INTERVAL
            tracker.record_new_files()
            sampler.record_executables()
            was_disk_full |= _is_disk_full(directory)
        if status == 0 and now >= (warning_time := warning_time or now + OPEN_STREAM_WARNING_DELAY):
            warning_time = float("inf")
            print(
                "warning: the program has exited, and the worker waits for a process that it started to close the "
                "standard output or error; redirect both streams of a daemon",
                file=sys.stderr,
            )
    streams.read_available(0)
    return was_disk_full or _is_disk_full(directory)


def _poll_status(process: "subprocess.Popen[bytes]", tracer: SignalTracer | None) -> int | None:
    if tracer and tracer.is_attached:
        process.returncode = tracer.exit_status
    elif process.returncode is None:
        pid, status = os.waitpid(process.pid, os.WNOHANG)
        process.returncode = os.waitstatus_to_exitcode(status) if pid else None
    return process.returncode


def _is_disk_full(directory: Path) -> bool:
    status = os.statvfs(directory)
    return status.f_blocks > 0 and status.f_bavail * status.f_frsize < MIN_FREE_BYTES  # Some have no size at all.
