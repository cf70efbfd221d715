"""`Sender.close` returns only when the frames are saved, or names them: on any thread, and after any interrupt."""

import contextlib
import itertools
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import wedgeline
from tests.support import wait_until

TIMEOUT = 120
# Reports on standard output that it has buffered its frames, and then that `close` waits for them.
INTERRUPTED_PROGRAM = """
import signal, sys, wedgeline
from wedgeline.sender.api import Sender

def wait_for_outcomes(sender, is_final, wait=Sender._wait_for_outcomes):
    print("waiting", flush=True)
    return wait(sender, is_final)

Sender._wait_for_outcomes = wait_for_outcomes
signal.signal(signal.SIGINT, signal.default_int_handler)
with wedgeline.connect(sys.argv[1]) as client, client.get_run("run").open_sender() as sender:
    sender.send_frames(0, [b"frame"] * 200)
    if sys.argv[2] == "inside":
        signal.raise_signal(signal.SIGINT)
"""
# Another thread takes SIGINT once the main thread waits, so that no system call of the main thread is interrupted.
MISSED_INTERRUPT_PROGRAM = """
import os, signal, sys, threading, time, wedgeline

def interrupt():
    time.sleep(1)
    signal.pthread_kill(threading.get_ident(), signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
sender = wedgeline.connect(sys.argv[1]).get_run("run").open_sender(buffer_bytes=1 << 20)
future = sender.send_frame(0, bytes(1 << 20))
calls = {"flush": sender.flush, "result": future.result, "send_frame": lambda: sender.send_frame(1, bytes(1 << 20))}
try:
    threading.Thread(target=interrupt).start()
    calls[sys.argv[2]]()
    os._exit(1)
except KeyboardInterrupt:
    os._exit(130)
"""


@pytest.fixture
def blocked_run(create_cluster):
    """A run whose frames are not acknowledged until `receiver-1` starts."""
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        cluster.signal_node("receiver-1", signal.SIGSTOP)
        yield cluster, run
        cluster.signal_node("receiver-1", signal.SIGCONT)


@contextlib.contextmanager
def start_program(cluster, mode):
    command = [sys.executable, "-c", INTERRUPTED_PROGRAM, cluster.config_path, mode]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "waiting\n"
            yield process
        finally:
            process.kill()


def test_second_close_waits_for_the_frames(blocked_run):
    cluster, run = blocked_run
    sender = run.open_sender()
    futures = list(sender.send_frames(0, [b"frame"] * 200))
    with ThreadPoolExecutor(1) as executor:
        first_close = executor.submit(sender.close)
        wait_until(lambda: sender._intake.is_closed)
        threading.Timer(1, cluster.signal_node, ["receiver-1", signal.SIGCONT]).start()
        sender.close()
        assert all(future.done() for future in futures)
        first_close.result(TIMEOUT)
    assert run.get_status().saved_frame_count == 200


def test_every_thread_that_closes_gets_the_unsaved_ranges(blocked_run, default_registry_timeout):
    _, run = blocked_run
    with pytest.raises(wedgeline.UnsavedFramesError) as failure, run.open_sender(timeout=0.5) as sender:
        sender.send_frames(0, [b"frame"] * 200)
        with ThreadPoolExecutor(1) as executor:
            assert executor.submit(sender.close).exception(TIMEOUT).ranges == [range(200)]
    assert failure.value.ranges == [range(200)]


def test_first_interrupt_during_the_flush_saves_the_buffer(blocked_run):
    cluster, run = blocked_run
    with start_program(cluster, "after") as process:
        process.send_signal(signal.SIGINT)
        assert process.stdout.readline() == "waiting\n"
        cluster.signal_node("receiver-1", signal.SIGCONT)
        assert process.communicate(timeout=TIMEOUT)[1].endswith("KeyboardInterrupt\n")
    assert run.get_status().saved_frame_count == 200


@pytest.mark.parametrize("call", ["flush", "result", "send_frame"])
def test_interrupt_that_does_not_wake_the_main_thread_ends_its_wait(blocked_run, call):
    command = [sys.executable, "-c", MISSED_INTERRUPT_PROGRAM, blocked_run[0].config_path, call]
    assert subprocess.run(command, timeout=TIMEOUT, check=False).returncode == 130


@pytest.mark.parametrize("mode", ["inside", "after"])
def test_second_interrupt_names_the_discarded_frames(blocked_run, mode):
    with start_program(blocked_run[0], mode) as process:
        process.send_signal(signal.SIGINT)
        if mode == "after":
            assert process.stdout.readline() == "waiting\n"
            process.send_signal(signal.SIGINT)
        output = process.communicate(timeout=TIMEOUT)[1]
    assert "KeyboardInterrupt\nWhile closing the sender: 200 frames of run run failed: 0-199" in output


@pytest.mark.timeout(180)
def test_interrupt_at_each_step_of_send_image_leaves_a_sender_that_closes(client):
    """Python raises `KeyboardInterrupt` when a function starts, and after a call into C."""
    run = client.create_run("interrupted-images", None, image_format=wedgeline.ImageFormat((1024, 512), "u2"))
    image, sender, remaining_count = np.zeros((1024, 512), "u2"), run.open_sender(), 0
    sender.send_image(0, image).result(TIMEOUT)

    def raise_interrupt(frame, event, _):
        nonlocal remaining_count
        is_traced = frame.f_code.co_filename.endswith(("sender/images.py", "sender/intake.py", "thread_team.py"))
        if is_traced and event in ("call", "return", "c_return"):
            remaining_count -= 1
            if not remaining_count:
                raise KeyboardInterrupt

    for number in itertools.count(1):
        remaining_count = number
        try:
            sys.setprofile(raise_interrupt)
            sender.send_image(number, image)
            break
        except KeyboardInterrupt:
            pass
        finally:
            sys.setprofile(None)
    assert number > 10
    with contextlib.suppress(wedgeline.UnsavedFramesError):
        sender.close()
    assert run.read_frame(number) is not None
    assert sender.get_status().buffered_bytes == 0


@pytest.mark.timeout(180)
@pytest.mark.parametrize("method_name", ["close", "flush"])
def test_signal_handler_that_interrupts_a_send_cannot_wait_for_the_sender(client, monkeypatch, method_name):
    run = client.create_run(f"handler-{method_name}", None)
    with pytest.raises(wedgeline.InvalidRequestError, match="signal handler"), run.open_sender() as sender:
        sender.send_frame(0, b"frame")
        monkeypatch.setattr(sender._intake, "_can_admit", lambda *_: getattr(sender, method_name)())  # Under its lock.
        sender.send_frame(5, b"frame")
    assert run.read_frame(0) == b"frame"


@pytest.mark.timeout(60)
def test_signal_handler_that_closes_the_sender_during_send_image_makes_that_call_fail(client, monkeypatch):
    image = np.zeros((1024, 512), "uint16")
    run = client.create_run("image-handler", None, image_format=wedgeline.ImageFormat(image.shape, "uint16"))
    sender = run.open_sender()
    sender.send_image(0, image)
    monkeypatch.setattr("wedgeline.sender.images._Workspace._join_pieces", lambda *_: sender.close() or b"message")
    with pytest.raises(wedgeline.InvalidRequestError, match="the sender is closed"):
        sender.send_image(1, image)
    assert run.get_status().saved_frame_count == 1


@pytest.mark.timeout(60)
def test_signal_handler_that_interrupts_the_holder_of_the_core_lock_is_refused(client):
    run = client.create_run("lock-handler", None)
    with run.open_sender() as sender:
        sender.send_frame(0, b"frame")
        with sender._driver.core_lock, pytest.raises(wedgeline.InvalidRequestError, match="signal handler"):
            sender.close()
    assert run.read_frame(0) == b"frame"
