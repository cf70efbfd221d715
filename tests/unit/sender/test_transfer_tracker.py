"""Whether a batch still waits for the sender, from the kernel's counters."""

import contextlib
import socket
import struct
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline.sender.transfer_tracker import TransferTracker
from wedgeline.transport.send_progress import SendProgress, read_send_progress


@pytest.fixture
def tracker():
    """On stream 0, batch 7 has the offsets 1010 to 1110, after a heartbeat. Batch 8 follows on stream 1."""
    tracker = TransferTracker()
    for stream_index in (0, 1):
        tracker.add_stream(stream_index, SendProgress(1000))
    for message in ((0, 10, None), (0, 100, 7), (1, 100, 8)):
        tracker.add_message(*message)
    return tracker


def list_verdicts(tracker, offsets, **fields):
    return [tracker.record_progress(SendProgress(offset, **fields)) for offset in offsets]


def test_batch_is_in_transit_while_the_peer_acknowledges_its_bytes(tracker):
    verdicts = list_verdicts(tracker, [1010, 1050, 1050, 1109, 1110], has_queued_bytes=True)
    assert verdicts == [False, True, False, True, False]


def test_batch_is_in_transit_while_the_peer_waits_for_its_bytes(tracker):
    assert list_verdicts(tracker, [1010, 1010, 1110]) == [True, True, False]


def test_batch_is_not_in_transit_to_a_peer_that_does_not_read(tracker):
    assert list_verdicts(tracker, [1050, 1050], has_window=False) == [False, False]


@pytest.mark.parametrize("is_answered", [False, True])
def test_later_batch_counts_once_the_earlier_one_is_answered_or_has_lost_its_stream(tracker, is_answered):
    assert tracker.oldest_stream_index == 0
    if is_answered:
        tracker.record_answer(0, 7)
    else:
        tracker.remove_stream(0)
    assert tracker.oldest_stream_index == 1
    assert list_verdicts(tracker, [1099, 1100]) == [True, False]
    tracker.record_answer(1, 8)
    assert tracker.oldest_stream_index is None


def test_kernel_reports_the_acknowledged_bytes_and_a_full_window():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as own_socket,
        server.accept()[0],
    ):
        initial_offset = read_send_progress(own_socket).acknowledged_bytes
        own_socket.sendall(bytes(1000))
        wait_until(lambda: read_send_progress(own_socket)[:3] == (initial_offset + 1000, False, True))

        def fill_window():
            with contextlib.suppress(BlockingIOError):
                while True:
                    own_socket.send(bytes(1 << 20), socket.MSG_DONTWAIT)
            return not read_send_progress(own_socket).has_window

        wait_until(fill_window)


def test_bytes_that_the_host_cannot_transmit_are_queued():
    """A socket without a route has an open window and no unacknowledged segment."""
    info = bytearray(256)
    struct.pack_into("=I", info, 144, 1000)  # This is `tcpi_notsent_bytes`.
    assert read_send_progress(mock.Mock(getsockopt=lambda *arguments: bytes(info[: arguments[2]]))).has_queued_bytes
