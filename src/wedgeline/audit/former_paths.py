"""Tells the present files of an archive from a copy that a move has left at a former path.

Readers use such a copy. It is no evidence that a record is safe, because the user removes it to end the move.
"""

import contextlib
import os

from msgspec.structs import replace

from wedgeline.client.archive_reader import get_layout
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.protocol import control


def list_former_copies(exports: control.ExportList) -> list[control.FrameLocation]:
    """Return the locations that are not the newest of their directory, and have another marker file than that."""
    newest = {location.directory_id: location for location in reversed(exports.frame_locations)}
    locations = []
    for location in exports.frame_locations:
        if location != newest[location.directory_id] and (inode := exports.marker_inodes.get(location.marker_id)):
            with contextlib.suppress(OSError):  # The caller's own read then fails too.
                if (get_layout(location).path.parent / MARKER_NAME).stat().st_ino != inode:
                    locations.append(location)
    return locations


def omit_former_copies(exports: control.ExportList) -> control.ExportList:
    copies = list_former_copies(exports)
    paths = {location.directory.path for location in copies}
    return replace(
        exports,
        frame_locations=[location for location in exports.frame_locations if location not in copies],
        result_files=[file for file in exports.result_files if os.path.dirname(file.path) not in paths],
    )
