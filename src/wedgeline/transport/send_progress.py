"""What the kernel knows about the bytes that were written to a TCP socket."""

import socket
import struct
from typing import NamedTuple

# These fields of `struct tcp_info` in `linux/tcp.h`: `tcpi_snd_mss`, `tcpi_unacked`, `tcpi_rtt`, `tcpi_bytes_acked`,
# `tcpi_notsent_bytes`, `tcpi_min_rtt`, `tcpi_rwnd_limited` and `tcpi_snd_wnd`. Its times are in microseconds.
_TCP_INFO = struct.Struct("=16xI4xI40xI48xQ16xII24xQ44xI")


class SendProgress(NamedTuple):
    acknowledged_bytes: int  # The peer's kernel has acknowledged this many bytes since the connection was opened.
    has_queued_bytes: bool = False  # The socket holds bytes that are untransmitted or unacknowledged.
    has_window: bool = True  # The peer has room for a segment. Linux before 5.4 never reports that.
    queue_delay: float = 0.0  # Queues add this many seconds to a round trip.
    window_limited_seconds: float = 0.0  # The connection has waited this long in all for the peer's window.


def read_send_progress(tcp_socket: socket.socket) -> SendProgress:
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size).ljust(_TCP_INFO.size, b"\0")
    (
        segment_size,
        unacknowledged_count,
        round_trip,
        acknowledged_bytes,
        unsent_bytes,
        minimum_round_trip,
        limited_time,
        window,
    ) = _TCP_INFO.unpack(info)
    has_queued_bytes, delay = unacknowledged_count + unsent_bytes > 0, (round_trip - minimum_round_trip) / 1e6
    return SendProgress(acknowledged_bytes, has_queued_bytes, window >= segment_size, delay, limited_time / 1e6)
