"""Reads and writes added frame metadata as CSV: a header with the keys, then one row for each frame.

Rules of the reader:
- The header is the first line that has the frame column, with commas, semicolons, tabs or spaces as the delimiter.
  Earlier lines are titles. For a file without a frame column, it is the first line that is not empty or a comment.
- A stored value is permanent, so a column that mixes text with other values is refused, unless it is declared as text.
- A line is skipped only if it can be neither a row nor another header, with or without its "#". A line that starts with
  "#" is never stored, and a row has a cell for each key. Any other line is refused, because it could shift values.
- A number whose decimal separator is in doubt is refused, and never guessed.
"""

import csv
import functools
import io
import itertools
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.added_metadata import (
    BLOCK_SIZE,
    MAX_KEY_COUNT,
    MAX_TEXT_SIZE,
    AddedMetadata,
    MetadataChunk,
    Value,
    are_values_equal,
    trim_chunk,
)
from wedgeline.protocol.groups import validate_metadata_key
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range

FRAME_COLUMNS = ("frame_number", "frame")
DELIMITERS = ",;\t| "
PADDING = " \t\0\N{NO-BREAK SPACE}"
MAX_TITLE_LINE_COUNT = 1000
MAX_INTEGER_DIGIT_COUNT = 20
CONSTANTS: dict[str, Value | None] = {
    "true": True,
    "false": False,
    **dict.fromkeys(["", "nan", "-nan", "n/a", "#n/a", "<na>", "null"]),
    **{text: float(text) for text in ("inf", "+inf", "-inf")},
}

DecimalSeparator = Literal[".", ","]

# An integer with a leading zero, such as the sample 007, is a text.
_NUMBER = re.compile(r"[+-]?(?!0[0-9]+$)(?=[.,]?[0-9])[0-9]*([.,]?)[0-9]*([eE][+-]?[0-9]+)?")
_GROUPED_NUMBER = re.compile(r"[+-]?[1-9][0-9]{0,2}([.,' \u00a0\u202f][0-9]{3})+([.,][0-9]+)?")
_COMMENT = re.compile(r"(?:^|\s)#\s")


@dataclass(frozen=True)
class CsvOptions:
    frame_column: str | None = None  # The default is one of `FRAME_COLUMNS`.
    frame_offset: int = 0  # The frame column has this value for frame 0.
    first_frame: int | None = None  # If it is set, the file has no frame column, and its rows are consecutive frames.
    decimal_separator: DecimalSeparator | None = None
    text_keys: Sequence[str] = ()  # The cells of these columns stay text.
    encoding: str = "utf-8-sig"


class _CellParser:
    def __init__(self, delimiter: str, decimal_separator: DecimalSeparator | None) -> None:
        # A spreadsheet that writes semicolons may use either separator. The first number that shows which one decides.
        self._separator: str | None = decimal_separator or (None if delimiter == ";" else ".")
        self.parse_cell = functools.lru_cache(BLOCK_SIZE)(self._parse_cell)

    def parse_last_cell(self, cell: str) -> Value | None:
        """Like `parse_cell`, but omit a comment after a number or a boolean, where it cannot be part of the value."""
        if "#" in cell and isinstance(value := self.parse_cell(_COMMENT.split(cell)[0]), int | float):
            return value
        return self.parse_cell(cell)

    def _parse_cell(self, cell: str) -> Value | None:
        """Raise `ValueError` with the cause."""
        if cell.isascii() and cell.isdigit() and len(cell) < MAX_INTEGER_DIGIT_COUNT and cell[0] != "0":
            return int(cell)  # Pulse ids are distinct, so the cache does not cover them.
        text = cell.strip(PADDING)
        if _COMMENT.search(text):
            raise ValueError("it may end in a comment; give a comment a line of its own, or name the column in --text")
        if text == "NA" or text.lower() in CONSTANTS:  # "Na" is sodium.
            return CONSTANTS.get(text.lower())
        number_text = text.replace("\N{MINUS SIGN}", "-")
        if not (match := _NUMBER.fullmatch(number_text)):
            if _GROUPED_NUMBER.fullmatch(number_text):
                raise ValueError("it has a thousands separator; save the file without those")
            return _parse_text(text)
        separator, exponent = match.groups()
        if not (separator or exponent):
            return (
                int(number_text)
                if len(text) <= MAX_INTEGER_DIGIT_COUNT and _fits_64_bits(number_text)
                else _parse_text(text)
            )
        if separator and self._separator is None and not _GROUPED_NUMBER.fullmatch(number_text):
            self._separator = separator
        if separator and separator != self._separator:
            raise ValueError(
                f"if {separator!r} is the decimal separator of the file, pass --decimal-separator {separator}; "
                "otherwise save the file without thousands separators"
            )
        return float(number_text.replace(",", "."))


def _parse_text(cell: str) -> str | None:
    if len(cell.encode()) > MAX_TEXT_SIZE:
        raise ValueError(f"a text may have at most {MAX_TEXT_SIZE} bytes")
    return cell.strip(PADDING) or None


def _fits_64_bits(text: str) -> bool:
    return -(2**63) <= int(text) < 2**64


def _is_text(cell: str) -> bool:
    """Return whether `cell` could be a key, because it is no number, no boolean and no unknown value."""
    text = cell.strip(PADDING)
    return not (text.isdecimal() or _NUMBER.fullmatch(text) or text == "NA" or text.lower() in CONSTANTS)


def _has_comment_mark(cell: str) -> bool:
    return "#" in cell and cell.lstrip(PADDING).startswith("#") and _is_text(cell)


def _split_line(line: str, delimiter: str) -> list[str]:
    return [
        cell.strip() for cell in next(csv.reader([line.strip("\r\n ")], delimiter=delimiter, skipinitialspace=True))
    ]


def _normalize_name(name: str) -> str:
    return name.strip().casefold().replace(" ", "_").replace("-", "_")


def _find_header(lines: list[str], options: CsvOptions) -> tuple[int, str, list[str], int | None]:
    """Return the line number, the delimiter and the keys of the header, and the index of the frame column."""
    names = FRAME_COLUMNS if options.frame_column is None else (_normalize_name(options.frame_column),)
    for line_number, (line, next_line) in enumerate(itertools.pairwise([*lines, ""]), 1):
        rows = {delimiter: _split_line(line.removeprefix("#"), delimiter) for delimiter in DELIMITERS}
        if options.first_frame is not None:
            if line.strip(DELIMITERS + "\r\n") and not line.startswith(("#", "sep=")):
                delimiter = max(DELIMITERS.strip(" "), key=lambda delimiter: len(rows[delimiter]))
                return line_number, delimiter, rows[delimiter], None
            continue
        for name, (delimiter, keys) in itertools.product(names, rows.items()):
            normalized_keys = list(map(_normalize_name, keys))
            if name not in normalized_keys or sum(map(bool, keys)) < 2:
                continue
            # With spaces as the delimiter, a title that mentions the column would qualify too.
            index, cells = normalized_keys.index(name), next_line.split()
            if delimiter != " " or (len(cells) == len(keys) and _NUMBER.fullmatch(cells[index])):
                return line_number, delimiter, keys, index
    if options.first_frame is not None:
        raise InvalidRequestError("it has no header with the keys")
    raise InvalidRequestError(
        f"no header has a column {' or '.join(map(repr, names))} and a column of values; name the column of the frame "
        "numbers with --frame-column, or pass --first-frame if the rows are consecutive frames"
    )


class _Header:
    """The keys of a file, and the tests of whether another line has the form of a row or of a header."""

    def __init__(self, first_lines: list[str], options: CsvOptions) -> None:
        self.line_number, self.delimiter, keys, self.frame_index = _find_header(first_lines, options)
        self._is_comment = first_lines[self.line_number - 1].startswith("#")
        self.columns = [(index, key) for index, key in enumerate(keys) if key and index != self.frame_index]
        validate_range("the number of columns", len(self.columns), 1, MAX_KEY_COUNT)
        for _, key in self.columns:
            validate_metadata_key(f"a key in line {self.line_number}", key)
            if keys.count(key) > 1:
                raise InvalidRequestError(f"the header in line {self.line_number} has the key {key!r} more than once")
            if _COMMENT.search(key):
                raise InvalidRequestError(
                    f"the key {key!r} may end in a comment; move that from line {self.line_number}"
                )
            if not _is_text(key):
                raise InvalidRequestError(
                    f"line {self.line_number} has the value {key!r}, expected a header with the keys"
                )
        if absent_keys := set(options.text_keys) - {key for _, key in self.columns}:
            raise InvalidRequestError(f"--text names {min(absent_keys)!r}, but the header has the keys {keys!r:.500}")
        self._key_indexes = [index for index, key in enumerate(keys) if key]
        self._names = [_normalize_name(keys[index]) for index in self._key_indexes]
        self.keys = keys[: self._key_indexes[-1] + 1]
        # The columns before the first key are ignored, because pandas writes its index there.
        self.unnamed_indexes = [index for index in range(self._key_indexes[0], len(self.keys)) if not keys[index]]

    def trim_cells(self, cells: list[str]) -> list[str]:
        """Return `cells` without those after the last key, if these are empty or a comment."""
        further_text = " ".join(cells[len(self.keys) :]).strip()
        return cells if further_text and not _COMMENT.match(further_text) else cells[: len(self.keys)]

    def split_line(self, line: str) -> list[str]:
        """Return the cells that `line` has without its comment mark."""
        return self.trim_cells(_split_line(line.lstrip(" ").removeprefix("#"), self.delimiter))

    def could_be_row(self, cells: list[str]) -> bool:
        if self.frame_index is None:
            return len(cells) >= len(self.keys)
        return (
            len(cells) == len(self.keys)
            and bool(cells[self.frame_index].strip())
            and not _is_text(cells[self.frame_index])
        )

    def is_repeated(self, line_number: int, cells: list[str]) -> bool:
        """Return whether `cells` equal the header, as in concatenated files. Refuse what could be another header."""
        if len(cells) != len(self.keys) or not all(_is_text(cells[index]) for index in self._key_indexes):
            return False
        names = [_normalize_name(cells[index]) for index in self._key_indexes]
        is_equal = names == self._names and all(cells[index].strip() == key for index, key in self.columns)
        if not is_equal and not set(names).isdisjoint(self._names):
            raise InvalidRequestError(
                f"line {line_number} has the keys in another order, or other keys; add each file by itself. If it is "
                f"a comment, remove it, and if it has values, give the file a column {FRAME_COLUMNS[1]!r}"
            )
        return is_equal

    def _could_be_other_header(self, cells: list[str], frame_column: str) -> bool:
        has_frame_column = not {_normalize_name(frame_column), *FRAME_COLUMNS}.isdisjoint(map(_normalize_name, cells))
        return has_frame_column and len(cells) == len(self.keys) and cells != self.keys

    def validate_titles(self, titles: list[str], could_be_values: bool) -> None:
        """Refuse a line above the header that could be a row, or the real header if this one `could_be_values`."""
        last_value_index = -1  # Only a line above the title with this index can be the header of any values.
        for index, title in enumerate(titles):
            if not title.startswith("#") and any(cell and not _is_text(cell) for cell in self.split_line(title)):
                last_value_index = index
        for line_number, title in enumerate(titles, 1):
            cells, is_comment = self.split_line(title), title.startswith("#")
            if self.frame_index is None:
                if could_be_values and is_comment and len(cells) == len(self.keys):
                    raise InvalidRequestError(
                        f"line {line_number} or line {self.line_number} may be the header; remove the # from the "
                        "first if it has the keys, and otherwise remove that line"
                    )
            elif not is_comment and self.could_be_row(cells) and any(cells[index] for index, _ in self.columns):
                raise InvalidRequestError(
                    f"line {line_number} may be a row, but is above the header in line {self.line_number}; move the "
                    "header up, or start a title with #"
                )
            elif line_number <= last_value_index and self.is_repeated(line_number, cells):
                raise InvalidRequestError(
                    f"line {line_number} is a header, but line {line_number + 1} is no row with a cell for each key"
                )
            elif self._is_comment and self._could_be_other_header(cells, self.keys[self.frame_index]):
                raise InvalidRequestError(
                    f"line {line_number} or line {self.line_number} may be the header; remove the one that is not"
                )


def _iter_records(lines: Iterable[str], delimiter: str, line_number: int) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number and the cells of each record. The first of `lines` follows `line_number`."""
    if delimiter == " ":  # Trailing spaces are no empty cell, because they do not show which cell is empty.
        lines = (line.rstrip(PADDING + "\r\n") + "\n" for line in lines)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    last_number = line_number
    try:
        for cells in reader:
            first_number, last_number = last_number + 1, line_number + reader.line_num
            if first_number != last_number and any(map(_has_comment_mark, cells)):
                raise InvalidRequestError(
                    f"lines {first_number} to {last_number} are one record with a comment; remove the quotation mark "
                    "from that comment"
                )
            yield last_number, cells
    except csv.Error as error:
        raise InvalidRequestError(f"line {line_number + reader.line_num} is not valid CSV: {error}") from None


def _create_comment_error(line_number: int) -> InvalidRequestError:
    return InvalidRequestError(
        f"line {line_number} may be a comment or a row; remove a comment, and write NaN for an unknown value. "
        f"For a text that starts with #, put a column {FRAME_COLUMNS[1]!r} first, and name the text's column in --text"
    )


def _iter_rows(lines: Iterator[str], options: CsvOptions) -> Iterator[tuple[int, int, dict[str, Value]]]:
    """Yield the line number, the frame number and the values of each row."""
    lines = (line.removeprefix("\N{BYTE ORDER MARK}") for line in lines)  # Each of several joined files can have one.
    first_lines = list(itertools.islice(lines, MAX_TITLE_LINE_COUNT))
    header = _Header(first_lines, options)
    keys, delimiter, frame_index = header.keys, header.delimiter, header.frame_index
    lines = itertools.chain(first_lines[header.line_number :], lines)
    cell_parser = _CellParser(delimiter, options.decimal_separator)
    cell_parsers: list[Callable[[str], Value | None]] = [cell_parser.parse_cell] * len(keys)
    cell_parsers[-1] = cell_parser.parse_last_cell
    parsers = [
        (index, key, _parse_text if key in options.text_keys else cell_parsers[index]) for index, key in header.columns
    ]
    first_values: dict[str, Value] = {}
    next_frame, empty_line_number = options.first_frame or 0, None
    ambiguous_line_number = None  # This comment could be a row if the first column turns out to have texts.
    for line_number, cells in _iter_records(lines, delimiter, header.line_number):
        if cells == ["sep=", ""]:
            continue
        cells = header.trim_cells(cells)
        if not "".join(cells).strip():
            empty_line_number = empty_line_number or line_number
            continue
        is_comment = _has_comment_mark(cells[0])
        unmarked_cells = header.split_line(delimiter.join(cells).lstrip(PADDING)) if is_comment else cells
        if header.is_repeated(line_number, unmarked_cells):
            if frame_index is not None or any(type(value) is not str for value in first_values.values()):
                continue  # The line cannot hold values, so files were concatenated, each with its header.
            raise InvalidRequestError(
                f"line {line_number} equals the header, and may or may not stand for a frame; if it has values, "
                f"add a column {FRAME_COLUMNS[1]!r} with the frame numbers, and otherwise remove it"
            )
        if is_comment:
            if cells[0].split()[0] != "#":  # It may be a value, such as "#1" or a spreadsheet's "#DIV/0!".
                raise _create_comment_error(line_number)
            # Without frame numbers, a row that is commented out still stands for a frame.
            if frame_index is None and header.could_be_row(unmarked_cells) and not _is_text(unmarked_cells[0]):
                raise _create_comment_error(line_number)
            if header.could_be_row(cells):
                ambiguous_line_number = ambiguous_line_number or line_number
            continue
        if len(cells) != len(keys):
            raise InvalidRequestError(
                f"line {line_number} has {len(cells)} cells, expected {len(keys)} as in the header in line "
                f"{header.line_number}{'; write NaN for an unknown value' if len(cells) < len(keys) else ''}"
            )
        for index in header.unnamed_indexes:
            if cells[index].strip(PADDING):
                raise InvalidRequestError(
                    f"line {line_number} has {cells[index]!r:.100} in a column without a key; give it one in line "
                    f"{header.line_number}, and put one delimiter between two cells"
                )
        values, index = {}, frame_index or 0
        try:
            if frame_index is not None:
                next_frame = _convert_frame_number(cells[index], cell_parsers[index], options.frame_offset)
            elif empty_line_number:
                raise InvalidRequestError(
                    f"line {empty_line_number} is empty, and may or may not stand for a frame; remove it, or write "
                    "NaN for a value that is unknown"
                )
            for index, key, parse_value in parsers:
                if (value := parse_value(cells[index])) is not None:
                    values[key] = value
                    if (type(first_values.setdefault(key, value)) is str) != (type(value) is str):
                        raise ValueError(
                            f"its first value is {first_values[key]!r:.100}, and only one of the two is a text; "
                            f"correct the file, or pass --text {key} to store each cell as text"
                        )
        except InvalidRequestError:
            raise
        except ValueError as error:
            raise InvalidRequestError(
                f"line {line_number} has {cells[index]!r:.100} in column {keys[index]!r}: {error}"
            ) from None
        yield line_number, next_frame, values
        next_frame += 1
    if ambiguous_line_number and type(first_values.get(keys[0], "")) is str:
        raise _create_comment_error(ambiguous_line_number)
    has_only_texts = all(type(value) is str for value in first_values.values())
    header.validate_titles(first_lines[: header.line_number - 1], has_only_texts and not options.text_keys)


def _convert_frame_number(cell: str, parse_cell: Callable[[str], Value | None], offset: int) -> int:
    value = int(cell) if cell.isdecimal() else parse_cell(cell)
    if type(value) is float and value.is_integer() and abs(value) < 2**53:
        value = int(value)
    if type(value) is not int:
        raise ValueError("expected an integer")
    if not 0 <= value - offset < MAX_FRAME_COUNT:
        raise ValueError(f"expected {offset} to {offset + MAX_FRAME_COUNT - 1}; --frame-offset is the value of frame 0")
    return value - offset


def _collect_chunks(rows: Iterable[tuple[int, int, dict[str, Value]]]) -> list[MetadataChunk]:
    """Return one chunk for each block that has a value, from its first value to its last."""
    blocks: dict[int, dict[str, list[Value | None]]] = {}
    for line_number, frame_number, values in rows:
        block_index, offset = divmod(frame_number, BLOCK_SIZE)
        columns = blocks.setdefault(block_index, {})
        for key, value in values.items():
            if (column := columns.get(key)) is None:
                column = columns[key] = [None] * BLOCK_SIZE
            if (earlier := column[offset]) is not None and not are_values_equal(earlier, value):
                raise InvalidRequestError(
                    f"line {line_number} gives frame {frame_number} the value {value!r} for the key {key!r}, which "
                    f"contradicts {earlier!r} in an earlier line"
                )
            column[offset] = value
    return [trim_chunk(MetadataChunk(index * BLOCK_SIZE, blocks[index])) for index in sorted(blocks) if blocks[index]]


def read_csv_chunks(path: Path, options: CsvOptions) -> list[MetadataChunk]:
    """Return the values of the file in ascending chunks. Raise `InvalidRequestError` unless the whole file is valid."""
    validate_range("--first-frame", options.first_frame or 0, 0, MAX_FRAME_COUNT - 1)
    try:
        with path.open(encoding=options.encoding, newline="") as file:
            if chunks := _collect_chunks(_iter_rows(file, options)):
                return chunks
            raise InvalidRequestError("it has no values")
    except (UnicodeError, LookupError) as error:
        raise InvalidRequestError(f"cannot decode {path}: {error}; name its encoding with --encoding") from None
    except (InvalidRequestError, csv.Error) as error:
        raise InvalidRequestError(f"cannot read {path}: {error}") from None


def format_csv(metadata: AddedMetadata) -> bytes:
    """Return a row for each frame that has a value. An unknown value is an empty cell."""
    output, keys = io.StringIO(), metadata.keys
    writer, empty_row = csv.writer(output, lineterminator="\n"), (None,) * len(keys)
    frame_column = FRAME_COLUMNS[0]
    while frame_column in keys:
        frame_column += "_"
    writer.writerow([frame_column, *keys])
    for chunk in metadata.list_chunks():
        numbers = range(chunk.first_frame, chunk.first_frame + chunk.frame_count)
        rows = zip(numbers, *(chunk.columns.get(key) or [None] * len(numbers) for key in keys), strict=True)
        writer.writerows(row for row in rows if row[1:] != empty_row)
    return output.getvalue().encode()
