"""A registry that version 0.3.3 has restored keeps every frame through the upgrade.

In the fixture, frame 3 of the run `conflict` has a second version, a forgotten run has returned as `recovered-1-10`,
and frame 1 of the run `pending` awaits its adoption from the receivers.
"""

from pathlib import Path

import pytest

import wedgeline
from tests.compatibility import stored_data
from tests.support import registry_loss, run_cli, wait_until

FIXTURE_PATH = Path(__file__).with_name("restored_archives") / "0.3.3.tar.xz"


@pytest.fixture
def cluster(tmp_path):
    cluster = stored_data.create_cluster(tmp_path / "cluster", pack_delay="1h")
    try:
        stored_data.restore_archive(FIXTURE_PATH, cluster)
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


def read_frames(run):
    return {frame.number: frame.payload for frame in run.iter_frames(range(100))}


def test_runs_open_and_the_frames_that_no_run_has_are_reported_and_kept(cluster, tmp_path):
    def list_details():
        return [each.detail for each in client.get_status().findings if each.title == "Frames left by a restore"]

    with wedgeline.connect(cluster.config_path) as client:
        conflict_run, pending_run, recovered_run = client.list_runs()
        assert read_frames(conflict_run) == {number: b"conflict %d" % number for number in range(5)} | {
            3: b"other bytes"
        }
        assert read_frames(pending_run) == {0: b"pending 0"}
        assert read_frames(recovered_run) == {number: b"forgotten %d" % number for number in range(3)}
        assert dict(recovered_run.attachments) == {"attachment-1": b"P 1"}
        wait_until(lambda: any("keep 2 frames of conflict, pending" in detail for detail in list_details()))
        with pytest.raises(wedgeline.PreconditionError, match="copies of frames 3 that no run has"):
            conflict_run.delete()

    run_cli("registry", "reset", "--force", cluster=cluster)
    run_cli("export", "cluster", tmp_path / "export", cluster=cluster, expected_status=None)
    directories = filter(Path.is_dir, (tmp_path / "export").glob("[!.]*"))
    payloads = {payload for path in directories for payload in registry_loss.read_frames(path).values()}
    assert {b"conflict 3", b"other bytes", b"pending 0", b"pending 1", b"forgotten 2"} <= payloads
