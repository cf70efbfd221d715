"""One background process of a local cluster.

The process inherits a lock on its pid file. It is running exactly while that lock is held, so a pid that the kernel has
reused, or a pid file from before a reboot, never leads to a signal.
"""

import contextlib
import fcntl
import glob
import os
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path

from wedgeline.cluster.parent_death import add_parent_death_signal

PID_DIRECTORY = "pids"
_LOG_TAIL_SIZE = 8192
_PF_EXITING = 4


def is_paused_or_ended(pid: int) -> bool:
    """A process takes SIGSTOP only when one of its threads is next scheduled. Until then, the others keep running."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return _read_stat_fields(pid)[0] in "TtZX"
    return True


def get_start_time(pid: int) -> int | None:
    """Return None once every thread has exited. The start time distinguishes processes and threads that reuse `pid`."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = _read_stat_fields(pid)
        state, thread_count, start_time = fields[0], int(fields[17]), int(fields[19])
        return start_time if state not in "ZX" or thread_count > 1 else None
    return None


def list_child_pids(pid: int) -> list[int]:
    child_pids: list[int] = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):  # `Path.glob` raises if the process exits meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            child_pids += map(int, Path(path).read_text().split())
    return sorted(child_pids)


def _read_stat_fields(pid: int) -> list[str]:
    """Return the fields of /proc/PID/stat from the state onwards."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()


class NodeProcess:
    def __init__(self, cluster_directory: Path, name: str) -> None:
        self.name = name
        self.log_path = cluster_directory / "logs" / f"{name}.log"
        self._pid_path = cluster_directory / PID_DIRECTORY / f"{name}.pid"

    def get_pid(self) -> int | None:
        """Return None unless the process is running or paused."""
        with contextlib.suppress(FileNotFoundError), self._pid_path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return int(file.read() or 0) or None
        return None

    def is_exiting(self) -> bool:
        """The kernel can release the lock of a killed process before it closes the sockets of that process."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, ValueError):
            pid = int(self._pid_path.read_text())
            return bool(int(_read_stat_fields(pid)[6]) & _PF_EXITING) and get_start_time(pid) is not None
        return False

    def start(self, command: list[str], has_parent_death_signal: bool) -> None:
        """With `has_parent_death_signal`, the kernel kills the process when the calling process ends."""
        for path in (self.log_path, self._pid_path):
            path.parent.mkdir(exist_ok=True)
        started: Future[int] = Future()

        def run_process() -> None:
            """The thread reaps the process, and outlives it as `add_parent_death_signal` requires."""
            try:
                process = subprocess.Popen(
                    add_parent_death_signal(command) if has_parent_death_signal else command,
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    pass_fds=[pid_file.fileno()],
                    start_new_session=True,
                )
            except OSError as error:
                started.set_exception(error)
            else:
                started.set_result(process.pid)
                process.wait()

        self._pid_path.unlink(missing_ok=True)
        with self.log_path.open("ab") as log_file, self._pid_path.open("x") as pid_file:
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            threading.Thread(target=run_process, name=f"reaper of {self.name}", daemon=True).start()
            pid_file.write(str(started.result()))

    def send_signal(self, signal_number: int) -> None:
        if pid := self.get_pid():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def read_last_log_line(self) -> str:
        with self.log_path.open("rb") as file:
            file.seek(max(0, self.log_path.stat().st_size - _LOG_TAIL_SIZE))
            line = file.read().decode(errors="replace").strip().rpartition("\n")[2].removeprefix("error: ")
        return line if line.isprintable() else repr(line)
