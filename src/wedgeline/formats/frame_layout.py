"""Where the datasets of a wedge file keep the bytes of its frames, according to HDF5's own chunk indexes.

A frame consists of its image chunks and its *remainder*. The remainders of all frames form the dataset `BYTES_PATH`.
"""

import itertools
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from wedgeline.formats.fletcher32 import FLETCHER32
from wedgeline.formats.frame_map import Extent, MappedFrame
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import get_channel_path
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload

if TYPE_CHECKING:
    from numpy.typing import NDArray

BYTES_PATH = "/entry/frames/bytes"
BYTES_CHUNK_SIZE = 256 << 10
APPEND_SIZE = 4 << 20  # Remainders are collected up to this size. If they all fit, they become a single chunk.


class RemainderWriter:
    """Keeps a reference to each part until it is written, so the caller must not change one."""

    def __init__(self, file: h5py.File, omits_payloads: bool) -> None:
        self._file, self._omits_payloads = file, omits_payloads
        self._dataset_id: h5py.h5d.DatasetID | None = None
        self._parts: list[Payload] = []
        self._written_size = self.size = 0

    def append_part(self, part: Payload) -> None:
        self._parts.append(part)
        self.size += len(part)
        if self.size - self._written_size >= APPEND_SIZE:
            self._write_chunks(BYTES_CHUNK_SIZE)

    def finish_dataset(self) -> None:
        chunk_size = max(self.size, 1) if self._dataset_id is None else BYTES_CHUNK_SIZE
        self._parts.append(bytes(-self.size % chunk_size))
        self._write_chunks(chunk_size)

    def _write_chunks(self, chunk_size: int) -> None:
        """Write the chunks that the parts fill. A chunk that lies within one part is not copied."""
        if self._dataset_id is None:
            options = {"maxshape": (None,), "chunks": (chunk_size,), "fill_time": "never"}
            self._dataset_id = self._file.create_dataset(BYTES_PATH, (0,), "u1", **options).id
        self._dataset_id.set_extent((self.size,))
        pieces: list[Payload] = []
        free_size = chunk_size
        for part in self._parts:
            while len(part) >= free_size:
                view = memoryview(part)
                if not self._omits_payloads:
                    chunk = b"".join([*pieces, view[:free_size]]) if pieces else view[:free_size]
                    self._dataset_id.write_direct_chunk((self._written_size,), chunk)
                self._written_size += chunk_size
                part, pieces, free_size = view[free_size:], [], chunk_size
            if part:
                pieces.append(part)
                free_size -= len(part)
        self._parts = pieces


class FrameLayout:
    def __init__(self, file: h5py.File, channel_count: int) -> None:
        remainders = h5py.h5d.open(file.id, BYTES_PATH.encode())
        self.path = Path(os.fsdecode(h5py.h5f.get_name(remainders)))  # A link file leads to another file.
        (self._chunk_size,) = remainders.get_create_plist().get_chunk()
        self._remainder_ranges = _list_chunk_ranges(remainders)
        paths = map(get_channel_path, range(channel_count))
        self._image_ranges = [_list_chunk_ranges(h5py.h5d.open(file.id, path.encode())) for path in paths]
        self.image_offsets = {each.start for ranges in self._image_ranges for each in ranges.values()}

    def map_frames(self, index: "NDArray[Any]", cut_offsets: list[list[int]], first_frame: int) -> list[MappedFrame]:
        """Return the extents of each row of `index`, except of those for which the datasets lack a part."""
        frames = []
        for (number, size, checksum, remainder_offset, _), offsets in zip(index.tolist(), cut_offsets, strict=True):
            try:
                chunks = [ranges[number - first_frame] for ranges in self._image_ranges] if any(offsets) else []
                if size <= MAX_FRAME_SIZE:
                    extents = self._list_extents(size, remainder_offset, zip(offsets, chunks, strict=False))
                    frames.append(((number, size, checksum), extents))
            except LookupError:
                continue
        return frames

    def _list_extents(
        self, frame_size: int, remainder_offset: int, chunks: Iterable[tuple[int, range]]
    ) -> list[Extent]:
        """`chunks` has the offset of each image chunk in the frame, and its range in the file."""
        extents: list[Extent] = []
        position = 0
        for cut_offset, chunk_range in (*chunks, (frame_size, None)):
            previous_stop = None
            while position < cut_offset:
                offset_in_chunk = remainder_offset % self._chunk_size
                size = min(cut_offset - position, self._chunk_size - offset_in_chunk)
                start = self._remainder_ranges[remainder_offset - offset_in_chunk].start + offset_in_chunk
                if start == previous_stop:
                    extents[-1] = extents[-1][0], extents[-1][1] + size
                else:
                    extents.append((start, size))
                position, remainder_offset, previous_stop = position + size, remainder_offset + size, start + size
            if chunk_range is not None:
                extents.append((chunk_range.start, size := len(chunk_range) - FLETCHER32.size))
                position += size
        if position != frame_size:
            raise LookupError(f"the parts of a frame have {position} bytes, expected {frame_size}")
        return extents

    def list_payload_ranges(self, image_indexes: Sequence[int]) -> list[range]:
        """Return the byte ranges of the remainders, and of the chunks of the images `image_indexes`."""
        image_ranges = (ranges[index] for ranges in self._image_ranges for index in image_indexes)
        return list(itertools.chain(self._remainder_ranges.values(), image_ranges))


def _list_chunk_ranges(dataset_id: h5py.h5d.DatasetID) -> dict[int, range]:
    """Return the byte range of each chunk in the file, by the chunk's start on the first axis.

    A chunk that skips a filter is omitted, because HDF5 would not decode its bytes as the frame's encoder meant them.
    """
    chunks: list[Any] = []
    dataset_id.chunk_iter(chunks.append)
    return {
        chunk.chunk_offset[0]: range(chunk.byte_offset, chunk.byte_offset + chunk.size)
        for chunk in chunks
        if not chunk.filter_mask
    }
