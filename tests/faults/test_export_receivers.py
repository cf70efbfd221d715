"""`export cluster` and `cluster purge` read every disk of every receiver, or name what they could not read."""

import contextlib
import shutil
import signal
from unittest import mock

import msgspec
import pytest

import wedgeline
from tests.faults.test_cluster_export import create_frames, create_run, list_segments
from tests.support import run_cli, wait_until
from tests.support.registry_loss import destroy_registry, read_frames, start_empty_registry, wait_for_earlier_records
from wedgeline.cluster import local, probes
from wedgeline.cluster.reset import reset_registry
from wedgeline.cluster_export.export import export_cluster
from wedgeline.cluster_export.purge import purge_cluster
from wedgeline.cluster_export.survey import survey_receivers
from wedgeline.protocol.placement import ReceiverState


def select_receivers(config, receiver_count):
    return msgspec.structs.replace(config, receivers=config.receivers[:receiver_count])


def wait_for_stored_states(cluster, expected_states):
    """Wait until the metadata of receiver-0 has the receivers with `expected_states`, in the order of their names."""

    def read_states():
        block = (cluster.directory / "receiver-0/metadata").read_bytes()
        return [state for state in ("active", "retired") for _ in range(block.count(f'"{state}"'.encode()) // 2)]

    wait_until(lambda: read_states() == expected_states)


def wait_for_new_lists(cluster, receiver_count):
    """Wait until that many receivers have restarted under the new registry, and have its list."""

    def count_new_lists():
        with contextlib.suppress(wedgeline.UnavailableError):
            return sum(each.generation > 0 for each in survey_receivers(cluster.config).known_receivers)

    wait_until(lambda: count_new_lists() == receiver_count)


@pytest.mark.parametrize("is_reset", [False, True])
def test_receivers_that_the_cluster_file_lacks_are_read_or_named(cluster, tmp_path, is_reset):
    wait_for_stored_states(cluster, ["active"] * 3)
    cluster.signal_node("receiver-0", signal.SIGKILL)
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(4))
    destroy_registry(cluster)
    cluster.start_node("receiver-0")
    cluster.signal_node("receiver-2", signal.SIGKILL)
    outdated_config = select_receivers(cluster.config, 1)
    if is_reset:
        cluster.start_registry_nodes()
        reset_registry(outdated_config)
        wait_for_new_lists(cluster, 2)
    (problem,) = export_cluster(outdated_config, tmp_path, job_count=2).problems
    assert problem.startswith("receiver-2 is absent")
    assert read_frames(tmp_path / "run") == create_frames("run", range(4))
    if is_reset:
        assert purge_cluster(outdated_config, tmp_path, job_count=1).problems == [problem]
        run_cli("drain", "receiver-2", "--dead", "--detach", cluster=cluster)
        wait_until(lambda: not export_cluster(outdated_config, tmp_path, job_count=1).problems)
        assert purge_cluster(outdated_config, tmp_path, job_count=1).problems == []
        assert {path.parent.name for path in list_segments(cluster)} == {"receiver-2"}


def test_retired_receiver_that_is_stopped_stays_retired_and_fails_no_export(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(4)).finish(4)
    run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
    run_cli("drain", "receiver-2", cluster=cluster)
    wait_for_stored_states(cluster, ["active", "active", "retired"])
    cluster.signal_node("receiver-2", signal.SIGKILL)
    destroy_registry(cluster)
    start_empty_registry(cluster)
    wait_for_new_lists(cluster, 2)
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: client.get_status().receivers[2].state == ReceiverState.RETIRED)
    report = export_cluster(select_receivers(cluster.config, 2), tmp_path / "export", None, tmp_path / "old.dump", 1)
    assert (report.problems, report.has_omissions) == ([], False)
    assert read_frames(tmp_path / "export/run") == create_frames("run", range(4))


def make_directory_unreadable(cluster, name):
    """A loop of symbolic links fails each call with ELOOP, also for root."""
    (path,) = (cluster.directory / name).glob("registry-*")
    path.rename(path.with_name("moved"))
    path.symlink_to(path.name)


def remove_directory(cluster, name):
    shutil.rmtree((cluster.directory / name).rename(cluster.directory / "removed"), ignore_errors=True)


def restart_on_empty_directory(cluster, name):
    cluster.signal_node(name, signal.SIGKILL)
    (cluster.directory / name).rename(cluster.directory / "unmounted")
    with mock.patch.object(local, "REJOIN_TIMEOUT", 0):  # It takes no frames, so it never counts as joined.
        cluster.start_node(name)
    wait_until(lambda: name in probes.probe_receivers(cluster.config))


@pytest.mark.parametrize("command", ["export", "purge"])
@pytest.mark.parametrize("inject_fault", [make_directory_unreadable, remove_directory, restart_on_empty_directory])
def test_disk_that_goes_away_during_the_command_is_named(create_cluster, tmp_path, command, inject_fault):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        for name in ("first", "second"):
            create_run(client, name, range(4))
    reset_registry(cluster.config)
    wait_for_earlier_records(cluster, True)

    def report_progress(completed_count, _):
        if completed_count == 1:
            inject_fault(cluster, "receiver-1")

    if command == "export":
        report = export_cluster(cluster.config, tmp_path, job_count=1, report_progress=report_progress)
    else:
        export_cluster(cluster.config, tmp_path, job_count=1)
        report = purge_cluster(cluster.config, tmp_path, job_count=1, report_progress=report_progress)
    assert report.problems and all(problem.startswith("receiver-1") for problem in report.problems)
    assert read_frames(tmp_path / "second") == create_frames("second", range(4))


def test_disk_that_a_receiver_had_before_its_replacement_is_named(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2)
    restart_on_empty_directory(cluster, "receiver-1")
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(4))
    (disk_id,) = survey_receivers(cluster.config).replies["receiver-1"].disks
    wait_until(lambda: disk_id.encode() in (cluster.directory / "receiver-0/metadata").read_bytes())
    destroy_registry(cluster)
    cluster.signal_node("receiver-1", signal.SIGKILL)
    shutil.rmtree(cluster.directory / "receiver-1")
    (cluster.directory / "unmounted").rename(cluster.directory / "receiver-1")
    cluster.start_node("receiver-1")
    (problem,) = export_cluster(cluster.config, tmp_path, job_count=1).problems
    assert problem.startswith("receiver-1: its data directory is new or outdated")


def test_export_from_outdated_files_on_every_receiver_says_that_later_runs_can_be_lacking(create_cluster, tmp_path):
    cluster, names = create_cluster(receiver_count=2), ("receiver-0", "receiver-1")

    def move_directories(move_directory):
        for name in names:
            cluster.signal_node(name, signal.SIGKILL)
        for name in names:
            move_directory(cluster.directory / name, cluster.directory / f"outdated-{name}")
            cluster.start_node(name)

    def unmount_disk(path, outdated_path):
        shutil.rmtree(path)
        outdated_path.rename(path)

    with wedgeline.connect(cluster.config_path) as client:
        run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
        create_run(client, "early", range(4))
        move_directories(shutil.copytree)
        create_run(client, "late", range(4))
        run_cli("registry", "dump", tmp_path / "new.dump", cluster=cluster)
    destroy_registry(cluster)
    move_directories(unmount_disk)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)

    def run_export(*options, expected_status=0):
        arguments = "export", "cluster", tmp_path / "export", "--jobs", 1, *options
        return run_cli(*arguments, cluster=cluster, expected_status=expected_status)

    for options in ((), ("--dump", tmp_path / "old.dump")):
        result = run_export(*options)
        assert "the newest run that was found is early, created 2" in result.stdout
        assert "no dump or archive confirms 4 frames" in result.stdout
        assert "nothing confirms that the receivers are on the disks" in result.stderr
    result = run_export("--dump", tmp_path / "new.dump", expected_status=3)
    assert ("late: 0 of 4 frames" in result.stdout, "nothing confirms" in result.stderr) == (True, False)
    assert "no dump or archive confirms" not in result.stdout
