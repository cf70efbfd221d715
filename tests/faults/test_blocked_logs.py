"""Real processes whose standard error is a full pipe, or a pipe whose reader has exited."""

import contextlib
import os
import signal
import subprocess

import pytest

import wedgeline
from tests.support import WEDGELINE_COMMAND, is_running, wait_until
from tests.support.gateway import Detector, create_series
from tests.support.workers import WorkerPool, assert_results_are_correct
from wedgeline.cluster.node_process import list_child_pids

VERBOSE_PROCESSOR_SOURCE = """
def print_lines(wedge, _):
    for _ in range(1000):
        print("x" * 10_000)
"""


@pytest.fixture(params=["blocked", "closed"])
def start_process(request):
    """A function that starts a command of wedgeline with an unusable log."""
    read_end, write_end = os.pipe()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, write_end)
        if request.param == "closed":
            os.close(read_end)
        else:
            stack.callback(os.close, read_end)
            os.set_blocking(write_end, False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(write_end, bytes(4096))
            os.set_blocking(write_end, True)

        def start(cluster, *arguments, **options):
            command = [*WEDGELINE_COMMAND, *arguments, "--cluster", cluster.config_path]
            process = stack.enter_context(subprocess.Popen(command, stderr=write_end, **options))
            stack.callback(process.kill)
            return process

        yield start


def test_worker_whose_processor_prints_completes_its_run_and_exits(shared_cluster, tmp_path, start_process):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        with (tmp_path / f"{pool.name}.py").open("a") as module:
            module.write(VERBOSE_PROCESSOR_SOURCE)
        run = pool.create_run(3, {1: "print_lines"})
        worker = start_process(
            shared_cluster, "worker", "--processor", pool.processor, "--exit-when-idle", cwd=tmp_path
        )
        assert worker.wait(120) == 0
        assert_results_are_correct(run)


def test_gateway_saves_a_series(shared_cluster, client, start_process):
    name = f"series-{os.urandom(4).hex()}"
    with Detector() as detector:
        start_process(shared_cluster, "gateway", detector.endpoint, "--processor", name, "--name", name)
        detector.send_series(create_series(20))

        def count_saved_frames():
            with contextlib.suppress(wedgeline.RunNotFoundError):
                return client.get_run(name).get_status().saved_frame_count

        wait_until(lambda: count_saved_frames() == 20)


def test_receiver_and_etcd_members_serve(create_cluster, tmp_path, start_process):
    """A frame needs both receivers. Each member logs warnings at its start, and more when another one is killed."""
    cluster = create_cluster(receiver_count=2)
    cluster.stop()
    for name in ("receiver-0", "receiver-1"):
        start_process(cluster, "receiver", "serve", "--name", name)
    nodes = [start_process(cluster, "registry", "serve", "--name", f"registry-{index}") for index in range(3)]
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("first", None, timeout=120)
        for pid in list_child_pids(nodes[0].pid):
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda pid=pid: not is_running(pid))
        run = client.create_run("second", None, timeout=120)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame"] * 10)
        wait_until(lambda: run.get_status().saved_frame_count == 10)
