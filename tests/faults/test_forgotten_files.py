"""Damaged and absent wedge files whose released frames a restore has forgotten, on the cluster of `test_archive`."""

import signal

import pytest

from tests.faults import test_archive, test_earlier_archives
from tests.faults.test_archive import WEDGE_SIZE, create_frame, create_run, process_run, send_frames
from tests.faults.test_archive_files import stop_archiver, wait_until_archived
from tests.support import run_cli, wait_until
from wedgeline.errors import UnavailableError
from wedgeline.formats.wedge_file import iter_intact_frames

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver, release_run = test_archive.start_archiver, test_earlier_archives.release_run
pytestmark = pytest.mark.timeout(400)

FRAME_COUNT = 2 * WEDGE_SIZE
FRAMES = [create_frame(number) for number in range(FRAME_COUNT)]


@pytest.fixture
def wedge_path(cluster, client, archive, release_run, tmp_path):
    """Return the first wedge file of a released run that the dump lacks. No archiver is running."""
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    archiver = release_run(run := create_run(client, "run", FRAME_COUNT))
    wait_until_archived(run)
    stop_archiver(client, archiver)
    return archive / "run/run_data_000000.h5"


@pytest.fixture
def restore_registry(cluster, client, start_archiver, tmp_path):
    def restore_run():
        run_cli("registry", "restore", tmp_path / "dump", "--force", cluster=cluster)
        start_archiver("--release")
        wait_until(lambda: any(run.name == "run" for run in client.list_runs()), 180)
        return client.get_run("run")

    return restore_run


def flip_bit(path, pattern):
    content = bytearray(path.read_bytes())
    content[content.index(pattern)] ^= 1
    path.write_bytes(content)


def wait_for_adoption(run):
    wait_until(lambda: not run.get_status().awaits_adoption, 120)


def test_intact_frames_of_a_file_with_damaged_metadata_are_adopted(wedge_path, restore_registry):
    flip_bit(wedge_path, b"NXentry")
    wait_for_adoption(run := restore_registry())
    assert [run.read_frame(number) for number in range(FRAME_COUNT)] == FRAMES


@pytest.mark.parametrize("is_returned", [True, False])
def test_adoption_awaits_an_absent_file(client, wedge_path, restore_registry, tmp_path, is_returned):
    backup_path = wedge_path.rename(tmp_path / "backup")
    run = restore_registry()
    wait_until(lambda: client.get_status().archive.error or not run.get_status().awaits_adoption, 120)
    assert run.get_status().awaits_adoption
    wait_until(lambda: f"{wedge_path} is absent" in (client.get_status().archive.error or ""))
    if is_returned:
        backup_path.rename(wedge_path)
    else:
        wedge_path.with_name("run_master.h5").unlink()
    wait_for_adoption(run)
    expected_frames = FRAMES if is_returned else [None] * WEDGE_SIZE + FRAMES[WEDGE_SIZE:]
    assert [run.read_frame(number) for number in range(FRAME_COUNT)] == expected_frames


@pytest.mark.parametrize("remedy", ["backup", "repeat"])
def test_corrupt_frame_is_adopted_as_lost(client, wedge_path, restore_registry, remedy):
    content = wedge_path.read_bytes()
    flip_bit(wedge_path, FRAMES[1])
    wait_for_adoption(run := restore_registry())
    run.finish()
    wait_until(lambda: run.get_status().lost_frame_count == 1)
    with pytest.raises(UnavailableError):
        run.read_frame(1, timeout=2)
    if remedy == "backup":
        wedge_path.write_bytes(content)
    else:
        send_frames(run, [1])
    wait_until(lambda: run.get_status().archived_frame_count == FRAME_COUNT, 120)
    wait_until_archived(process_run(client, run))
    assert [run.read_frame(number) for number in range(FRAME_COUNT)] == FRAMES


def test_corrupt_frame_is_adopted_as_lost_if_its_file_is_rewritten(
    cluster, client, archive, release_run, restore_registry, tmp_path
):
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    send_frames(run := client.create_run("run", None, WEDGE_SIZE), range(1, FRAME_COUNT))
    run.finish(FRAME_COUNT)
    archiver = release_run(run)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    send_frames(run, [0])
    flip_bit(archive / "run/run_data_000000.h5", FRAMES[1])
    wait_for_adoption(run := restore_registry())
    wait_until(lambda: run.get_status().lost_frame_count == 1)
    assert [run.read_frame(number) for number in (0, *range(2, FRAME_COUNT))] == FRAMES[:1] + FRAMES[2:]


def test_removal_of_the_master_file_gives_up_a_damaged_file(client, wedge_path, restore_registry):
    flip_bit(wedge_path, b"NXentry")
    flip_bit(wedge_path, FRAMES[1])
    run = restore_registry()
    wait_until(lambda: str(wedge_path) in (client.get_status().archive.error or ""), 120)
    assert run.get_status().awaits_adoption
    wedge_path.with_name("run_master.h5").unlink()
    wait_for_adoption(run)
    assert wedge_path.exists()
    assert [run.read_frame(number) for number in range(WEDGE_SIZE, FRAME_COUNT)] == FRAMES[WEDGE_SIZE:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the frames that the master file lists are awaited")
@pytest.mark.timeout(400)
def test_adoption_awaits_a_damaged_file_if_the_master_file_is_damaged_too(client, wedge_path, restore_registry):
    flip_bit(wedge_path, b"NXentry")
    flip_bit(wedge_path.with_name("run_master.h5"), b"NXentry")
    run = restore_registry()
    wait_until(lambda: client.get_status().archive.error or not run.get_status().awaits_adoption, 120)
    assert run.get_status().awaits_adoption


# Not strict, because the order of the archiver's jobs is not forced: the bug shows in about two runs of three.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bug-corrupt-forgotten-frame.md")
@pytest.mark.timeout(400)
def test_adoption_ends_if_a_receiver_is_down_while_a_corrupt_frame_is_dropped(
    cluster, client, archive, release_run, start_archiver, tmp_path
):
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    send_frames(run := client.create_run("run", None, WEDGE_SIZE), range(1, FRAME_COUNT))
    run.finish(FRAME_COUNT)
    archiver = release_run(run)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    send_frames(run, [0])
    flip_bit(path := archive / "run/run_data_000000.h5", FRAMES[1])
    run_cli("registry", "restore", tmp_path / "dump", "--force", cluster=cluster)
    wait_until(lambda: any(each.get_status().saved_frame_count for each in client.list_runs()))
    cluster.signal_node("receiver-1", signal.SIGKILL)
    wait_until(lambda: not all(receiver.is_up for receiver in client.get_status().receivers))
    start_archiver()
    wait_until(lambda: 0 in dict(iter_intact_frames(path)))
    cluster.start_node("receiver-1")
    wait_until(lambda: not client.get_run("run").get_status().awaits_adoption)
