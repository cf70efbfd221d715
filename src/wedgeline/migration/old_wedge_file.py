"""Reads wedge files of format 1, which versions 0.1.0 to 0.3.3 wrote.

They have the datasets of format 2, but no Fletcher-32 after a chunk, and HDF5 structures without checksums. From 0.3.0
on they name their origin, and end in the trailer of `file_checksum`. HDF5 parses a file without a valid trailer only
after `hdf5_probe` has tried the same read. That read touches no variable-length value, so frames and stubs survive
damage to HDF5's global heap.
"""

import os
from collections import deque
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from wedgeline.formats.file_checksum import MAGIC, READ_SIZE, ChecksumState, verify_checksum
from wedgeline.formats.frame_layout import BYTES_PATH
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import get_channel_path
from wedgeline.formats.wedge_file import (
    CORRUPTION_ERRORS,
    FRAMES_PATH,
    STUBS_PATH,
    FileOrigin,
    FrameStub,
    open_wedge_file,
    read_file_stubs,
)
from wedgeline.migration.hdf5_probe import run_probe
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Row, compute_checksum

BEAM_PATH = "/entry/instrument/beam"


@dataclass(frozen=True)
class OldWedgeIndex:
    is_verified: bool  # A checksum covers the values below. Otherwise any of them can be corrupt.
    # A link file belongs to a reprocessed run or a stage. It has no records, and the fields below keep their defaults.
    is_link_file: bool = False
    first_frame: int = 0
    frame_count: int = 0
    rows: list[Row] = field(default_factory=list)
    stubs: list[FrameStub] = field(default_factory=list)
    has_unreadable_stubs: bool = False
    has_geometry: bool = False  # This is True if the file has the geometry or any other value of a start message.
    origin: FileOrigin | None = None  # The origin is None unless `is_verified`.


def has_trailer(path: Path) -> bool:
    """Return whether `path` ends like a file of version 0.3.0 or later, without verifying its checksum."""
    with path.open("rb", buffering=0) as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - len(MAGIC)))
        return file.read() == MAGIC


def read_old_index(path: Path) -> OldWedgeIndex | None:
    """Return None if HDF5 cannot read the index. An error of `open`, such as a missing permission, is raised."""
    if not path.exists():
        return None
    is_verified = verify_checksum(path) is ChecksumState.VALID
    if not (is_verified or run_probe(_read_whole_file, path)):
        return None
    try:
        return _read_index(path, is_verified)
    except CORRUPTION_ERRORS:
        return None


def _read_index(path: Path, is_verified: bool) -> OldWedgeIndex:
    with open_wedge_file(path) as file:
        if isinstance(file.get(FRAMES_PATH, getlink=True), h5py.ExternalLink):
            return OldWedgeIndex(is_verified, is_link_file=True)
        group, stubs, origin = file[FRAMES_PATH], read_file_stubs(file), None
        if is_verified and "registry_id" in group.attrs:
            origin = FileOrigin(group.attrs["registry_id"], int(group.attrs["frame_set_id"]))
        return OldWedgeIndex(
            is_verified,
            first_frame=int(group.attrs["first_frame"]),
            frame_count=int(group.attrs["frame_count"]),
            rows=[(int(number), int(size), int(checksum)) for number, size, checksum, *_ in group["index"][()]],
            stubs=list(stubs.values()),
            has_unreadable_stubs=not stubs and STUBS_PATH in file,
            has_geometry=bool(group.attrs.get("has_start_message", len(file.get(BEAM_PATH, ())))),
            origin=origin,
        )


def _read_whole_file(path: Path) -> None:
    if not (index := _read_index(path, False)).is_link_file:
        deque(iter_old_frames(path, index.first_frame), 0)


def iter_old_frames(
    path: Path, first_frame: int, frame_numbers: Container[int] | None = None
) -> Iterator[tuple[Row, bytes]]:
    """Yield each frame that matches its checksum. `read_old_index` must have returned an index for `path`."""
    try:
        with open_wedge_file(path) as file:
            yield from _iter_file_frames(file, first_frame, frame_numbers)
    except CORRUPTION_ERRORS:
        return


def _iter_file_frames(
    file: h5py.File, first_frame: int, frame_numbers: Container[int] | None
) -> Iterator[tuple[Row, bytes]]:
    """HDF5 looks up each chunk by itself, so damage to a chunk index without checksums costs only some frames."""
    index, cuts = file[FRAMES_PATH]["index"][()], file[FRAMES_PATH]["chunk_offsets"][()]
    dataset_ids = [file[get_channel_path(each)].id for each in range(cuts.shape[-1])]
    remainders, buffer = file[BYTES_PATH], np.empty(min(index["size"].max(initial=0), MAX_FRAME_SIZE), "u1")
    for (number, size, checksum, remainder_offset, _), offsets in zip(index.tolist(), cuts.tolist(), strict=True):
        if frame_numbers is not None and number not in frame_numbers:
            continue
        position, chunks = 0, zip(dataset_ids, offsets, strict=True) if any(offsets) else ()
        try:
            for dataset, offset in [*chunks, (None, size)]:
                for start in range(position, offset, READ_SIZE):
                    part_size = min(offset - start, READ_SIZE)
                    buffer[start : start + part_size] = remainders[remainder_offset : remainder_offset + part_size]
                    remainder_offset += part_size
                if dataset is not None:
                    chunk_index = (number - first_frame,) + (0,) * (dataset.rank - 1)
                    position = offset + len(dataset.read_direct_chunk(chunk_index, out=buffer[offset:])[1])
        except (*CORRUPTION_ERRORS, OverflowError):
            continue
        if compute_checksum(payload := buffer[:size].tobytes()) == checksum:
            yield (number, size, checksum), payload
