"""An unattended shift: ten runs of images through receivers that hold fewer than three, with real workers.

The senders refuse what they cannot buffer. Workers are absent for three runs, a worker and an archiver are killed, a
receiver is lost for good, and the registry is recovered without one of its nodes, while a sender stays open.
"""

import contextlib
import json
import signal
import subprocess

import h5py
import numpy as np
import pytest

import wedgeline
from tests.faults import test_archive
from tests.support import WEDGELINE_COMMAND, run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.archive.destination import UNCONFIRMED_NAME

archive, client, start_archiver = test_archive.archive, test_archive.client, test_archive.start_archiver

RUN_COUNT = 10
FRAME_COUNT = 40
IMAGE_FORMAT = wedgeline.ImageFormat((500, 1000), "uint16", compression=None)
PROCESSOR = "summing:sum_images"
PROCESSOR_SOURCE = """
import json

def sum_images(wedge):
    return (json.dumps({frame.number: int(frame.to_array().sum()) for frame in wedge.iter_frames()}) + "\\n").encode()
"""


@pytest.fixture
def cluster(create_cluster):
    receiver_settings = {"capacity": "70MB", "result_reserve": "4MB"}
    return create_cluster(
        receiver_count=3, receiver_settings=receiver_settings, cluster_settings={"repair_delay": "1s"}
    )


def create_image(run_index, number):
    return np.random.default_rng([run_index, number]).integers(0, 60_000, IMAGE_FORMAT.shape, "uint16")


def list_sent_frames(run_index):
    return [number for number in range(FRAME_COUNT) if number % 13 != run_index]


def create_run(client, run_index):
    return client.create_run(f"run-{run_index}", PROCESSOR, 5, image_format=IMAGE_FORMAT, on_gap="exclude")


def open_sender(run):
    """The buffer holds one run. Closing the sender raises if a frame was refused or has timed out."""
    return run.open_sender(buffer_bytes=64 << 20, on_overflow="refuse", timeout=120)


def send_images(sender, run_index, numbers):
    """Every second run reports its gaps. The others leave them to `finish`."""
    for number in numbers:
        if number in list_sent_frames(run_index):
            sender.send_image(number, create_image(run_index, number), {"pulse_id": 1000 * run_index + number})
        elif run_index % 2:
            sender.report_gaps([number], "packets lost")


def send_run(client, run_index):
    run = create_run(client, run_index)
    with open_sender(run) as sender:
        send_images(sender, run_index, range(FRAME_COUNT))
    run.finish(FRAME_COUNT)


@contextlib.contextmanager
def run_worker(cluster, directory):
    command = [*WEDGELINE_COMMAND, "worker", "--processor", PROCESSOR, "--slots", "2", "--cluster", cluster.config_path]
    with subprocess.Popen(command, cwd=directory) as worker:
        try:
            yield worker
        finally:
            worker.terminate()


def check_directory(archive, name, run_index):
    numbers = list_sent_frames(run_index)
    with h5py.File(archive / name / f"{name}_master.h5", locking=False) as file:
        assert file["/entry/frames/is_finished"][()]
        assert list(file["/entry/metadata/pulse_id"][numbers]) == [1000 * run_index + number for number in numbers]
        for number in numbers:
            np.testing.assert_array_equal(file["/entry/data/data"][number], create_image(run_index, number))
    lines = (archive / name / f"{name}_results.bin").read_text().splitlines()
    sums = [(int(number), value) for line in lines for number, value in json.loads(line).items()]
    assert sums == [(number, create_image(run_index, number).sum()) for number in numbers]


def test_shift_with_gaps_absent_workers_a_recovery_and_a_reprocess(cluster, client, archive, start_archiver, tmp_path):
    (tmp_path / "summing.py").write_text(PROCESSOR_SOURCE)
    archiver, long_run = start_archiver("--release"), create_run(client, 1)
    with open_sender(long_run) as long_sender:
        with run_worker(cluster, tmp_path) as worker:
            send_images(long_sender, 1, range(12))
            send_run(client, 0)
            send_images(long_sender, 1, range(12, 27))
            send_run(client, 2)
            test_archive.kill_group(archiver)
            start_archiver("--release")
            send_run(client, 3)
            worker.kill()
        for run_index in range(4, 7):
            send_run(client, run_index)
        assert client.get_run("run-4").get_status().released_frame_count, "the receivers were never short of space"
        members = EtcdMembers(cluster)
        members.kill(1, 2)
        members.start(1)
        run_cli("registry", "recover", "--lost", "registry-2", cluster=cluster)
        members.start(2)
        send_images(long_sender, 1, range(27, FRAME_COUNT))
    long_run.finish(FRAME_COUNT)
    with run_worker(cluster, tmp_path):
        send_run(client, 7)
        cluster.signal_node("receiver-0", signal.SIGKILL)
        client.drain_receiver("receiver-0", is_dead=True)
        client.get_run("run-3").reprocess("again", wedge_size=7)
        for run_index in range(8, RUN_COUNT):
            send_run(client, run_index)
        for run in client.list_runs():
            run.wait_until_complete(timeout=120)
            wait_until(lambda run=run: run.get_status().is_archived, description=f"is_archived of {run.name}")
    assert len(client.list_runs()) == RUN_COUNT + 1
    (archive / UNCONFIRMED_NAME).unlink()
    wait_until(lambda: not client.get_status().problems)
    for run in client.list_runs():
        run_index = 3 if run.name == "again" else int(run.name.removeprefix("run-"))
        images = {frame.number: frame.to_array() for frame in run.iter_frames(range(FRAME_COUNT))}
        np.testing.assert_equal(
            images, {number: create_image(run_index, number) for number in list_sent_frames(run_index)}
        )
        assert run.get_status().health == "ok"
        run.delete()
    for name, run_index in [("again", 3), *((f"run-{index}", index) for index in range(RUN_COUNT))]:
        check_directory(archive, name, run_index)
