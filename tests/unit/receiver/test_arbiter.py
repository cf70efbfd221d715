"""The arbiter and its controller on a virtual clock: a sender and greedy background traffic share one bottleneck."""

import contextlib
from collections import deque
from types import SimpleNamespace

import pytest

from wedgeline.protocol import data
from wedgeline.receiver import arbiter
from wedgeline.receiver.congestion import TrafficClass
from wedgeline.receiver.senders import SenderActivity

STEP_SECONDS = 0.005
FEEDBACK_STEP_COUNT = 16
CALM_DELAY = 0.05


class Bottleneck:
    """Background bytes go first, which is the worst case for the sender."""

    def __init__(self, monkeypatch, capacity, buffer_seconds=1.0, refuses_frames=False):
        self.refuses_frames = refuses_frames
        self.now, self.capacity, self.buffer_seconds = 1000.0, capacity, buffer_seconds
        monkeypatch.setattr(arbiter, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.senders = SenderActivity()
        self.arbiter = arbiter.TrafficArbiter(self.senders)
        monkeypatch.setattr(self.arbiter._condition, "wait", self.abandon_operation)
        self.queued_bytes = self.background_bytes = self.peak_delay = 0
        self.delays = deque([CALM_DELAY], maxlen=FEEDBACK_STEP_COUNT)

    def abandon_operation(self, _):
        raise BlockingIOError

    def measure_background_share(self, seconds, load, traffic_classes):
        """Return the share of the capacity that each class got."""
        size, byte_counts = self.capacity / 100, dict.fromkeys(traffic_classes, 0)
        step_bytes = self.capacity * STEP_SECONDS
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            if load:
                sender_load = data.SenderLoad(
                    self.delays[0], min(self.delays[0] / self.buffer_seconds, 1), self.refuses_frames
                )
                self.senders.record_message(data.Heartbeat(1, sender_load), self.now)
                self.arbiter.record_ingest(load * step_bytes)
                self.delays.append(CALM_DELAY + self.queued_bytes / (load * self.capacity))
            for traffic_class in traffic_classes if self.background_bytes < 8 * size else ():
                with contextlib.suppress(BlockingIOError), self.arbiter.admit_operation(traffic_class, size):
                    byte_counts[traffic_class] += size
                    self.background_bytes += size
            served_bytes = min(self.background_bytes, step_bytes)
            self.background_bytes -= served_bytes
            self.queued_bytes = max(self.queued_bytes + (load - 1) * step_bytes + served_bytes, 0)
            self.queued_bytes = min(self.queued_bytes, self.buffer_seconds * load * self.capacity)
            self.peak_delay = max(self.peak_delay, self.delays[-1])
        return [byte_count / seconds / self.capacity for byte_count in byte_counts.values()]


@pytest.mark.parametrize("capacity", [1e6, 80e6, 5e9])
@pytest.mark.parametrize("load", [0.3, 0.7, 0.9])
def test_background_traffic_takes_the_spare_capacity_and_leaves_half_of_the_buffer(monkeypatch, capacity, load):
    bottleneck = Bottleneck(monkeypatch, capacity)
    bottleneck.measure_background_share(3, load, [])
    shares = bottleneck.measure_background_share(20, load, [TrafficClass.DISK_READ, TrafficClass.REPAIR_READ])
    assert sum(shares) > 0.85 * (1 - load)
    assert min(shares) > 0.3 * (1 - load)
    assert bottleneck.peak_delay < 0.5


def test_minimum_shares_yield_before_frames_are_refused(monkeypatch):
    bottleneck = Bottleneck(monkeypatch, 1e9, refuses_frames=True)
    bottleneck.measure_background_share(3, 0.93, [])
    assert min(bottleneck.measure_background_share(30, 0.93, list(TrafficClass))) > 0
    assert bottleneck.peak_delay < 0.7


def test_large_buffer_does_not_become_latency(monkeypatch):
    bottleneck = Bottleneck(monkeypatch, 1e9, buffer_seconds=60)
    bottleneck.measure_background_share(3, 0.7, [])
    assert bottleneck.measure_background_share(60, 0.7, [TrafficClass.DISK_READ])[0] > 0.25
    assert bottleneck.peak_delay < 0.5


def test_reads_are_not_limited_without_ingest(monkeypatch):
    assert Bottleneck(monkeypatch, 1e9).measure_background_share(1, 0, [TrafficClass.DISK_READ])[0] >= 1


def test_overload_leaves_each_class_its_minimum_and_reads_recover_afterwards(monkeypatch):
    bottleneck, classes = Bottleneck(monkeypatch, 1e9), [TrafficClass.DISK_READ, TrafficClass.CACHE_READ]
    bottleneck.measure_background_share(5, 1.1, classes)
    assert bottleneck.measure_background_share(10, 1.1, classes) == pytest.approx([0.022, 0.165], rel=0.1)
    bottleneck.measure_background_share(10, 0.5, classes[:1])
    assert bottleneck.measure_background_share(5, 0.5, classes[:1])[0] > 0.4
