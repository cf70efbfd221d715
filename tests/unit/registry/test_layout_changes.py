"""Finishes and exclusions with unstarted partitions and changed layouts."""

import random
import time
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from tests.unit.registry import test_gap_exclusion
from tests.unit.registry.test_gap_exclusion import send_frames, send_partition
from tests.unit.registry.test_run_control import exclude_frames
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.model import writers
from wedgeline.registry.schema import SessionRecord

excluding_run = test_gap_exclusion.excluding_run
pytestmark = pytest.mark.timeout(60)


def create_frame_set(partitions):
    records = {index: SessionRecord(1, index, "client", "", partition) for index, partition in enumerate(partitions)}
    return SimpleNamespace(sessions=records)


def describe_count(admin, run):
    status = admin.get_status(run)
    return status.frame_count, "uncertain" if status.is_frame_count_uncertain else "declared"


def test_last_writers_match_a_search_for_each_frame_number():
    generator = random.Random(0)
    for _ in range(300):
        layouts = [(generator.randint(1, 4), generator.randint(1, 3)) for _ in range(3)]
        partitions = [
            Partition(generator.randrange(count), count, size) for count, size in generator.choices(layouts, k=6)
        ]
        frame_set, numbers = create_frame_set(partitions), range(72)  # A multiple of every period.
        expected_ids = [
            max((index for index, each in enumerate(partitions) if number in each), default=None) for number in numbers
        ]
        assert {record.session_id for record in writers.list_last_writers(frame_set)} == set(expected_ids) - {None}
        assert writers.has_unstarted_partition(frame_set) == (None in expected_ids)
        selection = writers.select_by_last_writer(frame_set, BitMap(numbers), lambda record: record.session_id % 2)
        assert list(selection) == [number for number in numbers if expected_ids[number] in (1, 3, 5)]


def test_excluded_frames_of_an_unstarted_partition_are_not_late(harness, admin, run):
    send_partition(harness, run, Partition(0, 2), range(20))
    exclude_frames(admin, run, range(4))
    send_partition(harness, run, Partition(1, 2), range(20))
    assert admin.get_status(run).late_frame_count == 0


def test_finish_excludes_unsent_frames_after_a_repeat_in_another_layout(harness, admin, excluding_run):
    for partition in (Partition(0, 2), Partition(1, 2), Partition(0, 3)):
        send_partition(harness, excluding_run, partition, range(4))
    admin.finish_run(excluding_run, 6)
    assert admin.get_status(excluding_run).excluded_frame_count == 2


@pytest.mark.parametrize(("old_count", "new_count"), [(2, 4), (4, 2)])
def test_count_is_uncertain_without_the_unstarted_partitions_of_a_nested_layout(
    harness, admin, run, old_count, new_count
):
    for index in range(old_count):
        send_partition(harness, run, Partition(index, old_count), range(10))
    for index in range(0, new_count, 2):
        send_partition(harness, run, Partition(index, new_count), range(10, 20))
    admin.finish_run(run)
    assert describe_count(admin, run) == (19, "uncertain")


@pytest.mark.parametrize("number", [4, 9])
def test_finish_takes_effect_after_another_layout_fills_the_last_gap(harness, admin, number):
    run = admin.create_run(expected_frame_count=10)
    for index in (0, 1):
        send_partition(harness, run, Partition(index, 2), set(range(10)) - {number})
    send_partition(harness, run, Partition(number % 4, 4), [number])
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 10


def test_last_writers_of_thousands_of_partitions_are_found_quickly():
    partitions = [Partition(index, 4096) for index in range(4096)] + [
        Partition(index, 4094) for index in range(0, 4094, 2)
    ]
    start_time = time.process_time()
    assert len(writers.list_last_writers(create_frame_set(partitions))) == 2048 + 2047
    assert time.process_time() - start_time < 1


def test_finish_of_a_continued_run_takes_effect_when_the_nested_layout_is_complete(harness, admin, run):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10))
    for index in (0, 2, 1, 3):
        assert describe_count(admin, run)[0] is None or admin.get_status(run).is_frame_count_uncertain
        send_partition(harness, run, Partition(index, 4), range(10, 20)).finish_run(run)
        harness.restart_coordinator()
    assert (*describe_count(admin, run), admin.get_status(run).saved_frame_count) == (20, "declared", 20)


def test_refill_in_a_nested_layout_keeps_the_other_closed_partitions(harness, admin, run):
    for index in range(4):
        send_partition(harness, run, Partition(index, 4), set(range(10)) - {4})
    send_partition(harness, run, Partition(0, 2), [4])
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 10


def test_given_count_of_a_sender_that_repeats_frames_leaves_the_rest_of_its_layout(harness, admin, run):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10))
    for index in range(3):
        send_partition(harness, run, Partition(index, 3), range(11)).finish_run(run, 11)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count, status.excluded_frame_count) == (11, 11, 0)


def test_partition_that_continues_after_every_close_is_refused_and_makes_the_count_uncertain(harness, admin, run):
    """Until frame 11 arrives, the registry has seen exactly what it sees of a run with 11 frames."""
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10))
    send_partition(harness, run, Partition(0, 2), [10]).finish_run(run)
    admin.complete_wedges()
    assert admin.get_status(run).is_complete
    opened = admin.wait_for_reply(admin.format_open(run, Partition(1, 2)))
    assert opened.frame_count == 11
    admin.report_frames(opened.session_id, frame_extent=12, is_final=True)
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert (status.is_complete, *describe_count(admin, run)) == (False, 11, "uncertain")
    assert "are refused" in status.summary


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
@pytest.mark.parametrize(("first_extent", "certainty"), [(22, "declared"), (16, "uncertain")])
def test_count_after_a_split_is_uncertain_only_if_a_partition_stopped_earlier(
    harness, admin, run, indexes, first_extent, certainty
):
    send_partition(harness, run, Partition(0, 2), range(first_extent))
    send_partition(harness, run, Partition(1, 2), range(10))
    for index in indexes:
        send_partition(harness, run, Partition(index, 4), range(10, 22))
    admin.finish_run(run)
    assert describe_count(admin, run) == (22, certainty)


@pytest.mark.parametrize("indexes", [(1, 3), (3, 1)])
def test_empty_partition_of_a_refill_keeps_the_other_closed_partitions(harness, admin, run, indexes):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), set(range(10)) - {5})
    for index in indexes:
        send_partition(harness, run, Partition(index, 4), [5])
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 10


def test_finish_refuses_no_frame_of_an_unstarted_partition_of_a_second_pass(harness, admin, run):
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10))
    send_partition(harness, run, Partition(0, 2), range(10, 20)).finish_run(run)
    assert describe_count(admin, run) == (19, "uncertain")
    send_partition(harness, run, Partition(1, 2), range(10, 20))
    admin.complete_wedges()
    assert (*describe_count(admin, run), admin.get_status(run).is_complete) == (20, "declared", True)


def send_partition_with_last_gap(harness, run, partition, numbers):
    *numbers, gap = filter(partition.__contains__, numbers)
    failures = [control.FailedFrames(BitMap([gap]).serialize(), "detector veto")]
    send_frames(harness.create_client(), run, numbers, partition, frame_extent=numbers[-1] + 1, failures=failures)


def test_finish_after_a_split_counts_a_reported_gap_as_sent(harness, admin, run):
    send_partition_with_last_gap(harness, run, Partition(0, 2), range(22))
    send_partition(harness, run, Partition(1, 2), range(10))
    for index in (1, 3):
        send_partition(harness, run, Partition(index, 4), range(10, 22))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 22


def test_finish_takes_effect_after_a_split_in_the_last_block(harness, admin, run):
    send_partition(harness, run, Partition(0, 2, 10), range(38))
    send_partition(harness, run, Partition(1, 2, 10), range(32))
    for index in (1, 3):
        send_partition(harness, run, Partition(index, 4, 10), range(32, 38))
    admin.finish_run(run)
    assert describe_count(admin, run) == (38, "declared")


def test_finish_takes_effect_after_a_split_although_the_last_frame_is_omitted(harness, admin, run):
    send_partition(harness, run, Partition(0, 2), range(20))
    send_partition(harness, run, Partition(1, 2), range(10))
    for index in (1, 3):
        send_partition(harness, run, Partition(index, 4), range(10, 22))
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 22
