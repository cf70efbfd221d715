"""The export directory that each version wrote can be read and resumed. `exported_data` describes the fixtures."""

import json
import shutil

import h5py
import numpy as np
import pytest

import wedgeline
from tests.compatibility.exported_data import ARCHIVE_DIRECTORY, EXCLUDED_FRAME, RESULTS_FILE
from tests.compatibility.stored_data import create_result
from tests.support import run_cli
from wedgeline.formats.result_file import read_index
from wedgeline.formats.stream_v2 import START_ATTACHMENT, decode_image
from wedgeline.formats.wedge_file import iter_intact_frames

ARCHIVE_PATHS = sorted(ARCHIVE_DIRECTORY.iterdir())


def check_master(path, frames):
    with h5py.File(path) as file:
        for dataset in (file["/entry/data/data"], file["/entry/channels/channel_1"]):
            expected = [decode_image(frames[number], dataset.attrs["channel"]) for number in range(10)]
            np.testing.assert_array_equal(dataset[()], expected)


@pytest.mark.parametrize(
    "archive_path", [path for path in ARCHIVE_PATHS if path.name >= "0.3"], ids=lambda path: path.name
)
def test_export_whose_files_name_their_cluster_is_readable_and_can_be_imported(cluster, tmp_path, archive_path):
    shutil.unpack_archive(archive_path, tmp_path)
    frames = dict(frame for path in tmp_path.glob("*_data_*.h5") for frame in iter_intact_frames(path))
    check_master(tmp_path / "released_master.h5", frames)
    run_cli("run", "import", tmp_path, cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run("released")
        assert {frame.number: frame.payload for frame in run.iter_frames(range(100))} == frames
        assert [gap.first_frame for gap in run.get_status().excluded_frames] == [EXCLUDED_FRAME]


@pytest.mark.parametrize(
    "archive_path", [path for path in ARCHIVE_PATHS if path.name < "0.3"], ids=lambda path: path.name
)
def test_export_is_readable_and_can_be_resumed(cluster, tmp_path, archive_path):
    directory = tmp_path / "export"
    shutil.unpack_archive(archive_path, directory)
    frames = dict(frame for path in directory.glob("*_data_*.h5") for frame in iter_intact_frames(path))
    check_master(directory / "released_master.h5", frames)

    attachments = {START_ATTACHMENT: (directory / "released_attachments" / START_ATTACHMENT).read_bytes()}
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("released", "none", 4, attachments=attachments)
        with run.open_sender() as sender:
            sender.send_frames(0, [frames[number] for number in range(10)])
        run.finish()
        identity = {"run_id": run.info.run_id, "creation_time": run.get_status().creation_time}
    description_path = directory / "released_run.json"
    description_path.write_text(json.dumps(json.loads(description_path.read_text()) | identity))
    (directory / "released_data_000001.h5").unlink()

    report = json.loads(run_cli("export", "frames", "released", directory, "--json", cluster=cluster).stdout)
    assert (report["verified_frame_count"], report["written_wedge_count"]) == (10, 1)
    check_master(directory / "released_master.h5", frames)


@pytest.mark.parametrize("version", ["0.1.0-0490d7a", "0.2.0", "0.3.0", "0.3.1", "0.3.2", "0.3.3"])
def test_index_separates_the_exported_results(tmp_path, version):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"{version}.tar.xz", tmp_path)
    data = (tmp_path / RESULTS_FILE).read_bytes()
    results = [data[part.offset :][: part.size] for part in read_index(tmp_path / RESULTS_FILE).results]
    assert results == [create_result("released", index) for index in range(3)]


def test_master_file_has_exclusions_and_metadata(tmp_path):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / "0.2.0.tar.xz", tmp_path)
    with h5py.File(tmp_path / "released_master.h5") as file:
        assert list(file["/entry/frames/excluded"]["first_frame"]) == [EXCLUDED_FRAME]
        assert list(file["/entry/metadata/pulse_id"]) == list(range(10))
