"""Runs blocking requests on a bounded number of threads, lowest priority value first."""

import asyncio
import heapq
import itertools
import select
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.receiver.arbiter import KEEPALIVE_INTERVAL

AGING_PERIOD = 4  # Every this many requests, the one that has waited longest is served, so that none starves.
BLOCKED_CHECK_INTERVAL = 0.02

_QUEUED = encode_message(data.Queued())
_Value = TypeVar("_Value")


class RequestQueue:
    """A waiting request costs no thread and no buffer.

    Up to `spare_thread_count` requests whose peer reads slowly do not count against `thread_count`.
    """

    def __init__(self, name: str, thread_count: int, spare_thread_count: int = 0) -> None:
        self._executor = ThreadPoolExecutor(thread_count + spare_thread_count, name)
        self._idle_thread_count = thread_count
        self._spare_thread_count = spare_thread_count
        self._waiters: dict[int, asyncio.Future[None]] = {}  # By ticket, oldest first.
        self._heap: list[tuple[int, int]] = []  # (priority, ticket); may hold tickets that have left.
        self._tickets = itertools.count()
        self._grant_count = 0

    @property
    def waiter_count(self) -> int:
        return len(self._waiters)

    async def run_request(self, tcp_socket: socket.socket, priority: int, serve: Callable[[], _Value]) -> _Value:
        """Call `serve` on a thread, with `tcp_socket` in blocking mode."""
        if self._idle_thread_count:
            self._idle_thread_count -= 1
        else:
            await self._wait_for_thread(tcp_socket, priority)
        is_on_spare_thread = False
        try:
            tcp_socket.setblocking(True)
            serving = asyncio.get_running_loop().run_in_executor(self._executor, serve)
            while self._spare_thread_count and not is_on_spare_thread and not serving.done():
                await asyncio.wait([serving], timeout=BLOCKED_CHECK_INTERVAL)
                if not serving.done() and self._spare_thread_count and _is_send_buffer_full(tcp_socket):
                    self._spare_thread_count = self._spare_thread_count - 1
                    is_on_spare_thread = True
                    self._release_thread()
            return await serving
        finally:
            tcp_socket.setblocking(False)
            if is_on_spare_thread:
                self._spare_thread_count += 1
            else:
                self._release_thread()

    async def _wait_for_thread(self, tcp_socket: socket.socket, priority: int) -> None:
        loop = asyncio.get_running_loop()
        ticket = next(self._tickets)
        self._waiters[ticket] = grant = loop.create_future()
        heapq.heappush(self._heap, (priority, ticket))
        try:
            while not (await asyncio.wait([grant], timeout=KEEPALIVE_INTERVAL))[0]:
                await loop.sock_sendall(tcp_socket, _QUEUED)
        except BaseException:
            if self._waiters.pop(ticket, None) is None:
                self._release_thread()
            raise

    def _release_thread(self) -> None:
        if not self._waiters:
            self._idle_thread_count += 1
            self._heap.clear()
            return
        self._grant_count += 1
        ticket = next(iter(self._waiters)) if self._grant_count % AGING_PERIOD == 0 else -1
        while ticket not in self._waiters:
            ticket = heapq.heappop(self._heap)[1]
        self._waiters.pop(ticket).set_result(None)
        if len(self._heap) > 2 * len(self._waiters) + 1024:
            self._heap = sorted(entry for entry in self._heap if entry[1] in self._waiters)


def _is_send_buffer_full(tcp_socket: socket.socket) -> bool:
    poller = select.poll()
    poller.register(tcp_socket, select.POLLOUT)
    return not poller.poll(0)
