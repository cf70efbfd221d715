"""A standby's relay of one client connection to the active coordinator.

The relay connects with the credential of the client's role, so the client gains no permission. When either connection
ends, so does the other, and the active coordinator sees a dead client as it would on a direct connection.
"""

import asyncio
from collections.abc import Iterable

from wedgeline.config import Credential, RegistryNodeConfig
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.control import Call
from wedgeline.registry.connections import MAX_UNSENT_SIZE, ClientConnection
from wedgeline.rpc.framing import READ_SIZE, abort_stream, open_stream, write_bytes
from wedgeline.transport.connection import CONNECT_TIMEOUT, CONNECTION_ERRORS

# Clients also ask for relays when the active coordinator is merely busy. Unlimited, those would triple its handshakes.
MAX_RELAY_HANDSHAKE_COUNT = 8


async def relay_connection(
    connection: ClientConnection,
    target: RegistryNodeConfig,
    admin_credential: Credential,
    first_call: Call,
    handshake_slots: asyncio.Semaphore,
) -> None:
    """Run until `target` closes its connection. The caller cancels this when `connection` closes."""
    writer: asyncio.StreamWriter | None = None

    def forward_calls(calls: Iterable[Call]) -> None:
        # A client must wait for the answer to `OpenRelay`, and one that outruns the coordinator is disconnected.
        if writer is None or writer.transport.get_write_buffer_size() > MAX_UNSENT_SIZE:
            connection.abort()
        else:
            write_bytes(writer, b"".join(map(encode_message, calls)))

    connection.receive_calls = forward_calls
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT), handshake_slots:
            reader, writer = await open_stream(target, admin_credential.derive(connection.role))
        forward_calls([first_call])
        while data := await reader.read(READ_SIZE):
            connection.send_answer(data)
        connection.close()
    except CONNECTION_ERRORS:
        connection.abort()
    finally:
        if writer:
            await abort_stream(reader, writer)
