"""The data that each version stored is whole, and its runs can be continued."""

import contextlib
import shutil

import msgspec
import numpy as np
import pytest

import wedgeline
from tests.compatibility import archived_run, stored_data
from tests.compatibility.old_directories import migrate_directory
from tests.compatibility.stored_data import OPEN_FRAMES, PACKED_FRAMES, commit_wedges, create_frame, create_result
from tests.support import run_cli, wait_until
from wedgeline.cluster_export.catalog import read_catalog
from wedgeline.cluster_export.source import RecordSource
from wedgeline.cluster_export.survey import survey_receivers
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.wedge_file import iter_intact_frames

ARCHIVE_PATHS = sorted(stored_data.ARCHIVE_DIRECTORY.iterdir())


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def restored_cluster(request, tmp_path):
    with start_restored_cluster(request.param, tmp_path) as cluster:
        for directory in stored_data.list_directories(cluster):
            assert not {"damaged", "failed"} & set(migrate_directory(directory))
        yield cluster


@contextlib.contextmanager
def start_restored_cluster(fixture_path, directory):
    cluster = stored_data.create_cluster(directory, pack_delay="1h")
    try:
        stored_data.restore_archive(fixture_path, cluster)
        cluster.start()
        yield cluster
    finally:
        cluster.stop()
        for node in cluster.get_nodes():
            shutil.rmtree(node.data_directory, ignore_errors=True)


def assert_content(run, source_name, frame_numbers, wedge_count):
    assert (run.metadata, dict(run.attachments)) == (stored_data.METADATA, stored_data.ATTACHMENTS)
    frames = {frame.number: frame.payload for frame in run.iter_frames(range(100))}
    assert frames == {number: create_frame(source_name, number) for number in frame_numbers}
    results = sorted((result.wedge_index, result.payload) for result in run.iter_results())
    assert results == [(index, create_result(run.name, index)) for index in range(wedge_count)]
    status = run.get_status()
    assert (status.watermark, status.counters.get("hits", 0)) == (wedge_count, wedge_count)


def wait_for_descriptors(cluster, client):
    """Wait until the receivers have the descriptor of every run, which no earlier version has stored."""

    def has_every_descriptor():
        with RecordSource(cluster.config, client.registry.registry_id, survey_receivers(cluster.config)) as source:
            stored = [each for entry in read_catalog(source, []).frame_sets for each in entry.descriptors]
        return all(info in map(RunDescriptor.to_run_info, stored) for info in expected_infos)

    expected_infos = [msgspec.structs.replace(run.info, primaries=[]) for run in client.list_runs()]
    wait_until(has_every_descriptor)


def test_stored_data_is_whole_and_can_be_continued(restored_cluster, request):
    with wedgeline.connect(restored_cluster.config_path) as client:
        packed_run, reprocessed_run, open_run = runs = [run for run in client.list_runs() if run.name != "images"]
        assert [run.name for run in runs] == ["packed", "reprocessed", "open"]
        wait_for_descriptors(restored_cluster, client)
        assert_content(packed_run, "packed", PACKED_FRAMES, 3)
        assert_content(reprocessed_run, "packed", PACKED_FRAMES, 0)
        assert_content(open_run, "open", OPEN_FRAMES, 1)
        has_labels = request.node.callspec.params["restored_cluster"].name >= "0.4.1"
        assert open_run.get_labels() == (stored_data.LABELS if has_labels else {})
        has_unclassified_frame = request.node.callspec.params["restored_cluster"].name >= "0.4.2"
        assert open_run.get_result(0).unclassified_frames == ([1] if has_unclassified_frame else [])
        for run in runs:
            run_cli("verify", run.name, cluster=restored_cluster)

        status = packed_run.get_status()
        assert status.is_packed and status.is_complete and status.is_exported
        assert status.finish_reason == "the shutter closed"
        assert [event.kind for event in packed_run.get_wedge_history(2).events] == ["granted", "committed"]
        assert reprocessed_run.get_status().priority == 7
        status = open_run.get_status()
        assert not status.is_packed and not status.is_finished
        assert [(gap.first_frame, gap.last_frame) for gap in status.gaps] == [(12, 12)]
        assert open_run.get_wedge_history(1).events[-1].detail == stored_data.FAILURE_REASON

        with open_run.open_sender() as sender:
            sender.send_frame(12, create_frame("open", 12))
        open_run.finish()
        commit_wedges(client, open_run, 3)
        commit_wedges(client, reprocessed_run, 2)
        assert_content(open_run, "open", range(14), 4)
        assert_content(reprocessed_run, "packed", PACKED_FRAMES, 2)
        assert open_run.get_result(1).token > open_run.get_result(0).token

        reprocessed_run.delete(force=True)
        with pytest.raises(wedgeline.PreconditionError, match="10 frames"):  # Its export is at no known location.
            packed_run.delete()


@pytest.mark.parametrize(
    "restored_cluster",
    [path for path in ARCHIVE_PATHS if not path.name.startswith("0.1.")],
    indirect=True,
    ids=lambda path: path.name,
)
def test_archived_images_are_whole_and_can_be_continued(restored_cluster, request):
    is_partly_released = request.node.callspec.id.startswith("0.2.")
    expected_counts = (3, 7) if is_partly_released else (7, 11)
    assert list(restored_cluster.directory.rglob("*.dropped")) or not is_partly_released  # Or their segments are gone.
    with wedgeline.connect(restored_cluster.config_path) as client:
        run = client.get_run("images")
        np.testing.assert_array_equal(run.image_format.pixel_mask, archived_run.PIXEL_MASK)
        assert run.image_format.geometry == archived_run.GEOMETRY
        frames = list(run.iter_frames(range(100)))
        assert [frame.number for frame in frames] == [1, 3, 7, 8, 9, 10, 11]
        for frame in frames:
            np.testing.assert_array_equal(frame.to_array(), archived_run.create_image(frame.number))
            assert frame.metadata == {"pulse_id": frame.number}
        assert list(run.get_discarded_frames()) == archived_run.DISCARDED_FRAMES
        assert sorted((result.payload, result.hit_frames, result.excluded_frames) for result in run.iter_results()) == [
            (b"result 0", [1, 3], []),
            (b"result 1", [7], [5]),
        ]
        status = run.get_status()
        assert (status.archived_frame_count, status.released_frame_count, status.is_paused) == (*expected_counts, True)
        assert [(gap.first_frame, gap.reason) for gap in status.excluded_frames] == [(5, "not delivered")]
        run_cli("verify", run.name, cluster=restored_cluster)

        run.resume()
        client.claim_wedge(run.processor, timeout=60).commit(b"result 2", hit_frames=[9])
        with archived_run.run_archiver(restored_cluster):
            arguments = "run", "delete", run.name
            wait_until(lambda: run_cli(*arguments, cluster=restored_cluster, expected_status=None).returncode == 0, 180)
    results_path = restored_cluster.directory / archived_run.ARCHIVE_NAME / "images/images_results.bin"
    assert results_path.read_bytes() == b"result 0result 1result 2"


@pytest.mark.parametrize("restored_cluster", [stored_data.ARCHIVE_DIRECTORY / "0.1.0-0490d7a.tar.xz"], indirect=True)
def test_run_that_0_1_reprocessed_gets_the_wedge_files_that_its_results_name(restored_cluster):
    with wedgeline.connect(restored_cluster.config_path) as client, archived_run.run_archiver(restored_cluster):
        commit_wedges(client, run := client.get_run("reprocessed"), 2)
        wait_until(lambda: run.get_status().is_archived)
        run.delete()
    path = restored_cluster.directory / archived_run.ARCHIVE_NAME / "reprocessed/reprocessed_data_000001.h5"
    assert dict(iter_intact_frames(path)) == {number: create_frame("packed", number) for number in range(5, 10)}


@pytest.mark.parametrize("restored_cluster", [stored_data.ARCHIVE_DIRECTORY / "0.1.0-0490d7a.tar.xz"], indirect=True)
def test_run_that_0_1_reprocessed_is_archived_again_after_a_change_of_directory(restored_cluster):
    with wedgeline.connect(restored_cluster.config_path) as client:
        commit_wedges(client, run := client.get_run("reprocessed"), 2)
        for name in ("first", "second"):
            with archived_run.run_archiver(restored_cluster, name=name):
                wait_until((restored_cluster.directory / name / "reprocessed/reprocessed_data_000001.h5").exists)
                wait_until(lambda: run.get_status().is_archived)
            wait_until(lambda: not client.get_status().archive.slot_count)
