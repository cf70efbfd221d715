"""Brings one wedge file up to date and verifies it.

Rules:
- A frame counts as exported only if it was restored from the synced file, read from the disk and not from the page
  cache, and has the size and checksum that the registry pinned.
- A file gets its final name only after that check, so a killed export leaves whole files only.
- A replacement keeps every intact frame of the old file, which can be the last copy.
"""

import heapq
import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.lease import iter_table_frames
from wedgeline.client.run import BULK_READ_PRIORITY, Attachments
from wedgeline.errors import StorageError
from wedgeline.export.directory import ExportDirectory
from wedgeline.export.disk_reader import DiskReader
from wedgeline.export.summary import WedgeSummary, create_summary, get_file_version, read_summary
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.wedge_file import WedgeContents, iter_intact_frames, iter_intact_views, write_wedge_file
from wedgeline.protocol import control
from wedgeline.protocol.records import Row, format_ranges, iter_ranges, pack_rows, unpack_rows
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.atomic_file import replace_atomically
from wedgeline.storage.files import open_descriptor, sync_directory, sync_file

WRITEBACK_SIZE = 32 << 20
_Frame = TypeVar("_Frame", tuple[int, bytes], tuple[Row, memoryview])


@dataclass(frozen=True)
class WedgeOutcome:
    verified_frames: BitMap
    written_bytes: int  # 0 if the file was up to date.
    summary: WedgeSummary | None  # None if no frame is verified.


class WedgeExporter:
    def __init__(self, client: Client, run_info: control.RunInfo, directory: ExportDirectory) -> None:
        self._client, self._run_info, self._directory = client, run_info, directory
        self._start = load_start_message(Attachments(client.records, run_info))

    def export_wedge(self, wedge_index: int, frame_numbers: range, lost_frames: BitMap) -> WedgeOutcome:
        """Export the saved frames among `frame_numbers`. Those in `lost_frames` are not requested from receivers."""
        path = self._directory.get_wedge_path(wedge_index)
        with self._directory.hold_lock(wedge_index):
            request = control.GetFrameTable(self._run_info.run_id, frame_numbers.start, len(frame_numbers))
            saved_rows = unpack_rows(self._client.registry.call(request, control.FrameTable, DEFAULT_TIMEOUT).table)
            kept_rows = _read_back(path) if path.exists() else set()
            new_rows = [row for row in saved_rows if row not in kept_rows and row[0] not in lost_frames]
            if foreign_rows := kept_rows.difference(saved_rows):
                raise StorageError(
                    f"{path} holds frames {_format_rows(foreign_rows)} that are not those of run "
                    f"{self._run_info.name}; move the file away"
                )
            rows = kept_rows.union(new_rows)
            if new_rows:
                contents = self._replace_file(path, frame_numbers, kept_rows, new_rows)
                summary: WedgeSummary | None = create_summary(get_file_version(path), contents)
            else:
                sync_directory(path.parent)  # An earlier export can have been killed between its rename and its sync.
                summary = read_summary(path) if kept_rows else None
        return WedgeOutcome(BitMap(row[0] for row in rows), sum(row[1] for row in rows) if new_rows else 0, summary)

    def _replace_file(
        self, path: Path, frame_numbers: range, kept_rows: set[Row], new_rows: list[Row]
    ) -> WedgeContents:
        kept_frames = iter_intact_frames(path) if kept_rows else ()
        table = pack_rows(new_rows)
        fetched = iter_table_frames(self._client.records, self._run_info, table, BULK_READ_PRIORITY, DEFAULT_TIMEOUT)
        frames = heapq.merge(kept_frames, ((frame.number, frame.payload) for frame in fetched))
        with replace_atomically(path, is_locked=True) as temporary_path:
            temporary_path.touch()
            # Linux reports a writeback error to the descriptors that were open at the time.
            with open_descriptor(temporary_path, os.O_RDONLY) as descriptor:
                paced_frames = limit_page_cache(frames, descriptor)
                contents = write_wedge_file(
                    temporary_path, self._run_info.name, frame_numbers, paced_frames, self._start
                )
                sync_file(descriptor)
            if unverified_rows := kept_rows.union(new_rows) - _read_back(temporary_path):
                raise StorageError(
                    f"frames {_format_rows(unverified_rows)} of {path} differ from what was written; "
                    "check the file system and export again"
                )
        return contents


def limit_page_cache(frames: Iterable[_Frame], descriptor: int) -> Iterator[_Frame]:
    """Pass `frames` through. At intervals, start writing dirty pages and drop clean ones, which keeps the disk busy."""
    size = 0
    for frame in frames:
        yield frame
        size += len(frame[1])
        if size >= WRITEBACK_SIZE:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            size = 0


def _read_back(path: Path) -> set[Row]:
    with DiskReader(path) as reader:
        return {row for row, _ in limit_page_cache(iter_intact_views(reader), reader.fileno())}


def _format_rows(rows: Iterable[Row]) -> str:
    return format_ranges(iter_ranges(BitMap(row[0] for row in rows)))
