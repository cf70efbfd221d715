"""Adds frames to the wedge files of one run directory, without a registry.

Rules:
- A name that holds a last copy never gets other records, so copying a backup over the directory is a set union.
- The primary path gets a record file only if that is the wedge's first file and has every frame. Any other record file
  gets a name in the wedge's data directory that is never used again, and the primary path is then a link file for good.
  A backup can hold that link file after the directory has lost it, so a `LinkHistory` outside the directory records it.
- An update leaves one file, the *current file*, with the union of all records. It was read back from the disk.
- A file is removed only after the current file was found to supersede it, and the link file leads to the current file.
  Any other file stays in the data directory, where a later update can still use its frames.
- Updates of one wedge fence each other, so two of them cannot each remove the file that the other one keeps.
"""

import contextlib
import dataclasses
import heapq
import itertools
import logging
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import BinaryIO, cast

import msgspec
from pyroaring import BitMap

from wedgeline.archive.wedge_union import (
    RecordFile,
    Wedge,
    WedgeSummary,
    get_frame_numbers,
)
from wedgeline.archive.write_once import (
    FileVersion,
    create_subdirectory,
    create_unique_name,
    get_file_version,
    link_or_copy_file,
    publish_once,
    remove_unpublished_files,
    write_staged_file,
)
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import WEDGE_SUFFIX, ExportLayout
from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.file_version import require_present_format
from wedgeline.formats.link_file import encode_geometry_link_file, encode_link_file
from wedgeline.formats.link_stamp import list_record_paths, read_stamp
from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import (
    FileOrigin,
    FrameStub,
    WedgeContents,
    iter_intact_payloads,
    read_contents,
    read_stored_contents,
    write_wedge_file,
)
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Row, compute_checksum, format_numbers
from wedgeline.storage.disk_writer import create_synced_file
from wedgeline.storage.fenced_file import Staging, has_writer, name_path_in_errors, update_file
from wedgeline.storage.files import sync_directory

logger = logging.getLogger(__name__)


class ForeignFileError(StorageError):
    """A wedge file has the frames of another run or of another wedge."""


@dataclass
class LinkHistory:
    """`linked_frames` has a frame of each wedge whose primary path may ever have been a link file."""

    linked_frames: BitMap = field(default_factory=BitMap)
    # The callback adds frames to the stored `linked_frames`, and returns once they are durable.
    persist_frames: Callable[[BitMap], None] = lambda _: None

    def has_link(self, frame_numbers: range) -> bool:
        start, stop = (min(number, MAX_FRAME_COUNT) for number in (frame_numbers.start, frame_numbers.stop))
        return self.linked_frames.range_cardinality(start, stop) > 0

    def record_links(self, wedges: Iterable[range]) -> None:
        if frames := BitMap(numbers.start for numbers in wedges if not self.has_link(numbers)):
            self.persist_frames(frames)
            self.linked_frames |= frames


@dataclass(frozen=True)
class WedgeUpdate:
    wedge: Wedge  # The update keeps the records of this wedge.
    # These are the numbers and payloads of the frames to add, in ascending order. None of them is in `wedge`.
    frames: Iterable[tuple[int, bytes]] = ()
    stubs: Sequence[FrameStub] = ()
    # The callback moves a verified file with exactly `frames` to the given path, or returns None. It is used only for a
    # wedge's first file.
    take_draft: Callable[[Path], WedgeContents | None] = lambda _: None
    known_rows: Sequence[Row] = ()  # `frames` were verified against these rows, if the caller has any.


@dataclass(frozen=True)
class UpdatedWedge:
    wedge: Wedge
    current_file: RecordFile | None  # The file is None if no record is intact.
    is_written: bool = False


@dataclass
class WedgeStore:
    layout: ExportLayout
    origin: FileOrigin | None  # The origin is None if the run's descriptor names no registry.
    wedge_size: int
    start: StartMessage | None  # This is the start message of the directory's run.
    record_start: StartMessage | None  # This is the start message of the run after which the record files are named.
    # If this is True, the file at the primary path is neither read nor replaced by a link file.
    ignores_primary_file: bool = False
    # This maps a wedge index to the versions of its record files at the last scan, and its current file's summary.
    _scans: dict[int, tuple[dict[Path, FileVersion], WedgeSummary | None]] = field(default_factory=dict)

    def get_frame_numbers(self, wedge_index: int, frame_count: int | None = None) -> range:
        """`frame_count` is the run's final count, if it has one."""
        stop = (wedge_index + 1) * self.wedge_size
        return range(wedge_index * self.wedge_size, stop if frame_count is None else min(stop, frame_count))

    # Reading

    def _list_paths(self, wedge_index: int) -> list[Path]:
        if self.ignores_primary_file:
            return self.layout.list_data_paths(wedge_index)
        return list_record_paths(self.layout, wedge_index)

    def read_files(self, wedge_index: int, known_files: Sequence[RecordFile] = ()) -> list[RecordFile]:
        """Read every record file of the wedge from the disk, except the hard links to `known_files`."""
        known_versions = {file.file_version: file for file in known_files}

        def read_file(path: Path) -> RecordFile:
            file = known_versions.get(get_file_version(path)) or RecordFile.read(path)
            self._validate_origin(wedge_index, path, file.contents)
            return dataclasses.replace(file, path=path)

        with name_path_in_errors("read", self.layout.get_wedge_path(wedge_index)):
            while True:
                paths = self._list_paths(wedge_index)
                try:
                    files = list(map(read_file, paths))
                except FileNotFoundError:
                    if paths == self._list_paths(wedge_index):
                        raise
                else:  # An update during the read can have removed a file, or have replaced it with a link file.
                    if paths == self._list_paths(wedge_index):
                        return files

    def _validate_origin(self, wedge_index: int, path: Path, contents: WedgeContents | None) -> None:
        if contents is None:
            return
        has_other_origin = contents.origin and self.origin and contents.origin != self.origin
        if has_other_origin or contents.first_frame != wedge_index * self.wedge_size:
            raise ForeignFileError(
                f"{path} holds frames that are not those of run {self.layout.run_name}; move it away"
            )

    def iter_frames(self, wedge: Wedge) -> Iterator[tuple[int, bytes]]:
        """Yield the number and the payload of each row of `wedge` that is still intact, in ascending order."""
        sources, remaining_rows = [], wedge.rows
        for file in wedge.files:
            if rows := remaining_rows & file.rows:
                sources.append(_iter_file_frames(file.path, rows))
                remaining_rows -= rows
        return heapq.merge(*sources)

    def find_current_file(self, wedge: Wedge, has_link: bool) -> RecordFile | None:
        """Return a file that has all of `wedge`, and that needs no successor.

        A file that a backup has put at the primary path needs one if that path has been a link file, as `has_link` or
        another file shows, because the next backup can bring the link file back.
        """
        for file in wedge.files:
            is_named_safely = file.path.parent != self.layout.path or not (has_link or len(wedge.files) > 1)
            if is_named_safely and self._is_usable(file.contents) and file.holds_records(wedge.rows, wedge.stubs):
                return file
        return None

    def _is_usable(self, contents: WedgeContents | None) -> bool:
        required_start = self.start if self.layout.has_own_wedge_files else None
        return contents is not None and not contents.lacks_start_message(required_start)

    def needs_update(self, wedge_index: int, frame_numbers: range, wedge: Wedge, history: LinkHistory) -> bool:
        """Return whether `update_wedge` would change a file although it gets no new record."""
        if has_writer(self.layout.get_wedge_path(wedge_index)):
            return True
        if (current := self.find_current_file(wedge, history.has_link(frame_numbers))) is None:
            return bool(wedge.rows or wedge.stubs)
        if any(current.supersedes(file, frame_numbers) for file in wedge.files if file is not current):
            return True
        return not self._has_primary_link(wedge_index, summarize_file(current))

    def confirm_wedge(self, wedge: Wedge, has_link: bool) -> UpdatedWedge:
        """Make the names of `wedge` durable. A writer can have been killed between its `link` and its sync."""
        for directory in {file.path.parent for file in wedge.files}:
            sync_directory(directory)
        return UpdatedWedge(wedge, self.find_current_file(wedge, has_link))

    # Updates

    def update_wedge(
        self,
        wedge_index: int,
        frame_numbers: range,
        history: LinkHistory,
        plan_update: Callable[[list[RecordFile]], WedgeUpdate] = lambda files: WedgeUpdate(Wedge.create(files)),
        known_files: Sequence[RecordFile] = (),
    ) -> UpdatedWedge:
        """`plan_update` gets the wedge's files, and is called again if another writer fences this one."""

        def update_files(staging: Staging) -> UpdatedWedge:
            update = plan_update(self.read_files(wedge_index, known_files))
            updated = self._write_current_file(wedge_index, frame_numbers, update, history, staging)
            if (current := updated.current_file) is None:
                return updated
            other_files = [file for file in update.wedge.files if file is not current]
            superseded_paths = [file.path for file in other_files if current.supersedes(file, frame_numbers)]
            self._write_primary_link(wedge_index, summarize_file(current), history, staging, superseded_paths)
            for path in superseded_paths:
                if path.parent != self.layout.path:
                    staging.remove_file(path)
            return updated

        updated = update_file(self.layout.get_wedge_path(wedge_index), update_files)
        remove_unpublished_files(self.layout.get_data_directory(wedge_index))
        return updated

    def _write_current_file(
        self, wedge_index: int, frame_numbers: range, update: WedgeUpdate, history: LinkHistory, staging: Staging
    ) -> UpdatedWedge:
        """Publish a file with the union of the old and the new records, unless one exists."""
        old, primary_path = update.wedge, self.layout.get_wedge_path(wedge_index)
        temporary_path, has_link = staging.get_temporary_path(primary_path), history.has_link(frame_numbers)
        if contents := None if old.files or update.stubs else update.take_draft(temporary_path):
            file = RecordFile(temporary_path, get_file_version(temporary_path), frozenset(contents.rows), [], contents)
        else:
            new_frames = iter(update.frames)
            first_frames = list(itertools.islice(new_frames, 1))
            needs_successor = (old.rows or old.stubs) and self.find_current_file(old, has_link) is None
            if not (first_frames or update.stubs or needs_successor):
                return self.confirm_wedge(old, has_link)
            frames = heapq.merge(self.iter_frames(old), itertools.chain(first_frames, new_frames))
            file = self._write_file(temporary_path, frame_numbers, frames, update)
        is_whole = len(file.rows) == len(frame_numbers)
        path = self._choose_path(wedge_index, is_whole and not has_link)
        publish_once(temporary_path, path, file.file_version)
        if any(each.contents is None or len(each.rows) < len(each.contents.index) for each in old.files):
            logger.warning("%s is damaged, and is written again", primary_path, extra={"event": "file_replaced"})
        file = dataclasses.replace(file, path=path)
        return UpdatedWedge(Wedge([file], file.rows, file.stubs), file, is_written=True)

    def _write_file(
        self, path: Path, frame_numbers: range, frames: Iterable[tuple[int, bytes]], update: WedgeUpdate
    ) -> RecordFile:
        """Write the staged file `path`, and read it back from the disk."""
        old, stubs = update.wedge, [*update.wedge.stubs, *update.stubs]
        stop = max(frame_numbers.stop, max(old.frames | old.stub_frames, default=0) + 1)
        name, frame_numbers = self.layout.data_name or self.layout.run_name, range(frame_numbers.start, stop)
        with create_synced_file(path) as writer:
            output_file, frames = cast(BinaryIO, writer), writer.iter_until_error(frames)
            contents = write_wedge_file(
                output_file,
                name,
                frame_numbers,
                frames,
                self.record_start,
                self.origin,
                stubs,
                known_rows=update.known_rows,
            )
        file = RecordFile.read(path)
        expected_rows = old.rows.union(contents.rows)
        if file.contents is None or not file.holds_records(expected_rows, stubs):
            frame_text = f"frames {format_numbers(get_frame_numbers(expected_rows - file.rows))} of "
            raise StorageError(
                f"{frame_text if expected_rows - file.rows else 'the contents of '}{self.layout.path / path.name} "
                "differ from what was written; check the file system and export again"
            )
        return file

    def _choose_path(self, wedge_index: int, may_be_primary: bool, name: str | None = None) -> Path:
        """Return the path for a further record file, and create its directory."""
        primary_path = self.layout.get_wedge_path(wedge_index)
        data_directory = self.layout.get_data_directory(wedge_index)
        if may_be_primary and not (os.path.lexists(primary_path) or data_directory.exists()):
            return primary_path
        create_subdirectory(self.layout.path, data_directory)
        is_name_free = name and not (data_directory / name).exists()
        return data_directory / (name if name and is_name_free else create_unique_name(WEDGE_SUFFIX))

    def add_shared_file(
        self,
        wedge_index: int,
        source_path: Path,
        is_primary: bool,
        history: LinkHistory,
        known_paths: list[Path] | None = None,
    ) -> None:
        """Give this directory the record file `source_path` of another run over the same frames.

        Do nothing if the wedge's files differ from `known_paths`, because another job may have just shared it.
        """

        def link_file(staging: Staging) -> None:
            require_present_format(source_path)
            if known_paths not in (None, self._list_paths(wedge_index)):
                return
            may_be_primary = is_primary and not history.has_link(self.get_frame_numbers(wedge_index))
            path = self._choose_path(wedge_index, may_be_primary, None if is_primary else source_path.name)
            temporary_path = staging.get_temporary_path(path)
            with contextlib.suppress(FileExistsError):
                try:
                    link_or_copy_file(source_path, temporary_path)
                except FileNotFoundError:
                    if source_path.exists():
                        raise
                    return  # An update of the source directory has removed the file.
                # Such an update may also have replaced the file with a link file.
                if read_stamp(temporary_path) is None:
                    publish_once(temporary_path, path)

        update_file(self.layout.get_wedge_path(wedge_index), link_file)

    # Link files

    def _has_primary_link(self, wedge_index: int, summary: WedgeSummary, verifies: bool = True) -> bool:
        """Return whether the primary path is the file of `summary`, or an intact link to it."""
        path = self.layout.get_wedge_path(wedge_index)
        return path == summary.path or _is_current_link(path, _compute_source_checksum(summary), verifies)

    def _write_primary_link(
        self,
        wedge_index: int,
        summary: WedgeSummary,
        history: LinkHistory,
        staging: Staging,
        superseded_paths: Sequence[Path] = (),
    ) -> None:
        if self.ignores_primary_file or self._has_primary_link(wedge_index, summary):
            return
        history.record_links([summary.frame_numbers])
        path, target_name = self.layout.get_wedge_path(wedge_index), summary.path.relative_to(self.layout.path)
        payload = encode_link_file(os.fspath(target_name), summary.root_path, _compute_source_checksum(summary))
        write_staged_file(path, payload, staging)
        if path not in superseded_paths:
            _vacate_primary_path(self.layout, wedge_index)
        staging.publish_file(path)

    def _update_own_link(self, wedge_index: int, summary: WedgeSummary, verifies: bool) -> None:
        """Write the link file that has the name and the geometry of a reprocessed run or a stage."""
        layout = ExportLayout(self.layout.path, self.layout.run_name)
        path, checksum = layout.get_wedge_path(wedge_index), _compute_source_checksum(summary, self.start is not None)

        def write_link(staging: Staging) -> None:
            payload = encode_geometry_link_file(
                layout.run_name,
                self.start,
                target_name=self.layout.get_wedge_path(wedge_index).name,
                root_path=summary.root_path,
                record_path=summary.path,
                frame_numbers=summary.frame_numbers,
                channels=summary.channels,
                has_metadata=bool(summary.metadata.columns or summary.metadata.omitted_keys),
                source_checksum=checksum,
            )
            write_staged_file(path, payload, staging)
            _vacate_primary_path(layout, wedge_index)
            staging.publish_file(path)

        if _is_current_link(path, checksum, verifies):
            return
        if read_stamp(path) is not None or read_contents(path) is None:  # An earlier export can have frames there.
            update_file(path, write_link)

    # Scans

    def add_summary(self, wedge_index: int, summary: WedgeSummary) -> None:
        """Save `scan_wedge` from reading the current file, unless the wedge's files have changed by then."""
        self._scans[wedge_index] = {summary.path: summary.file_version}, summary

    def scan_wedge(
        self, wedge_index: int, frame_count: int | None, history: LinkHistory, verifies_links: bool
    ) -> WedgeSummary | None:
        """Bring the link files up to date, and return the summary of the current file, if there is one.

        Of a wedge with one file, only the index is read. Several files, as a backup leaves them, are merged.
        """
        frame_numbers = self.get_frame_numbers(wedge_index, frame_count)
        try:
            summary = self._read_summary(wedge_index, frame_numbers, history)
            if summary and not self._has_primary_link(wedge_index, summary, verifies_links):
                primary_path = self.layout.get_wedge_path(wedge_index)
                summary = update_file(primary_path, partial(self._repair_link, wedge_index, summary, history))
                summary = summary or self._merge_files(wedge_index, frame_numbers, history)
        except ForeignFileError:
            return None  # The next update of the wedge reports the error.
        if summary and not self.layout.has_own_wedge_files:
            self._update_own_link(wedge_index, summary, verifies_links)
        return summary

    def _list_versions(self, wedge_index: int) -> dict[Path, FileVersion]:
        while True:
            paths = self._list_paths(wedge_index)
            try:
                return {path: get_file_version(path) for path in paths}
            except FileNotFoundError:
                if paths == self._list_paths(wedge_index):
                    raise

    def _read_summary(self, wedge_index: int, frame_numbers: range, history: LinkHistory) -> WedgeSummary | None:
        versions = self._list_versions(wedge_index)
        scanned_versions, summary = self._scans.get(wedge_index, ({}, None))
        if summary and versions == scanned_versions:  # The read that found no intact file may succeed now.
            return summary
        summary = None
        if len(versions) == 1:
            (path,) = versions
            self._validate_origin(wedge_index, path, contents := read_stored_contents(path))
            if self._list_versions(wedge_index) != versions:
                return self._read_summary(wedge_index, frame_numbers, history)
            is_named_safely = path.parent != self.layout.path or not history.has_link(frame_numbers)
            if contents and is_named_safely and self._is_usable(contents):
                summary = WedgeSummary.create(path, versions[path], contents)
            elif contents:
                return self._merge_files(wedge_index, frame_numbers, history)
        elif versions:
            return self._merge_files(wedge_index, frame_numbers, history)
        self._scans[wedge_index] = versions, summary
        return summary

    def _merge_files(self, wedge_index: int, frame_numbers: range, history: LinkHistory) -> WedgeSummary | None:
        """Files that stay beside the current one are not read again by later scans, unless they change."""
        updated = self.update_wedge(wedge_index, frame_numbers, history)
        summary = summarize_file(updated.current_file) if updated.current_file else None
        self._scans[wedge_index] = {file.path: file.file_version for file in updated.wedge.files}, summary
        return summary

    def _repair_link(
        self, wedge_index: int, summary: WedgeSummary, history: LinkHistory, staging: Staging
    ) -> WedgeSummary | None:
        """Return `summary`, or None if the wedge's files have changed since the scan."""
        if self._list_versions(wedge_index) != self._scans[wedge_index][0]:
            return None
        self._write_primary_link(wedge_index, summary, history, staging)
        return summary


def _compute_source_checksum(summary: WedgeSummary, has_own_start: bool = False) -> int:
    sources = summary.path.name, summary.rows_checksum, summary.frame_numbers.stop, summary.root_path, has_own_start
    return compute_checksum(msgspec.json.encode(sources))


def _is_current_link(path: Path, source_checksum: int, verifies: bool) -> bool:
    if read_stamp(path) != source_checksum:
        return False
    return not verifies or read_unless_damaged(partial(verify_checksum, path)) is ChecksumState.VALID


def _vacate_primary_path(layout: ExportLayout, wedge_index: int) -> None:
    """Move a file that may hold frames from the primary path to the data directory, where it sorts as the oldest."""
    if (path := layout.get_wedge_path(wedge_index)) in list_record_paths(layout, wedge_index):
        create_subdirectory(layout.path, data_directory := layout.get_data_directory(wedge_index))
        path.rename(data_directory / f"0-{create_unique_name(WEDGE_SUFFIX)}")
        sync_directory(data_directory)


def summarize_file(file: RecordFile) -> WedgeSummary:
    assert file.contents is not None
    return WedgeSummary.create(file.path, file.file_version, file.contents)


def _iter_file_frames(path: Path, rows: frozenset[Row]) -> Iterator[tuple[int, bytes]]:
    return (
        (row[0], payload)
        for row, payload in iter_intact_payloads(path, {row[0] for row in rows}, verifies_chunks=False)
        if row in rows
    )
