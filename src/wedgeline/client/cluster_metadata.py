"""Reads the metadata of a cluster's frames by the cheapest path that is verified.

1. A wedge file that this host can read has the metadata of all its frames in its index. It counts for the frames whose
   checksums in that index are the registry's.
2. Two receivers return a large frame without its pixels. See `rpc/frame_headers.py`.
3. Any other frame is read whole. That covers small frames, and those that have one reachable copy.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator

from pyroaring import BitMap

from wedgeline.client.archive_reader import is_mounted
from wedgeline.client.image_metadata import ImageMetadata, iter_wedge_contents
from wedgeline.client.lease import Frame
from wedgeline.errors import UnavailableError
from wedgeline.protocol.control import FrameLocation
from wedgeline.protocol.records import Row

PAGE_ROW_COUNT = 50_000
MIN_HEADER_READ_FRAME_SIZE = 128 << 10  # A smaller frame costs less to read whole than the two reads of its header.


def collect_image_metadata(
    rows: Iterator[Row],
    locations: list[FrameLocation],
    file_wedge_size: int,
    iter_headers: Callable[[list[Row]], Iterable[tuple[int, bytes]]],
    iter_frames: Callable[[BitMap], Iterator[Frame]],
) -> ImageMetadata:
    """`rows` are those of the saved frames, in ascending order. `iter_frames` raises for each frame that it lacks."""
    metadata, locations = ImageMetadata(), list(filter(is_mounted, locations))
    page_size = max(1, PAGE_ROW_COUNT // file_wedge_size) * file_wedge_size
    whole_frames = BitMap()
    for _, page in itertools.groupby(rows, lambda row: row[0] // page_size):
        page_rows = list(page)
        for location in locations:
            page_rows = _add_files(metadata, location, page_rows)
        headers = iter_headers([row for row in page_rows if row[1] >= MIN_HEADER_READ_FRAME_SIZE])
        metadata.add_frames(((number, Frame(number, header).metadata) for number, header in headers), file_wedge_size)
        whole_frames |= BitMap(row[0] for row in page_rows) - metadata.frames
    problems = []

    def iter_readable_frames() -> Iterator[tuple[int, object]]:
        try:
            yield from ((frame.number, frame.metadata) for frame in iter_frames(whole_frames))
        except UnavailableError as error:
            problems.append(str(error))

    metadata.add_frames(iter_readable_frames(), file_wedge_size)
    metadata.add_unreadable_frames(whole_frames - metadata.frames, "".join(problems))
    return metadata


def _add_files(metadata: ImageMetadata, location: FrameLocation, rows: list[Row]) -> list[Row]:
    """Add the metadata that the wedge files at `location` have for `rows`, and return the other rows."""
    other_rows: list[Row] = []
    for wedge_index, wedge_rows in itertools.groupby(rows, lambda row: row[0] // location.wedge_size):
        remaining_rows = set(wedge_rows)
        for contents in iter_wedge_contents(location, wedge_index):
            listed_rows = remaining_rows.intersection([*contents.rows, *(each.row for each in contents.stubs.values())])
            metadata.add_table(contents.first_frame, contents.metadata, BitMap(row[0] for row in listed_rows))
            remaining_rows -= listed_rows
        other_rows += sorted(remaining_rows)
    return other_rows
