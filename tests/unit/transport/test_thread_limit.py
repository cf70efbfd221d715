"""A process that cannot start a thread for a while loses only that time."""

import queue
import socket
import threading
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.receiver.forwarding import Forwarder
from wedgeline.rpc import data_channel
from wedgeline.transport import resolver
from wedgeline.transport.connection import Connection

PEER = ReceiverInfo("peer", "", 1, "other")


@pytest.fixture
def refused_names(monkeypatch):
    """No thread starts whose name is in this set."""
    names, start = set(), threading.Thread.start

    def start_unless_refused(thread):
        if thread.name in names:
            raise RuntimeError("can't start new thread")
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", start_unless_refused)
    return names


def test_stream_reports_a_disconnect_and_connects_again(refused_names, monkeypatch):
    pairs, reasons = [], queue.SimpleQueue()

    def open_connection(*_):
        pairs.append(socket.socketpair())
        return Connection(pairs[-1][0])

    monkeypatch.setattr(data_channel, "open_data_connection", open_connection)
    refused_names.add("wedgeline-to-peer")
    stream = data_channel.WriteStream(PEER, None, "registry", False, list, reasons.put)
    try:
        assert "can't start new thread" in reasons.get(timeout=60)
        assert pairs[0][0].fileno() == -1
        refused_names.clear()
        wait_until(lambda: any(thread.name == "wedgeline-to-peer" for thread in threading.enumerate()))
    finally:
        stream.close()
        wait_until(lambda: not any(thread.name.endswith("-peer") for thread in threading.enumerate()))
        for _, peer_socket in pairs:
            peer_socket.close()


def test_copy_that_gets_no_stream_fails_and_holds_no_buffer(refused_names):
    admission = SimpleNamespace(membership=Membership(1, [PEER]), find_receiver=lambda _: PEER)
    forwarder, entry, failures = (
        Forwarder(SimpleNamespace(name="a", credential=None, admission=admission)),
        mock.Mock(),
        [],
    )
    refused_names.add("wedgeline-from-peer")
    forwarder.forward_entry(PEER.name, entry, lambda _, failure: failures.append(str(failure.to_error())))
    assert failures == ["a could not forward to peer: can't start new thread"]
    entry.buffer.retain.assert_not_called()


def test_lookup_without_a_thread_gives_the_last_answer_or_a_connection_error(refused_names):
    with mock.patch.dict(resolver._lookups, clear=True):
        refused_names.add("wedgeline-resolver")
        with pytest.raises(OSError, match="cannot look up host localhost: can't start new thread"):
            resolver.resolve_host("localhost")
        refused_names.clear()
        addresses = resolver.resolve_host("localhost")
        refused_names.add("wedgeline-resolver")
        assert resolver.resolve_host("localhost") == addresses
