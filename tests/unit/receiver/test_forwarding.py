"""The streams on which a receiver forwards copies."""

import queue
import socket
import threading
from types import SimpleNamespace
from unittest import mock

from tests.support import wait_until
from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.receiver.forwarding import Forwarder


def test_unreachable_peer_is_dialed_only_for_a_copy():
    """A receiver has a stream to each peer, so those to a lost failure domain would otherwise be dialed for ever."""
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))  # It does not listen, so each connection is refused.
        peer = ReceiverInfo("lost-peer", *reserved_socket.getsockname(), "other")
        admission = SimpleNamespace(membership=Membership(1, [peer]), find_receiver=lambda _: peer)
        forwarder = Forwarder(SimpleNamespace(name="primary", credential=None, admission=admission))
        entry, failures = mock.Mock(), queue.SimpleQueue()
        entry.buffer.retain.return_value = entry.buffer
        for _ in range(20):
            forwarder.forward_entry(peer.name, entry, lambda _, failure: failures.put(failure))
        for _ in range(20):
            assert "primary could not forward to lost-peer" in str(failures.get(timeout=60).to_error())
        wait_until(lambda: not any(peer.name in thread.name for thread in threading.enumerate()))
    assert failures.empty()
    # Several threads release the buffer, and `call_count` is not thread-safe.
    assert len(entry.buffer.release.call_args_list) == len(entry.buffer.retain.call_args_list)
