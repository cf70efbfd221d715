"""The finish of a series, which a gateway stores on the receivers if the registry has not bound the run by then.

It is one JSON object with a format version and a checksum. docs/registry-format.md lists the fields.
"""

import msgspec

from wedgeline.errors import StorageError
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum

FORMAT_VERSION = 1


class SeriesFinish(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    frame_count: int | None  # The count is None if the finish declares none.
    reason: str


def encode_finish(finish: SeriesFinish) -> bytes:
    return encode_with_checksum(finish)


def decode_finish(payload: bytes) -> SeriesFinish:
    """Raise `StorageError` if `payload` is damaged, or has a format version that this version cannot read."""
    if verify_json_checksum(payload) is not ChecksumState.VALID:
        raise StorageError(f"a stored finish of {len(payload)} bytes has no valid checksum")
    try:
        finish = msgspec.json.decode(payload, type=SeriesFinish)
    except msgspec.DecodeError as error:
        raise StorageError(f"a stored finish is invalid: {error}") from None
    if finish.format_version != FORMAT_VERSION:
        raise StorageError(
            f"a stored finish has format version {finish.format_version}, expected {FORMAT_VERSION}; upgrade wedgeline"
        )
    return finish
