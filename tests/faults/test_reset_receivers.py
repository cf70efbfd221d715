"""Receivers across resets of the registry."""

import contextlib
import shutil
import signal

import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from tests.support.resets import purge_stored_records, read_stored_frames, reset_registry
from tests.unit.storage.harness import RecordingStore
from wedgeline.cluster import probes
from wedgeline.protocol import control
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import Health
from wedgeline.rpc.connection_pool import open_data_connection
from wedgeline.rpc.control_channel import ControlChannel
from wedgeline.rpc.stored_records import StoredRecordClient
from wedgeline.storage.binding import compute_cluster_id


def save_run(cluster, payload):
    """Return the registry id and the frame set id of a new run with one frame."""
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frame(0, payload)
        run.finish()
        assert [frame.payload for frame in run.iter_frames([0])] == [payload]
        return client.registry.registry_id, run.info.frame_set_id


def get_report(cluster, index=0):
    return probes.get_receiver_report(cluster.config.receivers[index], cluster.config.load_credential(), timeout=60)


def test_receiver_that_missed_two_resets_keeps_its_records_until_they_are_purged(create_cluster):
    cluster = create_cluster(receiver_count=2)
    config = cluster.config
    first_id, frame_set_id = save_run(cluster, b"first")
    EtcdMembers(cluster).lose_disks()
    assert read_stored_frames(config, first_id, frame_set_id) == {0: [b"first"] * 2}
    with pytest.raises(wedgeline.PreconditionError, match="present one"):
        purge_stored_records(config, first_id)
    cluster.signal_node("receiver-0", signal.SIGKILL)
    second_id, third_id = reset_registry(cluster), reset_registry(cluster)
    cluster.start_node("receiver-0")
    assert save_run(cluster, b"third")[0] == third_id == get_report(cluster).registry_id
    assert read_stored_frames(config, first_id, frame_set_id) == {0: [b"first"] * 2}
    with contextlib.closing(StoredRecordClient(config.load_credential())) as stored_records:
        registries = stored_records.list_registries(config.receivers[0])
    assert (registries.registry_id, registries.earlier_registry_ids, registries.problems) == (third_id, [first_id], [])
    for registry_id in (first_id, second_id):
        with pytest.raises(wedgeline.RegistryResetError):
            open_data_connection(config.receivers[0], config.load_credential(), registry_id)
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_status().health == Health.CRITICAL
        assert "export cluster DIR" in run_cli("status", "--check", cluster=cluster, expected_status=1).stderr
        purge_stored_records(config, first_id)
        wait_until(lambda: client.get_status().health != Health.CRITICAL)
        assert [frame.payload for frame in client.get_run("run").iter_frames([0])] == [b"third"]
    assert not list(cluster.directory.glob("receiver-*/registry-*"))


def test_empty_directory_takes_no_frame_after_a_reset_until_it_is_accepted(cluster):
    directory = cluster.directory / "receiver-0"
    cluster.signal_node("receiver-0", signal.SIGKILL)
    shutil.rmtree(directory)
    directory.mkdir()
    reset_registry(cluster)
    cluster.start_node("receiver-0")
    wait_until(lambda: "accept-disks receiver-0" in (get_report(cluster).health.problem or ""))
    save_run(cluster, b"frame")
    assert not list(directory.glob("*.segment"))
    run_cli("receiver", "accept-disks", "receiver-0", cluster=cluster)
    wait_until(lambda: get_report(cluster).health.accepts_frames)


def test_drain_names_the_earlier_records_and_completes_after_their_purge(cluster):
    first_id, _ = save_run(cluster, b"first")
    reset_registry(cluster)
    assert "cluster purge DIR" in run_cli("drain", "receiver-0", cluster=cluster, expected_status=1).stderr
    purge_stored_records(cluster.config, first_id)
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: client.get_status().receivers[0].state == ReceiverState.RETIRED)


def test_receiver_has_stored_the_position_of_a_deletion_when_it_executes_it(create_cluster, monkeypatch):
    cluster = create_cluster(receiver_count=2)
    directory = cluster.directory / "receiver-0"
    save_run(cluster, b"frame")
    with wedgeline.connect(cluster.config_path) as client:
        run, answers, receive_answer = client.get_run("run"), [], ControlChannel._receive_route_answer

        def record_answer(channel, route, answer, now):
            answers.append(answer)
            receive_answer(channel, route, answer, now)

        with monkeypatch.context() as context:  # The client's latest position can be past that of the deletion.
            context.setattr(ControlChannel, "_receive_route_answer", record_answer)
            run.delete(force=True)
    deletion_position = next(answer.position for answer in answers if isinstance(answer.reply, control.Done))
    assert deletion_position.batch
    wait_until(lambda: not list(directory.glob("*.segment")), interval=0.001)
    cluster.signal_node("receiver-0", signal.SIGKILL)
    with RecordingStore(directory, cluster_id=compute_cluster_id(cluster.config.load_credential())) as store:
        assert store.binding.seen_position >= deletion_position


def test_retired_receiver_that_still_runs_stays_retired(cluster):
    run_cli("drain", "receiver-0", cluster=cluster)
    wait_until(lambda: get_report(cluster).health.problem == "receiver-0 is retired")
    registry_id = reset_registry(cluster)

    def has_joined():
        report = probes.probe_receivers(cluster.config).get("receiver-0")  # It does not answer during its restart.
        return report and report.registry_id == registry_id and report.is_serving

    wait_until(has_joined)
    save_run(cluster, b"frame")
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_status().receivers[0].state == ReceiverState.RETIRED
    assert not list(cluster.directory.glob("receiver-0/*.segment"))
