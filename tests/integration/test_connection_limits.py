"""The limits on the connections and write streams of a node, lowered so that a few connections reach them."""

import contextlib
import queue
import sys

import pytest

from tests.support import wait_until
from tests.unit.storage.harness import RecordingStore
from wedgeline.cluster import probes
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol import data, limits
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.receiver import server
from wedgeline.rpc.connection_pool import open_data_connection
from wedgeline.rpc.data_channel import WriteStream
from wedgeline.storage.binding import compute_cluster_id

LIMIT = 4
REGISTRY_ID = "registry"
SERIES = Series(1, 1 << 60)
LIMITED_RECEIVER_PROGRAM = """
import {module}
from wedgeline.cli.main import main

assert {module}.{constant} > {limit}
{module}.{constant} = {limit}
main()
"""


@pytest.fixture
def start_receiver(tmp_path):
    """A function that starts one receiver, without a registry, with a constant lowered to `LIMIT`."""
    cluster = LocalCluster.create(tmp_path, receiver_count=1, receiver_settings={"buffer_pool": "64MiB"})
    cluster_id = compute_cluster_id(cluster.config.load_credential())
    with RecordingStore(*cluster.config.receivers[0].data_directories, cluster_id=cluster_id) as store:
        store.bind_registry(REGISTRY_ID, Position())

    def start_limited_receiver(module, constant):
        program = LIMITED_RECEIVER_PROGRAM.format(module=module, constant=constant, limit=LIMIT)
        cluster.receiver_command = [sys.executable, "-c", program, "receiver", "serve"]
        cluster.start_node("receiver-0")
        return cluster

    yield start_limited_receiver
    cluster.stop()


@pytest.fixture
def open_connection():
    with contextlib.ExitStack() as stack:
        yield lambda config: stack.enter_context(
            contextlib.closing(open_data_connection(config.receivers[0], config.load_credential(), REGISTRY_ID, 60))
        )


def call_receiver(connection, request):
    connection.send_message(request)
    return connection.receive_message(data.data_reply_decoder)


def test_connection_beyond_the_limit_is_closed_until_another_ends(start_receiver, open_connection):
    assert limits.MAX_CONNECTION_COUNT == 16_000
    cluster = start_receiver("wedgeline.transport.listener", "MAX_CONNECTION_COUNT")
    config, connections = cluster.config, []

    def count_connections():
        return call_receiver(connections[0], data.GetReceiverReport()).health.connection_count

    for count in range(1, LIMIT + 1):
        connections.append(open_connection(config))
        wait_until(lambda count=count: count_connections() == count)
    with pytest.raises(ConnectionError):
        call_receiver(open_connection(config), data.GetReceiverReport())
    log_path = cluster.directory / "logs/receiver-0.log"
    wait_until(lambda: f"the limit of {LIMIT} connections is reached" in log_path.read_text())
    for connection in connections:
        assert call_receiver(connection, data.GetReceiverReport()).health.connection_count == LIMIT

    connections.pop().shutdown()
    wait_until(lambda: count_connections() == LIMIT - 1)
    assert call_receiver(open_connection(config), data.GetReceiverReport()).health.connection_count == LIMIT


def test_write_stream_beyond_the_limit_gets_no_credit_until_another_ends(start_receiver, open_connection):
    assert server.MAX_STREAM_COUNT == 1024
    config = start_receiver("wedgeline.receiver.server", "MAX_STREAM_COUNT").config
    streams = [open_connection(config) for _ in range(LIMIT + 1)]
    replies = [call_receiver(stream, data.OpenWriteStream()) for stream in streams]
    assert list(map(type, replies)) == [data.Credit] * LIMIT + [data.Queued]
    assert probes.get_receiver_report(config.receivers[0], config.load_credential())  # Other requests are served.

    streams[0].shutdown()
    wait_until(lambda: isinstance(streams[-1].receive_message(data.data_reply_decoder), data.Credit), interval=0)


def test_write_stream_limit_is_named_to_a_sender_and_excludes_no_copy_stream(start_receiver, open_connection):
    config = start_receiver("wedgeline.receiver.server", "MAX_STREAM_COUNT").config
    for _ in range(LIMIT):
        call_receiver(open_connection(config), data.OpenWriteStream())
    reasons = queue.SimpleQueue()
    with contextlib.closing(
        WriteStream(config.receivers[0], config.load_credential(), REGISTRY_ID, False, list, reasons.put)
    ):
        wait_until(lambda: "limit of write streams" in reasons.get(timeout=60))

    copy_stream = open_connection(config)
    copy_stream.send_message(data.OpenWriteStream(is_copy=True))
    copy_stream.send_message(data.WriteBatch(1, SERIES, pack_rows([(0, 1, compute_checksum(b"a"))])), [b"a"])
    assert isinstance(copy_stream.receive_message(data.data_reply_decoder), data.CopyOutcome)
