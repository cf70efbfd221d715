"""The PULL and SUB sides of ZMTP 3.1, the wire protocol of ZeroMQ (https://rfc.zeromq.org/spec/37/). No I/O.

Rules:
- Each peer sends a greeting of 64 bytes, then a READY command, then frames: a flags byte, a size and a body.
- The peer must be a socket of the `Pattern`, with the NULL security mechanism, and version 3.0 or later.
- A PING command is answered with a PONG. Its time-to-live is ignored, because closing a connection discards the images
  that the detector has queued for it. Other commands are ignored.
- A peer of version 3.1 or later answers a PING with a PONG, which follows all that it has written to the connection.
- Each part of a multipart message counts as a message.

Every function raises `ProtocolError` if the peer breaks these rules.
"""

import mmap
import struct
from collections.abc import Sequence
from typing import NamedTuple

from wedgeline.errors import ProtocolError
from wedgeline.protocol.records import Payload

LONG_FLAG = 2
COMMAND_FLAG = 4
MAX_HEADER_SIZE = 9
MAX_COMMAND_SIZE = 64 << 10
VERSION_END = 11  # The signature and the major version end at this offset. An older peer sends no whole greeting.
_MECHANISM = slice(12, 32)
_unpack_long_size = struct.Struct(">xQ").unpack_from


def _encode_command(name: bytes, data: bytes) -> bytes:
    return bytes([COMMAND_FLAG, 1 + len(name) + len(data), len(name)]) + name + data


GREETING = (b"\xff" + bytes(8) + b"\x7f\x03\x01NULL").ljust(64, b"\0")
READY = _encode_command(b"READY", b"\x0bSocket-Type\0\0\0\x04PULL")

PING = _encode_command(b"PING", bytes(2))  # A time-to-live of 0 starts no timer in the peer.
PONG_PREFIX = b"\x04PONG"


class Pattern(NamedTuple):
    opening: bytes  # These bytes follow the greeting.
    peer_types: tuple[str, ...]
    read_size: int  # One read takes at most this many bytes, except for the body of a large message.
    lookahead_size: int  # This many bytes are read together with such a body.


PULL = Pattern(READY, ("PUSH",), 1 << 20, MAX_HEADER_SIZE)
# The message after READY subscribes to everything. A short header precedes each image, which should not be copied.
SUBSCRIBE = Pattern(
    _encode_command(b"READY", b"\x0bSocket-Type\0\0\0\x03SUB") + b"\0\x01\x01", ("PUB", "XPUB"), 1024, 1024
)
ALL_PREFIXES = (b"",)


def encode_subscription_change(old_prefixes: Sequence[bytes], new_prefixes: Sequence[bytes]) -> bytes:
    """A PUB socket sends only the messages that begin with a subscribed prefix. Each has fewer than 255 bytes."""
    bodies = [b"\x01" + prefix for prefix in new_prefixes if prefix not in old_prefixes]
    bodies += [b"\0" + prefix for prefix in old_prefixes if prefix not in new_prefixes]
    return b"".join(bytes([0, len(body)]) + body for body in bodies)


class ParsedFrames(NamedTuple):
    messages: list[Payload]
    commands: list[bytes]
    offset: int  # This is the offset of the first byte that is not consumed.
    large_size: int  # If not 0, the body of a message of this size starts at `offset`.


def parse_frames(data: bytes | mmap.mmap, offset: int, end: int, min_large_size: int) -> ParsedFrames:
    """Copy the whole frames out of `data[offset:end]`. Stop after the header of a message of `min_large_size`."""
    messages: list[Payload] = []
    commands: list[bytes] = []
    while offset + 2 <= end:
        flags = data[offset]
        if not flags & LONG_FLAG:
            start = offset + 2
            size = data[offset + 1]
        elif (start := offset + MAX_HEADER_SIZE) <= end:
            (size,) = _unpack_long_size(data, offset)
        else:
            break
        if flags < COMMAND_FLAG:
            if size >= min_large_size:
                return ParsedFrames(messages, commands, start, size)
            if start + size > end:
                break
            messages.append(data[start : (offset := start + size)])
        elif flags & ~LONG_FLAG != COMMAND_FLAG or size > MAX_COMMAND_SIZE:
            if messages:  # The messages are returned first, and the next call raises the error.
                break
            raise ProtocolError(f"a ZeroMQ frame with the flags {flags:#04x} and the size {size} is invalid")
        elif start + size > end:
            break
        else:
            commands.append(data[start : (offset := start + size)])
    return ParsedFrames(messages, commands, offset, 0)


def validate_version(greeting: bytes) -> None:
    """`greeting` has at least `VERSION_END` bytes."""
    if greeting[0] != 0xFF or greeting[9] != 0x7F:
        raise ProtocolError(f"the peer sent {greeting!r}, expected a ZeroMQ greeting")
    if greeting[10] < 3:
        raise ProtocolError("the peer uses ZMTP 2, expected ZMTP 3 (libzmq 4) or later")


def supports_ping(greeting: bytes) -> bool:
    return (greeting[10], greeting[11]) >= (3, 1)


def validate_mechanism(greeting: bytes) -> None:
    if (mechanism := greeting[_MECHANISM].rstrip(b"\0")) != b"NULL":
        raise ProtocolError(f"the peer's security mechanism is {mechanism!r}, expected NULL")


def validate_ready(frames: ParsedFrames, pattern: Pattern) -> None:
    """`frames` holds the first frame after the greeting."""
    command = frames.commands[0] if frames.commands else b""
    if not command.startswith(b"\x05READY"):
        raise ProtocolError(f"the peer's first command is {command!r:.300}, expected READY")
    offset = 6
    while offset < len(command):
        name_end = offset + 1 + command[offset]
        name = command[offset + 1 : name_end]
        offset = name_end + 4 + int.from_bytes(command[name_end : name_end + 4])
        if offset > len(command):
            raise ProtocolError(f"the property {name!r} of the peer's READY command is truncated")
        value = command[name_end + 4 : offset]
        if name.lower() == b"socket-type" and value.decode("latin-1") not in pattern.peer_types:
            raise ProtocolError(f"the peer's socket type is {value!r:.100}, expected {pattern.peer_types[0]}")


def create_reply(command: bytes) -> bytes:
    """Return the bytes to send for `command`, which may be none."""
    return _encode_command(b"PONG", command[7:23]) if command.startswith(b"\x04PING") else b""
