"""A series that an earlier version has saved without the registry becomes a run."""

import pytest

import wedgeline
from tests.compatibility.granted_series import FIXTURE_DIRECTORY, IMAGE_COUNT
from tests.compatibility.test_stored_data import start_restored_cluster
from tests.support import wait_until


@pytest.mark.parametrize("fixture_path", sorted(FIXTURE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def test_stored_grant_becomes_a_finished_run(fixture_path, tmp_path):
    with start_restored_cluster(fixture_path, tmp_path) as cluster, wedgeline.connect(cluster.config_path) as client:
        start, *images = ((cluster.directory / f"export/{index}.cbor").read_bytes() for index in range(IMAGE_COUNT + 1))
        run, *_ = wait_until(client.list_runs, timeout=120)
        wait_until(lambda: run.get_status().is_finished, timeout=120)
        status = run.get_status()
        assert (status.frame_count, status.expected_frame_count) == (IMAGE_COUNT, 20)
        assert [each.name for each in client.list_runs()] == [run.name, f"{run.name}.index"]
        assert run.attachments["start.cbor"] == start
        assert [frame.payload for frame in run.iter_frames(range(IMAGE_COUNT))] == images
