"""Senders that crash, pause, resume or outlive the registry."""

import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import wedgeline
from tests.support import find_paths, get_leader_name, is_running, pause_process, wait_until
from tests.support.placement import is_placed_on, pin_placement
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.sender.native.frame_list import FrameList

# Sends the frame numbers that it reads from stdin, and prints each outcome.
SENDER_PROGRAM = """
import sys, wedgeline
with wedgeline.connect(sys.argv[1]) as client, client.get_run("run").open_sender(timeout=120) as sender:
    print("open", flush=True)
    for line in sys.stdin:
        print(type(sender.send_frame(int(line), b"frame %d" % int(line)).exception()).__name__, flush=True)
"""


@contextlib.contextmanager
def start_sender(cluster):
    command = [sys.executable, "-c", SENDER_PROGRAM, cluster.config_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "open\n"
            yield process
        finally:
            process.kill()


def send_frame(process, number):
    print(number, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def signal_coordinators(cluster, signal_number):
    for index in range(3):
        cluster.signal_node(f"coordinator-{index}", signal_number)


def create_run_with_two_frames(client):
    run = client.create_run("run", processor="run")
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame 0", b"frame 1"])
    return run


@pytest.mark.parametrize("is_receiver_down", [False, True])
def test_acknowledged_frames_of_a_crashed_sender_are_adopted(cluster, is_receiver_down):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run", wedge_size=5)
        with start_sender(cluster) as process:
            signal_coordinators(cluster, signal.SIGKILL)  # No report can reach the registry.
            assert [send_frame(process, number) for number in range(7)] == ["NoneType"] * 7
        if is_receiver_down:
            cluster.signal_node("receiver-0", signal.SIGKILL)
        for index in range(3):
            cluster.start_node(f"coordinator-{index}")
        lease = client.claim_wedge("run", timeout=120)
        assert [frame.payload for frame in lease.iter_frames()] == [b"frame %d" % number for number in range(5)]
        with pytest.raises(wedgeline.UnsavedFramesError), run.open_sender(timeout=120) as sender:
            futures = sender.send_frames(5, [b"frame 5", b"other bytes", b"frame 7"])
        assert [type(future.exception()) for future in futures] == [
            type(None),
            wedgeline.FrameConflictError,
            type(None),
        ]
        assert run.get_status().saved_frame_count == 8


def test_paused_sender_wakes_and_continues_in_a_new_session(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with start_sender(cluster) as process:
            assert send_frame(process, 0) == "NoneType"
            pause_process(process.pid)
            wait_until(lambda: run.get_status().sender_count == 0)
            with run.open_sender() as substitute:
                substitute.send_frames(1, [b"frame 1", b"other bytes"])
            os.kill(process.pid, signal.SIGCONT)
            assert [send_frame(process, number) for number in (2, 1, 3)] == [
                "FrameConflictError",
                "NoneType",
                "NoneType",
            ]
            wait_until(lambda: run.get_status().saved_frame_count == 4)
        assert [frame.payload for frame in run.iter_frames(range(9))] == [
            b"frame 0",
            b"frame 1",
            b"other bytes",
            b"frame 3",
        ]


def test_paused_sender_cannot_write_while_another_holds_its_partition(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with start_sender(cluster) as process:
            pause_process(process.pid)
            wait_until(lambda: run.get_status().sender_count == 0)
            with run.open_sender():
                os.kill(process.pid, signal.SIGCONT)
                assert send_frame(process, 0) == "PartitionHeldError"
        assert run.read_frame(0) is None


def test_frame_count_covers_the_frames_that_fail_after_an_abort(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with start_sender(cluster) as process:
            pause_process(process.pid)
            wait_until(lambda: run.get_status().sender_count == 0)
            with run.open_sender():
                os.kill(process.pid, signal.SIGCONT)
                assert [send_frame(process, number) for number in range(5)] == ["PartitionHeldError"] * 5
            process.stdin.close()
            process.wait(60)
        run.finish()
        assert ((status := run.get_status()).frame_count, status.missing_frame_count) == (5, 5)


def test_ingest_continues_while_the_registry_is_down(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with run.open_sender(timeout=120) as sender:
            signal_coordinators(cluster, signal.SIGSTOP)
            for future in sender.send_frames(0, [b"frame %d" % number for number in range(300)]):
                future.result(60)
            signal_coordinators(cluster, signal.SIGCONT)
        assert run.get_status().backlog_wedge_count == 3


def test_changed_zero_copy_payload_is_never_stored_under_the_wrong_checksum(client):
    run = client.create_run("zero-copy", processor="zero-copy")
    buffer = bytearray(2_000_000)
    with contextlib.suppress(wedgeline.UnsavedFramesError), run.open_sender() as sender:
        futures = []
        for number in range(20):
            futures.append(sender.send_frame(number, buffer, copy=False))
            while not futures[-1].done():
                buffer[-1] = (buffer[-1] + 1) % 256
    for number, future in enumerate(futures):
        payload = run.read_frame(number)  # Raises if the stored bytes do not have the pinned checksum.
        if future.exception() is None or payload is not None:  # One intact copy of a failed frame is adopted.
            assert payload[:-1] == buffer[:-1]
        assert isinstance(future.exception(), wedgeline.InvalidRequestError | None)


def test_zero_copy_payload_that_changes_after_its_checksum_is_refused_and_not_saved(client, monkeypatch):
    run = client.create_run("changed-zero-copy", None)
    buffer = bytearray(2_000_000)

    def compute_checksums_and_change_payload(*arguments):
        (frames := FrameList(*arguments)).get_table()
        buffer[-1] = 1
        return frames

    monkeypatch.setattr("wedgeline.sender.streams.FrameList", compute_checksums_and_change_payload)
    with pytest.raises(wedgeline.UnsavedFramesError), run.open_sender() as sender:
        assert isinstance(sender.send_frame(0, buffer, copy=False).exception(120), wedgeline.InvalidRequestError)
    assert run.read_frame(0) is None


def test_close_during_an_outage_waits_longer_than_a_registry_call(cluster, monkeypatch):
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        run = client.create_run("run", processor="run")
        sender = run.open_sender()
        monkeypatch.setattr(sender, "_call_timeout", 0.2)
        for index in range(2):
            cluster.signal_node(f"receiver-{index}", signal.SIGKILL)
        future = sender.send_frame(0, b"frame")
        closing = executor.submit(sender.close)
        with pytest.raises(TimeoutError):
            future.result(2)
        assert "1 can take frames" in wait_until(lambda: sender.get_status().problem)
        monkeypatch.undo()
        cluster.start_node("receiver-0")
        closing.result(60)
        assert run.read_frame(0) == b"frame"


def test_repeat_restores_a_frame_that_was_lost_while_the_sender_was_open(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
            sender.flush()
            receivers = [node for node in cluster.get_nodes() if node.role == "receiver"]
            for node in receivers:
                cluster.signal_node(node.name, signal.SIGKILL)
            wait_until(lambda: not any(is_running(node.pid) for node in receivers))
            for node in receivers:
                for path in Path(node.data_directory).rglob("*.segment"):
                    path.unlink()
                cluster.start_node(node.name)
            sender.send_frame(0, b"frame").result(60)
        assert run.read_frame(0) == b"frame"


def test_lost_frames_that_are_sent_again_just_after_a_takeover_are_stored(create_cluster):
    """The new coordinator does not know yet that the frames are lost, so it must not vouch for their copies."""
    cluster, payloads = create_cluster(receiver_count=4), [b"frame %d" % number for number in range(100)]
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with pin_placement(), run.open_sender() as sender:
            sender.send_frames(0, payloads)
        for node in cluster.get_nodes():
            if is_placed_on(client, run, run.info.frame_set_id, 0, node.name):
                cluster.signal_node(node.name, signal.SIGKILL)
        wait_until(lambda: 0 in get_gap_frames(run.get_status().lost_frames))
        cluster.signal_node(get_leader_name(cluster, "coordinator"), signal.SIGKILL)
        with run.open_sender() as sender:
            sender.send_frames(0, payloads)
        assert [frame.payload for frame in run.iter_frames(range(100))] == payloads


@pytest.mark.usefixtures("default_registry_timeout")
def test_frames_that_timed_out_but_reached_the_receivers_are_adopted_after_close(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        sender = run.open_sender(timeout=5)
        wait_until(lambda: sender.send_frame(0, b"frame 0").exception() is None)
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for index in range(3):
                cluster.signal_node(f"receiver-{index}", signal_number)
            if signal_number == signal.SIGSTOP:
                assert isinstance(sender.send_frame(1, b"frame 1").exception(60), wedgeline.UnavailableError)
        wait_until(
            lambda: sum(b"frame 1" in path.read_bytes() for path in find_paths(cluster.directory, "**/*.segment")) >= 2
        )
        with pytest.raises(wedgeline.UnsavedFramesError):
            sender.close()
        run.finish()
        assert wait_until(lambda: run.read_frame(1)) == b"frame 1"


def test_claim_waits_out_a_registry_outage_until_its_own_timeout(cluster, monkeypatch):
    monkeypatch.setattr("wedgeline.client.client.CLAIM_GRACE_SECONDS", 0.2)
    monkeypatch.setattr("wedgeline.client.client.MAX_WAIT_SECONDS", 0.2)
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        with client.create_run("run", processor="run", wedge_size=1).open_sender() as sender:
            sender.send_frame(0, b"frame")
        signal_coordinators(cluster, signal.SIGSTOP)
        claim = executor.submit(client.claim_wedge, "run", timeout=120)
        with pytest.raises(wedgeline.UnavailableError, match=r"within 0\.2 s"):
            client.claim_wedge("other", timeout=0)
        assert not wait([claim], 1).done
        signal_coordinators(cluster, signal.SIGCONT)
        assert claim.result().wedge_index == 0


def test_open_sender_can_be_repeated_after_a_timeout(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        signal_coordinators(cluster, signal.SIGSTOP)
        with pytest.raises(wedgeline.UnavailableError):
            run.open_sender(timeout=0.2)
        signal_coordinators(cluster, signal.SIGCONT)
        with run.open_sender(timeout=120) as sender:
            sender.send_frame(0, b"frame")
        assert run.read_frame(0) == b"frame"


def test_open_sender_that_timed_out_holds_no_partition(cluster, monkeypatch):
    def lose_reply(request, *arguments):
        reply = call(request, *arguments)
        if isinstance(request, control.OpenSession):
            raise wedgeline.UnavailableError("the registry did not answer")
        return reply

    with wedgeline.connect(cluster.config_path) as client, wedgeline.connect(cluster.config_path) as other_client:
        run, call = client.create_run("run", processor="run"), client.registry.call
        monkeypatch.setattr(client.registry, "call", lose_reply)
        with pytest.raises(wedgeline.UnavailableError):
            run.open_sender()
        run.get_status()  # The registry receives the calls of a client in order.
        with other_client.get_run("run").open_sender(timeout=120) as sender:
            sender.send_frame(0, b"frame")
        assert run.read_frame(0) == b"frame"


def test_duplicates_do_not_stop_ingest_while_the_registry_is_down(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_run_with_two_frames(client)
        sender = run.open_sender(buffer_bytes=7, on_overflow="refuse", timeout=60)  # Space for one frame.
        signal_coordinators(cluster, signal.SIGSTOP)
        duplicate, conflict, new = sender.send_frames(0, [b"frame 0", b"other bytes", b"frame 2"])
        assert wait([duplicate, conflict, new], 50, FIRST_COMPLETED).done == {new}
        signal_coordinators(cluster, signal.SIGCONT)
        assert (new.exception(), duplicate.exception()) == (None, None)
        assert isinstance(conflict.exception(), wedgeline.FrameConflictError)
        with pytest.raises(wedgeline.UnsavedFramesError) as raised:
            sender.close()
        assert raised.value.ranges == [range(1, 2)]
        assert run.read_frame(1) == b"frame 1"


@pytest.mark.usefixtures("default_registry_timeout")
def test_duplicate_that_could_not_be_compared_fails_the_close_unless_it_is_sent_again(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_run_with_two_frames(client)
        sender = run.open_sender(timeout=5)
        signal_coordinators(cluster, signal.SIGSTOP)
        for future in sender.send_frames(0, [b"frame 0", b"other bytes"]):
            with pytest.raises(wedgeline.UnavailableError, match="checksums"):
                future.result(60)
        signal_coordinators(cluster, signal.SIGCONT)
        wait_until(lambda: sender.send_frame(0, b"frame 0").exception() is None)
        with pytest.raises(wedgeline.UnsavedFramesError) as raised:
            sender.close()
        assert raised.value.ranges == [range(1, 2)]


def test_frames_of_a_sealed_session_outlast_a_registry_outage(cluster, monkeypatch, caplog):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        sender = run.open_sender()
        monkeypatch.setattr(sender, "_call_timeout", 0.2)
        run.finish(frame_count=2)  # Seals the session.
        signal_coordinators(cluster, signal.SIGSTOP)
        futures = sender.send_frames(0, [b"awaited", b"buffered"])
        assert not wait(futures, 2).done
        wait_until(lambda: "are waiting: the sender session was sealed" in caplog.text)
        monkeypatch.undo()
        signal_coordinators(cluster, signal.SIGCONT)
        assert [future.exception(60) for future in futures] == [None, None]
        sender.close()
        assert run.get_status().gaps == []
