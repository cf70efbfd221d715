"""Reads frames that have left the receivers from the archive's wedge files."""

import os
from collections.abc import Iterator

from wedgeline.client.export_audit import describe_unusable_file, get_layout
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import Row, decode_bitmap


def iter_archived_frames(archived: control.ArchivedFrames, rows: list[Row]) -> Iterator[tuple[int, bytes]]:
    """Yield the number and the verified payload for each of the sorted `rows`."""
    read_count = 0
    while read_count < len(rows):
        first_count = read_count
        for location in archived.locations:
            for frame in _iter_file_frames(location, rows, read_count):
                read_count += 1
                yield frame
            if read_count > first_count:
                break
        else:
            raise UnavailableError(_describe_failure(archived, rows[read_count][0]))


def _iter_file_frames(location: control.FrameLocation, rows: list[Row], start: int) -> Iterator[tuple[int, bytes]]:
    """Yield the frames of `rows` from the index `start` on, for as long as one wedge file has them."""
    from wedgeline.formats.wedge_file import iter_intact_views  # Importing h5py would slow the start of every worker.

    wedge_index = rows[start][0] // location.wedge_size
    path = get_layout(location).get_wedge_path(wedge_index)
    wedge_rows = rows[start : start + location.wedge_size]
    views = iter_intact_views(path, {row[0] for row in wedge_rows}) if os.path.isfile(path) else ()
    for expected_row, (row, view) in zip(wedge_rows, views, strict=False):
        if row != expected_row:
            return
        yield row[0], bytes(view)


def _describe_failure(archived: control.ArchivedFrames, number: int) -> str:
    if number in decode_bitmap(archived.discarded_frames):
        return f"frame {number} was discarded by `wedgeline archive --keep hits`"
    problems = [
        describe_unusable_file(
            get_layout(location).get_wedge_path(number // location.wedge_size), location.directory.host
        )
        for location in archived.locations
    ]
    return f"frame {number} is only in the archive, but {'; '.join(dict.fromkeys(problems))}"
