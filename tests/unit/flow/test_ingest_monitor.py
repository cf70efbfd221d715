import itertools

import pytest

from wedgeline.flow.ingest_monitor import INTERVAL, IngestMonitor
from wedgeline.flow.sender_load import DelayTracker
from wedgeline.protocol.data import SenderLoad


class Sender:
    """Has a buffer of one second."""

    def __init__(self):
        self.monitor, self.now = IngestMonitor(), 0.0

    def report_delays(self, delays, occupancy=None):
        """Return for each interval whether reservations are suspended."""
        suspensions = []
        for delay in delays:
            self.now += INTERVAL
            self.monitor.record_load(SenderLoad(delay, 1 - delay, occupancy or delay), True, self.now)
            self.monitor.record_load(SenderLoad(), False, self.now)  # The heartbeat of an idle sender.
            self.monitor.end_interval(self.now)
            suspensions.append(self.monitor.overflow_pressure > 1)
        return suspensions


def test_separate_overflows_each_suspend_the_reservations():
    sender = Sender()
    for _ in range(5):
        assert all(sender.report_delays([1 - index / 100 for index in range(55)]))
        assert not any(sender.report_delays([0.1] * 30))


def test_buffer_that_drains_between_overflows_is_no_overload():
    sender = Sender()
    for _ in range(20):
        assert all(sender.report_delays([0.99] * 5 + [0.85] * 25))


def test_overload_ends_once_the_buffer_has_drained_a_little():
    sender = Sender()
    assert not sender.report_delays([0.99] * 40)[-1]
    assert sender.report_delays([0.85] * 22)[-1]


def test_late_batches_in_a_buffer_with_room_are_no_overload():
    assert all(Sender().report_delays([0.99] * 200, occupancy=0.6))


def test_reads_yield_again_a_minute_after_a_failed_trial():
    sender = Sender()
    assert not sender.report_delays([0.99] * 40)[-1]
    assert all(sender.report_delays([0.99] * 580)[565:])
    assert all(sender.report_delays([0.85] * 300))


def test_steady_delay_becomes_a_baseline_that_does_not_hide_an_overflow():
    sender = Sender()
    assert not any(sender.report_delays([0.75] * 50)[30:])
    assert sender.report_delays([0.85]) == [True]


def test_sender_that_keeps_shedding_wedges_rarely_suspends_the_reservations():
    """The delay falls with each wedge, but the frames of that wedge fill the buffer until others need their space."""
    sawtooth = [0.55 + index / 90 for index in range(40)]
    suspensions = Sender().report_delays(sawtooth * 90, occupancy=0.99)
    assert 0 < sum(suspensions[1200:]) < 0.05 * len(suspensions)


def test_one_late_frame_does_not_change_the_time_to_overflow():
    tracker = DelayTracker()
    for _ in range(200):
        tracker.record_acknowledgment(("a", "b"), 0.25)
    assert round(tracker.compute_load("a", queue_delay=20, occupancy=0.25).time_to_overflow, 3) == 0.75
    tracker.record_acknowledgment(("b",), 1.0)
    assert tracker.compute_load("a", 1.0, 0.5).time_to_overflow > tracker.compute_load("b", 1.0, 0.5).time_to_overflow


def test_buffer_that_stays_nearly_full_ends_the_suspension():
    assert sum(Sender().report_delays([0.87] * 600)) < 150


@pytest.mark.parametrize(
    ("delays", "occupancy"),
    [([0.87], None), ([0.95] * 5 + [0.85] * 5, None), ([0.99], 0.6)],
    ids=["nearly full", "oscillating", "late batches"],
)
def test_repair_stops_yielding_to_a_refusing_sender_if_that_does_not_help(delays, occupancy):
    sender, open_count = Sender(), 0
    for delay in itertools.islice(itertools.cycle(delays), 600):
        sender.report_delays([delay], occupancy)
        open_count += sender.monitor.repair_pressure <= 1 and sender.monitor.repair_overflow_pressure <= 1
    assert open_count > 200


def test_repair_stops_yielding_to_the_rising_delay_of_a_backlog():
    monitor, open_count = IngestMonitor(), 0
    for index in range(1, 600):
        monitor.record_load(SenderLoad(index * INTERVAL), True, index * INTERVAL)
        monitor.end_interval(index * INTERVAL)
        open_count += monitor.repair_pressure <= 1
    assert open_count > 500


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A receiver takes its own delay for that of the sender")
def test_receiver_on_a_slow_link_serves_reads_while_the_buffer_of_the_sender_is_nearly_empty():
    """The sender keeps that link full. Each suspension lets the receiver take more frames than it can serve."""
    assert not any(Sender().report_delays([0.5, 0.9] * 50, occupancy=0.15))
