import asyncio
import gc
import socket
import struct
from types import SimpleNamespace

import pytest

from wedgeline.config import Credential, Role
from wedgeline.rpc.framing import open_stream


def test_reset_during_the_handshake_is_raised_and_not_logged(monkeypatch):
    # This finalizer hides the error, unless the garbage collector finalizes the protocol's future first.
    monkeypatch.delattr(asyncio.StreamReaderProtocol, "__del__")
    logged_messages = []

    async def reset_connection(reader, writer):
        await reader.read(1)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        writer.transport.abort()

    async def connect():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: logged_messages.append(context["message"]))
        async with await asyncio.start_server(reset_connection, "127.0.0.1", 0) as server:
            endpoint = SimpleNamespace(name="node", host="127.0.0.1", port=server.sockets[0].getsockname()[1])
            with pytest.raises(ConnectionResetError, match="reset by peer"):
                await open_stream(endpoint, Credential(Role.ADMIN, bytes(32)))

    asyncio.run(connect())
    gc.collect()
    assert logged_messages == []
