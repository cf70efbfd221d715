"""Finishes and exclusions with unstarted partitions and changed layouts."""

import itertools

import pytest
from pyroaring import BitMap

from tests.unit.registry import test_gap_exclusion
from tests.unit.registry.test_gap_exclusion import send_frames, send_partition
from tests.unit.registry.test_run_control import exclude_frames
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.frame_sets import partitions
from wedgeline.registry.frame_sets.partitions import _list_overlapping_indexes
from wedgeline.registry.schema import SessionRecord

excluding_run = test_gap_exclusion.excluding_run
pytestmark = pytest.mark.timeout(60)
NESTED_LAYOUT_BUG = "journal/bug-finish-omits-partition-of-nested-layout.md"


def test_overlapping_indexes_match_pairwise_comparison():
    for count, size, other_count, other_size in itertools.product(range(1, 7), repeat=4):
        for partition in (Partition(index, count, size) for index in range(count)):
            others = (Partition(index, other_count, other_size) for index in range(other_count))
            expected = {other.index for other in others if other.overlaps(partition)}
            assert set(_list_overlapping_indexes(partition, other_count, other_size)) == expected


def test_excluded_frames_of_an_unstarted_partition_are_not_late(harness, admin, run):
    send_partition(harness, run, Partition(0, 2), range(20))
    exclude_frames(admin, run, range(4))
    send_partition(harness, run, Partition(1, 2), range(20))
    assert admin.get_status(run).late_frame_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-layout-change-discards-closed-partitions.md")
def test_finish_excludes_unsent_frames_after_a_repeat_in_another_layout(harness, admin, excluding_run):
    for partition in (Partition(0, 2), Partition(1, 2), Partition(0, 3)):
        send_partition(harness, excluding_run, partition, range(4))
    admin.finish_run(excluding_run, 6)
    assert admin.get_status(excluding_run).excluded_frame_count == 2


@pytest.mark.parametrize(("old_count", "new_count"), [(2, 4), (4, 2)])
def test_finish_awaits_unstarted_partitions_of_a_nested_layout(harness, admin, run, old_count, new_count):
    for index in range(old_count):
        send_partition(harness, run, Partition(index, old_count), range(10))
    for index in range(0, new_count, 2):
        send_partition(harness, run, Partition(index, new_count), range(10, 20))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count is None


@pytest.mark.parametrize("number", [4, 9])
def test_finish_takes_effect_after_another_layout_fills_the_last_gap(harness, admin, number):
    run = admin.create_run(expected_frame_count=10)
    for index in (0, 1):
        send_partition(harness, run, Partition(index, 2), set(range(10)) - {number})
    send_partition(harness, run, Partition(number % 4, 4), [number])
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 10


def test_layouts_with_a_small_common_divisor_need_a_linear_lookup_count(monkeypatch):
    lookup_counts = []

    def count_lookups(*arguments):
        indexes = list(_list_overlapping_indexes(*arguments))
        lookup_counts.append(len(indexes))
        return indexes

    monkeypatch.setattr(partitions, "_list_overlapping_indexes", count_lookups)
    history = [Partition(index, 512) for index in range(512)] + [Partition(index, 510) for index in range(0, 510, 2)]
    partitions._select_latest_sessions(
        SessionRecord(1, index, "client", "", each) for index, each in enumerate(history)
    )
    assert sum(lookup_counts) <= 10 * len(history)


@pytest.mark.parametrize("numbers", [[], range(10, 20)])
def test_finish_of_a_continued_run_takes_effect_when_the_nested_layout_is_complete(harness, admin, run, numbers):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10))
    for index in (0, 2, 1, 3):
        assert not admin.get_status(run).is_finished
        send_partition(harness, run, Partition(index, 4), range(10, 20) if index % 2 else numbers).finish_run(run)
        harness.restart_coordinator()
    harness.wait_until(lambda: admin.get_status(run).is_finished)
    assert admin.get_status(run).frame_count == 20


def test_refill_in_a_nested_layout_keeps_the_other_closed_partitions(harness, admin, run):
    for index in range(4):
        send_partition(harness, run, Partition(index, 4), set(range(10)) - {4})
    send_partition(harness, run, Partition(0, 2), [4])
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 10


@pytest.mark.parametrize("frame_count", [None, 11])
def test_finish_of_a_sender_that_repeats_frames_leaves_the_rest_of_its_layout(
    harness, admin, excluding_run, frame_count
):
    for index in range(2):
        send_partition(harness, excluding_run, Partition(index, 2), range(10))
    for index in range(3):
        send_partition(harness, excluding_run, Partition(index, 3), range(11)).finish_run(excluding_run, frame_count)
    status = admin.get_status(excluding_run)
    assert (status.frame_count, status.saved_frame_count, status.excluded_frame_count) == (11, 11, 0)


@pytest.mark.parametrize("new_count", [3, 4])
def test_given_frame_count_excludes_no_frame_of_an_unstarted_partition_of_a_continued_run(
    harness, admin, excluding_run, new_count
):
    for index in range(2):
        send_partition(harness, excluding_run, Partition(index, 2), range(10))
    send_partition(harness, excluding_run, Partition(0, new_count), range(10, 20))
    admin.finish_run(excluding_run, 20)
    assert admin.get_status(excluding_run).excluded_frame_count == 0


@pytest.mark.parametrize("indexes", [(1, 3), (3, 1)])
@pytest.mark.parametrize(("first_extent", "expected_count"), [(22, 22), (16, None)])
def test_finish_after_a_split_awaits_only_a_partition_that_stopped_earlier(
    harness, admin, run, indexes, first_extent, expected_count
):
    send_partition(harness, run, Partition(0, 2), range(first_extent))
    send_partition(harness, run, Partition(1, 2), range(10))
    for index in indexes:
        send_partition(harness, run, Partition(index, 4), range(10, 22))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == expected_count


@pytest.mark.parametrize("indexes", [(1, 3), (3, 1)])
def test_empty_partition_of_a_refill_keeps_the_other_closed_partitions(harness, admin, run, indexes):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), set(range(10)) - {5})
    for index in indexes:
        send_partition(harness, run, Partition(index, 4), [5])
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 10


def test_given_frame_count_excludes_no_frame_of_an_unstarted_partition_of_a_refill(harness, admin, excluding_run):
    for index in range(2):
        send_partition(harness, excluding_run, Partition(index, 2), [*range(10), *range(20, 30)])
    send_partition(harness, excluding_run, Partition(0, 3), range(10, 20))
    admin.finish_run(excluding_run, 30)
    assert admin.get_status(excluding_run).excluded_frame_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-finish-omits-partition-of-nested-layout.md")
def test_finish_awaits_unstarted_partitions_of_a_second_pass_in_the_same_layout(harness, admin, run):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10))
    send_partition(harness, run, Partition(0, 2), range(10, 20)).finish_run(run)
    assert admin.get_status(run).frame_count in (None, 20)


def send_partition_with_last_gap(harness, run, partition, numbers):
    *numbers, gap = filter(partition.__contains__, numbers)
    failures = [control.FailedFrames(BitMap([gap]).serialize(), "detector veto")]
    send_frames(harness.create_client(), run, numbers, partition, frame_extent=numbers[-1] + 1, failures=failures)


@pytest.mark.parametrize("is_reported", [True, False])
def test_finish_awaits_a_continuation_after_a_missing_last_frame(harness, admin, run, is_reported):
    if is_reported:
        send_partition_with_last_gap(harness, run, Partition(0, 2, 10), range(20))
    else:
        send_partition(harness, run, Partition(0, 2, 10), range(9))
    send_partition(harness, run, Partition(1, 2, 10), range(20))
    for index in (0, 2, 1, 3):
        send_partition(harness, run, Partition(index, 4, 10), range(20, 40))
        admin.finish_run(run)
        assert admin.get_status(run).frame_count == (40 if index == 3 else None)


def test_finish_after_a_split_counts_a_reported_gap_as_sent(harness, admin, run):
    send_partition_with_last_gap(harness, run, Partition(0, 2), range(22))
    send_partition(harness, run, Partition(1, 2), range(10))
    for index in (1, 3):
        send_partition(harness, run, Partition(index, 4), range(10, 22))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 22


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=NESTED_LAYOUT_BUG)
def test_finish_takes_effect_after_a_split_in_the_last_block(harness, admin, run):
    send_partition(harness, run, Partition(0, 2, 10), range(38))
    send_partition(harness, run, Partition(1, 2, 10), range(32))
    for index in (1, 3):
        send_partition(harness, run, Partition(index, 4, 10), range(32, 38))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 38


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=NESTED_LAYOUT_BUG)
def test_finish_takes_effect_after_a_split_although_the_last_frame_is_omitted(harness, admin, run):
    send_partition(harness, run, Partition(0, 2), range(20))
    send_partition(harness, run, Partition(1, 2), range(10))
    for index in (1, 3):
        send_partition(harness, run, Partition(index, 4), range(10, 22))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 22
