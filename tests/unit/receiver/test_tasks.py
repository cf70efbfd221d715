from pyroaring import BitMap

from wedgeline.protocol.control import Drop, Verify
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.tasks import TaskTracker

SERIES = Series(1, 1)
DROP = Drop(2, ["disk"], RecordSet.create(SERIES, BitMap([1, 2])))


def take_numbers(inventory):
    """Return the added and the removed numbers."""
    changes = inventory.take_changes()[:2]
    return [[number for records in record_sets for number in records.decode_numbers()] for record_sets in changes]


def test_pending_drop_is_hidden_from_every_stream_and_from_verification():
    inventory = InventoryChanges()
    tasks = TaskTracker(inventory)
    assert tasks.accept_task(DROP, seen_epoch=2)
    inventory.record_change(SERIES, BitMap([2, 3]), True)
    assert take_numbers(inventory) == [[3], [1, 2]]
    inventory.restart(lambda: {SERIES: BitMap(range(4))})
    assert take_numbers(inventory) == [[0, 3], []]
    assert not tasks.accept_task(Verify(7, RecordSet.create(SERIES, BitMap([0, 1]))), seen_epoch=3)
    assert tasks.take_report() == ([], [])


def test_record_that_the_store_keeps_returns_to_the_inventory():
    inventory = InventoryChanges()
    tasks = TaskTracker(inventory)
    tasks.accept_task(DROP, seen_epoch=2)
    tasks.finish_drop(DROP, lambda *_: BitMap([2]))
    assert take_numbers(inventory) == [[2], [1]]


def test_drop_of_an_earlier_epoch_is_ignored():
    inventory = InventoryChanges()
    assert not TaskTracker(inventory).accept_task(DROP, seen_epoch=3)
    assert take_numbers(inventory) == [[], []]


def test_deleted_and_dropped_records_leave_no_entry_in_memory():
    inventory, released_series = InventoryChanges(), Series(2, 1)
    for series in (SERIES, released_series):
        inventory.record_change(series, BitMap([1, 5]), True)
    inventory.take_changes()
    inventory.record_deletion(SERIES.collection_id)
    assert take_numbers(inventory) == [[], [1, 5]]
    inventory.record_change(released_series, BitMap([1, 5]), False)  # No deletion follows, because it holds nothing.
    inventory.take_changes()
    assert not any(value for value in vars(inventory).values() if isinstance(value, dict))
