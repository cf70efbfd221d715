"""The load that a sender with a buffer of one second reports to each receiver while receiver "a" is slow.

journal/decisions/slow-receiver-trials.md shows why the other receivers must yield near an overflow.
"""

import itertools

import pytest

from wedgeline.flow.ingest_monitor import INTERVAL, IngestMonitor
from wedgeline.flow.sender_load import DelayTracker


def iter_yielding_names(slow_delay, seconds):
    """Yield, for each interval, the receivers whose reads yield to the frames."""
    tracker, monitors = DelayTracker(), {name: IngestMonitor() for name in "abcd"}
    for index in range(1, round(seconds / INTERVAL)):
        now = index * INTERVAL
        for receivers in itertools.permutations(monitors, 2):
            tracker.record_acknowledgment(receivers, slow_delay if "a" in receivers else 0.05)
            for name in receivers:
                load = tracker.compute_load(name, queue_delay=slow_delay, occupancy=tracker._mean_delay)
                monitors[name].record_load(load, True, now)
        for monitor in monitors.values():
            monitor.end_interval(now)
        yield [name for name, monitor in monitors.items() if monitor.spare_pressure > 1]


def test_slow_receiver_delays_only_its_own_reads():
    assert list(iter_yielding_names(0.5, seconds=2))[-1] == ["a"]


@pytest.mark.parametrize("slow_delay", [0.8, 0.98])
def test_other_receivers_yield_only_in_short_trials_while_one_nearly_overflows_the_buffer(slow_delay):
    is_yielding = ["b" in names for names in iter_yielding_names(slow_delay, seconds=240)]
    durations = [len(list(group)) * INTERVAL for _, group in itertools.groupby(is_yielding)]
    assert is_yielding[0]
    assert durations[:9] == pytest.approx([3, 15, 3, 30, 3, 60, 3, 120, 3], abs=0.2)
