"""Old, foreign and corrupt registry disks, replaced hosts, and operators' commands that overlap or are interrupted."""

import asyncio
import shutil
import signal
import tomllib

import pytest
from aetcd.rpc import rpc_pb2

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster import layout
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import get_etcd_directory, get_peer_url
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol import control
from wedgeline.registry import schema
from wedgeline.registry.dump import load_dump
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.verification import find_corruption


@pytest.fixture
def members(create_cluster):
    return EtcdMembers(create_cluster(receiver_count=0))


def read_log(members, index):
    return read_log_summary(get_etcd_directory(members.nodes[index]))


def test_old_disk_on_which_a_node_is_the_only_voter_waits_for_the_others(members, tmp_path):
    members.kill(1, 2)
    run_cli("registry", "reset", "--force", cluster=members.cluster)
    members.count_keys(0)
    members.copy_disk(0, tmp_path / "old")
    members.start(1, 2)
    members.wait_for_voters()
    members.write_keys(0, range(5))
    members.kill(0, 1, 2)
    members.restore_disk(0, tmp_path / "old")

    members.start(0)
    members.wait_for_refusal(0, "may be on registry-1, registry-2;")
    members.start(1, 2)
    members.wait_for_voters()
    assert [members.count_keys(index) for index in range(3)] == [5, 5, 5]


@pytest.mark.parametrize("quorum", ["older", "foreign"])
def test_guard_keeps_a_log_whose_writes_the_quorum_lacks(members, tmp_path, quorum):
    cluster = members.cluster
    for index in range(3):
        members.copy_disk(index, tmp_path / str(index))
    with wedgeline.connect(cluster.config_path) as client:
        for name in ("run", "next"):  # Without a descriptor, because a receiver would detect the loss first.
            run_id = client.registry.call_any(control.ReserveRun(name, 0)).run_id
            client.registry.call_any(control.CreateRun(run_id, name, None, 1, b"{}", {}))
    members.count_keys(2)
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    members.kill(0, 1, 2)
    shutil.move(members.nodes[2].data_directory, tmp_path / "newest")
    members.nodes[2].data_directory.mkdir()
    for index in range(3):
        if quorum == "older":
            members.restore_disk(index, tmp_path / str(index))
        else:
            members.wipe(index)
    if quorum == "foreign":
        next(cluster.directory.glob("bootstrap-used-*")).rename(cluster.directory / "bootstrap")
    cluster.start()
    members.kill(2)
    members.restore_disk(2, tmp_path / "newest")
    log = read_log(members, 2)

    members.start(2)
    members.wait_for_refusal(2, "lacks confirmed writes" if quorum == "older" else "another registry")
    assert read_log(members, 2) == log
    run_cli("registry", "reset", "--force", cluster=cluster)
    (dump_path,) = members.nodes[2].data_directory.glob("*.dump")
    assert list(load_dump(dump_path).runs_by_name) == ["run", "next"]


@pytest.mark.parametrize("witness", ["role directory", "receiver"])
def test_copied_bootstrap_marker_creates_no_second_registry(create_cluster, witness):
    cluster = create_cluster(receiver_count=2 if witness == "receiver" else 0)
    members = EtcdMembers(cluster)
    wait_until(lambda: not (cluster.directory / "bootstrap").exists())
    members.kill(0, 1, 2)
    (cluster.directory / "bootstrap").touch()
    for path in cluster.directory.glob("bootstrap-used-*") if witness == "receiver" else ():
        path.unlink()
    for index in range(3):
        members.wipe(index)
    members.start(0, 1, 2)
    members.wait_for_refusal(min(range(3), key=lambda index: get_peer_url(members.nodes[index])), "bootstrapped before")
    assert [read_log(members, index) for index in range(3)] == [None] * 3


def test_flipped_bit_changes_no_result_and_its_database_is_replaced(create_cluster):
    async def describe_member(index):
        async with EtcdStore(cluster.config) as store:
            return await find_corruption(store, index)

    cluster = create_cluster(receiver_count=2)
    members = EtcdMembers(cluster)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        client.claim_wedge("processor", timeout=60, worker_id="first-worker").commit(b"result")
        for index in range(3):
            cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
        value = (
            members.call(0, "Range", rpc_pb2.RangeRequest(key=schema.WedgeRecord(run.info.run_id, 0).key)).kvs[0].value
        )
        paths = [get_etcd_directory(node) / "member/snap/db" for node in members.nodes]
        wait_until(lambda: all(value in path.read_bytes() for path in paths))
        members.write_keys(0, [0])
        members.call(
            0,
            "Compact",
            rpc_pb2.CompactionRequest(
                revision=members.call(0, "Put", rpc_pb2.PutRequest(key=b"x")).header.revision, physical=True
            ),
        )
        member_id = read_log(members, 0).member_id
        assert [members.count_keys(index) for index in range(3)] == [1, 1, 1]
        members.kill(1, 2, 0)
        paths[0].write_bytes(paths[0].read_bytes().replace(value, value.replace(b"first-worker", b"girst-worker")))
        members.start(0, 1, 2)
        cluster.start_node("coordinator-0")
        assert run.get_result(0, timeout=120).worker_id == "first-worker"
        wait_until(lambda: (log := read_log(members, 0)) and log.member_id != member_id, 120)
        members.wait_for_voters()
        members.count_keys(0)
        assert asyncio.run(describe_member(0)) is None


def test_corrupt_database_with_the_longest_log_blocks_nobody(members):
    members.write_keys(0, range(5))
    leader_index = wait_until(lambda: [i for i, report in enumerate(members.get_reports()) if report.is_leader])[0]
    follower_indexes = sorted({0, 1, 2} - {leader_index})
    for index in follower_indexes:
        assert members.count_keys(index) == 5
    members.kill(*follower_indexes)  # The coordinators' next requests reach only the leader's log.
    members.kill(leader_index)
    corrupt_index = max(range(3), key=lambda index: read_log(members, index).position)
    (get_etcd_directory(members.nodes[corrupt_index]) / "member/snap/db").write_bytes(b"damaged" * 10_000)

    members.start(corrupt_index, *({0, 1, 2} - {corrupt_index}))
    members.wait_for_voters()
    assert [members.count_keys(index) for index in range(3)] == [5, 5, 5]


@pytest.mark.parametrize("disk", ["current", "old"])
def test_restarted_voter_waits_for_a_dead_third_because_its_disk_may_be_old(members, tmp_path, disk):
    """Members 0 and 1 report the same kind of state in both cases, but with an old disk only member 2 has the keys."""
    members.copy_disk(1, tmp_path / "old")
    if disk == "old":
        members.cluster.signal_node("etcd-0", signal.SIGSTOP)
    members.write_keys(1, range(5))
    members.kill(1, 2, 0)
    if disk == "old":
        members.restore_disk(1, tmp_path / "old")
    members.start(0, 1)
    for index in (0, 1):
        members.wait_for_refusal(index, "may be on registry-2;")
    members.start(2)
    assert members.count_keys(1) == 5


@pytest.mark.parametrize("database", ["intact", "corrupt"])
def test_two_voters_restart_without_a_removed_third(create_cluster, database):
    members = EtcdMembers(create_cluster(receiver_count=2))
    members.remove_voter(2, 0)
    members.write_keys(0, range(5))
    members.kill(1)
    if database == "corrupt":
        members.kill(0)
        (get_etcd_directory(members.nodes[1]) / "member/snap/db").write_bytes(b"damaged" * 10_000)
        members.start(0)
    members.start(1)
    assert members.count_keys(1) == 5
    members.start(2)
    members.wait_for_voters()


def test_two_voters_wait_for_a_removed_third_on_which_the_registry_was_reset(create_cluster):
    cluster = create_cluster(receiver_count=2)
    members = EtcdMembers(cluster)
    members.remove_voter(2, 0)
    members.write_keys(0, range(5))
    members.kill(0, 1)
    members.start(2)
    run_cli("registry", "reset", "--force", cluster=cluster)
    members.kill(2)

    members.start(0, 1)
    for index in (0, 1):
        members.wait_for_refusal(index, "a reset has replaced the registry")
    members.start(2)
    members.wait_for_voters()
    assert members.count_keys(0) == 0


def test_unreadable_log_is_kept_and_its_member_rejoins(members):
    members.kill(2)
    (get_etcd_directory(members.nodes[2]) / "member/wal/unreadable.wal").mkdir()
    members.start(2)
    members.wait_for_voters()
    assert list(members.nodes[2].data_directory.glob("etcd-kept-*/member/wal/unreadable.wal"))


def test_replaced_host_exits_and_evicts_nobody(members, tmp_path):
    cluster = members.cluster
    members.kill(2)
    cluster.signal_node("coordinator-2", signal.SIGKILL)
    old_path = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
    spare_node = LocalCluster.create(tmp_path, receiver_count=0).config.registry_nodes[0]
    document = tomllib.loads(cluster.config_path.read_text())
    document["registry"][2] |= {key: getattr(spare_node, key) for key in layout.REGISTRY_PORT_KEYS}
    document["registry"][2]["data_directory"] = "replacement"
    cluster.config_path.write_text(layout.format_config(document))
    members = EtcdMembers(cluster)
    members.start(2)
    members.wait_for_voters()
    member_id = read_log(members, 2).member_id

    def start_old_host():
        result = run_cli("registry", "serve", "--name", "registry-2", cluster=old_path, expected_status=1, timeout=60)
        assert f"now runs at {get_peer_url(members.nodes[2])}" in result.stderr

    members.count_keys(2)
    start_old_host()
    assert read_log(members, 2).member_id == member_id
    for index in (0, 1):
        members.kill(index)
        members.start(index)
        members.wait_for_voters()
    members.kill(2)
    start_old_host()
    shutil.rmtree(cluster.directory / "etcd-2")
