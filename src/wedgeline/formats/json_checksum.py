"""A checksum in a JSON object, under the key `CHECKSUM_KEY`.

It is the XXH3-64 of the object without that key and without whitespace. The other values keep their stored encoding,
so the checksum depends neither on the fields that a version knows nor on how it formats numbers.
"""

from typing import TypeVar

import msgspec
import xxhash

from wedgeline.errors import StorageError
from wedgeline.formats.file_checksum import ChecksumState

CHECKSUM_KEY = "file_checksum"

_Value = TypeVar("_Value")


class _Versioned(msgspec.Struct):
    format_version: int


def encode_with_checksum(value: msgspec.Struct | dict[str, msgspec.Raw]) -> bytes:
    payload = msgspec.json.encode(value)
    return b'%b,"%b":%b}\n' % (payload[:-1], CHECKSUM_KEY.encode(), _encode_checksum(payload))


def verify_json_checksum(payload: bytes) -> ChecksumState:
    """Return `ABSENT` for a JSON object without `CHECKSUM_KEY`. Only `VALID` confirms the content."""
    try:
        fields = msgspec.json.decode(payload, type=dict[str, msgspec.Raw])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return ChecksumState.INVALID
    if (checksum := fields.pop(CHECKSUM_KEY, None)) is None:
        return ChecksumState.ABSENT
    is_valid = bytes(checksum) == _encode_checksum(msgspec.json.encode(fields))
    return ChecksumState.VALID if is_valid else ChecksumState.INVALID


def decode_with_checksum(payload: bytes, value_type: type[_Value], format_version: int, title: str) -> _Value:
    """Raise `StorageError` if `payload` is damaged or lacks `format_version`. The error calls the payload `title`."""
    if verify_json_checksum(payload) is not ChecksumState.VALID:
        raise StorageError(f"{title} of {len(payload)} bytes has no valid checksum")
    try:
        if (version := msgspec.json.decode(payload, type=_Versioned).format_version) != format_version:
            raise StorageError(f"{title} has format version {version}, expected {format_version}; upgrade wedgeline")
        return msgspec.json.decode(payload, type=value_type)
    except msgspec.DecodeError as error:
        raise StorageError(f"{title} is invalid: {error}") from None


def _encode_checksum(payload: bytes) -> bytes:
    return msgspec.json.encode(xxhash.xxh3_64_hexdigest(msgspec.json.format(payload, indent=-1)))
