"""No status, sample or exclusion may block a coordinator. These tests count work, and measure no time."""

import sys
import tracemalloc
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from tests.unit.registry import harness as harness_module
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sealing import MAX_DESCRIBED_SERIES_COUNT
from wedgeline.registry.status import observer
from wedgeline.registry.status.observer import Observer

FRAME_COUNT = 200_000_000


@pytest.fixture(autouse=True)
def skip_invariants(monkeypatch):
    """Their cost is quadratic in the sessions, and linear in the wedges."""
    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)


def count_calls(function, limit):
    """Return the number of Python and C calls in `function`. It is interrupted at `limit`."""
    call_count = 0

    def record_event(_frame, event, _argument):
        nonlocal call_count
        call_count += event in ("call", "c_call")
        if call_count > limit:
            pytest.fail(f"more than {limit} calls")

    sys.setprofile(record_event)
    try:
        function()
    finally:
        sys.setprofile(None)
    return call_count


def encode_range(start, stop):
    return bitmaps.serialize_bitmap(bitmaps.create_range(start, stop))


def test_status_does_not_visit_every_run_for_each_run_that_it_describes(harness, admin):
    def add_runs(indexes):
        for index in indexes:
            admin.create_run(f"run-{index}")
        harness.advance_time(8)

    add_runs(range(100))
    base_count = count_calls(admin.get_cluster_status, 10**6)
    add_runs(range(100, 1100))
    count_calls(admin.get_cluster_status, base_count + 100 * 1000)
    assert admin.get_cluster_status().run_count == 1100


def test_idle_runs_take_turns_in_a_sample_and_a_busy_run_is_in_each(harness, admin, run, monkeypatch):
    monkeypatch.setattr(observer, "MAX_SAMPLED_RUN_COUNT", 10)
    idle_runs = [admin.create_run(f"idle-{index}") for index in range(40)]
    admin.open_session(run)
    samples = []
    sample_run = Observer._sample_run
    monkeypatch.setattr(
        Observer, "_sample_run", lambda self, run: (samples.append((harness.now, run.run_id)), sample_run(self, run))
    )
    harness.advance_time(6)
    counts_by_time, counts_by_run = (Counter(column) for column in zip(*samples, strict=True))
    assert set(counts_by_time.values()) == {11}
    assert counts_by_run[run.run_id] == len(counts_by_time)
    assert counts_by_run.keys() == {other.run_id for other in [run, *idle_runs]}


@pytest.mark.parametrize("wedge_size", [1, 2])
@pytest.mark.parametrize("first_number", [5, FRAME_COUNT - 200])
def test_distant_exclusions_allocate_nothing_for_each_wedge(harness, admin, wedge_size, first_number):
    run = admin.create_run(wedge_size=wedge_size)
    tracemalloc.start()
    try:
        for number in (first_number, FRAME_COUNT // 20, FRAME_COUNT // 10):
            admin.call(control.ExcludeFrames(run.run_id, encode_range(number, number + 1), "ice"))
        harness.advance_time(1.1)
        status = admin.get_status(run)
        peak_size = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert status.excluded_frame_count == 3
    assert peak_size < 8 << 20


@pytest.mark.parametrize("wedge_size", [1, 100])
def test_long_gap_is_excluded_in_linear_work(harness, admin, wedge_size):
    run = admin.call(admin.format_staged_run(wedge_size=wedge_size, on_gap="exclude"))
    session_id = admin.open_session(run)
    failures = [control.FailedFrames(encode_range(0, FRAME_COUNT), "skipped")]

    def report_and_finish():
        admin.report_frames(session_id, failures=failures, is_final=True)
        admin.finish_run(run)

    count_calls(report_and_finish, 150_000)
    count_calls(harness.restart_coordinator, 1_000_000)
    for info in admin.call(control.ListRuns()).runs:
        status = admin.get_status(info)
        assert (status.excluded_frame_count, status.watermark) == (FRAME_COUNT, FRAME_COUNT // wedge_size)


def test_lost_partitions_are_sealed_and_described_in_linear_work(harness, admin, run):
    count, sender = 512, harness.create_client()
    for index in range(count):
        session_id = sender.open_session(run, Partition(index, count))
        harness.store_frames(run, session_id, [index, index + 1000 * count, index + 1001 * count])
        sender.report_frames(session_id, [index, index + 1000 * count])
    sender.disconnect()
    sessions = harness.active_node.core.machine.sessions
    while sessions.active:
        count_calls(lambda: harness.advance_time(harness_module.STEP), 1000 * count)
        assert len(harness.receivers[0].directive.describe) <= MAX_DESCRIBED_SERIES_COUNT < count
    count_calls(admin.get_cluster_status, 100 * count)
    status = admin.get_status(run)
    assert (status.lost_sender_count, status.saved_frame_count) == (count, 3 * count)


RANGES = st.lists(st.tuples(st.integers(0, 3000), st.integers(1, 400)), max_size=10)
PARTITIONS = st.builds(
    lambda index, count, size: Partition(index % count, count, size),
    st.integers(0, 7),
    st.integers(1, 8),
    st.integers(1, 50),
)


def expand_ranges(ranges):
    return BitMap(number for start, length in ranges for number in range(start, start + length))


@settings(derandomize=True, deadline=None)
@given(RANGES, st.integers(1, 30))
def test_blocks_match_their_definition(ranges, size):
    numbers = expand_ranges(ranges)
    counts = Counter(number // size for number in numbers)
    assert set(bitmaps.find_full_blocks(numbers, size)) == {index for index, count in counts.items() if count == size}
    assert set(bitmaps.find_overlapping_blocks(numbers, size)) == set(counts)


@settings(derandomize=True, deadline=None)
@given(RANGES, st.lists(PARTITIONS, max_size=5))
def test_partitions_match_their_definition(ranges, partitions):
    numbers = expand_ranges(ranges)
    expected = {number for number in numbers if any(number in partition for partition in partitions)}
    assert set(bitmaps.select_partitions(numbers, partitions)) == expected
    for partition in partitions:
        indexes = bitmaps.find_occupied_indexes(numbers, partition.count, partition.block_size)
        assert set(indexes) == {number // partition.block_size % partition.count for number in numbers}


def test_first_sync_after_a_restart_of_every_receiver_is_linear_in_the_receivers():
    def count_sync_calls(receiver_count):
        harness = harness_module.Harness([f"domain-{index}" for index in range(receiver_count)])
        for receiver in harness.receivers:
            receiver.stop()
        harness.restart_coordinator()
        return count_calls(lambda: (harness.receivers[0].start(), harness.receivers[0].sync()), 10**7)

    assert count_sync_calls(160) < 5 * count_sync_calls(40)
