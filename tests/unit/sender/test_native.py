"""The native threads of a sender, against what Python would compute and send."""

import math
import random
import signal
import socket
import subprocess
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import pause_process, wait_until
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.sender.native.frame_list import FrameList
from wedgeline.sender.native.stream_writer import (
    LOAD_PLACEHOLDER,
    MIN_SPLICE_SIZE,
    TABLE_PLACEHOLDER_BYTE,
    SharedLoad,
    StreamWriter,
)
from wedgeline.sender.pool import MIN_POOLED_SIZE, FramePool
from wedgeline.transport.connection import Connection

SERIES = Series(2**40 - 1, 2**48 - 1)  # Its bytes resemble the placeholder of a table.
LOAD = data.SenderLoad(0.25, math.inf, 0.1)
TIMEOUT = 60


def create_table(numbers, payloads):
    return pack_rows(zip(numbers, map(len, payloads), map(compute_checksum, payloads), strict=True))


class Stream:
    def __init__(self, executor, own_socket, peer_socket):
        self.writer, self.load, self.peer = StreamWriter(), SharedLoad(), Connection(peer_socket)
        self.connection = Connection(own_socket)
        self.load.set_load(LOAD)
        self.peer.set_timeouts(TIMEOUT, TIMEOUT)
        self.result = executor.submit(self.writer.send_on, self.connection)

    def send_batch(self, payloads, expected_load=LOAD):
        """Return the bytes that the peer should receive."""
        numbers = list(range(2**32 - len(payloads), 2**32))
        frames = FrameList(numbers, payloads, None)
        message = data.WriteBatch(2**64 - 1, SERIES, TABLE_PLACEHOLDER_BYTE * frames.table_size, "b", LOAD_PLACEHOLDER)
        self.writer.add_message(message, self.load, frames)
        expected = data.WriteBatch(2**64 - 1, SERIES, create_table(numbers, payloads), "b", expected_load)
        return b"".join([encode_message(expected), *payloads])

    def receive_bytes(self, expected):
        assert self.peer.receive_bytes(len(expected)) == expected


@pytest.fixture
def stream():
    with (
        ThreadPoolExecutor(1) as executor,
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as own_socket,
        server.accept()[0] as peer_socket,
    ):
        yield (stream := Stream(executor, own_socket, peer_socket))
        stream.connection.shutdown()


def test_writer_sends_what_python_would_encode(stream):
    generator, pool = random.Random(0), FramePool()
    pooled = [pool.copy_payload(memoryview(generator.randbytes(MIN_POOLED_SIZE + size))) for size in (0, 5_000_001)]
    batches = [
        [b"x"],
        [generator.randbytes(size) for size in range(1, 2100)],  # More than one `sendmsg` takes.
        [pooled[0], pooled[1][3:]],
        [pooled[0], b"unpooled", memoryview(bytearray(generator.randbytes(9_000_000)))[1:]],
    ]
    expected = b"".join(map(stream.send_batch, batches))
    stream.writer.add_message(data.Heartbeat(SERIES.origin, LOAD_PLACEHOLDER), stream.load, None)
    stream.writer.close()
    stream.receive_bytes(expected + encode_message(data.Heartbeat(SERIES.origin, LOAD)))
    assert stream.result.result(TIMEOUT) is None


def test_writer_completes_a_send_that_a_pause_of_its_process_cut_short(stream):
    payloads = [random.Random(index).randbytes(100_003) for index in range(300)]
    expected = encode_message(data.WriteBatch(0, SERIES, create_table(range(300), payloads), None, LOAD_PLACEHOLDER))
    program = """
import random, socket, sys
from tests.unit.sender.test_native import *

frames = FrameList(list(range(300)), [random.Random(i).randbytes(100_003) for i in range(300)], None)
writer = StreamWriter()
message = data.WriteBatch(0, SERIES, TABLE_PLACEHOLDER_BYTE * frames.table_size, None, LOAD_PLACEHOLDER)
writer.add_message(message, SharedLoad(), frames)
writer.close()
writer.send_on(Connection(socket.socket(fileno=0)))
"""
    with subprocess.Popen([sys.executable, "-c", program], stdin=stream.connection.socket) as process:
        stream.receive_bytes(expected + b"".join(payloads[:10]))
        pause_process(process.pid)
        process.send_signal(signal.SIGCONT)
        stream.receive_bytes(b"".join(payloads[10:]))
    assert process.returncode == 0


def test_message_that_has_waited_gets_the_latest_load(stream):
    blocking_message, latest_load = stream.send_batch([bytes(64 << 20)]), data.SenderLoad(3.0, 0.5, 0.9)
    waiting_message = stream.send_batch([b"frame"], latest_load)
    stream.receive_bytes(blocking_message[:1000])
    stream.load.set_load(latest_load)
    stream.receive_bytes(blocking_message[1000:] + waiting_message)


def test_copied_payload_is_kept_until_it_is_sent_and_no_longer(stream):
    payload = memoryview(bytes(64 << 20))
    reference, expected = weakref.ref(payload), stream.send_batch([payload, b"too small to splice"])
    del payload
    stream.writer.release_sent_messages()
    assert reference() is not None
    stream.receive_bytes(expected)
    wait_until(lambda: stream.writer.release_sent_messages() or reference() is None)


def test_spliced_payload_is_kept_until_the_receiver_has_answered(stream):
    payload = memoryview(random.Random(0).randbytes(9_000_001))[1:]
    reference = weakref.ref(payload)
    stream.receive_bytes(stream.send_batch([payload, payload[:MIN_SPLICE_SIZE]]) + stream.send_batch([b"frame"]))
    del payload
    stream.writer.record_answer(7)
    stream.writer.release_sent_messages()
    assert reference() is not None
    stream.writer.record_answer(2**64 - 1)
    stream.writer.release_sent_messages()
    assert reference() is None


def test_payload_is_copied_if_no_pipe_can_be_opened(stream):
    payload = random.Random(0).randbytes(MIN_SPLICE_SIZE)
    program = """
import random, resource, socket
from tests.unit.sender.test_native import *
from wedgeline.sender.native.stream_writer import load_writer_kernel

frames = FrameList([0], [random.Random(0).randbytes(MIN_SPLICE_SIZE)], None)
writer, connection = StreamWriter(), Connection(socket.socket(fileno=0))
message = data.WriteBatch(0, SERIES, TABLE_PLACEHOLDER_BYTE * frames.table_size, None, LOAD_PLACEHOLDER)
writer.add_message(message, SharedLoad(), frames)
writer.close()
writer.record_answer(0)
load_writer_kernel()
resource.setrlimit(resource.RLIMIT_NOFILE, (2, 2))
writer.send_on(connection)
"""
    with subprocess.Popen([sys.executable, "-c", program], stdin=stream.connection.socket) as process:
        message = data.WriteBatch(0, SERIES, create_table([0], [payload]), None, LOAD_PLACEHOLDER)
        stream.receive_bytes(encode_message(message) + payload)
    assert process.returncode == 0


@pytest.mark.parametrize("payload_size", [1, 64 << 20])
def test_shutdown_ends_an_idle_or_a_blocked_writer(stream, payload_size):
    stream.receive_bytes(stream.send_batch([bytes(payload_size)])[:50])
    stream.connection.shutdown()
    assert isinstance(stream.result.exception(TIMEOUT), ConnectionAbortedError)


def test_checksums_are_computed_once_and_known_ones_are_kept():
    payload = bytearray(1000)
    frames, expected = FrameList([7], [memoryview(payload)], None), create_table([7], [payload])
    assert frames.get_table() == expected
    payload[0] = 1
    assert frames.get_table() == FrameList([7], [memoryview(payload)], expected).get_table() == expected


def test_released_view_is_an_error_and_no_crash():
    (view := memoryview(b"frame")).release()
    with pytest.raises(ValueError, match="released memoryview"):
        FrameList([0, 1], [b"frame", view], None)
