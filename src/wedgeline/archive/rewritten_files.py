"""Keeps a second copy of a wedge file that a user may overwrite with its lost predecessor.

A lost file is written again from the receivers, or from an export. A backup of it can be of any earlier version, so
putting that back can erase any frame or stub, and after a release those have no other copy. Such a file is therefore
copied before the job's commit. Readers fall back to that copy, and each later job merges it into the wedge file.
A hard link would not do, because `cp` overwrites the inode.

The replacement is marked on disk before it is published, so a job that follows a crash or a full disk still makes the
copy. A file that was only put back has no such marker, and is not copied until it grows.
"""

import glob
import os
import shutil
from functools import partial
from pathlib import Path

from pyroaring import BitMap

from wedgeline.archive.directory import ExportDirectory, write_verified_file
from wedgeline.archive.wedges import WedgeOutcome, preserve_replaced_file
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.client.run import Run
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import COPY_SUFFIX, MARKER_NAME, ExportLayout, get_copy_path
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.wedge_file import read_contents, read_stub_rows
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, format_numbers
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file


def find_copied_frames(run: Run, directory: ExportDirectory) -> BitMap:
    """Return the intact frames of the copies in `directory` whose release a recovery may have forgotten."""
    paths = list(directory.path.glob(f"{directory.data_name or directory.run_name}_data_*.h5{COPY_SUFFIX}"))
    if not paths or not run.get_status(0).awaits_adoption:
        return BitMap()
    exports = run.registry.call(control.GetExports(run.info.run_id), control.ExportList)
    known_frames = decode_bitmap(exports.released_frames) - decode_bitmap(exports.discarded_frames)
    with name_path_in_errors("read", directory.path):
        return BitMap(row[0] for path in paths for row in read_intact_rows(path)) - known_frames


def copy_lost_files(source: ExportLayout, directory: ExportLayout, wedge_indexes: list[int]) -> None:
    """Call before files of `source` are linked in place of lost ones, because `cp` would overwrite both names."""

    def copy_file(source_path: Path, copy_path: Path, staging: Staging) -> None:
        shutil.copyfile(source_path, staging.get_temporary_path(copy_path))
        staging.publish_file(copy_path)

    absent_indexes = [
        index
        for index in wedge_indexes
        if not directory.get_wedge_path(index).exists() and source.get_wedge_path(index).exists()
    ]
    lists = read_frame_lists(directory.master_path) if absent_indexes else None
    for index in lists.wedge_checksums.keys() & absent_indexes if lists else ():
        source_path, copy_path = source.get_wedge_path(index), get_copy_path(directory.get_wedge_path(index))
        if not (copy_path.exists() or get_copy_path(source_path).exists()):
            update_file(copy_path, partial(copy_file, source_path, copy_path))


def record_export(path: Path) -> None:
    """Call before an export replaces `path`. In an archive it may be lost, which only an archiver's job is told."""
    if os.path.exists(path.parent.parent / MARKER_NAME):
        _create_marker(_get_replacement_marker_path(path))


def _get_replacement_marker_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.replaced")


def _create_marker(path: Path) -> None:
    if not path.exists():
        update_file(path, partial(write_verified_file, path, b""))


def _find_absent_frames(path: Path, outcome: WedgeOutcome) -> BitMap:
    """Return the frames and stubs of `outcome` that are not intact in `path`."""
    if not path.exists():
        return outcome.verified_frames | outcome.stub_frames
    with name_path_in_errors("read", path):
        absent_stubs = outcome.stub_frames - BitMap(row[0] for row in read_stub_rows(path))
        return (outcome.verified_frames | absent_stubs) - BitMap(row[0] for row in read_intact_rows(path))


class RewrittenFile:
    def __init__(self, path: Path, history: control.FileHistory) -> None:
        self._copy_path = get_copy_path(path)
        self._path = path
        self._marker_path = path.with_name(f".{path.name}.lost")
        self._replacement_marker_path = _get_replacement_marker_path(path)
        self._has_recorded_loss = history.has_recorded_loss
        self._frames = decode_bitmap(history.frames)
        self._described_frames = self._frames | decode_bitmap(history.stub_frames)

    def _has_new_frames(self, frames: BitMap, stub_frames: BitMap) -> bool:
        return bool(frames - self._frames or stub_frames - self._described_frames)

    def _was_lost(self) -> bool:
        return self._has_recorded_loss or self._marker_path.exists() or self._copy_path.exists()

    def list_merge_sources(self) -> list[Path]:
        """A `cp` that a job has interrupted by replacing the file ends in `*.damaged-*`."""
        if not self._was_lost():
            return []
        return [self._copy_path, *sorted(self._path.parent.glob(f"{glob.escape(self._path.name)}.damaged-*"))]

    def record_loss(self, frames: BitMap, stub_frames: BitMap) -> None:
        """Call before `frames` and `stub_frames` are written, which would hide a loss that the registry never saw."""
        if self._has_recorded_loss or not self._described_frames:
            return
        if self._path.exists():
            if not self._has_new_frames(frames, stub_frames):
                return
            with name_path_in_errors("read", self._path):
                contents, rows = read_contents(self._path), read_intact_rows(self._path)
            if contents and self._described_frames <= BitMap([*contents.stubs, *(row[0] for row in rows)]):
                return
        _create_marker(self._marker_path)

    def record_replacement(self, old_frames: BitMap) -> None:
        """Call before a new file replaces one whose intact frames and stubs are `old_frames`."""
        if self._described_frames - old_frames:
            _create_marker(self._marker_path)
        if self._was_lost():
            _create_marker(self._replacement_marker_path)

    def update_copy(self, frame_numbers: range, outcome: WedgeOutcome) -> None:
        def copy_file(staging: Staging) -> None:
            shutil.copyfile(self._path, temporary_path := staging.get_temporary_path(self._copy_path))
            if absent_frames := _find_absent_frames(temporary_path, outcome):
                raise StorageError(f"could not copy frames {format_numbers(absent_frames)} to {self._copy_path}")
            preserve_replaced_file(self._copy_path, frame_numbers, temporary_path)
            staging.publish_file(self._copy_path)

        if not self._was_lost():
            return
        if self._has_new_frames(outcome.verified_frames, outcome.stub_frames) or (
            self._replacement_marker_path.exists() and _find_absent_frames(self._copy_path, outcome)
        ):
            update_file(self._copy_path, copy_file)
