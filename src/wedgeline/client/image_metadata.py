"""Collects the metadata of images as columns, from the indexes of wedge files and from single frames.

Both go through the typing rules of `formats/frame_metadata.py`, so a column does not depend on where its frames are.
"""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple
from urllib.parse import unquote

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.client.archive_reader import get_layout
from wedgeline.formats.frame_metadata import (
    MAX_COLUMN_COUNT,
    MAX_KEY_LENGTH,
    MetadataCollector,
    MetadataTable,
    create_value_array,
)
from wedgeline.formats.hdf5 import escape_name
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.wedge_file import WedgeContents, read_mapped_contents
from wedgeline.protocol.control import FrameLocation
from wedgeline.protocol.groups import (
    MISSING_GROUP,
    format_group_name,
    format_joint_name,
    format_scalar_name,
    is_value_missing,
)


class SparseColumn(NamedTuple):
    """The frames that have a value, and those values."""

    numbers: NDArray[Any]
    values: NDArray[Any]

    @classmethod
    def create(cls, numbers: Sequence[int] | NDArray[Any], values: Sequence[Any]) -> "SparseColumn":
        """None among `values` means that the frame has no value."""
        is_known = np.array([value is not None for value in values], np.bool_)
        known_values = create_value_array(list(itertools.compress(values, is_known)))
        return cls(np.asarray(numbers, np.int64)[is_known], known_values if len(known_values) else np.empty(0))

    @classmethod
    def join(cls, parts: Sequence["SparseColumn"]) -> "SparseColumn":
        parts = [part for part in parts if len(part.numbers)] or parts[:1]
        numbers = np.concatenate([part.numbers for part in parts])
        if len({part.values.dtype for part in parts}) == 1 and not parts[0].values.dtype.hasobject:
            return cls(numbers, np.concatenate([part.values for part in parts]))
        return cls(numbers, create_value_array([value for part in parts for value in part.values.tolist()]))

    def omit_frames(self, frames: BitMap) -> "SparseColumn":
        is_kept = ~np.isin(self.numbers, convert_to_array(frames))
        return SparseColumn(self.numbers[is_kept], self.values[is_kept])


def convert_to_array(numbers: BitMap) -> NDArray[np.int64]:
    return np.array(numbers.to_array(), np.int64)


def iter_wedge_contents(location: FrameLocation, wedge_index: int) -> Iterator[WedgeContents]:
    """Yield the index of each record file of a wedge that has an intact one, newest first. No pixel is read."""
    layout, seen_paths = get_layout(location), set()
    with contextlib.suppress(OSError):
        # An archiver can replace a file by a successor between the listing and the read.
        while paths := [path for path in list_record_paths(layout, wedge_index) if path not in seen_paths]:
            seen_paths.update(paths)
            all_contents = [read_mapped_contents(path, restores_types=True) for path in paths]
            yield from filter(None, all_contents)
            if all(all_contents):
                return


def _list_dataset_names(key: str) -> list[str]:
    """Return the columns that can have the group key `key`. The last, a top-level key with a dot, has precedence."""
    nested_name = ".".join(escape_name(unquote(part)) for part in key.split("."))
    return list(dict.fromkeys((nested_name, escape_name(key))))


class ImageMetadata:
    def __init__(self) -> None:
        self.frames = BitMap()  # The metadata of these frames is known. It may be empty.
        self.unreadable_frames = BitMap()  # These frames were saved, but their metadata could not be read.
        self.pending_frames = BitMap()  # These frames were saved, but the directory has not received them yet.
        self.discarded_frames = BitMap()  # `--keep hits` has left the pixels of these frames out of the archive.
        self.problem = ""  # The problem says why the first of `unreadable_frames` could not be read.
        self.omitted_keys: set[str] = set()  # Some values of these keys exceed the limits of a column.
        # The keys are dataset names. An array of objects has the original values, which may be of any type.
        self._parts: defaultdict[str, list[SparseColumn]] = defaultdict(list)

    def add_table(self, first_frame: int, table: MetadataTable, frames: BitMap) -> None:
        """Add the rows of `frames`. Row 0 of `table` is that of `first_frame`."""
        self.frames |= frames
        self.omitted_keys |= table.omitted_keys
        row_indexes = convert_to_array(frames) - first_frame
        for key, column in table.columns.items():
            indexes, values = row_indexes[column.is_present[row_indexes] != 0], table.get_original_values(key)
            if key in table.original_values:
                indexes = indexes[[not is_value_missing(value) for value in values[indexes]]]
            elif values.dtype.kind == "f":
                indexes = indexes[~np.isnan(values[indexes])]
            self._parts[key].append(SparseColumn(indexes + first_frame, values[indexes]))

    def add_frames(self, frames: Iterable[tuple[int, object]], wedge_size: int) -> None:
        """Add the number and the metadata of each frame. They are ascending, and `wedge_size` is that of the files."""
        for wedge_index, wedge_frames in itertools.groupby(frames, lambda frame: frame[0] // wedge_size):
            collector, numbers, first_frame = MetadataCollector(wedge_size), BitMap(), wedge_index * wedge_size
            for number, metadata in wedge_frames:
                collector.add_row(number - first_frame, metadata)
                numbers.add(number)
            self.add_table(first_frame, collector.create_table(), numbers)

    def add_unreadable_frames(self, frames: BitMap, problem: str) -> None:
        self.unreadable_frames |= frames
        self.problem = self.problem or problem

    def create_columns(self) -> dict[str, SparseColumn]:
        """Return a column for each key. Nested keys are dotted, and a name is percent-encoded only if it must be."""
        columns = {}
        for key in sorted(self._parts):
            if len((column := SparseColumn.join(self._parts[key])).numbers):
                is_ambiguous = unquote(key) != key and (unquote(key) in self._parts or unquote(key) in columns)
                columns[key if is_ambiguous else unquote(key)] = column
        return columns

    def has_values(self, key: str) -> bool:
        """Return whether the columns have each value of the group key `key`. No column has a map or a long value."""
        names = _list_dataset_names(key)
        prefixes = tuple(f"{name}."[:MAX_KEY_LENGTH] for name in names)
        return (
            len(self.omitted_keys) < MAX_COLUMN_COUNT  # A table names no more omitted keys than that.
            and self.omitted_keys.isdisjoint(name[:MAX_KEY_LENGTH] for name in names)
            and not any(name.startswith(prefixes) for name in (*self._parts, *self.omitted_keys))
        )

    def group_frames(self, keys: Sequence[str]) -> dict[str, BitMap]:
        """Return `frames`, divided by the values of `keys`, under the names of `protocol/groups.py`."""
        names = {number: [MISSING_GROUP] * len(keys) for number in self.frames}
        for key_index, key in enumerate(keys):
            for name in _list_dataset_names(key):
                for numbers, values in self._parts.get(name, ()):
                    for number, value in zip(numbers.tolist(), values.tolist(), strict=True):
                        format_name = format_group_name if isinstance(value, list) else format_scalar_name
                        names[number][key_index] = format_name(value)
        groups: defaultdict[tuple[str, ...], BitMap] = defaultdict(BitMap)
        for number, frame_names in names.items():
            groups[tuple(frame_names)].add(number)
        joint_groups: defaultdict[str, BitMap] = defaultdict(BitMap)
        for key_names, frames in groups.items():
            joint_groups[format_joint_name(key_names)] |= frames
        return dict(joint_groups)
