"""The gateway's own PULL socket, against libzmq and against a scripted peer."""

import contextlib
import random
import socket
import struct
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import zmq
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support import wait_until
from tests.support.gateway import drop_incoming_packets
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.gateway import source, zmtp
from wedgeline.sender.pool import MIN_POOLED_SIZE, FramePool
from wedgeline.transport.shared_memory import locate_payload

PUSH_HANDSHAKE = zmtp.GREETING + zmtp.READY.replace(b"PULL", b"PUSH")


@contextlib.contextmanager
def start_source(endpoint):
    messages, losses = [], []
    reader = source.Source(endpoint, FramePool(), messages.extend, lambda *loss: losses.append(loss), lambda: None)
    reader.start()
    try:
        yield reader, messages, losses
    finally:
        reader.close()
        reader.join()


@contextlib.contextmanager
def bind_libzmq(socket_type=zmq.PUSH, **options):
    with zmq.Context() as context, context.socket(socket_type) as peer:
        for name, value in {"linger": 0, "sndtimeo": 60_000, **options}.items():
            setattr(peer, name, value)
        peer.bind("tcp://127.0.0.1:*")
        with start_source(peer.last_endpoint.decode()) as state:
            yield peer, *state


@contextlib.contextmanager
def bind_scripted_peer():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        with start_source(f"tcp://127.0.0.1:{server.getsockname()[1]}") as state:
            yield server, *state


def accept_source(server):
    connection, _ = server.accept()
    connection.sendall(PUSH_HANDSHAKE)
    assert connection.recv(len(PUSH_HANDSHAKE), socket.MSG_WAITALL) == zmtp.GREETING + zmtp.READY
    return connection


def encode_long_frame(body):
    return b"\x02" + len(body).to_bytes(8) + body


def list_events(caplog, event):
    return [record for record in caplog.records if getattr(record, "event", None) == event]


def test_link_outage_is_logged_and_costs_no_queued_message(caplog):
    expected_messages = [bytes([index]) * 100_000 for index in range(100)]
    with bind_libzmq() as (peer, reader, messages, losses):
        wait_until(lambda: reader.is_connected)
        reader._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 1)  # The outage outlasts any probe count.
        with drop_incoming_packets(reader._socket):
            for message in expected_messages:
                peer.send(message)
            wait_until(lambda: reader.check_link() or reader.is_link_down)
        wait_until(lambda: len(messages) == 100)
        reader.check_link()
        assert not reader.is_link_down
    assert messages == expected_messages and not losses
    assert len(list_events(caplog, "link_down")) == 1 and not list_events(caplog, "disconnected")


def test_source_reconnects_to_a_detector_that_restarted_during_an_outage(caplog):
    with bind_scripted_peer() as (server, reader, messages, _):
        connection = accept_source(server)
        wait_until(lambda: reader.is_connected)
        with drop_incoming_packets(reader._socket):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.close()
        with accept_source(server) as connection:
            connection.sendall(b"\x00\x05image")
            assert wait_until(lambda: messages) == [b"image"]
    assert "reset" in list_events(caplog, "disconnected")[0].error


def test_handshake_has_no_timeout_after_the_greeting():
    with bind_scripted_peer() as (server, reader, _, _), server.accept()[0] as connection:
        connection.sendall(zmtp.GREETING)
        connection.recv(len(PUSH_HANDSHAKE), socket.MSG_WAITALL)
        assert reader._socket.gettimeout() is None


def test_refused_connection_is_logged_with_its_cause_once_for_each_outage(caplog):
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        with start_source(endpoint := f"tcp://127.0.0.1:{server.getsockname()[1]}") as (reader, _, _):
            wait_until(lambda: list_events(caplog, "connect_failed"))
            server.listen()
            with accept_source(server):
                wait_until(lambda: reader.is_connected)
                (record,) = list_events(caplog, "connect_failed")
                server.shutdown(socket.SHUT_RDWR)
            wait_until(lambda: len(list_events(caplog, "connect_failed")) == 2)
    assert record.endpoint == endpoint and "Connection refused" in record.error


def test_messages_before_an_invalid_frame_are_kept():
    with bind_scripted_peer() as (server, _, messages, _), accept_source(server) as connection:
        connection.sendall(b"\x00\x05image\x08\x00")
        assert wait_until(lambda: messages) == [b"image"]


def test_messages_of_every_size_class_and_multipart_messages_arrive_unchanged():
    generator = random.Random(0)
    sizes = [0, 1, 7, 255, 256, 20_000, MIN_POOLED_SIZE - 1, MIN_POOLED_SIZE, source.READ_SIZE - 9, 3_000_000]
    expected_messages = [generator.randbytes(size) for size in generator.choices(sizes, k=120)]
    with bind_libzmq(heartbeat_ivl=1, heartbeat_timeout=60_000) as (peer, _, messages, losses):
        for index in range(0, 120, 4):
            peer.send(expected_messages[index])
            peer.send_multipart(expected_messages[index + 1 : index + 4])
        wait_until(lambda: len(messages) == 120)
    assert list(map(bytes, messages)) == expected_messages and not losses
    assert all(locate_payload(message) for message in messages if len(message) >= MIN_POOLED_SIZE)


def test_libzmq_accepts_the_replies_to_its_heartbeats():
    with bind_libzmq(heartbeat_ivl=5, heartbeat_timeout=60_000, heartbeat_ttl=100) as (peer, reader, messages, _):
        with peer.get_monitor_socket(zmq.EVENT_DISCONNECTED) as monitor:
            wait_until(lambda: reader.read_count > 50)
            assert not monitor.poll(0)
            peer.disable_monitor()
        peer.send(b"image")
        assert wait_until(lambda: messages) == [b"image"]


def test_probe_of_a_peer_that_announces_zmtp_3_0_is_not_confirmed_at_once():
    with bind_scripted_peer() as (server, reader, *_), server.accept()[0] as connection:
        connection.sendall(PUSH_HANDSHAKE.replace(b"\x03\x01NULL", b"\x03\x00NULL"))
        wait_until(lambda: reader.is_connected)
        reader.probe_queue(1)
        assert (reader._supports_ping, reader.confirmed_probe_number) == (False, 0)


class PeerWithoutPing:
    """A connected source that has no thread, on a virtual clock."""

    def __init__(self, monkeypatch):
        self.now, self.source = 1000.0, source.Source("tcp://127.0.0.1:1", FramePool(), None, None, None)
        monkeypatch.setattr(source, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.source.is_connected, self.source._socket = True, Mock()
        self._answer_time = self.now

    def probe_queue(self, seconds, is_link_up=True, has_backlog=False):
        """Return whether the probe is confirmed after `seconds`."""
        for _ in range(2 * seconds):
            self.now += 0.5
            self.source.read_count += has_backlog
            self._answer_time = self.now if is_link_up else self._answer_time
            idle_ms = round(1000 * (self.now - self._answer_time))
            self.source._socket.getsockopt.return_value = struct.pack("52xII", idle_ms, idle_ms)
            self.source.check_link()
            self.source.probe_queue(1)
        return self.source.confirmed_probe_number == 1


def test_probe_of_a_peer_without_ping_outlasts_an_outage_and_its_retransmission(monkeypatch):
    peer = PeerWithoutPing(monkeypatch)
    assert not peer.probe_queue(20, is_link_up=False)
    assert not peer.probe_queue(20)
    assert peer.probe_queue(5)
    peer.source._socket.send.assert_not_called()


def test_probe_of_a_peer_without_ping_ends_between_frequent_series(monkeypatch):
    peer, confirmations = PeerWithoutPing(monkeypatch), []
    for _ in range(3):
        peer.source.read_count += 1
        confirmations.append(peer.probe_queue(2))
    assert confirmations == [False, False, True]


def test_probe_of_a_peer_without_ping_lasts_while_its_messages_arrive(monkeypatch):
    peer = PeerWithoutPing(monkeypatch)
    assert not peer.probe_queue(30, has_backlog=True)
    peer.source.is_idle = False
    assert not peer.probe_queue(10)
    peer.source.is_idle = True
    assert peer.probe_queue(5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ZMTP 3.0 has no PING, so a silent peer is trusted")
def test_queue_of_a_peer_without_ping_is_not_taken_for_empty(monkeypatch):
    """A proxy that holds the series answers the keepalive probes too."""
    assert not PeerWithoutPing(monkeypatch).probe_queue(10)


def test_ping_is_answered_with_its_context():
    with bind_scripted_peer() as (server, *_), accept_source(server) as connection:
        connection.sendall(b"\x04\x06\x05OTHER" + b"\x04\x0a\x04PING\x00\x05abc")
        assert connection.recv(10, socket.MSG_WAITALL) == b"\x04\x08\x04PONGabc"


@pytest.mark.parametrize(("socket_type", "options"), [(zmq.PUB, {}), (zmq.PUSH, {"plain_server": True})])
def test_other_kinds_of_socket_are_reported(caplog, socket_type, options):
    with bind_libzmq(socket_type, **options):
        wait_until(lambda: "did not answer as a ZeroMQ PUSH socket" in caplog.text)


@pytest.mark.parametrize("size", [1000, MIN_POOLED_SIZE])
def test_truncated_message_is_reported_and_the_source_reconnects(size):
    with bind_scripted_peer() as (server, _, messages, losses):
        with accept_source(server) as connection:
            connection.sendall(b"\x00\x05first" + encode_long_frame(bytes(size))[:-1])
        with accept_source(server) as connection:
            connection.sendall(b"\x00\x06second")
            wait_until(lambda: len(messages) == 2)
    assert messages == [b"first", b"second"] and len(losses) == 1


def test_oversized_message_costs_no_other(monkeypatch):
    monkeypatch.setattr(source, "MAX_MESSAGE_SIZE", 2_000_000)
    with bind_libzmq() as (peer, _, messages, losses):
        for message in (bytes(3_000_000), b"next"):
            peer.send(message)
        assert wait_until(lambda: messages) == [b"next"]
    assert [size for size, _ in losses] == [3_000_000]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.binary(max_size=20), st.booleans())), st.integers(1, 30))
def test_frames_may_be_split_at_any_byte(frames, read_size):
    data = b"".join(encode_long_frame(body) if is_long else bytes([0, len(body)]) + body for body, is_long in frames)
    messages, offset = [], 0
    for end in range(0, len(data) + read_size, read_size):
        parsed = zmtp.parse_frames(data, offset, min(end, len(data)), 100)
        messages += parsed.messages
        offset = parsed.offset
    assert messages == [body for body, _ in frames]


@pytest.mark.parametrize("data", [b"\x08\x00", b"\x05\x00", b"\x06" + b"\x7f" * 8])
def test_invalid_frame_is_a_protocol_error(data):
    with pytest.raises(ProtocolError, match="is invalid"):
        zmtp.parse_frames(data, 0, len(data), 100)


def test_endpoints_are_parsed():
    endpoints = ["tcp://detector.example:31001", "tcp://[::1]:9", "ipc://@name", "ipc:///run/a@b"]
    assert list(map(source.parse_endpoint, endpoints)) == [
        ("detector.example", 31001),
        ("::1", 9),
        "\0name",
        "/run/a@b",
    ]
    for endpoint in ("tcp://*:31001", "tcp://host", "tcp://host:70000", "tcp://a..b:1", "inproc://name", "ipc://"):
        with pytest.raises(InvalidRequestError, match="use tcp://HOST:PORT"):
            source.parse_endpoint(endpoint)


@pytest.mark.parametrize(("partial_message", "is_silent"), [(b"", False), (b"\x00\x06sec", True)])
def test_drain_that_cuts_off_a_message_leaves_the_source_silent(partial_message, is_silent):
    with bind_scripted_peer() as (server, reader, messages, _), accept_source(server) as connection:
        connection.sendall(b"\x00\x05first" + partial_message)
        wait_until(lambda: messages and reader.read_count and reader.is_idle != is_silent)
        source.drain_sources([reader])
        assert reader.is_silent == is_silent
