"""A run that version 0.2.0 archived returns whole to a registry that does not know it."""

import tarfile

import h5py
import numpy as np
import pytest

import wedgeline
from tests.compatibility import archived_run, linked_runs
from tests.compatibility.linked_runs import FIRST_VALUES, FRAME_COUNT
from tests.support import run_cli
from wedgeline.formats.file_checksum import append_checksum
from wedgeline.formats.wedge_file import FileOrigin, write_wedge_file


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


def test_import_ignores_a_copy_of_the_master_file(cluster, archive):
    (archive / "original/refined_master.h5").write_bytes((archive / "original/original_master.h5").read_bytes())
    run_cli("run", "import", archive / "original", "--name", "beside-a-copy", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_run("beside-a-copy").get_status().saved_frame_count == FRAME_COUNT


def import_incomplete_run(cluster, tmp_path, absent_names):
    """Return the error message of the import of `dark` from a shared export without the files `absent_names`."""
    with wedgeline.connect(cluster.config_path) as client:
        for name in ("light", "dark"):
            run = client.create_run(name, None)
            with run.open_sender() as sender:
                sender.send_frame(0, name.encode())
            run.finish()
            run_cli("export", "frames", name, tmp_path / "export", "--jobs", "1", cluster=cluster)
            run.delete()
    for file_name in absent_names:
        (tmp_path / "export" / file_name).unlink()
    return run_cli("run", "import", tmp_path / "export", "--name", "dark", cluster=cluster, expected_status=2).stderr


def test_import_of_a_run_that_has_only_its_master_file_takes_no_other_run(cluster, tmp_path):
    message = import_incomplete_run(cluster, tmp_path, ["dark_data_000000.h5", "dark_run.json"])
    assert "has no wedge files of run dark" in message


def test_import_of_a_run_that_has_only_its_wedge_files_takes_no_other_run(cluster, tmp_path):
    assert "no readable dark_run.json" in import_incomplete_run(cluster, tmp_path, ["dark_master.h5", "dark_run.json"])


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


def export_run(cluster, name, directory, *options, expected_frame_count=None, frame_count=None):
    """The run has frames 0 to 5, in wedges of 3. It is open unless `frame_count` is given."""
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run(name, None, 3, expected_frame_count=expected_frame_count)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"%s %d" % (name.encode(), number) for number in range(6)])
        if frame_count:
            run.finish(frame_count)
    run_cli("export", "frames", name, directory, "--allow-incomplete", *options, cluster=cluster)


@pytest.mark.parametrize(("frame_count", "expected_count"), [(None, 10), (6, 6)], ids=["open", "finished early"])
def test_import_of_an_open_run_keeps_its_expected_frame_count(cluster, tmp_path, frame_count, expected_count):
    export_run(cluster, "run", tmp_path / "export", expected_frame_count=10, frame_count=frame_count)
    run_cli("run", "import", tmp_path / "export", "--name", "copy", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        (run := client.get_run("copy")).finish()
        assert run.get_status().frame_count == expected_count


@pytest.mark.parametrize("has_earlier_archive", [False, True])
def test_import_names_saved_frames_that_are_in_another_directory(cluster, tmp_path, has_earlier_archive):
    export_run(cluster, "run", directory := tmp_path / "export", "--partition", "0/2", frame_count=6)
    if has_earlier_archive:
        (directory / "run_earlier.json").write_text("{}")
    error = run_cli("run", "import", directory, "--name", "copy", cluster=cluster, expected_status=1).stderr
    assert "without frames 3-5, which were saved" in error and ("run_earlier.json" in error) == has_earlier_archive


def test_name_selects_a_run_of_a_shared_export(cluster, tmp_path):
    for name in ("first", "second"):
        export_run(cluster, name, tmp_path / "export", frame_count=6)
    assert "--name" in run_cli("run", "import", tmp_path / "export", cluster=cluster, expected_status=2).stderr
    with wedgeline.connect(cluster.config_path) as client:
        client.get_run("second").delete()
        run_cli("run", "import", tmp_path / "export", "--name", "second", cluster=cluster)
        assert client.get_run("second").read_frame(5) == b"second 5"


@pytest.mark.parametrize("has_origin", [True, False], ids=["0.3.0", "0.2.0"])
def test_import_omits_the_wedge_file_of_another_run(cluster, tmp_path, has_origin):
    """A file without an origin is known to be foreign only if it is past the end of a finished run."""
    export_run(cluster, "run", directory := tmp_path / "export", frame_count=None if has_origin else 6)
    origin = FileOrigin("another cluster", 1) if has_origin else None
    write_wedge_file(directory / "run_data_000002.h5", "run", range(6, 9), [(6, b"foreign")], None, origin)
    error = run_cli("run", "import", directory, "--name", "copy", cluster=cluster, expected_status=1).stderr
    assert "without run_data_000002.h5, which has the frames of another run" in error
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_run("copy").get_status().saved_frame_count == 6


def write_file_without_origin(path, prefix):
    path.unlink()
    write_wedge_file(path, "run", range(3, 6), [(number, b"%s %d" % (prefix, number)) for number in range(3, 6)], None)


@pytest.mark.parametrize(("prefix", "expected_status", "expected_count"), [(b"foreign", 1, 3), (b"run", 0, 6)])
def test_import_omits_a_foreign_wedge_file_of_0_2_within_the_run(
    cluster, tmp_path, prefix, expected_status, expected_count
):
    export_run(cluster, "run", directory := tmp_path / "export", frame_count=6)
    write_file_without_origin(directory / "run_data_000001.h5", prefix)
    run_cli("run", "import", directory, "--name", "copy", cluster=cluster, expected_status=expected_status)
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_run("copy").get_status().saved_frame_count == expected_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a master file of 0.3.1 has no checksums of frames")
@pytest.mark.timeout(300)
def test_import_omits_a_foreign_wedge_file_of_0_2_beside_a_master_file_of_0_3(cluster, tmp_path):
    export_run(cluster, "run", directory := tmp_path / "export", frame_count=6)
    with h5py.File(directory / "run_master.h5", "r+") as file:
        del file["/entry/frames/wedge_checksums"]
    append_checksum(directory / "run_master.h5")
    write_file_without_origin(directory / "run_data_000001.h5", b"foreign")
    run_cli("run", "import", directory, "--name", "copy", cluster=cluster, expected_status=1)


def import_file_with_corrupt_row(cluster, tmp_path, prefix, field="checksum"):
    """Return the number of imported frames."""
    export_run(cluster, "run", directory := tmp_path / "export", frame_count=6)
    write_file_without_origin(path := directory / "run_data_000001.h5", prefix)
    with h5py.File(path, "r+") as file:
        rows = file["/entry/frames/index"][()]
        rows[field][1] ^= np.uint8(1)
        file["/entry/frames/index"][...] = rows
    append_checksum(path)  # A file of 0.2.0 has none that could reveal the change.
    run_cli("run", "import", directory, "--name", "copy", cluster=cluster, expected_status=1)
    with wedgeline.connect(cluster.config_path) as client:
        return client.get_run("copy").get_status().saved_frame_count


@pytest.mark.parametrize("field", ["checksum", "number", "size", "offset"])
def test_corrupt_row_in_a_wedge_file_of_0_2_costs_only_its_frame(cluster, tmp_path, field):
    assert import_file_with_corrupt_row(cluster, tmp_path, b"run", field) == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one checksum covers all rows of a wedge file")
@pytest.mark.timeout(300)
def test_import_omits_a_foreign_wedge_file_of_0_2_with_a_corrupt_row(cluster, tmp_path):
    assert import_file_with_corrupt_row(cluster, tmp_path, b"foreign") == 3


def test_zeroed_rows_in_a_wedge_file_of_0_2_cost_only_their_frames(cluster, tmp_path):
    export_run(cluster, "run", directory := tmp_path / "export", frame_count=6)
    write_file_without_origin(path := directory / "run_data_000001.h5", b"run")
    with h5py.File(path, "r+") as file:
        rows = file["/entry/frames/index"][()]
        rows[1:] = 0
        file["/entry/frames/index"][...] = rows
    append_checksum(path)  # A file of 0.2.0 has none that could reveal the change.
    run_cli("run", "import", directory, "--name", "copy", cluster=cluster, expected_status=1)
    with wedgeline.connect(cluster.config_path) as client:
        assert client.get_run("copy").get_status().saved_frame_count == 4
