import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import wedgeline
from tests.support import WEDGELINE_COMMAND, is_running, run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster import local
from wedgeline.cluster.local import LocalCluster
from wedgeline.cluster.node_process import NodeProcess, get_start_time
from wedgeline.errors import UnavailableError

SMALL_POOL = {"buffer_pool": "64MiB"}
# This receiver starts to fault its pools in two seconds after it has reached the registry.
SLOW_POOL_RECEIVER_PROGRAM = """
import time
from wedgeline.cli.main import main
from wedgeline.receiver.context import ReceiverContext

populate_pools = ReceiverContext.populate_pools

def populate_pools_late(context):
    while not context.admission.is_serving:
        time.sleep(0.02)
    time.sleep(2)
    populate_pools(context)

ReceiverContext.populate_pools = populate_pools_late
main()
"""


def read_nodes(directory):
    return {node["name"]: node for node in json.loads(run_cli("local", "status", directory, "--json").stdout)["nodes"]}


@pytest.fixture
def stopped_cluster(tmp_path):
    cluster = LocalCluster.create(tmp_path / "a cluster", receiver_count=2, receiver_settings=SMALL_POOL)
    yield cluster
    cluster.stop()
    shutil.rmtree(cluster.directory)


def test_commands_restart_nodes_and_the_whole_cluster_without_losing_data(stopped_cluster):
    directory = stopped_cluster.directory
    run_cli("local", "up", directory, "--workers", 1, "--detach")
    nodes = read_nodes(directory)
    assert [node["role"] for node in nodes.values()] == ["etcd"] * 3 + ["coordinator"] * 3 + ["receiver"] * 2 + [
        "worker"
    ]
    wait_until(lambda: [node.role for node in stopped_cluster.get_nodes() if node.is_leader] == ["etcd", "coordinator"])
    with wedgeline.connect(stopped_cluster.config_path) as client:
        run = client.create_run("run", processor="synthetic")
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        run.finish(frame_count=1)
        run.wait_until_complete(timeout=60)

    for name in ("etcd-0", "coordinator-1", "receiver-0", "worker-0"):
        os.kill(nodes[name]["pid"], signal.SIGKILL)
        run_cli("local", "start", directory, name)
        earlier_nodes, nodes = nodes, read_nodes(directory)
        assert [key for key in nodes if nodes[key]["pid"] != earlier_nodes[key]["pid"]] == [name]
        assert is_running(nodes[name]["pid"])

    stopped_cluster.signal_node("receiver-1", signal.SIGSTOP)
    start_times = {name: get_start_time(node["pid"]) for name, node in nodes.items()}
    run_cli("local", "down", directory)
    assert [name for name, node in nodes.items() if get_start_time(node["pid"]) == start_times[name]] == []
    assert {node["pid"] for node in read_nodes(directory).values()} == {None}

    assert "2 receivers" in run_cli("local", "up", directory, "--receivers", 1, expected_status=2).stderr
    run_cli("local", "up", directory, "--receivers", 3, "--detach")
    assert read_nodes(directory)["receiver-2"]["pid"]
    with wedgeline.connect(stopped_cluster.worker_config_path) as client:
        assert client.get_run("run").read_frame(0) == b"frame"
        assert client.get_run("run").get_status().watermark == 1


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_foreground_cluster_ends_with_its_command(stopped_cluster, signal_number):
    command = [*WEDGELINE_COMMAND, "local", "up", stopped_cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "ready" in process.stdout.readline()
            pids = [node.pid for node in stopped_cluster.get_nodes()]
        finally:
            process.send_signal(signal_number)
    assert process.returncode == (0 if signal_number == signal.SIGINT else -signal_number)
    wait_until(lambda: not any(map(is_running, pids)))


@pytest.mark.parametrize("name", ["receiver-0", "etcd-0"])
def test_port_in_use_is_named_and_nothing_is_left_running(stopped_cluster, name):
    config = stopped_cluster.config
    port = config.receivers[0].port if name == "receiver-0" else config.registry_nodes[0].etcd_peer_port
    with socket.create_server(("127.0.0.1", port)), pytest.raises(UnavailableError, match=f"{name} .*{port}.*in use"):
        stopped_cluster.start()
    assert {node.pid for node in stopped_cluster.get_nodes()} == {None}


def test_stop_waits_for_the_child_of_a_killed_launch_guard(stopped_cluster, monkeypatch):
    """The child stands in for an etcd that is in `fsync`: it exits 1 s after its parent, which ignores SIGTERM."""
    script = """
import os, signal, time
signal.signal(signal.SIGTERM, signal.SIG_IGN)
read_descriptor, write_descriptor = os.pipe()
if os.fork():
    signal.pause()
os.dup2(read_descriptor, 0)
os.closerange(3, 65536)
print(os.getpid(), flush=True)
os.read(0, 1)
time.sleep(1)
"""
    monkeypatch.setattr(local, "STOP_TIMEOUT", 0)
    guard = NodeProcess(stopped_cluster.directory, "etcd-0")
    guard.start([sys.executable, "-c", script], has_parent_death_signal=True)
    child_pid = int(wait_until(guard.read_last_log_line))
    start_time = get_start_time(child_pid)
    stopped_cluster.stop()
    assert get_start_time(child_pid) != start_time


def test_cluster_is_ready_only_when_its_pools_are_resident(stopped_cluster):
    stopped_cluster.receiver_command = [sys.executable, "-c", SLOW_POOL_RECEIVER_PROGRAM, "receiver", "serve"]
    stopped_cluster.start()
    for node in stopped_cluster.get_nodes():
        if node.role == "receiver":
            status = Path(f"/proc/{node.pid}/status").read_text()
            assert int(status.split("RssShmem:")[1].split()[0]) >= 64 << 10


def test_reused_pid_is_not_signalled(stopped_cluster):
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as other_process:
        (stopped_cluster.directory / "pids").mkdir()
        (stopped_cluster.directory / "pids/receiver-0.pid").write_text(str(other_process.pid))
        stopped_cluster.stop()
        other_process.communicate(b"\n")
    assert other_process.returncode == 0


def test_clusters_created_at_once_share_no_port(tmp_path):
    with ThreadPoolExecutor(8) as executor:
        clusters = list(executor.map(LocalCluster.create, [tmp_path / str(index) for index in range(8)]))
    ports = [node.port for cluster in clusters for node in (*cluster.config.registry_nodes, *cluster.config.receivers)]
    assert len(set(ports)) == len(ports)


def test_unknown_directory_and_node_are_explained(stopped_cluster, tmp_path):
    assert "no local cluster" in run_cli("local", "status", tmp_path, expected_status=1).stderr
    assert "receiver-1" in run_cli("local", "start", stopped_cluster.directory, "other", expected_status=2).stderr


def test_combined_registry_node_relaunches_etcd_and_keeps_its_coordinator(create_cluster):
    cluster = create_cluster(receiver_count=0)
    members = EtcdMembers(cluster)
    members.kill(0)
    cluster.signal_node("coordinator-0", signal.SIGKILL)
    command = [*WEDGELINE_COMMAND, "registry", "serve", "--cluster", cluster.config_path, "--name", "registry-0"]
    with subprocess.Popen(command) as process:
        try:
            members.wait_for_voters()
            first_pid = members.get_reports()[0].etcd_pid
            os.kill(first_pid, signal.SIGKILL)
            wait_until(lambda: members.get_reports()[0].etcd_pid not in (None, first_pid))
            wait_until(lambda: run_cli("cluster", "check", cluster=cluster, expected_status=None).returncode == 0)
            second_pid = members.get_reports()[0].etcd_pid
            start_time = get_start_time(second_pid)
        finally:
            process.terminate()
    assert process.returncode == 0
    assert get_start_time(second_pid) != start_time


def test_up_sets_the_sizes_of_present_and_future_receivers(tmp_path):
    run_cli("local", "up", tmp_path, "--buffer-pool", "1kB", "--detach", expected_status=2)
    assert not list(tmp_path.iterdir())
    cluster = LocalCluster.create(tmp_path, receiver_count=1)
    try:
        run_cli("local", "up", tmp_path, "--receivers", 2, "--buffer-pool", "64MiB", "--capacity", "100MB", "--detach")
        cluster.add_receiver()
        assert {(node.buffer_pool, node.capacity) for node in cluster.config.receivers} == {(64 << 20, 100_000_000)}
        run_cli("simulate", "run", "--frames", 10, "--frame-size", "1MB", cluster=cluster)
    finally:
        cluster.stop()
        shutil.rmtree(tmp_path)
