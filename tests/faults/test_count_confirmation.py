"""A frame count that is confirmed between a registry restore and the adoption of the archive."""

import pytest

from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE, send_frames
from tests.faults.test_archive_files import stop_archiver, wait_until_archived
from tests.support import run_cli, wait_until

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


@pytest.mark.timeout(300)
def test_adoption_does_not_undo_a_confirmation_after_the_restore(cluster, client, start_archiver, tmp_path):
    archiver = start_archiver()
    wait_until(lambda: client.get_status().archive)
    stop_archiver(client, archiver)
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(10))
    run.finish(may_lack_last_frames=True)
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    archiver = start_archiver()
    wait_until_archived(run)
    stop_archiver(client, archiver)
    run_cli("registry", "restore", tmp_path / "dump", "--force", cluster=cluster)
    run.finish(10, timeout=120)
    start_archiver()
    wait_until(lambda: not run.get_status().awaits_adoption)
    wait_until_archived(run)
    assert not run.get_status().is_frame_count_uncertain


@pytest.mark.timeout(300)
def test_adoption_does_not_undo_a_first_finish_after_the_restore(cluster, client, archive, start_archiver, tmp_path):
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(10))
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    archiver = start_archiver()
    run.finish(may_lack_last_frames=True)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    run_cli("registry", "restore", tmp_path / "dump", "--force", cluster=cluster)
    wait_until(lambda: client.get_status().archive)
    run_cli("archive", archive, "--forget", cluster=cluster)
    run.finish(10, timeout=120)
    start_archiver()
    wait_until(lambda: client.get_status().archive)
    wait_until(lambda: not run.get_status().awaits_adoption)
    wait_until_archived(run)
    assert not run.get_status().is_frame_count_uncertain
