"""Brings one wedge file up to date and verifies it.

Rules:
- A frame counts as exported only if it was restored from the synced file, read from the disk and not from the page
  cache, and has the size and checksum that the registry pinned.
- A file gets its final name only after that check, so a killed export leaves whole files only.
- A replacement keeps every intact frame of the old file, which can be the last copy. If the old file may hold more
  than could be read, and the cluster cannot supply it, that file is kept under another name.
"""

import heapq
import os
import secrets
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.client.archive_reader import ArchiveReadError, restore_lost_rows
from wedgeline.client.client import Client
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.client.lease import Frame, iter_table_frames
from wedgeline.client.run import BULK_READ_PRIORITY
from wedgeline.errors import StorageError
from wedgeline.export.directory import ExportDirectory
from wedgeline.export.losses import LostRecords, iter_readable
from wedgeline.export.summary import WedgeSummary, create_summary, get_file_version, read_summary
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.wedge_file import iter_intact_frames, write_wedge_file
from wedgeline.protocol import control
from wedgeline.protocol.records import Row, format_ranges, iter_ranges, pack_rows, unpack_rows
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.disk_reader import limit_page_cache
from wedgeline.storage.fenced_file import Staging, has_writer, name_path_in_errors, update_file
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file


@dataclass(frozen=True)
class WedgeOutcome:
    verified_frames: BitMap
    written_bytes: int  # 0 if the file was up to date.
    summary: WedgeSummary | None  # None if no frame is verified.
    skipped_frames: BitMap  # Saved and needed, but no read returns them.


class WedgeExporter:
    """`directory` must have been prepared for the run."""

    def __init__(self, client: Client, run_info: control.RunInfo, directory: ExportDirectory) -> None:
        self._client = client
        self._run_info = run_info
        self._directory = directory
        self._start = load_start_message(directory.read_attachments(run_info))

    def export_wedge(self, wedge_index: int, frame_numbers: range, needed_frames: BitMap | None = None) -> WedgeOutcome:
        """Add the saved frames among `needed_frames` (default: `frame_numbers`) to the file, except lost ones."""
        path = self._directory.get_wedge_path(wedge_index)
        compare_file = partial(
            self._compare_file, path, frame_numbers, frame_numbers if needed_frames is None else needed_frames
        )
        with name_path_in_errors("read", path):
            if not has_writer(path) and (path.exists() or needed_frames == BitMap()):
                kept_rows, absent_rows = compare_file()
                if (
                    not absent_rows
                    or _get_numbers(absent_rows) <= LostRecords(self._client, self._run_info.run_id).frames
                ):
                    return _keep_file(path, kept_rows, absent_rows)
        # Only a read that follows the fence shows what the rename would replace.
        return update_file(path, lambda staging: self._replace_file(path, frame_numbers, *compare_file(), staging))

    def _fetch_table(self, frame_numbers: range) -> control.FrameTable:
        request = control.GetFrameTable(
            self._run_info.run_id, frame_numbers.start, len(frame_numbers), awaits_reports=False
        )
        return self._client.registry.call(request, control.FrameTable, DEFAULT_TIMEOUT)

    def _compare_file(
        self, path: Path, frame_numbers: range, needed_frames: range | BitMap
    ) -> tuple[set[Row], list[Row]]:
        """Return the rows of the saved frames that `path` holds, and of the `needed_frames` that it lacks."""
        kept_rows = read_intact_rows(path) if path.exists() else set()
        # After the read, because another exporter can have written the file from a newer table.
        saved_rows = restore_lost_rows(unpack_rows(self._fetch_table(frame_numbers).table), kept_rows)
        if foreign_rows := kept_rows.difference(saved_rows):
            raise StorageError(
                f"{path} holds frames {_format_rows(foreign_rows)} that are not those of run "
                f"{self._run_info.name}; move the file away"
            )
        return kept_rows, [row for row in saved_rows if row not in kept_rows and row[0] in needed_frames]

    def _replace_file(
        self, path: Path, frame_numbers: range, kept_rows: set[Row], absent_rows: list[Row], staging: Staging
    ) -> WedgeOutcome:
        if not absent_rows:
            return _keep_file(path, kept_rows, absent_rows)
        rows = set(kept_rows)
        frames = heapq.merge(iter_intact_frames(path) if kept_rows else (), self._fetch_frames(absent_rows, rows))
        temporary_path = staging.get_temporary_path(path)
        temporary_path.touch()
        # Linux reports a writeback error to the descriptors that were open at the time.
        with open_descriptor(temporary_path, os.O_RDONLY) as descriptor:
            paced_frames = limit_page_cache(frames, descriptor)
            contents = write_wedge_file(temporary_path, self._run_info.name, frame_numbers, paced_frames, self._start)
            sync_file(descriptor)
        if rows == kept_rows:
            return _keep_file(path, kept_rows, absent_rows)
        if unverified_rows := rows - read_intact_rows(temporary_path):
            raise StorageError(
                f"frames {_format_rows(unverified_rows)} of {path} differ from what was written; "
                "check the file system and export again"
            )
        if path.exists():
            _preserve_damaged_file(path, frame_numbers, _get_numbers(rows))
        summary = create_summary(get_file_version(temporary_path), contents)
        staging.publish_file(path)
        return WedgeOutcome(
            _get_numbers(rows), sum(row[1] for row in rows), summary, _get_numbers(set(absent_rows) - rows)
        )

    def _fetch_frames(self, rows: list[Row], fetched_rows: set[Row]) -> Iterator[tuple[int, bytes]]:
        """Yield the frames among `rows` that are not lost, and add their rows to `fetched_rows`."""
        client, info = self._client, self._run_info
        unreadable_frames = {row[0] for row in rows if not row[1]}  # A size of 0 means that the checksum is lost too.

        def read_frames(rows: list[Row], timeout: float) -> Iterator[Frame]:
            # A new table for each attempt, because the frames can have been released since the last.
            table = msgspec.structs.replace(
                self._fetch_table(range(rows[0][0], rows[-1][0] + 1)), table=pack_rows(rows)
            )
            try:
                yield from iter_table_frames(client.records, info, table, BULK_READ_PRIORITY, timeout)
            except ArchiveReadError as error:
                unreadable_frames.update(error.frame_numbers)
                raise

        for row, frame in iter_readable(
            client,
            info.run_id,
            rows,
            read_frames,
            lambda lost_records, row: row[0] in lost_records.frames or row[0] in unreadable_frames,
        ):
            fetched_rows.add(row)
            yield frame.number, frame.payload


def _keep_file(path: Path, rows: set[Row], absent_rows: list[Row]) -> WedgeOutcome:
    sync_directory(path.parent)  # An earlier export can have been killed between its rename and its sync.
    return WedgeOutcome(_get_numbers(rows), 0, read_summary(path) if rows else None, _get_numbers(absent_rows))


def _preserve_damaged_file(path: Path, frame_numbers: range, new_frames: BitMap) -> None:
    """The error that made frames of `path` unreadable can be transient, or a person may be able to repair the file."""
    summary = read_summary(path)
    if not (summary.frames if summary else BitMap(frame_numbers)) <= new_frames:
        os.link(path, path.with_name(f"{path.name}.damaged-{secrets.token_hex(4)}"))


def _get_numbers(rows: Iterable[Row]) -> BitMap:
    return BitMap(row[0] for row in rows)


def _format_rows(rows: Iterable[Row]) -> str:
    return format_ranges(iter_ranges(_get_numbers(rows)))
