"""Framing: a 4-byte little-endian length, then one MessagePack value."""

import numbers
from typing import TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.protocol.records import Payload

PREFIX_SIZE = 4

_Message = TypeVar("_Message")


def _convert_number(value: object) -> int | float:
    """Accept NumPy scalars and subclasses of `int` and `float` from callers."""
    if isinstance(value, numbers.Real):
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    raise TypeError(f"type {type(value).__name__} is not supported")


def encode_value(value: object) -> bytes:
    try:
        return msgspec.msgpack.encode(value, enc_hook=_convert_number)
    except (TypeError, OverflowError, UnicodeEncodeError) as error:
        raise InvalidRequestError(f"cannot encode {type(value).__name__}: {error}") from None


def encode_message(message: object) -> bytes:
    encoded = encode_value(message)
    return len(encoded).to_bytes(PREFIX_SIZE, "little") + encoded


def decode_length(prefix: Payload, size_limit: int) -> int:
    length = int.from_bytes(prefix, "little")
    if not 0 < length <= size_limit:
        raise ProtocolError(f"message length is {length} bytes, expected 1 to {size_limit}")
    return length


def decode_message(decoder: "msgspec.msgpack.Decoder[_Message]", data: Payload | msgspec.Raw) -> _Message:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"invalid message: {error}") from None
