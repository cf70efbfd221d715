"""What the master file needs to know about one wedge file."""

from dataclasses import dataclass, field
from pathlib import Path

from pyroaring import BitMap

from wedgeline.formats.frame_metadata import MetadataTable
from wedgeline.formats.nxmx import Channel
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import FileOrigin, WedgeContents, read_contents

FileVersion = tuple[int, int]


@dataclass(frozen=True)
class WedgeSummary:
    file_version: FileVersion
    frame_numbers: range
    channels: list[Channel]
    frames: BitMap
    image_frames: BitMap
    metadata: MetadataTable
    origin: FileOrigin | None
    stub_frames: BitMap
    lacks_start_message: bool
    rows_checksum: int
    corrupt_frames: BitMap = field(default_factory=BitMap)  # The file lists them, but `frames` omits them.


def get_file_version(path: Path) -> FileVersion:
    status = path.stat()
    return status.st_ino, status.st_mtime_ns


def create_summary(file_version: FileVersion, contents: WedgeContents, start: StartMessage | None) -> WedgeSummary:
    return WedgeSummary(
        file_version,
        range(contents.first_frame, contents.first_frame + contents.frame_count),
        contents.channels,
        BitMap(contents.index["number"].tolist()),
        BitMap(contents.image_frame_numbers),
        contents.metadata,
        contents.origin,
        BitMap(contents.stubs),
        contents.lacks_start_message(start),
        contents.compute_rows_checksum(),
    )


def read_summary(path: Path, start: StartMessage | None) -> WedgeSummary | None:
    """Return None if `path` is not a readable wedge file."""
    file_version = get_file_version(path)  # First, so that a concurrent replacement makes the summary out of date.
    contents = read_contents(path)
    return create_summary(file_version, contents, start) if contents else None
