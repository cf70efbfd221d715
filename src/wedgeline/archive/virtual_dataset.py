"""The virtual dataset of one channel, whose read gives the right pixels or an error.

HDF5 1.x returns the fill value for a source that it cannot open, because the file is absent, the process has no free
descriptor, or a checksum fails. It does report an error that occurs while it reads a source. So there are three kinds
of virtual datasets (journal/decisions/export.md and master-file-guards.md):

- An intermediate dataset maps a range of frames to wedge files, or to a dataset of mask values. HDF5 passes the pixels
  to the reader without using the intermediate dataset's own type, which only its fill value has. HDF5 cannot convert
  from that type, so the read fails if it cannot open a wedge file.
- A guard has the same type, so its read fails if HDF5 cannot open the intermediate dataset. It maps the second half of
  that dataset, whose read leaves the reader's buffer unchanged.
- The outer dataset has the channel's type. It maps each frame twice: to an intermediate dataset, and to its guard.

If damage hides an intermediate dataset, its guard fails the read. If damage hides a guard, the intermediate dataset
still gives the pixels. One flipped bit cannot hide both, because their paths share only the root group, without which
the outer dataset cannot be opened either, and their mappings are in different global heap collections.

That argument needs a lookup to fail for the guard if it has failed for the outer dataset. But HDF5 1.10 reports a
damaged continuation chunk of an object header only once, and then uses the rest of that header. So no object on the
path to an intermediate dataset has a continuation chunk.

No frame may be left unmapped. HDF5 writes the fill value only if the mappings of a read add up to fewer elements than
the read has, and it counts the guards too.

dxtbx counts the available images by following each source name of the outer dataset, which must be an external link.
HDF5 must not read through such a link, since it would hide an absent target. A source name therefore ends in `%%`, the
escape sequence for `%`: HDF5 opens `NAME%`, and a program that takes the name literally finds `NAME%%`, an external
link to the same images.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import BinaryIO

import numpy as np
from pyroaring import BitMap

from wedgeline.formats.hdf5 import create_file, h5py
from wedgeline.formats.nxmx import Channel, get_channel_path
from wedgeline.formats.wedge_file import FRAMES_PATH
from wedgeline.protocol.records import iter_ranges

WEDGES_PATH = f"{FRAMES_PATH}/wedges"
SOURCES_PATH = "/sources"
GUARDS_PATH = "/guards"
DENSE_LINK_COUNT = 9  # From this number of links on, HDF5 stores those of a group outside its object header.
MAX_SOURCE_COUNT = 128  # Opening and reading a virtual dataset take time in proportion to its number of mappings.


@dataclass(frozen=True)
class _Mapping:
    """The images `indexes` of a virtual dataset are those of `source_path` from `source_index` on."""

    indexes: range
    source_path: str
    source_index: int
    wedge_index: int | None = None  # The index is None unless the source is in a wedge file.


def get_link_path(wedge_index: int) -> str:
    return f"{WEDGES_PATH}/{wedge_index:06d}"


def write_virtual_dataset(
    target: BinaryIO,
    master_name: str,
    channel_index: int,
    channel: Channel,
    frame_count: int,
    wedge_frames: Mapping[int, range],
    masked_frames: BitMap,
) -> None:
    """Add the channel's dataset to the closed HDF5 file in `target`, which has the links in `WEDGES_PATH`.

    `wedge_frames` has, by wedge index, the numbers of the frames to map from the start of that wedge's dataset. Frames
    outside it, and `masked_frames`, read as the mask value.
    """
    channel_path, shape = get_channel_path(channel_index), (frame_count, *channel.shape)
    mask_path, no_op_path = (f"{SOURCES_PATH}/channel_{channel_index}_{suffix}" for suffix in ("mask", "no_op"))
    mappings = _list_mappings(channel_path, mask_path, frame_count, wedge_frames, masked_frames)
    groups = {f"channel_{channel_index}_{index:06d}": group for index, group in enumerate(_group_mappings(mappings))}
    layout, links = h5py.VirtualLayout(shape, channel.dtype), {}

    # Reopening the file starts a new global heap collection. A collection has no checksum, so one flipped bit can hide
    # several of its objects, or give one the index of another, such as that of another channel.
    with create_file(target, "r+") as file:
        if SOURCES_PATH not in file:
            for index in range(DENSE_LINK_COUNT):
                file[f"{SOURCES_PATH}/padding_{index}"] = h5py.SoftLink(no_op_path)
        file.create_dataset(mask_path, shape, channel.dtype, chunks=(1, *channel.shape), fillvalue=channel.mask_value)
        _write_no_op_dataset(file, no_op_path, shape, channel.dtype)
        second_half = _Mapping(range(frame_count, 2 * frame_count), no_op_path, 0)
        for name, group in groups.items():
            source_path = f"{SOURCES_PATH}/{name}%"
            _write_unfillable_dataset(file, source_path, (2 * frame_count, *channel.shape), [*group, second_half])
            if len(group) > 1:
                links[name] = h5py.ExternalLink(master_name, source_path)
            elif (wedge_index := group[0].wedge_index) is None:
                links[name] = h5py.ExternalLink(master_name, mask_path)
            else:
                file_name = file.get(get_link_path(wedge_index), getlink=True).filename
                links[name] = h5py.ExternalLink(file_name, channel_path)

    with create_file(target, "r+") as file:
        file.require_group(GUARDS_PATH)
        for name, group in groups.items():
            guard_mapping = _Mapping(range(frame_count), f"{SOURCES_PATH}/{name}%%", frame_count)
            _write_unfillable_dataset(file, f"{GUARDS_PATH}/{name}%", shape, [guard_mapping])
            images = slice(group[0].indexes.start, group[-1].indexes.stop)
            for link_path in (f"{SOURCES_PATH}/{name}%%", f"{GUARDS_PATH}/{name}%%"):
                file[link_path] = links[name]
                layout[images] = h5py.VirtualSource(".", link_path, shape)[images]
        file.create_virtual_dataset(channel_path, layout, fillvalue=channel.mask_value)


def _list_mappings(
    channel_path: str, mask_path: str, frame_count: int, wedge_frames: Mapping[int, range], masked_frames: BitMap
) -> list[_Mapping]:
    """Return mappings that cover each frame once, in ascending order."""
    mappings, unmapped_frames = [], BitMap(range(frame_count))
    for wedge_index, wedge_numbers in wedge_frames.items():
        source_path = get_link_path(wedge_index) + channel_path
        for numbers in iter_ranges(BitMap(wedge_numbers) - masked_frames):
            mappings.append(_Mapping(numbers, source_path, numbers.start - wedge_numbers.start, wedge_index))
            unmapped_frames.remove_range(numbers.start, numbers.stop)
    mappings += [_Mapping(numbers, mask_path, 0) for numbers in iter_ranges(unmapped_frames)]
    return sorted(mappings, key=lambda mapping: mapping.indexes.start)


def _group_mappings(mappings: list[_Mapping]) -> list[list[_Mapping]]:
    """Return the mappings of each intermediate dataset.

    The first masked range gets a dataset of its own, because the count of dxtbx must end there.
    """
    group_size = math.ceil(len(mappings) / MAX_SOURCE_COUNT)
    split = next((index for index, mapping in enumerate(mappings) if mapping.wedge_index is None), len(mappings))
    parts = mappings[:split], mappings[split : split + 1], mappings[split + 1 :]
    return [part[offset : offset + group_size] for part in parts for offset in range(0, len(part), group_size)]


def _write_no_op_dataset(file: h5py.File, path: str, shape: tuple[int, ...], dtype: str) -> None:
    """Write a dataset without storage or fill time, whose read leaves the reader's buffer unchanged."""
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_chunk((1, *shape[1:]))
    properties.set_fill_time(h5py.h5d.FILL_TIME_NEVER)
    data_type = h5py.h5t.py_create(np.dtype(dtype))
    h5py.h5d.create(file.id, path.encode(), data_type, h5py.h5s.create_simple(shape), dcpl=properties)


def _write_unfillable_dataset(file: h5py.File, path: str, shape: tuple[int, ...], mappings: list[_Mapping]) -> None:
    """Write a virtual dataset whose read fails wherever HDF5 would return the fill value."""
    unconvertible_type = h5py.h5t.IEEE_F64LE.copy()
    unconvertible_type.set_norm(h5py.h5t.NORM_MSBSET)
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_fill_value(np.array([np.finfo("f4").max], "f8"))  # HDF5 does convert zero, infinity and NaN.
    image_origin, block_counts = (0,) * (len(shape) - 1), (1,) * len(shape)
    for mapping in mappings:
        block = (len(mapping.indexes), *shape[1:])
        virtual_space = h5py.h5s.create_simple(shape)
        virtual_space.select_hyperslab((mapping.indexes.start, *image_origin), block_counts, block=block)
        # The source dataset can be longer than this dataspace.
        source_space = h5py.h5s.create_simple((mapping.source_index + block[0], *shape[1:]))
        source_space.select_hyperslab((mapping.source_index, *image_origin), block_counts, block=block)
        properties.set_virtual(virtual_space, b".", mapping.source_path.encode(), source_space)
    h5py.h5d.create(file.id, path.encode(), unconvertible_type, h5py.h5s.create_simple(shape), dcpl=properties)
