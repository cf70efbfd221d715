"""A link file: a derived file that reads like a wedge file, through HDF5 external links to another file.

It is neither a hard link nor a symbolic link, because `cp` would write a backup through those into a last copy.

HDF5 also looks for the target of an external link in the working directory, where another run can have a file of that
name. So a link to a primary path leads through `root_path`, a group that only the files of the same frames have.
"""

import io
from datetime import UTC, datetime
from pathlib import Path

from wedgeline.formats.frame_metadata import METADATA_PATH
from wedgeline.formats.hdf5 import create_file, h5py
from wedgeline.formats.link_stamp import append_stamp
from wedgeline.formats.nxmx import Channel, create_entry_file, get_channel_path, write_entry, write_times
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import FRAMES_PATH


def encode_link_file(target_name: str, root_path: str, source_checksum: int) -> bytes:
    """Return a file that shows all of the wedge file `target_name`, which is relative to its final directory."""
    with create_file(buffer := io.BytesIO()) as file:
        file["entry"] = h5py.ExternalLink(target_name, "/entry")
        if root_path != "/":
            file[f"{root_path}/entry"] = h5py.SoftLink("/entry")
    append_stamp(buffer, source_checksum)
    return buffer.getvalue()


def encode_geometry_link_file(
    run_name: str,
    start: StartMessage | None,
    *,
    target_name: str,
    root_path: str,
    record_path: Path,
    frame_numbers: range,
    channels: list[Channel],
    has_metadata: bool,
    source_checksum: int,
) -> bytes:
    """Return a file with the geometry in `start`, and the frames of `target_name`, which leads to `record_path`."""
    channel_paths = list(map(get_channel_path, range(len(channels))))
    with create_entry_file(buffer := io.BytesIO(), channels, start) as file:
        for channel_path in channel_paths:  # `write_entry` must not set attributes through the links.
            file.create_group(channel_path)
        write_entry(file, run_name, channels, start)
        if channels:
            write_times(file, start, frame_numbers, datetime.fromtimestamp(record_path.stat().st_mtime, UTC))
        for channel_path in channel_paths:
            del file[channel_path]
        for link_path in (*channel_paths, FRAMES_PATH, *([METADATA_PATH] if has_metadata else [])):
            file[link_path] = h5py.ExternalLink(target_name, root_path.rstrip("/") + link_path)
    append_stamp(buffer, source_checksum)
    return buffer.getvalue()
