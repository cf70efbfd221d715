"""What a recovery or a restore must learn from the receivers."""

import shutil
import signal
import tomllib

import msgspec
import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from tests.unit.storage.harness import RecordingStore
from wedgeline.cluster import backup, layout, probes
from wedgeline.cluster.backup import dump_registry
from wedgeline.cluster.recovery import collect_seen_epoch
from wedgeline.protocol.control import KnownDisks
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID
from wedgeline.storage.directory import METADATA_NAME

JOURNAL_PATH = "journal/bug-restore-forgets-added-receivers.md"


@pytest.mark.parametrize("receiver_state", ["down", "empty"])
def test_epoch_is_not_chosen_without_the_disks_of_two_domains(create_cluster, tmp_path, receiver_state):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    receivers, credential = cluster.config.receivers, cluster.config.load_credential()
    dump_registry(cluster.config, path, force=False)
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    for receiver in receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
    if receiver_state == "empty":
        for receiver in receivers:
            shutil.rmtree(receiver.data_directories[0])
            receiver.data_directories[0].mkdir(mode=0o700)
            cluster.start_node(receiver.name)
        wait_until(lambda: len(probes.probe_nodes(probes.get_receiver_report, receivers, credential)) == 2)
    reduced_path = cluster.config_path.with_name("reduced.toml")
    reduced_path.write_text(layout.format_config(tomllib.loads(cluster.config_path.read_text()) | {"receiver": []}))
    for arguments in (["restore", path], ["recover"]):
        result = run_cli("registry", *arguments, cluster=cluster, expected_status=1)
        assert "receiver-0, receiver-1 do not answer or have only empty data directories" in result.stderr
        assert "raised the epoch" in run_cli("registry", *arguments, cluster=reduced_path).stdout


def test_refused_mount_points_are_no_evidence_until_they_are_accepted(create_cluster, tmp_path):
    cluster, path = create_cluster(receiver_count=2, registry_node_count=1), tmp_path / "registry.dump"
    receivers, credential = cluster.config.receivers, cluster.config.load_credential()
    dump_registry(cluster.config, path, force=False)
    for receiver in receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
    for receiver in receivers:
        shutil.rmtree(receiver.data_directories[0])
        receiver.data_directories[0].mkdir(mode=0o700)
        cluster.start_node(receiver.name)

    def count_serving_receivers():
        reports = probes.probe_nodes(probes.get_receiver_report, receivers, credential)
        return sum(report.is_serving for report in reports.values())

    wait_until(lambda: count_serving_receivers() == 2)
    cluster.signal_node("coordinator-0", signal.SIGKILL)
    for receiver in receivers:  # Only the metadata files then show the refusal.
        cluster.signal_node(receiver.name, signal.SIGKILL)
        cluster.start_node(receiver.name)
    wait_until(lambda: len(collect_seen_epoch(cluster.config).registry_ids) == 2)
    for arguments in (["restore", path], ["recover"]):
        result = run_cli("registry", *arguments, cluster=cluster, expected_status=1)
        assert "receiver-0, receiver-1 do not answer or have only empty data directories" in result.stderr
        assert "refused the disks of receiver-0, receiver-1" in result.stderr and "accept-disks" in result.stderr
    cluster.start_node("coordinator-0")
    wait_until(lambda: count_serving_receivers() == 2)
    run_cli("receiver", "accept-disks", "receiver-0", cluster=cluster)
    wait_until(lambda: collect_seen_epoch(cluster.config).is_conclusive)
    assert "raised the epoch" in run_cli("registry", "restore", path, cluster=cluster).stdout


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_restore_awaits_receivers_that_were_added_after_the_dump(create_cluster, tmp_path, monkeypatch, restarts_nodes):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    old_config, old_text = cluster.config, cluster.config_path.read_text()
    dump_registry(old_config, path, force=False)
    added_names = [cluster.add_receiver(), cluster.add_receiver()]
    new_text, payloads = cluster.config_path.read_text(), [bytes([index]) * 1_100_000 for index in range(60)]
    with wedgeline.connect(cluster.config_path) as client:

        def list_names(is_up):
            return [receiver.name for receiver in client.get_status(60).receivers if receiver.is_up == is_up]

        wait_until(lambda: len(list_names(is_up=True)) == 4)
        with client.create_run("run", None).open_sender() as sender:
            sender.send_frames(0, payloads)
        for name in added_names:
            cluster.signal_node(name, signal.SIGKILL)
        if restarts_nodes:  # Only the metadata files then name the added receivers.
            cluster.config_path.write_text(old_text)
            monkeypatch.setattr(backup, "ADOPTION_TIMEOUT", 0)
            metadata_path = old_config.receivers[0].data_directories[0] / METADATA_NAME
            wait_until(lambda: all(name.encode() in metadata_path.read_bytes() for name in added_names))
            for index in range(3):
                cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
            for receiver in old_config.receivers:
                cluster.signal_node(receiver.name, signal.SIGKILL)
                cluster.start_node(receiver.name)
        backup.restore_registry(old_config, path, force=True)
        if restarts_nodes:
            cluster.start_node("coordinator-0")
        (run,) = wait_until(lambda: client.list_runs(timeout=60))
        assert sorted(list_names(is_up=False)) == added_names
        with pytest.raises(wedgeline.UnavailableError):
            run.finish(timeout=2)
        cluster.config_path.write_text(new_text)
        for name in added_names:
            cluster.start_node(name)
        run.finish(timeout=60)
        assert run.get_status().frame_count == len(payloads)
        assert [frame.payload for frame in run.iter_frames(range(len(payloads)))] == payloads


def test_evidence_includes_receivers_that_the_cluster_file_omits(create_cluster):
    config = create_cluster(receiver_count=2).config
    old_config = msgspec.structs.replace(config, receivers=config.receivers[:1])
    wait_until(lambda: collect_seen_epoch(old_config).registry_ids.keys() == {"receiver-0", "receiver-1"})


def wipe_registry(cluster):
    members = EtcdMembers(cluster)
    members.kill(0, 1, 2)
    for index in range(3):
        members.wipe(index)
    members.start(0, 1, 2)


def dump_and_write_to_unknown_receivers(cluster, client, path):
    """Return a run whose only frame is on stopped receivers, of which the dump and receiver-0 know only receiver-1."""
    run = client.create_run("run", None)
    dump_registry(cluster.config, path, force=False)
    cluster.signal_node("receiver-0", signal.SIGKILL)
    added_names = [cluster.add_receiver(), cluster.add_receiver()]
    with run.open_sender() as sender:
        sender.send_frame(0, b"frame")
    for name in ("receiver-1", *added_names):
        cluster.signal_node(name, signal.SIGKILL)
    return run


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_restore_awaits_added_receivers_that_no_running_receiver_knows(
    create_cluster, tmp_path, monkeypatch, is_interrupted
):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    config = msgspec.structs.replace(cluster.config, receivers=[])
    with wedgeline.connect(cluster.config_path) as client:
        run = dump_and_write_to_unknown_receivers(cluster, client, path)
        if is_interrupted:
            with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
                patch.setattr("wedgeline.registry.dump._write_records", lambda *_: 1 / 0)
                backup.restore_registry(config, path, force=True)
        backup.restore_registry(config, path, force=True)
        cluster.start_node("receiver-0")
        with pytest.raises(wedgeline.UnavailableError):
            run.finish(timeout=30)
        for receiver in cluster.config.receivers[1:]:
            cluster.start_node(receiver.name)
        run.finish(timeout=120)
        assert (run.get_status().frame_count, run.read_frame(0)) == (1, b"frame")


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "is_configured",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=JOURNAL_PATH)),
    ],
    ids=["present cluster file", "old cluster file"],
)
def test_restore_on_empty_disks_awaits_added_receivers(create_cluster, tmp_path, is_configured):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        run = dump_and_write_to_unknown_receivers(cluster, client, path)
        wipe_registry(cluster)
        receivers = cluster.config.receivers[-1:] if is_configured else []  # Two silent ones would be refused.
        backup.restore_registry(msgspec.structs.replace(cluster.config, receivers=receivers), path, force=False)
        cluster.start_node("receiver-0")
        wait_until(lambda: client.get_status(120).receivers[0].is_up)
        with pytest.raises(wedgeline.UnavailableError):
            run.finish(timeout=30)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("remedy", ["mount", "accept-disks"])
def test_restore_on_empty_disks_refuses_the_mount_point_of_a_configured_receiver(create_cluster, tmp_path, remedy):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    dump_registry(cluster.config, path, force=False)
    name = cluster.add_receiver()
    directory = cluster.config.get_receiver(name).data_directories[0]
    with wedgeline.connect(cluster.config_path) as client:

        def wait_for_health(is_expected):
            wait_until(
                lambda: any(
                    each.name == name and each.is_up and is_expected(each.health)
                    for each in client.get_status(120).receivers
                )
            )

        wait_for_health(lambda health: health.accepts_frames)
        cluster.signal_node(name, signal.SIGKILL)
        directory.rename(tmp_path / "unmounted")
        directory.mkdir(mode=0o700)
        wipe_registry(cluster)
        backup.restore_registry(cluster.config, path, force=False)
        cluster.start_node(name)
        wait_for_health(lambda health: not health.accepts_frames and "new disk in place of" in (health.problem or ""))
        if remedy == "mount":
            cluster.signal_node(name, signal.SIGKILL)
            shutil.rmtree(directory)
            (tmp_path / "unmounted").rename(directory)
            cluster.start_node(name)
        else:
            run_cli("receiver", "accept-disks", name, cluster=cluster)
        wait_for_health(lambda health: health.accepts_frames)
        assert UNKNOWN_DISK_ID.encode() not in (directory / METADATA_NAME).read_bytes()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-restore-ignores-later-disks.md")
@pytest.mark.timeout(300)
def test_restore_without_a_dump_accepts_disks_with_records_of_0_3_1(create_cluster):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client, client.create_run("run", None).open_sender() as sender:
        sender.send_frame(0, b"frame")
    for receiver in cluster.config.receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
    wipe_registry(cluster)
    for receiver in cluster.config.receivers:
        with RecordingStore(receiver.data_directories[0]) as store:
            store.known_disks = KnownDisks()  # 0.3.1 stores no known disks.
            store.save_registry_state(store.registry_id, store.seen_position)
        cluster.start_node(receiver.name)
    wait_until(lambda: collect_seen_epoch(cluster.config).silent_receivers == [])
    backup.restore_registry(cluster.config, None, force=False)
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: all(each.is_up and each.health.accepts_frames for each in client.get_status(120).receivers))
        wait_until(client.list_runs)
        wait_until(lambda: client.list_runs()[0].get_status().saved_frame_count == 1)
        assert client.list_runs()[0].read_frame(0) == b"frame"


@pytest.mark.xfail(strict=True, raises=wedgeline.UnavailableError, reason=JOURNAL_PATH)
@pytest.mark.timeout(300)
def test_finish_after_a_restore_ignores_receivers_that_never_started(create_cluster, tmp_path, monkeypatch):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    old_config = cluster.config
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "start_node", lambda _: None)
        for _ in range(2):
            cluster.add_receiver()
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    cluster.start_node("coordinator-0")
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        dump_registry(old_config, path, force=False)
        backup.restore_registry(old_config, path, force=True)
        run.finish(timeout=15)
        assert run.get_status().frame_count == 0


def restart_receivers(cluster):
    for receiver in cluster.config.receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
    for receiver in cluster.config.receivers:
        cluster.start_node(receiver.name)


@pytest.mark.timeout(300)
def test_restore_awaits_disks_that_only_the_metadata_of_other_disks_names(create_cluster, tmp_path):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    document, directories = tomllib.loads(cluster.config_path.read_text()), [tmp_path / "disk-0", tmp_path / "disk-1"]
    with wedgeline.connect(cluster.config_path) as client:

        def restart_with_disks(disk_count):
            restart_receivers(cluster)
            wait_until(
                lambda: all(
                    each.is_up and len(each.health.disk_ids) == disk_count for each in client.get_status(60).receivers
                )
            )

        run = client.create_run("run", None)
        dump_registry(cluster.config, path, force=False)
        for entry, directory in zip(document["receiver"], directories, strict=True):
            directory.mkdir(mode=0o700)
            entry["data_directories"].append(str(directory))
        cluster.config_path.write_text(layout.format_config(document))
        restart_with_disks(2)
        with run.open_sender() as sender:
            sender.send_frames(0, payloads := [bytes([index]) * 1_100_000 for index in range(30)])
        for directory in directories:
            directory.rename(directory.with_suffix(".unmounted"))
        restart_with_disks(1)
        backup.restore_registry(cluster.config, path, force=True)
        with pytest.raises(wedgeline.UnavailableError):
            run.finish(timeout=20)
        for directory in directories:
            directory.with_suffix(".unmounted").rename(directory)
        restart_with_disks(2)
        run.finish(timeout=120)
        assert [frame.payload for frame in run.iter_frames(range(len(payloads)))] == payloads


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "source",
    [
        "receiver",
        "replaced registry",
        "none",
        pytest.param(
            "rolled-back registry",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-repeated-deletion-removes-shared-frames.md"
            ),
        ),
    ],
)
def test_repeated_deletion_learns_of_the_first(create_cluster, tmp_path, source):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        with (run := client.create_run("run", None, attachments={"geometry": b"clen"})).open_sender() as sender:
            sender.send_frame(0, b"frame")
        run.finish()
        dump_registry(cluster.config, path, force=False)
        members = EtcdMembers(cluster)
        rolled_back_indexes = range(3) if source in ("receiver", "rolled-back registry") else ()
        for index in rolled_back_indexes:
            members.copy_disk(index, tmp_path / f"snapshot-{index}")
        run.reprocess("second", "processor")
        for receiver in cluster.config.receivers[: 1 if source == "receiver" else 2]:
            cluster.signal_node(receiver.name, signal.SIGSTOP)
        run.delete(force=True)
        if source == "receiver":
            metadata_path = cluster.config.receivers[1].data_directories[0] / METADATA_NAME
            wait_until(lambda: b"[%d]" % run.info.run_id in metadata_path.read_bytes())
            cluster.signal_node("receiver-1", signal.SIGSTOP)
        if rolled_back_indexes:
            for index in rolled_back_indexes:  # A coordinator that detects the rollback would exit.
                cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
            members.kill(0, 1, 2)
            for index in rolled_back_indexes:
                members.restore_disk(index, tmp_path / f"snapshot-{index}")
            members.start(0, 1, 2)
        elif source == "none":
            wipe_registry(cluster)
        backup.restore_registry(msgspec.structs.replace(cluster.config, receivers=[]), path, force=True)
        for index in rolled_back_indexes:
            cluster.start_node(f"coordinator-{index}")
        restart_receivers(cluster)
        wait_until(lambda: all(receiver.is_up for receiver in client.get_status(120).receivers))
        run.delete(force=True)
        assert [recovered_run.read_frame(0) for recovered_run in client.list_runs()] == [b"frame"]


@pytest.mark.timeout(300)
@pytest.mark.parametrize("expected_state", ["active", "retired"])
def test_restore_resumes_no_drain(create_cluster, tmp_path, expected_state):
    cluster, path = create_cluster(receiver_count=3, registry_node_count=1), tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        cluster.signal_node("receiver-2", signal.SIGKILL)
        client.drain_receiver("receiver-2")
        dump_registry(cluster.config, path, force=False)
        client.drain_receiver("receiver-2", cancel=expected_state == "active")
        cluster.start_node("receiver-2")
        if expected_state == "retired":
            metadata_path = cluster.config.receivers[0].data_directories[0] / METADATA_NAME
            wait_until(lambda: b'["receiver-2"]' in metadata_path.read_bytes())
        summary = backup.restore_registry(cluster.config, path, force=True)
        wait_until(lambda: client.get_status(60).receivers[0].is_up)
        assert client.get_status().receivers[2].state == expected_state
        assert "drain of receiver-2 is not resumed" in summary


TRUSTED_FILES_MARK = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bug-restore-trusts-refused-mount-points.md"
)


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "case",
    [
        "refused copy",
        pytest.param("once a known disk", marks=TRUSTED_FILES_MARK),
        pytest.param("written by 0.3.1", marks=TRUSTED_FILES_MARK),
    ],
)
def test_outdated_files_below_mount_points_are_no_evidence(create_cluster, tmp_path, case):
    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    receivers = cluster.config.receivers
    dump_registry(cluster.config, path, force=False)
    registry_id = collect_seen_epoch(cluster.config).registry_ids["receiver-0"]
    for receiver in receivers:
        with RecordingStore(tmp_path / receiver.name) as store:
            if case == "refused copy":  # 0.3.1 stores no known disks.
                store.known_disks = KnownDisks(0, dict.fromkeys(store.disk_ids, str(receiver.data_directories[0])))
            store.save_registry_state(registry_id, store.seen_position)
        if case == "once a known disk":
            shutil.copy(receiver.data_directories[0] / METADATA_NAME, tmp_path / receiver.name)
    backup.restore_registry(cluster.config, path, force=True)
    for name in (*(receiver.name for receiver in receivers), *(f"coordinator-{index}" for index in range(3))):
        cluster.signal_node(name, signal.SIGKILL)
    wipe_registry(cluster)
    for receiver in receivers:
        shutil.rmtree(receiver.data_directories[0])
        shutil.move(tmp_path / receiver.name, receiver.data_directories[0])
        cluster.start_node(receiver.name)
    wait_until(lambda: len(collect_seen_epoch(cluster.config).registry_ids) == 2)
    with pytest.raises(wedgeline.PreconditionError, match="ids that were issued last are unknown"):
        backup.restore_registry(cluster.config, path, force=False)


@pytest.mark.timeout(300)
@pytest.mark.xfail(
    strict=True, raises=wedgeline.PreconditionError, reason="journal/bug-second-restore-lacks-evidence.md"
)
def test_restore_of_a_dump_from_before_two_replacements_permits_another_restore(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2, registry_node_count=1)
    dump_registry(cluster.config, tmp_path / "older.dump", force=False)

    def wait_for_refusals(expected_count):
        def has_expected_refusals():
            evidence = collect_seen_epoch(cluster.config)
            return (len(evidence.registry_ids), len(evidence.silent_receivers)) == (2, expected_count)

        wait_until(has_expected_refusals)

    for receiver in cluster.config.receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
        shutil.rmtree(receiver.data_directories[0])
        receiver.data_directories[0].mkdir(mode=0o700)
        cluster.start_node(receiver.name)
        wait_for_refusals(0)
    dump_registry(cluster.config, tmp_path / "newer.dump", force=False)
    run_cli("registry", "restore", tmp_path / "older.dump", "--force", cluster=cluster)
    wait_for_refusals(2)
    backup.restore_registry(cluster.config, tmp_path / "newer.dump", force=True)
