"""Finds the derived files of a run's directory that are absent or damaged."""

import contextlib
from pathlib import Path

from wedgeline.errors import StorageError
from wedgeline.formats.added_metadata_files import read_added_metadata
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.json_checksum import verify_json_checksum
from wedgeline.formats.manifest import read_manifest
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.metadata_csv import format_csv
from wedgeline.formats.read_errors import has_content, read_unless_damaged
from wedgeline.formats.wedge_file import read_contents
from wedgeline.protocol.records import find_wedges


def list_damaged_derived_files(layout: ExportLayout, wedge_size: int) -> list[Path]:
    """Check the master file, the link files, the description and the table of added metadata."""
    if (lists := read_frame_lists(layout.master_path)) is None:
        return [layout.master_path]
    link_paths = []
    for index in find_wedges(lists.exported_frames, wedge_size):
        if layout.list_data_paths(index):
            link_paths.append(layout.get_wedge_path(index))
        if not layout.has_own_wedge_files:
            link_paths.append(ExportLayout(layout.path, layout.run_name).get_wedge_path(index))
    # A wedge whose frames are all discarded has a link file for their metadata.
    for index in sorted(set(layout.list_wedge_indexes()).difference(find_wedges(lists.exported_frames, wedge_size))):
        if any(contents and contents.stubs for contents in map(read_contents, layout.list_data_paths(index))):
            link_paths.append(layout.get_wedge_path(index))
    paths = [path for path in link_paths if not _has_valid_checksum(path)]
    description = read_unless_damaged(layout.description_path.read_bytes) if layout.description_path.is_file() else None
    if not description or verify_json_checksum(description) is not ChecksumState.VALID:
        paths.append(layout.description_path)
    with contextlib.suppress(StorageError):  # No job could write the table without its record files either.
        manifest = read_manifest(layout)
        if manifest and manifest.metadata_chunk_count and (metadata := read_added_metadata(layout, manifest)).keys:
            paths += (
                [] if has_content(layout.added_metadata_path, format_csv(metadata)) else [layout.added_metadata_path]
            )
    return paths


def _has_valid_checksum(path: Path) -> bool:
    return path.is_file() and read_unless_damaged(lambda: verify_checksum(path)) is ChecksumState.VALID
