"""Archive files that are lost, and backups that are copied over an archive. `tests/unit/archive` has random cases."""

import os
import shutil
import subprocess

import pytest
from pyroaring import BitMap

import wedgeline
from tests.faults import test_archive, test_archive_files
from tests.faults.test_archive import WEDGE_SIZE, create_frame, create_run, restore_frames, send_frames, try_deletion
from tests.faults.test_archive_files import (
    commit_wedges,
    create_image_run,
    stop_archiver,
    wait_until_archived,
)
from tests.faults.test_whole_directories import release_run
from tests.support import run_cli, wait_until
from wedgeline.archive import earlier_archives
from wedgeline.audit.verification import verify_run
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


@pytest.mark.timeout(400)
def test_lost_file_without_hits_is_written_again_from_an_export(cluster, client, archive, start_archiver, tmp_path):
    archiver = start_archiver("--release", "--keep", "hits")
    release_run(client, run := commit_wedges(client, create_image_run(client, "run"), hit_frames=[1]))
    run_cli("export", "frames", "run", tmp_path / "export", cluster=cluster)
    stop_archiver(client, archiver)  # Its scrub could restore the file before the first verification.
    shutil.rmtree(archive / "run/data/run_data_000001")
    assert not verify_run(client, run).is_valid
    start_archiver("--release", "--keep", "hits")
    wait_until(lambda: verify_run(client, run).is_valid)


@pytest.mark.timeout(400)
def test_frames_return_with_a_file_whose_copy_outlasts_a_replacement(client, archive, start_archiver):
    def is_replaced():
        """The name is absent between the move of the damaged file and the publication of the link file."""
        try:
            return path.stat().st_ino != os.fstat(file.fileno()).st_ino
        except FileNotFoundError:
            return False

    start_archiver("--release")
    release_run(client, run := create_run(client, "run", WEDGE_SIZE))
    content = (path := archive / "run/run_data_000000.h5").read_bytes()
    with path.open("wb") as file:
        assert not verify_run(client, run).is_valid
        send_frames(run, [0])
        wait_until(is_replaced)
        file.write(content)
    wait_until(lambda: len(list(iter_intact_frames(path))) == WEDGE_SIZE)
    assert [frame.payload for frame in run.iter_frames(range(WEDGE_SIZE))] == list(map(create_frame, range(WEDGE_SIZE)))


def test_earlier_archive_with_more_frames_than_the_sample_is_readable(client, start_archiver):
    start_archiver()
    wait_until_archived(run := create_run(client, "run", WEDGE_SIZE))
    (location,) = client.registry.call(control.GetExports(run.info.run_id), control.ExportList).frame_locations
    assert earlier_archives._verify_sample(run, location, BitMap([1]))


def copy_tree(source, target):
    subprocess.run(["cp", "-Rf", f"{source}/.", target], check=True)


@pytest.mark.parametrize(
    ("keep", "case"),
    [
        ("all", "gap filled"),
        ("all", "directory lost"),
        ("all", "file system replaced"),
        ("all", "written by an export"),
        ("all", "linked again"),
        ("hits", "directory lost"),
    ],
)
def test_earlier_backup_erases_no_frame(cluster, client, archive, start_archiver, tmp_path, keep, case):
    """The backup lacks frames 7-9. The whole wedge is then sent again, written and released."""
    run = client.create_run("run", "processor", WEDGE_SIZE)
    send_frames(run, range(7))
    run.finish(10)
    run.exclude_gaps("not delivered yet")
    archiver = start_archiver("--release", "--keep", keep)
    release_run(client, commit_wedges(client, run, hit_frames=[1]))
    stop_archiver(client, archiver)
    copy_tree(archive / "run", backup := tmp_path / "backup")
    if case == "file system replaced":
        shutil.rmtree(archive)
        run_cli("archive", archive, "--forget", cluster=cluster)
    elif case == "directory lost":
        shutil.rmtree(archive / "run")
    send_frames(run, range(5, 10))
    if case == "written by an export":
        shutil.rmtree(archive / "run/data")
        (archive / "run/run_data_000001.h5").unlink()
        run_cli("export", "frames", "run", archive / "run", "--jobs", "1", cluster=cluster)
    archiver = start_archiver("--release", "--keep", keep)
    test_archive_files.release_run(client, run)
    if case == "linked again":
        wait_until_archived(commit_wedges(client, run.reprocess("again")))
        (archive / "run").rename(tmp_path / "lost")
        verify_run(client, run)
        wait_until((archive / "run/run_data_000001.h5").exists)
    stop_archiver(client, archiver)
    copy_tree(backup, archive / "run")
    expected_frames = {number: create_frame(number) for number in range(5, 10)}
    assert {frame.number: frame.payload for frame in run.iter_frames(range(5, 10))} == expected_frames
    run_cli("run", "import", archive / "run", "--name", "imported", cluster=cluster)
    assert client.get_run("imported").read_frame(9) == create_frame(9)
    client.get_run("imported").delete(force=True)

    start_archiver("--release", "--keep", keep)
    wait_until(lambda: dict(iter_intact_frames(archive / "run/run_data_000001.h5")) == expected_frames)
    wait_until(lambda: verify_run(client, run).is_valid and try_deletion(run))
    assert 9 in read_frame_lists(archive / "run/run_master.h5").exported_frames
    assert len(list(archive.glob("run/data/run_data_000001/*"))) == 1


def test_lost_file_is_linked_again_from_the_directory_of_another_run(client, archive, start_archiver):
    start_archiver("--release")
    release_run(client, run := create_run(client, "run", WEDGE_SIZE))
    wait_until_archived(commit_wedges(client, run.reprocess("again")))
    (path := archive / "run/run_data_000000.h5").unlink()
    verify_run(client, run)
    wait_until(lambda: path.exists() and run.get_status().is_archived)
    assert path.samefile(archive / "again" / path.name)


def test_unusable_directory_of_a_stage_blocks_no_frame_of_its_parent(client, archive, start_archiver):
    (obstacle := archive / "run.index/run.index_run.json").mkdir(parents=True)
    start_archiver("--release")
    run = client.create_run("run", "processor", WEDGE_SIZE, stages=[wedgeline.Stage("index", "indexer")])
    send_frames(run, range(10))
    run.finish()
    commit_wedges(client, run, hit_frames=[1])
    commit_wedges(client, client.get_run("run.index"))
    test_archive_files.release_run(client, run)
    assert "run.index_run.json" in wait_until(lambda: client.get_status().archive.error)
    obstacle.rmdir()
    wait_until(lambda: restore_frames(obstacle.parent) == list(range(10)))
