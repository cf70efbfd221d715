"""Keeps a second copy of a wedge file that a user may overwrite with a backup of an earlier version.

Putting such a backup back erases the frames and stubs that were added since, and after a release those have no other
copy. A file that is written again after a loss is therefore copied before the job's commit. Readers fall back to that
copy, and each later job merges it into the wedge file. A hard link to the wedge file would not do, because `cp`
overwrites the inode. A file that grows without a loss is not copied: that would double the archive in plain use.

The replacement is marked on disk before it is published, so a job that follows a crash or a full disk still makes the
copy. A file that was only put back or linked again has no such marker.
"""

import glob
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

from pyroaring import BitMap

from wedgeline.archive.directory import write_verified_file
from wedgeline.archive.wedges import WedgeOutcome, preserve_replaced_file
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import COPY_SUFFIX, MARKER_NAME, get_copy_directory, list_copy_paths
from wedgeline.formats.wedge_file import read_contents, read_stub_rows
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, format_numbers
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.files import sync_directory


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


def _find_current_copy(wedge_paths: Iterable[Path], outcome: WedgeOutcome) -> Path | None:
    """Return a copy of one of `wedge_paths` that has all frames and stubs of `outcome`."""
    copy_paths = (copy_path for path in wedge_paths for copy_path in list_copy_paths(path))
    return next((path for path in copy_paths if not _find_absent_frames(path, outcome)), None)


class RewrittenFile:
    def __init__(self, path: Path, history: control.FileHistory) -> None:
        self._copy_directory = get_copy_directory(path)
        self._path = path
        self._marker_path = path.with_name(f".{path.name}.lost")
        self._replacement_marker_path = _get_replacement_marker_path(path)
        self._has_recorded_loss = history.has_recorded_loss
        self._frames = decode_bitmap(history.frames)
        self._described_frames = self._frames | decode_bitmap(history.stub_frames)

    def _has_new_frames(self, frames: BitMap, stub_frames: BitMap) -> bool:
        return bool(frames - self._frames or stub_frames - self._described_frames)

    def _was_lost(self) -> bool:
        return self._has_recorded_loss or self._marker_path.exists() or bool(list_copy_paths(self._path))

    def list_merge_sources(self) -> list[Path]:
        """A `cp` that a job has interrupted by replacing the file ends in `*.damaged-*`."""
        if not self._was_lost():
            return []
        damaged_paths = self._path.parent.glob(f"{glob.escape(self._path.name)}.damaged-*")
        return [*list_copy_paths(self._path), *sorted(damaged_paths)]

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

    def _iter_hard_links(self) -> Iterator[Path]:
        """Yield the names that the wedge file has in the directories of other runs."""
        paths = self._path.parent.parent.glob(f"*/{glob.escape(self._path.name)}")
        return (path for path in paths if path != self._path and path.samefile(self._path))

    def update_copy(self, frame_numbers: range, outcome: WedgeOutcome) -> None:
        def copy_file(staging: Staging) -> None:
            shared_path = _find_current_copy(self._iter_hard_links(), outcome)
            path = self._copy_directory / (shared_path.name if shared_path else f"{secrets.token_hex(8)}{COPY_SUFFIX}")
            old_paths, temporary_path = list_copy_paths(self._path), staging.get_temporary_path(path)
            if shared_path:
                os.link(shared_path, temporary_path)
            else:
                shutil.copyfile(self._path, temporary_path)
            if absent_frames := _find_absent_frames(temporary_path, outcome):
                raise StorageError(f"could not copy frames {format_numbers(absent_frames)} to {path}")
            for old_path in old_paths:
                preserve_replaced_file(old_path, frame_numbers, temporary_path)
            self._copy_directory.mkdir(exist_ok=True)
            sync_directory(self._path.parent)
            staging.publish_file(path)
            for old_path in set(old_paths) - {path}:
                staging.remove_file(old_path)

        if not (outcome.verified_frames or outcome.stub_frames) or not self._was_lost():
            return
        is_due = self._replacement_marker_path.exists() or self._has_new_frames(
            outcome.verified_frames, outcome.stub_frames
        )
        if is_due and not _find_current_copy([self._path], outcome):
            update_file(self._copy_directory, copy_file)
