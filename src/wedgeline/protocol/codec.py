"""Framing: a 4-byte little-endian length, then one MessagePack value."""

import numbers
from typing import Generic, Self, TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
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


class MessageParser(Generic[_Message]):
    """Splits a stream into messages. It is an iterator over those that are complete, and resumes after `feed_bytes`."""

    __slots__ = ("_buffer", "_decoder", "_size_limit")

    def __init__(
        self, decoder: "msgspec.msgpack.Decoder[_Message]", size_limit: int = MAX_CONTROL_MESSAGE_SIZE
    ) -> None:
        self._decoder = decoder
        self._size_limit = size_limit
        self._buffer = bytearray()

    @property
    def buffered_size(self) -> int:
        return len(self._buffer)

    @property
    def missing_size(self) -> int:
        """The bytes that complete the next prefix or message. Reading no more leaves a payload in the stream."""
        return max(self._find_end() - len(self._buffer), 0)

    def feed_bytes(self, data: bytes) -> None:
        """`data` is the result of one read, so an empty value is the end of the stream."""
        if not data:
            raise ConnectionResetError("connection closed by the peer")
        self._buffer += data

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> _Message:
        end = self._find_end()
        if len(self._buffer) < end:
            raise StopIteration
        encoded = self._buffer[PREFIX_SIZE:end]
        del self._buffer[:end]
        return decode_message(self._decoder, encoded)

    def _find_end(self) -> int:
        if len(self._buffer) < PREFIX_SIZE:
            return PREFIX_SIZE
        return PREFIX_SIZE + decode_length(self._buffer[:PREFIX_SIZE], self._size_limit)
