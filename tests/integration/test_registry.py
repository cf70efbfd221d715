"""The coordinator against real etcd. These tests speak the control protocol, so most need no receiver."""

import asyncio
import contextlib
import secrets
import signal
import time

import msgspec
import pytest
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

import wedgeline
from tests.support import get_leader_name, wait_until
from tests.support.packing import start_packing
from wedgeline.errors import RunNotFoundError, StaleTokenError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE, add_prefix, encode_value
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer, pack_rows
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.schema import HEAD_KEY
from wedgeline.registry.store import ReadPage, Transaction
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.transport.connection import Connection

TIMEOUT = 90


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(receiver_count=0)


@pytest.fixture
def registry(cluster):
    config = cluster.config
    with contextlib.closing(RegistryClient(config.registry_nodes, config.load_credential())) as registry:
        yield registry


def create_run(registry, frame_count, name="run"):
    run_id = registry.call_any(control.ReserveRun(name, 0), TIMEOUT).run_id
    registry.call_any(control.CreateRun(run_id, name, "processor", 10, b"{}", {}), TIMEOUT)
    session_id = registry.call_any(control.OpenSession(name, run_id, Partition()), TIMEOUT).session_id
    for first in range(0, frame_count, 65_536):
        table = pack_rows((number, 1, number) for number in range(first, min(first + 65_536, frame_count)))
        registry.call_any(control.ReportFrames(session_id, table), TIMEOUT)
    registry.call_any(control.ReportFrames(session_id, is_final=True), TIMEOUT)
    return run_id


def format_claim(duration=60.0, wait_seconds=0):
    return control.ClaimWedge(secrets.token_hex(8), "worker", "processor", "v1", duration, wait_seconds)


def format_commit(grant):
    return control.CommitResult(grant.wedge_index, ObjectPointer.create(grant.run_id, grant.token, b"result"))


def send_call(connection, request):
    connection.send_message(control.Call(0, None, Position(), msgspec.Raw(encode_value(request))))


@contextlib.contextmanager
def connect_to_coordinator(cluster, name):
    config = cluster.config
    node = config.get_registry_node(name.replace("coordinator", "registry"))
    with contextlib.closing(Connection.open(node, config.load_credential(), TIMEOUT)) as connection:
        send_call(connection, control.Hello(secrets.token_hex(8)))
        connection.receive_message(control.answer_decoder)
        yield connection


def call_store(cluster, operation):
    async def run_operation():
        store = EtcdStore(cluster.config)
        try:
            return await operation(store)
        finally:
            await store.close()

    return asyncio.run(run_operation())


@pytest.mark.parametrize("role", ["coordinator", "etcd"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_leader_failure_loses_no_lease_or_result(cluster, registry, role, signal_number):
    run_id = create_run(registry, 200_000)
    first, second = registry.call_any(format_claim()), registry.call_any(format_claim())
    registry.call_any(format_commit(first))
    cluster.signal_node(get_leader_name(cluster, role), signal_number)
    assert registry.call_any(format_commit(second), TIMEOUT) == control.Done()
    third = registry.call_any(format_claim(), TIMEOUT)
    assert (third.wedge_index, third.token > second.token) == (2, True)
    status = registry.call_any(control.GetRunStatus(run_id, 0), TIMEOUT).status
    assert (status.watermark, status.saved_frame_count) == (2, 200_000)


def test_deposed_coordinator_wakes_and_confirms_nothing(cluster, registry):
    run_id = create_run(registry, 10)
    stale = registry.call_any(format_claim())
    name = get_leader_name(cluster, "coordinator")
    with connect_to_coordinator(cluster, name) as connection:
        cluster.signal_node(name, signal.SIGSTOP)
        send_call(connection, format_commit(stale))
        registry.call_any(control.ReleaseLease(run_id, 0, stale.token), TIMEOUT)
        cluster.signal_node(name, signal.SIGCONT)
        with contextlib.suppress(ConnectionError):
            assert connection.receive_message(control.answer_decoder).reply == control.NotActive()
    assert registry.call_any(control.GetResult(run_id, 0), TIMEOUT).results == []
    with pytest.raises(StaleTokenError):
        registry.call_any(format_commit(stale), TIMEOUT)


def test_etcd_outage_longer_than_a_lease(cluster, registry):
    create_run(registry, 10)
    etcd_names = [node.name for node in cluster.get_nodes() if node.role == "etcd"]
    grant = registry.call_any(format_claim(duration=6))
    for name in etcd_names:
        cluster.signal_node(name, signal.SIGSTOP)
    with pytest.raises(UnavailableError):
        registry.call_any(control.GetMembership(), timeout=8)
    for name in etcd_names:
        cluster.signal_node(name, signal.SIGCONT)
    assert registry.call_any(format_commit(grant), TIMEOUT) == control.Done()


def test_repeated_transaction_is_recognized_and_applied_once(cluster):
    for node in cluster.get_nodes():
        if node.role == "coordinator":
            cluster.signal_node(node.name, signal.SIGKILL)

    async def repeat_transaction(store):
        head = await store.commit_transaction(Transaction(None, b"refused"))
        first = Transaction(head.value, b"first", {b"test/%d" % index: b"%d" % index for index in range(3)})
        outcomes = [await store.commit_transaction(first) for _ in range(2)]
        await store.commit_transaction(Transaction(b"first", b"second", deleted_prefixes=[b"test/"]))
        late_outcome = await store.commit_transaction(first)
        old_page = await store.read_page(ReadPage(b"test/", b"test/", 2, outcomes[0].revision))
        last_page = await store.read_page(ReadPage(b"test/", old_page.next_key, 2, outcomes[0].revision))
        new_page = await store.read_page(ReadPage(b"test/", b"test/", 2, late_outcome.revision))
        assert outcomes[0] == outcomes[1]
        assert (outcomes[0].value, late_outcome.value) == (b"first", b"second")
        assert list(old_page.values.values()) == [b"0", b"1"]
        assert (list(last_page.values.values()), last_page.next_key) == ([b"2"], None)
        assert new_page.values == {}

    call_store(cluster, repeat_transaction)


def test_head_is_read_through_the_log_without_changing_it(cluster):
    """etcd can lose a ReadIndex request during an election, which delayed a takeover by 6 s."""
    for node in cluster.get_nodes():
        if node.role == "coordinator":
            cluster.signal_node(node.name, signal.SIGKILL)

    async def get_log_index(store):
        stubs = [rpc_pb2_grpc.MaintenanceStub(member.channel) for member in store._members]
        replies = [await stub.Status(rpc_pb2.StatusRequest()) for stub in stubs]
        return max(reply.raftIndex for reply in replies)

    async def read_repeatedly(store):
        head = await store.commit_transaction(Transaction(None, b"refused"))
        head = await store.commit_transaction(Transaction(head.value, b"last"))
        first_index = await get_log_index(store)
        assert [await store.read_head() for _ in range(20)] == [head] * 20
        assert await get_log_index(store) >= first_index + 20

    call_store(cluster, read_repeatedly)


def test_head_that_is_corrupt_in_every_member_is_named_as_the_cause(cluster, registry):
    async def damage_head(store):
        request = rpc_pb2.TxnRequest()
        request.success.add(request_put={"key": HEAD_KEY, "value": b"\x03"})
        await store._call_members("Txn", request, TIMEOUT, TIMEOUT)

    def is_cause_named():
        try:
            registry.call_any(control.GetRun("absent"), 2)
        except (UnavailableError, RunNotFoundError) as error:
            return "its database has a corrupt head" in str(error)

    call_store(cluster, damage_head)
    wait_until(is_cause_named)


def test_history_is_compacted_and_a_successor_still_loads(cluster, registry):
    run_id = create_run(registry, 10)
    deleted_id = create_run(registry, 10, name="deleted")
    registry.call_any(control.DeleteRun(deleted_id, force=True))

    async def is_compacted(store):
        try:
            await store.read_page(ReadPage(HEAD_KEY, HEAD_KEY, 1, revision=2))
        except UnavailableError as error:
            return "compacted" in str(error)
        return False

    wait_until(lambda: call_store(cluster, is_compacted), TIMEOUT, interval=1)
    cluster.signal_node(get_leader_name(cluster, "coordinator"), signal.SIGKILL)
    assert registry.call_any(control.GetRunStatus(run_id, 0), TIMEOUT).status.saved_frame_count == 10
    with pytest.raises(RunNotFoundError):
        registry.call_any(control.GetRun("deleted"))


def test_invalid_bytes_and_a_reader_that_never_reads_affect_nobody_else(cluster, registry):
    run_id = create_run(registry, 100_000)
    name = get_leader_name(cluster, "coordinator")
    for data in (b"\xff" * PREFIX_SIZE, b"\xff" * 4 + bytes(PREFIX_SIZE - 4), add_prefix(b"\xc1\xc1\xc1")):
        with connect_to_coordinator(cluster, name) as connection, pytest.raises(ConnectionError):
            connection.socket.sendall(data)
            connection.receive_message(control.answer_decoder)
    with connect_to_coordinator(cluster, name) as connection:
        send_call(connection, {"type": "ClaimWedge"})
        assert isinstance(connection.receive_message(control.answer_decoder).reply, Failure)
        for _ in range(500):
            send_call(connection, control.GetFrameTable(run_id, 0, 100_000))
        time.sleep(1)
        assert registry.call_any(format_claim(), TIMEOUT).wedge_index == 0


def test_packed_run_is_read_after_a_takeover_and_the_loss_of_a_receiver(create_cluster):
    """Both parts are too large to be inline."""
    cluster = create_cluster(cluster_settings={"pack_delay": "1h"})
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="processor", wedge_size=100)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame %d" % number for number in range(250)])
        run.finish(frame_count=250)
        for _ in range(3):
            lease = client.claim_wedge(processor="processor", timeout=TIMEOUT, lease_duration=TIMEOUT)
            lease.commit(b"result %1000d" % lease.wedge_index)
        start_packing(cluster)
        wait_until(lambda: run.get_status().is_packed)
        cluster.signal_node(get_leader_name(cluster, "coordinator"), signal.SIGKILL)
        cluster.signal_node("receiver-0", signal.SIGKILL)
        assert [result.payload for result in run.iter_results()] == [b"result %1000d" % index for index in range(3)]
        assert run.read_frame(249) == b"frame 249"
