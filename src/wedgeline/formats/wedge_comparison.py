"""Compares a wedge file with an outline: the file that `write_wedge_file` writes with `omits_payloads`."""

import io
import itertools
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from wedgeline.formats.frame_layout import BYTES_PATH
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import INSTRUMENT_PATH, Template, get_channel_path
from wedgeline.formats.wedge_file import FRAMES_PATH

CLOCK_PATHS = ("/entry/start_time", "/entry/end_time_estimated")  # Without `arm_date`, the writer's clock gives them.


def find_difference(path: Path, outline: io.BytesIO, template: Template) -> str | None:
    """Return what differs, or None. The payloads are left to their checksums. `outline` was made from `template`."""
    with h5py.File(path, "r", locking=False) as file, h5py.File(outline, "r") as expected:
        # The instrument of a detector with many modules has hundreds of objects.
        equal_path = INSTRUMENT_PATH if _has_same_instrument(path, file, expected, template) else None
        links = dict(_iter_links(expected, "", equal_path))
        other_links = itertools.islice(_iter_links(file, "", equal_path), len(links) + 1)  # It can have a cycle.
        if links != dict(other_links):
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


def _has_same_instrument(path: Path, file: h5py.File, expected: h5py.File, template: Template) -> bool:
    """Return whether the file's link to the instrument leads to the very bytes that the template has for it."""
    byte_range, name = template.instrument_range, INSTRUMENT_PATH.encode()
    if not byte_range or INSTRUMENT_PATH not in file:
        return False
    link, expected_link = file.id.links.get_info(name), expected.id.links.get_info(name)
    with path.open("rb") as raw_file:
        content = os.pread(raw_file.fileno(), len(byte_range), byte_range.start)
    is_same_link = (link.type, link.u, file.userblock_size) == (expected_link.type, expected_link.u, 0)
    return is_same_link and content == template.content[byte_range.start : byte_range.stop]


def _iter_links(group: h5py.Group, group_path: str, skipped_path: str | None) -> Iterator[tuple[str, str]]:
    """Yield the path and the target of each link below `group`, except of those below `skipped_path`."""
    for name in group:
        path, link = f"{group_path}/{name}", group.get(name, getlink=True)
        yield path, "" if isinstance(link, h5py.HardLink) else repr(link)
        if isinstance(link, h5py.HardLink) and path != skipped_path and group.get(name, getclass=True) is h5py.Group:
            yield from _iter_links(group[name], path, skipped_path)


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
