"""A learner receives the leader's database as a snapshot, so a corrupt leader must not be the source of a rejoin."""

import asyncio
import contextlib
import signal

import grpc
import pytest
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster import rejoin
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import get_etcd_directory
from wedgeline.cluster.node_process import NodeProcess
from wedgeline.registry.dump import load_dump
from wedgeline.registry.etcd import load_tls_credentials

INTACT_VALUE = b"lysozyme-sample"
CORRUPT_VALUE = b"mysozyme-sample"


def get_database_path(members, index):
    return get_etcd_directory(members.nodes[index]) / "member/snap/db"


def is_intact(members, index):
    request = rpc_pb2.RangeRequest(key=b"wedgeline/", range_end=b"wedgeline0")
    return any(INTACT_VALUE in entry.value for entry in members.call(index, "Range", request).kvs)


def flip_bit(members, index):
    """Write in place: a running etcd maps the file."""
    assert is_intact(members, index)
    with get_database_path(members, index).open("r+b") as file:
        content, offset = file.read(), -1
        while (offset := content.find(INTACT_VALUE, offset + 1)) >= 0:
            file.seek(offset)
            file.write(CORRUPT_VALUE[:1])
    assert not is_intact(members, index)


def find_leader_index(members):
    return wait_until(lambda: [i for i, report in enumerate(members.get_reports()) if report and report.is_leader])[0]


@pytest.fixture
def members(create_cluster):
    """The run's record is only in the databases: each log is compacted past it, and no coordinator writes it again."""

    async def write_entries():
        address = f"{members.nodes[0].host}:{members.nodes[0].etcd_client_port}"
        async with grpc.aio.secure_channel(address, load_tls_credentials(members.config)) as channel:
            put = rpc_pb2_grpc.KVStub(channel).Put
            for _ in range(55):
                requests = (put(rpc_pb2.PutRequest(key=b"filler"), timeout=60) for _ in range(200))
                await asyncio.gather(*requests, return_exceptions=True)

    cluster = create_cluster(receiver_count=2)
    members = EtcdMembers(cluster)
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("run", None, metadata={"sample": INTACT_VALUE.decode()})
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    asyncio.run(write_entries())
    members.wait_for_voters()
    wait_until(lambda: all(INTACT_VALUE in get_database_path(members, index).read_bytes() for index in range(3)))
    return members


def test_rejoining_member_copies_an_intact_follower_instead_of_the_corrupt_leader(members):
    leader_index = find_leader_index(members)
    index = (leader_index + 1) % 3
    members.kill(index)
    members.write_keys(leader_index, [0])
    flip_bit(members, leader_index)

    members.start(index)
    assert is_intact(members, index)


def test_member_keeps_the_last_intact_database(members):
    members.kill(2)
    members.write_keys(0, [0])
    log = read_log_summary(get_etcd_directory(members.nodes[2]))
    for index in (0, 1):
        flip_bit(members, index)

    members.start(2)
    members.wait_for_refusal(2, "may hold the last intact one")
    assert read_log_summary(get_etcd_directory(members.nodes[2])) == log
    assert "is corrupt" in run_cli("registry", "reset", "--force", cluster=members.cluster).stdout
    (dump_path,) = members.nodes[2].data_directory.glob("*.dump")
    assert INTACT_VALUE in load_dump(dump_path).runs_by_name["run"].info.metadata_json


def test_two_corrupt_databases_are_replaced_in_turn(members):
    def prepare_replacement(index):
        with contextlib.suppress(wedgeline.UnavailableError):
            return [asyncio.run(rejoin.prepare_replacement(members.config, index))]

    def may_replace(index):
        return wait_until(lambda: prepare_replacement(index))[0]

    guards = [NodeProcess(members.cluster.directory, f"etcd-{index}") for index in (0, 1)]
    for index, guard in enumerate(guards):
        guard.send_signal(signal.SIGSTOP)  # Its periodic verification would race with the calls below.
        flip_bit(members, index)
    assert [may_replace(0), may_replace(1)] == [True, False]

    members.kill(0)
    members.write_keys(2, [0])
    members.start(0)
    assert is_intact(members, 0)
    assert may_replace(1)
    guards[1].send_signal(signal.SIGCONT)
