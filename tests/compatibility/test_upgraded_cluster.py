"""A cluster that has released frames into old archives names the migration, loses nothing, and then reads them all."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import wedgeline
from tests.compatibility import archived_run, linked_runs, shared_files, stored_data
from tests.compatibility.linked_runs import FRAME_COUNT
from tests.compatibility.old_directories import count_record_files, get_file_states, list_old_files, migrate_directory
from tests.compatibility.shared_files import FIRST_VALUES, HIT_FRAMES
from tests.compatibility.test_stored_data import start_restored_cluster
from tests.support import run_cli, wait_until
from wedgeline.storage.migration_lock import is_being_migrated, lock_for_migration

FIXTURE_PATHS = sorted(shared_files.FIXTURE_DIRECTORY.iterdir())
OLD_FIXTURE_PATH = shared_files.FIXTURE_DIRECTORY / "0.3.3.tar.xz"


def check_frames(client):
    for name, first_value in FIRST_VALUES.items():
        numbers = HIT_FRAMES if name.startswith("staged") else range(FRAME_COUNT)
        images = [frame.to_array() for frame in client.get_run(name).iter_frames(range(FRAME_COUNT))]
        np.testing.assert_array_equal(images, [archived_run.create_image(first_value + number) for number in numbers])


def count_lost_frames(client):
    return sum(run.get_status().lost_frame_count for run in client.list_runs())


def migrate_directories(cluster):
    for directory in stored_data.list_directories(cluster):
        assert not {"damaged", "failed"} & set(migrate_directory(directory))


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_migrated_directories_are_read_verified_and_continued(tmp_path, fixture_path):
    with start_restored_cluster(fixture_path, tmp_path) as cluster, wedgeline.connect(cluster.config_path) as client:
        migrate_directories(cluster)
        check_frames(client)
        for name in ("early", "orphan", "staged"):
            run_cli("verify", name, cluster=cluster)
        archive, file_count = tmp_path / archived_run.ARCHIVE_NAME, count_record_files(tmp_path)
        client.get_run("corrected").delete()  # Without an archiver, so the migrated files are the evidence.
        with archived_run.run_archiver(cluster):
            linked_runs.complete_run(client, client.get_run("original").reprocess("again", "again"))
            wait_until(lambda: all(run.get_status().is_archived for run in client.list_runs()))
        assert (count_lost_frames(client), count_record_files(tmp_path)) == (0, file_count)
        assert not list(archive.glob("*@*"))
        for name in ("again", "orphan", "early", "original"):
            client.get_run(name).delete()


def test_unmigrated_archive_is_refused_without_a_loss_until_an_archiver_has_migrated_it(tmp_path):
    with (
        start_restored_cluster(OLD_FIXTURE_PATH, tmp_path) as cluster,
        wedgeline.connect(cluster.config_path) as client,
    ):
        archive, run = tmp_path / archived_run.ARCHIVE_NAME, client.get_run("original")
        (archive / "staged/staged_run.json").unlink()  # Only its wedge files then show that it is unmigrated.
        states = get_file_states(archive)
        for name in ("original", "early", "staged"):
            with pytest.raises(wedgeline.UnavailableError, match="run `wedgeline migrate "):
                client.get_run(name).read_frame(1)
        result = run_cli("verify", run.name, cluster=cluster, expected_status=1)
        assert "wedgeline migrate" in result.stdout + result.stderr
        with pytest.raises(wedgeline.PreconditionError, match="wedgeline migrate"):
            client.get_run("orphan").delete()
        assert (count_lost_frames(client), get_file_states(archive)) == (0, states)
        with contextlib.ExitStack() as resources, ThreadPoolExecutor() as executor:
            with lock_for_migration(archive, print):  # Another host's migration, which the archiver's awaits.
                resources.enter_context(archived_run.run_archiver(cluster))
                later_run = linked_runs.write_run(client, "later", 400)
                linked_runs.complete_run(client, run.reprocess("again", "again"))
                wait_until(lambda: later_run.get_status().is_archived)
                wait_until(lambda: "wedgeline migrate" in (client.get_status().archive.error or ""))
                assert states.items() <= get_file_states(archive).items()
                assert count_lost_frames(client) == 0
                read = executor.submit(run.read_frame, 1)
                assert not wait([read], timeout=0.5).done
            assert read.result()
            wait_until(lambda: not is_being_migrated(archive))
            for name in ("earlier", "export"):
                migrate_directory(tmp_path / name)
            check_frames(client)
            wait_until(lambda: all(run.get_status().is_archived for run in client.list_runs()))
        assert count_lost_frames(client) == 0
        assert not list(archive.glob("*@*"))
        assert [path for path in list_old_files(archive) if ".partial" not in path.name] == []


def test_old_backup_over_a_migrated_archive_costs_no_frame(tmp_path):
    with (
        start_restored_cluster(OLD_FIXTURE_PATH, tmp_path) as cluster,
        wedgeline.connect(cluster.config_path) as client,
    ):
        archive = tmp_path / archived_run.ARCHIVE_NAME
        subprocess.run(["cp", "-a", archive, tmp_path / "backup"], check=True)
        migrate_directories(cluster)
        subprocess.run(["cp", "-a", f"{tmp_path}/backup/.", archive], check=True)
        check_frames(client)
        run_cli("verify", "staged", cluster=cluster, expected_status=None)
        states = {path: state for path, state in get_file_states(archive).items() if "_data_" in path.name}
        with lock_for_migration(archive, print), archived_run.run_archiver(cluster):
            linked_runs.complete_run(client, client.get_run("original").reprocess("again", "again"))
            wait_until(lambda: "wedgeline migrate" in (client.get_status().archive.error or ""))
        assert count_lost_frames(client) == 0 and states.items() <= get_file_states(archive).items()
        migrate_directories(cluster)
        run_cli("verify", "staged", cluster=cluster)
