"""The files of `--calibration` and `--geometry`, which are read again whenever they change."""

import logging
import threading
import time
import warnings
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.geometry import Geometry
from wedgeline.formats.image_format import convert_geometry
from wedgeline.gateway.sls.header import MODULE_ROW_COUNT
from wedgeline.jungfrau.calibration import Calibration, decode_calibration, encode_calibration
from wedgeline.jungfrau.detector import MODULE_SHAPE
from wedgeline.jungfrau.geometry import parse_crystfel_geometry, validate_chip_coverage
from wedgeline.protocol.records import compute_checksum

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.1

_Content = TypeVar("_Content")


class LoadedCalibration(NamedTuple):
    calibration: Calibration
    payload: bytes
    checksum: int
    module_payloads: list[bytes]  # Each is the encoded calibration of one module, for the readers of its ports.


def load_calibration(payload: bytes, path: Path) -> LoadedCalibration:
    calibration = decode_calibration(payload, str(path))
    if calibration.shape[1:] != MODULE_SHAPE:
        raise InvalidRequestError(f"{path} has the shape {calibration.shape}, expected a stack of {MODULE_SHAPE}")
    module_payloads = []
    for index in range(calibration.shape[0]):
        module = calibration.select_rows(range(index * MODULE_ROW_COUNT, (index + 1) * MODULE_ROW_COUNT))
        module_payloads.append(
            encode_calibration(replace(module, module_ids=calibration.module_ids[index : index + 1]))
        )
    return LoadedCalibration(calibration, payload, compute_checksum(payload), module_payloads)


def load_geometry(payload: bytes, path: Path) -> Geometry:
    with warnings.catch_warnings(record=True) as caught_warnings:
        warnings.simplefilter("always")
        try:
            geometry = parse_crystfel_geometry(payload)
            validate_chip_coverage(geometry)
        except InvalidRequestError as error:
            raise InvalidRequestError(f"{path}: {error}") from None
    for warning in caught_warnings:
        logger.warning(str(warning.message), extra={"event": "wrong_geometry", "path": str(path)})
    return geometry


def validate_geometry_shape(geometry: Geometry, shape: tuple[int, ...]) -> Geometry:
    """Return `geometry`, or raise `InvalidRequestError` unless it describes exactly the modules of `shape`."""
    validate_chip_coverage(geometry, shape[0])
    return convert_geometry(geometry, shape)


@dataclass(frozen=True, slots=True)
class FileSnapshot(Generic[_Content]):
    """What a `WatchedFile` had loaded at one time."""

    content: _Content | str  # Text says why the file was unusable.

    def get_content(self) -> _Content:
        """Raise `InvalidRequestError` if the file was unusable: its earlier content could give wrong results."""
        if isinstance(self.content, str):
            raise InvalidRequestError(self.content)
        return self.content


class DetectorFiles(NamedTuple):
    """The files that were loaded when the first piece of an acquisition arrived. None is an option that is not set."""

    calibration: FileSnapshot[LoadedCalibration] | None = None
    geometry: FileSnapshot[Geometry] | None = None


class WatchedFile(threading.Thread, Generic[_Content]):
    """The constructor raises `InvalidRequestError` unless `load` accepts the file.

    The thread does the later reads, because a file system can block, and no image must wait for it.
    """

    def __init__(self, path: Path, load: Callable[[bytes, Path], _Content]) -> None:
        super().__init__(name="wedgeline-detector-file", daemon=True)
        self._path, self._load = path, load
        self._version = self._read_version()
        self._content: _Content | str = self._read_content()  # Text says why the file is unusable.

    def get_snapshot(self) -> FileSnapshot[_Content]:
        return FileSnapshot(self._content)

    def run(self) -> None:
        while True:
            time.sleep(POLL_INTERVAL)
            if (version := self._read_version()) == self._version:
                continue
            self._version = version
            try:
                self._content = self._read_content()
                logger.info("later acquisitions use the changed file", extra=self._get_log_fields("file_loaded"))
            except InvalidRequestError as error:
                self._content = str(error)
                logger.error(self._content, extra=self._get_log_fields("file_unusable"))

    def _get_log_fields(self, event: str) -> dict[str, str]:
        return {"event": event, "path": str(self._path)}

    def _read_version(self) -> tuple[int, ...]:
        try:
            status = self._path.stat()
        except OSError:
            return ()
        return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns

    def _read_content(self) -> _Content:
        try:
            return self._load(self._path.read_bytes(), self._path)
        except OSError as error:
            raise InvalidRequestError(f"cannot read {self._path}: {error.strerror}") from None
