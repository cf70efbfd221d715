"""A second index of a wedge file, outside its HDF5 structures: the byte ranges that make up each frame.

HDF5 refuses a whole chunk index or object header for one flipped bit. That protects its readers from wrong pixels, but
it would cost every frame of the file. With the map, damage to HDF5's metadata costs no frame and no stub.

The map is MessagePack, and is followed by `FOOTER`. It lies between the end of the HDF5 file and the trailer of
`file_checksum`.
"""

import io
import struct
from collections.abc import Container, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from wedgeline.formats.file_checksum import read_covered_size
from wedgeline.protocol.records import Row, compute_checksum

MAGIC = b"WDGLMAP1"
FOOTER = struct.Struct("<QQ8s")  # The size of the map in bytes, its XXH3-64, and `MAGIC`.
MAX_MAP_SIZE = 1 << 28

Extent = tuple[int, int]  # An offset in the file, and a size.


class FrameMap(msgspec.Struct, frozen=True, array_like=True):
    frames: list[tuple[Row, list[Extent]]]
    encoded_stubs: bytes

    def iter_frames(self, path: Path, frame_numbers: Container[int] | None) -> Iterator[tuple[Row, memoryview]]:
        """Yield the frames of the file `path` that match their checksums."""
        with path.open("rb") as file:
            for row, extents in self.frames:
                if frame_numbers is None or row[0] in frame_numbers:
                    payload = _read_extents(file, extents)
                    if payload is not None and compute_checksum(payload) == row[2]:
                        yield row, memoryview(payload)


def _read_extents(file: BinaryIO, extents: list[Extent]) -> bytes | None:
    """Return None after a read error, which a bad sector gives."""
    parts = []
    try:
        for offset, size in extents:
            file.seek(offset)
            parts.append(file.read(size))
    except OSError:
        return None
    return b"".join(parts)


def append_frame_map(file: BinaryIO, frame_map: FrameMap) -> None:
    payload = msgspec.msgpack.encode(frame_map)
    file.seek(0, io.SEEK_END)
    file.write(payload + FOOTER.pack(len(payload), compute_checksum(payload), MAGIC))


def read_frame_map(path: Path) -> FrameMap | None:
    """Return None if the map is absent or damaged."""
    with path.open("rb") as file:
        if (footer_offset := read_covered_size(file) - FOOTER.size) < 0:
            return None
        file.seek(footer_offset)
        size, checksum, magic = FOOTER.unpack(file.read(FOOTER.size))
        if magic != MAGIC or size > min(footer_offset, MAX_MAP_SIZE):
            return None
        file.seek(footer_offset - size)
        payload = file.read(size)
    return msgspec.msgpack.decode(payload, type=FrameMap) if compute_checksum(payload) == checksum else None
