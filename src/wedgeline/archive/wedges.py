"""Brings one wedge file up to date and verifies it.

Rules:
- A frame counts as exported only if it was restored from the synced file, read from the disk and not from the page
  cache, and has the size and checksum that the registry pinned.
- A file with intact frames is also replaced if its other bytes are damaged, or if it lacks the run's start message
  or has the time origin of another image.
- A file gets its final name only after that check, so a killed export leaves whole files only.
- A replacement keeps every intact frame and stub of the old file, which can be the last copy. That includes frames
  which the registry has not recorded. If the old file may hold anything else, it is kept under another name.
- The file also gets each intact frame and stub of the files that are to become hard links to it.
"""

import dataclasses
import heapq
import itertools
import logging
import os
import secrets
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial, reduce
from pathlib import Path

import msgspec
from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from wedgeline.archive.directory import ExportDirectory
from wedgeline.archive.drafts import take_draft
from wedgeline.archive.earlier_files import is_hung
from wedgeline.archive.losses import iter_readable
from wedgeline.archive.summary import WedgeSummary, create_summary, get_file_version
from wedgeline.client.archive_reader import ArchiveReadError, get_layout, report_losses, restore_lost_rows
from wedgeline.client.client import Client
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.client.lease import Frame, iter_table_frames
from wedgeline.errors import StorageError
from wedgeline.formats.continuation import get_first_image_id
from wedgeline.formats.export_layout import list_copy_paths
from wedgeline.formats.legacy_files import is_complete_file
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import (
    FileOrigin,
    FrameStub,
    WedgeContents,
    iter_intact_frames,
    read_contents,
    read_stub_rows,
    read_stubs,
    write_wedge_file,
)
from wedgeline.protocol import control
from wedgeline.protocol.data import ARCHIVE_READ_PRIORITY
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_WEDGE_SIZE
from wedgeline.protocol.records import (
    Row,
    find_wedges,
    format_numbers,
    pack_rows,
    unpack_rows,
)
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.disk_reader import limit_page_cache
from wedgeline.storage.fenced_file import Staging, has_writer, name_path_in_errors, update_file
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file

NO_FRAMES = FrozenBitMap()

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class WedgeOutcome:
    wedge_index: int
    verified_frames: BitMap
    stub_frames: BitMap  # Their metadata was read back, and the file has no pixels of them.
    unsaved_rows: list[Row]  # Those of both sets that the registry does not have.
    skipped_frames: BitMap  # Saved and needed, but no read returns them.
    written_bytes: int  # 0 if the file was up to date.
    summary: WedgeSummary | None  # None if there is no readable file.


@dataclass(frozen=True)
class _Comparison:
    """What a file holds, and what it lacks."""

    wedge_index: int
    rows: set[Row]
    stubs: list[FrameStub]
    summary: WedgeSummary | None
    table: control.FrameTable
    saved_rows: list[Row]
    absent_rows: list[Row]
    absent_stub_rows: list[Row]
    is_damaged: bool  # A reader would not get what `rows`, `stubs` and the start message say.
    merged_rows: dict[Path, set[Row]] = field(default_factory=dict)  # This and the next are copied from other files.
    merged_stubs: list[FrameStub] = field(default_factory=list)

    @property
    def needs_rewrite(self) -> bool:
        return bool(self.merged_rows or self.merged_stubs or (self.is_damaged and (self.rows or self.stubs)))

    def create_outcome(self, written_bytes: int = 0) -> WedgeOutcome:
        stub_rows = {stub.row for stub in self.stubs}
        return WedgeOutcome(
            self.wedge_index,
            _get_numbers(self.rows),
            _get_numbers(stub_rows),
            sorted((self.rows | stub_rows).difference(self.saved_rows)),
            _get_numbers(set(self.absent_rows) - self.rows),
            written_bytes,
            self.summary,
        )


class WedgeExporter:
    """`directory` must have been prepared for the run."""

    def __init__(
        self,
        client: Client,
        run_info: control.RunInfo,
        directory: ExportDirectory,
        is_archive: bool = False,
        awaits_receivers: bool = False,
    ) -> None:
        self._awaits_receivers = awaits_receivers
        self._client = client
        self._is_archive = is_archive
        self._run_info = run_info
        self._directory = directory
        self.start = load_start_message(directory.read_attachments(run_info), run_info.metadata_json)
        self._required_start = self.start if directory.has_own_wedge_files else None
        self._is_continuation = bool(self._required_start and get_first_image_id(run_info.metadata_json))
        self.origin = FileOrigin(client.registry.registry_id or "", run_info.frame_set_id)

    def is_outdated(self, summary: WedgeSummary) -> bool:
        """Before 0.3.0, the files of a continuation had the time and the angles of image 0 of the series."""
        return self._is_continuation and summary.origin is None and bool(summary.channels)

    def export_wedge(
        self,
        wedge_index: int,
        frame_numbers: range,
        frames: BitMap | None = None,
        non_hits: AbstractBitMap = NO_FRAMES,
        other_paths: Sequence[Path] = (),
        record_replacement: Callable[[BitMap], None] = lambda _: None,
    ) -> WedgeOutcome:
        """Add the saved `frames` (default: `frame_numbers`) and the stubs of `non_hits`, except what is lost.

        The frames and stubs of `other_paths` are merged.
        Before a new file is published, `record_replacement` gets the intact frames and stubs of the old one.
        """
        path = self._directory.get_wedge_path(wedge_index)
        compare_file = partial(
            self._compare_file,
            wedge_index,
            frame_numbers,
            BitMap(frame_numbers) if frames is None else frames,
            non_hits,
        )

        def compare_files() -> _Comparison:
            return reduce(partial(self._plan_merge, path, frame_numbers), other_paths, compare_file())

        with name_path_in_errors("read", path):
            if not has_writer(path) and path.exists():
                comparison = compare_files()
                if not (comparison.absent_rows or comparison.absent_stub_rows or comparison.needs_rewrite):
                    return _keep_file(path, comparison)
        # Only a read that follows the fence shows what the rename would replace.
        return update_file(
            path, lambda staging: self._replace_file(path, frame_numbers, compare_files(), staging, record_replacement)
        )

    def fetch_expected_rows(self, contents: WedgeContents) -> list[Row]:
        """Return the saved rows of the file's range if one of `contents.rows` differs from them, else `contents.rows`.

        A file from before 0.3.0 has no origin, so only its rows show whether it belongs to this run.
        """
        frame_numbers = range(MAX_FRAME_COUNT)[contents.first_frame :][: contents.frame_count][:MAX_WEDGE_SIZE]
        saved_rows = restore_lost_rows(unpack_rows(self._fetch_table(frame_numbers).table), contents.rows)
        return saved_rows if _find_conflicting_rows(set(contents.rows), saved_rows) else contents.rows

    def _fetch_table(self, frame_numbers: range) -> control.FrameTable:
        request = control.GetFrameTable(
            self._run_info.run_id,
            frame_numbers.start,
            len(frame_numbers),
            awaits_reports=False,
        )
        table = self._client.registry.call(request, control.FrameTable, DEFAULT_TIMEOUT)
        if self._is_archive and (archived := table.archived):
            archived.locations[:] = [each for each in archived.locations if not is_hung(each, self._directory)]
        return table

    def _compare_file(
        self,
        wedge_index: int,
        frame_numbers: range,
        frames: AbstractBitMap,
        non_hits: AbstractBitMap,
    ) -> _Comparison:
        path = self._directory.get_wedge_path(wedge_index)
        rows, stubs, summary, is_damaged = (
            _read_file(path, self._required_start) if path.exists() else (set(), [], None, False)
        )
        if summary and self.is_outdated(summary) and summary.frames == _get_numbers(rows):
            is_damaged = True
        # After the read, because another writer can have written the file from a newer table.
        table = self._fetch_table(frame_numbers)
        saved_rows = restore_lost_rows(unpack_rows(table.table), rows)
        saved_frames, origin = _get_numbers(saved_rows), summary and summary.origin
        outdated_rows = _find_conflicting_rows(rows, saved_rows)
        if summary is None:  # The metadata is damaged, and that can include the number of a frame.
            lists = read_frame_lists(self._directory.master_path) if self._is_archive and rows else None
            is_confirmed = lists and lists.has_wedge_rows(wedge_index, rows)
            rows, outdated_rows = rows - outdated_rows if is_confirmed else rows.intersection(saved_rows), set()
            stubs = [stub for stub in stubs if stub.number in frame_numbers]
        is_misplaced = summary is not None and summary.frame_numbers.start != frame_numbers.start
        if is_misplaced or (origin != self.origin and (origin or outdated_rows)):
            raise StorageError(f"{path} holds frames that are not those of run {self._run_info.name}; move it away")
        rows -= outdated_rows
        saved_row_set = set(restore_lost_rows(saved_rows, (stub.row for stub in stubs)))
        stubs = [stub for stub in stubs if stub.row in saved_row_set or stub.number not in saved_frames]
        described_frames = _get_numbers(rows) | BitMap(stub.number for stub in stubs)
        return _Comparison(
            wedge_index,
            rows,
            stubs,
            summary,
            table,
            list(saved_row_set),
            [row for row in saved_rows if row[0] in frames and row not in rows],
            [row for row in saved_rows if row[0] in non_hits and row[0] not in described_frames],
            is_damaged,
        )

    def _plan_merge(self, path: Path, frame_numbers: range, old: _Comparison, other_path: Path) -> _Comparison:
        """Extend `old` with the rows and stubs that only `other_path` has, except those that differ from saved rows."""
        if not other_path.exists() or (path.exists() and path.samefile(other_path)):
            return old
        with name_path_in_errors("read", other_path):
            rows, stubs, summary, _ = _read_file(other_path, None)
        if summary is None or summary.frame_numbers.start != frame_numbers.start:
            return old
        if summary.origin not in (None, self.origin):
            return old
        present_rows, present_stubs = old.rows.union(*old.merged_rows.values()), old.stubs + old.merged_stubs
        saved_rows = restore_lost_rows(old.saved_rows, rows | {stub.row for stub in stubs})
        expected_rows = {row[0]: row for row in (*(stub.row for stub in present_stubs), *present_rows, *saved_rows)}
        rows = {row for row in rows - present_rows if expected_rows.get(row[0], row) == row}
        described_rows = present_rows | rows | {stub.row for stub in present_stubs}
        stubs = [
            stub
            for stub in stubs
            if stub.row not in described_rows and expected_rows.get(stub.number, stub.row) == stub.row
        ]
        frames = _get_numbers(rows)
        described_frames = frames | BitMap(stub.number for stub in stubs)
        return dataclasses.replace(
            old,
            saved_rows=saved_rows,
            absent_rows=[row for row in old.absent_rows if row[0] not in frames],
            absent_stub_rows=[row for row in old.absent_stub_rows if row[0] not in described_frames],
            merged_rows=old.merged_rows | ({other_path: rows} if rows else {}),
            merged_stubs=old.merged_stubs + stubs,
        )

    def _replace_file(
        self,
        path: Path,
        frame_numbers: range,
        old: _Comparison,
        staging: Staging,
        record_replacement: Callable[[BitMap], None],
    ) -> WedgeOutcome:
        def publish_file() -> None:
            record_replacement(_get_numbers(old.rows) | BitMap(stub.number for stub in old.stubs))
            staging.publish_file(path)

        if outcome := self._publish_draft(path, frame_numbers, old, staging, publish_file):
            return outcome
        rows = old.rows.union(*old.merged_rows.values())
        new_stubs, new_frames = self._fetch_stubs(old), self._fetch_frames(old.table, old.absent_rows, rows)
        first_frames = list(itertools.islice(new_frames, 1))
        if not (first_frames or new_stubs or old.needs_rewrite):
            return _keep_file(path, old)
        stubs = old.stubs + old.merged_stubs + new_stubs
        old_frames = itertools.starmap(_iter_file_frames, {path: old.rows, **old.merged_rows}.items())
        frames = heapq.merge(*old_frames, itertools.chain(first_frames, new_frames))
        temporary_path = staging.get_temporary_path(path)
        temporary_path.touch()
        # Linux reports a writeback error to the descriptors that were open at the time.
        with open_descriptor(temporary_path, os.O_RDONLY) as descriptor:
            name, paced_frames = self._directory.data_name or self._run_info.name, limit_page_cache(frames, descriptor)
            contents = write_wedge_file(
                temporary_path, name, frame_numbers, paced_frames, self.start, self.origin, stubs
            )
            sync_file(descriptor)
        unverified_rows = rows - read_intact_rows(temporary_path)
        if read_contents(temporary_path) is None:
            raise StorageError(f"{path} differs from what was written to it; check the file system and export again")
        if contents.stubs:
            unverified_rows |= {stub.row for stub in contents.stubs.values()} - read_stub_rows(temporary_path)
        if unverified_rows:
            raise StorageError(
                f"frames {format_numbers(_get_numbers(unverified_rows))} of {path} differ from what was "
                "written; check the file system and export again"
            )
        if old.is_damaged:
            logger.warning("%s is damaged or incomplete, and is written again", path, extra={"event": "file_replaced"})
        preserve_replaced_file(path, frame_numbers, temporary_path)
        summary = create_summary(get_file_version(temporary_path), contents, self._required_start)
        publish_file()
        new = dataclasses.replace(old, rows=rows, stubs=list(contents.stubs.values()), summary=summary)
        return new.create_outcome(sum(row[1] for row in rows) or path.stat().st_size)

    def _publish_draft(
        self, path: Path, frame_numbers: range, old: _Comparison, staging: Staging, publish_file: Callable[[], None]
    ) -> WedgeOutcome | None:
        if os.path.lexists(path) or old.needs_rewrite or old.absent_stub_rows or not old.absent_rows:
            return None
        name, temporary_path = self._run_info.file_run_name, staging.get_temporary_path(path)
        contents = take_draft(
            path,
            temporary_path,
            old.absent_rows,
            lambda file, frames: write_wedge_file(
                file, name, frame_numbers, frames, self.start, self.origin, omits_payloads=True
            ),
        )
        if contents is None:
            return None
        shutil.copymode(self._directory.description_path, temporary_path)  # The worker can have another umask.
        summary = create_summary(get_file_version(temporary_path), contents, self._required_start)
        publish_file()
        return dataclasses.replace(old, rows=set(contents.rows), summary=summary).create_outcome(path.stat().st_size)

    def _fetch_stubs(self, old: _Comparison) -> list[FrameStub]:
        """The stub of a frame that is discarded for good is copied from the archive."""
        stubs = [FrameStub.create(*frame) for frame in self._fetch_frames(old.table, old.absent_stub_rows, set())]
        absent_rows = set(old.absent_stub_rows) - {stub.row for stub in stubs}
        for location in old.table.archived.locations if old.table.archived else ():
            for wedge_index in find_wedges(_get_numbers(absent_rows), location.wedge_size):
                path = get_layout(location).get_wedge_path(wedge_index)
                for source_path in (path, *list_copy_paths(path)):
                    stubs += [stub for stub in read_stubs(source_path) if stub.row in absent_rows]
                    absent_rows -= {stub.row for stub in stubs}
        return stubs

    def _fetch_frames(
        self, first_table: control.FrameTable, rows: list[Row], fetched_rows: set[Row]
    ) -> Iterator[tuple[int, bytes]]:
        """Yield the frames among `rows` that are not lost, and add their rows to `fetched_rows`."""
        client, info, unused_tables = self._client, self._run_info, [first_table]
        unreadable_frames = {row[0] for row in rows if not row[1]}  # A size of 0 means that the checksum is lost too.

        def read_frames(rows: list[Row], timeout: float) -> Iterator[Frame]:
            # A new table for each further attempt, because the frames can have been released since the last.
            table = unused_tables.pop() if unused_tables else self._fetch_table(range(rows[0][0], rows[-1][0] + 1))
            table = msgspec.structs.replace(table, table=pack_rows(rows))
            try:
                with report_losses(client.registry, info.run_id):
                    yield from iter_table_frames(client.records, info, table, ARCHIVE_READ_PRIORITY, timeout)
            except ArchiveReadError as error:
                unreadable_frames.update(error.frame_numbers)
                raise

        for row, frame in iter_readable(
            client,
            info.run_id,
            rows,
            read_frames,
            lambda lost_records, row: row[0] in lost_records.frames or row[0] in unreadable_frames,
            self._awaits_receivers,
        ):
            fetched_rows.add(row)
            yield frame.number, frame.payload


def _read_file(path: Path, start: StartMessage | None) -> tuple[set[Row], list[FrameStub], WedgeSummary | None, bool]:
    """Return the intact rows and stubs that the disk has, the summary of the file, and whether the rest is damaged."""
    file_version = get_file_version(path)  # First, so that a concurrent replacement makes the summary out of date.
    rows, contents = read_intact_rows(path), read_contents(path)
    if contents is None:
        return rows, read_stubs(path), None, True
    is_damaged = rows == set(contents.rows) and not is_complete_file(path, contents, start)
    return rows, list(contents.stubs.values()), create_summary(file_version, contents, start), is_damaged


def _iter_file_frames(path: Path, rows: set[Row]) -> Iterator[tuple[int, bytes]]:
    if numbers := _get_numbers(rows):
        yield from (frame for frame in iter_intact_frames(path) if frame[0] in numbers)


def _keep_file(path: Path, comparison: _Comparison) -> WedgeOutcome:
    sync_directory(path.parent)  # An earlier writer can have been killed between its rename and its sync.
    return comparison.create_outcome()


def preserve_replaced_file(path: Path, frame_numbers: range, successor_path: Path) -> None:
    """Give `path` a second name unless its successor has all that it may hold.

    The error that made frames of `path` unreadable can be transient, or a person may be able to repair the file.
    """
    if not path.exists():
        return
    old, new = read_contents(path), read_contents(successor_path)
    if old and new:
        is_superseded = set(old.rows) <= set(new.rows) and old.stubs.keys() <= {*new.stubs, *new.index["number"]}
    else:
        new_rows = set(new.rows if new else ())
        is_superseded = len(new_rows) == len(frame_numbers) and read_intact_rows(path) <= new_rows
    if not is_superseded:
        os.link(path, path.with_name(f"{path.name}.damaged-{secrets.token_hex(4)}"))


def _find_conflicting_rows(rows: set[Row], saved_rows: list[Row]) -> set[Row]:
    saved_frames = _get_numbers(saved_rows)
    return {row for row in rows.difference(saved_rows) if row[0] in saved_frames}


def _get_numbers(rows: Iterable[Row]) -> BitMap:
    return BitMap(row[0] for row in rows)
