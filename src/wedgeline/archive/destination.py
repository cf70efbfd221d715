"""Where jobs write on this host: the archive, with its marker and a directory for each run, or an export."""

import contextlib
import logging
import os
import secrets
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from wedgeline.archive.run_directory import RunDirectory, choose_run_directory, create_directory
from wedgeline.archive.write_once import NO_HARD_LINK_ERRNOS, publish_once, write_staged_file
from wedgeline.audit.export_audit import create_host_path
from wedgeline.client.archive_reader import get_layout
from wedgeline.client.client import Client
from wedgeline.errors import StorageError, WedgelineError
from wedgeline.formats.export_layout import MARKER_NAME, read_marker
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol import control
from wedgeline.storage.disk_reader import DiskReader
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.files import open_descriptor
from wedgeline.storage.mounts import describe_missing_mount, find_local_parent_mount, find_mount_point

DESCRIPTION_PATTERN = "*/*_run.json"
UNMOUNTED_HINT = "mount the archive, or, if it is gone for good, run `wedgeline archive DIR --forget` and start again"
UNCONFIRMED_NAME = ".wedgeline-unconfirmed"  # This file names the local file system on which the archive began.

logger = logging.getLogger(__name__)


class MarkerReplacedError(WedgelineError):
    """The path has another marker file of the archive than at `open_archive`, so it may now lead to a copy."""


def open_archive(
    client: Client,
    directory: Path,
    keeps_only_hits: bool,
    may_release: bool,
    is_repeat: bool = False,
    known_options: control.OpenArchive | None = None,
) -> control.ArchiveSettings:
    """Make `directory` the cluster's archive. If the registry knows the path, create nothing: it may be unmounted.

    `known_options` are those with which this archiver has last run. A registry that a reset has started knows no path,
    so it gets their marker id unless the directory has that marker now.
    """
    while True:
        with name_path_in_errors("read", directory):
            marker_id = read_marker(directory)  # The marker is read first, because that triggers an automount.
            if missing_mount := describe_missing_mount(directory):
                marker_id = ""
            marker_inode = (directory / MARKER_NAME).stat().st_ino if marker_id else 0
            identity = _identify_directory(directory) if marker_id else ""
        mount_point = create_host_path(find_mount_point(directory))
        request = control.OpenArchive(
            create_host_path(directory),
            marker_id,
            keeps_only_hits,
            may_release,
            marker_inode,
            mount_point,
            is_repeat,
            identity,
        )
        if known_options and marker_id != known_options.marker_id:
            request = replace(known_options, marker_inode=0, is_repeat=is_repeat, directory_identity="")
        reply = client.registry.call_any(request)
        if isinstance(reply, control.ArchiveSettings):
            if reply.options.marker_id == marker_id:
                check_file_system(directory)
            return reply
        assert isinstance(reply, control.MarkerRequest)
        if missing_mount:
            raise StorageError(missing_mount)
        if reply.expects_runs and not any(directory.glob(DESCRIPTION_PATTERN)):
            raise StorageError(f"{directory} lacks the runs that were archived there; {UNMOUNTED_HINT}")
        with name_path_in_errors("create", directory):
            create_directory(directory)
            if local_mount_point := find_local_parent_mount(directory):
                (directory / UNCONFIRMED_NAME).write_bytes(bytes(local_mount_point))
        check_file_system(directory)
        _create_marker(directory)


def _identify_directory(path: Path) -> str:
    status = path.stat()
    return f"{os.uname().nodename!a}:{status.st_dev}:{status.st_ino}"


def check_file_system(directory: Path) -> None:
    """Raise `StorageError` if the file system lacks a call that every job needs.

    Any other error, such as that of a full disk, may pass. It is left to the jobs, which retry and make status warn.
    """
    with contextlib.suppress(OSError), tempfile.TemporaryDirectory(prefix=".wedgeline-test-", dir=directory) as name:
        (subdirectory := Path(name, "subdirectory")).mkdir()
        path = Path(name, "file")
        temporary_path = write_staged_file(path, b"wedgeline", Staging(subdirectory))
        with DiskReader(temporary_path):  # `DiskReader` refuses a file system without O_DIRECT.
            pass
        if not _supports_hard_link(lambda: publish_once(temporary_path, path)):
            raise StorageError(
                f"the file system of {directory} has no hard links, which publishing a file without replacing another "
                "needs; choose another directory"
            )
        if not _supports_hard_link(lambda: os.link(path, subdirectory / "link")):
            logger.warning(
                "the file system of %s has no hard links between directories, so each stage and each reprocessed run "
                "gets its own copy of the frames",
                directory,
            )


def _supports_hard_link(create_link: Callable[[], None]) -> bool:
    try:
        create_link()
    except OSError as error:
        if error.errno not in NO_HARD_LINK_ERRNOS:
            raise
        return False
    return True


def _create_marker(directory: Path) -> None:
    def write_marker(staging: Staging) -> None:
        if not read_marker(directory):  # Another archiver may have written the marker meanwhile.
            write_staged_file(path, f"{secrets.token_hex(16)}\n".encode(), staging)
            staging.publish_file(path)

    path = directory / MARKER_NAME
    update_file(path, write_marker)


@dataclass(frozen=True)
class Destination:
    path: Path
    marker_id: str
    mount_point: control.HostPath | None = None  # This is the mount point below which an archiver has seen the marker.
    # The marker had this inode when the registry accepted the directory, or 0 if it was absent. None accepts any inode.
    marker_inode: int | None = None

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
        if self.marker_inode not in (None, (self.path / MARKER_NAME).stat().st_ino):
            raise MarkerReplacedError(f"{self.path} has been mounted or replaced on {os.uname().nodename}")
        return marker_id

    def describe_unconfirmed_mount(self) -> str | None:
        """Return why the archive may be below an unmounted mount point, or an empty string if that is ruled out.

        Return None if the path does not lead to the archive now. With one descriptor, no mount comes between the reads.
        """
        try:
            with open_descriptor(self.path, os.O_PATH) as descriptor:
                os.stat(MARKER_NAME, dir_fd=descriptor)
                try:
                    with open(UNCONFIRMED_NAME, "rb", opener=partial(os.open, dir_fd=descriptor)) as file:
                        mount_point = os.fsdecode(file.read())
                except FileNotFoundError:
                    return ""
        except FileNotFoundError:
            return None
        except OSError as error:
            return f"it is unknown whether the archive is mounted: {error}"
        return (
            f"the archive began in a directory of the local file system {mount_point} of {os.uname().nodename}, which "
            f"gets the only copy of released frames. If that is the right disk, remove {self.path / UNCONFIRMED_NAME}. "
            "If a mount is missing, first stop the archiver, and move the files to that mount"
        )

    def find_marker_conflict(self) -> str:
        """Return the error of a missing marker, unless this host evidently lacks the mount that has the marker.

        A second marker is always a conflict: two archivers started at once, and either may have the wrong disk.
        """
        with contextlib.suppress(OSError):  # The next job reports the error.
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
        self,
        info: control.RunInfo,
        descriptor: RunDescriptor,
        sources: Sequence[control.FrameLocation],
    ) -> tuple[RunDirectory, bool]:
        """Return the run's directory, and whether `sources` show that the registry has recorded it for the run."""
        recorded_names = [get_layout(each).path.name for each in sources if each.run_id == info.run_id]
        name = info.archive_name
        directory = choose_run_directory(self.path, descriptor, name, name in recorded_names, has_registry=True)
        return directory, directory.path.name != name or name in recorded_names

    def claim_directory(self, directory: RunDirectory, is_recorded: bool) -> None:
        """Create it only beside a marker. With one descriptor for both steps, an unmount cannot come between them."""
        with name_path_in_errors("create", directory.path), open_descriptor(self.path, os.O_PATH) as descriptor:
            os.stat(MARKER_NAME, dir_fd=descriptor)
            with contextlib.suppress(FileExistsError):
                os.mkdir(directory.path.name, dir_fd=descriptor)
        directory.claim(is_recorded)

    def select_locations(self, locations: list[control.FrameLocation]) -> list[control.FrameLocation]:
        """Return those of this archive, at this host's path. A job reads no other file system, which could hang."""
        root = create_host_path(self.path)
        own_locations = (each for each in locations if each.marker_id == self.marker_id)
        return list(
            dict.fromkeys(replace(each, directory=root.join_name(get_layout(each).path.name)) for each in own_locations)
        )


@dataclass(frozen=True)
class ExportDestination(Destination):
    """The directory of one run. Its manifest identifies it, and takes the place of a marker."""

    marker_id: str = ""
    data_name: str | None = None
    wedge_size: int | None = None

    def validate_marker(self) -> str:
        return self.marker_id

    def describe_unconfirmed_mount(self) -> str | None:
        return ""

    def choose_directory(
        self,
        info: control.RunInfo,
        descriptor: RunDescriptor,
        sources: Sequence[control.FrameLocation],
    ) -> tuple[RunDirectory, bool]:
        return RunDirectory(self.path, descriptor, self.data_name, self.wedge_size, has_registry=True), True

    def claim_directory(self, directory: RunDirectory, is_recorded: bool) -> None:
        if not directory.is_claimed():
            path = directory.layout.manifest_directory
            raise StorageError(f"{path} is gone; mount {self.path}, and repeat the command")
