"""Reads frames that have left the receivers from the archive's wedge files, and reports those that are lost."""

import contextlib
import os
import socket
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from pyroaring import BitMap

from wedgeline.errors import IncompleteRunError, PreconditionError, UnavailableError, WedgelineError
from wedgeline.formats.export_layout import ExportLayout, read_marker
from wedgeline.formats.file_version import describe_unmigrated_file
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.protocol import control
from wedgeline.protocol.records import Row, decode_bitmap
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.storage.migration_lock import is_being_migrated

REPORT_TIMEOUT = 5.0
MIGRATION_POLL_INTERVAL = 0.2


class ArchiveReadError(UnavailableError):
    """No file has the frames `frame_numbers`, or a result or attachment, so a retry is of no use.

    `directory_ids` are the directories of an archive that are known to lack them.
    """

    def __init__(self, message: str, frame_numbers: Iterable[int] = (), directory_ids: Iterable[int] = ()) -> None:
        super().__init__(message)
        self.frame_numbers = set(frame_numbers)
        self.directory_ids = set(directory_ids)

    @property
    def is_loss(self) -> bool:
        """Whether the records are known to be lost. If not, the archive may only be unmounted on this host."""
        return bool(self.directory_ids)

    def create_reports(self, run_id: int) -> list[control.ReportFiles]:
        frames = BitMap(self.frame_numbers)
        return [
            control.ReportFiles(run_id, directory_id, control.EMPTY_BITMAP, frames.serialize(), not frames)
            for directory_id in sorted(self.directory_ids)
        ]


class DamagedDirectoryError(ArchiveReadError):
    """A directory that `open_archive` reads lacks a record that it should have."""

    @property
    def is_loss(self) -> bool:
        return True


class NoResultsError(IncompleteRunError):
    """An export that `open_archive` reads has no file of results, so it does not show which ones exist."""


def send_reports(registry: RegistryClient, reports: Iterable[control.ReportFiles]) -> None:
    """The caller's own outcome matters more than a report, which the next read or the scrub repeats."""
    with contextlib.suppress(WedgelineError):
        for report in reports:
            registry.call(report, control.Done, REPORT_TIMEOUT)


@contextlib.contextmanager
def report_losses(registry: RegistryClient, run_id: int) -> Iterator[None]:
    try:
        yield
    except ArchiveReadError as error:
        send_reports(registry, error.create_reports(run_id))
        raise


def get_layout(location: control.FrameLocation) -> ExportLayout:
    return ExportLayout(Path(os.fsdecode(location.directory.path)), location.run_name, location.data_name)


def is_mounted(location: control.FrameLocation) -> bool:
    """Whether this host has the archive of `location`. An export, or an archive without an id, has only its path."""
    path = get_layout(location).path
    if not location.marker_id:
        return os.access(path, os.R_OK | os.X_OK)
    with contextlib.suppress(OSError):
        return read_marker(path.parent) == location.marker_id and _is_readable_or_absent(path)
    return False


def can_confirm_loss(location: control.FrameLocation, *paths: Path) -> bool:
    """Whether a failed read of `paths` shows a loss, and not a missing mount, permission or migration."""
    if not (location.marker_id and is_mounted(location) and all(map(_is_readable_or_absent, paths))):
        return False
    return not (describe_unmigrated_directory(location) or any(map(describe_unmigrated_file, paths)))


def describe_unmigrated_directory(location: control.FrameLocation) -> str | None:
    """Return the error that names `wedgeline migrate`, if the directory needs it."""
    with contextlib.suppress(OSError):
        try:
            get_layout(location).require_migrated()
        except PreconditionError as error:
            return str(error)
    return None


def list_wedge_files(location: control.FrameLocation, wedge_index: int) -> list[Path]:
    """Return the record files of a wedge. If there are none, or they cannot be listed, return where they belong."""
    layout = get_layout(location)
    data_directory, primary_path = layout.get_data_directory(wedge_index), layout.get_wedge_path(wedge_index)
    with contextlib.suppress(OSError):
        if paths := list_record_paths(layout, wedge_index):
            return paths
        if primary_path.is_file():
            return [data_directory / "*.h5"]
    return [primary_path if _is_readable_or_absent(data_directory) else data_directory]


def describe_unusable_wedge(location: control.FrameLocation, wedge_index: int) -> str:
    paths = list_wedge_files(location, wedge_index)
    problem = describe_unmigrated_directory(location) or describe_unmigrated_file(paths[-1])
    return problem or describe_unusable_file(paths[0], location.directory.host)


def _is_readable_or_absent(path: Path) -> bool:
    try:
        path.stat()
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return os.access(path, os.R_OK)


def describe_unusable_file(path: Path, host: str) -> str:
    if os.path.exists(path):
        return (
            f"{path} is incomplete, damaged or overwritten" if os.access(path, os.R_OK) else f"{path} may not be read"
        )
    origin = "" if host == socket.gethostname() else f" on this host (it was written on {host})"
    return f"{path} does not exist{origin}"


def restore_lost_rows(saved_rows: Iterable[Row], file_rows: Iterable[Row]) -> list[Row]:
    """Where the registry has lost a checksum, which a size of 0 shows, rely on the one that the file has."""
    by_number = {row[0]: row for row in file_rows}
    return [row if row[1] else by_number.get(row[0], row) for row in saved_rows]


def select_trusted_rows(location: control.FrameLocation, saved_rows: list[Row]) -> list[Row]:
    """Omit the rows without a checksum if the directory of `location` now belongs to another run of the same name."""
    if not all(row[1] for row in saved_rows):
        with contextlib.suppress(OSError):
            if (identity := get_layout(location).read_identity()) and identity.run_id != location.run_id:
                return [row for row in saved_rows if row[1]]
    return saved_rows


def iter_archived_frames(
    archived: control.ArchivedFrames, rows: list[Row], timeout: float = 0.0
) -> Iterator[tuple[int, bytes]]:
    """Yield the number and the verified payload for each of the sorted `rows`.

    While a migration of the archive is at work, wait up to `timeout` seconds for a frame that cannot be read.
    """
    read_count, deadline = 0, None
    while read_count < len(rows):
        first_count = read_count
        for location, path in _iter_source_files(archived, rows[read_count][0]):
            for frame in _iter_file_frames(location, path, rows, read_count):
                read_count += 1
                yield frame
            if read_count > first_count:
                break
        else:
            deadline = deadline or time.monotonic() + timeout
            archive_paths = {get_layout(location).path.parent for location in archived.locations}
            if time.monotonic() >= deadline or not any(map(is_being_migrated, archive_paths)):
                raise _create_error(archived, rows, read_count)
            time.sleep(MIGRATION_POLL_INTERVAL)
            continue
        deadline = None


def _iter_source_files(archived: control.ArchivedFrames, number: int) -> Iterator[tuple[control.FrameLocation, Path]]:
    """Yield each file that can hold frame `number`, including one that has superseded a file since it was yielded."""
    for location in archived.locations:
        seen_paths: list[Path] = []
        wedge_index = number // location.wedge_size
        while paths := [path for path in list_wedge_files(location, wedge_index) if path not in seen_paths]:
            seen_paths += paths
            yield from ((location, path) for path in paths)


def _iter_file_payloads(location: control.FrameLocation, path: Path, rows: list[Row]) -> Iterator[tuple[Row, bytes]]:
    """Yield those of `rows` that are intact in `path`."""
    from wedgeline.formats.wedge_file import (
        iter_intact_payloads,
    )  # Importing h5py would slow the start of every worker.

    if not os.path.isfile(path) or describe_unmigrated_file(path):
        return
    expected_rows = {row[0]: row for row in select_trusted_rows(location, rows)}
    for row, payload in iter_intact_payloads(path, expected_rows, verifies_chunks=False):
        if restore_lost_rows([expected_rows[row[0]]], [row]) == [row]:
            yield row, payload


def _iter_file_frames(
    location: control.FrameLocation, path: Path, rows: list[Row], start: int
) -> Iterator[tuple[int, bytes]]:
    """Yield the frames of `rows` from the index `start` on, for as long as one wedge file has them."""
    wedge_rows = rows[start : start + location.wedge_size]
    for expected_row, (row, payload) in zip(wedge_rows, _iter_file_payloads(location, path, wedge_rows), strict=False):
        if row[0] != expected_row[0]:
            return
        yield row[0], payload


def _find_unreadable_frames(archived: control.ArchivedFrames, rows: list[Row], start: int) -> set[int]:
    """Return the frame at the index `start`, and the later ones that the same files lack too."""
    first_frame = rows[start][0]
    stops = ((first_frame // location.wedge_size + 1) * location.wedge_size for location in archived.locations)
    stop = min(stops, default=rows[-1][0] + 1)
    wedge_rows = [row for row in rows[start : start + stop - first_frame] if row[0] < stop]
    sources = _iter_source_files(archived, first_frame)
    readable = {row[0] for location, path in sources for row, _ in _iter_file_payloads(location, path, wedge_rows)}
    return {first_frame} | ({row[0] for row in wedge_rows} - readable)


def _create_error(archived: control.ArchivedFrames, rows: list[Row], start: int) -> ArchiveReadError:
    number = rows[start][0]
    if number in decode_bitmap(archived.discarded_frames):
        return ArchiveReadError(f"frame {number} was discarded by `wedgeline archive --keep hits`", [number])
    problems, directory_ids = [], []
    for location in archived.locations:
        problems.append(describe_unusable_wedge(location, wedge_index := number // location.wedge_size))
        if can_confirm_loss(location, *list_wedge_files(location, wedge_index)):
            directory_ids.append(location.directory_id)
    message = f"frame {number} is only in the archive, but {'; '.join(dict.fromkeys(problems))}"
    return ArchiveReadError(message, _find_unreadable_frames(archived, rows, start), directory_ids)
