"""A run that version 0.2.0 archived returns whole to a registry that does not know it."""

import tarfile

import numpy as np
import pytest

import wedgeline
from tests.compatibility import archived_run, linked_runs
from tests.compatibility.linked_runs import FIRST_VALUES, FRAME_COUNT
from tests.support import run_cli


@pytest.fixture
def archive(tmp_path):
    with tarfile.open(linked_runs.FIXTURE_PATH) as file:
        file.extractall(tmp_path / "fixture", filter="data")
    [description_path] = (tmp_path / "fixture").rglob("original_run.json")
    return description_path.parents[1]


@pytest.mark.parametrize("name", ["original", "resized"])
def test_imported_run_has_its_frames_and_settings(cluster, archive, name):
    files = {path: path.read_bytes() for path in (archive / name).rglob("*") if path.is_file()}
    run_cli("run", "import", archive / name, cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run(name)
        run.finish()
        expected = [archived_run.create_image(FIRST_VALUES[name] + number) for number in range(FRAME_COUNT)]
        np.testing.assert_array_equal([frame.to_array() for frame in run.iter_frames(range(100))], expected)
        assert (run.get_status().frame_count, run.processor) == (FRAME_COUNT, name)
        assert run.image_format.geometry.distance == 0.08
    assert {path: path.read_bytes() for path in (archive / name).rglob("*") if path.is_file()} == files


def test_import_refuses_links_and_existing_names_and_reports_a_damaged_file(cluster, archive):
    def get_error(*arguments, expected_status=2):
        return run_cli("run", "import", *arguments, cluster=cluster, expected_status=expected_status).stderr

    assert "is a symbolic link to ../original/" in get_error(archive / "corrected")
    assert "has 0 readable files" in get_error(archive)
    (archive / "original/original_data_000000.h5").write_bytes(b"damaged")
    assert "unreadable frames of original_data_000000.h5" in get_error(
        archive / "original", "--name", "copy", expected_status=1
    )
    assert "run copy already exists" in get_error(archive / "resized", "--name", "copy", expected_status=1)
    with wedgeline.connect(cluster.config_path) as client:
        [run] = client.list_runs()
        assert [frame.number for frame in run.iter_frames(range(100))] == list(range(run.wedge_size, FRAME_COUNT))


@pytest.fixture
def export_directory(cluster, tmp_path):
    """The export of a run with frames 0 to 8 of 10, in wedges of 3. Frame 1 is saved, but excluded."""
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", 3, attachments={"mask": b"mask"})
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame %d" % number for number in range(9)])
        run.finish(10)
        run.exclude_frames([1], "ice")
    run_cli("export", "frames", "run", tmp_path / "export", "--allow-incomplete", cluster=cluster, expected_status=3)
    return tmp_path / "export"


def test_imported_run_has_its_exclusions_and_its_last_gap(cluster, export_directory):
    run_cli("run", "import", export_directory, "--name", "copy", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        (run := client.get_run("copy")).finish()
        status = run.get_status()
    assert (status.frame_count, status.missing_frame_count, status.is_paused) == (10, 1, False)
    assert [(gap.first_frame, gap.last_frame, gap.reason) for gap in status.excluded_frames] == [(1, 1, "ice")]


def test_import_names_each_absent_or_changed_file(cluster, export_directory):
    def get_error(name):
        return run_cli("run", "import", export_directory, "--name", name, cluster=cluster, expected_status=1).stderr

    (export_directory / "run_data_000002.h5").unlink()
    (export_directory / "run_attachments/mask").write_bytes(b"MASK")
    assert "without attachment mask, frames 6-8 of the master file;" in get_error("first")
    (export_directory / "run_master.h5").unlink()
    assert "the frame count and the exclusions of run_master.h5" in get_error("second")
