"""The authenticated client connections of the coordinator, which take turns."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import cast

from wedgeline.config import Role
from wedgeline.errors import ProtocolError
from wedgeline.protocol.codec import MessageParser
from wedgeline.protocol.control import Call, call_decoder
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE

logger = logging.getLogger(__name__)

PAUSE_SIZE = 4 << 20  # With this many unsent bytes, no further request is read.
MAX_UNSENT_SIZE = 4 * MAX_CONTROL_MESSAGE_SIZE  # With this many unsent bytes, the connection is closed.
MAX_TOTAL_UNSENT_SIZE = 1 << 30  # With this many on all connections together, those with the most are closed.
MAX_WAITING_SIZE = 64 << 10  # With this many bytes that wait for their turn, no further one is read.
CALLS_PER_TURN = 64  # After this many calls, or TURN_SECONDS, other connections have their turn.
TURN_SECONDS = 0.02  # Further calls wait for the next turn of the loop, so that a burst of them delays no heartbeat.


class TurnQueue:
    """Serves connections first in, first out. One that waits costs nothing until its turn.

    Workers have a queue of their own, so that too many of them make no receiver or sender seem silent. The two queues
    get equal time, so that the cheap calls of workers do not each wait for a costly one of a receiver.
    """

    def __init__(self, accepts_calls: Callable[[], bool] = lambda: True) -> None:
        """No turn starts while `accepts_calls` returns False. Call `resume_turns` when that may have changed."""
        self._accepts_calls = accepts_calls
        # The queues are indexed by `is_worker`. Each callback is paired with the time at which it was added.
        self._queues: tuple[deque[tuple[float, Callable[[], None]]], ...] = (deque(), deque())
        self._loop = asyncio.get_running_loop()
        self._is_scheduled = False
        self._worker_credit = 0.0  # While both queues were waiting, the other one has had this many seconds more.

    def add_callback(self, callback: Callable[[], None], is_worker: bool) -> None:
        self._queues[is_worker].append((time.monotonic(), callback))
        self.resume_turns()

    def resume_turns(self) -> None:
        if not self._is_scheduled and any(self._queues) and self._accepts_calls():
            self._is_scheduled = True
            self._loop.call_soon(self._run_callbacks)

    def measure_delays(self) -> list[float]:
        """Return how long the oldest connection has waited for its turn: among other clients, and among workers."""
        now = time.monotonic()
        return [now - queue[0][0] if queue else 0.0 for queue in self._queues]

    def _run_callbacks(self) -> None:
        now = time.monotonic()
        deadline, (other_queue, worker_queue) = now + TURN_SECONDS, self._queues
        try:
            while any(self._queues) and now < deadline and self._accepts_calls():
                is_worker = bool(worker_queue) and (not other_queue or self._worker_credit > 0)
                self._queues[is_worker].popleft()[1]()
                start_time, now = now, time.monotonic()
                if other_queue and worker_queue:
                    self._worker_credit += start_time - now if is_worker else now - start_time
        finally:
            self._is_scheduled = False
            self.resume_turns()


class ClientConnection(asyncio.Protocol):
    def __init__(self, role: Role, receive_calls: Callable[[Iterable[Call]], None], turns: TurnQueue) -> None:
        self.role = role
        self.receive_calls = receive_calls  # A relay replaces it.
        self._turns = turns
        self._transport: asyncio.Transport | None = None
        self._parser = MessageParser(call_decoder)
        self._calls: deque[Call] = deque()  # These calls are decoded, and wait for their turn.
        self._is_writing_paused = False
        self._is_reading_paused = False
        self._is_turn_scheduled = False
        self._is_turn_over = False  # The last turn has ended at one of its limits.
        self._has_further_call = False  # `_parser` may hold a whole call that did not fit into `_calls`.
        self._is_new = True
        self.is_worker = False
        self.closed = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(PAUSE_SIZE)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self.closed.set()

    def eof_received(self) -> None:
        self._process_calls(math.inf)  # A client may close right after a call whose answer it does not need.
        self.abort()

    def data_received(self, data: bytes) -> None:
        self._parser.feed_bytes(data)
        if self._is_new:  # A client that gets no answer to its first `Ping` connects again, which costs far more.
            self._is_new = False
            self._process_calls()
            return
        if self._is_turn_scheduled and self._parser.buffered_size > MAX_WAITING_SIZE:
            self._set_reading_paused(True)
        self._schedule_turn()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._schedule_turn()

    def send_answer(self, data: bytes) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(data)
            if self.unsent_size > MAX_UNSENT_SIZE:
                self.abort()

    @property
    def unsent_size(self) -> int:
        return self._transport.get_write_buffer_size() if self._transport else 0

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
            self._turns.add_callback(self._process_calls, self.is_worker)

    def _process_calls(self, time_limit: float = TURN_SECONDS) -> None:
        self._is_turn_scheduled = False
        if self._transport is None or self._transport.is_closing():
            return
        if self._is_writing_paused:
            self._set_reading_paused(True)
            return
        self._is_turn_over = False
        self.receive_calls(self._iter_calls(time.monotonic() + time_limit))
        if self._is_turn_over and (self._calls or self._parser.buffered_size):
            # A call that stays unread in the socket is not in `measure_delays`, so its client would seem to be silent.
            self._set_reading_paused(self._has_further_call or self._parser.buffered_size > MAX_WAITING_SIZE)
            self._schedule_turn()
        elif self._is_reading_paused:
            self._set_reading_paused(False)

    def _iter_calls(self, deadline: float) -> Iterator[Call]:
        """Yield the calls of one turn. `deadline` is compared after each call, so it covers the time to handle it."""
        error = self._decode_calls()
        while self._calls:
            yield self._calls.popleft()
            if time.monotonic() >= deadline and not error:
                break
        self._is_turn_over = self._has_further_call or bool(self._calls)
        if error:
            logger.warning("closing a connection that sent invalid bytes", extra={"error": str(error)})
            self.abort()

    def _decode_calls(self) -> ProtocolError | None:
        """Decode the calls of one turn, and omit those that their client has abandoned since. Return any error."""
        self._has_further_call = False
        try:
            for call in self._parser:
                if call.abandoned_call_id:
                    self._calls = deque(each for each in self._calls if each.call_id != call.abandoned_call_id)
                self._calls.append(call)
                if not self._parser.buffered_size:
                    break
                if len(self._calls) >= CALLS_PER_TURN:
                    self._has_further_call = True
                    break
        except ProtocolError as error:
            return error
        return None

    def _set_reading_paused(self, is_paused: bool) -> None:
        self._is_reading_paused = is_paused
        if self._transport and not self._transport.is_closing():
            (self._transport.pause_reading if is_paused else self._transport.resume_reading)()


def abort_slow_readers(connections: Collection[ClientConnection]) -> None:
    """Keep the unsent bytes within `MAX_TOTAL_UNSENT_SIZE`. A client repeats its calls on a new connection."""
    excess_size = sum(connection.unsent_size for connection in connections) - MAX_TOTAL_UNSENT_SIZE
    for connection in sorted(connections, key=lambda each: -each.unsent_size) if excess_size > 0 else ():
        if excess_size <= 0:
            return
        excess_size -= connection.unsent_size
        connection.abort()
