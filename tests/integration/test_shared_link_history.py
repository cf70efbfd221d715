"""One path can be an export at one time and a directory of an archive at another, so both share a link history."""

import shutil
import subprocess
import uuid

import pytest

from tests.support import run_cli
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.wedge_file import iter_intact_frames


@pytest.mark.parametrize("is_archive_first", [False, True])
def test_backup_of_the_other_kind_of_directory_erases_no_frame(shared_cluster, client, tmp_path, is_archive_first):
    def send_frames(numbers):
        with run.open_sender() as sender:
            for number in numbers:
                sender.send_frame(number, b"frame %d" % number)

    def export_frames(is_in_archive, expected_status):
        root_path.mkdir()
        if is_in_archive:
            (root_path / MARKER_NAME).write_text("id")
        arguments = ("export", "frames", run.name, path, "--allow-incomplete")
        run_cli(*arguments, cluster=shared_cluster, expected_status=expected_status)

    run = client.create_run(f"links-{uuid.uuid4().hex}", None, wedge_size=3)
    path = (root_path := tmp_path / "root") / run.name
    send_frames([0, 2])
    run.finish(3)
    export_frames(is_archive_first, expected_status=3)
    shutil.copytree(path, tmp_path / "backup")
    shutil.rmtree(root_path)
    send_frames([1])
    export_frames(not is_archive_first, expected_status=0)
    subprocess.run(["cp", "-af", f"{tmp_path}/backup/.", path], check=True)
    frames = {
        number: bytes(payload) for each in path.glob("data/*/*.h5") for number, payload in iter_intact_frames(each)
    }
    assert frames == {number: b"frame %d" % number for number in range(3)}
