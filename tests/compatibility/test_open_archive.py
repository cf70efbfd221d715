"""`open_archive` reads the hits-only archive of each version, and names `wedgeline migrate` for one that needs it."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import wedgeline
from tests.compatibility.archived_run import ARCHIVE_NAME, DISCARDED_FRAMES, EXCLUDED_FRAME, create_image
from tests.compatibility.old_directories import migrate_directory

FIXTURE_PATHS = [path for path in sorted(Path(__file__).with_name("archives").iterdir()) if path.name >= "0.2"]


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_archive_of_each_version_is_read(tmp_path, fixture_path):
    shutil.unpack_archive(fixture_path, tmp_path)
    (path,) = tmp_path.rglob(ARCHIVE_NAME)
    if fixture_path.name < "0.4":
        with pytest.raises(wedgeline.PreconditionError, match="run `wedgeline migrate"):
            wedgeline.open_archive(path).list_runs()
        migrate_directory(path)
    run = wedgeline.open_archive(path).get_run("images")
    np.testing.assert_array_equal(run.read_images([7, 1]), [create_image(7), create_image(1)])
    assert [result.payload for result in run.iter_results()] == [b"result 0", b"result 1"]
    if fixture_path.name < "0.3":  # That version kept no metadata of discarded frames.
        with pytest.raises(wedgeline.UnavailableError, match="cannot read the metadata of frames 0, 2, 4, 6"):
            run.get_frame_table()
        return
    table = run.get_frame_table()
    assert run.get_discarded_frames() == DISCARDED_FRAMES
    assert table["pulse_id"].tolist() == [None if number == EXCLUDED_FRAME else number for number in range(12)]
    assert table.find_frames({"frame_state": "discarded"}).tolist() == DISCARDED_FRAMES
    assert table.find_frames({"is_hit": True}).tolist() == [1, 3, 7]
