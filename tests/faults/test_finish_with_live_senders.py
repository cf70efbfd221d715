"""`finish` and completeness with real senders and receivers."""

import signal
import subprocess
import sys

import pytest

import wedgeline
from tests.support import wait_until
from wedgeline.cli.common import EXIT_GAPS
from wedgeline.cli.run import finish_run

SENDER_SOURCE = """
import os, signal, sys, wedgeline

with wedgeline.connect(sys.argv[1]) as client, client.get_run("run").open_sender() as sender:
    sender.send_frames(0, [b"frame"] * 100)
    sender.flush()
    print("saved", flush=True)
    input()
    sender.send_frames(100, [b"frame"] * 150)
    os.kill(os.getpid(), signal.SIGSTOP)
"""


def restart_coordinators(cluster):
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
    for index in range(3):
        cluster.start_node(f"coordinator-{index}")


def commit_results(client, processor, wedge_count):
    frame_count = 0
    for _ in range(wedge_count):
        lease = client.claim_wedge(processor, timeout=60, lease_duration=60)
        frame_count += sum(1 for _ in lease.iter_frames())
        lease.commit(b"result")
    return frame_count


def test_finish_inside_the_block_of_a_sender_excludes_no_buffered_frame(client):
    run = client.create_run("finish-inside-block", "finish-inside-block", on_gap="exclude")
    with run.open_sender() as sender:
        sender.send_frames(0, [bytes(200_000)] * 500)
        run.finish()
    assert run.get_status().excluded_frame_count == 0
    assert commit_results(client, run.processor, 5) == 500
    assert run.wait_until_complete(60).is_complete


@pytest.mark.parametrize("later_step", ["close", "send", "send and idle"])
def test_close_after_the_finish_excludes_the_frames_that_were_never_sent(client, later_step):
    name = f"close-after-finish-{later_step.replace(' ', '-')}"
    run = client.create_run(name, name, on_gap="exclude")
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 50)
        sender.flush()
        run.finish(100)
        if later_step != "close":
            sender.send_frames(50, [b"frame"] * 10)
            sender.flush()
        if later_step == "send and idle":
            wait_until(lambda: run.get_status().sender_count == 0, 60)
        assert run.get_status().excluded_frame_count == 0
    saved_count = 50 if later_step == "close" else 60
    wait_until(lambda: run.get_status().excluded_frame_count == 100 - saved_count, 30)
    assert commit_results(client, name, 1) == saved_count
    assert run.wait_until_complete(60).is_complete


def test_close_of_a_sender_with_an_attached_buffer_excludes_nothing(client):
    """The gateway closes the sender of a finished run between two triggers, and opens another for the next image."""
    run = client.create_run("close-with-buffer", "close-with-buffer", on_gap="exclude")
    with run.open_sender() as sender:
        sender.attach_buffer(lambda: 0.0, lambda *_: None)
        sender.send_frames(0, [b"frame"] * 50)
        sender.flush()
        run.finish(100)
    with run.open_sender() as sender:
        sender.send_frames(50, [b"frame"] * 50)
    assert commit_results(client, run.processor, 1) == 100


def test_run_is_not_complete_after_a_sender_presumed_dead_returns_with_refused_frames(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        command = [sys.executable, "-c", SENDER_SOURCE, cluster.config_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sender:
            try:
                assert sender.stdout.readline() == "saved\n"
                sender.send_signal(signal.SIGSTOP)
                restart_coordinators(cluster)  # The paused sender cannot connect again.
                run.finish(timeout=120)
                with pytest.raises(wedgeline.IncompleteRunError, match="--frame-count 100"):
                    run.wait_until_complete(60)
                run.finish(100, timeout=120)  # From here on, only the sender's return makes the count uncertain.
                assert run.wait_until_complete(60).frame_count == 100
                print(file=sender.stdin, flush=True)
                wait_until(lambda: sender.send_signal(signal.SIGCONT) or sender.poll() is not None, 60)
                assert sender.returncode == 1
            finally:
                sender.kill()
        with pytest.raises(wedgeline.IncompleteRunError, match="--frame-count 100"):
            run.wait_until_complete(60)


def test_run_of_a_killed_sender_is_complete_only_after_a_confirmation(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        command = [sys.executable, "-c", SENDER_SOURCE, cluster.config_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sender:
            try:
                assert sender.stdout.readline() == "saved\n"
            finally:
                sender.kill()
        run.finish(timeout=120)
        with pytest.raises(wedgeline.IncompleteRunError, match="--frame-count 100"):
            run.wait_until_complete(60)
        run.finish(100)
        assert run.wait_until_complete(60).frame_count == 100


def test_finish_refuses_no_frame_in_the_buffer_of_a_paused_sender(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor")
        command = [sys.executable, "-c", SENDER_SOURCE, cluster.config_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sender:
            try:
                assert sender.stdout.readline() == "saved\n"
                print(file=sender.stdin, flush=True)
                wait_until(lambda: run.get_status().silent_sender_count, 60)
                run.finish()
                assert run.get_status().is_frame_count_uncertain
                sender.send_signal(signal.SIGCONT)
                assert sender.wait(60) == 0
            finally:
                sender.kill()
        assert commit_results(client, "processor", 3) == 250
        assert run.wait_until_complete(60).frame_count == 250


def test_forced_finish_gives_up_a_paused_sender_and_marks_the_count_as_uncertain(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        command = [sys.executable, "-c", SENDER_SOURCE, cluster.config_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sender:
            try:
                assert sender.stdout.readline() == "saved\n"
                sender.send_signal(signal.SIGSTOP)
                wait_until(lambda: run.get_status().silent_sender_count, 60)
                assert finish_run("run", force=True, timeout=60, cluster=cluster.config_path) == EXIT_GAPS
            finally:
                sender.kill()
        with pytest.raises(wedgeline.IncompleteRunError, match="--frame-count 100"):
            run.wait_until_complete(60)
        run.finish(100)
        assert run.wait_until_complete(60).is_complete


def test_wait_until_complete_raises_for_lost_frames(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame"] * 10)
        run.finish()
        for index in range(3):
            cluster.signal_node(f"receiver-{index}", signal.SIGKILL)
        wait_until(lambda: run.get_status().lost_frame_count == 10)
        with pytest.raises(wedgeline.IncompleteRunError, match="no reachable copy of frames 0-9"):
            run.wait_until_complete(0)
        assert not run.wait_until_complete(60, allow_gaps=True).is_complete
