"""Gets the rows of saved frames from the receivers that hold them, when their packed part cannot be read.

The registry still knows the address of each saved frame, and one address never has two contents. The size and checksum
that a receiver has for that address are therefore the ones that were packed.
"""

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.limits import MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import ObjectPointer, RecordSet, Series, format_numbers
from wedgeline.registry import bitmaps
from wedgeline.registry.model.inventory import Locations, Receiver, find_copies
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.replica_policy import Inventory


class RowRecovery:
    def __init__(self, locations: Locations) -> None:
        self._locations = locations
        self._requested: Inventory = {}

    @property
    def has_awaited_receiver(self) -> bool:
        return any(receiver.is_awaited and not receiver.is_retired for receiver in self._locations.receivers.values())

    def request_rows(self, frame_set_id: int, numbers: BitMap) -> bool:
        """Ask for the rows of the `numbers` that a reachable receiver holds, and return whether there are any."""
        locations = self._locations
        receivers = [receiver for receiver in locations.receivers.values() if receiver.is_readable]
        is_requested = False
        for series in locations.list_series(frame_set_id):
            if series.holds_frames and (
                held := find_copies(series, numbers & locations.required[series], receivers)[0]
            ):
                bitmaps.add_numbers(self._requested, series, held)
                is_requested = True
        return is_requested

    def validate_final_loss(self, numbers: BitMap, unread_parts: list[ObjectPointer]) -> None:
        """No reachable receiver holds `numbers`. Their rows are given up only if no other receiver can return."""
        if self._locations.has_outdated_losses():
            raise PartMissError
        if not self._locations.is_loss_final:
            raise UnavailableError(
                f"no reachable receiver holds frames {format_numbers(numbers)} or their packed records; "
                "restart the receivers that are down or lack a disk, or use `wedgeline drain NAME --dead` for one that "
                "is gone, and `wedgeline receiver accept-disks NAME` for a disk that is gone"
            )
        if not self._locations.may_abandon_parts:
            raise PartMissError  # A receiver retries its reads for a few seconds.
        if not all(map(self._locations.is_object_lost, unread_parts)):
            raise UnavailableError(f"cannot read the packed records of frames {format_numbers(numbers)}")

    def list_frames_to_describe(self, receiver: Receiver) -> list[RecordSet]:
        record_sets = []
        remaining_count = MAX_REPORT_ROW_COUNT
        for series, numbers in list(self._requested.items()):
            if series not in self._locations.required:
                del self._requested[series]
            elif held := bitmaps.take_lowest(numbers & receiver.inventory.get(series, BitMap()), remaining_count):
                record_sets.append(RecordSet.create(series, held))
                remaining_count -= len(held)
        return record_sets

    def take_requested_frames(self, series: Series, numbers: BitMap) -> BitMap:
        """Return the described `numbers` that were requested, and are still saved at this address."""
        requested = numbers & self._requested.get(series, BitMap())
        bitmaps.remove_numbers(self._requested, series, requested)
        return requested & self._locations.required.get(series, BitMap())
