"""Values from a timing system reach status, stages, the archive, exports and imports."""

import contextlib
import json
import shutil

import numpy as np
import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.export_slots import export_frames
from tests.support.registry_loss import (
    destroy_registry,
    export_cluster,
    open_directory,
    run_releasing_archiver,
    start_empty_registry,
    wait_for_earlier_records,
)
from wedgeline import GroupStatus, ImageFormat, InvalidRequestError, PreconditionError, Stage
from wedgeline.archive.importing import import_run
from wedgeline.archive.results import ResultExporter
from wedgeline.client.added_metadata import AddedMetadataReader, ChunkStore
from wedgeline.errors import StorageError
from wedgeline.formats.added_metadata_files import read_added_metadata

LASER_STATES = [True, False, True, False]


def create_run(client, name, frame_metadata=({},) * 4, **options):
    run = client.create_run(name, name, 4, image_format=ImageFormat((4, 4), "uint16"), **options)
    with run.open_sender() as sender:
        for number, metadata in enumerate(frame_metadata):
            sender.send_image(number, np.zeros((4, 4), "uint16"), metadata=metadata)
    run.finish()
    return run


def commit_wedge(client, processor, **facts):
    client.claim_wedge(processor, timeout=60, lease_duration=600).commit(b"", **facts)


def read_values(client, run, key="laser_on"):
    return AddedMetadataReader(client.registry, client.records, run.info).read_metadata().get_values(key, range(4))


def read_directory_values(path, key="laser_on"):
    directory = open_directory(path)
    return read_added_metadata(directory.layout, directory.read_manifest()).get_values(key, range(4))


def wait_for_groups(run, expected):
    wait_until(lambda: run.get_status().groups == expected)


def test_frames_of_a_run_and_its_stage_move_to_their_groups_when_the_values_come(client):
    run = create_run(client, "late", group_by=["laser_on", "delay"], stages=[Stage("index", "late-indexer")])
    commit_wedge(client, "late", hit_frames=[0, 1])
    commit_wedge(client, "late-indexer", crystal_counts={0: 2})
    assert run.get_status().groups == {"(no value)": GroupStatus(4, 2)}
    run.add_frame_metadata(0, {"laser_on": np.array(LASER_STATES[:3]), "delay": np.array([5.0, np.nan, 10.0])})
    expected = {"True,5": GroupStatus(1, 1), "True,10": GroupStatus(1), "False,(no value)": GroupStatus(1, 1)}
    wait_for_groups(run, expected | {"(no value)": GroupStatus(1)})
    wait_for_groups(
        client.get_run("late.index"), {"True,5": GroupStatus(1, 1, 1, 2), "False,(no value)": GroupStatus(1, 1)}
    )
    assert read_values(client, run.reprocess("late-again")) == [True, False, True, None]


def test_disagreement_with_the_detector_is_shown(client):
    run = create_run(client, "both", [{"laser_on": True}] * 4, group_by="laser_on")
    run.add_frame_metadata(0, {"laser_on": [True, False]})
    commit_wedge(client, "both", hit_frames=[])
    wait_for_groups(run, {"True": GroupStatus(3), "(conflicting values)": GroupStatus(1)})
    assert "Conflicting metadata" in [finding.title for finding in run.get_status().findings]


def test_repeat_stores_nothing_and_a_contradiction_is_refused_whole(client):
    run = client.create_run("repeat", None)
    for _ in range(2):
        run.add_frame_metadata(5000, {"laser_on": [True]})
    with pytest.raises(InvalidRequestError, match=r"frame 5000 .* True for the key 'laser_on', .* False"):
        run.add_frame_metadata(0, {"laser_on": [False] * 6000})
    assert ChunkStore(client.registry, client.records, run.info).list_chunks().chunk_count == 1


@pytest.mark.parametrize(("rival_value", "expected"), [(False, [None, False, None, None]), (True, [True] * 4)])
def test_caller_that_commits_second_compares_with_the_first(client, shared_cluster, monkeypatch, rival_value, expected):
    run, write_objects = client.create_run(f"race-{rival_value}", None), client.records.write_objects

    def write_after_rival(*arguments):
        with wedgeline.connect(shared_cluster.config_path) as rival:
            rival.get_run(run.name).add_frame_metadata(1, {"laser_on": [rival_value]})
        write_objects(*arguments)

    monkeypatch.setattr(client.records, "write_objects", write_after_rival)
    with contextlib.nullcontext() if rival_value else pytest.raises(InvalidRequestError, match="frame 1 already has"):
        run.add_frame_metadata(0, {"laser_on": [True] * 4})
    assert read_values(client, run) == expected


def test_command_stores_a_whole_file_or_nothing(client, shared_cluster, tmp_path):
    run, path = client.create_run("csv", None), tmp_path / "timing.csv"
    arguments = "run", "add-metadata", run.name, path, "--frame-offset", 1, "--json"
    path.write_text("frame;laser_on\n1;TRUE\n3;FALSE\n")
    report = json.loads(run_cli(*arguments, cluster=shared_cluster).stdout)
    assert report == {"first_frame": 0, "last_frame": 2, "value_counts": {"laser_on": 2}}
    path.write_text("frame;laser_on\n2;TRUE\n3;TRUE\n")
    assert (
        "frame 2 already has the value False" in run_cli(*arguments, cluster=shared_cluster, expected_status=2).stderr
    )
    assert read_values(client, run) == [True, None, False, None]


def test_deletion_needs_an_export_with_the_latest_values_which_an_import_restores(client, shared_cluster, tmp_path):
    run = client.create_run("exported", None, 4)
    run.finish(0)
    run.add_frame_metadata(0, {"laser_on": LASER_STATES[:2]})
    run_cli("export", "frames", run.name, tmp_path, "--jobs", 1, cluster=shared_cluster)
    run.add_frame_metadata(2, {"laser_on": LASER_STATES[2:]})
    with pytest.raises(PreconditionError, match="added frame metadata"):
        run.delete()
    run_cli("export", "frames", run.name, tmp_path, "--jobs", 1, cluster=shared_cluster)
    run.delete()
    assert read_values(client, import_run(client, tmp_path, "imported")) == LASER_STATES
    path = min((tmp_path / "exported_frame_metadata").iterdir())
    path.chmod(0o644)
    path.write_bytes(path.read_bytes().replace(b"laser_on", b"laser_no"))
    with pytest.raises(StorageError, match=r"without its added frame metadata .* 1 intact chunks"):
        import_run(client, tmp_path, "damaged")


def test_deletion_needs_the_values_in_a_directory_of_the_run_although_another_run_has_them(client, tmp_path):
    run = create_run(client, "shared-values")
    commit_wedge(client, run.name)
    run.wait_until_complete(120)
    run.add_frame_metadata(0, {"laser_on": LASER_STATES})
    export_frames(client, run.reprocess("shared-values-again"), tmp_path / "other")
    export_frames(client, run, path := tmp_path / "own")
    ResultExporter(client, run, path / "results.bin").replace_file()
    shutil.rmtree(path / f"{run.name}_frame_metadata")
    with pytest.raises(PreconditionError, match="shared-values_frame_metadata is absent, damaged or out of date"):
        run.delete()
    export_frames(client, run, path)
    run.delete()
    assert read_directory_values(path) == LASER_STATES


def test_values_reach_an_archived_run_and_survive_the_loss_of_the_registry(cluster, tmp_path):
    (archive := tmp_path / "archive").mkdir()
    with wedgeline.connect(cluster.config_path) as client, run_releasing_archiver(cluster, archive):
        run = create_run(client, "run")
        commit_wedge(client, "run")
        wait_until(lambda: run.get_status().is_archived)
        run.add_frame_metadata(0, {"laser_on": LASER_STATES})
        wait_until(lambda: run.get_status().is_archived)
    assert read_directory_values(archive / "run") == LASER_STATES
    table = (archive / "run" / "run_frame_metadata.csv").read_text()
    assert table == "frame_number,laser_on\n0,True\n1,False\n2,True\n3,False\n"
    destroy_registry(cluster)
    start_empty_registry(cluster)
    wait_for_earlier_records(cluster, True)
    export_cluster(cluster, output_directory := tmp_path / "export")
    shutil.move(output_directory / "run" / "run_frame_metadata", tmp_path / "moved")
    run_cli("cluster", "purge", output_directory, "--jobs", 1, cluster=cluster, expected_status=1)
    export_cluster(cluster, output_directory)
    assert read_directory_values(output_directory / "run") == LASER_STATES
    run_cli("cluster", "purge", output_directory, "--jobs", 1, cluster=cluster)
