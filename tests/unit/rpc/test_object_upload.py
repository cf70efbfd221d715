"""Uploads to modelled receivers on a virtual clock. The transfers are the real ones, with modelled TCP counters."""

import math
from types import SimpleNamespace

import pytest

from wedgeline.protocol import data
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.protocol.records import ObjectPointer
from wedgeline.rpc import object_upload
from wedgeline.rpc.futures import InterruptSafeFuture

RECEIVERS = [ReceiverInfo(name, "127.0.0.1", 1, name) for name in "abcdef"]
SIZE = 10_000_000
TIMEOUT = 5.0


class ModelConnection:
    """The receiver takes `get_rate(now)` bytes a second, and then needs `sync_seconds`."""

    def __init__(self, name, get_rate, sync_seconds, reports_progress):
        self.name, self.future = name, InterruptSafeFuture()
        self.sent_size = self.keepalive_count = 0
        self.is_open = True
        self.socket = SimpleNamespace(setsockopt=lambda *_: None)
        self._get_rate, self._sync_seconds, self._reports_progress = get_rate, sync_seconds, reports_progress

    def advance_time(self, now, seconds):
        if self.sent_size < SIZE:
            self.sent_size = min(self.sent_size + round(self._get_rate(now) * seconds), SIZE)
            return
        self._sync_seconds -= seconds
        self.keepalive_count += self._reports_progress
        if self._sync_seconds <= 0:
            self.is_open = False
            self.future.set_result(None)

    def shutdown(self):
        self.is_open = False


class Model:
    """`rates` and `sync_seconds` override the defaults for single receivers. A rate may be a function of the time."""

    def __init__(self, monkeypatch, rate, rates=(), sync_seconds=(), reports_progress=False, round_trip=0.0):
        self.now, self.connections = 0.0, []
        self._rates, self._sync_seconds = dict.fromkeys("abcdef", rate) | dict(rates), dict(sync_seconds)
        self._reports_progress = reports_progress
        monkeypatch.setattr(object_upload, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(object_upload, "wait_for_any", self._wait_for_any)
        monkeypatch.setattr(
            object_upload, "read_tcp_counters", lambda each: (round_trip, each.sent_size, each.keepalive_count)
        )
        request = data.WriteObject(ObjectPointer(1, 1, SIZE, bytes(8)))
        upload = object_upload.ObjectUpload(request, bytes(SIZE), TIMEOUT, self._start_exchange, lambda _: None)
        self.is_stored = upload.run_pass(RECEIVERS)
        self.names = "".join(connection.name for connection in self.connections)
        self.transfer_count = sum(connection.sent_size for connection in self.connections) / SIZE
        assert not any(connection.is_open for connection in self.connections)

    def _start_exchange(self, receiver, _timeout, exchange):
        rate, sync_seconds = self._rates[receiver.name], self._sync_seconds.get(receiver.name, 0)
        get_rate = rate if callable(rate) else lambda _: rate
        self.connections.append(ModelConnection(receiver.name, get_rate, sync_seconds, self._reports_progress))
        exchange.__self__._connection = self.connections[-1]
        return self.connections[-1].future

    def _wait_for_any(self, futures, timeout):
        self.now += timeout
        for connection in self.connections:
            if connection.is_open:
                connection.advance_time(self.now, timeout)
        return {future for future in futures if future.done()}


def test_slow_link_carries_two_copies_although_they_outlast_the_timeout(monkeypatch):
    model = Model(monkeypatch, 1e5)
    assert (model.is_stored, model.names) == (True, "ab") and model.now > TIMEOUT


def test_silence_within_a_few_round_trips_is_no_stall(monkeypatch):
    assert Model(monkeypatch, lambda now: 2e6 * (int(now) % 2), round_trip=0.5).names == "ab"


@pytest.mark.parametrize("fault", [{"rates": {"a": 0}}, {"sync_seconds": {"a": math.inf}}], ids=["process", "disk"])
def test_hung_receiver_is_replaced_once_and_cancelled(monkeypatch, fault):
    model = Model(monkeypatch, 1e9, **fault)
    assert (model.is_stored, model.names) == (True, "abc")
    assert model.now <= 0.25 + SIZE / 100e6 + Model(monkeypatch, 1e9).now + 1e-6


def test_receiver_that_trickles_is_replaced(monkeypatch):
    model = Model(monkeypatch, 1e9, {"a": 1e5})
    assert (model.is_stored, model.names) == (True, "abc") and model.now < 0.5


def test_hedges_are_cancelled_when_the_first_transfers_resume(monkeypatch):
    model = Model(monkeypatch, lambda now: 0 if 3 < now < 5 else 1e6)
    assert model.is_stored and len(model.names) > 2 and model.transfer_count < 2.05


def test_busy_disks_get_no_further_copies(monkeypatch):
    assert Model(monkeypatch, 1e9, sync_seconds=dict.fromkeys("abcdef", 2), reports_progress=True).names == "ab"


def test_one_disk_with_a_long_queue_is_replaced(monkeypatch):
    model = Model(monkeypatch, 1e9, sync_seconds={"a": 4}, reports_progress=True)
    assert (model.is_stored, model.names) == (True, "abc") and model.now < 0.5


def test_upload_without_progress_ends_at_its_timeout(monkeypatch):
    model = Model(monkeypatch, 0, {"a": 1e6})
    assert not model.is_stored and model.now == pytest.approx(TIMEOUT, abs=0.05)
