import contextlib
import socket
from types import SimpleNamespace

import pytest

from tests.support import wait_until
from wedgeline.receiver import reply_window


@pytest.mark.parametrize(
    ("window_bytes", "drain_seconds", "expected_seconds"),
    [(None, 1, 0), (1000, 1, 0), (500, 0.04, 0.02), (500, 1000, reply_window.MAX_REPLY_SECONDS)],
)
def test_reply_waits_until_earlier_ones_fit_the_window(monkeypatch, window_bytes, drain_seconds, expected_seconds):
    sleeps = []
    monkeypatch.setattr(reply_window, "time", SimpleNamespace(monotonic=lambda: sum(sleeps), sleep=sleeps.append))
    monkeypatch.setattr(reply_window, "count_bytes_in_transit", lambda _: 1000 * (1 - sum(sleeps) / drain_seconds))
    window = reply_window.ReplyWindow()
    for _ in range(2):
        window.admit_reply(None, 1000, window_bytes)
    assert sum(sleeps) == pytest.approx(expected_seconds, rel=0.11)


def test_reader_that_has_stopped_or_is_closed_has_no_bytes_in_transit():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as writer:
        with contextlib.suppress(BlockingIOError):
            while True:
                writer.send(bytes(1 << 20), socket.MSG_DONTWAIT)
        wait_until(lambda: reply_window.count_bytes_in_transit(writer) == 0)
    assert reply_window.count_bytes_in_transit(writer) == 0
