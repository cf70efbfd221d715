"""Repair and readers beside a live stream."""

import itertools
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import wedgeline
from tests.support import wait_until
from tests.support.placement import pin_placement

FRAME = bytes(range(250)) * 200
BURST_FRAME_COUNT = 20


def send_bursts(run, is_stopping):
    """Each burst fills two thirds of the buffer, and is acknowledged before the next."""
    with run.open_sender(buffer_bytes=30 * len(FRAME)) as sender:
        for number in itertools.count(0, BURST_FRAME_COUNT):
            sender.send_frames(number, [FRAME] * BURST_FRAME_COUNT)
            sender.flush()
            if is_stopping.wait(0.4):
                return


def test_repair_ends_while_a_sender_sends_bursts(cluster):
    is_stopping = threading.Event()
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor() as executor:
        with pin_placement(), client.create_run("earlier", "none").open_sender() as sender:
            sender.send_frames(0, [FRAME] * 4000)
        sending = executor.submit(send_bursts, client.create_run("live", "none"), is_stopping)
        try:
            wait_until(lambda: client.get_run("live").get_status().saved_frame_count)
            cluster.signal_node("receiver-0", signal.SIGKILL)
            wait_until(lambda: client.get_status().under_replicated_record_count > 1000)
            shutil.rmtree(directory := cluster.config.get_receiver("receiver-0").data_directories[0])
            directory.mkdir(mode=0o700)
            cluster.start_node("receiver-0")
            wait_until(lambda: not client.get_status().under_replicated_record_count)
        finally:
            is_stopping.set()
        sending.result()
        cluster.signal_node("receiver-1", signal.SIGKILL)
        for run in map(client.get_run, ("earlier", "live")):
            frame_count = run.get_status().saved_frame_count
            assert sum(frame.payload == FRAME for frame in run.iter_frames(range(frame_count))) == frame_count
        assert client.get_run("earlier").get_status().saved_frame_count == 4000
