"""The directory of a frame export: its claim for one run, the run's attachments, and its record in the registry."""

import os
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.export_audit import create_host_path, read_attachment
from wedgeline.client.run import Run
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.export.losses import iter_readable
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.protocol import control
from wedgeline.protocol.limits import validate_name
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.files import sync_directory


class RunDescription(msgspec.Struct, frozen=True):
    """`run_id` and `creation_time` tell a run from a deleted one of the same name, and from one of another cluster."""

    name: str
    run_id: int
    creation_time: float
    processor: str | None
    wedge_size: int
    metadata: dict[str, Any]


class ExportDirectory(ExportLayout):
    def prepare(self, client: Client, run: Run, creation_time: float) -> list[str]:
        """Claim the run's file names, and write its metadata and attachments. Return the names of lost attachments."""
        description = RunDescription(
            run.name, run.info.run_id, creation_time, run.processor, run.wedge_size, run.metadata
        )
        with name_path_in_errors("write to", self.path):
            if self._read_description() != description:
                update_file(self.description_path, partial(self._claim_names, description))
            lost_names = self._write_attachments(client, run.info)
            _sync_ancestors(self.path)
        return lost_names

    def has_foreign_files(self, run_id: int, creation_time: float) -> bool:
        """Tell whether the run's names belong to files that it did not write, which can be the last copy of others."""
        if description := self._read_description():
            return (description.run_id, description.creation_time) != (run_id, creation_time)
        paths = (self.description_path, self.master_path, self.attachment_directory)
        return self.path.is_dir() and (any(map(Path.exists, paths)) or bool(self.list_wedge_indexes()))

    def read_attachments(self, run: control.RunInfo) -> dict[str, bytes]:
        """Return the attachments of which the directory has an intact copy."""
        for name in run.attachments:
            validate_name("attachment name", name)
        with name_path_in_errors("read", self.attachment_directory):
            return {
                name: payload
                for name, pointer in run.attachments.items()
                if (payload := read_attachment(self.attachment_directory / name, pointer)) is not None
            }

    def record_frames(self, client: Client, run_id: int, frames: BitMap, absent_frames: BitMap) -> None:
        """Tell the registry of this directory, and that it was found to hold `frames` and to lack `absent_frames`."""
        frames.run_optimize()
        request = control.RecordExport(
            run_id, create_host_path(self.path), frames.serialize(), absent_frames.serialize()
        )
        client.registry.call(request, control.Done, DEFAULT_TIMEOUT)

    def _read_description(self) -> RunDescription | None:
        try:
            return msgspec.json.decode(self.description_path.read_bytes(), type=RunDescription)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return None

    def _claim_names(self, description: RunDescription, staging: Staging) -> None:
        if self.has_foreign_files(description.run_id, description.creation_time):
            raise PreconditionError(
                f"{self.path} has files named {self.run_name}_* that are not an export of this run; "
                "choose another directory"
            )
        _write_verified_file(self.description_path, msgspec.json.encode(description) + b"\n", staging)

    def _write_attachments(self, client: Client, run: control.RunInfo) -> list[str]:
        absent_names = sorted(run.attachments.keys() - self.read_attachments(run).keys())
        for name, payload in iter_readable(
            client,
            run.run_id,
            absent_names.copy(),
            lambda names, timeout: client.records.iter_objects(
                [run.attachments[name] for name in names], run.primaries, timeout
            ),
            lambda lost_records, name: lost_records.has_object(run.attachments[name]),
        ):
            self.attachment_directory.mkdir(exist_ok=True)
            path = self.attachment_directory / name
            update_file(path, partial(_write_verified_file, path, payload))
            absent_names.remove(name)
        return absent_names


def create_directory(path: Path) -> None:
    with name_path_in_errors("create", path):
        path.mkdir(parents=True, exist_ok=True)
        _sync_ancestors(path)


def _sync_ancestors(path: Path) -> None:
    for directory in (path, *path.resolve().parents):  # Any of them can be new.
        if os.access(directory, os.R_OK | os.W_OK):
            sync_directory(directory)


def export_attachments(client: Client, run: Run, output_directory: Path) -> tuple[ExportDirectory, list[str]]:
    """Prepare `output_directory` for `run` and record it. Return it with the names of the lost attachments."""
    directory = ExportDirectory(output_directory.resolve(), run.name)
    create_directory(directory.path)
    lost_names = directory.prepare(client, run, run.get_status(0).creation_time)
    directory.record_frames(client, run.info.run_id, BitMap(), BitMap())
    return directory, lost_names


def _write_verified_file(path: Path, payload: bytes, staging: Staging) -> None:
    temporary_path = staging.get_temporary_path(path)
    temporary_path.write_bytes(payload)
    evict_file(temporary_path)
    if temporary_path.read_bytes() != payload:
        raise StorageError(f"{path} differs from what was written to it; check the file system")
    staging.publish_file(path)
