"""Verifies wedge and master files of version 0.2.0 or earlier, which have no checksum, against an outline.

The outline must follow the rules of the version that wrote the file. When a change to the writer makes it differ in
what a reader gets, keep the earlier rule here: otherwise intact files count as damaged.
"""

import io
import math
from collections import Counter
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import ProtocolError, StorageError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.frame_metadata import PRESENCE_PATH, write_metadata
from wedgeline.formats.hdf5 import create_file, h5py
from wedgeline.formats.master_file import MASTER_NAMES, REQUIRED_MASTER_NAMES, FrameLists
from wedgeline.formats.nxmx import DATA_PATH, Channel, get_array_types, get_channel_path, write_entry, write_times
from wedgeline.formats.nxmx_detector import DETECTOR_PATH
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_comparison import CLOCK_PATHS, describe_object, encode_value, list_links
from wedgeline.formats.wedge_file import (
    BYTES_PATH,
    CHANNELS_PATH,
    CORRUPTION_ERRORS,
    FRAMES_PATH,
    TIME_FIELDS,
    WedgeContents,
    iter_intact_frames,
    read_contents,
    write_wedge_file,
)

START_PATHS = ("/entry/instrument", "/entry/sample", "/entry/source", "/entry/start_message")
SAMPLE_NAME_PATH = "/entry/sample/name"
LIMIT_PATHS = (f"{DETECTOR_PATH}/underload_value", f"{DETECTOR_PATH}/saturation_value")
CALIBRATION_PATHS = (f"{DETECTOR_PATH}/pixel_mask", f"{DETECTOR_PATH}/flatfield")
MAX_OPEN_WEDGE_COUNT = 64  # HDF5 keeps each source of a virtual dataset open.
_ERRORS = (*CORRUPTION_ERRORS, StorageError, ProtocolError)


def is_complete_file(path: Path, contents: WedgeContents, start: StartMessage | None) -> bool:
    """Return whether a reader gets what the intact frames of `path` and, unless it is None, `start` say."""
    if contents.has_start_message is not None:
        return not contents.lacks_start_message(start)
    buffer, numbers = io.BytesIO(), range(contents.first_frame, contents.first_frame + contents.frame_count)
    try:
        with h5py.File(path, "r", locking=False) as file:
            frames, stubs = iter_intact_frames(path), contents.stubs.values()
            write_wedge_file(buffer, _read_title(file), numbers, frames, start, None, stubs, True, contents)
            with h5py.File(buffer, "r") as outline:
                ignored_paths = []
                if "/entry/source" not in file and not contents.index["is_image"].all():
                    ignored_paths = [f"{FRAMES_PATH}/{name}" for name in TIME_FIELDS]  # 0.1.0 parsed fewer frames.
                datasets = [file[get_channel_path(index)] for index in range(len(contents.channels))]
                return _has_outline_values(file, outline, start, numbers, *ignored_paths) and all(
                    _has_chunks(dataset, len(contents.image_frame_numbers)) for dataset in datasets
                )
    except _ERRORS:
        return False


def is_complete_master(layout: ExportLayout, lists: FrameLists, start: StartMessage | None) -> bool:
    """Return whether the master file, which has `lists`, describes the wedge files and, unless it is None, `start`."""
    if lists.data_name is not None:
        return lists.data_name == (layout.data_name or layout.run_name) and (lists.has_start_message or not start)
    try:
        with h5py.File(layout.master_path, "r", locking=False) as file:
            if not _has_master_links(file[FRAMES_PATH]):
                return False
            group, wedges = file[f"{FRAMES_PATH}/wedges"], {}
            for name in group:
                path = layout.get_wedge_path(int(name))
                if group.get(name, getlink=True).filename != path.name or not (contents := read_contents(path)):
                    return False
                if contents.first_frame != int(name) * int(file[FRAMES_PATH]["wedge_size"][()]):
                    return False
                wedges[path] = contents
            linked_frames = BitMap().union(*(BitMap(wedge.index["number"].tolist()) for wedge in wedges.values()))
            if lists.exported_frames - linked_frames:
                return False
            image_counts: Counter[tuple[Channel, ...]] = Counter()
            for contents in wedges.values():
                image_counts[tuple(contents.channels)] += len(contents.image_frame_numbers)
            channels = list(max(+image_counts, key=image_counts.__getitem__, default=()))
            if not _has_master_values(file, channels, lists.frame_count, wedges, start):
                return False
        paths = [path for path, wedge in wedges.items() if get_array_types(wedge.channels) == get_array_types(channels)]
        return not channels or all(
            _has_wedge_images(layout.master_path, {path: wedges[path] for path in paths[i : i + MAX_OPEN_WEDGE_COUNT]})
            for i in range(0, len(paths), MAX_OPEN_WEDGE_COUNT)
        )
    except (*_ERRORS, AttributeError):  # Only an external link has `filename`.
        return False


def _has_master_links(group: h5py.Group) -> bool:
    """Check the link names at `FRAMES_PATH`, for which there is no outline. In 0.2.0, each source has three names."""
    names, source_names = set(group), set(group.get("sources", ()))
    suffixes = ("", "%", "%%") if "excluded" in names else ("",)
    return REQUIRED_MASTER_NAMES <= names <= MASTER_NAMES and source_names == {
        name.rstrip("%") + suffix for name in source_names for suffix in suffixes
    }


def _has_master_values(
    file: h5py.File,
    channels: list[Channel],
    frame_count: int,
    wedges: Mapping[Path, WedgeContents],
    start: StartMessage | None,
) -> bool:
    with create_file(io.BytesIO()) as outline:
        for index, channel in enumerate(channels):
            layout = h5py.VirtualLayout((frame_count, *channel.shape), channel.dtype)
            outline.create_virtual_dataset(get_channel_path(index), layout, fillvalue=channel.mask_value)
        write_entry(outline, _read_title(file), channels, start, is_master=True)
        if channels:
            write_times(outline, start, range(frame_count), datetime.now(UTC))
            write_metadata(outline, frame_count, {wedge.first_frame: wedge.metadata for wedge in wedges.values()})
        return _has_outline_values(file, outline, start, range(frame_count), FRAMES_PATH)


def _has_wedge_images(master_path: Path, wedges: Mapping[Path, WedgeContents]) -> bool:
    """One image of each wedge file tests the links to it. HDF5 has a checksum for the mappings."""
    with h5py.File(master_path, "r", locking=False) as master:
        for path, contents in wedges.items():
            with h5py.File(path, "r", locking=False) as file:
                for number in contents.image_frame_numbers[:1]:
                    for name in map(get_channel_path, range(len(contents.channels))):
                        if master[name][number].tobytes() != file[name][number - contents.first_frame].tobytes():
                            return False
    return True


def _has_outline_values(
    file: h5py.File, outline: h5py.File, start: StartMessage | None, numbers: range, *ignored_paths: str
) -> bool:
    is_version_0_1 = "/entry/source" not in file
    ignored_paths += LIMIT_PATHS if start else START_PATHS
    if is_version_0_1 or not _defines_times(start, numbers):
        ignored_paths += CLOCK_PATHS
    names, expected_names = (
        {
            name
            for name in list_links(each)
            if not name.startswith(ignored_paths) or name.startswith((SAMPLE_NAME_PATH, PRESENCE_PATH))
        }
        for each in (file, outline)
    )
    if is_version_0_1:  # It wrote fewer objects, and also the values of a start message that are out of range.
        names -= {name for name in names - expected_names if name.startswith(START_PATHS)}
    if not (names <= expected_names if is_version_0_1 else names == expected_names):
        return False
    for name in names:
        item, expected_item = file[name], outline[name]
        if is_version_0_1 and name in CALIBRATION_PATHS:  # It stored them with other types and filters.
            if not np.array_equal(item[()], expected_item[()], equal_nan=True):
                return False
            continue
        is_payload = name.startswith((DATA_PATH, CHANNELS_PATH, BYTES_PATH))
        if describe_object(item, is_payload, False) != describe_object(expected_item, is_payload, False):
            return False
        has_values = isinstance(item, h5py.Dataset) and not is_payload
        if has_values and encode_value(item[()]) != encode_value(expected_item[()]):
            return False
    if start is None or DATA_PATH not in outline:
        return True
    limits = [file[name][()] if name in file else None for name in LIMIT_PATHS]
    return limits == _get_limits(start, outline[DATA_PATH].dtype, is_version_0_1)


def _get_limits(start: StartMessage, dtype: np.dtype[Any], is_version_0_1: bool) -> list[float | None]:
    """Return the values at `LIMIT_PATHS`. Before 0.3.0, they were not rounded to `dtype`."""
    if is_version_0_1:
        return [0 if dtype.kind == "u" else None, start.saturation_value]
    lowest = -math.inf if start.underload_value is None else start.underload_value
    highest = math.inf if start.saturation_value is None else start.saturation_value
    if dtype.kind != "f":
        lowest, highest = max(lowest, np.iinfo(dtype).min + (dtype.kind == "i")), min(highest, np.iinfo(dtype).max - 2)
    if start.error_value is not None and start.error_value <= 0:
        lowest = max(lowest, start.error_value + 1)
    elif start.error_value is not None:
        highest = min(highest, start.error_value - 1)
    if dtype.kind == "u" and start.saturation_value == highest + 1 == np.iinfo(dtype).max - 1:
        highest += 1
    return [limit if math.isfinite(limit) else None for limit in (lowest, highest)]


def _defines_times(start: StartMessage | None, numbers: range) -> bool:
    """Otherwise `write_times` uses the clock."""
    if start is None or start.arm_date is None:
        return False
    try:
        for number in (numbers.start, numbers.stop):
            (start.arm_date + timedelta(seconds=number * (start.frame_time or 0))).astimezone(UTC)
    except OverflowError:
        return False
    return True


def _read_title(file: h5py.File) -> str:
    """The run can have another name by now, so the title is compared only with `SAMPLE_NAME_PATH`."""
    return str(file["/entry/title"].asstr()[()])


def _has_chunks(dataset: h5py.Dataset, image_count: int) -> bool:
    """HDF5 would return a chunk with a filter mask without decompressing it."""
    has_filter_mask = dataset.id.chunk_iter(lambda chunk: chunk.filter_mask or None)
    return bool(dataset.id.get_num_chunks() == image_count) and not has_filter_mask
