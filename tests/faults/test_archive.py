"""`wedgeline archive` on a cluster of two receivers. A run of 60 frames fills over half of each."""

import contextlib
import json
import os
import random
import secrets
import signal
import subprocess

import h5py
import pytest

import wedgeline
from tests.support import WEDGELINE_COMMAND, find_paths, run_cli, wait_until
from wedgeline.archive.destination import UNCONFIRMED_NAME
from wedgeline.formats.wedge_file import iter_intact_frames, read_contents, write_wedge_file

FRAME_SIZE = 1_000_000
WEDGE_SIZE = 5


def create_frame(number):
    return random.Random(number).randbytes(FRAME_SIZE)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(receiver_count=2, receiver_settings={"capacity": "100MB", "result_reserve": "4MB"})


@pytest.fixture
def client(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        yield client


@pytest.fixture
def archive(tmp_path):
    return tmp_path / "archive"


@pytest.fixture
def start_archiver(cluster, archive):
    def start(*options, directory=archive):
        command = [*WEDGELINE_COMMAND, "archive", directory, "--slots", "2", "--cluster", cluster.config_path, *options]
        process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
        stack.callback(kill_group, process)
        return process

    with contextlib.ExitStack() as stack:
        yield start
    for path in find_paths(archive.parent, "**/*.h5"):  # A killed slot process may not have ended yet.
        path.unlink(missing_ok=True)


def kill_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)


def send_frames(run, numbers):
    with run.open_sender() as sender:
        for number in numbers:
            sender.send_frame(number, create_frame(number))


def process_run(client, run, find_hits=lambda numbers: None):
    while run.get_status().backlog_wedge_count:
        lease = client.claim_wedge(run.processor, timeout=60, lease_duration=600)
        assert [frame.payload for frame in lease.iter_frames()] == list(map(create_frame, lease.frame_numbers))
        lease.commit(b"%d;" % lease.wedge_index, hit_frames=find_hits(lease.frame_numbers))
    return run


def create_run(client, name, frame_count, **options):
    run = client.create_run(name, "processor", WEDGE_SIZE, attachments={"geometry": name.encode()})
    send_frames(run, range(frame_count))
    run.finish()
    return process_run(client, run, **options)


def wait_for_release(client, run):
    """Add frames whenever space is not short: releases of later runs can end the shortage before that of `run`."""

    def is_released():
        status = run.get_status()
        if status.released_frame_count == status.saved_frame_count:
            return True
        if not client.get_status().archive.is_release_due:
            create_run(client, f"filler-{secrets.token_hex(4)}", WEDGE_SIZE)
        return False

    wait_until(is_released, interval=0.5, description=f"the release of {run.name}")


def restore_frames(directory):
    frames = dict(frame for path in directory.glob("*_data_*.h5") for frame in iter_intact_frames(path))
    assert all(payload == create_frame(number) for number, payload in frames.items())
    return sorted(frames)


def try_deletion(run):
    with contextlib.suppress(wedgeline.PreconditionError):
        run.delete()
        return True
    return False


def find_warning(client):
    return next((text for text in client.get_status().problems if "the archive" in text), "")


def test_every_run_is_archived_until_it_can_be_deleted(client, archive, start_archiver):
    archiver = start_archiver()
    run = client.create_run("run", "processor", WEDGE_SIZE)
    send_frames(run, [*range(7), 8])
    run.finish()
    wait_until(lambda: run.get_status().archived_frame_count == 8)
    send_frames(run, [7])
    second = process_run(client, process_run(client, run).reprocess("second", attachments={"cell": b"P 1"}))
    wait_until(lambda: try_deletion(second))
    wait_until(lambda: try_deletion(run))
    for name in ("run", "second"):
        assert restore_frames(archive / name) == list(range(9))
        assert (archive / name / f"{name}_results.bin").read_bytes() == b"0;1;"
        assert (archive / name / f"{name}_master.h5").exists()
    assert (archive / "second" / "run_data_000000.h5").samefile(archive / "run" / "run_data_000000.h5")

    same_name = create_run(client, "run", 3)
    wait_until(lambda: try_deletion(same_name))
    assert [restore_frames(path) for path in sorted(archive.glob("run*"))] == [list(range(9)), list(range(3))]
    archiver.terminate()
    assert archiver.wait(60) == 0


def test_wedge_job_keeps_a_frame_that_only_the_reprocessed_run_has(client, archive, start_archiver):
    start_archiver()
    run = client.create_run("run", "processor", WEDGE_SIZE)
    send_frames(run, [0, 1, 4])
    run.finish()
    second = run.reprocess("second")
    wait_until(lambda: run.get_status().is_archived and second.get_status().is_archived)
    path, temporary_path = archive / "second" / "run_data_000000.h5", archive.parent / "replacement.h5"
    frames = [(number, create_frame(number)) for number in (0, 1, 3, 4)]
    write_wedge_file(temporary_path, "run", range(WEDGE_SIZE), frames, None, read_contents(path).origin)
    temporary_path.replace(path)
    send_frames(run, [2])
    wait_until(lambda: 2 in dict(iter_intact_frames(path)))
    assert restore_frames(archive / "second") == list(range(WEDGE_SIZE))
    wait_until(lambda: second.get_status().archived_frame_count >= 4)


def test_runs_larger_than_the_receivers_pass_through_killed_and_paused_archivers(
    cluster, client, archive, start_archiver
):
    first = start_archiver("--release")
    run = create_run(client, "run", 60)
    wait_until(lambda: run.get_status().archived_frame_count)
    os.killpg(first.pid, signal.SIGKILL)
    second = start_archiver("--release")
    wait_until(lambda: run.get_status().released_frame_count)
    os.killpg(second.pid, signal.SIGSTOP)
    start_archiver("--release")
    frames = run.iter_frames(range(60))
    assert next(frames).number == 0  # This reader's table is from before most releases.
    dark_run = client.create_run("dark", None, WEDGE_SIZE)
    send_frames(dark_run, range(150))
    os.killpg(second.pid, signal.SIGCONT)
    wait_for_release(client, run)
    wait_until(
        lambda: run.get_status().released_frame_count == 60 and dark_run.get_status().archived_frame_count == 150
    )
    assert [frame.payload for frame in frames] == list(map(create_frame, range(1, 60)))
    assert restore_frames(archive / "dark") == list(range(150))
    assert process_run(client, run.reprocess("again", wedge_size=7)).get_status().is_complete
    run_cli("verify", "run", cluster=cluster)

    path = archive / "run" / "run_data_000001.h5"
    os.truncate(path, 1000)
    with pytest.raises(wedgeline.UnavailableError, match=str(path)):
        run.read_frame(5)
    assert run.read_frame(10) == create_frame(10)
    report = json.loads(run_cli("verify", "run", "--json", cluster=cluster, expected_status=1).stdout)
    assert report["lost_frames"] == [[5, 9]]
    arguments = ("export", "frames", "run", archive.with_name("export"), "--jobs", 1, "--allow-incomplete")
    assert "frames 5-9 are missing" in run_cli(*arguments, cluster=cluster, expected_status=3).stdout
    assert restore_frames(archive.with_name("export")) == [*range(5), *range(10, 60)]


def test_unmounted_or_damaged_archive_loses_no_frame(client, archive, start_archiver):
    start_archiver("--release")
    run = create_run(client, "run", 10)
    wait_until(lambda: run.get_status().archived_frame_count == 10)
    unmounted = archive.rename(archive.with_name("unmounted"))
    archive.mkdir()
    later_run = create_run(client, "later", 60)
    wait_until(lambda: "mount the archive" in find_warning(client))
    assert run.get_status().released_frame_count == later_run.get_status().released_frame_count == 0

    os.truncate(unmounted / "run" / "run_data_000000.h5", 1000)
    (unmounted / "run" / "run_data_000001.h5").unlink()
    unmounted.rename(archive)  # Fails unless the mount point has stayed empty.
    wait_for_release(client, run)
    assert run.get_status().released_frame_count == 10
    # The archive began in an empty directory, and its absence has not confirmed that.
    wait_until(lambda: "the archive began in" in find_warning(client))
    (archive / UNCONFIRMED_NAME).unlink()
    try:
        wait_until(lambda: not find_warning(client))
    except AssertionError:
        pytest.fail(f"status still warns: {find_warning(client)}")
    assert restore_frames(archive / "run") == list(range(10)), "released without a new verification"


def test_only_hits_are_kept_and_the_others_are_listed(cluster, client, archive, start_archiver, tmp_path):
    def find_hits(numbers):
        return None if 0 in numbers else [number for number in numbers if number % 10 == 7]

    run = create_run(client, "run", 60, find_hits=find_hits)
    # The run makes space short, so an earlier archiver could release wedges whole before their results.
    start_archiver("--release", "--keep", "hits")
    kept_frames = [*range(5), *range(7, 60, 10)]
    send_frames(client.create_run("dark", None, WEDGE_SIZE), range(60))
    status = wait_until(lambda: (status := run.get_status()).released_frame_count == 60 and status)
    assert (status.archived_frame_count, status.discarded_frame_count, status.lost_frame_count) == (11, 49, 0)
    assert restore_frames(archive / "run") == [frame.number for frame in run.iter_frames(range(60))] == kept_frames
    with pytest.raises(wedgeline.UnavailableError, match="discarded"):
        run.read_frame(5)
    options = "--processor", "any", "--command", "cat {input_list}", "--try", "run:1"
    assert run_cli("worker", *options, cluster=cluster).stdout.split()[1::2] == ["//2"]

    run_cli("export", "frames", "run", tmp_path / "export", "--jobs", 1, cluster=cluster)
    assert restore_frames(tmp_path / "export") == kept_frames
    with h5py.File(tmp_path / "export" / "run_master.h5") as file:
        assert file["/entry/frames/gaps"][0].tolist() == (5, 6, b"discarded: no hit")
    status = process_run(client, run.reprocess("again")).get_status()
    assert (status.is_complete, status.completed_frame_count, status.excluded_frame_count) == (True, 11, 49)
    assert status.omitted_non_hit_count == 49


@pytest.mark.timeout(300)
def test_frames_that_were_released_to_an_empty_mount_point_are_reported_and_can_be_moved(
    client, archive, start_archiver
):
    """Nothing tells a mount point that no configuration names from a new archive."""
    archive.mkdir()  # The mount point, which no mount configuration names.
    archiver = start_archiver("--release")
    client.create_run("empty", None)
    wait_until(lambda: "Archive may be unmounted" in [finding.title for finding in client.get_status().findings])
    run = create_run(client, "run", 60)
    wait_until(lambda: archiver.poll() is not None or run.get_status().released_frame_count)
    kill_group(archiver)
    archiver.wait()
    hidden = archive.rename(archive.with_name("hidden"))  # The real file system is mounted over it.
    archive.mkdir()
    start_archiver("--release")
    wait_until(lambda: "lacks the file .wedgeline-archive" in find_warning(client))
    assert (os.listdir(archive), run.get_status().lost_frame_count) == ([], 0)
    # The archiver writes as soon as it sees the marker, and `cp` fails if a file appears while it creates that file.
    marker = (hidden / ".wedgeline-archive").rename(hidden.with_name("marker"))
    subprocess.run(["cp", "-a", f"{hidden}/.", archive], check=True)
    marker.rename(archive / ".wedgeline-archive")
    wait_until(lambda: run.get_status().is_archived)
    assert [frame.payload for frame in run.iter_frames(range(60))] == list(map(create_frame, range(60)))
