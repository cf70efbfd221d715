"""`export cluster` and `cluster purge`, on clusters whose registry is lost."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import tarfile

import msgspec
import pytest

import wedgeline
from tests.conftest import run_cluster
from tests.support import WEDGELINE_COMMAND, allocate_port, find_paths, run_cli, wait_until
from tests.support.packing import start_packing
from tests.support.receivers import connect_to_receiver
from tests.support.registry_loss import (
    destroy_registry,
    export_cluster,
    list_gap_bounds,
    open_directory,
    read_frames,
    read_results,
    run_releasing_archiver,
    start_empty_registry,
    wait_for_earlier_records,
)
from wedgeline.cluster.reset import reset_registry
from wedgeline.protocol import control, data
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.limits import MAX_INLINE_RESULT_SIZE
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.rpc.connection_pool import receive_reply

ATTACHMENTS = {"mask": b"the mask", "geometry": b"clen = 0.12"}
METADATA = {"sample": "Lysozym Å"}
OTHER_VERSION = b"another version of frame 2"


def create_frames(name, numbers):
    return {number: random.Random(f"{name} {number}").randbytes(1000 + number) for number in numbers}


def send_frames(run, numbers, name=None):
    with run.open_sender() as sender:
        for number, payload in create_frames(name or run.name, numbers).items():
            sender.send_frame(number, payload)
    return run


def create_run(client, name, numbers, **options):
    return send_frames(client.create_run(name, name, 4, METADATA, ATTACHMENTS, **options), numbers)


def create_result(processor, wedge_index):
    """The receivers store the result of an odd wedge. That of an even one is inline, and two fill a stored part."""
    return f"{processor} result {wedge_index}".encode().ljust(MAX_INLINE_RESULT_SIZE + wedge_index % 2)


def commit_results(client, processor, wedge_count, hit_offset=None):
    for _ in range(wedge_count):
        lease = client.claim_wedge(processor, timeout=60)
        hit_frames = None if hit_offset is None else [4 * lease.wedge_index + hit_offset]
        lease.commit(create_result(processor, lease.wedge_index), hit_frames=hit_frames)


def store_other_version(cluster, run, number):
    """Store a frame as a later session does whose report never reaches the registry."""
    series = Series(run.info.frame_set_id, run.info.frame_set_id + 1000)
    table = pack_rows([(number, len(OTHER_VERSION), compute_checksum(OTHER_VERSION))])
    with contextlib.closing(connect_to_receiver(cluster.config)) as connection:
        connection.send_message(data.OpenWriteStream(is_copy=True))
        connection.send_message(data.WriteBatch(1, series, table), [OTHER_VERSION])
        assert receive_reply(connection, data.CopyOutcome).failure is None


def corrupt_copies(paths, payload, copy_count):
    """Flip a bit in the first `copy_count` files that hold `payload`."""
    holders = [path for path in sorted(paths) if path.is_file() and payload in path.read_bytes()]
    assert len(holders) >= copy_count
    for path in holders[:copy_count]:
        path.chmod(0o644)
        with path.open("r+b") as file:
            file.seek(file.read().index(payload))
            file.write(bytes([payload[0] ^ 1]))


def list_segments(cluster):
    return find_paths(cluster.directory, "receiver-*/**/*.segment")


def list_file_versions(directory):
    return {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in directory.rglob("*") if path.is_file()}


def purge_cluster(cluster, directory, *options, expected_status=0):
    """Return the reason why records remain, by their description."""
    arguments = "cluster", "purge", directory, "--json", "--jobs", 1, *options
    report = json.loads(run_cli(*arguments, cluster=cluster, expected_status=expected_status).stdout)
    return {remainder["records"]: remainder["reason"] for remainder in report["remainders"]}


@pytest.fixture(scope="module")
def lost_cluster(tmp_path_factory):
    """A cluster after a reset. Its directory has `old.dump`, from shortly before the loss. Tests change no record."""
    with run_cluster(tmp_path_factory.mktemp("lost"), cluster_settings={"pack_delay": "1h"}) as cluster:
        with wedgeline.connect(cluster.config_path) as client:
            finished = create_run(client, "finished", range(10), stages=[wedgeline.Stage("index", "index")])
            finished.finish(10, reason="the shutter closed")
            commit_results(client, "finished", 3, hit_offset=1)
            commit_results(client, "index", 1)
            finished.reprocess("again", wedge_size=5, attachments={"mask": b"a better mask"})
            start_packing(cluster)
            wait_until(lambda: finished.get_status().is_packed)
            growing = create_run(client, "growing", range(6))
            conflicting = create_run(client, "conflicting", range(4))
            run_id = client.registry.call(control.ReserveRun("undescribed", 0), control.RunReservation).run_id
            client.registry.call(control.CreateRun(run_id, "undescribed", None, 4, b"{}", {}), control.RunInfo)
            send_frames(client.get_run("undescribed"), range(5))
            source = create_run(client, "source", range(4))
            source.reprocess("successor")
            source.delete(force=True)
            run_cli("registry", "dump", cluster.directory / "old.dump", cluster=cluster)
            send_frames(growing, [6, 7, 9])
            create_run(client, "later", range(3))
            destroy_registry(cluster)
        store_other_version(cluster, conflicting, 2)
        start_empty_registry(cluster)
        yield cluster


def test_export_without_a_dump_has_every_frame_and_marks_each_count_as_uncertain(lost_cluster, tmp_path):
    report = export_cluster(lost_cluster, tmp_path, expected_status=3, job_count=3)
    runs = report["runs"]
    (unnamed,) = [name for name in runs if name.startswith("unnamed-")]
    expected_frames = {
        "finished": create_frames("finished", range(10)),
        "finished.index": create_frames("finished", range(10)),
        "again": create_frames("finished", range(10)),
        "again.index": create_frames("finished", range(10)),
        "growing": create_frames("growing", [*range(8), 9]),
        "later": create_frames("later", range(3)),
        "successor": create_frames("source", range(4)),
        unnamed: create_frames("undescribed", range(5)),
        "conflicting": create_frames("conflicting", [0, 1, 3]),
        "conflicting.version-1": create_frames("conflicting", [2]),
        "conflicting.version-2": {2: OTHER_VERSION},
    }
    assert {path.name: read_frames(path) for path in tmp_path.iterdir()} == expected_frames
    assert (report["problems"], runs.keys()) == ([], expected_frames.keys())
    assert all(run["is_frame_count_uncertain"] and not run["result_count"] for run in runs.values())
    assert (runs["growing"]["frame_count"], list_gap_bounds(runs["growing"])) == (10, [(8, 8)])
    assert (list_gap_bounds(runs["conflicting"]), runs["conflicting"]["conflicting_frames"]) == ([(2, 2)], [[2, 2]])

    finished, again, stage = (open_directory(tmp_path / name) for name in ("finished", "again", "finished.index"))
    assert (finished.descriptor.metadata, finished.read_attachments()) == (METADATA, ATTACHMENTS)
    assert (again.descriptor.wedge_size, again.read_attachments()["mask"]) == (5, b"a better mask")
    assert again.descriptor.source_run_id == stage.descriptor.parent_run_id == finished.descriptor.run_id
    assert again.layout.list_data_paths(0)[0].samefile(finished.layout.list_data_paths(0)[0])
    with tarfile.open(next(finished.path.glob("unassigned-*.tar"))) as file:
        payloads = {file.extractfile(member).read() for member in file}
    assert create_result("finished", 1) in payloads
    assert all(any(create_result("finished", index) in part for part in payloads) for index in (0, 2))

    file_versions = list_file_versions(tmp_path)
    repeated_report = export_cluster(lost_cluster, tmp_path, expected_status=3)
    assert repeated_report == report | {"runs": {name: run | {"written_bytes": 0} for name, run in runs.items()}}
    assert list_file_versions(tmp_path) == file_versions


@pytest.mark.parametrize("follows_export", [False, True])
def test_dump_adds_results_counts_and_names_and_hides_no_later_frame(lost_cluster, tmp_path, follows_export):
    if follows_export:
        export_cluster(lost_cluster, tmp_path, expected_status=3)
    dump_path = lost_cluster.directory / "old.dump"
    runs = export_cluster(lost_cluster, tmp_path, "--dump", dump_path, expected_status=3)["runs"]
    for name in ("finished", "finished.index", "again"):
        assert (runs[name]["frame_count"], runs[name]["is_frame_count_uncertain"]) == (10, False)
    assert open_directory(tmp_path / "finished").read_manifest().finish_reason == "the shutter closed"
    assert read_results(tmp_path / "finished") == {index: create_result("finished", index) for index in range(3)}
    assert (tmp_path / "finished.index/finished.index_results.bin").read_bytes() == create_result("index", 0)
    assert read_frames(tmp_path / "undescribed") == create_frames("undescribed", range(5))
    assert (runs["growing"]["frame_count"], runs["growing"]["is_frame_count_uncertain"]) == (10, True)
    assert read_frames(tmp_path / "growing") == create_frames("growing", [*range(8), 9])
    assert read_frames(tmp_path / "later") == create_frames("later", range(3))
    assert read_frames(tmp_path / "conflicting") == create_frames("conflicting", range(4))
    assert {2: OTHER_VERSION} in [read_frames(path) for path in tmp_path.glob("conflicting.version-*")]
    assert [name for name, run in runs.items() if run["gaps"] and "version" not in name] == ["growing"]

    export_cluster(lost_cluster, tmp_path, expected_status=3)  # It takes back nothing that the dump has added.
    manifest = open_directory(tmp_path / "finished").read_manifest()
    assert (manifest.is_frame_count_uncertain, manifest.accepted_wedges) == (False, [(0, 2)])


def test_other_registry_and_other_files_are_refused_before_anything_is_written(lost_cluster, tmp_path):
    run_cli("registry", "dump", tmp_path / "new.dump", cluster=lost_cluster)
    (tmp_path / "notes.txt").write_text("not a dump")
    for options, expected_status, message in (
        (("--dump", tmp_path / "new.dump"), 1, "new.dump is a dump of registry"),
        (("--dump", tmp_path / "notes.txt"), 2, "was not written by `wedgeline registry dump`"),
        (("--registry-id", "0" * 32), 2, "the earlier registries are"),
    ):
        arguments = "export", "cluster", tmp_path / "export", *options
        assert message in run_cli(*arguments, cluster=lost_cluster, expected_status=expected_status).stderr
    assert not (tmp_path / "export").exists()
    arguments = "cluster", "purge", tmp_path / "export"
    assert "not a directory" in run_cli(*arguments, cluster=lost_cluster, expected_status=2).stderr


def test_killed_export_is_completed_by_a_repeat(lost_cluster, tmp_path):
    command = [*WEDGELINE_COMMAND, "export", "cluster", tmp_path / "killed", "--cluster", lost_cluster.config_path]
    for pattern in ("*/*_attachments/mask", "*/*.h5", "growing/*_manifests"):
        with subprocess.Popen([*command, "--jobs", "2"], stdout=subprocess.DEVNULL) as process:
            wait_until(lambda pattern=pattern: find_paths(tmp_path / "killed", pattern), interval=0.001)
            process.kill()
    expected_runs = export_cluster(lost_cluster, tmp_path / "whole", expected_status=3)["runs"]
    runs = export_cluster(lost_cluster, tmp_path / "killed", expected_status=3)["runs"]
    assert {name: run["gaps"] for name, run in runs.items()} == {
        name: run["gaps"] for name, run in expected_runs.items()
    }
    for name in runs:
        assert read_frames(tmp_path / "killed" / name) == read_frames(tmp_path / "whole" / name)


def test_purge_frees_only_what_it_reads_back_and_names_an_absent_receiver(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(12)).finish(12)
        commit_results(client, "run", 3)
        conflicting = create_run(client, "conflicting", range(4))
        run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
    destroy_registry(cluster)
    store_other_version(cluster, conflicting, 2)
    start_empty_registry(cluster)
    (directory := tmp_path / "export").mkdir()
    segment_sizes = {path: path.stat().st_size for path in list_segments(cluster)}
    assert "frames 0-11 of run run" in purge_cluster(cluster, directory, expected_status=1)
    assert segment_sizes and {path: path.stat().st_size for path in list_segments(cluster)} == segment_sizes

    cluster.signal_node("receiver-2", signal.SIGKILL)
    (problem,) = export_cluster(cluster, directory, expected_status=1)["problems"]
    assert problem.startswith("receiver-2 is absent")
    frames = create_frames("run", range(12))
    assert read_frames(directory / "run") == frames
    corrupt_copies(directory.rglob("*.h5"), frames[5], 1)
    shutil.rmtree(directory / "conflicting.version-2")
    remainders = purge_cluster(cluster, directory, expected_status=1)
    assert [key for key in remainders if key.startswith("frames")] == [
        "frames 5 of run run",
        "frames 2 of run conflicting",
    ]

    export_cluster(cluster, tmp_path / "remainder", expected_status=1)
    assert read_frames(tmp_path / "remainder/run").keys() <= {5}
    assert open_directory(tmp_path / "remainder/run").read_attachments() == ATTACHMENTS
    cluster.start_node("receiver-2")
    wait_for_earlier_records(cluster, True)
    export_cluster(cluster, directory, expected_status=3)
    assert purge_cluster(cluster, directory) == {}
    assert (read_frames(directory / "run"), list_segments(cluster)) == (frames, [])
    wait_for_earlier_records(cluster, False)

    runs = export_cluster(cluster, directory, "--dump", tmp_path / "old.dump", expected_status=3)["runs"]
    assert (runs["run"]["is_frame_count_uncertain"], runs["run"]["gaps"]) == (False, [])
    assert read_results(directory / "run") == {index: create_result("run", index) for index in range(3)}


def test_corrupt_copy_is_skipped_and_a_frame_without_an_intact_copy_needs_a_decision(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2, receiver_settings={"scrub_rate": 0})
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(8))
    destroy_registry(cluster)
    for name in ("receiver-0", "receiver-1"):  # In a segment without an index, a corrupt last entry is a torn write.
        cluster.signal_node(name, signal.SIGKILL)
        cluster.start_node(name)
    frames = create_frames("run", range(8))
    corrupt_copies(list_segments(cluster), frames.pop(3), 2)
    for payload in (frames[1], frames[5], ATTACHMENTS["mask"]):  # The two wedges prefer different receivers.
        corrupt_copies(list_segments(cluster), payload, 1)
    (gap,) = export_cluster(cluster, tmp_path, expected_status=3)["runs"]["run"]["gaps"]  # It needs no reset.
    assert (gap["first_frame"], gap["last_frame"], gap["reason"]) == (3, 3, "no receiver returned an intact copy")
    assert (read_frames(tmp_path / "run"), open_directory(tmp_path / "run").read_attachments()) == (frames, ATTACHMENTS)

    start_empty_registry(cluster)
    assert "--drop-corrupt" in purge_cluster(cluster, tmp_path, expected_status=1)["frames 3 of run run"]
    assert purge_cluster(cluster, tmp_path, "--drop-corrupt") == {}
    wait_for_earlier_records(cluster, False)


def test_runs_of_two_registries_with_one_name_get_two_directories(cluster, tmp_path):
    for name in ("first", "second"):
        with wedgeline.connect(cluster.config_path) as client:
            send_frames(client.create_run("run", None), range(3), name)
        if name == "first":
            arguments = "export", "cluster", tmp_path
            assert "no earlier registry" in run_cli(*arguments, cluster=cluster, expected_status=1).stderr
        destroy_registry(cluster)
        start_empty_registry(cluster)
    report = export_cluster(cluster, tmp_path / "all")
    first_name, second_name = report["runs"]
    assert (first_name, second_name.partition("@")[0]) == ("run", "run")
    assert read_frames(tmp_path / "all" / first_name) == create_frames("first", range(3))
    assert read_frames(tmp_path / "all" / second_name) == create_frames("second", range(3))

    export_cluster(cluster, tmp_path / "second", "--registry-id", report["registry_ids"][1])
    assert "frames 0-2 of run run" in purge_cluster(cluster, tmp_path / "second", expected_status=1)
    assert export_cluster(cluster, tmp_path / "first")["registry_ids"] == report["registry_ids"][:1]
    assert read_frames(tmp_path / "first/run") == create_frames("first", range(3))


def test_receiver_on_an_empty_mount_point_is_named_before_and_after_the_reset(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(4))
    destroy_registry(cluster)
    cluster.signal_node("receiver-0", signal.SIGKILL)
    (cluster.directory / "receiver-0").rename(tmp_path / "unmounted")
    cluster.start_node("receiver-0")
    (problem,) = export_cluster(cluster, tmp_path / "export", expected_status=1)["problems"]
    assert problem.startswith("receiver-0: ") and "mount point" in problem
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    (problem,) = export_cluster(cluster, tmp_path / "export", expected_status=1)["problems"]
    assert problem.startswith("receiver-0: ") and "mount point" in problem

    run_cli("receiver", "accept-disks", "receiver-0", cluster=cluster)
    wait_until(lambda: not export_cluster(cluster, tmp_path / "export", expected_status=None)["problems"])
    assert read_frames(tmp_path / "export/run") == create_frames("run", range(4))


@pytest.fixture
def incomplete_export(cluster, tmp_path):
    """An export from receiver-0 alone, which lacks frame 3 of `run`, and has only an unsaved version of `conflicting`.

    The other receivers are still down. The directory of the cluster has `old.dump`.
    """
    with wedgeline.connect(cluster.config_path) as client:
        cluster.signal_node("receiver-1", signal.SIGKILL)
        run, conflicting = create_run(client, "run", [0, 1, 2]), create_run(client, "conflicting", [])
        store_other_version(cluster, conflicting, 2)
        cluster.start_node("receiver-1")
        cluster.signal_node("receiver-0", signal.SIGKILL)
        send_frames(run, [3])
        send_frames(conflicting, range(4))
        run_cli("registry", "dump", cluster.directory / "old.dump", cluster=cluster)
    destroy_registry(cluster)
    cluster.start_node("receiver-0")
    start_empty_registry(cluster)
    for name in ("receiver-1", "receiver-2"):
        cluster.signal_node(name, signal.SIGKILL)
    export_cluster(cluster, directory := tmp_path / "export", expected_status=1)
    assert (list(read_frames(directory / "run")), read_frames(directory / "conflicting")) == (
        [0, 1, 2],
        {2: OTHER_VERSION},
    )
    return directory


def start_other_receivers(cluster):
    for name in ("receiver-1", "receiver-2"):
        cluster.start_node(name)
    wait_for_earlier_records(cluster, True)


def test_dump_replaces_the_version_that_an_incomplete_export_took(cluster, incomplete_export):
    start_other_receivers(cluster)
    runs = export_cluster(cluster, incomplete_export, expected_status=3)["runs"]
    assert runs["conflicting"]["conflicting_frames"] == [[2, 2]]
    export_cluster(cluster, incomplete_export, "--dump", cluster.directory / "old.dump")
    export_cluster(cluster, incomplete_export)
    assert purge_cluster(cluster, incomplete_export) == {}
    assert read_frames(incomplete_export / "conflicting") == create_frames("conflicting", range(4))
    assert {2: OTHER_VERSION} in [read_frames(path) for path in incomplete_export.glob("conflicting.version-*")]


@pytest.mark.parametrize("is_purged", [False, True])
def test_version_that_an_incomplete_export_took_becomes_a_gap_without_a_dump(cluster, incomplete_export, is_purged):
    if is_purged:  # The directory then has the only copy of its version.
        purge_cluster(cluster, incomplete_export, expected_status=1)
    start_other_receivers(cluster)
    run = export_cluster(cluster, incomplete_export, expected_status=3)["runs"]["conflicting"]
    assert (list_gap_bounds(run), run["exported_frame_count"]) == ([(2, 2)], 3)
    assert purge_cluster(cluster, incomplete_export) == {}
    versions = [read_frames(path)[2] for path in incomplete_export.glob("conflicting*")]
    assert set(versions) == {OTHER_VERSION, create_frames("conflicting", [2])[2]}
    run_cli("run", "import", incomplete_export / "conflicting", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        assert [frame.number for frame in client.get_run("conflicting").iter_frames(range(4))] == [0, 1, 3]


def test_version_that_a_registry_has_confirmed_stays_without_a_dump(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        (run := create_run(client, "run", range(4))).finish(4)
    run_cli("export", "frames", "run", tmp_path / "run", "--jobs", 1, cluster=cluster)
    destroy_registry(cluster)
    store_other_version(cluster, run, 2)
    for _ in range(2):
        assert export_cluster(cluster, tmp_path)["runs"]["run"]["gaps"] == []
    assert read_frames(tmp_path / "run") == create_frames("run", range(4))
    assert read_frames(tmp_path / "run.version-1") == {2: OTHER_VERSION}


def test_deleted_run_is_marked_and_leaves_its_name_to_the_later_run(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        cluster.signal_node("receiver-1", signal.SIGKILL)
        deleted_runs = [create_run(client, name, [0, 2]) for name in ("run", "other")]
        cluster.start_node("receiver-1")
        cluster.signal_node("receiver-0", signal.SIGKILL)
        for run in deleted_runs:
            run.delete(force=True)
        send_frames(client.create_run("run", None), range(3), "later")
        run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
    destroy_registry(cluster)
    cluster.start_node("receiver-0")
    runs = export_cluster(cluster, tmp_path / "plain", expected_status=3)["runs"]
    assert sorted(name.partition("-")[0] for name in runs) == ["other", "run", "run@deleted"]
    runs = export_cluster(cluster, tmp_path / "dumped", "--dump", tmp_path / "old.dump")["runs"]
    assert {name.partition("-")[0]: (run["is_deleted"], bool(run["pause_reason"])) for name, run in runs.items()} == {
        "other@deleted": (True, True),
        "run@deleted": (True, True),
        "run": (False, False),
    }
    assert (
        read_frames(tmp_path / "plain/run") == read_frames(tmp_path / "dumped/run") == create_frames("later", range(3))
    )


def test_lost_registry_is_exported_beside_an_earlier_one_with_its_pause_reason(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "first", range(3))
    destroy_registry(cluster)
    start_empty_registry(cluster)
    with wedgeline.connect(cluster.config_path) as client:
        run = create_run(client, "second", range(3))
        client.registry.call(control.SetPaused(run.info.run_id, True, "two series"), control.Done)
    run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
    destroy_registry(cluster)
    for options in (("--dump", tmp_path / "old.dump"), ()):
        runs = export_cluster(cluster, tmp_path / "export", *options)["runs"]
        assert {name: run["pause_reason"] for name, run in runs.items()} == {"first": None, "second": "two series"}


def test_backup_of_an_incomplete_export_erases_no_frame_of_a_later_one(cluster, incomplete_export, tmp_path):
    incomplete_export.rename(tmp_path / "backup")
    start_other_receivers(cluster)
    export_cluster(cluster, incomplete_export, expected_status=3)
    subprocess.run(["cp", "-af", f"{tmp_path}/backup/run/.", incomplete_export / "run"], check=True)
    assert read_frames(incomplete_export / "run") == create_frames("run", range(4))


def test_purge_beside_absent_receivers_keeps_the_descriptors(cluster, incomplete_export):
    remainders = purge_cluster(cluster, incomplete_export, expected_status=1)
    assert list(remainders) == ["objects of run run", "objects of run conflicting"]


def test_reset_registry_lists_an_absent_receiver_that_no_coordinator_knows(cluster):
    absent_receiver = msgspec.structs.replace(cluster.config.receivers[0], name="added-later", port=allocate_port())
    reset_registry(msgspec.structs.replace(cluster.config, receivers=[*cluster.config.receivers, absent_receiver]))
    with wedgeline.connect(cluster.config_path) as client:
        assert {each.name: each.is_up for each in client.get_status().receivers}["added-later"] is False
        wait_until(lambda: any("added-later is down" in problem for problem in client.get_status().problems))


def test_archived_manifest_follows_a_pause_for_a_check(cluster, tmp_path):
    (archive_path := tmp_path / "archive").mkdir()
    with wedgeline.connect(cluster.config_path) as client, run_releasing_archiver(cluster, archive_path):
        (run := create_run(client, "run", range(4))).finish(4)
        commit_results(client, "run", 1)
        for reason in (None, "two series", None):
            client.registry.call(control.SetPaused(run.info.run_id, reason is not None, reason), control.Done)
            wait_until(lambda: run.get_status().is_archived)
            assert open_directory(archive_path / "run").read_manifest().pause_reason == reason


def test_dump_does_not_turn_late_frames_into_rejected_ones(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = send_frames(client.create_run("run", "late", wedge_size=10), range(4))
        run.exclude_frames([1], "ice")
        run.finish(may_lack_last_frames=True)
        commit_results(client, "late", 1)
        send_frames(run, range(4, 10)).finish(10)
        assert run.get_status().late_frame_count == 6
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    destroy_registry(cluster)
    export_cluster(cluster, tmp_path / "export", "--dump", tmp_path / "dump")
    manifest = open_directory(tmp_path / "export/run").read_manifest()
    assert list(get_gap_frames(manifest.excluded_frames) - manifest.find_gap_exclusions()) == [1]
    assert (manifest.late_frames, list(get_gap_frames(manifest.excluded_frames))) == ([(4, 9)], [1, *range(4, 10)])
    export_cluster(cluster, tmp_path / "export")
    repeated = open_directory(tmp_path / "export/run").read_manifest()
    assert (repeated.late_frames, repeated.excluded_frames) == (manifest.late_frames, manifest.excluded_frames)
