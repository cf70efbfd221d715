"""Authenticated streams and framed messages on an event loop. `transport.connection` is the blocking counterpart."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from wedgeline.config import Credential
from wedgeline.protocol.codec import MessageParser
from wedgeline.protocol.handshake import CHALLENGE, ClientHandshake
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
from wedgeline.transport.connection import Endpoint, configure_socket
from wedgeline.transport.resolver import resolve_host_async

READ_SIZE = 1 << 18

_Message = TypeVar("_Message")

# The entries are keyed by descriptor, which may have been closed and reused since.
_socket_stats: dict[int, os.stat_result] = {}


def _release_inherited_sockets() -> None:
    """Call in a forked child. The registry awaits a dead sender for as long as any process has its socket open."""
    while _socket_stats:
        descriptor, socket_stat = _socket_stats.popitem()
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(descriptor), socket_stat):
                with open(os.devnull, "rb") as null_file:  # The inherited transport may still close `descriptor`.
                    os.dup2(null_file.fileno(), descriptor, inheritable=False)


os.register_at_fork(after_in_child=_release_inherited_sockets)


async def open_stream(endpoint: Endpoint, credential: Credential) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Connect and authenticate. The caller sets the timeout."""
    reader, writer = await _connect_stream(endpoint)
    try:
        tcp_socket = writer.get_extra_info("socket")
        configure_socket(tcp_socket)
        _socket_stats[tcp_socket.fileno()] = os.fstat(tcp_socket.fileno())
        handshake = ClientHandshake(credential, endpoint.name)
        write_bytes(writer, handshake.greeting)
        try:
            challenge = await reader.readexactly(CHALLENGE.size)
        except asyncio.IncompleteReadError:
            raise ConnectionResetError("connection closed by the peer") from None
        write_bytes(writer, handshake.answer_challenge(challenge))
    except BaseException:
        await abort_stream(reader, writer)
        raise
    return reader, writer


async def _connect_stream(endpoint: Endpoint) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    *addresses, last_address = await resolve_host_async(endpoint.host)
    for address in addresses:
        with contextlib.suppress(OSError):
            return await asyncio.open_connection(address, endpoint.port, limit=READ_SIZE)
    return await asyncio.open_connection(last_address, endpoint.port, limit=READ_SIZE)


async def abort_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Never suspends. A failed stream holds its error in a future too, which asyncio logs unless it is awaited."""
    writer.transport.abort()
    if reader.exception():
        with contextlib.suppress(OSError):
            await writer.wait_closed()


def write_bytes(writer: asyncio.StreamWriter, data: bytes) -> None:
    """Do nothing if the connection has failed: its reader gets the error."""
    if not writer.is_closing():
        writer.write(data)


async def read_message(
    read: Callable[[int], Awaitable[bytes]],
    decoder: "msgspec.msgpack.Decoder[_Message]",
    size_limit: int = MAX_CONTROL_MESSAGE_SIZE,
    timeout: float | None = None,
) -> _Message:
    """Read one message and no byte beyond it. `timeout` starts at its first byte.

    `read` returns at most as many bytes as it is asked for, and none at the end of the stream.
    """
    parser = MessageParser(decoder, size_limit)
    parser.feed_bytes(await read(parser.missing_size))
    async with asyncio.timeout(timeout):
        while size := parser.missing_size:
            parser.feed_bytes(await read(size))
    return next(parser)
