"""A loop over sockets and queued functions that releases the GIL only to wait.

Each release hands the GIL to a waiting thread, which costs up to 0.1 ms in a virtual machine. System calls that cannot
block are therefore made through `ctypes.PyDLL`, which keeps it. See journal/sender-copy-path.md.
"""

import ctypes
import os
import select
import socket
import weakref
from collections import deque
from collections.abc import Callable

RECEIVE_SIZE = 1 << 16

_libc = ctypes.PyDLL(None, use_errno=True)
_libc.eventfd_write.argtypes = (ctypes.c_int, ctypes.c_uint64)
_libc.recv.argtypes = _libc.send.argtypes = (ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_int)
_libc.recv.restype = _libc.send.restype = ctypes.c_ssize_t
_HEADER_FLAGS = int(socket.MSG_DONTWAIT | socket.MSG_MORE | socket.MSG_NOSIGNAL)


def send_header(tcp_socket: socket.socket, header: bytes) -> None:
    """Queue `header`, which the kernel transmits with the payload that must follow."""
    sent_size = max(_libc.send(tcp_socket.fileno(), header, len(header), _HEADER_FLAGS), 0)
    if sent_size < len(header):
        tcp_socket.sendall(header[sent_size:], socket.MSG_NOSIGNAL)


class Poller:
    """Any thread may call `call_soon`. One thread calls the other methods, and runs every function."""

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
            _libc.eventfd_write(self._wakeup_descriptor, 1)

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
        for descriptor in descriptors:
            size = _libc.recv(descriptor, self._buffer, RECEIVE_SIZE, socket.MSG_DONTWAIT)
            if size >= 0:
                self._readers[descriptor](ctypes.string_at(self._buffer, size))
            elif not isinstance(error := OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno())), BlockingIOError):
                self._readers[descriptor](error)
        for _ in range(len(self._calls)):
            self._calls.popleft()()

    @property
    def has_queued_calls(self) -> bool:
        return bool(self._calls)
