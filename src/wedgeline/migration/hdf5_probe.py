"""Tries a read of an HDF5 file in a child process, because corrupt metadata can make HDF5 spin for ever or crash.

Only a file without a valid checksum needs this. The child serves every probe of its parent, and exits with it. The
limit is on CPU time, so a slow disk or a loaded host never makes a file count as corrupt.
"""

import atexit
import contextlib
import json
import os
import pkgutil
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from wedgeline.errors import StorageError

BASE_CPU_SECONDS = 3.0
BYTES_PER_CPU_SECOND = 20e6
CORRUPTION_SIGNALS = (signal.SIGPROF, signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT, signal.SIGFPE)

_lock = threading.Lock()
# The child processes are keyed by their parent's process id, because a forked process must start its own.
_children: dict[int, subprocess.Popen[bytes]] = {}
os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release)


def run_probe(read_file: Callable[[Path], None], path: Path) -> bool:
    """Return whether `read_file(path)` returns. It must be a function of a module."""
    cpu_seconds = BASE_CPU_SECONDS + path.stat().st_size / BYTES_PER_CPU_SECOND
    request = json.dumps([f"{read_file.__module__}:{read_file.__name__}", str(path.absolute()), cpu_seconds])
    with _lock:
        try:
            child, reply = _get_child(), b""
        except OSError as error:  # The callers take an `OSError` for damage.
            raise StorageError(f"could not start the process that reads {path}: {error}") from None
        assert child.stdin and child.stdout
        try:
            with contextlib.suppress(BrokenPipeError):
                os.write(child.stdin.fileno(), f"{request}\n".encode())
            if not (reply := child.stdout.read(1)):
                child.wait()
        finally:
            if not reply:
                _stop_child()
    if not reply and -child.returncode not in CORRUPTION_SIGNALS:
        raise StorageError(f"the process that reads {path} ended with the status {child.returncode}")
    return reply == b"1"


def _get_child() -> subprocess.Popen[bytes]:
    if (child := _children.get(os.getpid())) is None or child.poll() is not None:
        _stop_child()
        _children[os.getpid()] = child = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            process_group=0,  # Only the parent must receive the SIGINT of Ctrl-C.
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1", "PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
        )
    return child


@atexit.register
def _stop_child() -> None:
    if child := _children.pop(os.getpid(), None):
        with child:
            child.kill()


def _serve_probes() -> None:
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    for line in sys.stdin:
        function_name, path, cpu_seconds = json.loads(line)
        read_file, reply = pkgutil.resolve_name(function_name), b"0"
        signal.setitimer(signal.ITIMER_PROF, cpu_seconds)
        with contextlib.suppress(Exception):
            read_file(Path(path))
            reply = b"1"
        signal.setitimer(signal.ITIMER_PROF, 0)
        os.write(sys.stdout.fileno(), reply)


if __name__ == "__main__":
    _serve_probes()
