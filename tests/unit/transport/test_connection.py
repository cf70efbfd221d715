import signal
import socket
import threading

import pytest

from wedgeline.transport.connection import Connection, configure_socket


def test_socket_keeps_the_congestion_control_of_the_host():
    with socket.socket() as tcp_socket:
        expected = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        configure_socket(tcp_socket)
        assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16) == expected


@pytest.mark.parametrize("size", [100, 5 << 20])
@pytest.mark.parametrize("sent_size", [0, 10])
def test_frequent_signals_do_not_postpone_the_receive_timeout(size, sent_size):
    """A program with an interval timer must still turn to the other copy when a receiver hangs."""
    has_ended, inbound, outbound = threading.Event(), *socket.socketpair()

    def send_signals():
        for _ in range(500):
            if has_ended.wait(0.02):
                return
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        outbound.close()  # The receive then fails with another error than the expected one.

    connection, previous_handler = Connection(inbound), signal.signal(signal.SIGUSR1, lambda *_: None)
    connection.set_timeouts(0.5, 0.5)
    outbound.sendall(bytes(sent_size))
    (thread := threading.Thread(target=send_signals)).start()
    with inbound, outbound:
        try:
            with pytest.raises(BlockingIOError):
                connection.receive_bytes(size)
        finally:
            has_ended.set()
            thread.join()
            signal.signal(signal.SIGUSR1, previous_handler)
