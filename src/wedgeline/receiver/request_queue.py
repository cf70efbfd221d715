"""Runs blocking requests on a bounded number of threads. A waiting request costs no thread and no buffer."""

import asyncio
import socket
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.receiver.elastic_executor import ElasticExecutor

KEEPALIVE_INTERVAL = 0.3

_QUEUED = encode_message(data.Queued())
_Value = TypeVar("_Value")


async def _wait_with_keepalives(tcp_socket: socket.socket, started: Future[None]) -> None:
    if not started.done():
        waiting = asyncio.wrap_future(started)
        while not (await asyncio.wait([waiting], timeout=KEEPALIVE_INTERVAL))[0]:
            await asyncio.get_running_loop().sock_sendall(tcp_socket, _QUEUED)


class RequestQueue:
    """First in, first out."""

    def __init__(self, name: str, thread_count: int) -> None:
        self._executor = ElasticExecutor(name)
        self._idle_thread_count = thread_count
        self._waiters: dict[Future[None], None] = {}  # The oldest waiter is first.

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    async def run_request(self, tcp_socket: socket.socket, serve: Callable[[], _Value]) -> _Value:
        """Call `serve` on a thread, with `tcp_socket` in blocking mode."""
        started: Future[None] = Future()
        self._waiters[started] = None
        self._start_waiter()
        try:
            await _wait_with_keepalives(tcp_socket, started)
            tcp_socket.setblocking(True)
            return await asyncio.wrap_future(self._executor.start_call(serve))
        finally:
            tcp_socket.setblocking(False)
            self._waiters.pop(started, None)
            self._idle_thread_count += started.done()
            self._start_waiter()

    def _start_waiter(self) -> None:
        if self._idle_thread_count and self._waiters:
            self._idle_thread_count -= 1
            del self._waiters[started := next(iter(self._waiters))]
            started.set_result(None)
