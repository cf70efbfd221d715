"""The export directory that each version wrote can be read and resumed.

Each archive is `export frames` of a run named `released`: ten images with two channels, in wedges of four.
"""

import json
import shutil
from pathlib import Path

import h5py
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli
from wedgeline.formats.stream_v2 import START_ATTACHMENT, decode_image
from wedgeline.formats.wedge_file import iter_intact_frames

ARCHIVE_PATHS = sorted(Path(__file__).with_name("exports").iterdir())


def check_master(path, frames):
    with h5py.File(path) as file:
        for dataset in (file["/entry/data/data"], file["/entry/channels/channel_1"]):
            expected = [decode_image(frames[number], dataset.attrs["channel"]) for number in range(10)]
            np.testing.assert_array_equal(dataset[()], expected)


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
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
