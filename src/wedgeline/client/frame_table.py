"""The table that `run.get_frame_table()` returns."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError, WedgelineError
from wedgeline.protocol.groups import format_group_name, format_value, is_value_missing

NUMBER_COLUMN = "frame_number"
FLOAT32_TOLERANCE = 1e-6  # The relative difference between a number and its nearest 32-bit float is below this.

Column = np.ma.MaskedArray[Any, Any]


class FrameTable(Mapping[str, Column]):
    """Maps the name of each column to a masked array, with one item for each frame. An unknown value is masked."""

    def __init__(self, columns: dict[str, Column], warnings: list[str]) -> None:
        self._columns = columns
        self.warnings = warnings  # Each warning names something that the table lacks.

    def __getitem__(self, name: str) -> Column:
        if name not in self._columns:
            raise KeyError(self._describe_absent_column(name))
        return self._columns[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._columns)

    def __len__(self) -> int:
        return len(self._columns)

    def __eq__(self, other: object) -> bool:
        """Tables are equal if they have the same columns, types, known values and unknown values."""
        if not isinstance(other, FrameTable):
            return NotImplemented
        return self.keys() == other.keys() and all(_are_columns_equal(self[name], other[name]) for name in self)

    def __repr__(self) -> str:
        return f"FrameTable(row_count={self.row_count}, columns={list(self)}, warnings={self.warnings})"

    @property
    def row_count(self) -> int:
        return len(self[NUMBER_COLUMN])

    def _describe_absent_column(self, name: object) -> str:
        return f"the table has no column {name!r:.200}; its columns are {list(self)!r:.1000}"

    def find_frames(self, where: Mapping[str, object]) -> NDArray[np.int64]:
        """Return the numbers of the frames that have every value in `where`. None and NaN match an unknown one."""
        is_selected = np.ones(self.row_count, np.bool_)
        for name, value in where.items():
            if name not in self._columns:
                raise InvalidRequestError(self._describe_absent_column(name))
            value = value.item() if isinstance(value, np.generic) else value
            is_unknown = np.ma.getmaskarray(column := self[name])
            is_selected &= is_unknown if is_value_missing(value) else ~is_unknown & _match_value(name, column, value)
        return np.asarray(self[NUMBER_COLUMN].data[is_selected])

    def to_pandas(self) -> Any:
        """Return a `pandas.DataFrame` with nullable types, in which an unknown value is `pandas.NA`."""
        try:
            import pandas
        except ImportError:
            raise WedgelineError("to_pandas needs the package pandas; run `pip install pandas`") from None

        arrays = pandas.arrays
        array_types = {"b": arrays.BooleanArray, "f": arrays.FloatingArray} | dict.fromkeys("iu", arrays.IntegerArray)

        def convert_column(column: Column) -> Any:
            if array_type := array_types.get(column.dtype.kind):
                return array_type(column.data, np.ma.getmaskarray(column))
            return pandas.array(np.where(np.ma.getmaskarray(column), np.array(None), column.data), "string")

        return pandas.DataFrame({name: convert_column(column) for name, column in self.items()})


def _match_value(name: str, column: Column, value: object) -> NDArray[np.bool_]:
    """Values match if they name one group, so 0.1 matches the 32-bit 0.1 of a timing system, and True is not 1."""
    kind = column.dtype.kind
    if not column.count():
        return np.zeros(len(column), np.bool_)
    if kind == "O" and isinstance(value, int | float) and (is_equal := column.data == format_value(value)).any():
        return np.asarray(is_equal)  # A column that mixes types has each boolean and number as text.
    expectation = {"O": "text", "b": "a boolean"}.get(kind, "a number")
    if expectation != _describe_type(value):
        raise InvalidRequestError(
            f"where[{name!r}] is {value!r:.200}, expected {expectation} like that column, or None"
        )
    if isinstance(value, int | float) and kind == "f":
        candidates = np.unique(column.data[np.isclose(column.data, float(value), FLOAT32_TOLERANCE, 0)]).tolist()
        return np.isin(
            column.data, [each for each in candidates if format_group_name(each) == format_group_name(value)]
        )
    return np.asarray(column.data == value)


def _describe_type(value: object) -> str | None:
    if isinstance(value, bool):
        return "a boolean"
    return "text" if isinstance(value, str) else "a number" if isinstance(value, int | float) else None


def _are_columns_equal(first: Column, second: Column) -> bool:
    return (
        first.dtype == second.dtype
        and np.array_equal(np.ma.getmaskarray(first), np.ma.getmaskarray(second))
        and np.array_equal(first.compressed(), second.compressed(), equal_nan=first.dtype.kind == "f")
    )
