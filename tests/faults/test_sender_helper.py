"""The helper process of a sender: it may die or hang at any moment, which costs no frame."""

import os
import random
import signal
import subprocess
import sys
import threading

import pytest

import wedgeline
from tests.support import is_running, pause_process, wait_until
from wedgeline.client.verification import verify_run
from wedgeline.cluster.node_process import list_child_pids
from wedgeline.sender import batch, helper_client

FRAME_SIZE = 600_000
ORPHANING_PROGRAM = """
import itertools, os, time, wedgeline.sender.helper_client
wedgeline.sender.helper_client.START_BYTES_PER_SECOND = 1
sender = wedgeline.connect().create_run("run", None).open_sender()
for number in itertools.count():
    sender.send_frame(number, sender.allocate_frame(600_000)).result()
    if (helper := sender._driver.loop.streams.helper_launcher.process) and helper.is_ready:
        break
child_pid = os.fork()  # It inherits the socket of the helper.
if child_pid:
    print(helper._process.pid, child_pid, flush=True)
time.sleep(300)
"""


class Stream:
    """Sends frames from one array, which it overwrites at once. If mixed, every third is `bytes`, for a thread."""

    def __init__(self, sender):
        self.sender, self.payloads, self.futures = sender, [], []

    def send_frames(self, frame_count, is_mixed=False):
        for number in range(len(self.payloads), len(self.payloads) + frame_count):
            self.payloads.append(random.Random(number).randbytes(FRAME_SIZE))
            array = bytearray(self.payloads[-1])
            self.futures.append(self.sender.send_frame(number, bytes(array) if is_mixed and number % 3 == 0 else array))
            array[:] = bytes(len(array))

    def wait_for_helper(self, previous_pid=None):
        def get_pid():
            self.send_frames(1)
            helper = self.sender._driver.loop.streams.helper_launcher.process
            return helper and helper.is_ready and helper._process.pid != previous_pid and helper._process.pid

        return wait_until(get_pid, interval=0.2)


@pytest.fixture
def stream(cluster, monkeypatch):
    monkeypatch.setattr(helper_client, "START_BYTES_PER_SECOND", 1)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender(buffer_bytes=32 << 20) as sender:
            yield (stream := Stream(sender))
        assert [future.exception() for future in stream.futures] == [None] * len(stream.futures)
        assert [frame.payload for frame in run.iter_frames(range(len(stream.payloads)))] == stream.payloads
        wait_until(lambda: verify_run(client, run).is_valid)


def test_helper_checksums_large_frames_and_shares_streams_with_threads(stream, monkeypatch):
    monkeypatch.setattr(helper_client, "SILENCE_TIMEOUT", 60)
    stream.wait_for_helper()
    stream.sender.flush()
    tables, set_table = [], batch.FrameBatch.set_table
    monkeypatch.setattr(batch.FrameBatch, "set_table", lambda *args: tables.append(set_table(*args)))
    stream.send_frames(90, is_mixed=True)
    wait_until(lambda: len(tables) >= 60)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_helper_costs_no_frame_and_is_replaced(stream, signal_number, monkeypatch):
    if signal_number == signal.SIGKILL:  # Otherwise the sender can kill the paused helper before this test does.
        monkeypatch.setattr(helper_client, "SILENCE_TIMEOUT", 60)
    pid = stream.wait_for_helper()
    assert pid in list_child_pids(os.getpid())
    pause_process(pid)
    stream.send_frames(20)
    if signal_number == signal.SIGKILL:
        os.kill(pid, signal.SIGKILL)
    stream.send_frames(80, is_mixed=True)
    stream.wait_for_helper(pid)
    assert pid not in list_child_pids(os.getpid())  # The list includes a child that was not reaped.
    stream.send_frames(20)


def test_frames_in_the_helper_fail_over_from_a_hung_receiver(stream, cluster):
    stream.wait_for_helper()
    cluster.signal_node("receiver-0", signal.SIGSTOP)
    stream.send_frames(150)
    stream.sender.flush()
    stream.send_frames(60)  # These reuse the buffers of every frame that the helper no longer needs.
    cluster.signal_node("receiver-0", signal.SIGCONT)


def test_helper_ends_with_its_parent_although_a_fork_survives(cluster):
    environment = os.environ | {"WEDGELINE_CLUSTER": str(cluster.config_path)}
    with subprocess.Popen([sys.executable, "-c", ORPHANING_PROGRAM], env=environment, stdout=subprocess.PIPE) as parent:
        helper_pid, child_pid = map(int, parent.stdout.readline().split())
        parent.kill()
    try:
        wait_until(lambda: not is_running(helper_pid))
    finally:
        os.kill(child_pid, signal.SIGKILL)


def test_helper_starts_although_the_module_path_has_an_entry_that_is_no_string(stream, monkeypatch, tmp_path):
    monkeypatch.setattr(sys, "path", [*sys.path, tmp_path])
    stream.wait_for_helper()
    stream.send_frames(20)


def test_helper_that_fails_at_the_limit_on_threads_costs_no_frame(stream, monkeypatch):
    def start_thread(thread, start=threading.Thread.start):
        if thread.name == "wedgeline-reaper":
            raise RuntimeError("can't start new thread")
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", start_thread)
    pid = stream.wait_for_helper()
    os.kill(pid, signal.SIGKILL)
    stream.send_frames(20)
    stream.wait_for_helper(pid)
