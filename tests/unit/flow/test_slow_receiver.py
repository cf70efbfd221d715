"""The load that a sender with a buffer of one second reports to each receiver while one of them is slow."""

import itertools

import pytest

from wedgeline.flow.ingest_monitor import INTERVAL, IngestMonitor
from wedgeline.flow.sender_load import DelayTracker

LATE_BATCH_FAILURE = pytest.mark.xfail(
    strict=True, reason="the lowest time_to_overflow of an interval comes from a batch of the slow receiver"
)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("slow_delay", [0.5, pytest.param(0.98, marks=LATE_BATCH_FAILURE)])
def test_slow_receiver_delays_only_its_own_reads(slow_delay):
    tracker, monitors = DelayTracker(), {name: IngestMonitor() for name in "abcd"}
    for index in range(1, 20):
        now = index * INTERVAL
        for receivers in itertools.permutations(monitors, 2):
            tracker.record_acknowledgment(receivers, slow_delay if "a" in receivers else 0.05)
            for name in receivers:
                load = tracker.compute_load(name, queue_delay=slow_delay, occupancy=tracker._mean_delay)
                monitors[name].record_load(load, True, now)
        for monitor in monitors.values():
            monitor.end_interval(now)
    assert [name for name, monitor in monitors.items() if monitor.spare_pressure > 1] == ["a"]
