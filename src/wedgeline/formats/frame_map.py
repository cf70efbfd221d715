"""The byte ranges that make up each frame of a wedge file, and the copy of them that lies outside its HDF5 structures.

HDF5 refuses a whole chunk index or object header for one flipped bit. That protects its readers from wrong pixels, but
it would cost every frame of the file. With the stored map, damage to HDF5's metadata costs no frame and no stub.

The stored map is MessagePack, and is followed by `FOOTER`. It lies between the end of the HDF5 file and the trailer of
`file_checksum`.
"""

import bisect
import io
import os
import struct
from collections.abc import Callable, Container, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO, Generic, TypeVar

import msgspec
import xxhash

from wedgeline.formats.file_checksum import read_covered_size
from wedgeline.formats.fletcher32 import FLETCHER32, compute_fletcher32
from wedgeline.formats.read_errors import open_retrying_file, retry_read
from wedgeline.protocol.records import Row, compute_checksum

MAGIC = b"WDGLMAP1"
FOOTER = struct.Struct("<QQ8s")  # The size of the map in bytes, its XXH3-64, and `MAGIC`.
MAX_MAP_SIZE = 1 << 28
BATCH_SIZE = 8 << 20  # Frames are read together up to this many bytes.
MAX_GAP_SIZE = 16 << 10  # Extents that are at most this far apart share a read.

Extent = tuple[int, int]  # An offset in the file, and a size.
MappedFrame = tuple[Row, list[Extent]]
# Returns a view of each byte range of a file. The views need to last only until the next call.
RangeReader = Callable[[Sequence[range]], list[memoryview]]
_Frames = TypeVar("_Frames")


class FrameMap(msgspec.Struct, Generic[_Frames], frozen=True, array_like=True):
    frames: _Frames
    encoded_stubs: bytes
    encoded_contents: bytes = b""  # What HDF5's structures say about the frames. A reader may use either.


def read_cached_ranges(descriptor: int, ranges: Sequence[range]) -> list[memoryview]:
    return [memoryview(retry_read(partial(os.pread, descriptor, len(each), each.start))) for each in ranges]


def iter_intact_parts(
    frames: list[MappedFrame], read_ranges: RangeReader, chunk_offsets: Container[int] = ()
) -> Iterator[tuple[Row, list[memoryview]]]:
    """Yield the row and the parts of each frame that matches its checksum. The next frame can overwrite the parts.

    An extent that starts at one of `chunk_offsets` must also be followed by its Fletcher-32.
    """
    start = batch_size = 0
    for index, (row, _) in enumerate(frames):
        if batch_size and batch_size + row[1] > BATCH_SIZE:
            yield from _read_batch(frames[start:index], read_ranges, chunk_offsets)
            start, batch_size = index, 0
        batch_size += row[1]
    yield from _read_batch(frames[start:], read_ranges, chunk_offsets)


def _merge_extents(frames: list[MappedFrame], chunk_offsets: Container[int]) -> list[range]:
    bounds: list[list[int]] = []
    for offset, size in sorted(extent for _, extents in frames for extent in extents):
        stop = offset + size + FLETCHER32.size * (offset in chunk_offsets)
        if not bounds or offset > bounds[-1][1] + MAX_GAP_SIZE * (len(frames) > 1):
            bounds.append([offset, stop])
        elif stop > bounds[-1][1]:
            bounds[-1][1] = stop
    return [range(start, stop) for start, stop in bounds]


def _read_batch(
    frames: list[MappedFrame], read_ranges: RangeReader, chunk_offsets: Container[int]
) -> Iterator[tuple[Row, list[memoryview]]]:
    ranges = _merge_extents(frames, chunk_offsets)
    try:
        views, starts = read_ranges(ranges), [each.start for each in ranges]
    except OSError:  # A bad sector must cost only the frames that it holds.
        for frame in frames if len(frames) > 1 else ():
            yield from _read_batch([frame], read_ranges, chunk_offsets)
        return
    for row, extents in frames:
        parts, hasher = [], xxhash.xxh3_64()
        for offset, size in extents:
            range_index = bisect.bisect_right(starts, offset) - 1
            view, start = views[range_index], offset - starts[range_index]
            hasher.update(part := view[start : start + size])
            if offset in chunk_offsets and compute_fletcher32(part) != view[start + size :][: FLETCHER32.size]:
                break
            parts.append(part)
        else:
            if hasher.intdigest() == row[2]:
                yield row, parts


def append_frame_map(file: BinaryIO, frame_map: FrameMap[list[MappedFrame]]) -> None:
    payload = msgspec.msgpack.encode(frame_map)
    file.seek(0, io.SEEK_END)
    file.write(payload + FOOTER.pack(len(payload), compute_checksum(payload), MAGIC))


def read_frame_map(path: Path, map_type: type[FrameMap[_Frames]]) -> FrameMap[_Frames] | None:
    """Return None if the map is absent or damaged. With `FrameMap[msgspec.Raw]`, the frames are not decoded."""
    with open_retrying_file(path) as file:
        if (footer_offset := read_covered_size(file) - FOOTER.size) < 0:
            return None
        file.seek(footer_offset)
        size, checksum, magic = FOOTER.unpack(file.read(FOOTER.size))
        if magic != MAGIC or size > min(footer_offset, MAX_MAP_SIZE):
            return None
        file.seek(footer_offset - size)
        payload = file.read(size)
    return msgspec.msgpack.decode(payload, type=map_type) if compute_checksum(payload) == checksum else None
