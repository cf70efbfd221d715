"""The disk arbiter on a virtual clock, with one reader that always wants more."""

from types import SimpleNamespace

import pytest

from wedgeline.receiver import arbiter

SIZE = 9_000_000
STEP_SECONDS = 0.01
HIGH_RATE = 0.7 * SIZE / STEP_SECONDS  # During ingest the rate follows the demand from below.


class ReadDelayedError(Exception):
    pass


@pytest.fixture
def measure_read_rate(monkeypatch):
    clock = SimpleNamespace(now=1000.0)
    monkeypatch.setattr(arbiter, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(arbiter, "KEEPALIVE_INTERVAL", -1)  # A delayed read sends its keepalive at once.
    disk = arbiter.DiskArbiter()

    def abandon_read():
        raise ReadDelayedError

    def measure(seconds, write_count=0, write_latency=0.0):
        read_count = 0
        for _ in range(round(seconds / STEP_SECONDS)):
            clock.now += STEP_SECONDS
            for start_time in [disk.start_ingest_write(SIZE) for _ in range(write_count)]:
                disk.end_ingest_write(SIZE, start_time - write_latency)
            try:
                with disk.admit_operation("read", SIZE, abandon_read):
                    read_count += 1
            except ReadDelayedError:
                continue
        return read_count * SIZE / seconds

    return measure


def test_reads_are_not_limited_without_ingest(measure_read_rate):
    assert measure_read_rate(1) == SIZE / STEP_SECONDS


def test_reads_yield_to_congested_ingest_and_return_afterwards(measure_read_rate):
    for _ in range(2):
        measure_read_rate(4, write_count=3, write_latency=0.005)
        assert measure_read_rate(1, write_count=3, write_latency=0.005) > HIGH_RATE
        measure_read_rate(2, write_count=3, write_latency=0.2)
        assert 0 < measure_read_rate(4, write_count=3, write_latency=0.2) <= 2 * arbiter.MINIMUM_RATE


def test_slow_disk_without_a_queue_leaves_reads_a_high_rate(measure_read_rate):
    measure_read_rate(4, write_count=1, write_latency=0.2)
    assert measure_read_rate(1, write_count=1, write_latency=0.2) > HIGH_RATE
