"""Waits whose timeout expires while a signal handler runs."""

import signal
import threading
import time
from unittest import mock

import pytest

from wedgeline.sender import api
from wedgeline.worker import supervisor

WAIT_TIMEOUT = 0.5


@pytest.fixture
def signal_timer():
    timer = threading.Timer(WAIT_TIMEOUT / 2, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1))
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: time.sleep(WAIT_TIMEOUT))
    yield timer
    timer.join()
    signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.timeout(30)
def test_idle_worker_stops_after_a_slow_signal_handler(monkeypatch, signal_timer):
    monkeypatch.setattr(supervisor, "CHECK_INTERVAL", WAIT_TIMEOUT)
    refusal = mock.Mock(reason="", unfinished_wedge_count=0, open_run_count=0)
    context = mock.Mock(**{"client.registry.reset_event": threading.Event()})
    worker = supervisor.Supervisor(context, [mock.Mock(refusal=refusal, count_leases=lambda: 0)])
    signal_timer.start()
    assert worker._wait_for_stop_request() is None


@pytest.mark.timeout(30)
def test_shed_frames_of_a_closed_sender_returns_after_a_slow_signal_handler(monkeypatch, signal_timer):
    monkeypatch.setattr(api, "SHED_TIMEOUT", WAIT_TIMEOUT)
    signal_timer.start()
    assert api.Sender.shed_frames(mock.Mock(), 1) is False
