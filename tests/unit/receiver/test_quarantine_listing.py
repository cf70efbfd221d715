from pyroaring import BitMap

from wedgeline.protocol.records import Series
from wedgeline.receiver.inventory import InventoryChanges


def test_quarantined_copy_is_not_listed_while_its_drop_is_pending():
    inventory, series = InventoryChanges(), Series(1, 2)

    def list_numbers():
        return [list(item.decode_numbers()) for item in inventory.list_quarantined(lambda: {series: BitMap([3, 4])})]

    inventory.withhold_records(series, BitMap([3]))
    assert list_numbers() == [[4]]
    inventory.stop_withholding_records(series, BitMap([3]), lambda *_: BitMap())
    assert list_numbers() == [[3, 4]]
