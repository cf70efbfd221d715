"""Reads the recorded exports of a run from the disk, to find out what they still hold."""

import os
import socket
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from pyroaring import BitMap

from wedgeline.client.archive_reader import describe_unusable_file, get_layout, restore_lost_rows
from wedgeline.errors import ProtocolError, StorageError
from wedgeline.formats.result_file import ResultFile
from wedgeline.formats.wedge_file import iter_intact_views
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, Row, decode_bitmap, find_wedges, unpack_rows
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.storage.disk_reader import DiskReader, evict_file, limit_page_cache

MAX_LISTED_PROBLEM_COUNT = 3

# `map`, or the `map` of a process pool. Threads would not help: h5py holds one lock for every call into HDF5.
FileMapper = Callable[[Callable[[Path], set[Row] | str], Iterable[Path]], Iterator[set[Row] | str]]


def create_host_path(path: Path) -> control.HostPath:
    return control.HostPath(socket.gethostname(), os.fsencode(path))


def read_intact_rows(path: Path) -> set[Row]:
    """Return the row of each frame that can be restored from a wedge file, read from the disk and not the cache."""
    with DiskReader(path) as reader:
        return {row for row, _ in limit_page_cache(iter_intact_views(reader), reader.fileno())}


def read_attachment(path: Path, pointer: ObjectPointer) -> bytes | None:
    """Return None unless the disk has the attachment `pointer` at `path`."""
    if not (path.is_file() and path.stat().st_size == pointer.size):
        return None
    evict_file(path)
    payload = path.read_bytes()
    return payload if ObjectPointer.create(pointer.collection_id, pointer.object_id, payload) == pointer else None


def _read_rows_or_error(path: Path) -> set[Row] | str:
    try:
        return read_intact_rows(path) if path.is_file() else set()
    except (OSError, StorageError, ProtocolError) as error:
        return str(error)


class ExportAudit:
    def __init__(self, registry: RegistryClient, run: control.RunInfo, timeout: float, map_files: FileMapper) -> None:
        self._registry = registry
        self._run = run
        self._timeout = timeout
        self._map_files = map_files
        self._problems: list[str] = []

    def verify_contents(self) -> control.RunContents:
        """Return the part of what a deletion would remove that has a whole copy at a recorded location."""
        contents = self._registry.call(control.PlanDeletion(self._run.run_id), control.RunContents, self._timeout)
        exports = self._registry.call(control.GetExports(self._run.run_id), control.ExportList, self._timeout)
        return control.RunContents(
            self.verify_frames(decode_bitmap(contents.frames), exports.frame_locations).serialize(),
            self._verify_results(exports.result_files).serialize(),
            [name for name in contents.attachments if self._verify_attachment(name, exports.frame_locations)],
        )

    def describe_problems(self) -> str:
        """Return a clause for each of the first files that lacked something, or an empty string."""
        omitted_count = len(self._problems) - MAX_LISTED_PROBLEM_COUNT
        ending = [f"{omitted_count} more files fail too"] if omitted_count > 0 else []
        return "; ".join(self._problems[:MAX_LISTED_PROBLEM_COUNT] + ending)

    def verify_frames(self, frames: BitMap, locations: list[control.FrameLocation]) -> BitMap:
        verified_frames = BitMap()
        for location in locations:
            wedge_size = location.wedge_size
            wedge_indexes = find_wedges(frames - verified_frames, wedge_size)
            paths = list(map(get_layout(location).get_wedge_path, wedge_indexes))
            for index, path, rows in zip(
                wedge_indexes, paths, self._map_files(_read_rows_or_error, paths), strict=True
            ):
                if rows and not isinstance(rows, str):
                    request = control.GetFrameTable(
                        self._run.run_id, index * wedge_size, wedge_size, awaits_reports=False
                    )
                    table = self._registry.call(request, control.FrameTable, self._timeout).table
                    verified_frames.update(row[0] for row in restore_lost_rows(unpack_rows(table), rows) if row in rows)
                if not frames & BitMap(range(index * wedge_size, (index + 1) * wedge_size)) <= verified_frames:
                    self._add_problem(path, location.directory.host, rows if isinstance(rows, str) else None)
        return verified_frames

    def _verify_results(self, files: list[control.HostPath]) -> BitMap:
        verified_wedges, run_id = BitMap(), self._run.run_id
        status = self._registry.call(control.GetRunStatus(run_id, 0), control.RunStatusReply, self._timeout).status
        for file in files:
            if len(verified_wedges) >= status.completed_wedge_count:
                break
            path, cursor = Path(os.fsdecode(file.path)), 0
            try:
                result_file = ResultFile(path, status.creation_time)
                if result_file.index:
                    evict_file(path)
                while page := self._list_results(cursor):
                    verified_wedges.update(
                        entry.wedge_index for entry in page if result_file.read_part(entry) is not None
                    )
                    cursor = page[-1].cursor
                if len(verified_wedges) < status.completed_wedge_count:
                    self._add_problem(
                        path, file.host, None if result_file.index or not path.exists() else "no valid index"
                    )
            except OSError as error:
                self._add_problem(path, file.host, str(error))
        return verified_wedges

    def _list_results(self, cursor: int) -> list[control.AcceptedResult]:
        request = control.ListResults(self._run.run_id, cursor)
        return self._registry.call(request, control.ResultList, self._timeout).results

    def _verify_attachment(self, name: str, locations: list[control.FrameLocation]) -> bool:
        for location in locations:
            path = get_layout(location).attachment_directory / name
            try:
                if read_attachment(path, self._run.attachments[name]) is not None:
                    return True
                if location.run_name == self._run.name:
                    self._add_problem(path, location.directory.host, None)
            except OSError as error:
                self._add_problem(path, location.directory.host, str(error))
        return False

    def _add_problem(self, path: Path, host: str, error: str | None) -> None:
        self._problems.append(f"{path} cannot be read ({error})" if error else describe_unusable_file(path, host))
