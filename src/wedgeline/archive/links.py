"""Shares the wedge files of a frame set between the directories of its runs.

The files are named after the original run, as results name them, and each directory has a hard link to each. So a
directory stays whole whatever is done to another. A reprocessed run also gets small files with its own name and
geometry, whose frames are HDF5 external links to their neighbors.
"""

import contextlib
import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from wedgeline.archive.wedges import preserve_replaced_file
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.formats.export_layout import ExportLayout, get_copy_directory, get_wedge_file_name, list_copy_paths
from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import may_hold_frames, read_stub_rows, write_linked_file
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.files import sync_directory


def link_absent_files(source: ExportLayout, directory: ExportLayout, wedge_indexes: Iterable[int]) -> None:
    with name_path_in_errors("create hard links in", directory.path):
        for wedge_index in wedge_indexes:
            source_path, path = source.get_wedge_path(wedge_index), directory.get_wedge_path(wedge_index)
            for copy_path in list_copy_paths(source_path):
                (copy_directory := get_copy_directory(path)).mkdir(exist_ok=True)
                with contextlib.suppress(FileExistsError, FileNotFoundError):
                    os.link(copy_path, copy_directory / copy_path.name)
                sync_directory(copy_directory)
            with contextlib.suppress(FileExistsError, FileNotFoundError):
                os.link(source_path, path)
        sync_directory(directory.path)


def replace_symbolic_links(directory: ExportLayout) -> None:
    """Version 0.2.0 wrote them, and they have the names of the hard links if a run has the name of its original."""

    def link_target(path: Path, staging: Staging) -> None:
        if path.is_symlink() and path.exists():
            staging.link_file(path.resolve(), path)

    for path in filter(Path.is_symlink, map(directory.get_wedge_path, directory.list_wedge_indexes())):
        update_file(path, partial(link_target, path))


def replace_with_link(source_path: Path, path: Path, frame_numbers: range, validate_lease: Callable[[], None]) -> bool:
    """Return False, and leave `path` unchanged, if it has an intact frame or a stub that `source_path` lacks."""

    def link_file(staging: Staging) -> bool:
        validate_lease()
        temporary_path = staging.get_temporary_path(path)
        os.link(source_path, temporary_path)  # First, so that the inode that is compared is the one that is published.
        if path.exists() and not _is_superseded(path, temporary_path):
            return False
        preserve_replaced_file(path, frame_numbers, temporary_path)
        staging.publish_file(path)
        return True

    if path.exists() and path.samefile(source_path):
        sync_directory(path.parent)
        return True
    return update_file(path, link_file)


def _is_superseded(path: Path, successor_path: Path) -> bool:
    """Reads the frames, because the index of `successor_path` also lists those that are corrupt."""
    rows = read_intact_rows(successor_path)
    return read_intact_rows(path) <= rows and read_stub_rows(path) <= rows | read_stub_rows(successor_path)


def write_linked_files(
    directory: ExportLayout, wedge_indexes: Iterable[int], start: StartMessage | None, verifies: bool = False
) -> None:
    """A linked file has the modification time of the version of its target that it describes."""

    def write_file(path: Path, target: Path, modification_time: int, staging: Staging) -> None:
        write_linked_file(staging.get_temporary_path(path), directory.run_name, target, start)
        os.utime(staging.get_temporary_path(path), ns=(modification_time, modification_time))
        staging.publish_file(path)

    for wedge_index in wedge_indexes if directory.data_name != directory.run_name else ():
        path = directory.path / get_wedge_file_name(directory.run_name, wedge_index)
        target = directory.get_wedge_path(wedge_index)
        modification_time = target.stat().st_mtime_ns
        # Under this name, version 0.2.0 wrote symbolic links, or whole wedge files, which can be last copies.
        is_absent = path.is_symlink() or not path.exists()
        is_current = not is_absent and path.stat().st_mtime_ns == modification_time
        is_damaged = is_current and verifies and verify_checksum(path) is ChecksumState.INVALID
        if is_absent or is_damaged or not (is_current or may_hold_frames(path)):
            update_file(path, partial(write_file, path, target, modification_time))
