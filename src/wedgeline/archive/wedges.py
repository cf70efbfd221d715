"""Brings one wedge of a run directory up to date with the cluster, and verifies it.

Rules:
- A frame counts as exported only if it was restored from a synced record file, read from the disk and not from the page
  cache, and has the size and checksum that the registry pinned.
- The frames that the directory lacks come from a worker's draft, from the receivers, or from the files that
  `select_locations` permits. A frame that none of them has is skipped.
"""

import shutil
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from pyroaring import AbstractBitMap, BitMap

from wedgeline.archive.drafts import take_draft
from wedgeline.archive.losses import iter_readable
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.wedge_store import LinkHistory, UpdatedWedge, WedgeUpdate, summarize_file
from wedgeline.archive.wedge_union import RecordFile, Wedge, WedgeSummary, get_frame_numbers
from wedgeline.client.archive_reader import ArchiveReadError, get_layout, report_losses, restore_lost_rows
from wedgeline.client.client import Client
from wedgeline.client.lease import Frame, iter_table_frames
from wedgeline.errors import StorageError
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.wedge_file import FrameStub, WedgeContents, read_stubs
from wedgeline.protocol import control
from wedgeline.protocol.data import ARCHIVE_READ_PRIORITY
from wedgeline.protocol.records import Row, find_wedges, pack_rows, unpack_rows
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.fenced_file import name_path_in_errors

LocationFilter = Callable[[list[control.FrameLocation]], list[control.FrameLocation]]


@dataclass(frozen=True)
class WedgeOutcome:
    wedge_index: int
    verified_frames: BitMap
    stub_frames: BitMap  # The metadata of these frames was read back, and the file has none of their pixels.
    skipped_frames: BitMap  # These frames are saved and needed, but no read returns them.
    written_bytes: int  # The count is 0 if the file was up to date.
    summary: WedgeSummary | None  # The summary is None if no record is intact.


@dataclass(frozen=True)
class _Comparison:
    """The records that the files of a wedge hold, and those that they lack."""

    wedge: Wedge
    table: control.FrameTable
    saved_rows: list[Row]
    absent_rows: list[Row]
    absent_stub_rows: list[Row]
    is_none_lost: bool  # The registry has said with `table` that none of its frames is lost.


class WedgeExporter:
    """`directory` must be claimed, and have the run's attachments."""

    def __init__(
        self,
        client: Client,
        run_info: control.RunInfo,
        directory: RunDirectory,
        select_locations: LocationFilter,
        awaits_receivers: bool = False,
    ) -> None:
        self._client = client
        self._run_info = run_info
        self._directory = directory
        self._select_locations = select_locations
        self._awaits_receivers = awaits_receivers

    def export_wedge(
        self,
        wedge_index: int,
        frame_numbers: range,
        frames: AbstractBitMap,
        non_hits: AbstractBitMap,
        history: LinkHistory,
        granted_table: control.FrameTable | None = None,
    ) -> tuple[WedgeOutcome, RecordFile | None]:
        """Add the saved `frames` and the stubs of `non_hits`, except what is lost. Also return the current file."""
        store = self._directory.wedges
        comparisons: list[_Comparison] = []

        def compare_files(files: list[RecordFile]) -> _Comparison:
            # A table must be at least as new as that of the files' writer, so the grant's serves only a first file.
            table = None if files or comparisons else granted_table
            comparisons.append(self._compare_files(files, frame_numbers, frames, non_hits, table))
            return comparisons[-1]

        def plan_update(files: list[RecordFile]) -> WedgeUpdate:
            old = compare_files(files)
            new_frames = self._fetch_frames(old, old.absent_rows)
            take_file = partial(self._take_draft, wedge_index, frame_numbers, old.absent_rows)
            return WedgeUpdate(old.wedge, new_frames, self._fetch_stubs(old), take_file, old.absent_rows)

        files = store.read_files(wedge_index)
        old = compare_files(files) if files else None
        is_complete = old is not None and not (old.absent_rows or old.absent_stub_rows)
        if old and is_complete and not store.needs_update(wedge_index, frame_numbers, old.wedge, history):
            with name_path_in_errors("sync", self._directory.path):
                updated = store.confirm_wedge(old.wedge, history.has_link(frame_numbers))
        else:
            updated = store.update_wedge(wedge_index, frame_numbers, history, plan_update, files)
        return _create_outcome(wedge_index, comparisons[-1], updated), updated.current_file

    def _fetch_table(self, frame_numbers: range) -> control.FrameTable:
        request = control.GetFrameTable(
            self._run_info.run_id, frame_numbers.start, len(frame_numbers), awaits_reports=False
        )
        table = self._client.registry.call(request, control.FrameTable, DEFAULT_TIMEOUT)
        if table.archived:
            table.archived.locations[:] = self._select_locations(table.archived.locations)
        return table

    def _compare_files(
        self,
        files: list[RecordFile],
        frame_numbers: range,
        frames: AbstractBitMap,
        non_hits: AbstractBitMap,
        granted_table: control.FrameTable | None,
    ) -> _Comparison:
        table = granted_table or self._fetch_table(frame_numbers)
        wedge = Wedge.create(files, saved_rows := unpack_rows(table.table))
        saved_rows = restore_lost_rows(saved_rows, [*(stub.row for stub in wedge.stubs), *wedge.rows])
        described_frames = wedge.frames | wedge.stub_frames
        return _Comparison(
            wedge,
            table,
            saved_rows,
            [row for row in saved_rows if row[0] in frames and row not in wedge.rows],
            [row for row in saved_rows if row[0] in non_hits and row[0] not in described_frames],
            granted_table is not None,
        )

    def _take_draft(
        self, wedge_index: int, frame_numbers: range, rows: list[Row], temporary_path: Path
    ) -> WedgeContents | None:
        contents = take_draft(self._directory.wedges, wedge_index, frame_numbers, rows, temporary_path)
        if contents is not None:  # The worker can have another umask.
            (reference_path := temporary_path.with_name("mode")).touch()
            shutil.copymode(reference_path, temporary_path)
        return contents

    def _fetch_stubs(self, old: _Comparison) -> list[FrameStub]:
        """The stub of a frame that is discarded for good is copied from the archive."""
        stubs = [FrameStub.create(*frame) for frame in self._fetch_frames(old, old.absent_stub_rows)]
        absent_rows = set(old.absent_stub_rows) - {stub.row for stub in stubs}
        for location in old.table.archived.locations if old.table.archived else ():
            for wedge_index in find_wedges(get_frame_numbers(absent_rows), location.wedge_size):
                for path in list_record_paths(get_layout(location), wedge_index):
                    stubs += [stub for stub in read_stubs(path) if stub.row in absent_rows]
                    absent_rows -= {stub.row for stub in stubs}
        return stubs

    def _fetch_frames(self, old: _Comparison, rows: list[Row]) -> Iterator[tuple[int, bytes]]:
        """Yield the frames among `rows` that are not lost."""
        client, info, unused_tables = self._client, self._run_info, [old.table]
        unreadable_frames = {row[0] for row in rows if not row[1]}  # A size of 0 means that the checksum is lost too.

        def read_frames(rows: list[Row], timeout: float) -> Iterator[Frame]:
            # Each retry fetches a new table, because the frames may have been released since the last attempt.
            table = unused_tables.pop() if unused_tables else self._fetch_table(range(rows[0][0], rows[-1][0] + 1))
            table = msgspec.structs.replace(table, table=pack_rows(rows))
            try:
                with report_losses(client.registry, info.run_id):
                    yield from iter_table_frames(client.records, info, table, ARCHIVE_READ_PRIORITY, timeout)
            except ArchiveReadError as error:
                unreadable_frames.update(error.frame_numbers)
                raise

        for _, frame in iter_readable(
            client,
            info.run_id,
            rows,
            read_frames,
            lambda lost_records, row: row[0] in lost_records.frames or row[0] in unreadable_frames,
            self._awaits_receivers,
            old.is_none_lost and not unreadable_frames,
        ):
            yield frame.number, frame.payload


def _create_outcome(wedge_index: int, old: _Comparison, updated: UpdatedWedge) -> WedgeOutcome:
    """A frame that was not saved when the table was fetched could not be compared, and so is not verified."""
    wedge, file, saved_rows = updated.wedge, updated.current_file, set(old.saved_rows)
    written_bytes = sum(row[1] for row in wedge.rows) or (file.file_version[1] if file else 0)
    return WedgeOutcome(
        wedge_index,
        get_frame_numbers(wedge.rows & saved_rows),
        BitMap(stub.number for stub in wedge.stubs if stub.row in saved_rows),
        get_frame_numbers(set(old.absent_rows) - wedge.rows),
        written_bytes if updated.is_written else 0,
        summarize_file(file) if file else None,
    )


def share_wedge_file(
    source: RunDirectory,
    file: RecordFile,
    directory: RunDirectory,
    wedge_index: int,
    numbers: range,
    history: LinkHistory,
) -> None:
    """Give `directory` every record of `file`, which has just been verified in `source`, or raise `StorageError`."""
    store, rows = directory.wedges, [*file.rows, *(stub.row for stub in file.stubs)]

    def has_records(files: Iterable[RecordFile]) -> bool:
        return any(each.contents and each.holds_records(file.rows, file.stubs) for each in files)

    if not has_records(files := store.read_files(wedge_index, [file])):
        known_paths = [each.path for each in files]
        store.add_shared_file(wedge_index, file.path, file.path.parent == source.path, history, known_paths)
        files = store.read_files(wedge_index, [file, *files])
    if store.needs_update(wedge_index, numbers, wedge := Wedge.create(files, rows), history):
        wedge = store.update_wedge(
            wedge_index, numbers, history, lambda files: WedgeUpdate(Wedge.create(files, rows)), files
        ).wedge
    else:
        store.confirm_wedge(wedge, history.has_link(numbers))
    if not has_records(wedge.files):
        raise StorageError(f"could not add the frames of {file.path} to {directory.path}")
