"""The failover policy withholds a resend only while the buffer has room, so each tick must report that room."""

import threading

import pytest

from tests.support import wait_until
from wedgeline.sender.failover import FailoverPolicy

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
