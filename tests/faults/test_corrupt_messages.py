"""A bit that flips in transit, in a message and not in a payload, costs a connection and no frame."""

import contextlib
import itertools
import socket
import threading

import msgspec
import pytest

from tests.support.proxy import PartitionProxy
from wedgeline.client.client import Client
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_CHECKSUM_FAILURE_COUNT
from wedgeline.protocol.records import ROW, compute_checksum
from wedgeline.rpc.object_transfer import Transfer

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


@pytest.mark.parametrize("corrupt_count", [2, 1000])
def test_upload_is_repeated_after_damage_in_transit(client, monkeypatch, corrupt_count):
    def create_transfer(connections, executor, registry_id, buffers, receiver):
        if b"intact" in buffers and next(transfer_indexes) < corrupt_count:
            buffers = [b"intakt" if each == b"intact" else each for each in buffers]
        return Transfer(connections, executor, registry_id, buffers, receiver)

    transfer_indexes, name = itertools.count(), f"upload-{corrupt_count}"
    monkeypatch.setattr("wedgeline.rpc.record_client.Transfer", create_transfer)
    if corrupt_count > MAX_CHECKSUM_FAILURE_COUNT:
        with pytest.raises(InvalidRequestError, match="does not match its checksum"):
            client.create_run(name, None, attachments={"cell": b"intact"}, timeout=120)
    else:
        assert client.create_run(name, None, attachments={"cell": b"intact"}).attachments["cell"] == b"intact"
