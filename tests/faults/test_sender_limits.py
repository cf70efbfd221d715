"""The limits on a sender's memory while receivers or the registry do not answer."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import wedgeline
from tests.support import wait_until
from wedgeline.sender import batch, core

BUFFERED_FRAME_LIMIT = 131_072


def signal_nodes(cluster, role, signal_number):
    for index in range(3):
        cluster.signal_node(f"{role}-{index}", signal_number)


def check_only_gap(run, sender, gap):
    with pytest.raises(wedgeline.UnsavedFramesError) as raised:
        sender.close()
    assert raised.value.ranges == [gap]
    assert [range(entry.first_frame, entry.last_frame + 1) for entry in run.get_status().gaps] == [gap]


def test_frames_beyond_the_buffered_frame_limit_are_refused_and_are_the_gaps(cluster, monkeypatch):
    assert batch.MAX_BUFFERED_FRAME_COUNT >= 2_000_000
    monkeypatch.setattr(batch, "MAX_BUFFERED_FRAME_COUNT", BUFFERED_FRAME_LIMIT)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        sender = run.open_sender(on_overflow="refuse", timeout=300)
        signal_nodes(cluster, "receiver", signal.SIGSTOP)
        futures = sender.send_frames(0, (b"%d" % number for number in range(BUFFERED_FRAME_LIMIT + 10)))
        assert sender.get_status().buffered_frame_count == BUFFERED_FRAME_LIMIT
        assert all(isinstance(future.exception(0), wedgeline.FrameRefusedError) for future in futures[-10:])
        signal_nodes(cluster, "receiver", signal.SIGCONT)
        check_only_gap(run, sender, range(BUFFERED_FRAME_LIMIT, BUFFERED_FRAME_LIMIT + 10))
        assert run.get_status().saved_frame_count == BUFFERED_FRAME_LIMIT
        assert run.read_frame(BUFFERED_FRAME_LIMIT - 1) == b"131071"


@pytest.mark.parametrize("on_overflow", ["refuse", "block"])
def test_sender_stops_at_the_unreported_frame_limit_until_the_registry_returns(cluster, monkeypatch, on_overflow):
    assert core.MAX_UNREPORTED_FRAME_COUNT >= 4_000_000
    monkeypatch.setattr(core, "MAX_UNREPORTED_FRAME_COUNT", 100)
    with ThreadPoolExecutor(1) as executor, wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        sender = run.open_sender(on_overflow=on_overflow, timeout=300)
        signal_nodes(cluster, "coordinator", signal.SIGSTOP)
        assert [future.exception(60) for future in sender.send_frames(0, [b"frame"] * 100)] == [None] * 100
        assert "the registry has not confirmed the last 100 frames" in sender.get_status().problem

        sending = executor.submit(sender.send_frame, 100, b"frame")
        if on_overflow == "refuse":
            with pytest.raises(wedgeline.FrameRefusedError, match="the registry has not confirmed"):
                sending.result(60).result(0)
        else:
            assert not wait([sending], 1).done

        signal_nodes(cluster, "coordinator", signal.SIGCONT)
        wait_until(lambda: sender.get_status().problem is None)
        sender.send_frame(101, b"frame").result(60)
        if on_overflow == "refuse":
            check_only_gap(run, sender, range(100, 101))
        else:
            sending.result(60).result(60)
            sender.close()
            assert run.get_status().saved_frame_count == 102
