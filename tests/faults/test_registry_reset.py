"""`registry reset` starts an empty registry with a new id, deletes nothing, and cannot be undone by an old node."""

import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster import probes
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.node_process import NodeProcess
from wedgeline.cluster.reset import reset_registry
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.registry.dump import load_dump


@pytest.fixture
def members(create_cluster):
    """A registry that has the run `old`."""
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("old", None)
    members = EtcdMembers(cluster)
    for index in range(3):
        members.count_keys(index)  # The member then has the run.
    return members


def run_reset(cluster):
    return run_cli("registry", "reset", "--force", cluster=cluster).stdout


def describe_registry(cluster):
    """Return the id of the registry that serves, and the names of its runs."""
    with wedgeline.connect(cluster.config_path) as client:
        names = [run.name for run in client.list_runs(timeout=60)]
        return client.registry.registry_id, names


def list_dumped_runs(output):
    """Return the run names in each dump that `output` names, by registry id."""
    matches = re.findall(r"The newest dump of registry (\w+) is (\S+) on", output)
    return {registry_id: list(load_dump(Path(path)).runs_by_name) for registry_id, path in matches}


def test_reset_needs_force_and_keeps_the_log_and_a_dump_of_a_running_registry(members):
    cluster = members.cluster
    assert "--force" in run_cli("registry", "reset", cluster=cluster, expected_status=1).stderr
    old_id, names = describe_registry(cluster)
    assert names == ["old"]

    output = run_reset(cluster)
    new_id, names = describe_registry(cluster)
    assert (names, new_id != old_id, f"Started the empty registry {new_id}" in output) == ([], True, True)
    assert list_dumped_runs(output) == {old_id: ["old"]}
    assert all(report.is_voter for report in members.get_reports())
    for node in members.nodes:
        (directory,) = node.data_directory.glob("etcd-kept-*")
        assert read_log_summary(directory).newest_head.registry_id == old_id

    members.kill(0, 1, 2)
    members.start(0, 1, 2)
    assert describe_registry(cluster) == (new_id, [])


def test_reset_dumps_the_only_surviving_log(members):
    old_id, _ = describe_registry(members.cluster)
    members.lose_disks(0, 1)
    assert list_dumped_runs(run_reset(members.cluster)) == {old_id: ["old"]}
    assert describe_registry(members.cluster)[1] == []


def test_reset_starts_a_stopped_local_cluster_whose_disks_are_lost(members):
    cluster = members.cluster
    cluster.stop()
    for index in range(3):
        members.wipe(index)
    assert "No registry node that answered had a log to dump" in run_reset(cluster)
    cluster.start()
    assert describe_registry(cluster)[1] == []


@pytest.mark.parametrize("old_majority", ["stopped", "running"])
def test_old_majority_that_returns_joins_with_empty_logs(members, old_majority):
    cluster = members.cluster
    guards = [NodeProcess(cluster.directory, f"etcd-{index}") for index in (1, 2)]
    if old_majority == "stopped":
        members.kill(1, 2)
    for guard in guards:  # Their etcd members keep the old registry running, as beyond a network partition.
        guard.send_signal(signal.SIGSTOP)
    output = run_reset(cluster)
    assert "No answer from registry-1, registry-2" in output
    for guard in guards:
        guard.send_signal(signal.SIGCONT)
    members.start(1, 2)
    wait_until(lambda: all(report and report.state.generation for report in members.get_reports()))
    members.wait_for_voters()
    new_id, names = describe_registry(cluster)
    assert (names, f"Started the empty registry {new_id}" in output) == ([], True)
    assert all(list(node.data_directory.glob("*.dump")) for node in members.nodes)


def test_old_log_that_is_put_back_is_set_aside_again(members):
    run_reset(members.cluster)
    expected_registry = describe_registry(members.cluster)
    members.kill(0, 1, 2)
    for node in members.nodes:
        (node.data_directory / "etcd").rename(node.data_directory / "new")
        next(node.data_directory.glob("etcd-kept-*")).rename(node.data_directory / "etcd")
    members.start(0, 1, 2)
    members.wait_for_refusal(0, "no registry node has a log of the latest reset")
    members.kill(0, 1, 2)
    for node in members.nodes:
        (node.data_directory / "new").rename(node.data_directory / "etcd")
    members.start(0, 1, 2)
    assert describe_registry(members.cluster) == expected_registry


def test_old_disks_of_every_node_do_not_revive_the_old_registry(members, tmp_path):
    for index in range(3):
        members.copy_disk(index, tmp_path / str(index))
    run_reset(members.cluster)
    members.kill(0, 1, 2)
    for index in range(3):
        members.restore_disk(index, tmp_path / str(index))
    members.start(0, 1, 2)
    for index in range(3):
        members.wait_for_refusal(index, "a reset has replaced the registry in these logs")
    result = run_cli("registry", "recover", cluster=members.cluster, expected_status=1)
    assert "a reset has replaced" in result.stderr


def test_reset_that_is_interrupted_after_one_node_stops_the_old_registry_and_can_be_repeated(members):
    cluster = members.cluster
    old_id, _ = describe_registry(cluster)
    future_generation = 1 << 50  # As after a reset on a host whose clock was far ahead.
    probes.end_log(members.nodes[1], cluster.config.load_credential(), future_generation)
    for index in range(3):
        members.wait_for_refusal(index, "repeat `wedgeline registry reset --force`")
    assert "registry reset" in run_cli("registry", "recover", cluster=cluster, expected_status=1).stderr

    assert list_dumped_runs(run_reset(cluster)) == {old_id: ["old"]}
    assert describe_registry(cluster)[1] == []
    assert {report.state.generation for report in members.get_reports()} == {future_generation + 1}


def test_concurrent_resets_leave_one_registry(members, monkeypatch):
    def attempt_reset(_):
        try:
            return reset_registry(members.config)
        except (PreconditionError, UnavailableError) as error:
            return str(error)

    monkeypatch.setattr("wedgeline.cluster.reset.JOIN_TIMEOUT", 0)
    with ThreadPoolExecutor() as executor:
        output = " ".join(executor.map(attempt_reset, range(2)))
    members.wait_for_voters()
    registry_id, names = describe_registry(members.cluster)
    assert (names, f"Started the empty registry {registry_id}" in output) == ([], True)
    logs = [read_log_summary(node.data_directory / "etcd") for node in members.nodes]
    assert {log.newest_head.registry_id for log in logs} == {registry_id}


def test_reset_names_the_last_dump_of_each_history(members, tmp_path):
    cluster = members.cluster
    old_id, _ = describe_registry(cluster)
    for index in (0, 1):
        members.copy_disk(index, tmp_path / str(index))
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("confirmed", None)
    members.count_keys(2)
    run_cli("registry", "dump", tmp_path / "confirmed.dump", cluster=cluster)
    cluster.stop()
    for index in (0, 1):
        members.restore_disk(index, tmp_path / str(index))
    members.start(0, 1)
    cluster.start_node("coordinator-0")
    run_cli("registry", "recover", "--lost", "registry-2", cluster=cluster)
    with wedgeline.connect(cluster.config_path, timeout=120) as client:
        client.get_run("old").set_labels({"history": "rolled back"})
    arguments = "registry", "dump", tmp_path / "confirmed.dump", "--force"
    assert "as after a rollback" in run_cli(*arguments, cluster=cluster, expected_status=1).stderr
    cluster.stop()

    output = run_reset(cluster)
    assert list(list_dumped_runs(output)) == [old_id]
    run_names = [list(load_dump(Path(path)).runs_by_name) for path in re.findall(r"(\S+\.dump) on", output)]
    assert sorted(run_names) == [["old"], ["old", "confirmed"]]


def test_log_is_dumped_although_its_disk_cannot_take_a_copy(members):
    old_id, _ = describe_registry(members.cluster)
    members.lose_disks(0, 1)
    (members.nodes[2].data_directory / "private").touch()
    assert list_dumped_runs(run_reset(members.cluster)) == {old_id: ["old"]}


def test_log_that_a_reset_could_not_dump_is_dumped_later(members, tmp_path):
    cluster = members.cluster
    old_id, _ = describe_registry(cluster)
    members.lose_disks(0, 1)
    members.kill(2)
    directory = members.nodes[2].data_directory
    position = read_log_summary(directory / "etcd").newest_head.position
    (obstacle := directory / f"registry-{old_id}-{position.epoch}-{position.batch}.dump").mkdir()
    members.start(2)
    (log_directory,) = re.findall(r"has no dump: .* --log (\S+)`", run_reset(cluster))
    run_cli("registry", "dump", tmp_path / "dumps/old.dump", "--log", log_directory, cluster=cluster)
    assert list(load_dump(tmp_path / "dumps/old.dump").runs_by_name) == ["old"]
    arguments = "registry", "dump", tmp_path / "live.dump", "--log", directory / "etcd"
    assert "etcd-kept-TIME" in run_cli(*arguments, cluster=cluster, expected_status=2).stderr
    obstacle.rmdir()
    assert list_dumped_runs(run_reset(cluster))[old_id] == ["old"]


def test_forced_dump_replaces_one_of_its_own_registry_only(members, tmp_path):
    cluster, path = members.cluster, tmp_path / "registry.dump"
    path.write_text("not a dump")
    for _ in range(2):
        run_cli("registry", "dump", path, "--force", cluster=cluster)
    run_reset(cluster)
    assert "another registry" in run_cli("registry", "dump", path, "--force", cluster=cluster, expected_status=1).stderr
    assert list(load_dump(path).runs_by_name) == ["old"]
