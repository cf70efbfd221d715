"""Framing: a prefix with a length and a checksum, then one MessagePack value.

TCP's 16-bit checksum passes some corruption, and a message says which record a payload is, and what its checksum is. So
no byte of a message is decoded before it is verified. The length is verified by itself, because a reader that believed
a corrupt one would wait for bytes that never come. A corrupt message ends its connection, and its sender repeats it.
"""

import numbers
import struct
from typing import Generic, Self, TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
from wedgeline.protocol.records import Payload, compute_checksum

# The prefix holds the length of the value, the bitwise complement of that length, and the checksum of the value.
_PREFIX = struct.Struct("<IIQ")
_LENGTH_MASK = 0xFFFF_FFFF
PREFIX_SIZE = _PREFIX.size

_Message = TypeVar("_Message")


def convert_number(value: object) -> int | float:
    """Accept NumPy scalars and subclasses of `int` and `float` from callers.

    NumPy counts a `timedelta64` as an integer, which would lose its unit.
    """
    if isinstance(value, numbers.Real) and getattr(getattr(value, "dtype", None), "kind", "") != "m":
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    raise TypeError(f"type {type(value).__name__} is not supported")


_encoder = msgspec.msgpack.Encoder(enc_hook=convert_number)


def encode_value(value: object) -> bytes:
    try:
        return _encoder.encode(value)
    except (TypeError, OverflowError, UnicodeEncodeError) as error:
        raise InvalidRequestError(f"cannot encode {type(value).__name__}: {error}") from None


def encode_message(message: object) -> bytes:
    return add_prefix(encode_value(message))


def add_prefix(encoded: bytes) -> bytes:
    return _PREFIX.pack(len(encoded), len(encoded) ^ _LENGTH_MASK, compute_checksum(encoded)) + encoded


def decode_length(prefix: Payload, size_limit: int) -> int:
    length, complement, _ = _PREFIX.unpack(prefix)
    if length != complement ^ _LENGTH_MASK:
        raise ProtocolError("the message length does not match its complement: it was corrupted in transit")
    if not 0 < length <= size_limit:
        raise ProtocolError(f"message length is {length} bytes, expected 1 to {size_limit}")
    return int(length)


def decode_message(decoder: "msgspec.msgpack.Decoder[_Message]", data: Payload | msgspec.Raw) -> _Message:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"invalid message: {error}") from None


def decode_framed(decoder: "msgspec.msgpack.Decoder[_Message]", prefix: Payload, encoded: Payload) -> _Message:
    _verify_checksum(prefix, encoded)
    return decode_message(decoder, encoded)


def _verify_checksum(prefix: Payload, encoded: Payload) -> None:
    if compute_checksum(encoded) != _PREFIX.unpack_from(prefix)[2]:
        raise ProtocolError("the message does not match its checksum: it was corrupted in transit")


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
        _verify_checksum(self._buffer, encoded)
        del self._buffer[:end]
        return decode_message(self._decoder, encoded)

    def _find_end(self) -> int:
        if len(self._buffer) < PREFIX_SIZE:
            return PREFIX_SIZE
        return PREFIX_SIZE + decode_length(self._buffer[:PREFIX_SIZE], self._size_limit)
