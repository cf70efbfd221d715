"""Reads the recorded exports of a run from the disk, to find out what they still hold."""

import contextlib
import os
import socket
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.client.archive_reader import (
    can_confirm_loss,
    describe_unusable_file,
    get_layout,
    is_mounted,
    restore_lost_rows,
    select_trusted_rows,
    send_reports,
)
from wedgeline.client.run_reader import RunReader
from wedgeline.errors import PreconditionError, ProtocolError, RunNotFoundError, StorageError, UnavailableError
from wedgeline.formats.continuation import get_first_image_id
from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import verify_json_checksum
from wedgeline.formats.legacy_files import is_complete_file, is_complete_master
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.result_file import ResultFile
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage
from wedgeline.formats.wedge_file import iter_intact_views, read_contents
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import (
    ObjectPointer,
    Row,
    Series,
    decode_bitmap,
    find_wedges,
    format_numbers,
    unpack_rows,
)
from wedgeline.storage.disk_reader import DiskReader, evict_file, limit_page_cache

MAX_LISTED_PROBLEM_COUNT = 3

# `map`, or the `map` of a process pool. Threads would not help: h5py holds one lock for every call into HDF5.
FileMapper = Callable[[Callable[[Path], set[Row] | str], Iterable[Path]], Iterator[set[Row] | str]]


class _StoredDescription(msgspec.Struct):
    metadata: dict[str, Any]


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


def _read_rows_or_error(attachments: dict[str, bytes], path: Path) -> set[Row] | str:
    """A file whose metadata is damaged, or lacks the start message of `attachments`, holds no frame for its readers."""
    try:
        rows = read_intact_rows(path) if path.is_file() else set()
        if not rows or (contents := read_contents(path)) is None:
            return set()
        has_corrupt_frames = rows != set(contents.rows)
        return (
            rows if has_corrupt_frames or is_complete_file(path, contents, load_start_message(attachments)) else set()
        )
    except (OSError, StorageError, ProtocolError) as error:
        return str(error)


def _is_hard_link(path: Path, other_path: Path) -> bool:
    try:
        return os.path.samestat(path.lstat(), other_path.lstat())
    except OSError:
        return False


def _find_unlinked_frames(
    frames: BitMap, location: control.FrameLocation, others: list[control.FrameLocation]
) -> BitMap:
    """Return those of `frames` whose wedge file is at `location`, and has no hard link at any of `others`."""
    unlinked_frames, size = BitMap(), location.wedge_size
    for index in find_wedges(frames, size):
        path, *other_paths = (get_layout(each).get_wedge_path(index) for each in (location, *others))
        if os.path.exists(path) and not any(_is_hard_link(path, other_path) for other_path in other_paths):
            unlinked_frames.add_range(index * size, (index + 1) * size)
    return frames & unlinked_frames


def _is_stream_part(part: bytes | None, result: bytes) -> bool:
    try:
        stream = parse_stream(result)
    except InvalidStreamError:
        return False
    chunks = b"".join(chunk.text for chunk in stream.chunks)
    return part in (chunks, stream.header + chunks)


class ExportAudit:
    def __init__(self, run: RunReader, timeout: float, map_files: FileMapper) -> None:
        self._reader = run
        self._registry = run.registry
        self._run = run.info
        self._timeout = timeout
        self._map_files = map_files
        self._problems: list[str] = []

    def verify_contents(self) -> control.RunContents:
        """Return the part of what a deletion would remove that has a whole copy at a recorded location."""
        request = control.PlanDeletion(self._run.run_id)
        contents = self._registry.call(request, control.RunContents, self._timeout)
        exports = self._registry.call(control.GetExports(self._run.run_id), control.ExportList, self._timeout)
        frames = self._verify_directories(decode_bitmap(contents.frames), exports.frame_locations)
        self._require_shared_files(exports)
        # Again, because reading the frames can take hours, and a takeover invalidates the `verification_id`.
        contents = self._registry.call(request, control.RunContents, self._timeout)
        return control.RunContents(
            frames.serialize(),
            self._verify_results(decode_bitmap(contents.result_wedges), exports.result_files).serialize(),
            [name for name in contents.attachments if self._verify_attachment(name, exports.frame_locations)],
            self.verify_stubs(decode_bitmap(contents.non_hits), exports.frame_locations).serialize(),
            contents.has_metadata and any(map(self._verify_metadata, exports.frame_locations)),
            contents.verification_id,
        )

    def _require_shared_files(self, exports: control.ExportList) -> None:
        """Raise if only this run's archive directories hold a released frame or stub that another run needs.

        The user may remove those after the deletion. The registry knows which files were linked, but not whether a link
        has been removed or replaced since. A link to the same inode needs no read.
        """
        locations = [location for location in exports.frame_locations if location.marker_id]
        other_ids = set(filter(self._has_run, {location.run_id for location in locations} - {self._run.run_id}))
        others = [location for location in locations if location.run_id in other_ids]
        released_frames, stub_frames = decode_bitmap(exports.released_frames), decode_bitmap(exports.stub_frames)
        for location in locations if others and released_frames else ():
            if location.run_id != self._run.run_id:
                continue
            unlinked = _find_unlinked_frames(released_frames, location, others)
            frames = self.verify_frames(unlinked - decode_bitmap(exports.discarded_frames), [location])
            stubs = self.verify_stubs(unlinked & stub_frames, [location])
            frames |= stubs - self.verify_stubs(stubs, others)
            if frames := frames - self.verify_frames(frames, others):
                raise PreconditionError(
                    f"run {self._run.name} is not deleted without --force: only its archive directory holds frames "
                    f"{format_numbers(frames)}, which run {others[0].run_name} needs too; "
                    "`wedgeline archive` links them"
                )

    def _has_run(self, run_id: int) -> bool:
        try:
            self._registry.call(control.GetRun(run_id), control.RunInfo, self._timeout)
        except RunNotFoundError:
            return False
        return True

    def _verify_directories(self, frames: BitMap, locations: list[control.FrameLocation]) -> BitMap:
        """Return those of `frames` that are in the files which results name, and in a current master file."""
        if not frames:
            return frames
        run, verified_frames = self._run, BitMap()
        attachments = self._read_start_attachment(locations)
        for location in locations:
            layout = get_layout(location)
            has_result_names = (location.data_name, location.wedge_size) == (run.file_run_name, run.file_wedge_size)
            if frames == verified_frames:
                break
            if START_ATTACHMENT in run.attachments and not has_result_names:
                self._problems.append(f"{layout.path} lacks the files {run.file_run_name}_data_*.h5 that results name")
                continue
            own_attachments = attachments if location.run_id == run.run_id else {}
            file_attachments = own_attachments if layout.has_own_wedge_files else {}
            if found_frames := self.verify_frames(frames - verified_frames, [location], file_attachments):
                listed_frames = self._list_master_frames(location, load_start_message(own_attachments))
                if found_frames - listed_frames:
                    self._problems.append(f"{layout.master_path} is absent, damaged or out of date")
                # Only the original run's jobs convert the files, also those that another run's directory links.
                if load_start_message(file_attachments if run.original_run else attachments) and (
                    paths := [
                        path
                        for each in self._list_converted_locations(location, locations)
                        if (path := self._find_other_time_origin(each, found_frames))
                    ]
                ):
                    self._problems.append(f"{paths[0]} has the time and angles of image 0, unlike the other files")
                    continue
                verified_frames |= found_frames & listed_frames
        return verified_frames

    def _list_converted_locations(
        self, location: control.FrameLocation, locations: list[control.FrameLocation]
    ) -> list[control.FrameLocation]:
        """Return `location`, and for an original run the other runs' directories in that archive."""
        if self._run.original_run or not location.marker_id:
            return [location]
        others = (each for each in locations if each != location and each.marker_id == location.marker_id)
        return [location, *(each for each in others if self._has_run(each.run_id))]

    def _find_other_time_origin(self, location: control.FrameLocation, frames: BitMap) -> Path | None:
        """Return a file of a continuation from before 0.3.0, if the directory also has one of a later version."""
        if not get_first_image_id(self._run.metadata_json):
            return None
        layout = get_layout(location)
        lists = read_frame_lists(layout.master_path)
        paths = {lists.data_name is None: layout.master_path} if lists else {}  # By whether the file is that old.
        for path in map(layout.get_wedge_path, find_wedges(frames, location.wedge_size)):
            if (contents := read_contents(path)) and contents.channels:
                paths.setdefault(contents.origin is None, path)
        return paths[True] if len(paths) == 2 else None

    def _read_start_attachment(self, locations: list[control.FrameLocation]) -> dict[str, bytes]:
        pointer = self._run.attachments.get(START_ATTACHMENT)
        for location in locations:
            path = get_layout(location).attachment_directory / START_ATTACHMENT
            with contextlib.suppress(OSError):
                if pointer and (payload := read_attachment(path, pointer)):
                    return {START_ATTACHMENT: payload}
        return {}

    def _list_master_frames(self, location: control.FrameLocation, start: StartMessage | None) -> BitMap:
        """The master file of another run over the frames has that run's exclusions, and may never be written again."""
        path = get_layout(location).master_path
        with contextlib.suppress(OSError):
            if path.is_file():
                evict_file(path)
        lists = read_frame_lists(path)
        if lists is None or not is_complete_master(get_layout(location), lists, start):
            return BitMap()
        if location.run_id == self._run.run_id:
            status = self._reader.get_status(timeout=self._timeout)
            excluded_frames = BitMap().union(*lists.excluded_frames.values())
            if lists.frame_count < (status.frame_count or 0) or excluded_frames != get_gap_frames(
                status.excluded_frames
            ):
                return BitMap()
            if status.is_finished and not (
                lists.is_finished and lists.is_frame_count_uncertain == status.is_frame_count_uncertain
            ):
                return BitMap()
        return lists.exported_frames

    def _verify_metadata(self, location: control.FrameLocation) -> bool:
        path = get_layout(location).description_path
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            if path.is_file():
                evict_file(path)
                metadata = msgspec.json.decode(payload := path.read_bytes(), type=_StoredDescription).metadata
                is_intact = verify_json_checksum(payload) is not ChecksumState.INVALID
                if is_intact and metadata == msgspec.json.decode(self._run.metadata_json):
                    return True
        if location.run_id == self._run.run_id:
            self._add_problem(path, location.directory.host, None)
        return False

    def verify_stubs(self, frames: BitMap, locations: list[control.FrameLocation]) -> BitMap:
        """Return those of `frames` whose metadata a wedge file holds."""
        missing_frames = frames.copy()
        for location in locations:
            for index in find_wedges(missing_frames, location.wedge_size):
                path = get_layout(location).get_wedge_path(index)
                with contextlib.suppress(OSError):
                    evict_file(path)
                if contents := read_contents(path):
                    missing_frames -= self._match_rows(location, index, {stub.row for stub in contents.stubs.values()})
                if missing_frames.range_cardinality(index * location.wedge_size, (index + 1) * location.wedge_size):
                    self._add_problem(path, location.directory.host, None)
        return frames - missing_frames

    def count_lost_objects(
        self, archived: control.ArchivedObjects, released: dict[Series, BitMap], reports_loss: bool = False
    ) -> int:
        """Count the `released` results and attachments that no file holds."""

        def is_released(pointer: ObjectPointer) -> bool:
            return pointer.row[0] in released.get(pointer.series, ())

        names = [name for name, pointer in self._run.attachments.items() if is_released(pointer)]
        lost_names = [name for name in names if not self._verify_attachment(name, archived.locations)]
        lost_wedges = BitMap()
        if sum(map(len, released.values())) > len(names):
            entries = self._reader.list_accepted_results(self._timeout)
            wedge_indexes = BitMap(entry.wedge_index for entry in entries if is_released(entry.pointer))
            lost_wedges = wedge_indexes - self._verify_results(
                wedge_indexes, archived.result_files, compares_index=False
            )
        for location in archived.locations if reports_loss else ():
            layout = get_layout(location)
            paths = [layout.attachment_directory / name for name in lost_names]
            paths += [layout.results_path] if lost_wedges else []
            if any(can_confirm_loss(location, path) for path in paths):
                empty = control.EMPTY_BITMAP
                report = control.ReportFiles(self._run.run_id, location.directory_id, empty, empty, lacks_objects=True)
                send_reports(self._registry, [report])
        return len(lost_names) + len(lost_wedges)

    def describe_problems(self) -> str:
        """Return a clause for each of the first files that lacked something, or an empty string."""
        omitted_count = len(self._problems) - MAX_LISTED_PROBLEM_COUNT
        ending = [f"{omitted_count} more files fail too"] if omitted_count > 0 else []
        return "; ".join(self._problems[:MAX_LISTED_PROBLEM_COUNT] + ending)

    def verify_frames(
        self, frames: BitMap, locations: list[control.FrameLocation], attachments: dict[str, bytes] | None = None
    ) -> BitMap:
        """Also tell the registry what the directories of an archive hold and lack."""
        verified_frames, read_rows = BitMap(), partial(_read_rows_or_error, attachments or {})
        exports = self._registry.call(control.GetExports(self._run.run_id), control.ExportList, self._timeout)
        released_frames = decode_bitmap(exports.released_frames)
        for location in locations:
            wedge_size, found_frames, absent_frames = location.wedge_size, BitMap(), BitMap()
            read_position = self._registry.seen_position
            wedge_indexes = find_wedges(frames - verified_frames, wedge_size)
            paths = list(map(get_layout(location).get_wedge_path, wedge_indexes))
            for index, path, rows in zip(wedge_indexes, paths, self._map_files(read_rows, paths), strict=True):
                if rows and not isinstance(rows, str):
                    found_frames |= self._match_rows(location, index, rows)
                wedge_frames = frames & BitMap(range(index * wedge_size, (index + 1) * wedge_size))
                if wedge_frames - verified_frames - found_frames:
                    self._add_problem(path, location.directory.host, rows if isinstance(rows, str) else None)
                    if not isinstance(rows, str) and can_confirm_loss(location, path):
                        absent_frames |= wedge_frames - found_frames
            verified_frames |= found_frames
            if location.marker_id and is_mounted(location) and (found_frames or absent_frames):
                bitmaps = found_frames.serialize(), absent_frames.serialize()
                report = control.ReportFiles(
                    self._run.run_id,
                    location.directory_id,
                    *bitmaps,
                    unreleased_frames=(absent_frames - released_frames).serialize(),
                    read_position=read_position,
                )
                send_reports(self._registry, [report])
        return verified_frames

    def _match_rows(self, location: control.FrameLocation, wedge_index: int, rows: set[Row]) -> BitMap:
        """Return the frames of one wedge whose saved size and checksum are among `rows`."""
        first_frame = wedge_index * location.wedge_size
        request = control.GetFrameTable(
            self._run.run_id,
            first_frame,
            location.wedge_size,
            awaits_reports=False,
        )
        table = self._registry.call(request, control.FrameTable, self._timeout).table
        saved_rows = select_trusted_rows(location, unpack_rows(table))
        return BitMap(row[0] for row in restore_lost_rows(saved_rows, rows) if row in rows)

    def _verify_results(
        self, wedge_indexes: BitMap, files: list[control.HostPath], compares_index: bool = True
    ) -> BitMap:
        """Return those of `wedge_indexes` whose result one of `files` holds. Only a deletion needs `compares_index`."""
        missing_wedges, status = wedge_indexes.copy(), self._reader.get_status(0, self._timeout)
        for file in files:
            if not missing_wedges:
                break
            path = Path(os.fsdecode(file.path))
            try:
                result_file = ResultFile(path, status.creation_time)
                if result_file.index:
                    evict_file(path)
                    if compares_index and not result_file.has_intact_index():
                        self._add_problem(path, file.host, "no valid index")
                        continue
                entries = [
                    entry
                    for entry in self._reader.list_accepted_results(self._timeout)
                    if entry.wedge_index in missing_wedges
                    and (
                        result_file.has_intact_result(entry, status.frame_count)
                        if compares_index
                        else result_file.read_part(entry) is not None
                    )
                ]
                missing_wedges -= BitMap(entry.wedge_index for entry in entries) - self._find_false_parts(
                    result_file, entries
                )
                if missing_wedges:
                    self._add_problem(
                        path, file.host, None if result_file.index or not path.exists() else "no valid index"
                    )
            except OSError as error:
                self._add_problem(path, file.host, str(error))
        return wedge_indexes - missing_wedges

    def _find_false_parts(self, file: ResultFile, entries: list[control.AcceptedResult]) -> BitMap:
        """Only its own index describes a part of a stream, so compare it with each result that can still be read."""
        wedge_indexes = BitMap()
        if file.index and file.index.format == "crystfel":
            with contextlib.suppress(UnavailableError):
                for entry, result in zip(entries, self._reader.read_results(entries, self._timeout), strict=True):
                    if not _is_stream_part(file.read_part(entry), result.payload):
                        wedge_indexes.add(entry.wedge_index)
        return wedge_indexes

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
