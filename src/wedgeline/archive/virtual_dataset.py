"""The virtual dataset of one channel, which fails a read if it cannot open a wedge file.

HDF5 1.x returns the fill value for a source that it cannot open, because the file is absent or the process has no free
descriptor. It does report an error that occurs while it reads a source. So the dataset has two levels:

- The outer dataset has the channel's type. It maps only frames that have a file, and its fill value is the mask value.
- Each intermediate dataset maps one or more wedge files. HDF5 passes their pixels to the reader without using that
  dataset's own type, which only its fill value has. HDF5 cannot convert from that type, so the read fails.

HDF5 2 fails earlier, because each source path leads through an external link (journal/decisions/export.md).

dxtbx counts the available images by following each source name of the outer dataset, which must be an external link.
HDF5 must not read through such a link, since it would hide an absent target. A source name therefore ends in `%%`, the
escape sequence for `%`: HDF5 opens `NAME%`, the intermediate dataset, and a program that takes the name literally finds
`NAME%%`, an external link to the same images.
"""

import math
from collections.abc import Mapping

import numpy as np
from pyroaring import BitMap

from wedgeline.formats.hdf5 import create_group, h5py
from wedgeline.formats.nxmx import Channel, get_channel_path
from wedgeline.formats.wedge_file import FRAMES_PATH
from wedgeline.protocol.records import iter_ranges

WEDGES_PATH = f"{FRAMES_PATH}/wedges"
SOURCES_PATH = f"{FRAMES_PATH}/sources"
MAX_SOURCE_COUNT = 128  # Opening and reading a virtual dataset take time in proportion to its number of mappings.


def get_link_path(wedge_index: int) -> str:
    return f"{WEDGES_PATH}/{wedge_index:06d}"


def write_virtual_dataset(
    file: h5py.File,
    master_name: str,
    channel_index: int,
    channel: Channel,
    frame_count: int,
    wedge_frames: Mapping[int, range],
    unmapped_frames: BitMap,
) -> None:
    """`wedge_frames` has, by wedge index, the numbers of the frames to map from the start of that wedge's dataset."""
    channel_path, shape = get_channel_path(channel_index), (frame_count, *channel.shape)
    create_group(file, SOURCES_PATH, "NXcollection")
    layout = h5py.VirtualLayout(shape, channel.dtype)
    wedge_indexes = list(wedge_frames)
    group_size = math.ceil(len(wedge_indexes) / MAX_SOURCE_COUNT)
    for offset in range(0, len(wedge_indexes), group_size):
        group = wedge_indexes[offset : offset + group_size]
        source_path = f"{SOURCES_PATH}/channel_{channel_index}_{group[0]:06d}"
        mappings = {get_link_path(wedge_index) + channel_path: wedge_frames[wedge_index] for wedge_index in group}
        _write_intermediate_dataset(file, source_path, shape, mappings)
        file[f"{source_path}%"] = h5py.SoftLink(source_path)
        if len(group) == 1:
            link = h5py.ExternalLink(file.get(get_link_path(group[0]), getlink=True).filename, channel_path)
        else:
            link = h5py.ExternalLink(master_name, source_path)
        file[f"{source_path}%%"] = link
        for numbers in iter_ranges(BitMap().union(*map(BitMap, mappings.values())) - unmapped_frames):
            images = slice(numbers.start, numbers.stop)
            layout[images] = h5py.VirtualSource(".", f"{source_path}%%", shape)[images]
    file.create_virtual_dataset(channel_path, layout, fillvalue=channel.mask_value)


def _write_intermediate_dataset(
    file: h5py.File, path: str, shape: tuple[int, ...], mappings: Mapping[str, range]
) -> None:
    unconvertible_type = h5py.h5t.IEEE_F64LE.copy()
    unconvertible_type.set_norm(h5py.h5t.NORM_MSBSET)
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_fill_value(np.array([np.finfo("f4").max], "f8"))  # HDF5 does convert zero, infinity and NaN.
    image_origin = (0,) * (len(shape) - 1)
    for source_path, numbers in mappings.items():
        block = (len(numbers), *shape[1:])
        virtual_space, source_space = h5py.h5s.create_simple(shape), h5py.h5s.create_simple(block)
        virtual_space.select_hyperslab((numbers.start, *image_origin), (1,) * len(shape), block=block)
        source_space.select_hyperslab((0, *image_origin), (1,) * len(shape), block=block)  # It can be longer.
        properties.set_virtual(virtual_space, b".", source_path.encode(), source_space)
    h5py.h5d.create(file.id, path.encode(), unconvertible_type, h5py.h5s.create_simple(shape), dcpl=properties)
