"""`registry recover` loses nothing or refuses, and a rollback halts the registry until the newest disks return."""

import os
import signal

import pytest
from msgspec.structs import replace

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster import probes
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.node_process import NodeProcess
from wedgeline.cluster.recovery import recover_registry
from wedgeline.errors import StaleTokenError
from wedgeline.protocol.messages import Position


def run_recover(cluster, *arguments, expected_status=0):
    result = run_cli("registry", "recover", *arguments, cluster=cluster, expected_status=expected_status)
    return result.stderr if expected_status else result.stdout


def wait_for_receiver_positions(cluster):
    """Return when each receiver has seen a position that follows every earlier write."""
    for _ in range(2):  # The first reply can be to a request that was in flight.
        old_reports = probes.probe_receivers(cluster.config)
        wait_until(
            lambda old_reports=old_reports: all(
                report.seen_position > old_reports[name].seen_position
                for name, report in probes.probe_receivers(cluster.config).items()
            )
        )


def test_recover_keeps_the_writes_that_one_survivor_lacks_and_the_lost_node_rejoins(create_cluster):
    cluster = create_cluster(receiver_count=2)
    members = EtcdMembers(cluster)
    with wedgeline.connect(cluster.config_path) as client:
        assert "nothing to recover" in run_recover(cluster)
        members.kill(1)
        run = client.create_run("run", "processor", wedge_size=1, attachments={"geometry": b"own"})
        with run.open_sender() as sender:
            sender.send_frames(0, [b"first", b"second"])
            sender.flush()
            client.claim_wedge("processor", timeout=60).commit(b"result")
            revoked_lease = client.claim_wedge("processor", timeout=60)
            revoked_lease.release()
            client.create_run("deleted", None).delete(force=True)
            members.kill(2, 0)
            members.start(0, 1)
            members.wait_for_refusal(1, "registry recover")

            assert "no answer from registry-2" in run_recover(cluster, "--lost", "registry-1", expected_status=1)
            assert "continues without registry-2" in run_recover(cluster, "--lost", "registry-2")
            sender.send_frame(2, b"third").result(60)
        cluster.signal_node("receiver-1", signal.SIGKILL)  # The count must not depend on a second copy.
        run.finish(timeout=60)
        assert run.get_status().frame_count == 3
        assert [each.name for each in client.list_runs()] == ["run"]
        assert (run.get_result(0).payload, run.attachments["geometry"]) == (b"result", b"own")
        assert [frame.payload for frame in run.iter_frames(range(9))] == [b"first", b"second", b"third"]
        assert client.claim_wedge("processor", timeout=60).token > revoked_lease.token
        with pytest.raises(StaleTokenError):
            revoked_lease.renew()
    members.start(2)
    members.wait_for_voters()


@pytest.mark.parametrize("other_nodes", ["down", "empty", "one down and one empty"])
def test_recover_refuses_a_minority_of_the_logs_and_changes_nothing(create_cluster, other_nodes):
    members = EtcdMembers(create_cluster(receiver_count=0))
    members.write_keys(0, range(5))
    members.kill(0, 1, 2)
    empty_indexes = {"down": [], "empty": [1, 2], "one down and one empty": [1]}[other_nodes]
    for index in empty_indexes:
        members.wipe(index)
    members.start(0, *empty_indexes)
    assert "`wedgeline registry reset --force`" in run_recover(members.cluster, expected_status=1)
    assert [report.etcd_pid for report in members.get_reports() if report] == [None] * (1 + len(empty_indexes))


def test_recover_needs_no_key_of_etcd(create_cluster, tmp_path):
    """The roles other than `registry` have the admin credential, but not the TLS directory."""
    members = EtcdMembers(create_cluster(receiver_count=0))
    config = members.config
    config = replace(config, etcd=replace(config.etcd, tls_directory=tmp_path / "absent"))
    members.kill(1, 2)
    members.start(1)
    outcome = recover_registry(config)
    assert "continues without registry-2" in outcome and "That is unverified for registry-" in outcome


def test_open_sender_outlasts_a_refused_recovery_and_continues_when_the_disks_return(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2)
    members = EtcdMembers(cluster)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frame(0, b"before").result(60)
            members.kill(0, 1, 2)
            for index in range(3):
                members.nodes[index].data_directory.rename(tmp_path / str(index))
            members.start(0, 1, 2)
            assert "registry reset" in run_recover(cluster, expected_status=1)
            sender.send_frame(1, b"during").result(60)
            members.kill(0, 1, 2)
            for index in range(3):
                members.restore_disk(index, tmp_path / str(index))
            members.start(0, 1, 2)
        assert [frame.payload for frame in run.iter_frames(range(9))] == [b"before", b"during"]


@pytest.mark.parametrize("witness", ["running receivers", "late receivers"])
def test_rollback_halts_until_the_newest_disks_return(create_cluster, tmp_path, witness):
    cluster = create_cluster(receiver_count=2)
    members, receiver_names = EtcdMembers(cluster), ["receiver-0", "receiver-1"]
    for index in range(3):
        members.copy_disk(index, tmp_path / f"old-{index}")
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
    wait_for_receiver_positions(cluster)
    for name in receiver_names if witness == "late receivers" else ():
        cluster.signal_node(name, signal.SIGSTOP)
    members.kill(0, 1, 2)
    for index in range(3):
        members.nodes[index].data_directory.rename(tmp_path / f"newest-{index}")
        (tmp_path / f"old-{index}").rename(members.nodes[index].data_directory)
    members.start(0, 1, 2)
    for name in receiver_names:
        cluster.signal_node(name, signal.SIGCONT)
    wait_until(lambda: not any(report.etcd_pid for report in members.get_reports()))
    for index in range(3):
        members.wait_for_refusal(index, "lost confirmed writes")
    assert "lost confirmed writes" in run_recover(cluster, expected_status=1)

    for index in (0, 1):  # A majority suffices.
        members.kill(index)
    for index in (0, 1):
        members.restore_disk(index, tmp_path / f"newest-{index}")
    members.start(0, 1)
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_run("run", timeout=60).read_frame(0) == b"frame"
        client.create_run("next", None)
    members.wait_for_voters()


def signal_receivers(cluster, signal_number):
    for receiver in cluster.config.receivers:
        cluster.signal_node(receiver.name, signal_number)


def serve_rolled_back_disks(cluster, tmp_path):
    """Store a run, and roll all disks back to before it, while the receivers are paused.

    Return when the rolled-back logs serve, and have a later term and a later epoch than the newest logs.
    """
    members, coordinator_names = EtcdMembers(cluster), [f"coordinator-{index}" for index in range(3)]
    for index in range(3):
        members.copy_disk(index, tmp_path / f"old-{index}")
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("run", None)
    wait_for_receiver_positions(cluster)
    signal_receivers(cluster, signal.SIGSTOP)
    for name in coordinator_names:
        cluster.signal_node(name, signal.SIGKILL)
    members.kill(0, 1, 2)
    newest_log = max(map(members.read_log, range(3)), key=lambda log: log.position)
    for index in range(3):
        members.nodes[index].data_directory.rename(tmp_path / f"newest-{index}")
        (tmp_path / f"old-{index}").rename(members.nodes[index].data_directory)
    members.start(0, 1, 2)
    members.wait_for_voters()
    members.raise_term(newest_log.position[0] + 1)
    position = Position()
    while position.epoch <= newest_log.newest_head.position.epoch:  # Each start of a coordinator begins an epoch.
        cluster.signal_node("coordinator-0", signal.SIGKILL)
        cluster.start_node("coordinator-0")
        with wedgeline.connect(cluster.config_path) as client:
            assert client.list_runs() == []
            position = client.registry.seen_position
    wait_until(lambda: (head := members.read_log(2).head) and head.position >= position)
    return members


def restore_newest_disks(members, tmp_path):
    members.cluster.signal_node("coordinator-0", signal.SIGKILL)
    members.kill(0, 1)
    for index in (0, 1):
        members.restore_disk(index, tmp_path / f"newest-{index}")
    members.start(0, 1, 2)
    members.cluster.start_node("coordinator-0")
    with wedgeline.connect(members.cluster.config_path) as client:
        assert [run.name for run in client.list_runs()] == ["run"]


def test_member_that_misses_the_halt_is_stopped_and_rejoins_the_newest_disks(create_cluster, tmp_path):
    members = serve_rolled_back_disks(create_cluster(receiver_count=2), tmp_path)
    members.cluster.signal_node("etcd-2", signal.SIGSTOP)
    lagging_log = members.read_log(2)
    signal_receivers(members.cluster, signal.SIGCONT)
    wait_until(lambda: not any(report.etcd_pid for report in members.get_reports()))
    members.wait_for_refusal(2, "lost confirmed writes")
    (kept_directory,) = members.nodes[2].data_directory.glob("etcd-kept-*")
    assert read_log_summary(kept_directory) == lagging_log and not lagging_log.halt_reason
    restore_newest_disks(members, tmp_path)
    members.wait_for_voters()


def test_guard_that_stops_first_does_not_rejoin_the_halted_quorum(create_cluster, tmp_path):
    """Its new member would have no log when the others stop, and so would never read the halt."""
    members = serve_rolled_back_disks(create_cluster(receiver_count=2), tmp_path)
    member_id = members.read_log(2).member_id
    guard_pids = [NodeProcess(members.cluster.directory, f"etcd-{index}").get_pid() for index in (0, 1)]
    for pid in guard_pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        signal_receivers(members.cluster, signal.SIGCONT)
        members.wait_for_refusal(2, "lost confirmed writes")
        assert members.count_keys(0) == 0  # The halted quorum still answers a linearizable read.
        assert members.read_log(2).member_id == member_id
    finally:
        for pid in guard_pids:
            os.kill(pid, signal.SIGCONT)


def test_rolled_back_log_without_a_halt_does_not_outrank_the_newest_disks(create_cluster, tmp_path):
    members = serve_rolled_back_disks(create_cluster(receiver_count=2), tmp_path)
    members.kill(2)
    signal_receivers(members.cluster, signal.SIGCONT)
    for index in (0, 1):
        members.wait_for_refusal(index, "lost confirmed writes")
    rolled_back_log, newest_log = members.read_log(2), read_log_summary(tmp_path / "newest-0/etcd")
    assert not rolled_back_log.halt_reason and rolled_back_log.position > newest_log.position
    assert rolled_back_log.head.position > newest_log.newest_head.position
    restore_newest_disks(members, tmp_path)
    members.wait_for_refusal(2, "is a rolled-back copy")
    assert members.read_log(2) == rolled_back_log
