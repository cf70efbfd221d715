"""Tells a link file from a wedge file with frames, without HDF5.

A link file ends in `STAMP` and then in the trailer of `file_checksum`, which has one byte range. The stamp identifies
what the file was derived from, so a writer can tell whether the file is current.
"""

import os
import struct
from pathlib import Path
from typing import BinaryIO

from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import FOOTER, RANGE_BOUNDS, append_checksum
from wedgeline.formats.read_errors import read_unless_damaged

MAGIC = b"WDGLLINK"
STAMP = struct.Struct("<8sQ")  # `MAGIC`, and the checksum of the file's sources.
TAIL_SIZE = STAMP.size + RANGE_BOUNDS.size + FOOTER.size


def append_stamp(file: BinaryIO, source_checksum: int) -> None:
    file.seek(0, os.SEEK_END)
    file.write(STAMP.pack(MAGIC, source_checksum))
    append_checksum(file)


def read_stamp(path: Path) -> int | None:
    """Return the source checksum of a link file, or None if `path` is absent, unreadable or any other file.

    An unreadable file may hold frames, so it must count as a damaged record file.
    """
    return read_unless_damaged(lambda: _read_stamp(path))


def _read_stamp(path: Path) -> int | None:
    try:
        with path.open("rb", buffering=0) as file:
            return read_file_stamp(file)
    except FileNotFoundError:
        return None


def read_file_stamp(file: BinaryIO) -> int | None:
    """Return the source checksum of the open link file `file`, or None if it is any other file."""
    file.seek(max(0, file.seek(0, os.SEEK_END) - TAIL_SIZE))
    magic, source_checksum = STAMP.unpack(file.read(STAMP.size).ljust(STAMP.size))
    return int(source_checksum) if magic == MAGIC else None


def list_record_paths(layout: ExportLayout, wedge_index: int) -> list[Path]:
    """Return every file that may hold frames of the wedge: those of its data directory, then the primary path.

    The primary path is examined first, because a writer publishes a successor before it turns that path into a link.
    """
    primary_path = layout.get_wedge_path(wedge_index)
    has_records = primary_path.is_file() and read_stamp(primary_path) is None
    return [*layout.list_data_paths(wedge_index), *([primary_path] if has_records else [])]
