"""The finish that a gateway stores on the receivers, in each format version. Never regenerate a fixture."""

from pathlib import Path

import pytest

from wedgeline.errors import StorageError
from wedgeline.formats.series_finish import SeriesFinish, decode_finish, encode_finish

PAYLOAD = (Path(__file__).parent / "finishes" / "1.json").read_bytes()


def test_version_1_is_read():
    assert decode_finish(PAYLOAD) == SeriesFinish(frame_count=7, reason="the detector sent the end message")


def test_changed_count_and_later_version_are_refused():
    with pytest.raises(StorageError, match="no valid checksum"):
        decode_finish(PAYLOAD.replace(b":7,", b":6,"))
    with pytest.raises(StorageError, match="format version 2, expected 1"):
        decode_finish(encode_finish(SeriesFinish(format_version=2, frame_count=7, reason="")))
