"""The export directory that each version wrote can be read and resumed. `exported_data` describes the fixtures."""

import json
import shutil

import h5py
import numpy as np
import pytest

import wedgeline
from tests.compatibility.exported_data import ARCHIVE_DIRECTORY, EXCLUDED_FRAME
from tests.compatibility.old_directories import migrate_directory
from tests.support import run_cli
from wedgeline.formats.stream_v2 import START_ATTACHMENT, decode_image
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.migration.old_wedge_file import iter_old_frames

ARCHIVE_PATHS = sorted(ARCHIVE_DIRECTORY.iterdir())


def check_master(path, frames):
    with h5py.File(path) as file:
        for dataset in (file["/entry/data/data"], file["/entry/channels/channel_1"]):
            expected = [decode_image(frames[number], dataset.attrs["channel"]) for number in range(10)]
            np.testing.assert_array_equal(dataset[()], expected)


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_migrated_export_can_be_imported(shared_cluster, tmp_path, archive_path):
    shutil.unpack_archive(archive_path, tmp_path)
    name = f"imported-{archive_path.name}"
    if archive_path.name < "0.4":
        error = run_cli("run", "import", tmp_path, "--name", name, cluster=shared_cluster, expected_status=1).stderr
        assert f"run `wedgeline migrate {tmp_path}`" in error
    migrate_directory(tmp_path)
    frames = dict(frame for path in tmp_path.glob("*_data_*.h5") for frame in iter_intact_frames(path))
    check_master(tmp_path / "released_master.h5", frames)
    run_cli("run", "import", tmp_path, "--name", name, cluster=shared_cluster)
    with wedgeline.connect(shared_cluster.config_path) as client:
        run = client.get_run(name)
        assert {frame.number: frame.payload for frame in run.iter_frames(range(100))} == frames
        excluded_frames = [gap.first_frame for gap in run.get_status().excluded_frames]
        assert excluded_frames == ([EXCLUDED_FRAME] if archive_path.name >= "0.2" else [])
        assert run.attachments[START_ATTACHMENT] == (tmp_path / "released_attachments" / START_ATTACHMENT).read_bytes()


@pytest.mark.parametrize(
    "archive_path", [path for path in ARCHIVE_PATHS if path.name < "0.3"], ids=lambda path: path.name
)
def test_export_is_readable_and_can_be_resumed(cluster, tmp_path, archive_path):
    directory = tmp_path / "export"
    shutil.unpack_archive(archive_path, directory)
    paths = sorted(directory.glob("*_data_*.h5"))
    frames = {row[0]: payload for index, path in enumerate(paths) for row, payload in iter_old_frames(path, 4 * index)}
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
    error = run_cli("export", "frames", "released", directory, cluster=cluster, expected_status=1).stderr
    assert f"run `wedgeline migrate {directory}`" in error
    migrate_directory(directory)

    report = json.loads(run_cli("export", "frames", "released", directory, "--json", cluster=cluster).stdout)
    assert (report["verified_frame_count"], report["written_wedge_count"]) == (10, 1)
    check_master(directory / "released_master.h5", frames)
