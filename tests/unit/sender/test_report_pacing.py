"""The senders of a partitioned run report no more often than the registry needs to release each wedge at once."""

import pytest
from pyroaring import BitMap

from tests.unit.sender.test_core import RECEIPT, Harness
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import unpack_rows
from wedgeline.sender import events

PARTITION = Partition(3, 16)


def save_frame(harness, number):
    harness.send_frame(number)
    harness.confirm_batches()


def test_partitioned_sender_reports_once_for_each_wedge_and_without_delay():
    harness, reported_numbers = Harness(wedge_size=100, partition=PARTITION), []
    for number in range(3, 500, 16):
        harness.advance_time(16 / 1100)
        save_frame(harness, number)
        assert bool(harness.requests) == (number // 100 < (number + 16) // 100)
        if harness.requests:
            reported_numbers += [row[0] for row in unpack_rows(harness.answer_call(RECEIPT).table)]
            while harness.requests:
                assert isinstance(harness.answer_call(control.FrameTable(b"", 1)), control.GetFrameTable)
    assert reported_numbers == list(range(3, 500, 16))


@pytest.mark.parametrize(("partition", "interval"), [(Partition(), 0.02), (Partition(3, 4), 0.08), (PARTITION, 0.2)])
def test_incomplete_share_is_reported_after_the_interval(partition, interval):
    harness = Harness(wedge_size=100, partition=partition)
    save_frame(harness, 3)
    harness.advance_time(0.9 * interval)
    assert not harness.requests
    harness.advance_time(0.2 * interval)
    assert len(harness.requests) == 1


def test_failures_of_any_partition_restore_the_short_interval():
    harness = Harness(wedge_size=100, partition=PARTITION)
    harness.handle_event(events.GapsReported(BitMap([3]), "dropped"))
    harness.advance_time(0.03)
    assert harness.answer_call(control.ReportReceipt(RECEIPT.position, False, BitMap([3]).serialize())).failures
    save_frame(harness, 19)
    harness.advance_time(0.03)
    assert len(harness.requests) == 1


@pytest.mark.parametrize("partition", [Partition(), PARTITION, Partition(0, 3, 7), Partition(2, 3, 150)])
def test_partition_counts_its_frames(partition):
    for start in range(0, 500, 37):
        assert partition.count_frames(start, start + 100) == sum(n in partition for n in range(start, start + 100))


@pytest.mark.parametrize(("partition", "is_urgent"), [(Partition(), True), (Partition(0, 2), False)])
def test_backlog_delays_only_the_reports_of_a_partitioned_run(partition, is_urgent):
    harness = Harness(wedge_size=1, partition=partition)
    harness.advance_time(0.5)
    harness.answer_call(control.ReportReceipt(RECEIPT.position, has_backlog=True))
    save_frame(harness, 0)
    assert bool(harness.requests) == is_urgent
