"""Takes a receiver out of service.

    ACTIVE ──drain──▶ DRAINING ──it holds no needed copy──▶ RETIRED
       ▲────cancel───────┘             `is_dead` retires a receiver in either state at once

The copies on a draining receiver do not count towards a target, so repair replaces the required ones. A writer may be
counting on an unclaimed record, so those are copied too, except for frames that are safe at another address.

Retiring a receiver gives up its copies. Where repair makes no new copy, because enough others are listed already, those
others are read from disk first, as before a `Drop`.
"""

from pyroaring import BitMap

from wedgeline.errors import PreconditionError
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps
from wedgeline.registry.replicas.inventory import Locations, Receiver, find_copies
from wedgeline.registry.replicas.policy import COPY_COUNT, Inventory
from wedgeline.registry.replicas.space import SpaceBudget
from wedgeline.units import format_size


class Drainer:
    def __init__(self, locations: Locations, space: SpaceBudget) -> None:
        self._locations = locations
        self._space = space
        self._examined_receivers: set[Receiver] = set()
        self.unverified: Inventory = {}  # Required records whose copies elsewhere `trimming` has yet to confirm.

    def request_verifications(self) -> None:
        locations = self._locations
        draining = locations.list_draining_receivers()
        self._examined_receivers.intersection_update(draining)
        if not draining:
            self.unverified.clear()
        for series, numbers in list(self.unverified.items()):
            needed = (numbers & locations.required.get(series, BitMap())) - locations.lost.get(series, BitMap())
            bitmaps.remove_numbers(self.unverified, series, numbers - needed)
        for receiver in draining:
            if receiver.is_up and receiver not in self._examined_receivers and locations.has_all_inventories():
                self._examined_receivers.add(receiver)
                replicas = [other for other in locations.receivers.values() if other.counts_as_replica]
                for series, numbers in receiver.inventory.items():
                    required = series, numbers & locations.required.get(series, BitMap())
                    for current_series, held in (required, *locations.iter_current_addresses(series, numbers)):
                        replicated = find_copies(current_series, held, replicas)[1]
                        bitmaps.add_numbers(self.unverified, current_series, replicated)

    def validate_drain(self, receiver: Receiver) -> None:
        locations, name = self._locations, receiver.info.name
        others = [
            other
            for other in locations.receivers.values()
            if other is not receiver and other.info.state == ReceiverState.ACTIVE
        ]
        if len({other.info.failure_domain for other in others}) < COPY_COUNT:
            raise PreconditionError(
                f"without {name}, fewer than two failure domains would accept copies; add a receiver first"
            )
        targets = [other for other in others if other.is_up]
        records: Inventory = {}
        for series, numbers in receiver.inventory.items():
            required = numbers & locations.required.get(series, BitMap())
            bitmaps.add_numbers(records, series, required - find_copies(series, required, targets)[1])
        if shortfall := self._space.compute_shortfall(records, targets):
            raise PreconditionError(
                f"the other receivers that are up lack {format_size(shortfall)} for the copies on {name}, besides the "
                "space that stays free for new frames; delete a run, or restart or add a receiver first"
            )

    def find_unclaimed_records(self, receiver: Receiver) -> Inventory:
        """Return the unclaimed records of the draining `receiver` that need a further copy."""
        targets = self._locations.list_writable_receivers()
        return {
            series: needed
            for series, numbers in self._locations.unclaimed.items()
            if series in receiver.inventory
            and (needed := self._select_needed(series, numbers & receiver.inventory[series], targets))
        }

    def _select_needed(self, series: Series, numbers: BitMap, targets: list[Receiver]) -> BitMap:
        """Return the `numbers` whose content has a target, or may get one, and lacks two copies on `targets`."""
        locations = self._locations
        numbers = numbers - locations.get_discarded_records(series)
        numbers -= find_copies(series, numbers, targets)[1]
        for current_series, superseded in locations.iter_current_addresses(series, numbers):
            numbers = numbers - find_copies(current_series, superseded, targets)[1]
        return numbers

    def is_drained(self, receiver: Receiver) -> bool:
        if receiver.disk_ids is None:
            return True
        refuses_writes = receiver.is_up and receiver.applied_position > receiver.drain_position
        is_verified = receiver in self._examined_receivers and not self.unverified
        return refuses_writes and is_verified and not self._holds_needed_copy(receiver)

    def _holds_needed_copy(self, receiver: Receiver) -> bool:
        """A quarantined copy may become readable again, so it counts too. An unclaimed one does not count for ever."""
        targets, required = self._locations.list_writable_receivers(), self._locations.required
        quarantined = receiver.quarantined
        if not receiver.is_retrying_reads:
            quarantined = {series: numbers & required.get(series, BitMap()) for series, numbers in quarantined.items()}
        return bool(self.count_remaining_records(receiver)) or any(
            self._select_needed(series, numbers, targets)
            for inventory in (quarantined, receiver.inventory)
            for series, numbers in inventory.items()
        )

    def count_remaining_records(self, receiver: Receiver) -> int:
        locations = self._locations
        return sum(
            numbers.intersection_cardinality(held[series])
            for records, held in (
                (locations.repairable, receiver.inventory),
                (locations.unsettled, receiver.inventory),
                (locations.lost, receiver.quarantined),
            )
            for series, numbers in records.items()
            if series in held
        )
