"""What each tick tells the failover policy: the room in the buffer, and the batches that are still in transit."""

import threading

import pytest

import wedgeline
from tests.support import wait_until
from wedgeline.sender.failover import FailoverPolicy
from wedgeline.sender.native.stream_writer import StreamWriter

BUFFER_BYTES = 1 << 20


@pytest.mark.parametrize("has_caller_buffer", [False, True])
def test_tick_reports_the_free_bytes_of_the_buffer_that_refuses_frames(client, monkeypatch, has_caller_buffer):
    free_sizes, may_send = [], threading.Event()
    start_batch = FailoverPolicy.start_batch
    monkeypatch.setattr(FailoverPolicy, "on_tick", lambda _, now, free_size: free_sizes.append(free_size))
    monkeypatch.setattr(FailoverPolicy, "start_batch", lambda *arguments: may_send.is_set() and start_batch(*arguments))
    run = client.create_run(f"failover-buffer-{has_caller_buffer}", processor="failover-buffer")
    with run.open_sender(BUFFER_BYTES, "refuse") as sender:
        if has_caller_buffer:
            sender.attach_buffer(lambda: 0.5, lambda *_: None)
        expected_size = BUFFER_BYTES // 2 if has_caller_buffer else BUFFER_BYTES * 3 // 4
        sender.send_frame(0, bytes(BUFFER_BYTES // 4))
        try:
            wait_until(lambda: expected_size in free_sizes)
        finally:
            may_send.set()


def test_tick_names_the_receiver_whose_batch_has_not_left_the_sender(shared_cluster, monkeypatch):
    """The threads that write to the sockets are held back, as on a host that is short of CPU time."""
    name_lists, may_send, send_on = [], threading.Event(), StreamWriter.send_on
    monkeypatch.setattr(StreamWriter, "send_on", lambda *arguments: may_send.wait() and send_on(*arguments))
    monkeypatch.setattr(FailoverPolicy, "on_transfers", lambda _, names, now: name_lists.append(list(names)))
    monkeypatch.setattr(FailoverPolicy, "on_tick", lambda *_: None)
    with wedgeline.connect(shared_cluster.config_path) as client:
        run = client.create_run("failover-transfer", processor="failover-transfer")
        with run.open_sender() as sender:
            sender.send_frame(0, bytes(1000))
            try:
                wait_until(lambda: name_lists and len(name_lists[-1]) == 1)
            finally:
                may_send.set()
            sender.flush()
            wait_until(lambda: name_lists[-1] == [])
