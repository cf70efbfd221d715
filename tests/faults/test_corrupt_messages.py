"""A bit that flips in transit, in a message and not in a payload, costs a connection and no frame."""

import contextlib
import socket
import threading

import msgspec
import pytest

from tests.support.proxy import PartitionProxy
from wedgeline.client.client import Client
from wedgeline.protocol.records import ROW, compute_checksum

PAYLOADS = [bytes([number]) * 1000 for number in range(100)]
CORRUPTED_ROW = ROW.pack(57, 1000, compute_checksum(PAYLOADS[57]))


class BitFlipper:
    """Flips one bit, at `offset` in the first occurrence of `CORRUPTED_ROW`."""

    def __init__(self, offset):
        self._offset = offset
        self.flip_lock = threading.Lock()

    def flip_bit(self, chunk):
        chunk = bytearray(chunk)
        if (index := chunk.find(CORRUPTED_ROW)) >= 0 and self.flip_lock.acquire(blocking=False):
            chunk[index + self._offset] ^= 1
        return chunk


@pytest.mark.parametrize(("role", "offset"), [("receivers", 1), ("registry_nodes", 8)], ids=["number", "report"])
def test_frame_survives_a_flipped_bit_in_its_row(shared_cluster, client, monkeypatch, role, offset):
    config, flipper = shared_cluster.config, BitFlipper(offset)
    run = client.create_run(f"flipped-{role}", None)
    with contextlib.ExitStack() as stack, monkeypatch.context() as patch:
        proxy_ports = {
            node.port: stack.enter_context(contextlib.closing(PartitionProxy(node.port, flipper.flip_bit))).port
            for node in getattr(config, role)
        }
        create_connection = socket.create_connection

        def connect_through_proxy(address, timeout=None):
            port = proxy_ports.get(address[1], address[1]) if timeout else address[1]  # The proxy sets no timeout.
            return create_connection((address[0], port), timeout)

        patch.setattr(socket, "create_connection", connect_through_proxy)
        nodes = [
            msgspec.structs.replace(node, port=proxy_ports.get(node.port, node.port)) for node in config.registry_nodes
        ]
        writer = stack.enter_context(Client(msgspec.structs.replace(config, registry_nodes=nodes)))
        with writer.get_run(run.name).open_sender() as sender:
            for number, payload in enumerate(PAYLOADS):
                sender.send_frame(number, payload).result()
    assert flipper.flip_lock.locked()
    assert [frame.payload for frame in run.iter_frames(range(len(PAYLOADS)))] == PAYLOADS
