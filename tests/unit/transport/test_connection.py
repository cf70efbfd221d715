import socket

from wedgeline.transport.connection import DEAD_LINK_TIMEOUT, configure_socket


class RestrictedSocket(socket.socket):
    """A socket on a host whose `tcp_allowed_congestion_control` omits the requested algorithm."""

    def setsockopt(self, level, option, value):
        if (level, option) == (socket.IPPROTO_TCP, socket.TCP_CONGESTION):
            raise PermissionError
        super().setsockopt(level, option, value)


def test_socket_is_configured_on_a_host_that_restricts_congestion_control():
    with RestrictedSocket() as tcp_socket:
        configure_socket(tcp_socket)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == DEAD_LINK_TIMEOUT * 1000
