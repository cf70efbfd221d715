"""Bounds the bytes of frames that are on their way to readers, so that they form no queue on the receiver's link.

A full outbound queue also delays and drops the TCP acknowledgments of incoming frames. Ingest then falls by a fifth at
once, before any sender can report it. See journal/congestion-control.md.
"""

import contextlib
import fcntl
import socket
import sys
import termios
import threading
import time
from collections import deque

POLL_INTERVAL = 0.002  # Also the time in which an admitted reply reaches its socket.
MAX_REPLY_SECONDS = 0.1  # An older reply is limited by its reader's link, and no longer counts.
MAX_WAIT_SECONDS = 0.25  # Well below the silence after which a reader turns to another receiver.
_SIOCOUTQNSD = 0x894B


def count_bytes_in_transit(tcp_socket: socket.socket) -> int:
    """Return the unacknowledged bytes, or 0 if none of them has been sent, as when the peer has stopped reading."""
    with contextlib.suppress(OSError, ValueError):  # The socket is closed.
        unacknowledged_bytes, unsent_bytes = (
            int.from_bytes(fcntl.ioctl(tcp_socket, request, bytes(4)), sys.byteorder)
            for request in (termios.TIOCOUTQ, _SIOCOUTQNSD)
        )
        return unacknowledged_bytes if unacknowledged_bytes > unsent_bytes else 0
    return 0


class ReplyWindow:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()  # Held while waiting, so that one thread polls the sockets.
        self._replies: deque[tuple[float, socket.socket, int]] = deque()  # With start time and size, oldest first.

    def admit_reply(self, tcp_socket: socket.socket, size: int, window_bytes: float | None) -> None:
        """Wait until earlier replies have at most `window_bytes` in transit. None means no limit."""
        if window_bytes is None:
            return
        deadline = time.monotonic() + MAX_WAIT_SECONDS
        with self._lock:
            while self._count_bytes(now := time.monotonic()) > window_bytes and now < deadline:
                time.sleep(POLL_INTERVAL)
            self._replies.append((now, tcp_socket, size))

    def _count_bytes(self, now: float) -> int:
        total = 0
        for _ in range(len(self._replies)):
            start_time, tcp_socket, size = reply = self._replies.popleft()
            if now - start_time > MAX_REPLY_SECONDS:
                continue
            if (
                byte_count := size
                if now - start_time < POLL_INTERVAL
                else min(count_bytes_in_transit(tcp_socket), size)
            ):
                total += byte_count
                self._replies.append(reply)
        return total
