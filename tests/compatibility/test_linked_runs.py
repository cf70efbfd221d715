"""The archive that version 0.2.0 wrote for reprocessed runs is whole, and takes further runs."""

import shutil

import h5py
import numpy as np
import pytest

import wedgeline
from tests.compatibility import archived_run, linked_runs, test_stored_data
from tests.compatibility.linked_runs import FIRST_VALUES, FRAME_COUNT
from tests.support import find_paths, run_cli, wait_until
from wedgeline.formats.export_layout import MARKER_NAME

restored_cluster = test_stored_data.restored_cluster
pytestmark = pytest.mark.parametrize("restored_cluster", [linked_runs.FIXTURE_PATH], indirect=True, ids=["0.2.0"])


def check_images(client, archive, name, first_value):
    expected = [archived_run.create_image(first_value + number) for number in range(FRAME_COUNT)]
    frames = client.get_run(name).iter_frames(range(FRAME_COUNT))
    np.testing.assert_array_equal([frame.to_array() for frame in frames], expected)
    with h5py.File(archive / name / f"{name}_master.h5", locking=False) as file:
        np.testing.assert_array_equal(file["/entry/data/data"], expected)


def test_archive_opens_whole_and_its_directories_become_independent(restored_cluster):
    archive = restored_cluster.directory / archived_run.ARCHIVE_NAME
    last_copies = {path: path.read_bytes() for path in archive.glob("resized/data/resized_data_*/*.h5")}
    assert len(last_copies) == 4
    with wedgeline.connect(restored_cluster.config_path) as client:
        for name, first_value in FIRST_VALUES.items():
            check_images(client, archive, name, first_value)
            status = client.get_run(name).get_status()
            assert (status.released_frame_count, status.lost_frame_count, status.is_exported) == (FRAME_COUNT, 0, True)
            run_cli("verify", name, cluster=restored_cluster)

        first_values = FIRST_VALUES | {"later": 400, "again": FIRST_VALUES["orphan"]}
        with archived_run.run_archiver(restored_cluster, "all"):
            linked_runs.write_run(client, "later", first_values["later"])
            linked_runs.complete_run(client, client.get_run("orphan").reprocess("again"))
            wait_until(lambda: all(run.get_status().is_archived for run in client.list_runs()))
        assert not [path for path in find_paths(archive, "**") if path.is_symlink()]
        assert {path: path.read_bytes() for path in last_copies} == last_copies
        with h5py.File(archive / "corrected/corrected_data_000001.h5") as file:
            assert file["/entry/instrument/detector/distance"][()] == linked_runs.CORRECTED_DISTANCE

        client.get_run("original").delete()
        for name in ("original", "deleted"):
            shutil.rmtree(archive / name)
            first_values.pop(name, None)
        for name, first_value in first_values.items():
            check_images(client, archive, name, first_value)


def test_mount_point_with_an_empty_marker_is_not_taken_for_the_archive(restored_cluster):
    archive = restored_cluster.directory / archived_run.ARCHIVE_NAME
    archive.rename(archive.with_name("unmounted"))
    archive.mkdir()
    (archive / MARKER_NAME).touch()
    assert "mount the archive" in run_cli("archive", archive, cluster=restored_cluster, expected_status=1).stderr
    assert (archive / MARKER_NAME).read_text() == ""


def test_reprocessed_runs_become_independent_if_the_first_archiver_has_another_directory(restored_cluster):
    archive, second = restored_cluster.directory / archived_run.ARCHIVE_NAME, restored_cluster.directory / "second"
    first_values = {name: FIRST_VALUES[name] for name in ("corrected", "orphan", "resized")}
    with wedgeline.connect(restored_cluster.config_path) as client:
        with archived_run.run_archiver(restored_cluster, "all", second.name):
            wait_until(lambda: all((second / name / f"{name}_master.h5").exists() for name in first_values))
            wait_until(lambda: all(run.get_status().is_archived for run in client.list_runs()))
        with pytest.raises(wedgeline.PreconditionError, match="`wedgeline export frames` of that run"):
            client.get_run("original").delete()
        for name in first_values:
            run_cli("export", "frames", name, second / name, "--jobs", 1, cluster=restored_cluster)
        client.get_run("original").delete()
        for name in ("original", "deleted"):
            shutil.rmtree(archive / name)
        for name, first_value in first_values.items():
            check_images(client, second, name, first_value)
