"""The metadata of each image (its `user_data`) as HDF5 datasets that are indexed like the images.

`METADATA_PATH/KEY` has the values of one key, and `PRESENCE_PATH/KEY` is 1 for each image with a value. The keys of a
nested map are joined with a dot. Booleans are 0 and 1, because CrystFEL cannot read an HDF5 enumeration. A key whose
values do not fit one numeric type gives text, in which a value that is not a string is JSON.

Those conversions lose the type of a value, on which its group depends: `True` is not the group `1`. For each column
that does not show its values exactly, the `FrameMap` of a wedge file therefore has the original values too.
"""

import functools
import re
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec
import numpy as np

from wedgeline.formats.hdf5 import create_group, escape_name, h5py, replace_nul
from wedgeline.protocol import groups

if TYPE_CHECKING:
    from numpy.typing import NDArray

METADATA_PATH = "/entry/metadata"
PRESENCE_PATH = "/entry/frames/has_metadata"
MAX_COLUMN_COUNT = 256
# A value has at most this many characters as text, because the writer of a master file holds every value in memory.
MAX_VALUE_LENGTH = 1024
MAX_KEY_LENGTH = 200
ROWS_PER_CHUNK = 4096
ROWS_PER_WRITE = 1 << 20
_FILL_VALUES = {"u": 0, "i": 0, "f": np.nan, "O": ""}  # The fill values are keyed by the kind of the data type.
_JSON_START = re.compile(r'[\["]|[\d.e+-]+$|null$')  # `_format_value` has written a list, bytes or a number.
_format_scalar = functools.lru_cache(4096, typed=True)(groups.format_value)


class Column(NamedTuple):
    values: "NDArray[Any]"
    is_present: "NDArray[np.uint8]"


@dataclass(frozen=True)
class MetadataTable:
    columns: dict[str, Column] = field(default_factory=dict)
    omitted_keys: frozenset[str] = frozenset()  # They exceed a limit, so values of theirs are in the frames only.
    # For each column that has converted a value, this is the MessagePack of the original value or None of each row.
    # HDF5 does not store it, so it is empty in a table from `read_metadata`.
    original_values: dict[str, bytes] = field(default_factory=dict)

    def get_original_values(self, key: str) -> "NDArray[Any]":
        """Return the value of each row of a column with the type that it has in `frame.metadata`."""
        if key in self.original_values:
            values = msgspec.msgpack.decode(self.original_values[key], ext_hook=lambda _, text: int(bytes(text), 16))
            return np.fromiter(values, object, len(values))
        array = self.columns[key].values
        return array.view(np.bool_) if array.dtype == np.uint8 else array


class EncodedTable(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """A `MetadataTable` for MessagePack. Its columns are those that `read_metadata` returns, in the same order."""

    columns: dict[str, tuple[str, bytes | list[str], bytes]]  # The data type, the values and `is_present`.
    omitted_keys: list[str]
    original_values: dict[str, bytes] = {}

    @classmethod
    def create(cls, table: MetadataTable) -> "EncodedTable":
        columns = {
            key: (values.dtype.str, values.tolist() if values.dtype.hasobject else values.tobytes(), flags.tobytes())
            for key, (values, flags) in sorted(table.columns.items())
        }
        return cls(columns, sorted(table.omitted_keys)[:MAX_COLUMN_COUNT], dict(sorted(table.original_values.items())))

    def decode_table(self) -> MetadataTable:
        columns = {
            key: Column(
                np.frombuffer(values, dtype) if isinstance(values, bytes) else np.array(values, object),
                np.frombuffer(flags, np.uint8),
            )
            for key, (dtype, values, flags) in self.columns.items()
        }
        return MetadataTable(columns, frozenset(self.omitted_keys), self.original_values)


class MetadataCollector:
    """Builds the table of one wedge file."""

    def __init__(self, row_count: int) -> None:
        self._values: dict[str, list[Any]] = defaultdict(lambda: [None] * row_count)
        self._omitted_keys: set[str] = set()

    def add_row(self, row_index: int, metadata: object) -> None:
        for key, value in _flatten_metadata(metadata):
            has_column = key in self._values or (len(self._values) < MAX_COLUMN_COUNT and len(key) <= MAX_KEY_LENGTH)
            if has_column and len(_format_value(value)) <= MAX_VALUE_LENGTH:
                self._values[key][row_index] = value
            elif len(self._omitted_keys) < MAX_COLUMN_COUNT:
                self._omitted_keys.add(key[:MAX_KEY_LENGTH])

    def create_table(self) -> MetadataTable:
        columns = {key: _create_column(values, _choose_dtype(values)) for key, values in self._values.items()}
        return MetadataTable(columns, frozenset(self._omitted_keys), _encode_original_values(columns, self._values))


def find_ambiguous_rows(table: MetadataTable) -> set[int]:
    """Return the rows in which a table from `read_metadata` may show a converted value: 0, 1, or JSON as text."""
    row_indexes: set[int] = set()
    for values, is_present in table.columns.values():
        if values.dtype.hasobject:
            is_ambiguous = np.array([_JSON_START.match(text) is not None for text in values], np.bool_)
        else:
            is_ambiguous = np.isin(values, (0, 1)) & (values.dtype != np.uint8)
        row_indexes.update(np.flatnonzero(is_ambiguous & (is_present != 0)).tolist())
    return row_indexes


def restore_original_values(table: MetadataTable, rows: Mapping[int, object]) -> MetadataTable:
    """Return `table` with the types that its values have in `rows`, the metadata of some images by row index."""
    columns = {
        key: [
            value if is_present else None for value, is_present in zip(*(each.tolist() for each in column), strict=True)
        ]
        for key, column in table.columns.items()
        if column.values.dtype != np.uint8
    }
    for row_index, metadata in rows.items():
        for key, value in _flatten_metadata(metadata):
            if key in columns and columns[key][row_index] is not None:
                columns[key][row_index] = value
    return MetadataTable(table.columns, table.omitted_keys, _encode_original_values(table.columns, columns))


def write_metadata(file: h5py.File, row_count: int, tables: Mapping[int, MetadataTable]) -> list[str]:
    """Write `tables`, whose keys are the ascending indexes of their first rows. Return the omitted metadata keys."""
    columns: dict[str, dict[int, Column]] = defaultdict(dict)
    omitted_keys: set[str] = set()
    for first_row, table in tables.items():
        omitted_keys |= table.omitted_keys
        for key, column in table.columns.items():
            columns[key][first_row] = column
    omitted_keys.update(list(columns)[MAX_COLUMN_COUNT:])
    if columns or omitted_keys:
        create_group(file, METADATA_PATH, "NXcollection")
        presence_group = create_group(file, PRESENCE_PATH, "NXcollection")
        presence_group.attrs["omitted_keys"] = " ".join(sorted(omitted_keys)[:MAX_COLUMN_COUNT])
    for key in list(columns)[:MAX_COLUMN_COUNT]:
        _write_column(file, key, row_count, _unify_dtypes(columns[key]))
    return sorted(omitted_keys)


def read_metadata(file: h5py.File) -> MetadataTable:
    if METADATA_PATH not in file:
        return MetadataTable()
    presence_group = file[PRESENCE_PATH]
    datasets = {key: file[METADATA_PATH][key] for key in file[METADATA_PATH]}  # `items` gives None after a read error.
    columns = {
        key: Column((dataset.asstr() if dataset.dtype.kind == "O" else dataset)[()], presence_group[key][()])
        for key, dataset in datasets.items()
    }
    return MetadataTable(columns, frozenset(presence_group.attrs["omitted_keys"].split()))


def create_value_array(values: Sequence[Any]) -> "NDArray[Any]":
    """Return `values`, of which none is None, as a column of the frame table.

    That has only booleans, only numbers, or text. In text, a boolean or a number is the name of its group, so a value
    is in the same group whichever other values the column has. A list, a map and bytes are JSON.
    """
    dtype = _choose_dtype(values)
    if dtype == "u1":
        return np.array(values, np.bool_)
    if dtype != "O" and bool not in set(map(type, values)):
        return np.array(values, dtype)
    return np.array([value if type(value) is str else _format_table_value(value) for value in values], object)


def _format_table_value(value: object) -> str:
    return _format_scalar(value) if isinstance(value, int | float) else msgspec.json.encode(value).decode()


def _encode_original_values(columns: Mapping[str, Column], values_by_key: Mapping[str, list[Any]]) -> dict[str, bytes]:
    return {
        key: msgspec.msgpack.encode(_wrap_large_integers(values))
        for key, values in values_by_key.items()
        if not _is_column_exact(columns[key], values)
    }


def _is_column_exact(column: Column, values: Sequence[Any]) -> bool:
    """Return whether `column` has each of `values` with its type."""
    if column.values.dtype.hasobject:
        return all(value is None or value == text for value, text in zip(values, column.values.tolist(), strict=True))
    return len(set(map(type, values)) - {type(None)}) == 1


def _wrap_large_integers(value: object) -> object:
    """Return `value` with an extension of hexadecimal text for each integer that CBOR has and MessagePack lacks."""
    if isinstance(value, list):
        return list(map(_wrap_large_integers, value))
    if isinstance(value, dict):
        return {key: _wrap_large_integers(item) for key, item in value.items()}
    if isinstance(value, int) and value < -(2**63):
        return msgspec.msgpack.Ext(0, b"%x" % value)
    return value


def _flatten_metadata(metadata: object) -> Iterator[tuple[str, Any]]:
    return _flatten_map(metadata if isinstance(metadata, dict) else {"user_data": metadata})


def _flatten_map(entries: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in entries.items():
        if isinstance(value, dict):
            yield from _flatten_map(value, f"{prefix}{escape_name(key)}.")
        elif value is not None:
            yield prefix + escape_name(key), value


def _format_value(value: object) -> str:
    """Equal numbers get equal text, because a wedge's numeric column does not keep the type of each value."""
    if isinstance(value, bool) or (isinstance(value, float) and value.is_integer() and abs(value) <= 2**64):
        value = int(value)
    return replace_nul(value) if isinstance(value, str) else msgspec.json.encode(value).decode()


def _choose_dtype(values: Sequence[Any]) -> str:
    """Return the first type that holds each of `values` exactly, None aside."""
    values = [value for value in values if value is not None]
    types = set(map(type, values))
    if types <= {bool}:
        return "u1"
    if types <= {bool, int} and min(values) >= -(2**63) and max(values) < 2**63:
        return "i8"
    if types <= {bool, int} and min(values) >= 0 and max(values) < 2**64:
        return "u8"
    is_exact = types <= {bool, int, float} and all(
        type(value) is float or (abs(value) <= sys.float_info.max and float(value) == value) for value in values
    )
    return "f8" if is_exact else "O"


def _create_column(values: Sequence[Any], dtype: str) -> Column:
    return Column(
        np.array(
            [
                _FILL_VALUES[dtype[0]] if value is None else _format_value(value) if dtype == "O" else value
                for value in values
            ],
            dtype,
        ),
        np.array([value is not None for value in values], np.uint8),
    )


def _unify_dtypes(parts: dict[int, Column]) -> dict[int, Column]:
    if len({part.values.dtype for part in parts.values()}) == 1:
        return parts
    lists = {
        first_row: [value if is_present else None for value, is_present in zip(values.tolist(), presence, strict=True)]
        for first_row, (values, presence) in parts.items()
    }
    dtype = _choose_dtype([value for values in lists.values() for value in values])
    return {first_row: _create_column(values, dtype) for first_row, values in lists.items()}


def _write_column(file: h5py.File, key: str, row_count: int, parts: dict[int, Column]) -> None:
    batches: list[tuple[int, list[Column]]] = []  # Adjacent parts are joined, because each h5py call costs 0.1 ms.
    end_row = None
    for first_row, part in parts.items():
        if first_row != end_row or first_row - batches[-1][0] >= ROWS_PER_WRITE:
            batches.append((first_row, []))
        batches[-1][1].append(part)
        end_row = first_row + len(part.values)
    for field_index, group_path in enumerate((METADATA_PATH, PRESENCE_PATH)):
        dtype = batches[0][1][0][field_index].dtype
        options = {"dtype": dtype, "fillvalue": _FILL_VALUES[dtype.kind], "fletcher32": True}
        if dtype.kind == "O":
            options = {"dtype": h5py.string_dtype()}
        dataset = file[group_path].create_dataset(key, (row_count,), chunks=min(row_count, ROWS_PER_CHUNK), **options)
        for first_row, batch in batches:
            rows = np.concatenate([part[field_index] for part in batch])[: row_count - first_row]
            dataset[first_row : first_row + len(rows)] = rows
