"""Wrong credentials, invalid bytes and stalled peers, against the sockets of a local cluster."""

import contextlib
import itertools
import os
import random
import secrets
import socket
import struct

import msgspec
import pytest

import wedgeline
from tests.support import pad_result, wait_until
from tests.support.receivers import connect_to_receiver, get_registry_id
from wedgeline.config import Credential, Role
from wedgeline.errors import AuthenticationError, WedgelineError
from wedgeline.protocol import control, data
from wedgeline.protocol.codec import PREFIX_SIZE, add_prefix, encode_message
from wedgeline.protocol.records import ObjectPointer, RecordSet, Series, compute_checksum, pack_rows
from wedgeline.rpc.connection_pool import open_data_connection, receive_reply
from wedgeline.transport.connection import Connection

SERIES = Series(1, 1 << 60)


def check_cluster_works(client):
    name = f"run-{secrets.token_hex(4)}"
    run = client.create_run(name, processor=name, wedge_size=6)
    payloads = [os.urandom(3_000_000) for _ in range(6)]
    with run.open_sender(timeout=120) as sender:
        sender.send_frames(0, payloads)
    lease = client.claim_wedge(name, timeout=60, lease_duration=120)
    assert [frame.payload for frame in lease.iter_frames()] == payloads
    lease.commit(b"result")
    assert all(receiver.is_up for receiver in client.get_status().receivers)
    return run


def open_connection(cluster, role=Role.ADMIN):
    return contextlib.closing(connect_to_receiver(cluster.config, role, 30))


def test_wrong_secret_is_refused(shared_cluster, tmp_path):
    (tmp_path / "wrong.key").write_text(Credential(Role.ADMIN, bytes(32)).format_file())
    config = msgspec.structs.replace(shared_cluster.config, credential_file=tmp_path / "wrong.key")
    with wedgeline.Client(config) as client, pytest.raises(AuthenticationError, match="another secret"):
        client.list_runs()
    with pytest.raises(AuthenticationError):
        Connection.open(config.receivers[0], config.load_credential(), 30)


def test_address_of_another_receiver_is_refused(shared_cluster):
    first, second = shared_cluster.config.receivers[:2]
    with pytest.raises(AuthenticationError, match="another name"):
        Connection.open(msgspec.structs.replace(first, port=second.port), shared_cluster.config.load_credential(), 30)


def test_worker_credential_cannot_write_frames_finish_or_delete(shared_cluster, client):
    name = check_cluster_works(client).name
    with wedgeline.connect(shared_cluster.worker_config_path) as worker:
        run = worker.get_run(name)
        assert run.get_result(0).payload == b"result"
        for operation in (run.open_sender, run.finish, lambda: run.delete(force=True), lambda: run.reprocess("x")):
            with pytest.raises(AuthenticationError):
                operation()
    with open_connection(shared_cluster, Role.WORKER) as connection, pytest.raises(AuthenticationError):
        connection.send_message(data.OpenWriteStream())
        receive_reply(connection, data.Credit)


@pytest.mark.parametrize(
    "request_message",
    [
        data.ListStoredRegistries(),
        data.ListStoredSegments("registry"),
        data.ListStoredRecords("registry", 1, 1),
        data.ReadStoredRecords("registry", 1, b""),
        data.PurgeStoredRecords("registry", 1, 1, 0),
    ],
)
def test_worker_credential_has_no_access_to_the_records_of_any_registry(shared_cluster, request_message):
    with open_connection(shared_cluster, Role.WORKER) as connection, pytest.raises(AuthenticationError):
        connection.send_message(request_message)
        receive_reply(connection, data.Records)


def test_connection_must_name_the_registry_of_the_receiver(shared_cluster):
    receiver, credential = shared_cluster.config.receivers[0], shared_cluster.config.load_credential()
    with pytest.raises(wedgeline.UnavailableError, match="does not serve registry other"):
        open_data_connection(receiver, credential, "other", 30)
    with contextlib.closing(Connection.open(receiver, credential, 30)) as connection:
        connection.send_message(data.OpenWriteStream())
        with pytest.raises(WedgelineError, match="must start with SelectRegistry"):
            receive_reply(connection, data.Credit)


def test_batch_with_a_wrong_checksum_is_not_acknowledged(shared_cluster):
    with open_connection(shared_cluster) as connection:
        connection.send_message(data.OpenWriteStream(is_copy=True))
        connection.send_message(data.WriteBatch(1, SERIES, pack_rows([(0, 4, compute_checksum(b"sent"))])), [b"lost"])
        assert "does not match its checksum" in receive_reply(connection, data.CopyOutcome).failure.message


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        (struct.pack("<IIQ", 0x7FFF_FFFF, 0x8000_0000, 0), "message length is 2147483647"),
        (encode_message({"type": "Unknown"}), "invalid message"),
        (encode_message(data.ReadRecords(1, None, b"short")), "record table"),
        (encode_message(data.ReadRecords(1, None, pack_rows([(0, 2**31, 0)]))), "size of a batch"),
        (encode_message(data.WriteObjects([ObjectPointer(1, 1, 2**40, bytes(8))])), "out of range"),
        (encode_message(data.DescribeRecords(RecordSet(SERIES, b"not a bitmap"))), "bitmap"),
        (encode_message(data.SelectRegistry("again")), "first message"),
        (encode_message(data.ReadStoredRecords("registry", 1, b"short")), "table of stored records"),
    ],
)
def test_invalid_request_gets_an_error(shared_cluster, message, expected):
    with open_connection(shared_cluster) as connection, pytest.raises(WedgelineError, match=expected):
        connection.socket.sendall(message)
        receive_reply(connection, data.Records)


def test_random_bytes_kill_no_node(cluster):
    generator, config = random.Random(0), cluster.config
    pids = [node.pid for node in cluster.get_nodes()]
    receiver_registry_id = get_registry_id(config)
    table = pack_rows([(0, 100, 0), (1, 5, 1)])
    valid_messages = [
        encode_message(data.ReadRecords(1, None, table)),
        encode_message(data.OpenWriteStream()) + encode_message(data.WriteBatch(1, SERIES, table, "receiver-1")),
        encode_message(data.WriteObjects([ObjectPointer.create(1, 1, b"abc")])),
    ]
    for node in [*config.receivers, *config.registry_nodes] * 40:
        message = bytearray(generator.choice(valid_messages) + generator.randbytes(200))
        end = PREFIX_SIZE + int.from_bytes(message[:4], "little")
        for _ in range(generator.randrange(4)):
            message[generator.randrange(80 + 2 * PREFIX_SIZE)] = generator.randrange(256)
        if generator.random() < 0.75:  # With a valid checksum, the mutated bytes reach the decoder.
            message[:end] = add_prefix(bytes(message[PREFIX_SIZE:end]))
        with socket.create_connection((node.host, node.port), 30) as unauthenticated:
            unauthenticated.sendall(message)
        registry_id = receiver_registry_id if node in config.receivers else None
        with contextlib.closing(open_data_connection(node, config.load_credential(), registry_id, 30)) as connection:
            connection.socket.sendall(message)
    with wedgeline.connect(cluster.config_path) as client:
        check_cluster_works(client)
    assert [node.pid for node in cluster.get_nodes()] == pids
    assert not any("Traceback" in path.read_text() for path in (cluster.directory / "logs").iterdir())


def test_stalled_peers_hold_no_buffer_and_starve_nobody(cluster):
    receiver = cluster.config.receivers[0]
    with wedgeline.connect(cluster.config_path) as client, contextlib.ExitStack() as stack:
        run = check_cluster_works(client)
        table = pack_rows((f.number, len(f.payload), compute_checksum(f.payload)) for f in run.iter_frames(range(6)))
        for _ in range(300):
            stack.enter_context(socket.create_connection((receiver.host, receiver.port)))
        writers = [stack.enter_context(open_connection(cluster)) for _ in range(4)]
        for writer in writers:  # Together they claim more than the ingest pool, and send one byte each.
            writer.send_message(data.OpenWriteStream())
            writer.send_message(data.WriteBatch(1, SERIES, pack_rows([(0, 18_000_000, 0)])), [b"x"])
        for _ in range(4):  # These never read their replies.
            reader = stack.enter_context(open_connection(cluster, Role.WORKER))
            reader.send_message(data.ReadRecords(run.info.frame_set_id, None, table))
        check_cluster_works(client)
        for writer in writers:
            with pytest.raises(ConnectionError):
                wait_for_close(writer)
        with open_connection(cluster) as writer:
            writer.send_message(data.OpenWriteStream())
            pool_share = receiver.buffer_pool * 10 // 16 // 2
            wait_until(lambda: receive_reply(writer, data.Credit).byte_count == pool_share)


def wait_for_close(connection):
    while True:
        receive_reply(connection, data.Credit)


def test_worker_credential_writes_only_the_result_of_its_lease(shared_cluster, client):
    run = client.create_run("permits", processor="permits", wedge_size=1, attachments={"mask": b"mask"})
    with run.open_sender() as sender:
        sender.send_frames(0, [b"first", b"second"])
    with wedgeline.connect(shared_cluster.worker_config_path) as worker:
        lease = worker.claim_wedge("permits", timeout=60, lease_duration=3600)
        lease.commit(b"result")
        request = control.PermitResult(0, ObjectPointer.create(run.info.run_id, lease.token, b"result"))
        permit = worker.registry.call(request, control.WritePermit).permit
        object_ids = [lease.token, run.info.attachments["mask"].object_id, *range(lease.token + 1, lease.token + 4)]
        for object_id, offered_permit in itertools.product(object_ids, (b"", permit)):
            with pytest.raises(AuthenticationError, match="only the result of a lease"):
                worker.records.write_object(
                    run.info.run_id, object_id, b"other", run.info.primaries, 30, offered_permit
                )
        worker.claim_wedge("permits", timeout=60, lease_duration=3600).commit(pad_result(b"later result"))
    assert [run.get_result(index).payload for index in range(2)] == [b"result", pad_result(b"later result")]


def test_stored_object_cannot_be_replaced(client):
    run = client.create_run("replaced-object", processor="replaced-object", attachments={"mask": b"mask"})
    pointer = run.info.attachments["mask"]
    address = pointer.collection_id, pointer.object_id
    client.records.write_object(*address, b"mask", run.info.primaries)
    with pytest.raises(wedgeline.InvalidRequestError, match="different bytes"):
        client.records.write_object(*address, b"other bytes", run.info.primaries)
    assert run.attachments["mask"] == b"mask"
