"""Archive files that are lost, or in an earlier archive."""

import os
import shutil
import time

import pytest
from pyroaring import BitMap

from tests.faults import test_archive, test_archive_files
from tests.faults.test_archive import WEDGE_SIZE, create_frame, create_run, send_frames
from tests.faults.test_archive_files import (
    commit_wedges,
    create_image_run,
    stop_archiver,
    wait_until_archived,
)
from tests.faults.test_whole_directories import release_run
from tests.support import run_cli, wait_until
from wedgeline.archive import earlier_archives
from wedgeline.client.verification import verify_run
from wedgeline.formats.export_layout import get_copy_directory, list_copy_paths
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.wedge_file import iter_intact_frames, write_wedge_file
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver
xfail_without_copy = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a file that an archiver writes again after a loss gets a copy"
)


@pytest.mark.timeout(400)
def test_lost_file_without_hits_is_written_again_from_an_export(cluster, client, archive, start_archiver, tmp_path):
    start_archiver("--release", "--keep", "hits")
    release_run(client, run := commit_wedges(client, create_image_run(client, "run"), hit_frames=[1]))
    run_cli("export", "frames", "run", tmp_path / "export", cluster=cluster)
    (path := archive / "run/run_data_000001.h5").unlink()
    wait_until(path.exists, 90)
    assert verify_run(client, run).is_valid


@pytest.mark.parametrize(
    ("keep", "repeats", "is_loss_reported", "restore_file"),
    [
        ("hits", [5, 6], False, os.rename),
        ("hits", [7, 8, 9], True, shutil.copyfile),
        ("all", [5, 6], True, os.rename),
        ("all", [5, 6], False, shutil.copyfile),
    ],
    ids=["discarded frames", "new frames", "whole frames", "unreported loss"],
)
@pytest.mark.timeout(400)
def test_returned_file_erases_no_frame_that_was_released_into_its_successor(
    client, archive, start_archiver, tmp_path, keep, repeats, is_loss_reported, restore_file
):
    run, gap = client.create_run("run", "processor", WEDGE_SIZE), [7, 8, 9]
    send_frames(run, range(7))
    run.finish(10)
    run.exclude_gaps("not delivered yet")
    archiver = start_archiver("--release", "--keep", keep)
    release_run(client, commit_wedges(client, run, hit_frames=[1]))
    stop_archiver(client, archiver)
    (path := archive / "run/run_data_000001.h5").rename(tmp_path / "moved")
    if is_loss_reported:
        assert not verify_run(client, run).is_valid
    send_frames(run, gap)
    send_frames(run, [0, *repeats])  # The file of frame 0 grows too, but was never lost.
    archiver = start_archiver("--release", "--keep", keep)
    test_archive_files.release_run(client, run)  # Lost stubs keep `is_archived` false.
    stop_archiver(client, archiver)
    restore_file(tmp_path / "moved", path)
    expected_frames = {number: create_frame(number) for number in gap + repeats}
    assert {number: run.read_frame(number) for number in expected_frames} == expected_frames  # Before any merge.
    start_archiver("--release", "--keep", keep)
    verify_run(client, run)
    wait_until(lambda: dict(iter_intact_frames(path)) == expected_frames)
    wait_until(lambda: verify_run(client, run).is_valid)
    assert {frame.number: frame.payload for frame in run.iter_frames(range(5, 10))} == expected_frames
    assert [each.stem for each in path.parent.glob("*.copies")] == [path.name]


@pytest.mark.timeout(400)
def test_frames_return_with_a_file_whose_copy_outlasts_a_replacement(client, archive, start_archiver):
    start_archiver("--release")
    release_run(client, run := create_run(client, "run", WEDGE_SIZE))
    content = (path := archive / "run/run_data_000000.h5").read_bytes()
    with path.open("wb") as file:
        assert not verify_run(client, run).is_valid
        send_frames(run, [0])
        wait_until(lambda: path.stat().st_ino != os.fstat(file.fileno()).st_ino)
        file.write(content)
    wait_until(lambda: len(list(iter_intact_frames(path))) == WEDGE_SIZE)
    assert [frame.payload for frame in run.iter_frames(range(WEDGE_SIZE))] == list(map(create_frame, range(WEDGE_SIZE)))


def test_earlier_archive_with_more_frames_than_the_sample_is_readable(client, start_archiver):
    start_archiver()
    wait_until_archived(run := create_run(client, "run", WEDGE_SIZE))
    (location,) = client.registry.call(control.GetExports(run.info.run_id), control.ExportList).frame_locations
    assert earlier_archives._verify_sample(run, location, BitMap([1]))


@pytest.mark.timeout(400)
def test_master_file_takes_no_checksum_from_a_foreign_wedge_file_of_0_2(client, archive, start_archiver, tmp_path):
    start_archiver("--release")
    release_run(client, run := create_run(client, "run", WEDGE_SIZE))
    old_lists, numbers = read_frame_lists(master_path := archive / "run/run_master.h5"), range(WEDGE_SIZE)
    saved_frames = list(iter_intact_frames(archive / "run/run_data_000000.h5"))
    write_wedge_file(tmp_path / "foreign", "run", numbers, [(number, b"foreign") for number in numbers], None)
    (tmp_path / "foreign").rename(archive / "run/run_data_000000.h5")
    assert not verify_run(client, run).is_valid
    wait_until(lambda: (lists := read_frame_lists(master_path)) and lists.generation > old_lists.generation)
    if read_frame_lists(master_path).wedge_checksums != old_lists.wedge_checksums:
        pytest.fail("the master file has lost the checksum that makes `run import` refuse the foreign file")
    wait_until(lambda: not read_frame_lists(master_path).exported_frames)
    write_wedge_file(tmp_path / "own", "run", numbers, saved_frames, None)
    (tmp_path / "own").rename(archive / "run/run_data_000000.h5")
    wait_until(lambda: verify_run(client, run).is_valid, 180)
    wait_until(lambda: read_frame_lists(master_path).exported_frames == old_lists.exported_frames, 180)
    assert read_frame_lists(master_path).wedge_checksums == old_lists.wedge_checksums


@pytest.fixture
def released_gap(client, archive, start_archiver):
    """Return a released run without frames 7-9, its archiver, the path of their wedge's file, and its content."""
    run = client.create_run("run", "processor", WEDGE_SIZE)
    send_frames(run, range(7))
    run.finish(10)
    run.exclude_gaps("not delivered yet")
    archiver = start_archiver("--release")
    release_run(client, commit_wedges(client, run))
    path = archive / "run/run_data_000001.h5"
    return run, archiver, path, path.read_bytes()


def assert_wedge_is_merged(client, run, path):
    verify_run(client, run)
    expected_frames = {number: create_frame(number) for number in range(5, 10)}
    wait_until(lambda: dict(iter_intact_frames(path)) == expected_frames)


@pytest.mark.parametrize("case", ["corrupt", "deleted", "exported"])
@pytest.mark.timeout(400)
def test_returned_file_erases_no_frame_after_an_indirect_loss(cluster, client, start_archiver, released_gap, case):
    run, archiver, path, backup = released_gap
    stop_archiver(client, archiver)
    if case == "corrupt":
        path.write_bytes(backup.replace(create_frame(5)[:32], bytes(32)))
    else:
        path.unlink()
        assert not verify_run(client, run).is_valid
    if case == "deleted":
        run_cli("run", "reprocess", "run", "again", cluster=cluster)
        run.delete(force=True)
        run, path = client.get_run("again"), path.parent.with_name("again") / path.name
    send_frames(run, range(5, 10))
    if case == "exported":
        run_cli("export", "frames", "run", path.parent, "--jobs", "1", cluster=cluster)
    start_archiver("--release")
    release_run(client, commit_wedges(client, run))
    path.write_bytes(backup)
    assert_wedge_is_merged(client, run, path)


def rewrite_lost_file(client, run, path):
    path.unlink()
    assert not verify_run(client, run).is_valid
    send_frames(run, range(5, 10))
    release_run(client, run)


@pytest.mark.timeout(400)
def test_backup_older_than_the_lost_file_erases_no_frame(client, released_gap):
    run, _, path, backup = released_gap
    send_frames(run, range(7, 10))
    release_run(client, run)
    rewrite_lost_file(client, run, path)
    path.write_bytes(backup)
    if not find_frame_paths(path, 7):
        pytest.fail("no file has frame 7")
    assert_wedge_is_merged(client, run, path)


@pytest.mark.timeout(400)
def test_frames_stay_readable_after_a_file_returns_to_an_earlier_archive(
    client, start_archiver, released_gap, tmp_path
):
    run, archiver, path, backup = released_gap
    rewrite_lost_file(client, run, path)
    stop_archiver(client, archiver)
    start_archiver("--release", directory=tmp_path / "second")
    wait_until((tmp_path / "second/run/run_results.bin").exists)
    path.write_bytes(backup)
    deadline = time.monotonic() + 15
    wait_until(lambda: verify_run(client, run).is_valid or time.monotonic() > deadline)
    assert run.read_frame(7) == create_frame(7)


@pytest.mark.parametrize("case", ["unreported", "exported"])
@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_after_an_indirect_loss(cluster, client, start_archiver, released_gap, case):
    run, archiver, path, backup = released_gap
    send_frames(run, range(7, 10))
    release_run(client, run)
    stop_archiver(client, archiver)
    path.write_bytes(b"truncated")
    if case != "unreported":
        assert not verify_run(client, run).is_valid
    send_frames(run, range(5, 10))
    if case == "exported":
        run_cli("export", "frames", "run", path.parent, "--jobs", "1", cluster=cluster)
    start_archiver("--release")
    release_run(client, run)
    path.write_bytes(backup)
    assert_wedge_is_merged(client, run, path)


@pytest.mark.timeout(400)
def test_file_that_is_only_put_back_is_not_copied(client, start_archiver, released_gap):
    run, archiver, path, backup = released_gap
    stop_archiver(client, archiver)
    path.unlink()
    assert not verify_run(client, run).is_valid
    path.write_bytes(backup)
    start_archiver("--release")
    wait_until_archived(run)
    assert not list_copy_paths(path)


@pytest.mark.timeout(400)
def test_reprocessed_run_keeps_the_copy_of_a_rewritten_file(cluster, client, released_gap):
    run, _, path, backup = released_gap
    rewrite_lost_file(client, run, path)
    run_cli("run", "reprocess", "run", "again", cluster=cluster)
    wait_until_archived(successor := commit_wedges(client, client.get_run("again")))
    run.delete(force=True)
    path.parent.rename(path.parent.parent.with_name("removed"))
    (path := path.parent.with_name("again") / path.name).write_bytes(backup)
    assert_wedge_is_merged(client, successor, path)


def reprocess_run(cluster, client, name):
    run_cli("run", "reprocess", "run", name, cluster=cluster)
    if (successor := client.get_run(name)).get_status().gaps:
        successor.exclude_gaps("not delivered yet")
    wait_until_archived(commit_wedges(client, successor))
    return successor


@pytest.mark.parametrize("is_exported", [False, True], ids=["archiver", "export"])
@pytest.mark.timeout(400)
def test_file_that_grows_without_a_loss_is_not_copied(cluster, client, start_archiver, released_gap, is_exported):
    run, archiver, path, _ = released_gap
    stop_archiver(client, archiver)
    send_frames(run, range(7, 10))
    if is_exported:
        run_cli("export", "frames", "run", path.parent, "--jobs", "1", cluster=cluster)
    start_archiver("--release")
    release_run(client, run)
    reprocess_run(cluster, client, "again")
    assert list(dict(iter_intact_frames(path))) == list(range(5, 10))
    assert not list(path.parent.parent.rglob("*.rewritten"))


@pytest.mark.timeout(400)
def test_unreleased_file_is_not_copied_on_a_replaced_file_system(cluster, client, archive, start_archiver):
    archiver = start_archiver()
    wait_until_archived(run := create_run(client, "run", WEDGE_SIZE))
    stop_archiver(client, archiver)
    shutil.rmtree(archive)
    run_cli("archive", archive, "--forget", cluster=cluster)
    start_archiver()
    wait_until((archive / "run/run_data_000000.h5").exists)
    wait_until_archived(run)
    assert not list(archive.rglob("*.rewritten"))


@xfail_without_copy
@pytest.mark.parametrize("case", ["file", "link", "directory"])
@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_of_a_file_that_was_linked_again(cluster, client, released_gap, tmp_path, case):
    run, _, path, backup = released_gap
    send_frames(run, range(7, 10))
    release_run(client, run)
    successor = reprocess_run(cluster, client, "again")
    if copy_paths := list(path.parent.parent.rglob("*.rewritten")):
        pytest.fail(f"a file that was never lost has the copies {copy_paths}")
    if case == "link":
        run, path = successor, path.parent.with_name("again") / path.name
    (path.parent if case == "directory" else path).rename(tmp_path / "lost")
    verify_run(client, run)
    wait_until(path.exists)
    path.write_bytes(backup)  # Overwrites the inode that both directories share.
    assert find_frame_paths(path, 7)
    assert_wedge_is_merged(client, run, path)


@xfail_without_copy
@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_of_a_file_that_was_never_lost(client, released_gap):
    run, _, path, backup = released_gap
    send_frames(run, range(7, 10))
    release_run(client, run)
    path.write_bytes(backup)
    assert find_frame_paths(path, 7)
    assert run.read_frame(7) == create_frame(7)
    assert_wedge_is_merged(client, run, path)
    assert list(path.parent.glob("*.copies")) == [get_copy_directory(path)]


@xfail_without_copy
@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_that_an_export_has_added(cluster, client, start_archiver, released_gap):
    run, archiver, path, backup = released_gap
    stop_archiver(client, archiver)
    send_frames(run, range(7, 10))
    run_cli("export", "frames", "run", path.parent, "--jobs", "1", cluster=cluster)
    start_archiver("--release")
    release_run(client, run)
    path.write_bytes(backup)
    assert find_frame_paths(path, 7)
    assert run.read_frame(7) == create_frame(7)


@xfail_without_copy
@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_after_an_export_hides_the_loss(cluster, client, start_archiver, released_gap):
    run, archiver, path, backup = released_gap
    stop_archiver(client, archiver)
    path.unlink()
    send_frames(run, range(5, 10))
    run_cli("export", "frames", "run", path.parent, "--jobs", "1", cluster=cluster)
    start_archiver("--release")
    release_run(client, run)
    path.write_bytes(backup)
    assert find_frame_paths(path, 7)


@pytest.mark.timeout(400)
def test_runs_that_share_a_wedge_file_share_its_copy(cluster, client, released_gap):
    run, _, path, _ = released_gap
    reprocess_run(cluster, client, "again")
    path.write_bytes(b"truncated")  # Overwrites the inode that both directories share.
    assert not verify_run(client, run).is_valid
    send_frames(run, range(5, 10))
    release_run(client, run)
    (copy_path,), (other_path,) = map(list_copy_paths, (path, path.parent.with_name("again") / path.name))
    assert copy_path.samefile(other_path) and not copy_path.samefile(path)


@pytest.mark.timeout(400)
def test_lost_file_that_never_grew_is_linked_again_without_a_copy(cluster, client, archive, start_archiver):
    start_archiver("--release")
    release_run(client, run := create_run(client, "run", WEDGE_SIZE))
    reprocess_run(cluster, client, "again")
    (path := archive / "run/run_data_000000.h5").unlink()
    verify_run(client, run)
    wait_until(lambda: verify_run(client, run).is_valid)
    wait_until_archived(run)
    assert len({each.stat().st_ino for each in archive.glob(f"*/{path.name}*")}) == 1


@pytest.mark.timeout(400)
def test_import_reads_the_copy_of_an_overwritten_file(cluster, client, released_gap):
    run, archiver, path, backup = released_gap
    rewrite_lost_file(client, run, path)
    wait_until_archived(commit_wedges(client, run))
    stop_archiver(client, archiver)
    path.write_bytes(backup)
    run_cli("run", "import", path.parent, "--name", "imported", cluster=cluster)
    assert [frame.payload for frame in client.get_run("imported").iter_frames(range(10))] == list(
        map(create_frame, range(10))
    )


@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_on_a_replaced_file_system(
    cluster, client, archive, start_archiver, released_gap
):
    run, archiver, path, backup = released_gap
    stop_archiver(client, archiver)
    shutil.rmtree(archive)
    run_cli("archive", archive, "--forget", cluster=cluster)
    start_archiver("--release")
    send_frames(run, range(5, 10))
    test_archive_files.release_run(client, run)  # The lost first wedge keeps `is_archived` false.
    path.write_bytes(backup)
    assert find_frame_paths(path, 7)


def find_frame_paths(path, number):
    return [each for each in (path, *list_copy_paths(path)) if number in dict(iter_intact_frames(each))]


@pytest.mark.timeout(400)
def test_backup_of_a_whole_directory_with_an_outdated_copy_erases_no_frame(client, released_gap):
    run, _, path, _ = released_gap
    path.unlink()
    assert not verify_run(client, run).is_valid
    send_frames(run, range(5, 8))
    release_run(client, run)
    backups = {each: each.read_bytes() for each in (path, *list_copy_paths(path))}
    send_frames(run, [8, 9])
    release_run(client, run)
    assert len(list_copy_paths(path)) == 1
    for each, content in reversed(backups.items()):
        each.write_bytes(content)
    assert run.read_frame(8) == create_frame(8)
    assert_wedge_is_merged(client, run, path)


@pytest.mark.timeout(400)
def test_copy_with_the_name_of_0_3_2_is_read_and_merged(client, start_archiver, released_gap):
    run, archiver, path, backup = released_gap
    rewrite_lost_file(client, run, path)
    stop_archiver(client, archiver)
    list_copy_paths(path)[0].rename(path.with_name(f"{path.name}.rewritten"))
    get_copy_directory(path).rmdir()
    path.write_bytes(backup)
    assert run.read_frame(7) == create_frame(7)
    start_archiver("--release")
    assert_wedge_is_merged(client, run, path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing records that a file has grown under 0.3.2")
@pytest.mark.timeout(400)
def test_outdated_backup_erases_no_frame_of_a_file_that_grew_before_the_upgrade(client, start_archiver, released_gap):
    run, archiver, path, backup = released_gap
    send_frames(run, range(7, 10))
    release_run(client, run)
    stop_archiver(client, archiver)
    for each in [*list_copy_paths(path), *path.parent.glob(f".{path.name}.[lr]*")]:  # Version 0.3.2 wrote none of them.
        each.unlink()
    start_archiver("--release")
    wait_until_archived(commit_wedges(client, run))
    path.write_bytes(backup)
    assert find_frame_paths(path, 7)


@pytest.mark.timeout(400)
def test_read_from_a_copy_reports_the_overwritten_file(client, start_archiver, released_gap):
    run, archiver, path, backup = released_gap
    rewrite_lost_file(client, run, path)
    wait_until_archived(commit_wedges(client, run))
    stop_archiver(client, archiver)
    path.write_bytes(backup)
    assert run.read_frame(7) == create_frame(7)
    assert not run.get_status().is_archived
    assert [frame.payload for frame in run.iter_frames(range(10))] == list(map(create_frame, range(10)))
    start_archiver("--release")
    wait_until_archived(run)
    assert dict(iter_intact_frames(path)) == {number: create_frame(number) for number in range(5, 10)}
