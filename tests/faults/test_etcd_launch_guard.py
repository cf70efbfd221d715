"""Real etcd members come back on empty and old disks, and no acknowledged write may disappear."""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import time

import grpc
import pytest
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

import wedgeline
from tests.support import WEDGELINE_COMMAND, is_running, run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster.etcd_installation import ensure_etcd_binary
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import EtcdMember, build_etcd_command, get_etcd_directory, get_peer_url, start_etcd
from wedgeline.cluster.local import LocalCluster
from wedgeline.cluster.parent_death import add_parent_death_signal
from wedgeline.registry.etcd import load_tls_credentials


@pytest.fixture
def members(create_cluster):
    """Three guarded members. The coordinators are down, so the only writes are the test's."""
    cluster = create_cluster(receiver_count=0)
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    return EtcdMembers(cluster)


def test_unguarded_etcd_erases_acknowledged_writes(tmp_path):
    members = EtcdMembers(LocalCluster.create(tmp_path, receiver_count=0))
    names = {get_peer_url(node): node.name for node in members.nodes}
    binary = ensure_etcd_binary(members.config)
    with contextlib.ExitStack() as stack:

        def start_member(index, is_new=False):
            command = build_etcd_command(binary, members.config, members.nodes[index], names, is_new)
            return stack.enter_context(start_etcd(command))

        def kill_member(index):
            processes[index].kill()
            processes[index].wait()

        processes = [start_member(index, is_new=True) for index in range(3)]
        members.write_keys(2, range(20))
        kill_member(2)
        members.write_keys(0, range(20, 70))
        assert members.count_keys(1) == 70
        kill_member(0)
        kill_member(1)
        members.wipe(1)
        start_member(2)
        processes[1] = start_member(1)

        def has_empty_member_started():  # It exits if member 2 does not listen yet.
            if processes[1].poll() is not None:
                processes[1] = start_member(1)
            return read_log_summary(get_etcd_directory(members.nodes[1]))

        wait_until(has_empty_member_started)
        assert members.count_keys(2) == 20
    for index in range(3):
        members.wipe(index)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_guard_waits_for_the_only_member_with_the_newest_writes(members, tmp_path, disk):
    members.copy_disk(1, tmp_path / "old")
    members.kill(2)
    members.write_keys(0, range(50))
    members.kill(0, 1)
    members.restore_disk(1, tmp_path / "old")
    if disk == "empty":
        members.wipe(1)

    members.start(2, 1)
    for index in (1, 2):
        members.wait_for_refusal(index, "may be on registry-0;")

    members.start(0)
    members.wait_for_voters()
    assert [members.count_keys(index) for index in range(3)] == [50, 50, 50]


def test_running_member_that_lags_is_not_joined_by_an_empty_one(members):
    members.cluster.signal_node("etcd-2", signal.SIGSTOP)
    members.write_keys(0, range(50))
    members.kill(0, 1)
    members.wipe(1)
    members.cluster.signal_node("etcd-2", signal.SIGCONT)

    members.start(1)
    members.wait_for_refusal(1, "may be on registry-0;")

    members.start(0)
    members.wait_for_voters()
    assert members.count_keys(1) == 50


def test_each_member_rejoins_under_a_new_id_and_an_old_id_is_never_used_again(members, tmp_path):
    def get_member_id(index):
        return read_log_summary(get_etcd_directory(members.nodes[index])).member_id

    members.copy_disk(0, tmp_path / "old")
    for index in range(3):
        old_id = get_member_id(index)
        members.kill(index)
        members.write_keys((index + 1) % 3, [index])
        members.start(index)
        members.wait_for_voters()
        assert get_member_id(index) != old_id

    members.kill(0, 1, 2)
    members.restore_disk(0, tmp_path / "old")
    members.start(0, 1, 2)
    members.wait_for_voters()
    assert members.count_keys(0) == 3


@pytest.mark.parametrize("lost_data", ["disk", "snapshots"])
def test_members_restart_after_the_log_was_compacted_into_a_snapshot(members, lost_data):
    async def write_entries():
        address = f"{members.nodes[0].host}:{members.nodes[0].etcd_client_port}"
        async with grpc.aio.secure_channel(address, load_tls_credentials(members.config)) as channel:
            put = rpc_pb2_grpc.KVStub(channel).Put
            for _ in range(55):
                await asyncio.gather(
                    *(put(rpc_pb2.PutRequest(key=b"filler")) for _ in range(200)), return_exceptions=True
                )

    asyncio.run(write_entries())
    members.write_keys(0, range(5))
    members.kill(2)
    members.start(2)
    members.wait_for_voters()
    assert list(get_etcd_directory(members.nodes[2]).glob("member/snap/*.snap"))

    members.kill(0, 1, 2)
    summaries = [read_log_summary(get_etcd_directory(node)) for node in members.nodes]
    voters = {get_peer_url(node): summary.member_id for node, summary in zip(members.nodes, summaries, strict=True)}
    assert all(summary.configurations[-1] == voters for summary in summaries)
    if lost_data == "disk":
        members.wipe(0)
    else:  # The log of member 2 starts after the snapshot that the leader sent.
        for path in get_etcd_directory(members.nodes[2]).glob("member/snap/*.snap"):
            path.unlink()
    members.start(0, 1, 2)
    members.wait_for_voters()
    assert [members.count_keys(index) for index in range(3)] == [5, 5, 5]


def test_empty_member_completes_a_quorum_of_two_voters(members):
    """Member 2 was killed between its removal and its promotion, and then member 1 lost its disk."""
    members.remove_voter(2, 0)
    members.write_keys(0, range(10))
    members.kill(1)
    members.wipe(1)

    members.start(1)
    assert members.count_keys(1) == 10
    members.start(2)
    members.wait_for_voters()


def test_empty_member_completes_a_quorum_that_has_a_learner(members):
    """Power failed while member 2 was rejoining, and member 1 lost its disk."""
    members.remove_voter(2, 0)
    peer = EtcdMember(members.config, members.nodes[0])

    def has_learner():
        with contextlib.suppress(wedgeline.UnavailableError):
            if any(member.isLearner for member in asyncio.run(peer.list_members())):
                return True
            asyncio.run(peer.add_learner(get_peer_url(members.nodes[2])))
        return False

    wait_until(has_learner)
    members.write_keys(0, range(10))
    members.kill(0, 1)
    members.wipe(1)

    members.start(0, 1, 2)
    members.wait_for_voters()
    assert members.count_keys(1) == 10


def test_restarted_voter_and_empty_member_wait_for_the_removed_third(members):
    members.remove_voter(2, 0)
    members.write_keys(0, range(10))
    members.kill(0, 1)
    members.wipe(1)

    members.start(0, 1)
    members.wait_for_refusal(0, "may be on registry-2;")  # An old disk 0 and a rejoining member 1 look the same.
    members.start(2)
    members.wait_for_voters()
    assert members.count_keys(1) == 10


def test_member_with_a_damaged_database_does_not_block_the_others(members):
    members.kill(2)
    members.write_keys(0, range(5))
    members.kill(0, 1)
    (get_etcd_directory(members.nodes[1]) / "member/snap/db").write_bytes(b"damaged" * 10_000)

    members.start(1, 0, 2)
    members.wait_for_voters()
    assert members.count_keys(1) == 5


def test_guards_survive_being_killed_at_random_moments(members):
    generator = random.Random(1)
    members.kill(0, 1, 2)

    def start_guard(index):
        options = ["--cluster", str(members.cluster.config_path), "--name", f"registry-{index}", "--only", "etcd"]
        return subprocess.Popen(add_parent_death_signal([*WEDGELINE_COMMAND, "registry", "serve", *options]))

    def restart_guard(index):
        pid = (report := members.get_reports()[index]) and report.etcd_pid
        guards[index].kill()
        guards[index].wait()
        if pid:
            wait_until(lambda: not is_running(pid))
        guards[index] = start_guard(index)

    guards = [start_guard(index) for index in range(3)]
    try:
        for round_index in range(4):
            members.write_keys(round_index % 3, [round_index])
            for _ in range(4):
                for index in generator.sample(range(3), generator.choice([1, 1, 2, 3])):
                    restart_guard(index)
                wait_until(lambda: all(members.get_reports()))
                time.sleep(generator.uniform(0, 0.6))
        members.wait_for_voters()
        assert [members.count_keys(index) for index in range(3)] == [4, 4, 4]
    finally:
        for guard in guards:
            guard.kill()
            guard.wait()


def test_cluster_is_bootstrapped_only_once(members):
    assert not (members.cluster.directory / "bootstrap").exists()
    members.kill(0, 1, 2)
    for index in range(3):
        members.wipe(index)

    result = run_cli("local", "up", members.cluster.directory, "--detach", expected_status=1)
    assert "bootstrapped before" in result.stderr


def test_five_nodes_survive_one_lost_host_and_the_restart_of_another(create_cluster):
    cluster = create_cluster(receiver_count=2, registry_node_count=5)
    members = EtcdMembers(cluster)
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("before", "processor")
        lost_index = int(client.get_status().coordinator[-1])
        restarted_index = (lost_index + 1) % 5
        for index in (lost_index, restarted_index):
            members.kill(index)
            cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
        members.wipe(lost_index)
        client.create_run("during", "processor", timeout=120)

        members.start(restarted_index)
        wait_until(lambda: members.get_reports()[restarted_index].is_voter)
        members.kill((lost_index + 2) % 5)  # The quorum now needs the restarted member.
        client.create_run("after", "processor", timeout=120)
        assert [run.name for run in client.list_runs()] == ["before", "during", "after"]


def test_restarted_member_replaces_a_learner_that_cannot_catch_up(create_cluster):
    members = EtcdMembers(create_cluster(receiver_count=0, registry_node_count=5))
    members.wait_for_voters()
    peer = EtcdMember(members.config, members.nodes[1])
    member_id, etcd_pid = members.read_log(4).member_id, members.get_reports()[4].etcd_pid

    def has_learner():
        with contextlib.suppress(wedgeline.UnavailableError):
            listed = asyncio.run(peer.list_members())
            if any(member.isLearner for member in listed):
                return True
            if member_id in [member.ID for member in listed]:
                asyncio.run(peer.remove_member(member_id))
            asyncio.run(peer.add_learner(get_peer_url(members.nodes[4])))
        return False

    os.kill(etcd_pid, signal.SIGSTOP)  # Its guard keeps answering.
    try:
        wait_until(has_learner)
        members.kill(0)
        members.start(0)
        wait_until(lambda: (report := members.get_reports()[0]) and report.is_voter, 120)
    finally:
        os.kill(etcd_pid, signal.SIGCONT)
