"""A long sync interval delays neither repair nor the report of a loss."""

import pytest
from pyroaring import BitMap

from wedgeline.protocol.control import Copy, ReceiverDirective, Verify
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.sync_timer import SyncTimer

SERIES = Series(1, 1 << 40)
RECORDS = RecordSet.create(SERIES, BitMap([0]))


def create_timer(interval, task):
    timer = SyncTimer()
    timer.apply_directive(ReceiverDirective(None, [], 0, tasks=[task], sync_interval=interval), [])
    return timer


@pytest.mark.parametrize(("interval", "task"), [(3600, Copy(1, "source", RECORDS)), (0.2, Verify(1, RECORDS))])
def test_end_of_a_task_ends_the_interval(interval, task):
    timer = create_timer(interval, task)
    timer.record_task_end()
    assert not timer.wait_for_interval(-3600, lambda: False)


def test_end_of_a_verification_does_not_end_a_long_interval():
    timer = create_timer(0.3, Copy(1, "source", RECORDS))
    timer.apply_directive(ReceiverDirective(None, [], 0, tasks=[Verify(2, RECORDS)], sync_interval=0.3), [])
    timer.record_task_end()
    assert timer.wait_for_interval(0, lambda: False)


def test_loss_ends_the_interval_but_a_drop_does_not():
    changes = InventoryChanges()
    changes.record_change(SERIES, BitMap([0, 1]), True)
    changes.withhold_records(SERIES, BitMap([0]))
    changes.record_change(SERIES, BitMap([0]), False)
    assert not changes.has_unreported_loss
    changes.record_change(SERIES, BitMap([1]), False)
    assert not create_timer(3600, Verify(1, RECORDS)).wait_for_interval(0, lambda: changes.has_unreported_loss)
    changes.take_changes()
    assert not changes.has_unreported_loss
