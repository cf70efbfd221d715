"""Reads the crystals of a CrystFEL stream.

CrystFEL starts a reflection with "%4i %4i %4i %10.2f ", so all lines of a result are decoded at once as a matrix of
characters. Any other line, such as one whose intensity overflows its columns, goes to the slower `np.loadtxt`.
"""

import re

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.merging.crystals import Crystal, Floats, Integers, Observations

_BEGIN_CRYSTAL = b"\n--- Begin crystal\n"
_BEGIN_REFLECTIONS = b"Reflections measured after indexing\n"
_END_REFLECTIONS = b"End of reflections\n"
_SERIAL_NUMBER = re.compile(rb"\nImage serial number: (\d{1,18})\n")
_NUMBER = rb"(\d{1,9}(?:\.\d*)?)"
_CELL = re.compile(rb"Cell parameters %s %s %s nm, %s %s %s deg" % ((_NUMBER,) * 6))
_CENTERING = re.compile(rb"\ncentering = ([A-Z])")
_LATTICE_TYPE = re.compile(rb"\nlattice_type = ([a-z]+)")
_UNIQUE_AXIS = re.compile(rb"\nunique_axis = ([abc])\n")
_HALL_CENTERINGS = {"H": "R", "R": "P"}
_COLUMN_NAMES = [b"h", b"k", b"l", b"I"]

_PREFIX_WIDTH = 26
# These columns hold h, k, l and the integer part of the intensity.
_INTEGER_PARTS = (slice(0, 4), slice(5, 9), slice(10, 14), slice(15, 22))
_SPACE_COLUMNS = [4, 9, 14, 25]
_POINT_COLUMN = 22
_FRACTION = slice(23, 25)


def read_stream(payload: bytes) -> tuple[list[Crystal], Observations]:
    text = np.frombuffer(payload, np.uint8)
    line_starts = np.flatnonzero(text[:-1] == ord("\n")) + 1
    tables = _find_tables(payload, line_starts)
    # The reflections are most of the bytes, so the strict parser gets the stream without them.
    offsets = [0, *(line_starts[line] for table in tables for line in (table.start, table.stop)), len(payload)]
    outline = b"".join(payload[start:end] for start, end in zip(offsets[::2], offsets[1::2], strict=True))
    crystals, table_owners = _parse_outline(outline)
    if len(table_owners) != len(tables):
        raise InvalidStreamError(f"it has {len(tables)} reflection lists, expected {len(table_owners)} in its crystals")
    if not tables:
        return crystals, Observations.create_empty()
    lines = np.concatenate([np.arange(table.start, table.stop) for table in tables])
    prefixes = sliding_window_view(text, _PREFIX_WIDTH)[line_starts[lines]]  # End markers follow, so none is cut short.
    values, is_decoded = _decode_fixed_columns(prefixes.T.copy())
    if other_lines := lines[~is_decoded].tolist():
        values[:, ~is_decoded] = _decode_lines([payload[line_starts[i] : line_starts[i + 1]] for i in other_lines])
    return crystals, Observations(np.repeat(table_owners, list(map(len, tables))), values[:3], values[3])


def _find_tables(payload: bytes, line_starts: Integers) -> list[range]:
    """Return the indexes into `line_starts` of the reflections of each list."""
    first_characters = np.frombuffer(payload, np.uint8)[line_starts]
    candidates = np.flatnonzero((first_characters == _BEGIN_REFLECTIONS[0]) | (first_characters == _END_REFLECTIONS[0]))
    tables, first_line = [], None
    for line, offset in zip(candidates.tolist(), line_starts[candidates].tolist(), strict=True):
        if first_line is None and payload.startswith(_BEGIN_REFLECTIONS, offset):
            first_line = line + 2  # The table starts after the line of column names.
        elif first_line is not None and payload.startswith(_END_REFLECTIONS, offset):
            column_names = payload[line_starts[first_line - 1] : line_starts[min(first_line, line)]]
            if column_names.split()[:4] != _COLUMN_NAMES:
                raise InvalidStreamError(f"a reflection list has the columns {column_names!r:.100}, expected h k l I")
            tables.append(range(first_line, line))
            first_line = None
    return tables


def _parse_outline(outline: bytes) -> tuple[list[Crystal], list[int]]:
    """Return the crystals, and the index of the crystal of each reflection list.

    `worker --format crystfel` sets each image's serial number to its frame number plus 1.
    """
    crystals: list[Crystal] = []
    table_owners: list[int] = []
    for chunk in parse_stream(outline).chunks:
        head, *sections = chunk.text.split(_BEGIN_CRYSTAL)
        serial_number = _SERIAL_NUMBER.search(head) if sections else None
        for section in sections:
            table_owners += [len(crystals)] * section.count(b"\n" + _BEGIN_REFLECTIONS)
            crystals.append(_parse_crystal(section, int(serial_number[1]) - 1 if serial_number else None))
    return crystals, table_owners


def _parse_crystal(description: bytes, frame_number: int | None) -> Crystal:
    if (cell := _CELL.search(description)) is None:
        raise InvalidStreamError("a crystal has no valid 'Cell parameters' line")
    a, b, c, *angles = map(float, cell.groups())
    centering, lattice_type, unique_axis = (
        match[1].decode() if (match := pattern.search(description)) else None
        for pattern in (_CENTERING, _LATTICE_TYPE, _UNIQUE_AXIS)
    )
    centering = _HALL_CENTERINGS.get(centering or "", centering)
    return Crystal(frame_number, [10 * a, 10 * b, 10 * c, *angles], centering, lattice_type, unique_axis)


def _decode_fixed_columns(characters: NDArray[np.uint8]) -> tuple[Floats, NDArray[np.bool_]]:
    """Return the rows h, k, l and intensity, and which lines are valid. `characters` has a column for each line."""
    digits = characters - np.uint8(ord("0"))
    is_digit, is_space, is_minus = digits < 10, characters == ord(" "), characters == ord("-")
    digits *= is_digit
    is_valid = is_space[_SPACE_COLUMNS].all(0) & (characters[_POINT_COLUMN] == ord(".")) & is_digit[_FRACTION].all(0)
    values = np.empty((len(_INTEGER_PARTS), characters.shape[1]))
    for row, part in zip(values, _INTEGER_PARTS, strict=True):
        # A field is spaces, an optional minus sign and digits, so only a digit can follow anything but a space.
        is_valid &= (is_digit[part] | is_space[part] | is_minus[part]).all(0) & is_digit[part][-1]
        is_valid &= (is_space[part][:-1] | is_digit[part][1:]).all(0)
        magnitudes = np.zeros(len(row), np.int32)
        for column in [*digits[part], *(digits[_FRACTION] if part is _INTEGER_PARTS[-1] else ())]:
            magnitudes *= 10
            magnitudes += column
        row[:] = magnitudes * (1 - 2 * is_minus[part].any(0).view(np.int8))
    values[-1] /= 100
    return values, is_valid


def _decode_lines(lines: list[bytes]) -> Floats:
    if not all(map(bytes.strip, lines)):
        raise InvalidStreamError("a reflection list has an empty line")
    try:
        table = np.loadtxt(lines, np.dtype("i4, i4, i4, f8"), comments=None, usecols=range(4), ndmin=1)
    except ValueError as error:
        raise InvalidStreamError(f"a reflection does not start with h, k, l and I: {error!s:.200}") from None
    return np.array([table[name] for name in table.dtype.names or ()], np.float64)
