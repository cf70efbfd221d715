"""The values that a result has for single frames, such as a count of peaks or of crystals."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from typing import Any

from pyroaring import BitMap

from wedgeline.errors import WedgelineError
from wedgeline.formats.crystfel import BEGIN_CHUNK, FORMAT_LINE
from wedgeline.formats.dials import InvalidDialsOutputError, is_archive
from wedgeline.formats.frame_metadata import MAX_COLUMN_COUNT
from wedgeline.formats.result_selection import SERIAL_NUMBER, list_experiment_frames

FRAME_KEY = "frame"
_PEAK_COUNT = re.compile(rb"\nnum_peaks = (\d{1,9})\n")
_FRAME_KEY = re.compile(rb'"frame"\s*:')
_OBJECT_START = re.compile(rb"^[ \t]*\{", re.MULTILINE)
_NON_WHITESPACE = re.compile(r"\S")
# Unlike msgspec, this decoder reads the `NaN` and `Infinity` that `json.dumps` writes. NaN is an unknown value.
_JSON_DECODER = json.JSONDecoder(parse_constant=lambda text: None if text == "NaN" else float(text))

FrameResults = tuple[list[int], dict[str, list[Any]]]  # Frame numbers, and for each name their values or None.


class InvalidFrameResultsError(WedgelineError):
    """A result has a known format, but does not say to which frames of its wedge its values belong."""


def parse_frame_results(payload: bytes, wedge_frames: BitMap, file_wedge_size: int) -> FrameResults:
    """Read a CrystFEL stream, DIALS output, or JSON lines with the key `frame`. Any other result has no values."""
    if payload.startswith(FORMAT_LINE):
        numbers, columns = _parse_stream(payload)
    elif is_archive(payload):
        numbers, columns = _parse_dials_archive(payload, file_wedge_size)
    else:
        numbers, columns = _parse_json_lines(payload)
    if len(set(numbers)) < len(numbers):
        raise InvalidFrameResultsError(f"a result names frame {Counter(numbers).most_common(1)[0][0]} twice")
    if foreign_numbers := set(numbers).difference(wedge_frames):
        raise InvalidFrameResultsError(f"a result names frame {min(foreign_numbers)}, which is not in its wedge")
    return numbers, columns


def _parse_stream(payload: bytes) -> FrameResults:
    numbers, peak_counts, crystal_counts = [], [], []
    for chunk in payload.split(BEGIN_CHUNK)[1:]:
        if (serial_number := SERIAL_NUMBER.search(chunk := b"\n" + chunk)) is None:
            raise InvalidFrameResultsError("a chunk of a CrystFEL stream has no 'Image serial number'")
        numbers.append(int(serial_number[1]) - 1)
        peak_counts.append(int(match[1]) if (match := _PEAK_COUNT.search(chunk)) else None)
        crystal_counts.append(chunk.count(b"\n--- Begin crystal\n"))
    return numbers, {"peak_count": peak_counts, "crystal_count": crystal_counts}


def _parse_dials_archive(payload: bytes, file_wedge_size: int) -> FrameResults:
    try:
        outcomes, experiment_frames = list_experiment_frames(payload, file_wedge_size)
    except InvalidDialsOutputError as error:
        raise InvalidFrameResultsError(str(error)) from None
    counts = Counter(experiment_frames)
    numbers = sorted(outcomes.keys() | counts.keys())
    return numbers, {"outcome": list(map(outcomes.get, numbers)), "crystal_count": [counts[each] for each in numbers]}


def _iter_json_values(text: str) -> Iterator[Any]:
    index = 0
    while (match := _NON_WHITESPACE.search(text, index)) is not None:
        value, index = _JSON_DECODER.raw_decode(text, match.start())
        yield value


def _parse_json_lines(payload: bytes) -> FrameResults:
    """A result that has the key `frame` is meant to give values, so one that cannot is an error, and not empty."""
    if not (_FRAME_KEY.search(payload) and _OBJECT_START.search(payload)):
        return [], {}
    try:
        rows = list(_iter_json_values(payload.decode()))
    except (ValueError, RecursionError) as error:
        raise InvalidFrameResultsError(f"a result of JSON lines cannot be decoded: {error}") from None
    if not any(isinstance(row, dict) and FRAME_KEY in row for row in rows):
        return [], {}
    numbers: list[Any] = [row.pop(FRAME_KEY, None) if isinstance(row, dict) else None for row in rows]
    if set(map(type, numbers)) != {int}:
        raise InvalidFrameResultsError(f"a result of JSON lines has a line without an integer as its {FRAME_KEY!r}")
    names = dict.fromkeys(name for row in rows for name in row)
    if len(names) > MAX_COLUMN_COUNT:
        raise InvalidFrameResultsError(f"a result has {len(names)} keys, expected at most {MAX_COLUMN_COUNT}")
    return numbers, {name: [row.get(name) for row in rows] for name in names}
