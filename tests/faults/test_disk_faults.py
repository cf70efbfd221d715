"""Read errors, read-only disks and full disks, as clients see them."""

import random
import shutil
import signal
import sys

import pytest

import wedgeline
from tests.support import run_cli, wait_until

PAYLOADS = [random.Random(number).randbytes(1000) for number in range(200)]

# Reads fail while DIRECTORY/unreadable exists, and writes while DIRECTORY/read-only does.
# Arguments: DIRECTORY receiver serve ...
FAULTY_RECEIVER_PROGRAM = """
import errno, os, pathlib, sys
from wedgeline.cli.main import main

directory, preadv, open_file = pathlib.Path(sys.argv.pop(1)), os.preadv, os.open

def read_or_fail(*arguments):
    if (directory / "unreadable").exists():
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return preadv(*arguments)

def open_or_fail(path, flags, *mode):
    if flags & os.O_ACCMODE and (directory / "read-only").exists():
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))
    return open_file(path, flags, *mode)

os.preadv, os.open = read_or_fail, open_or_fail
main()
"""


def get_health(client, name):
    return next(receiver.health for receiver in client.get_status().receivers if receiver.name == name)


@pytest.mark.usefixtures("default_registry_timeout")
def test_last_copy_on_a_read_only_disk_outlasts_read_errors(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2, receiver_settings={"scrub_rate": 0})
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with run.open_sender() as sender:
            sender.send_frames(0, PAYLOADS)
        for name in ("receiver-0", "receiver-1"):
            cluster.signal_node(name, signal.SIGKILL)
        (tmp_path / "read-only").touch()
        cluster.receiver_command = [sys.executable, "-c", FAULTY_RECEIVER_PROGRAM, str(tmp_path), "receiver", "serve"]
        cluster.start_node("receiver-1")
        shutil.rmtree(lost_directory := cluster.config.receivers[0].data_directories[0])
        result = run_cli("receiver", "serve", "--name", "receiver-0", cluster=cluster, expected_status=1)
        assert "does not exist" in result.stderr and not lost_directory.exists()
        wait_until(lambda: (health := get_health(client, "receiver-1")) and "Read-only" in (health.problem or ""))
        assert not get_health(client, "receiver-1").is_full

        (tmp_path / "unreadable").touch()
        with pytest.raises(wedgeline.UnavailableError):
            list(run.iter_frames(range(200), timeout=2))
        wait_until(lambda: get_health(client, "receiver-1").quarantined_record_count == 200)
        wait_until(lambda: run.get_status().lost_frame_count == 200)
        (tmp_path / "unreadable").unlink()
        wait_until(lambda: run.get_status().lost_frame_count == 0)
        assert [frame.payload for frame in run.iter_frames(range(200))] == PAYLOADS


def test_receiver_is_full_when_the_offered_frames_do_not_fit(create_cluster):
    cluster = create_cluster(receiver_count=2, receiver_settings={"capacity": "14MB", "result_reserve": "1MB"})
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with run.open_sender() as sender:
            sender.send_frame(0, bytes(9_000_000)).result(60)
            wait_until(lambda: get_health(client, "receiver-0").is_full)
            health = get_health(client, "receiver-0")
            assert not health.accepts_frames and "frames need 9 MB" in health.problem
            sender.send_frame(1, b"a smaller frame still fits").result(60)
        run.delete(force=True)
        wait_until(lambda: get_health(client, "receiver-0").problem is None)
