"""The directory of a frame export: its claim for one run, its locks and the run's attachments."""

import fcntl
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from wedgeline.client.run import Run
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.export.disk_reader import evict_file
from wedgeline.formats.nxmx import get_master_file_name, get_wedge_file_name
from wedgeline.protocol.limits import validate_name
from wedgeline.storage.atomic_file import replace_atomically
from wedgeline.storage.files import sync_directory


class RunDescription(msgspec.Struct, frozen=True):
    """`run_id` and `creation_time` tell a run from a deleted one of the same name, and from one of another cluster."""

    name: str
    run_id: int
    creation_time: float
    processor: str
    wedge_size: int
    metadata: dict[str, Any]


@dataclass(frozen=True)
class ExportDirectory:
    path: Path
    run_name: str

    @property
    def master_path(self) -> Path:
        return self.path / get_master_file_name(self.run_name)

    @property
    def attachment_directory(self) -> Path:
        return self.path / f"{self.run_name}_attachments"

    def get_wedge_path(self, wedge_index: int) -> Path:
        return self.path / get_wedge_file_name(self.run_name, wedge_index)

    def list_wedge_indexes(self) -> list[int]:
        pattern = re.compile(re.escape(self.run_name) + r"_data_([0-9]+)\.h5")
        return sorted({int(match[1]) for match in map(pattern.fullmatch, os.listdir(self.path)) if match})

    @contextmanager
    def hold_lock(self, wedge_index: int | None = None) -> Iterator[None]:
        """Exclude other processes, on any host, from one wedge file, or for None from the files of the whole run."""
        with (self.path / f".{self.run_name}.lock").open("ab") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX, 1, 0 if wedge_index is None else wedge_index + 1, os.SEEK_SET)
            yield

    def prepare(self, run: Run, creation_time: float) -> None:
        """Claim the run's file names, and write verified copies of its metadata and attachments."""
        description = RunDescription(
            run.name, run.info.run_id, creation_time, run.processor, run.wedge_size, run.metadata
        )
        self.path.mkdir(parents=True, exist_ok=True)
        with self.hold_lock():
            self._claim_names(description)
            for name, payload in run.attachments.items():
                validate_name("attachment name", name)
                self.attachment_directory.mkdir(exist_ok=True)
                _write_verified_file(self.attachment_directory / name, payload)
        for directory in (self.path, *self.path.resolve().parents):  # Any of them can be new.
            if os.access(directory, os.R_OK | os.W_OK):
                sync_directory(directory)

    def _claim_names(self, description: RunDescription) -> None:
        """Refuse to replace files that this run did not write: they can be the only copy of other data."""
        description_path = self.path / f"{self.run_name}_run.json"
        if description_path.exists():
            is_foreign = _read_identity(description_path) != (description.run_id, description.creation_time)
        else:
            is_foreign = (
                bool(self.list_wedge_indexes()) or self.master_path.exists() or self.attachment_directory.exists()
            )
        if is_foreign:
            raise PreconditionError(
                f"{self.path} has files named {self.run_name}_* that are not an export of this run; "
                "choose another directory"
            )
        _write_verified_file(description_path, msgspec.json.encode(description) + b"\n")


def _read_identity(description_path: Path) -> tuple[int, float] | None:
    try:
        description = msgspec.json.decode(description_path.read_bytes(), type=RunDescription)
    except msgspec.DecodeError:
        return None
    return description.run_id, description.creation_time


def _write_verified_file(path: Path, payload: bytes) -> None:
    if not (path.exists() and _has_content(path, payload)):
        with replace_atomically(path, is_locked=True) as temporary_path:
            temporary_path.write_bytes(payload)
            if not _has_content(temporary_path, payload):
                raise StorageError(f"{path} differs from what was written to it; check the file system")


def _has_content(path: Path, payload: bytes) -> bool:
    evict_file(path)
    return path.read_bytes() == payload
