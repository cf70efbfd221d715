"""Checks the columns that a caller passes to `add_frame_metadata`, and converts their values to built-in types."""

import numbers
import sys
from collections.abc import Mapping, Sequence
from typing import Any

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.added_metadata import MAX_KEY_COUNT, MAX_TEXT_SIZE, Column, MetadataChunk, Value, split_columns
from wedgeline.protocol.groups import validate_metadata_key
from wedgeline.protocol.limits import MAX_FRAME_COUNT, convert_to_integer, validate_range, validate_type

INTEGER_RANGE = range(-(2**63), 2**64)
ARRAY_KINDS = "biufUSTO"  # These are the NumPy kinds of booleans, numbers, text and objects.


def convert_value(value: Any) -> Value | None:
    """Return None for None, NaN and `pandas.NA`: the value has not come. Raise `ValueError` with the cause."""
    if getattr(value, "shape", None) == () and value.dtype.kind in ARRAY_KINDS:
        value = value.tolist()
    if "pandas" in sys.modules and value is sys.modules["pandas"].NA:
        return None
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, str | bytes):
        data = value.encode() if isinstance(value, str) else value
        if len(data) > MAX_TEXT_SIZE:
            raise ValueError(f"it has {len(data)} bytes, expected at most {MAX_TEXT_SIZE}")
        return data.decode()
    if isinstance(value, numbers.Real) and getattr(getattr(value, "dtype", None), "kind", "f") in ARRAY_KINDS:
        if not isinstance(value, numbers.Integral):
            return None if value != value else float(value)
        if int(value) not in INTEGER_RANGE:
            raise ValueError("an integer must fit in 64 bits")
        return int(value)
    raise ValueError(f"it is {type(value).__name__}, expected a boolean, a number, a text or None")


def _convert_column(key: str, first_frame: int, column: Any) -> Column:
    if getattr(column, "ndim", None) == 1 and hasattr(column, "dtype"):
        if column.dtype.kind not in ARRAY_KINDS:
            raise InvalidRequestError(f"column {key!r} has dtype {column.dtype}, expected booleans, numbers or text")
        values = (column if hasattr(column, "tolist") else column.__array__()).tolist()  # h5py and xarray lack it.
    elif isinstance(column, Sequence) and not isinstance(column, str | bytes | bytearray):
        values = list(column)
    else:
        raise InvalidRequestError(
            f"column {key!r} is {column!r:.100}, expected a sequence or a one-dimensional array with one value a frame"
        )
    value_types = set(map(type, values))
    if value_types == {bool} or (value_types == {int} and all(map(INTEGER_RANGE.__contains__, values))):
        return list(values)
    if value_types == {float}:
        return [value if value == value else None for value in values]
    for index, value in enumerate(values):
        try:
            values[index] = convert_value(value)
        except ValueError as error:
            raise InvalidRequestError(
                f"column {key!r} has the invalid value {value!r:.100} for frame {first_frame + index}: {error}"
            ) from None
    return list(values)


def create_chunks(first_frame: int, columns: Mapping[str, Any]) -> list[MetadataChunk]:
    first_frame = convert_to_integer("first_frame", first_frame)
    validate_range("first_frame", first_frame, 0, MAX_FRAME_COUNT - 1)
    validate_type("columns", columns, Mapping)
    validate_range("the number of columns", len(columns), 1, MAX_KEY_COUNT)
    for key in columns:
        validate_metadata_key("a key of columns", key)
    converted = {str(key): _convert_column(key, first_frame, column) for key, column in columns.items()}
    lengths = {key: len(column) for key, column in converted.items()}
    if len(set(lengths.values())) > 1:
        raise InvalidRequestError(f"the columns have the lengths {lengths!r:.500}, expected one length for all")
    validate_range("first_frame plus the columns' length", first_frame + max(lengths.values()), 0, MAX_FRAME_COUNT)
    return list(split_columns(first_frame, converted))
