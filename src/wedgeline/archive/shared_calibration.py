"""Gives the directory of a short JUNGFRAU run the calibration that the cluster stores once, in its `calibration_run`.

The file has the path that the attachment would have, and the run's metadata has its checksum. A scan has thousands of
runs with one calibration, so neighboring directories that one process writes share the file by hard links.
"""

import contextlib
from collections.abc import Callable, Iterable
from pathlib import Path

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.write_once import create_subdirectory, publish_once, write_staged_file
from wedgeline.errors import StorageError
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.jungfrau.calibration_run import (
    get_calibration_run_name,
    has_calibration_checksum,
    read_intact_calibration,
)
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file

# This maps the parent of a run's directory and the name of a calibration's run to the latest intact file there.
_latest_paths: dict[tuple[Path, str], Path] = {}


def read_shared_calibration(directory: RunDirectory) -> bytes | None:
    """Return None unless `directory` has an intact copy of the calibration that its run names."""
    with name_path_in_errors("read", path := _get_path(directory)):
        return read_intact_calibration(path, directory.descriptor)


def update_shared_calibration(directory: RunDirectory, iter_calibrations: Callable[[str], Iterable[bytes]]) -> bool:
    """Write the calibration that the run names, unless `directory` has it. Return False if it stays absent.

    `iter_calibrations` yields the calibration of each run with a name. It is called only if no file can be linked.
    """
    descriptor, path = directory.descriptor, _get_path(directory)
    if (run_name := get_calibration_run_name(descriptor)) is None:
        return True
    key = directory.path.parent, run_name
    if read_shared_calibration(directory) is None:
        with name_path_in_errors("write to", directory.path):
            create_subdirectory(directory.path, path.parent)
        if not (key in _latest_paths and _link_intact_file(_latest_paths[key], path, descriptor)):
            payloads = (each for each in iter_calibrations(run_name) if has_calibration_checksum(each, descriptor))
            if (payload := next(payloads, None)) is None:
                return False
            _write_file(path, payload, descriptor)
    _latest_paths[key] = path
    return True


def _get_path(directory: RunDirectory) -> Path:
    return directory.layout.attachment_directory / CALIBRATION_ATTACHMENT


def _link_intact_file(source_path: Path, path: Path, descriptor: RunDescriptor) -> bool:
    """Return False if `source_path` is gone or damaged, or if the file system refuses a further link."""
    with contextlib.suppress(OSError, StorageError):
        if read_intact_calibration(source_path, descriptor) is not None:
            update_file(path, lambda staging: staging.link_file(source_path, path))
            return True
    return False


def _write_file(path: Path, payload: bytes, descriptor: RunDescriptor) -> None:
    """Another slot may have published the file since the caller's check, and an intact file is never removed."""

    def publish_file(staging: Staging) -> None:
        if read_intact_calibration(path, descriptor) is None:
            temporary_path = write_staged_file(path, payload, staging)
            staging.remove_file(path)
            publish_once(temporary_path, path)

    update_file(path, publish_file)
