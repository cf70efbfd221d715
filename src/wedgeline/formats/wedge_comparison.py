"""Compares a wedge file with an outline: the file that `write_wedge_file` writes with `omits_payloads`."""

import io
from pathlib import Path
from typing import Any

import numpy as np

from wedgeline.formats.frame_layout import BYTES_PATH
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import get_channel_path
from wedgeline.formats.wedge_file import FRAMES_PATH

CLOCK_PATHS = ("/entry/start_time", "/entry/end_time_estimated")  # Without `arm_date`, the writer's clock gives them.


def find_difference(path: Path, outline: io.BytesIO) -> str | None:
    """Return what differs, or None. The payloads are left to their checksums."""
    with h5py.File(path, "r", locking=False) as file, h5py.File(outline, "r") as expected:
        if (links := list_links(expected)) != list_links(file):
            return "it has other links"
        offsets = expected[FRAMES_PATH]["chunk_offsets"][()]
        image_paths = list(map(get_channel_path, range(offsets.shape[1])))
        for name in ("/", *links):
            item, expected_item = file[name], expected[name]
            if describe_object(item) != describe_object(expected_item):
                return f"the attributes or the layout of {name} differ"
            # No checksum covers a further image, or one that was compressed again.
            if name in image_paths and item.id.get_num_chunks() != np.count_nonzero(offsets[:, 0]):
                return f"{name} has images that are not parts of frames"
            has_values = isinstance(item, h5py.Dataset) and name not in (BYTES_PATH, *image_paths, *CLOCK_PATHS)
            if has_values and encode_value(item[()]) != encode_value(expected_item[()]):
                return f"the values of {name} differ"
    return None


def list_links(file: h5py.File) -> dict[str, str]:
    links: dict[str, str] = {}
    file.visititems_links(
        lambda name, link: links.update({f"/{name}": "" if isinstance(link, h5py.HardLink) else repr(link)})
    )
    return links


def describe_object(item: h5py.Group | h5py.Dataset, includes_chunks: bool = True) -> list[Any]:
    attributes = {name: encode_value(value) for name, value in item.attrs.items()}
    if not isinstance(item, h5py.Dataset):
        return [attributes]
    properties = item.id.get_create_plist()
    filters = [properties.get_filter(index)[:3] for index in range(properties.get_nfilters())]
    layout = item.shape, item.dtype, includes_chunks and item.chunks, item.is_virtual, item.external
    return [attributes, layout, filters, encode_value(item.fillvalue)]


def encode_value(value: Any) -> object:
    """Return a form in which NaN equals NaN."""
    array = np.asarray(value)
    return array.tolist() if array.dtype.hasobject else (array.dtype, array.shape, array.tobytes())
