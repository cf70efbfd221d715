"""The finish of a series, which a gateway stores on the receivers if the registry has not bound the run by then.

It is one JSON object with a format version and a checksum. docs/registry-format.md lists the fields.
"""

import msgspec

from wedgeline.formats.json_checksum import decode_with_checksum, encode_with_checksum

FORMAT_VERSION = 1


class SeriesFinish(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    frame_count: int | None  # The count is None if the finish declares none.
    reason: str
    # `control.RecordSeriesFacts` describes `has_unordered_frames` and `incomplete_frame_count`.
    has_unordered_frames: bool = True
    incomplete_frame_count: int = 0


def encode_finish(finish: SeriesFinish) -> bytes:
    return encode_with_checksum(finish)


def decode_finish(payload: bytes) -> SeriesFinish:
    """Raise `StorageError` if `payload` is damaged, or has a format version that this version cannot read."""
    return decode_with_checksum(payload, SeriesFinish, FORMAT_VERSION, "a stored finish")
