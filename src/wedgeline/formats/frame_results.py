"""The values that a result has for single frames, such as a count of peaks or of crystals."""

import re
from collections import Counter
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.errors import WedgelineError
from wedgeline.formats.crystfel import BEGIN_CHUNK, FORMAT_LINE
from wedgeline.formats.dials import InvalidDialsOutputError, is_archive
from wedgeline.formats.frame_metadata import MAX_COLUMN_COUNT
from wedgeline.formats.result_selection import SERIAL_NUMBER, list_experiment_frames

FRAME_KEY = "frame"
_PEAK_COUNT = re.compile(rb"\nnum_peaks = (\d{1,9})\n")
_LINE_DECODER = msgspec.json.Decoder(dict[str, Any])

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


def _parse_json_lines(payload: bytes) -> FrameResults:
    try:
        rows = _LINE_DECODER.decode_lines(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return [], {}
    numbers: list[Any] = [row.pop(FRAME_KEY, None) for row in rows]
    if set(map(type, numbers)) != {int}:
        return [], {}
    names = dict.fromkeys(name for row in rows for name in row)
    if len(names) > MAX_COLUMN_COUNT:
        raise InvalidFrameResultsError(f"a result has {len(names)} keys, expected at most {MAX_COLUMN_COUNT}")
    return numbers, {name: [row.get(name) for row in rows] for name in names}
