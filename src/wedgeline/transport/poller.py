"""A loop over sockets and queued functions that releases the GIL only to wait.

Its other system calls keep the GIL, for the reason that `connection.py` gives.
"""

import ctypes
import os
import select
import socket
import weakref
from collections import deque
from collections.abc import Callable

from wedgeline.transport.connection import libc_with_gil

RECEIVE_SIZE = 1 << 16


class Poller:
    """Any thread may call `call_soon` and `raise_soon`. One thread calls the other methods, and runs every function."""

    def __init__(self) -> None:
        self._calls: deque[Callable[[], None]] = deque()
        self._readers: dict[int, Callable[[bytes | OSError], None]] = {}
        self._buffer = ctypes.create_string_buffer(RECEIVE_SIZE)
        self._is_waiting = False
        self._epoll = select.epoll()
        self._wakeup_descriptor = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        weakref.finalize(self, os.close, self._wakeup_descriptor).atexit = False
        self._epoll.register(self._wakeup_descriptor, select.EPOLLIN | select.EPOLLET)

    def call_soon(self, function: Callable[[], None]) -> None:
        self._calls.append(function)
        if self._is_waiting:
            self._is_waiting = False
            libc_with_gil.eventfd_write(self._wakeup_descriptor, 1)

    def raise_soon(self, error: Exception) -> None:
        def raise_error() -> None:
            raise error

        self.call_soon(raise_error)

    def add_reader(self, tcp_socket: socket.socket, on_read: Callable[[bytes | OSError], None]) -> None:
        """The socket must stay open until `remove_reader`."""
        self._epoll.register(tcp_socket, select.EPOLLIN)
        self._readers[tcp_socket.fileno()] = on_read

    def remove_reader(self, tcp_socket: socket.socket) -> None:
        self._epoll.unregister(tcp_socket)
        del self._readers[tcp_socket.fileno()]

    def wait_for_work(self, timeout: float) -> list[int]:
        """Return the readable descriptors, once there is one, a function is queued or `timeout` has passed."""
        self._is_waiting = True
        ready = self._epoll.poll(0 if self._calls else timeout)
        self._is_waiting = False
        return [descriptor for descriptor, _ in ready if descriptor != self._wakeup_descriptor]

    def run_work(self, descriptors: list[int]) -> None:
        for descriptor in filter(self._readers.__contains__, descriptors):  # One reader may remove another.
            size = libc_with_gil.recv(descriptor, self._buffer, RECEIVE_SIZE, socket.MSG_DONTWAIT)
            if size >= 0:
                self._readers[descriptor](ctypes.string_at(self._buffer, size))
            elif not isinstance(error := OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno())), BlockingIOError):
                self._readers[descriptor](error)
        for _ in range(len(self._calls)):
            self._calls.popleft()()

    @property
    def has_queued_calls(self) -> bool:
        return bool(self._calls)
