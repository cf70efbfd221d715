"""One authenticated client connection to the coordinator."""

import asyncio
import logging
from collections.abc import Callable
from typing import cast

from wedgeline.config import Role
from wedgeline.errors import ProtocolError
from wedgeline.protocol.codec import MessageParser
from wedgeline.protocol.control import Call, call_decoder
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE

logger = logging.getLogger(__name__)

PAUSE_SIZE = 4 << 20  # With this many unsent bytes, no further request is read.
MAX_UNSENT_SIZE = 4 * MAX_CONTROL_MESSAGE_SIZE  # With this many, the connection is closed.
CALLS_PER_TURN = 64  # After this many calls, other connections have their turn.


class ClientConnection(asyncio.Protocol):
    def __init__(self, role: Role, receive_call: Callable[[Call], None], is_turn_over: Callable[[], bool]) -> None:
        self.role = role
        self.receive_call = receive_call  # A relay replaces it.
        self._is_turn_over = is_turn_over
        self._transport: asyncio.Transport | None = None
        self._parser = MessageParser(call_decoder)
        self._is_writing_paused = False
        self._is_turn_scheduled = False
        self.closed = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(PAUSE_SIZE)

    def connection_lost(self, _: Exception | None) -> None:
        self._transport = None
        self.closed.set()

    def eof_received(self) -> None:
        self.abort()

    def data_received(self, data: bytes) -> None:
        self._parser.feed_bytes(data)
        if not self._is_turn_scheduled:
            self._process_calls()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._schedule_turn()

    def send_answer(self, data: bytes) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(data)
            if self._transport.get_write_buffer_size() > MAX_UNSENT_SIZE:
                self.abort()

    def close(self) -> None:
        """Read nothing more, and close after the answers so far have been sent."""
        if self._transport:
            self._transport.close()

    def abort(self) -> None:
        if self._transport:
            self._transport.abort()

    def _schedule_turn(self) -> None:
        if not self._is_turn_scheduled:
            self._is_turn_scheduled = True
            asyncio.get_running_loop().call_soon(self._process_calls)

    def _process_calls(self) -> None:
        self._is_turn_scheduled = False
        for _ in range(CALLS_PER_TURN):
            if self._transport is None or self._transport.is_closing():
                return
            if self._is_writing_paused:
                self._transport.pause_reading()
                return
            try:
                if self._is_turn_over() and not self._parser.missing_size:
                    break
                call = next(self._parser, None)
            except ProtocolError as error:
                logger.warning("closing a connection that sent invalid bytes", extra={"error": str(error)})
                self.abort()
                return
            if call is None:
                self._transport.resume_reading()
                return
            self.receive_call(call)
        if self._transport:
            self._transport.pause_reading()
            self._schedule_turn()
