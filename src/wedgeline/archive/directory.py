"""The directory of one run in an export or in the archive: its claim for that run, and the run's attachments."""

import os
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from wedgeline.archive.losses import iter_readable
from wedgeline.client.client import Client
from wedgeline.client.export_audit import read_attachment
from wedgeline.client.run import Run
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import FileOrigin, read_contents
from wedgeline.protocol import control
from wedgeline.protocol.limits import validate_name
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.files import sync_directory


class RunDescription(msgspec.Struct, frozen=True):
    """`run_id` and `creation_time` tell a run from a deleted one of the same name, and from one of another cluster.

    Version 0.2.0 did not write the last two fields.
    """

    name: str
    run_id: int
    creation_time: float
    processor: str | None
    wedge_size: int
    metadata: dict[str, Any]
    registry_id: str | None = None
    info: control.RunInfo | None = None

    @property
    def origin(self) -> FileOrigin | None:
        return FileOrigin(self.registry_id or "", self.info.frame_set_id) if self.info else None

    @classmethod
    def fetch(cls, client: Client, run: Run) -> "RunDescription":
        creation_time, registry_id = run.get_status(0).creation_time, client.registry.registry_id
        return cls(
            run.name, run.info.run_id, creation_time, run.processor, run.wedge_size, run.metadata, registry_id, run.info
        )


def read_description(path: Path, verifies_checksum: bool = False) -> RunDescription | None:
    """Pass `verifies_checksum` unless the values are compared with those of the registry."""
    try:
        payload = path.read_bytes()
        if verifies_checksum and verify_json_checksum(payload) is ChecksumState.INVALID:
            return None
        return msgspec.json.decode(payload, type=RunDescription)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def read_origin(wedge_paths: Iterable[Path]) -> FileOrigin | None:
    """Return the origin of the first readable file. Version 0.2.0 wrote none."""
    return next((contents.origin for contents in map(read_contents, wedge_paths) if contents), None)


class ExportDirectory(ExportLayout):
    def prepare(
        self, client: Client, run: Run, description: RunDescription, awaits_receivers: bool = False
    ) -> list[str]:
        """Claim the run's file names, and write its metadata and attachments. Return the names of lost attachments."""
        with name_path_in_errors("write to", self.path):
            if not self.has_description(description):
                update_file(self.description_path, partial(self._claim_names, description))
            lost_names = self._write_attachments(client, run.info, awaits_receivers)
            _sync_ancestors(self.path)
        return lost_names

    def has_description(self, description: RunDescription) -> bool:
        """Whether the file has exactly `description`, with its checksum."""
        try:
            return self.description_path.read_bytes() == encode_with_checksum(description)
        except FileNotFoundError:
            return False

    def is_claimed_by(self, description: RunDescription) -> bool:
        stored = read_description(self.description_path)
        return bool(stored and (stored.run_id, stored.creation_time) == (description.run_id, description.creation_time))

    def has_foreign_files(self, description: RunDescription) -> bool:
        """Tell whether the run's names belong to files that it did not write, which can be the last copy of others."""
        if self.is_claimed_by(description) or not self.path.is_dir():
            return False
        paths = (self.description_path, self.master_path, self.attachment_directory)
        has_files = any(map(Path.exists, paths)) or bool(self.list_wedge_indexes())
        return has_files and not self.is_claimed_by(description)  # Another slot can have claimed it meanwhile.

    def restore_description(self, description: RunDescription, is_recorded: bool) -> None:
        """Claim the directory again if its description is absent or damaged, and its files are those of the run.

        `is_recorded` says that the registry has it for the run. Otherwise only the wedge files can show that, and only
        for an original run, because a deleted run over the same frames can have had the name of a reprocessed one.
        """

        def is_own_directory() -> bool:
            stored = read_description(self.description_path)
            if stored and stored.run_id != description.run_id and stored.creation_time != description.creation_time:
                return False
            origin = read_origin(map(self.get_wedge_path, self.list_wedge_indexes()))
            if origin is None:  # Version 0.2.0 wrote none. Another cluster can have the same run id.
                return is_recorded and (stored is None or stored.registry_id == description.registry_id)
            is_original = description.info is not None and description.info.original_run is None
            return origin == description.origin and (is_recorded or is_original)

        def write_description(staging: Staging) -> None:
            if is_own_directory():
                self._write_description(description, staging)

        with name_path_in_errors("write to", self.path):
            if self.path.is_dir() and self.has_foreign_files(description) and is_own_directory():
                update_file(self.description_path, write_description)

    def validate_data_name(self, description: RunDescription) -> None:
        """Refuse an export whose wedge files would have the names that files or results use for other frames."""
        origin, data_name = description.origin, self.data_name or self.run_name
        with name_path_in_errors("read", self.path):
            others = list(filter(None, map(read_description, self.path.glob("*_run.json"))))
            is_taken = any(
                other.origin != origin and other.info.file_run_name == data_name
                for other in others
                if other.info and (other.name == data_name or START_ATTACHMENT in other.info.attachments)
            )
            if data_name != self.run_name and not any(other.name == data_name for other in others):
                paths = list(map(self.get_wedge_path, self.list_wedge_indexes()))
                is_ours = (contents.origin == origin for contents in map(read_contents, paths) if contents)
                is_taken |= bool(paths) and not any(is_ours)
        if is_taken:
            raise PreconditionError(
                f"in {self.path}, the names {data_name}_data_*.h5 belong to other frames; choose another directory"
            )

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

    def _claim_names(self, description: RunDescription, staging: Staging) -> None:
        if self.has_foreign_files(description):
            raise PreconditionError(
                f"{self.path} has files named {self.run_name}_* that are not an export of this run; "
                "choose another directory"
            )
        self._write_description(description, staging)

    def _write_description(self, description: RunDescription, staging: Staging) -> None:
        write_verified_file(self.description_path, encode_with_checksum(description), staging)

    def _write_attachments(self, client: Client, run: control.RunInfo, awaits_receivers: bool) -> list[str]:
        reader = Run(client.registry, client.records, run).objects
        absent_names = sorted(run.attachments.keys() - self.read_attachments(run).keys())
        for name, payload in iter_readable(
            client,
            run.run_id,
            absent_names.copy(),
            lambda names, timeout: (reader.read_attachment(name, timeout) for name in names),
            lambda lost_records, name: lost_records.has_object(run.attachments[name]),
            awaits_receivers,
        ):
            self.attachment_directory.mkdir(exist_ok=True)
            path = self.attachment_directory / name
            update_file(path, partial(write_verified_file, path, payload))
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


def write_verified_file(path: Path, payload: bytes, staging: Staging) -> None:
    temporary_path = staging.get_temporary_path(path)
    temporary_path.write_bytes(payload)
    evict_file(temporary_path)
    if temporary_path.read_bytes() != payload:
        raise StorageError(f"{path} differs from what was written to it; check the file system")
    staging.publish_file(path)
