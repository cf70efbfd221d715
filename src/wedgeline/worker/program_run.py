"""Runs an external program to its end, and fails the attempt unless there is positive evidence of success.

Rules:
- The exit status comes from `waitpid`. `Popen.poll` would report 0 for a child that something else has reaped.
- The standard output and error are pipes. A full disk cannot truncate a pipe, and its end of file shows that no process
  of the program can add to it.
- Files are read only after the end of both pipes, which a background process inherits unless it is a daemon. A result
  on the standard output needs only the end of that.
- A program that needs a regular file as its standard output, as HDF5 does, gets one. That file is read like any other,
  and only when no process of the slot has it open. It is refused if the program has reopened and truncated it.
"""

import contextlib
import glob
import os
import re
import select
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from wedgeline.errors import WedgelineError
from wedgeline.protocol.limits import MAX_OBJECT_SIZE
from wedgeline.worker.process_tree import find_process_tree
from wedgeline.worker.shared_memory import SharedMemoryTracker, remove_shared_memory
from wedgeline.worker.signal_tracer import SignalTracer
from wedgeline.worker.stdout_file import StdoutFile, create_stdout_file

TRACKING_INTERVAL = 0.1  # Seconds between two checks of the program's shared memory and of the free space.
EXIT_POLL_INTERVAL = 0.002
OPEN_STREAM_WARNING_DELAY = 10.0
READ_SIZE = 1 << 20
STDERR_TAIL_SIZE = 800  # The history of a wedge keeps 1,000 characters of a failure.
MIN_FREE_BYTES = 64 << 10
STDOUT_PATH_PATTERN = re.compile(r"/dev/stdout\b|/(?:dev|proc/self)/fd/1\b")
PIPE_ERROR_PATTERN = re.compile(rf"seek|espipe|real path|{STDOUT_PATH_PATTERN.pattern}", re.IGNORECASE)
SOCKET_PATH_ERROR = b"AF_UNIX path too long"


class CommandError(WedgelineError):
    """The program failed, or its output is not acceptable."""


class UntraceableProgramError(Exception):
    """The program cannot run under a `SignalTracer`."""


class UnseekableOutputError(Exception):
    """The program failed with an error that a pipe as its standard output may have caused."""


class TruncatedOutputError(CommandError):
    """The program reopened its standard output, a file, and truncated it."""


class SocketPathError(CommandError):
    """The program failed after it reported that the path of a Unix socket is too long."""


@dataclass(frozen=True)
class OutputMode:
    keeps_stdout: bool  # The standard output is the result.
    writes_files: bool  # The worker reads {output} or {report}.
    merges_streams: bool  # The program prints its errors to the standard output, as DIALS does.
    stdout_path: Path | None = None  # The file that is the standard output. Default: a pipe.


class ProgramStreams:
    def __init__(self, process: "subprocess.Popen[bytes]", mode: OutputMode, stdout_file: StdoutFile | None) -> None:
        self._mode = mode
        self._stdout_file = stdout_file
        self._stdout = process.stdout
        self._stderr = process.stderr or process.stdout
        self._pipes = {pipe.fileno(): pipe for pipe in (process.stdout, process.stderr) if pipe}
        self.stdout = bytearray()
        self._stderr_tail = b""
        self.has_socket_path_error = False  # Later tracebacks often displace it from the tail.

    def read_available(self, timeout: float) -> None:
        poller = select.poll()
        for descriptor in self._pipes:
            poller.register(descriptor, select.POLLIN)
        if self._stdout_file and self._stdout_file.event_descriptor is not None:
            poller.register(self._stdout_file.event_descriptor, select.POLLIN)
        poll_events = dict(poller.poll(1000 * (timeout if self._pipes else min(timeout, EXIT_POLL_INTERVAL))))
        if self._stdout_file:
            self._stdout_file.record_changes()
        for descriptor in poll_events.keys() & self._pipes.keys():
            data, pipe = os.read(descriptor, READ_SIZE), self._pipes[descriptor]
            if pipe is self._stderr:
                self.has_socket_path_error |= SOCKET_PATH_ERROR in self._stderr_tail + data
                self._stderr_tail = (self._stderr_tail + data)[-STDERR_TAIL_SIZE:]
            elif self._mode.keeps_stdout:
                self.stdout += data
            if not data or len(self.stdout) > MAX_OBJECT_SIZE:
                self._pipes.pop(descriptor).close()

    def has_ended(self) -> bool:
        if self._stdout_file:
            return not self._pipes and not _is_file_open(self._stdout_file.link_targets)
        return not any(self._mode.writes_files or pipe is self._stdout for pipe in self._pipes.values())

    def format_tail(self) -> str:
        """Return the end of the program's standard error, as a suffix for a message."""
        text = self._stderr_tail.decode(errors="replace").strip()
        return text and f"; stderr: {text}"


def run_program(
    arguments: list[str], directory: Path, mode: OutputMode, is_traced: bool, temporary_directory: Path
) -> ProgramStreams:
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    tracker, program = SharedMemoryTracker(directory), arguments[0]
    with (
        contextlib.closing(SignalTracer()) if is_traced else contextlib.nullcontext() as tracer,
        create_stdout_file(mode.stdout_path) if mode.stdout_path else contextlib.nullcontext() as stdout_file,
        subprocess.Popen(
            arguments,
            stdin=subprocess.DEVNULL,
            stdout=stdout_file.file if stdout_file else subprocess.PIPE,
            stderr=subprocess.STDOUT if mode.merges_streams else subprocess.PIPE,
            env=environment,
            preexec_fn=tracer.wait_until_attached if tracer else None,
        ) as process,
    ):
        if stdout_file:
            stdout_file.file.close()
        streams = ProgramStreams(process, mode, stdout_file)
        try:
            was_disk_full = _wait_for_end(process, tracer, streams, tracker, directory)
        finally:
            if _poll_status(process, tracer) is None:
                os.kill(process.pid, signal.SIGKILL)
        was_truncated = stdout_file and process.returncode == 0 and stdout_file.was_truncated()
    status, tail = process.returncode, streams.format_tail()
    if status != 0 or (tracer and (tracer.needs_privileges or tracer.interruption)):
        remove_shared_memory(directory)
    if len(streams.stdout) > MAX_OBJECT_SIZE:
        raise CommandError(f"the size of the standard output of {program} exceeds {MAX_OBJECT_SIZE:,} bytes")
    # A process has only one tracer, so strace, gdb, PRoot and LeakSanitizer fail. Each names ptrace in its error.
    if tracer and (tracer.needs_privileges or (status != 0 and "ptrace" in tail.lower())):
        raise UntraceableProgramError
    if status != 0 and mode.keeps_stdout and not mode.stdout_path and PIPE_ERROR_PATTERN.search(tail):
        raise UnseekableOutputError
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
    if was_truncated:
        raise TruncatedOutputError(
            f"{program} reopened its standard output and truncated what it had written, so its result may be partial "
            "and is discarded; append with `>>`, or write the result to {output}"
        )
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
    while (status := _poll_status(process, tracer)) is None or (status == 0 and not streams.has_ended()):
        streams.read_available(TRACKING_INTERVAL)
        if (now := time.monotonic()) >= check_time:
            check_time = now + TRACKING_INTERVAL
            tracker.record_new_files()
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


def _is_file_open(link_targets: set[str]) -> bool:
    for pid in find_process_tree(os.getsid(0)):
        for link in glob.glob(f"/proc/{pid}/fd/*"):
            with contextlib.suppress(OSError):  # The descriptor was closed.
                if os.readlink(link) in link_targets:
                    return True
    return False


def _is_disk_full(directory: Path) -> bool:
    status = os.statvfs(directory)
    return status.f_blocks > 0 and status.f_bavail * status.f_frsize < MIN_FREE_BYTES  # Some have no size at all.
