"""Converts the old files of one wedge, in all directories that share one of them.

The steps are ordered so that an interruption at any point loses nothing and unshares nothing:

1. One directory gets a new file below `data/`, with the intact records of its old files. That file is read back.
2. Each other directory gets a hard link to it.
3. The old files go, symbolic links before their targets. One that may hold anything else is kept under another name.
4. The primary path becomes a link file. It never gets pixels, because a backup of the old directory has that name.

Until step 3 the old files still show which directories share the wedge, and after it each has its own name for the new
file. A repeated step finds its outcome, and changes nothing.
"""

import dataclasses
import functools
import heapq
import itertools
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from pyroaring import BitMap

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.archive.wedge_union import Wedge, get_frame_numbers
from wedgeline.formats.file_version import is_present_format
from wedgeline.formats.run_descriptor import decode_descriptor
from wedgeline.formats.wedge_file import FileOrigin, FrameStub
from wedgeline.migration.kept_files import keep_file
from wedgeline.migration.old_wedge_file import OldWedgeIndex, iter_old_frames, read_old_index
from wedgeline.protocol.records import Row, compute_checksum, format_numbers, pack_rows
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file

FOREIGN_REASON = "holds the frames of another run, or of another wedge"


@dataclass(frozen=True)
class FileSeries:
    """The wedge files with one data name in one directory, and the run whose start message they get."""

    directory: Path
    data_name: str
    wedge_size: int
    run_name: str
    encoded_descriptor: bytes
    origin: FileOrigin | None  # The origin is None if neither the description nor a wedge file has one.


@dataclass(frozen=True)
class MasterListing:
    """The values of one wedge in the run's old master file."""

    frames: BitMap = field(default_factory=BitMap)
    rows_checksum: int | None = None
    final_frame_count: int | None = None  # The count is set if the run was finished, and this wedge had no file.


@dataclass(frozen=True)
class OldWedge:
    series: FileSeries
    wedge_index: int
    paths: list[Path]  # The paths are in descending order of precedence.
    listing: MasterListing
    keeps_geometry: bool = False  # The start message and the master file are lost, so the old file has the last copy.

    @property
    def frame_numbers(self) -> range:
        return range(self.wedge_index * self.series.wedge_size, (self.wedge_index + 1) * self.series.wedge_size)


@dataclass
class _Source:
    path: Path
    index: OldWedgeIndex | None
    rows: set[Row] = field(default_factory=set)  # `rows` and `stubs` are the records that are taken from the file.
    stubs: list[FrameStub] = field(default_factory=list)
    # The text says why the file is kept even if the new file has every record that it lists.
    problem: str | None = None


def convert_wedge(wedges: Sequence[OldWedge]) -> int | None:
    """Return the size of the frames in bytes, or None if there is no record. `wedges` share an old file."""
    with name_path_in_errors("convert", wedges[0].paths[0]):
        read_index = functools.cache(read_old_index)
        inode_paths: dict[tuple[int, int], Path] = {}  # Each file is read under one of its names only.
        outcomes: list[tuple[OldWedge, list[_Source], Wedge]] = []
        for wedge in wedges:
            paths = [inode_paths.setdefault(get_inode(path), path) for path in wedge.paths]
            sources = _select_records(wedge, list(map(read_index, paths)))
            outcomes.append((wedge, sources, _write_records(wedge, sources, [new for _, _, new in outcomes])))
        for is_symlink in (True, False):
            for wedge, sources, new in outcomes:
                for source in sources:
                    if os.path.lexists(source.path) and source.path.is_symlink() == is_symlink:
                        primary_path = _open_directory(wedge.series).layout.get_wedge_path(wedge.wedge_index)
                        update_file(primary_path, partial(_remove_source, wedge, source, new))
        for wedge, _, new in outcomes:
            if new.files:
                store = _open_directory(wedge.series).wedges
                store.update_wedge(
                    wedge.wedge_index, _get_frame_range(wedge, new), _create_history(wedge), known_files=new.files
                )
    return next((sum(row[1] for row in new.rows) for _, _, new in outcomes if new.files), None)


def get_inode(path: Path) -> tuple[int, int]:
    """Return the device and the inode of the target of `path`, or of a symbolic link that has none."""
    status = path.stat() if path.exists() else path.lstat()
    return status.st_dev, status.st_ino


@functools.lru_cache(maxsize=8)
def _open_directory(series: FileSeries) -> RunDirectory:
    """The directory caches the start message, whose masks can have many megabytes."""
    descriptor = decode_descriptor(series.encoded_descriptor)
    return RunDirectory(series.directory, descriptor, series.data_name, series.wedge_size, series.run_name)


def _create_history(wedge: OldWedge) -> LinkHistory:
    return LinkHistory(BitMap(wedge.frame_numbers))


def _get_frame_range(wedge: OldWedge, new: Wedge) -> range:
    frame_counts = [file.contents.frame_count for file in new.files if file.contents]
    return wedge.frame_numbers[: max(frame_counts, default=None)]


def _select_records(wedge: OldWedge, indexes: list[OldWedgeIndex | None]) -> list[_Source]:
    """Choose one version of each frame: that of the first file which lists it."""
    sources, chosen_rows = [], dict[int, Row]()
    for path, index in zip(wedge.paths, indexes, strict=True):
        sources.append(source := _Source(path, index))
        if index is None or index.is_link_file:
            continue
        rows = index.rows if index.is_verified else _select_ordered_rows(index.rows, wedge)
        stubs = [stub for stub in index.stubs if stub.number in wedge.frame_numbers]
        listed_rows = [*rows, *(stub.row for stub in stubs)]
        if _is_foreign(wedge, path, index):
            source.problem = FOREIGN_REASON
            continue
        if index.origin is None and any(chosen_rows.get(row[0], row) != row for row in listed_rows):
            source.problem = "names no run, and has other bytes for a frame than the wedge file"
            continue
        new_frames = BitMap(row[0] for row in listed_rows if row[0] not in chosen_rows)
        if new_frames and index.origin is None and _contradicts_checksum(index, wedge.listing):
            source.problem = (
                f"gave the frames {format_numbers(new_frames)}, but does not match the checksum that the master file "
                "had for it; it is damaged or older, or else those are frames of another run"
            )
        source.rows = {row for row in rows if chosen_rows.setdefault(row[0], row) == row}
        source.stubs = [stub for stub in stubs if chosen_rows.setdefault(stub.number, stub.row) == stub.row]
    return sources


def _select_ordered_rows(rows: list[Row], wedge: OldWedge) -> list[Row]:
    """Omit each row whose frame number is evidently corrupt. The checksum of a frame does not cover its number."""
    for expected_numbers in (wedge.frame_numbers, wedge.listing.frames):
        if len(expected_numbers) == len(rows):
            return [row for row, number in zip(rows, expected_numbers, strict=True) if row[0] == number]
    rows = [row for row in rows if row[0] in wedge.frame_numbers and row[1]]
    numbers = [-1, *(row[0] for row in rows), wedge.frame_numbers.stop]
    return [row for index, row in enumerate(rows) if numbers[index] < row[0] < numbers[index + 2]]


def _contradicts_checksum(index: OldWedgeIndex, listing: MasterListing) -> bool:
    return listing.rows_checksum not in (None, compute_checksum(pack_rows(index.rows)))


def _is_foreign(wedge: OldWedge, path: Path, index: OldWedgeIndex) -> bool:
    """Return whether the file provably holds other frames than those of `wedge`."""
    first_frame, listing, numbers = wedge.frame_numbers.start, wedge.listing, [row[0] for row in index.rows]
    if index.first_frame != first_frame and (index.is_verified or not set(numbers).intersection(wedge.frame_numbers)):
        return True
    if index.origin is not None:
        return wedge.series.origin not in (None, index.origin)
    if listing.final_frame_count is not None and numbers and min(numbers) >= listing.final_frame_count:
        return True
    if _contradicts_checksum(index, listing) and numbers == list(listing.frames):
        return [row for row, _ in iter_old_frames(path, first_frame)] == index.rows  # No row is corrupt.
    return False


def _write_records(wedge: OldWedge, sources: list[_Source], written_wedges: list[Wedge]) -> Wedge:
    """Return what the wedge's data directory then holds. `written_wedges` are those of the other directories."""
    directory, rows = _open_directory(wedge.series), set[Row]().union(*(source.rows for source in sources))
    stubs = list({stub.number: stub for source in sources for stub in source.stubs}.values())
    if not (rows or stubs):
        return Wedge.create([])
    store = dataclasses.replace(directory.wedges, ignores_primary_file=True)
    for other in written_wedges:
        file = next((each for each in other.files if each.holds_records(other.rows, other.stubs)), None)
        if file and file.contents and _may_share_file(wedge, rows, stubs, other, file.contents.origin):
            store.add_shared_file(wedge.wedge_index, file.path, False, _create_history(wedge))
            frame_numbers = _get_frame_range(wedge, other)
            new = store.update_wedge(wedge.wedge_index, frame_numbers, _create_history(wedge), known_files=[file]).wedge
            if rows <= new.rows and get_frame_numbers(stub.row for stub in stubs) <= new.frames | new.stub_frames:
                return new
    # The images of the new file are as many as those of the old one, so a short last wedge stays short.
    image_count = max(source.index.frame_count for source in sources if source.index and (source.rows or source.stubs))
    frame_count = wedge.frame_numbers.start + max(1, image_count)
    iter_frames = partial(_iter_frames, sources, wedge.frame_numbers.start)
    return directory.add_frames(wedge.wedge_index, iter_frames, stubs, frame_count, ignores_primary_file=True)


def _may_share_file(
    wedge: OldWedge, rows: set[Row], stubs: list[FrameStub], other: Wedge, origin: FileOrigin | None
) -> bool:
    """Return whether `other` has some of the records that were selected for `wedge`, and contradicts none."""
    own_rows = {row[0]: row for row in (*rows, *(stub.row for stub in stubs))}
    other_rows = [*other.rows, *(stub.row for stub in other.stubs)]
    is_same_origin = None in (origin, wedge.series.origin) or origin == wedge.series.origin
    return is_same_origin and {own_rows[row[0]] == row for row in other_rows if row[0] in own_rows} == {True}


def _iter_frames(sources: list[_Source], first_frame: int) -> Iterator[tuple[int, bytes]]:
    def iter_source_frames(source: _Source) -> Iterator[tuple[int, bytes]]:
        frames = iter_old_frames(source.path, first_frame, {row[0] for row in source.rows})
        return ((row[0], payload) for row, payload in frames if row in source.rows)

    frames = heapq.merge(*(iter_source_frames(each) for each in sources if each.rows), key=lambda frame: frame[0])
    return (next(copies) for _, copies in itertools.groupby(frames, lambda frame: frame[0]))


def _remove_source(wedge: OldWedge, source: _Source, new: Wedge, staging: Staging) -> None:
    if not os.path.lexists(source.path) or is_present_format(source.path):
        return  # A concurrent migration has already done this step.
    reason = source.problem or _describe_remainder(wedge, source, new)
    if reason is None and wedge.keeps_geometry and source.rows and source.index and source.index.has_geometry:
        reason = "has the geometry and the mask of the run, whose start message is absent or damaged"
    if reason is None and source.path.is_symlink():
        source.path.unlink()
    elif reason is None:
        # The old file is removed with the staging directory.
        source.path.replace(staging.get_temporary_path(source.path))
    else:
        keep_file(source.path, wedge.series.directory, reason)


def _describe_remainder(wedge: OldWedge, source: _Source, new: Wedge) -> str | None:
    """Return what the old file may hold that `new` lacks, or None."""
    index, described_frames = source.index, new.frames | new.stub_frames
    if index is None:
        is_complete = len(new.rows) == len(wedge.frame_numbers)
        return None if is_complete else "cannot be read" if source.path.exists() else "is a link to an absent file"
    described_rows = new.rows.union(stub.row for stub in new.stubs)
    absent_rows = [row for row in index.rows if row not in new.rows]
    absent_rows += [stub.row for stub in index.stubs if stub.row not in described_rows]
    if absent_rows:
        frames = format_numbers(get_frame_numbers(absent_rows))
        return f"lists the frames {frames}, which are corrupt, or are other versions than those of the wedge file"
    if index.has_unreadable_stubs and len(described_frames) < len(wedge.frame_numbers):
        return "has the metadata of discarded frames, which cannot be read"
    if not (index.is_verified or index.is_link_file or wedge.listing.frames <= described_frames):
        return f"has no valid checksum, and lacks the frames {format_numbers(wedge.listing.frames - described_frames)}"
    return None
