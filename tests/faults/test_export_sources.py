"""`export cluster` merges receivers, dumps and archives of different ages, and `cluster purge` trusts only its runs."""

import shutil
import signal
import sys

import pytest
from msgspec.structs import replace

import wedgeline
from tests.conftest import run_cluster
from tests.faults.test_cluster_export import (
    commit_results,
    corrupt_copies,
    create_frames,
    create_run,
    purge_cluster,
    send_frames,
)
from tests.support import run_cli, wait_until
from tests.support.registry_loss import (
    RELEASING_SETTINGS,
    destroy_registry,
    export_cluster,
    list_gap_bounds,
    open_directory,
    read_frames,
    run_releasing_archiver,
    start_empty_registry,
    wait_for_earlier_records,
)
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.run_files import fetch_descriptor
from wedgeline.audit.verification import verify_run
from wedgeline.cluster_export import export
from wedgeline.formats.added_metadata_files import read_added_metadata
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.gateway.run_pause import MARKER_PAYLOAD
from wedgeline.protocol import control
from wedgeline.protocol.added_metadata import MetadataChunk, encode_chunk
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import ObjectPointer
from wedgeline.protocol.status import Gap
from wedgeline.registry.frame_sets.pauses import MARKER_REASON
from wedgeline.rpc.object_upload import OutgoingObject


def wait_for_deletion(cluster, *collection_ids):
    wait_until(lambda: not any(any(cluster.directory.glob(f"receiver-*/{key:016x}-*")) for key in collection_ids))


@pytest.fixture(scope="module")
def lost_cluster(tmp_path_factory):
    """A cluster after a reset, with `old.dump` in its directory. Tests change no record."""
    with run_cluster(tmp_path_factory.mktemp("lost"), receiver_count=2) as cluster:
        with wedgeline.connect(cluster.config_path) as client:
            staged = create_run(client, "staged", range(4), stages=[wedgeline.Stage("index", "index")])
            staged.exclude_frames([1], "ice")
            resumed = create_run(client, "resumed", range(2))
            resumed.finish(may_lack_last_frames=True)
            commit_results(client, "resumed", 1, hit_offset=0)
            again = staged.reprocess("again", metadata={"threshold": 3})
            (deleted := create_run(client, "deleted", range(4))).add_frame_metadata(1, {"on": [True, False]})
            timed = create_run(client, "timed", range(4))
            timed.add_frame_metadata(0, {"on": [True]})
            run_cli("registry", "dump", cluster.directory / "old.dump", cluster=cluster)
            send_frames(resumed, range(2, 6))
            deleted_runs = [*again.list_stages(), again, deleted]
            for run in deleted_runs:
                run.delete(force=True)
            wait_for_deletion(cluster, deleted.info.frame_set_id, *(run.info.run_id for run in deleted_runs))
            staged.reprocess("again", metadata={"threshold": 9})
            destroy_registry(cluster)
            payload = encode_chunk(MetadataChunk(0, {"on": [False, False]}))  # This call was never committed.
            pointer = ObjectPointer.create(timed.info.frame_set_id, 1 << 52, payload)  # No id is higher.
            client.records.write_objects([OutgoingObject(pointer, payload)], timed.info.primaries, 60)
        start_empty_registry(cluster)
        wait_for_earlier_records(cluster, True)
        yield cluster


@pytest.fixture(scope="module")
def dumped_export(lost_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("export")
    return path, export_cluster(lost_cluster, path, "--dump", lost_cluster.directory / "old.dump", expected_status=3)


def read_values(path):
    directory = open_directory(path)
    metadata = read_added_metadata(directory.layout, directory.read_manifest())
    return metadata.get_values("on", range(2)), list(metadata.lost_frames)


def test_stage_has_the_exclusion_of_its_parent(dumped_export):
    manifest = open_directory(dumped_export[0] / "staged.index").read_manifest()
    assert (manifest.excluded_frames, manifest.late_frames) == ([Gap(1, 1, "ice")], [])


def test_result_of_the_dump_does_not_cover_later_frames(dumped_export):
    run = wedgeline.open_archive(dumped_export[0]).get_run("resumed")
    assert run.get_frame_table()["is_hit"].tolist() == [True, False, None, None, None, None]
    assert open_directory(run.path).read_manifest().late_frames == [(2, 3)]


def test_deleted_runs_leave_their_names_to_the_later_ones(dumped_export):
    path, report = dumped_export
    assert open_directory(path / "again").descriptor.metadata["threshold"] == 9
    assert (
        open_directory(path / "again.index").descriptor.parent_run_id
        == open_directory(path / "again").descriptor.run_id
    )
    assert sorted(run["name"] for run in report["runs"].values() if run["is_deleted"]) == ["again", "again.index"]


def test_lost_added_metadata_is_listed_and_is_no_error(lost_cluster, dumped_export):
    path, report = dumped_export
    assert (report["problems"], report["runs"]["deleted"]["lost_metadata_frames"]) == ([], [[1, 2]])
    assert read_values(path / "deleted") == ([None, None], [1, 2])


def test_dump_decides_between_two_calls_after_an_export_without_it(lost_cluster, tmp_path):
    assert export_cluster(lost_cluster, tmp_path, expected_status=3)["problems"] == []
    assert read_values(tmp_path / "timed") == ([None, None], [0, 1])
    for options in (("--dump", lost_cluster.directory / "old.dump"), ()):
        export_cluster(lost_cluster, tmp_path, *options, expected_status=None)
        assert read_values(tmp_path / "timed") == ([True, None], [])


def test_refused_call_that_an_incomplete_export_has_written_is_masked(lost_cluster, tmp_path, monkeypatch):
    iter_objects = export.ObjectExporter.iter_objects
    with monkeypatch.context() as patch:  # As if the receivers of the accepted call were absent.
        patch.setattr(export.ObjectExporter, "iter_objects", lambda objects: list(iter_objects(objects))[-1:])
        export.export_cluster(lost_cluster.config, tmp_path, job_count=1)
    assert read_values(tmp_path / "timed") == ([False, False], [])
    export_cluster(lost_cluster, tmp_path, "--dump", lost_cluster.directory / "old.dump", expected_status=3)
    assert read_values(tmp_path / "timed") == ([True, None], [])
    assert "False" not in (tmp_path / "timed/timed_frame_metadata.csv").read_text().title()


def test_error_of_one_run_stops_no_other(lost_cluster, tmp_path):
    (tmp_path / "staged/staged_manifests/00000000000000000001-00000000.json").mkdir(parents=True)
    report = export_cluster(lost_cluster, tmp_path, expected_status=1)
    assert all("staged" in problem for problem in report["problems"])
    assert read_frames(tmp_path / "timed") == create_frames("timed", range(4))
    assert read_frames(tmp_path / "staged.index") == create_frames("staged", range(4))


def test_damaged_manifest_is_named_until_it_is_deleted(lost_cluster, tmp_path):
    export_cluster(lost_cluster, tmp_path, expected_status=3)
    (path,) = open_directory(tmp_path / "resumed").layout.list_manifest_paths()
    corrupt_copies([path], b"frame_count", 1)
    path = path.rename(path.with_name(f"{1 << 32:020d}-00000000.json"))  # An archiver's generation is this high.
    (problem,) = export_cluster(lost_cluster, tmp_path, expected_status=1)["problems"]
    assert f"{path} is damaged" in problem
    path.unlink()
    export_cluster(lost_cluster, tmp_path, expected_status=3)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(receiver_count=2)


def test_purge_needs_each_frame_in_the_directory_of_every_run(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(8), stages=[wedgeline.Stage("index", "index")])
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    export_cluster(cluster, tmp_path)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    for wedge_index, name in enumerate(["run", "run.index"]):
        for path in open_directory(tmp_path / name).layout.list_data_paths(wedge_index):
            path.unlink()
    assert "frames 0-7 of run run" in purge_cluster(cluster, tmp_path, expected_status=1)
    export_cluster(cluster, tmp_path)
    assert purge_cluster(cluster, tmp_path) == {}
    assert read_frames(tmp_path / "run") == read_frames(tmp_path / "run.index") == create_frames("run", range(8))


def test_named_run_gets_the_frames_that_a_purge_has_left_only_in_an_unnamed_directory(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run_id = client.registry.call(control.ReserveRun("run", 0), control.RunReservation).run_id
        client.registry.call(control.CreateRun(run_id, "run", None, 4, b"{}", {}), control.RunInfo)
        send_frames(client.get_run("run"), range(10)).finish(10)
    run_cli("registry", "dump", dump_path := tmp_path / "old.dump", cluster=cluster)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    (report,) = export_cluster(cluster, path := tmp_path / "export")["runs"].values()
    assert report["is_unnamed"]
    assert purge_cluster(cluster, path) == {}
    export_cluster(cluster, path, "--dump", dump_path)
    assert read_frames(path / "run") == create_frames("run", range(10))


def test_recorded_loss_stays_until_the_frame_is_intact(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        create_run(client, "run", range(4)).finish(4)
    dump_path, path = tmp_path / "old.dump", tmp_path / "export"
    run_cli("registry", "dump", dump_path, cluster=cluster)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    export_cluster(cluster, path)
    purge_cluster(cluster, path)
    shutil.copytree(path / "run/data", tmp_path / "backup")
    corrupt_copies((path / "run/data").rglob("*.h5"), create_frames("run", [2])[2], 1)
    open_directory(path / "run").update_manifest(lambda old: replace(old, lost_frames=[Gap(2, 2, "corrupt")]))
    for _ in range(2):
        run = export_cluster(cluster, path, "--dump", dump_path, expected_status=3)["runs"]["run"]
        assert (list_gap_bounds(run), run["exported_frame_count"]) == ([(2, 2)], 3)
    shutil.rmtree(path / "run/data")
    shutil.copytree(tmp_path / "backup", path / "run/data")
    assert export_cluster(cluster, path, "--dump", dump_path)["runs"]["run"]["gaps"] == []


def test_export_in_an_outage_keeps_what_is_published_meanwhile_and_ends_at_the_return(cluster, tmp_path, monkeypatch):
    names = [f"coordinator-{index}" for index in range(3)]
    with wedgeline.connect(cluster.config_path) as client:
        run, _ = (create_run(client, name, range(4)) for name in ("first", "second"))
        for name in names:
            cluster.signal_node(name, signal.SIGKILL)

        def change_run(*_):
            for name in names:
                cluster.start_node(name)
            run.set_labels({"sample": "corrected"}, timeout=120)
            run.exclude_frames([1], "ice")
            run.finish(4)
            run_cli("export", "frames", "first", tmp_path / "first", "--jobs", 1, cluster=cluster)
            monkeypatch.setattr(export, "_find_running_registries", lambda _: {client.registry.registry_id})

        monkeypatch.setattr(export, "PROBE_TIME_SHARE", 1)
        monkeypatch.setattr(export, "MARKER_NAME", ".")  # The export takes the directory for an archive.
        with pytest.raises(wedgeline.PreconditionError, match="is running"):
            export.export_cluster(cluster.config, tmp_path, job_count=1, report_progress=change_run)
    manifest = open_directory(tmp_path / "first").read_manifest()
    assert (manifest.labels, list(get_gap_frames(manifest.excluded_frames))) == ({"sample": "corrected"}, [1])
    assert (manifest.is_frame_count_uncertain, (tmp_path / "second").exists()) == (False, False)


def create_run_with_ids(cluster, client, info):
    """Give a run of the new registry the ids of `info`, which that registry may issue again."""
    names = [f"coordinator-{index}" for index in range(3)]
    while (
        client.registry.call(control.ReserveRun(info.name, 0), control.RunReservation, 120).run_id < info.frame_set_id
    ):
        for name in names:  # The ids of a later epoch are higher.
            cluster.signal_node(name, signal.SIGKILL)
        for name in names:
            cluster.start_node(name)
    request = control.CreateRun(info.run_id, info.name, None, 4, b"{}", {}, reserved_frame_set_id=info.frame_set_id)
    client.registry.call(request, control.RunInfo)
    return send_frames(client.get_run(info.name), range(4), "new")


def test_ids_of_deleted_runs_are_reused_after_a_reset(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        kept, deleted = (create_run(client, name, range(4)) for name in ("kept", "deleted"))
        deleted.delete(force=True)
        wait_for_deletion(cluster, deleted.info.run_id, deleted.info.frame_set_id)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    with wedgeline.connect(cluster.config_path) as client:
        create_run_with_ids(cluster, client, kept.info).delete(force=True)
        wait_for_deletion(cluster, kept.info.frame_set_id)
        run = create_run_with_ids(cluster, client, deleted.info)
        assert list(export_cluster(cluster, tmp_path)["runs"]) == ["kept"]
        assert (purge_cluster(cluster, tmp_path), read_frames(tmp_path / "kept")) == (
            {},
            create_frames("kept", range(4)),
        )
        assert verify_run(client, run).is_valid
        assert {frame.number: frame.payload for frame in run.iter_frames(range(4))} == create_frames("new", range(4))


def test_frames_that_were_sent_again_after_the_loss_of_their_file_survive_a_reset_and_a_purge(create_cluster, tmp_path):
    cluster = create_cluster(receiver_settings=RELEASING_SETTINGS)
    with wedgeline.connect(cluster.config_path) as client:
        with run_releasing_archiver(cluster, tmp_path):
            (run := create_run(client, "run", range(4))).finish(4)
            commit_results(client, "run", 1)
            with client.create_run("filler", None, 5).open_sender(buffer_bytes=64 << 20) as sender:
                sender.send_frames(0, [bytes(1 << 20)] * 20)
            wait_until(lambda: run.get_status().released_frame_count == 4 and run.get_status().is_archived)
        for path in list_record_paths(open_directory(tmp_path / "run").layout, 0):
            path.unlink()
        assert not verify_run(client, run).is_valid
        send_frames(run, range(4))
    destroy_registry(cluster)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    assert "frames 0-3 of run run" in purge_cluster(cluster, tmp_path, expected_status=1)
    assert export_cluster(cluster, tmp_path)["runs"]["run"]["gaps"] == []
    assert (purge_cluster(cluster, tmp_path), read_frames(tmp_path / "run")) == ({}, create_frames("run", range(4)))


@pytest.mark.parametrize("has_dump", [True, False])
def test_run_that_was_reprocessed_after_the_dump_keeps_its_first_exclusions(create_cluster, tmp_path, has_dump):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        source = create_run(client, "source", range(8), stages=[wedgeline.Stage("index", "index")])
        source.exclude_frames([1], "ice")
        run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
        source.list_stages()[0].exclude_frames([2], "salt")
        client.claim_wedge(source.processor).commit(b"result", hit_frames=[0, 2], is_complete=True)
        with pytest.warns(UserWarning, match="only 1 wedges"):
            again = source.reprocess("again", excluded_frames=[5], hits_only=True)
        plain = source.reprocess("plain", keeps_exclusions=False)
        source.exclude_frames([6], "later")
        runs = [again, *again.list_stages(), plain, *plain.list_stages()]
        expected_exclusions = {run.name: run.get_status().excluded_frames for run in runs}
        assert [gap.first_frame for gap in expected_exclusions["again.index"]] == [1, 2, 3, 5]
        descriptor = fetch_descriptor(client, again)
    (root := tmp_path / "export").mkdir()
    RunDirectory(root / "again", descriptor).claim()  # An archiver has got no further.
    destroy_registry(cluster)
    export_cluster(cluster, root, *["--dump", tmp_path / "old.dump"] * has_dump)
    manifests = {name: open_directory(root / name).read_manifest() for name in expected_exclusions}
    assert {name: manifest.excluded_frames for name, manifest in manifests.items()} == expected_exclusions


def test_pause_that_a_gateway_has_stored_only_on_the_receivers_is_exported(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        info = create_run(client, "doubted", range(2), stages=[wedgeline.Stage("index", "index")]).info
        create_run(client, "other", range(2))
        run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
        destroy_registry(cluster)
        client.records.write_object(info.run_id, info.frame_set_id, MARKER_PAYLOAD, info.primaries)
    runs = export_cluster(cluster, tmp_path / "export", "--dump", tmp_path / "old.dump")["runs"]
    expected_reasons = {"doubted": MARKER_REASON, "doubted.index": MARKER_REASON, "other": None}
    assert {name: run["pause_reason"] for name, run in runs.items()} == expected_reasons


def test_pause_with_which_a_gateway_has_created_a_run_is_exported_unless_the_dump_has_the_run(create_cluster, tmp_path):
    cluster, metadata = create_cluster(receiver_count=2), {"source": "sls", "initial_pause_reason": "numbers repeat"}
    with wedgeline.connect(cluster.config_path) as client:
        send_frames(client.create_run("resumed", "resumed", metadata=metadata), range(2))
        run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
        stages = [wedgeline.Stage("index", "index")]
        send_frames(client.create_run("doubted", "doubted", metadata=metadata, stages=stages), range(2))
    destroy_registry(cluster)
    runs = export_cluster(cluster, tmp_path / "export", "--dump", tmp_path / "old.dump")["runs"]
    expected_reasons = {"resumed": None, "doubted": "numbers repeat", "doubted.index": "numbers repeat"}
    assert {name: run["pause_reason"] for name, run in runs.items()} == expected_reasons


def test_exclusion_of_frames_that_were_saved_after_the_last_manifest_stays(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", 4)
        with run.open_sender() as sender:
            for number in (0, 1, 2, 3, 4, 7):
                sender.send_frame(number, b"frame")
            sender.flush()
            run.exclude_frames(range(4, 8), "jet off")
            run_cli("export", "frames", "run", tmp_path / "run", "--allow-incomplete", "--jobs", 1, cluster=cluster)
            sender.send_frames(5, [b"frame"] * 2)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    report = export_cluster(cluster, tmp_path)["runs"]["run"]
    assert [(gap["first_frame"], gap["last_frame"]) for gap in report["excluded_frames"]] == [(4, 7)]


# The command gives a coordinator 5 s to answer its probe, and otherwise does not ask the registry for its archive.
REPEATED_PROBE_PROGRAM = """
from wedgeline.__main__ import main
from wedgeline.cluster_export import export

def wait_for_registries(config, find_registries=export._find_running_registries):
    while not (registry_ids := find_registries(config)):
        pass
    return registry_ids

export._find_running_registries = wait_for_registries
main()
"""


def test_reset_makes_no_new_archive_of_a_mount_point(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.WEDGELINE_COMMAND", [sys.executable, "-c", REPEATED_PROBE_PROGRAM])

    def get_archive_status():
        with wedgeline.connect(cluster.config_path) as client:
            return client.get_status().archive

    def export_with_dump(expected_status):
        arguments = "export", "cluster", archive, "--dump", dump_path, "--jobs", 1
        return run_cli(*arguments, cluster=cluster, expected_status=expected_status).stderr

    def export_without_dump(path, expected_status):
        return run_cli("export", "cluster", path, "--jobs", 1, cluster=cluster, expected_status=expected_status).stderr

    archive, dump_path = tmp_path / "archive", tmp_path / "old.dump"
    with run_releasing_archiver(cluster, archive):
        with wedgeline.connect(cluster.config_path) as client:
            (run := create_run(client, "run", range(4))).finish(4)
            wait_until(lambda: run.get_status().is_exported)
        run_cli("registry", "dump", dump_path, cluster=cluster)
        archive.rename(tmp_path / "unmounted")
        assert "lacks .wedgeline-archive, but the dump has it as the archive" in export_with_dump(1)
        archive.mkdir()
        (archive / "NOT_MOUNTED").touch()
        start_empty_registry(cluster)
        wait_for_earlier_records(cluster, True)
        assert "lacks the file .wedgeline-archive" in wait_until(lambda: (each := get_archive_status()) and each.error)
        assert [path.name for path in archive.iterdir()] == ["NOT_MOUNTED"]
        assert "lacks .wedgeline-archive, but the dump has it as the archive" in export_with_dump(1)
        assert "lacks .wedgeline-archive, but the running registry has it" in export_without_dump(archive, 1)
    start_empty_registry(cluster)
    with run_releasing_archiver(cluster, archive):  # This archiver knows no marker, so it begins a new archive.
        wait_for_earlier_records(cluster, True)
        wait_until(lambda: (each := get_archive_status()) and each.unconfirmed_mount)
        assert "has a new archive on a local disk" in export_with_dump(1)
        assert "has a new archive on a local disk" in export_without_dump(archive, 1)
        assert not (archive / "run").exists()
        (archive / ".wedgeline-unconfirmed").unlink()
        assert "local file system" not in export_without_dump(archive, 0)
    assert f"{tmp_path}/other is no archive, and is on the local" in export_without_dump(tmp_path / "other", 0)
    shutil.rmtree(archive)
    shutil.rmtree((tmp_path / "unmounted").rename(archive) / "run")
    assert (archive / ".wedgeline-unconfirmed").exists()
    export_with_dump(0)  # The dump has its marker, so it needs neither a run nor a confirmation.
