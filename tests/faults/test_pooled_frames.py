"""Buffers that are reused while a socket or a hung receiver still refers to them."""

import random
import secrets
import signal
import subprocess
import sys

import numpy as np
import pytest

import wedgeline
from tests.support import wait_until
from wedgeline.audit.verification import verify_run

FRAME_SIZE = 600_000


def create_payload(number):
    return random.Random(number).randbytes(FRAME_SIZE)


def send_frames(sender, numbers, method):
    """Each frame waits for the last, so it takes a buffer that an abandoned copy may still refer to."""
    array = bytearray(FRAME_SIZE)
    for number in numbers:
        buffer = sender.allocate_frame(FRAME_SIZE) if method == "pooled" else array
        buffer[:] = create_payload(number)
        sender.send_frame(number, buffer, copy=method != "borrowed").result(60)


@pytest.mark.parametrize("last_signal", [signal.SIGCONT, signal.SIGKILL])
def test_buffer_that_is_reused_during_a_hang_never_gives_wrong_bytes(cluster, last_signal):
    with wedgeline.connect(cluster.config_path) as client:
        runs = {method: client.create_run(method, processor="run") for method in ("pooled", "copied", "borrowed")}
        senders = {method: run.open_sender() for method, run in runs.items()}
        wait_until(lambda: not senders["pooled"]._driver.loop.streams.connecting_streams)  # The senders share them.
        cluster.signal_node("receiver-0", signal.SIGSTOP)
        for method, sender in senders.items():
            send_frames(sender, range(12), method)
            assert sender.get_status().resent_bytes
        cluster.signal_node("receiver-0", last_signal)
        for method, sender in senders.items():
            send_frames(sender, range(12, 24), method)
            sender.close()
        for run in runs.values():
            assert [frame.payload for frame in run.iter_frames(range(24))] == list(map(create_payload, range(24)))
            assert verify_run(client, run).corrupt_copy_count == 0
            assert wait_until(lambda run=run: verify_run(client, run).is_valid)


def test_sender_takes_an_allocated_buffer_back(client):
    run = client.create_run("allocated", processor="allocated")
    with run.open_sender() as sender:
        for size in (0, 1.5, 1 << 40):
            with pytest.raises(wedgeline.InvalidRequestError, match="size"):
                sender.allocate_frame(size)
        buffer, larger_buffer, byte = (sender.allocate_frame(size) for size in (FRAME_SIZE, 2 * FRAME_SIZE, 1))
        buffer[:], larger_buffer[7 : 7 + FRAME_SIZE], byte[:] = create_payload(0), create_payload(1), b"x"
        with pytest.raises(wedgeline.InvalidRequestError, match="frame_number"):
            sender.send_frame(-1, buffer)
        sender.send_frames(0, [buffer, larger_buffer[7 : 7 + FRAME_SIZE], byte])
        with pytest.raises(ValueError, match="released"):
            buffer[0] = 1
    assert [frame.payload for frame in run.iter_frames(range(3))] == [create_payload(0), create_payload(1), b"x"]


@pytest.mark.parametrize("size", [1000, FRAME_SIZE])
@pytest.mark.parametrize(
    "create_alias",
    [memoryview, np.asarray, lambda view: np.frombuffer(view, "u1"), lambda view: np.ndarray(len(view), "u1", view)],
    ids=["memoryview", "asarray", "frombuffer", "ndarray"],
)
def test_write_through_an_alias_of_a_sent_buffer_does_not_change_the_frame(client, create_alias, size):
    run = client.create_run(f"aliased-{secrets.token_hex(4)}", processor="aliased")
    payloads = [create_payload(number)[:size] for number in range(20)]
    with run.open_sender() as sender:
        for number, payload in enumerate(payloads):
            buffer = sender.allocate_frame(size)
            buffer[:] = payload
            alias = create_alias(buffer)
            sender.send_frame(number, buffer)
            alias[0] ^= 1
    assert [frame.payload == payloads[frame.number] for frame in run.iter_frames(range(20))] == [True] * 20


def test_internal_error_in_the_send_of_a_batch_fails_the_sender(cluster, monkeypatch):
    def fail_description(*_):
        raise ValueError("operation forbidden on released memoryview object")

    monkeypatch.setattr("wedgeline.sender.streams.FrameList", fail_description)
    with (
        wedgeline.connect(cluster.config_path) as client,
        pytest.raises(wedgeline.WedgelineError),
        client.create_run("run", None).open_sender() as sender,
    ):
        error = sender.send_frame(0, b"frame").exception(60)
    assert "internal error in the sender: ValueError" in str(error)


def test_closed_senders_keep_no_shared_memory_until_a_garbage_collection(shared_cluster):
    program = """
import gc, sys, numpy, wedgeline, wedgeline.sender.driver
from pathlib import Path
from tests.support import wait_until

gc.disable()
wedgeline.sender.driver.LINGER_SECONDS = 0.1
image_format = wedgeline.ImageFormat((1024, 1024), "uint8", compression=None)
with wedgeline.connect(sys.argv[1]) as client:
    with client.create_run("freed-pool", None, image_format=image_format).open_sender() as sender:
        sender.send_image(0, numpy.zeros((1024, 1024), "uint8"))
        sender.send_frame(1, bytearray(4 << 20))
        assert "memfd:wedgeline" in Path("/proc/self/maps").read_text()
    wait_until(lambda: "memfd:wedgeline" not in Path("/proc/self/maps").read_text())
"""
    subprocess.run([sys.executable, "-c", program, shared_cluster.config_path], timeout=120, check=True)
