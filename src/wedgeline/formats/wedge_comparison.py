"""Compares a wedge file with an outline: the file that `write_wedge_file` writes with `omits_payloads`."""

import io
from pathlib import Path
from typing import Any

import numpy as np

from wedgeline.errors import StorageError
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.nxmx import DATA_PATH, get_channel_path
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import (
    BYTES_PATH,
    CHANNELS_PATH,
    CORRUPTION_ERRORS,
    FRAMES_PATH,
    WedgeContents,
    iter_intact_frames,
    write_wedge_file,
)

CLOCK_PATHS = ("/entry/start_time", "/entry/end_time_estimated")  # Without `arm_date`, the writer's clock gives them.
NAME_PATHS = ("/entry/title", "/entry/sample/name")
START_PATHS = ("/entry/instrument", "/entry/sample", "/entry/source")


def find_difference(path: Path, outline: io.BytesIO) -> str | None:
    """Return what differs, or None. The payloads are left to their checksums."""
    with h5py.File(path, "r", locking=False) as file, h5py.File(outline, "r") as expected:
        if (links := _list_links(expected)) != _list_links(file):
            return "it has other links"
        offsets = expected[FRAMES_PATH]["chunk_offsets"][()]
        image_paths = list(map(get_channel_path, range(offsets.shape[1])))
        for name in ("/", *links):
            item, expected_item = file[name], expected[name]
            if _describe_object(item) != _describe_object(expected_item):
                return f"the attributes or the layout of {name} differ"
            # No checksum covers a further image, or one that was compressed again.
            if name in image_paths and item.id.get_num_chunks() != np.count_nonzero(offsets[:, 0]):
                return f"{name} has images that are not parts of frames"
            has_values = isinstance(item, h5py.Dataset) and name not in (BYTES_PATH, *image_paths, *CLOCK_PATHS)
            if has_values and _encode_value(item[()]) != _encode_value(expected_item[()]):
                return f"the values of {name} differ"
    return None


def is_complete_file(path: Path, contents: WedgeContents, start: StartMessage | None) -> bool:
    """Return whether a reader gets what the intact frames of `path` and, unless it is None, `start` say.

    A file of version 0.2.0 or earlier has no checksum, so it is compared with an outline.
    """
    if contents.has_start_message is not None:
        return not contents.lacks_start_message(start)
    outline, numbers = io.BytesIO(), range(contents.first_frame, contents.first_frame + contents.frame_count)
    try:
        stubs = contents.stubs.values()
        expected = write_wedge_file(outline, "", numbers, iter_intact_frames(path), start, None, stubs, True)
        return expected.channels == contents.channels and _has_outline_values(path, outline, start is not None)
    except (*CORRUPTION_ERRORS, StorageError):
        return False


def _has_outline_values(path: Path, outline: io.BytesIO, has_start: bool) -> bool:
    ignored_paths = (*CLOCK_PATHS, *NAME_PATHS, BYTES_PATH, *(() if has_start else START_PATHS))
    with h5py.File(path, "r", locking=False) as file, h5py.File(outline, "r") as expected:
        names, expected_names = (
            {name for name in _list_links(each) if not name.startswith(ignored_paths)} for each in (file, expected)
        )
        is_subset_permitted = "/entry/source" not in file  # Version 0.1.0 wrote fewer objects.
        if not (names <= expected_names if is_subset_permitted else names == expected_names):
            return False
        for name in names:
            item, expected_item = file[name], expected[name]
            if _describe_object(item) != _describe_object(expected_item):
                return False
            is_images = name.startswith((DATA_PATH, CHANNELS_PATH))
            if isinstance(item, h5py.Dataset) and not is_images:
                if _encode_value(item[()]) != _encode_value(expected_item[()]):
                    return False
            elif isinstance(item, h5py.Dataset) and _has_filter_mask(item):
                return False
    return True


def _has_filter_mask(dataset: h5py.Dataset) -> bool:
    """HDF5 would return such a chunk without decompressing it."""
    return bool(dataset.id.chunk_iter(lambda chunk: chunk.filter_mask or None))


def _list_links(file: h5py.File) -> dict[str, str]:
    links: dict[str, str] = {}
    file.visititems_links(
        lambda name, link: links.update({f"/{name}": "" if isinstance(link, h5py.HardLink) else repr(link)})
    )
    return links


def _describe_object(item: h5py.Group | h5py.Dataset) -> list[Any]:
    attributes = {name: _encode_value(value) for name, value in item.attrs.items()}
    if not isinstance(item, h5py.Dataset):
        return [attributes]
    properties = item.id.get_create_plist()
    filters = [properties.get_filter(index)[:3] for index in range(properties.get_nfilters())]
    layout = item.shape, item.dtype, item.chunks, item.is_virtual, item.external
    return [attributes, layout, filters, _encode_value(item.fillvalue)]


def _encode_value(value: Any) -> object:
    """Return a form in which NaN equals NaN."""
    array = np.asarray(value)
    return array.tolist() if array.dtype.hasobject else (array.dtype, array.shape, array.tobytes())
