"""Fails chosen reads, writes, syncs and closes of the files below one directory, in this process."""

import errno
import io
import os
import re
import sys
from dataclasses import dataclass
from pathlib import Path

from wedgeline.formats import master_file, wedge_file

SYSTEM_CALLS = {
    "pread": "read",
    "preadv": "read",
    "pwritev": "write",
    "fsync": "sync",
    "fdatasync": "sync",
    "close": "close",
}
CALL_SITE_DEPTH = 3


@dataclass(frozen=True)
class Call:
    """Calls are equal if the same code does the same operation on the same kind of file."""

    operation: str
    file_kind: str
    call_site: tuple


def get_file_kind(path):
    """Return `path` without what varies between equal files: numbers, random names and the staging directory."""
    return re.sub(r"[0-9a-f-]{6,}", "*", re.sub(r"/\.[^/]*\.partial/[^/]*", "/staged", path))


def get_call_site():
    frames, frame = [], sys._getframe()
    while (frame := frame.f_back) and len(frames) < CALL_SITE_DEPTH:
        if "/wedgeline/" in frame.f_code.co_filename and "/tests/" not in frame.f_code.co_filename:
            frames.append(f"{frame.f_code.co_name}:{frame.f_lineno}")
    return tuple(frames)


class DiskFaults:
    """Lists the calls in `calls`. The first `failing_call` fails, and with `is_permanent`, so do its like.

    A permanent read error is a bad sector, so it belongs to one inode. Any other concerns each file of its kind.
    """

    def __init__(self, monkeypatch):
        self.watch_directory(None)
        self._open_file = io.open
        monkeypatch.setattr(io, "open", self._open)
        for name, operation in SYSTEM_CALLS.items():
            monkeypatch.setattr(os, name, self._wrap_system_call(getattr(os, name), operation))
        for module in (master_file, wedge_file):
            monkeypatch.setattr(module, "h5py", _ReadingHdf5(self, module.h5py))

    def watch_directory(self, directory, failing_call=None, is_permanent=False):
        self._directory, self._failing_call, self._is_permanent = (
            directory and str(directory),
            failing_call,
            is_permanent,
        )
        self.calls, self.failure_count, self._bad_file = {}, 0, None

    def check_call(self, operation, path):
        if not (self._directory and path.startswith(self._directory) and os.path.exists(path)):
            return
        if operation == "close" and os.path.isdir(path):  # Only delayed writes make `close` fail.
            return
        call = Call(operation, get_file_kind(path.removeprefix(self._directory)), get_call_site())
        self.calls[call] = None
        status = os.stat(path)
        file = (operation, (status.st_ino, status.st_mtime_ns) if operation == "read" else call.file_kind)
        if (call == self._failing_call and not self.failure_count) or (self._is_permanent and file == self._bad_file):
            self.failure_count, self._bad_file = self.failure_count + 1, file
            error_number = errno.ENOSPC if operation == "write" else errno.EIO
            raise OSError(error_number, os.strerror(error_number))

    def _wrap_system_call(self, function, operation):
        def call(descriptor, *arguments):
            try:
                self.check_call(operation, os.readlink(f"/proc/self/fd/{descriptor}"))
            except OSError:
                if operation == "close":  # Linux frees the descriptor whatever the outcome.
                    function(descriptor)
                raise
            return function(descriptor, *arguments)

        return call

    def _open(self, path, mode="r", buffering=-1, *arguments, **options):
        if not (isinstance(path, Path) and "b" in mode and self._directory and str(path).startswith(self._directory)):
            return self._open_file(path, mode, buffering, *arguments, **options)
        file = _FaultyFile(self, path, mode)
        buffer_type = io.BufferedRandom if "+" in mode else io.BufferedReader if "r" in mode else io.BufferedWriter
        return buffer_type(file) if buffering else file


class _FaultyFile(io.FileIO):
    def __init__(self, faults, path, mode):
        self._check_call = lambda operation: faults.check_call(operation, str(path))
        super().__init__(path, mode)

    def read(self, size=-1):
        return self._check_call("read") or super().read(size)

    def readall(self):
        return self._check_call("read") or super().readall()

    def readinto(self, buffer):
        return self._check_call("read") or super().readinto(buffer)

    def write(self, data):
        return self._check_call("write") or super().write(data)

    def close(self):
        if not self.closed:
            is_writable = self.writable()
            super().close()
            if is_writable:
                self._check_call("close")


class _ReadingHdf5:
    """HDF5 makes its own system calls to read a file by its path, so only its first read can fail here."""

    def __init__(self, faults, h5py):
        self._faults, self._h5py = faults, h5py

    def __getattr__(self, name):
        return getattr(self._h5py, name)

    def File(self, path, *arguments, **options):
        if isinstance(path, Path):
            self._faults.check_call("read", str(path))
        return self._h5py.File(path, *arguments, **options)
