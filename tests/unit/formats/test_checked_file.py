"""An HDF5 file is either right, or its writer raises an error."""

import errno
import io
from pathlib import Path

import pytest

from wedgeline.errors import StorageError
from wedgeline.formats.wedge_file import write_wedge_file


def test_each_failed_write_of_a_scratch_file_is_raised(tmp_path, monkeypatch):
    class FailingFile(io.FileIO):
        def write(self, data):
            write_sizes.append(len(data))
            if len(write_sizes) == failing_write:
                raise OSError(errno.ENOSPC, "No space left on device")
            return super().write(data)

    def write_file():
        write_sizes.clear()
        write_wedge_file(tmp_path / "wedge.h5", "run", range(2), [(0, b"first"), (1, b"second")], None)

    write_sizes, failing_write = [], None
    monkeypatch.setattr(Path, "open", lambda path, mode, **_: FailingFile(path, mode))
    write_file()
    assert len(write_sizes) > 5, "HDF5 writes past the file object"
    for failing_write in range(1, len(write_sizes) + 1):  # noqa: B007
        with pytest.raises(StorageError, match="No space left on device"):
            write_file()
