"""Workers that have the archive write drafts of its wedge files, and read archived wedges from it."""

import contextlib
import json
import os
import resource
import signal
import subprocess

import h5py
import numpy as np
import pytest

import wedgeline
from tests.faults import test_archive
from tests.support import WEDGELINE_COMMAND, find_paths, pause_process, wait_until
from wedgeline.formats.export_layout import ExportLayout, get_draft_path
from wedgeline.protocol import control

archive, client, start_archiver = test_archive.archive, test_archive.client, test_archive.start_archiver

WEDGE_SIZE = 17  # The smallest that gets a draft.
IMAGE_FORMAT = wedgeline.ImageFormat((500, 1000), "uint16", compression=None)
PROCESSOR = "summing:sum_images"
PROCESSOR_SOURCE = """
import json, os, time

def sum_images(wedge):
    sums = {}
    next(wedge.iter_frames())
    for frame in wedge.iter_frames():
        sums[frame.number] = int(frame.to_array().sum())
        while len(sums) == 5 and os.path.exists("hold"):
            time.sleep(0.02)
        if len(sums) == 5 and os.path.exists("fork") and not os.fork():
            os._exit(0)
    wedge.processed_frames.update(sums)
    return (json.dumps(sums) + "\\n").encode()
"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(receiver_count=2, receiver_settings={"capacity": "120MB", "result_reserve": "4MB"})


@pytest.fixture
def start_worker(cluster, tmp_path):
    def start(*options, **process_options):
        command = [*WEDGELINE_COMMAND, "worker", "--processor", PROCESSOR, "--cluster", cluster.config_path, *options]
        process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, **process_options))
        stack.callback(process.kill)
        return process

    (tmp_path / "summing.py").write_text(PROCESSOR_SOURCE)
    with contextlib.ExitStack() as stack:
        yield start


@pytest.fixture
def files(archive):
    return ExportLayout(archive / "run", "run")


@pytest.fixture
def run(client, start_archiver):
    """The registry knows the run's directory, and no archiver is running."""
    archiver, run = start_archiver(), client.create_run("run", PROCESSOR, WEDGE_SIZE, image_format=IMAGE_FORMAT)
    request = control.GetExports(run.info.run_id)
    wait_until(lambda: client.registry.call_any(request).frame_locations)
    test_archive.kill_group(archiver)
    wait_until(lambda: not client.get_status().archive.slot_count)
    return run


def create_image(number):
    return np.random.default_rng(number).integers(0, 60_000, IMAGE_FORMAT.shape, "uint16")


def send_wedges(run, wedge_count):
    with run.open_sender() as sender:
        for number in range(wedge_count * WEDGE_SIZE):
            sender.send_image(number, create_image(number), {"pulse_id": number})
    run.finish()


def wait_for_archive(run, files):
    """Check the images, the metadata and the results, and that no draft remains."""
    run.wait_until_complete(timeout=120)
    wait_until(lambda: run.get_status().is_archived)
    numbers = range(run.get_status().frame_count)
    with h5py.File(files.master_path, locking=False) as file:
        assert list(file["/entry/metadata/pulse_id"]) == list(numbers)
        np.testing.assert_array_equal(file["/entry/data/data"], list(map(create_image, numbers)))
    sums = [item for line in files.results_path.read_text().splitlines() for item in json.loads(line).items()]
    assert sums == [(str(number), create_image(number).sum()) for number in numbers]
    assert not list(files.path.glob("*.draft"))


def hold_worker(start_worker, files, tmp_path, *options):
    """Return a worker that has written part of the first draft."""
    (tmp_path / "hold").touch()
    worker = start_worker(*options)
    wait_until(lambda: list(files.path.glob("*.draft")))
    return worker


def test_archiver_publishes_the_drafts_and_only_then_releases(run, files, start_worker, start_archiver):
    start_worker(umask=0o077)
    send_wedges(run, 4)
    run.wait_until_complete(timeout=120)
    with contextlib.ExitStack() as stack:
        drafts = [stack.enter_context(get_draft_path(files.get_wedge_path(index)).open()) for index in range(4)]
        status = run.get_status()
        assert (status.archived_frame_count, status.released_frame_count, files.list_wedge_indexes()) == (0, 0, [])
        start_archiver("--release")
        wait_for_archive(run, files)
        for index, draft in enumerate(drafts):
            assert os.path.samestat(os.fstat(draft.fileno()), files.get_wedge_path(index).stat())
            assert files.get_wedge_path(index).stat().st_mode == files.master_path.stat().st_mode & ~0o222
    wait_until(lambda: run.get_status().released_frame_count)
    np.testing.assert_array_equal(next(run.iter_frames(range(1))).to_array(), create_image(0))


def test_archiver_waits_for_a_draft_and_archives_the_backlog(run, files, start_worker, start_archiver, tmp_path):
    send_wedges(run, 3)
    hold_worker(start_worker, files, tmp_path)
    start_archiver()
    wait_until(lambda: run.get_status().archived_frame_count)
    assert files.list_wedge_indexes() == [2]
    with next(files.path.glob("*.draft")).open() as draft:
        (tmp_path / "hold").unlink()
        wait_for_archive(run, files)
        assert os.path.samestat(os.fstat(draft.fileno()), files.get_wedge_path(0).stat())


def test_wrong_drafts_are_replaced(run, files, start_worker, start_archiver):
    start_worker()
    send_wedges(run, 4)
    run.wait_until_complete(timeout=120)
    paths = [get_draft_path(files.get_wedge_path(index)) for index in range(4)]
    with h5py.File(paths[0], "r+") as file:
        file["/entry/data/data"][3] = create_image(1000)
    with h5py.File(paths[1], "r+") as file:
        file["/entry/metadata/pulse_id"][3] = 1000
    paths[3].write_bytes(paths[2].read_bytes())
    os.truncate(paths[2], 10_000_000)
    start_archiver("--release")
    wait_for_archive(run, files)


def test_killed_worker_leaves_no_draft(run, files, start_worker, start_archiver, tmp_path):
    send_wedges(run, 1)
    hold_worker(start_worker, files, tmp_path).kill()
    start_archiver()
    wait_until(lambda: run.get_status().archived_frame_count == WEDGE_SIZE)
    (tmp_path / "hold").unlink()
    start_worker()
    wait_for_archive(run, files)


def test_paused_worker_replaces_no_file(run, files, start_worker, start_archiver, tmp_path):
    send_wedges(run, 1)
    # A traced child could start no thread while its tracer is paused, and so might never use its stale token.
    worker = hold_worker(start_worker, files, tmp_path, "--lease-duration", "2s", "--no-trace-signals")
    pause_process(worker.pid)
    archiver = start_archiver()
    wait_until(lambda: run.get_status().archived_frame_count == WEDGE_SIZE)
    test_archive.kill_group(archiver)
    with files.get_wedge_path(0).open() as published:
        (tmp_path / "hold").unlink()  # The worker's child process goes on with a stale token.
        wait_until(lambda: not list(files.path.glob("*.h5.*.draft")))
        worker.send_signal(signal.SIGCONT)
        start_archiver()
        wait_for_archive(run, files)
        assert os.path.samestat(os.fstat(published.fileno()), files.get_wedge_path(0).stat())


@pytest.mark.parametrize("obstacle", ["unmounted", "other marker", "full", "fork", "option"])
def test_worker_that_writes_no_draft_still_commits(
    run, files, archive, start_worker, start_archiver, tmp_path, obstacle
):
    marker_path, options = archive / ".wedgeline-archive", ["--no-prefer-archive"] * (obstacle == "option")
    marker = marker_path.read_text()
    if obstacle == "unmounted":
        archive.rename(tmp_path / "elsewhere")
    elif obstacle == "other marker":
        marker_path.write_text("other")
    elif obstacle == "fork":
        (tmp_path / "fork").touch()
    size_limit = 8_000_000 if obstacle == "full" else resource.RLIM_INFINITY
    start_worker(*options, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, size_limit)))
    send_wedges(run, 2)
    run.wait_until_complete(timeout=120)
    assert [[event.kind for event in run.get_wedge_history(index).events] for index in range(2)] == [
        ["granted", "committed"]
    ] * 2
    assert not find_paths(tmp_path, "**/*.draft")
    if obstacle == "unmounted":
        assert not archive.exists()
        (tmp_path / "elsewhere").rename(archive)
    marker_path.write_text(marker)
    start_archiver()
    wait_for_archive(run, files)


def test_worker_uses_its_own_mount_point(run, files, archive, start_worker, start_archiver, tmp_path):
    archive.rename(tmp_path / "mount")
    start_worker("--archive", "mount")
    send_wedges(run, 1)
    run.wait_until_complete(timeout=120)
    (tmp_path / "mount").rename(archive)
    assert get_draft_path(files.get_wedge_path(0)).exists()
    start_archiver()
    wait_for_archive(run, files)


def test_archived_wedges_are_read_from_the_archive_unless_it_is_damaged(
    client, run, files, start_worker, start_archiver
):
    def count_sent_frames():
        return sum(receiver.health.read_bytes for receiver in client.get_status().receivers) // 1_000_000

    archiver = start_archiver()
    send_wedges(run, 3)
    wait_until(lambda: run.get_status().archived_frame_count == count_sent_frames() == 3 * WEDGE_SIZE)
    test_archive.kill_group(archiver)
    with h5py.File(files.get_wedge_path(2), "r+", locking=False) as file:
        file["/entry/data/data"][10] = create_image(1000)
    start_worker()
    run.wait_until_complete(timeout=120)
    sums = {int(number): value for result in run.iter_results() for number, value in json.loads(result.payload).items()}
    assert sums == {number: create_image(number).sum() for number in range(3 * WEDGE_SIZE)}
    wait_until(lambda: count_sent_frames() == 3 * WEDGE_SIZE + WEDGE_SIZE - 10)
