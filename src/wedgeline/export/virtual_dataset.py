"""The virtual dataset of one channel, which fails a read if it cannot open a wedge file.

HDF5 1.x returns the fill value for a source that it cannot open, because the file is absent or the process has no free
descriptor. It does report an error that occurs while it reads a source. So the dataset has two levels:

- The outer dataset has the channel's type. It maps only frames that have a file, and its fill value is the mask value.
- Each intermediate dataset maps up to `WEDGES_PER_SOURCE` wedge files. HDF5 passes their pixels to the reader without
  using that dataset's own type, which only its fill value has. HDF5 cannot convert from that type, so the read fails.

HDF5 2 fails earlier, because each source path leads through an external link (journal/export.md).
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from pyroaring import BitMap

from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import Channel, create_group, get_channel_path
from wedgeline.formats.wedge_file import FRAMES_PATH
from wedgeline.protocol.records import iter_ranges

WEDGES_PATH = f"{FRAMES_PATH}/wedges"
SOURCES_PATH = f"{FRAMES_PATH}/sources"
WEDGES_PER_SOURCE = 128  # Opening and reading a virtual dataset take time in proportion to its number of mappings.


def get_link_path(wedge_index: int) -> str:
    return f"{WEDGES_PATH}/{wedge_index:06d}"


def write_virtual_dataset(
    file: h5py.File, channel_index: int, channel: Channel, frame_count: int, wedge_frames: Mapping[int, range]
) -> None:
    """`wedge_frames` has, by wedge index, the numbers of the frames to map from the start of that wedge's dataset."""
    channel_path, shape = get_channel_path(channel_index), (frame_count, *channel.shape)
    wedge_groups = defaultdict(list)
    for wedge_index, numbers in wedge_frames.items():
        wedge_groups[wedge_index - wedge_index % WEDGES_PER_SOURCE].append((wedge_index, numbers))
    create_group(file, SOURCES_PATH, "NXcollection")
    layout = h5py.VirtualLayout(shape, channel.dtype)
    for first_wedge_index, wedges in wedge_groups.items():
        source_path = f"{SOURCES_PATH}/channel_{channel_index}_{first_wedge_index:06d}"
        mappings = {get_link_path(wedge_index) + channel_path: numbers for wedge_index, numbers in wedges}
        _write_intermediate_dataset(file, source_path, shape, mappings)
        mapped_frames = BitMap.union(*map(BitMap, mappings.values()))
        for numbers in iter_ranges(mapped_frames):
            images = slice(numbers.start, numbers.stop)
            layout[images] = h5py.VirtualSource(".", source_path, shape)[images]
    file.create_virtual_dataset(channel_path, layout, fillvalue=channel.mask_value)


def _write_intermediate_dataset(
    file: h5py.File, path: str, shape: tuple[int, ...], mappings: Mapping[str, range]
) -> None:
    unconvertible_type = h5py.h5t.IEEE_F64LE.copy()
    unconvertible_type.set_norm(h5py.h5t.NORM_MSBSET)
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_fill_value(np.array([np.finfo("f4").max], "f8"))  # HDF5 does convert zero, infinity and NaN.
    for source_path, numbers in mappings.items():
        block = (len(numbers), *shape[1:])
        virtual_space, source_space = h5py.h5s.create_simple(shape), h5py.h5s.create_simple(block)
        virtual_space.select_hyperslab((numbers.start, 0, 0), (1, 1, 1), block=block)
        source_space.select_hyperslab((0, 0, 0), (1, 1, 1), block=block)  # The wedge's dataset can be longer.
        properties.set_virtual(virtual_space, b".", source_path.encode(), source_space)
    h5py.h5d.create(file.id, path.encode(), unconvertible_type, h5py.h5s.create_simple(shape), dcpl=properties)
