"""Where jobs write on this host: the archive, with its marker and a directory for each run, or an export."""

import contextlib
import dataclasses
import os
import secrets
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from wedgeline.archive.directory import ExportDirectory, RunDescription, create_directory, read_description
from wedgeline.client.archive_reader import get_layout
from wedgeline.client.client import Client
from wedgeline.client.export_audit import create_host_path
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import MARKER_NAME, read_marker
from wedgeline.protocol import control
from wedgeline.storage.disk_reader import DiskReader
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.mounts import describe_missing_mount, find_mount_point

DESCRIPTION_PATTERN = "*/*_run.json"
UNMOUNTED_HINT = "mount the archive, or, if it is gone for good, run `wedgeline archive DIR --forget` and start again"


def open_archive(client: Client, directory: Path, keeps_only_hits: bool, may_release: bool) -> control.ArchiveSettings:
    """Make `directory` the cluster's archive. If the registry knows the path, create nothing: it may be unmounted."""
    while True:
        with name_path_in_errors("read", directory):
            marker_id = read_marker(directory)  # First, because it triggers an automount.
            if missing_mount := describe_missing_mount(directory):
                marker_id = ""
            marker_inode = (directory / MARKER_NAME).stat().st_ino if marker_id else 0
        mount_point = create_host_path(find_mount_point(directory))
        request = control.OpenArchive(
            create_host_path(directory), marker_id, keeps_only_hits, may_release, marker_inode, mount_point
        )
        reply = client.registry.call_any(request)
        if isinstance(reply, control.ArchiveSettings):
            return reply
        assert isinstance(reply, control.MarkerRequest)
        if missing_mount:
            raise StorageError(missing_mount)
        if reply.expects_runs and not any(directory.glob(DESCRIPTION_PATTERN)):
            raise StorageError(f"{directory} lacks the runs that were archived there; {UNMOUNTED_HINT}")
        _create_marker(directory)


def _create_marker(directory: Path) -> None:
    def write_marker(staging: Staging) -> None:
        if not read_marker(directory):  # Another archiver can have been first.
            staging.get_temporary_path(path).write_text(f"{secrets.token_hex(16)}\n")
            with DiskReader(staging.get_temporary_path(path)):  # Refuses a file system that permits no verification.
                staging.publish_file(path)

    path = directory / MARKER_NAME
    create_directory(directory)
    update_file(path, write_marker)


@dataclass(frozen=True)
class Destination:
    path: Path
    marker_id: str
    mount_point: control.HostPath | None = None  # Where an archiver has seen the marker.

    def validate_marker(self) -> str:
        """Return the id in the marker."""
        if (marker_id := read_marker(self.path)) != self.marker_id:
            problem = "has the marker of another archive" if marker_id else f"lacks the file {MARKER_NAME}"
            hint, (expected, actual) = UNMOUNTED_HINT, self._get_mount_points()
            if self.mount_point and expected in actual.parents:
                hint = (
                    f"the marker and the files {self.path}/* were written to the file system {expected} of "
                    f"{self.mount_point.host}, where mounting {actual} hides them; move them to that mount"
                )
            raise StorageError(f"{self.path} {problem} on {os.uname().nodename}; {hint}")
        return marker_id

    def find_marker_conflict(self) -> str:
        """Return the error of a missing marker, unless this host evidently lacks the mount that has the marker.

        A second marker is always a conflict: two archivers started at once, and either may have the wrong disk.
        """
        with contextlib.suppress(OSError):  # A job reports it.
            try:
                self.validate_marker()
            except StorageError as error:
                expected, actual = self._get_mount_points()
                return "" if actual in expected.parents and not read_marker(self.path) else str(error)
        return ""

    def _get_mount_points(self) -> tuple[Path, Path]:
        """Return the mount point that has the marker, and the one that has `path` on this host."""
        actual = find_mount_point(self.path)
        return Path(os.fsdecode(self.mount_point.path)) if self.mount_point else actual, actual

    def choose_directory(
        self, description: RunDescription, locations: Sequence[control.FrameLocation] = ()
    ) -> ExportDirectory:
        """The name of a run can belong to a deleted run. No run has "@" in its name.

        A directory whose description is lost stays the run's. `locations` are those that the registry has recorded.
        """
        assert description.info is not None
        name = description.info.archive_name
        named = ExportDirectory(self.path / name, name, description.info.file_run_name)
        unique_path = self.path / f"{name}@{description.run_id}-{description.creation_time:.0f}"
        unique = dataclasses.replace(named, path=unique_path)
        with name_path_in_errors("read", named.path):
            if unique_path.exists():
                unique.restore_description(description, is_recorded=True)
                return unique
            recorded_names = [get_layout(each).path.name for each in locations if each.run_id == description.run_id]
            named.restore_description(description, name in recorded_names)
            return unique if named.path.is_file() or named.has_foreign_files(description) else named

    def iter_directories(self, locations: list[control.FrameLocation]) -> Iterator[ExportDirectory]:
        """Yield `locations` as this host has them, except those that are gone or now belong to another run."""
        for location in locations:
            path = self.path / get_layout(location).path.name
            directory = ExportDirectory(path, location.run_name, location.data_name)
            description = read_description(directory.description_path)
            if description and description.run_id == location.run_id:
                yield directory


@dataclass(frozen=True)
class ExportDestination(Destination):
    """The directory of one run. Its description identifies it, and takes the place of a marker."""

    marker_id: str = ""
    data_name: str | None = None

    def validate_marker(self) -> str:
        return self.marker_id

    def choose_directory(
        self, description: RunDescription, locations: Sequence[control.FrameLocation] = ()
    ) -> ExportDirectory:
        directory = ExportDirectory(self.path, description.name, self.data_name or description.name)
        if not directory.is_claimed_by(description):
            raise StorageError(f"{directory.description_path} is gone; mount {self.path}, and repeat the command")
        return directory
