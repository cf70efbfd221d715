"""Slow and grouped uploads of objects, against the sockets of a local cluster."""

import contextlib
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import wedgeline
from tests.support.receivers import get_registry_id
from wedgeline.protocol import data
from wedgeline.protocol.permits import compute_write_permit
from wedgeline.protocol.records import ObjectPointer
from wedgeline.rpc.connection_pool import open_data_connection, receive_reply
from wedgeline.rpc.object_upload import OutgoingObject
from wedgeline.transport import connection as connection_module

SO_MAX_PACING_RATE = 47
UPLOAD_COUNT = 40  # Each receiver gets this many, which together are several times its pool for objects.


def test_run_is_created_and_committed_beside_unfinished_uploads_which_then_finish(shared_cluster, client):
    config, payload, is_done = shared_cluster.config, os.urandom(400_000), threading.Event()
    registry_id, run_id = get_registry_id(config), client.create_run("trickled", "trickled").info.run_id

    def trickle_object(receiver, object_id):
        with contextlib.closing(open_data_connection(receiver, config.load_credential(), registry_id, 60)) as uploader:
            uploader.send_message(data.WriteObjects([ObjectPointer.create(run_id, object_id, payload)]))
            all_started.wait(60)
            sent_size = 0
            while not is_done.wait(0.5):
                sent_size += uploader.socket.send(payload[sent_size : sent_size + 1])
            uploader.send_buffers([payload[sent_size:]])
            return receive_reply(uploader, data.CopyOutcome).failure

    receivers = config.receivers * UPLOAD_COUNT
    all_started = threading.Barrier(len(receivers) + 1)
    with ThreadPoolExecutor(len(receivers)) as executor, contextlib.ExitStack() as stack:
        stack.callback(is_done.set)
        failures = executor.map(trickle_object, receivers, range(1000, 1000 + len(receivers)))
        all_started.wait(60)
        run = client.create_run("beside-trickles", "beside-trickles", wedge_size=1, attachments={"mask": payload})
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame"])
        client.claim_wedge("beside-trickles", timeout=60, lease_duration=120).commit(payload * 20)
    assert list(failures) == [None] * len(receivers)
    assert (run.attachments["mask"], run.get_result(0).payload) == (payload, payload * 20)


def test_upload_that_makes_progress_outlasts_its_timeout(client, monkeypatch):
    def limit_rate(tcp_socket):
        tcp_socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 1_000_000)

    monkeypatch.setattr(connection_module, "configure_socket", limit_rate)
    info, payload = client.create_run("paced", "paced").info, os.urandom(10_000_000)
    pointer = client.records.write_object(info.run_id, 1000, payload, info.primaries, timeout=6)
    assert client.records.read_object(pointer, info.primaries) == payload


def test_grouped_objects_are_stored_only_if_each_has_its_permit(shared_cluster, client):
    info, config = client.create_run("grouped", "grouped").info, shared_cluster.config
    objects, key, registry_id = [], config.load_credential().key, get_registry_id(config)
    for object_id, size in enumerate([2000, 0, 1, 300_000, 5_000_000, 2000, 2000, 2000], 1020):
        pointer = ObjectPointer.create(info.run_id, object_id, payload := os.urandom(size))
        objects.append(OutgoingObject(pointer, payload, compute_write_permit(key, registry_id, pointer)))
    forged = OutgoingObject(ObjectPointer.create(info.run_id, 1021, b"other"), b"other", objects[0].permit)
    with wedgeline.connect(shared_cluster.worker_config_path) as worker:
        with pytest.raises(wedgeline.AuthenticationError, match="only the result of a lease"):
            worker.records.write_objects([objects[0], forged], info.primaries)
        worker.records.write_objects(objects[:1], info.primaries)
        worker.records.write_objects(objects, info.primaries)  # It repeats the first object.
        assert all(worker.records.read_object(item.pointer, info.primaries) == item.payload for item in objects)
