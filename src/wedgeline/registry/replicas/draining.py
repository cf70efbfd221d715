"""Takes a receiver out of service.

    ACTIVE ──drain──▶ DRAINING ──it holds no needed copy──▶ RETIRED
       ▲────cancel───────┘             `is_dead` retires a receiver in either state at once

The copies on a draining receiver do not count towards a target, so repair replaces the required ones. A writer may be
counting on an unclaimed record, so those are copied too, except for frames that are safe at another address.

Retiring a receiver gives up its copies, so two other copies of each needed record are read from disk first, as before a
`Drop`. An inventory is not enough, because it also lists a copy that has become corrupt, and a repair reads only its
source. A known disk that is absent, as after a failed mount, may hold any record, so its receiver is retired only when
every record has two copies elsewhere. An unreadable segment counts alike for the records of its collection.

No repair copies the records of an earlier registry, so no drain completes until `cluster purge` has removed them.

A drain examines each collection once, and again after each change to its copies or targets, within a budget for each
step. It completes only when no collection awaits that, so its result is that of one pass over the whole inventory.
"""

from collections import OrderedDict
from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.errors import PreconditionError
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps
from wedgeline.registry.model.inventory import IndexedInventory, Receiver, find_copies
from wedgeline.registry.model.replica_policy import COPY_COUNT, Inventory, count_records
from wedgeline.registry.replicas.space import SpaceBudget
from wedgeline.registry.state import State
from wedgeline.units import format_size

SERIES_SCAN_BUDGET = 128  # One step examines no further collection once it has examined this many series.


class Drainer:
    def __init__(self, state: State, space: SpaceBudget) -> None:
        self._state = state
        self._locations = state.locations
        self._space = space
        # Each draining receiver maps to the records that its drain has added to `unverified`.
        self._requested: dict[Receiver, Inventory] = {}
        # Each draining receiver maps to the collections in which it held a needed copy at their last examination.
        self._needed_ids: dict[Receiver, set[int]] = {}
        self._unexamined_ids: OrderedDict[int, None] = OrderedDict()
        self._receiver_states: list[object] = []  # The examinations so far have assumed these states.
        self.unverified = IndexedInventory()  # `trimming` has yet to confirm the other copies of these records.

    def request_verifications(self) -> None:
        """Take one bounded step."""
        locations, draining = self._locations, self._locations.list_draining_receivers()
        self._requested = {receiver: self._requested.get(receiver, {}) for receiver in draining}
        self._needed_ids = {receiver: self._needed_ids.get(receiver, set()) for receiver in draining}
        self._queue_updated_collections()
        series_count = 0
        while self._unexamined_ids and series_count < SERIES_SCAN_BUDGET and locations.has_all_inventories():
            series_count += 1 + self._examine_collection(next(iter(self._unexamined_ids)))
            self._unexamined_ids.popitem(last=False)

    def _queue_updated_collections(self) -> None:
        locations = self._locations
        updated_ids, locations.updated_collection_ids = locations.updated_collection_ids, set()
        previous_states, self._receiver_states = self._receiver_states, []
        if not (self._requested or self.unverified):
            self._unexamined_ids.clear()
            return
        self._receiver_states = [
            (receiver.info, receiver.is_up, receiver.counts_as_replica, receiver.is_writable)
            for receiver in locations.receivers.values()
        ]
        held_ids = (receiver.inventory.series_by_collection for receiver in self._requested)
        for relevant_ids in (self.unverified.series_by_collection, *held_ids, *self._needed_ids.values()):
            ids = (
                filter(relevant_ids.__contains__, updated_ids)
                if previous_states == self._receiver_states
                else relevant_ids
            )
            self._unexamined_ids.update(dict.fromkeys(sorted(ids)))

    def _examine_collection(self, collection_id: int) -> int:
        """Update `unverified` and `_needed_ids` for the collection. Return the number of series that were examined."""
        targets = self._locations.list_writable_receivers()
        series_count = len(unverified_series := self.unverified.list_series(collection_id))
        for series in unverified_series:
            self._cancel_unneeded_verifications(series)
        for receiver, requested in self._requested.items():
            self._needed_ids[receiver].discard(collection_id)
            for series in receiver.inventory.list_series(collection_id) if receiver.is_up else ():
                series_count += 1
                if self._select_needed(series, receiver.inventory[series], targets):
                    self._needed_ids[receiver].add(collection_id)
                for current_series, numbers in self._iter_records_to_verify(receiver, series):
                    bitmaps.add_numbers(requested, current_series, numbers)
                    bitmaps.add_numbers(self.unverified, current_series, numbers)
        return series_count

    def _cancel_unneeded_verifications(self, series: Series) -> None:
        locations, numbers, needed = self._locations, self.unverified[series], BitMap()
        if draining := list(self._requested):
            needed = (numbers & locations.required.get(series, BitMap())) - locations.lost.get(series, BitMap())
            needed |= self._select_unclaimed(series, find_copies(series, numbers - needed, draining, 1)[0])
        if abandoned := numbers - needed:
            for records in (self.unverified, *self._requested.values()):
                bitmaps.remove_numbers(records, series, abandoned)

    def _iter_records_to_verify(self, receiver: Receiver, series: Series) -> Iterator[tuple[Series, BitMap]]:
        """Yield the current addresses of the records on `receiver` that have two other copies, and no request yet."""
        locations, requested, numbers = self._locations, self._requested[receiver], receiver.inventory[series]
        holders = [holder for holder in locations.receivers.values() if holder.counts_as_replica]
        required = numbers & locations.required.get(series, BitMap())
        superseded = locations.iter_current_addresses(series, numbers - required)
        needed = required | self._select_unclaimed(series, numbers - required)
        for current_series, held in ((series, needed), *superseded):
            unrequested = held - requested.get(current_series, BitMap())
            if unrequested and (replicated := find_copies(current_series, unrequested, holders)[1]):
                yield current_series, replicated

    def _select_unclaimed(self, series: Series, numbers: BitMap) -> BitMap:
        """Return the unclaimed `numbers` that a writer may be counting on, and that have no other address."""
        locations = self._locations
        if numbers := numbers & locations.unclaimed.get(series, BitMap()):
            numbers -= locations.get_droppable_records(series)
            superseded = () if locations.predates_restore(series) else locations.iter_current_addresses(series, numbers)
            numbers = numbers - bitmaps.compute_union(frames for _, frames in superseded)
        return numbers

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
        if self._space.has_space_for_all_copies(receiver, targets):  # This needs no count of copies.
            return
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
            if (held := receiver.select_stored(series, numbers))
            and (needed := self._select_needed(series, held, targets))
        }

    def _select_needed(self, series: Series, numbers: BitMap, targets: list[Receiver]) -> BitMap:
        """Return the `numbers` whose content has a target, or may get one, and lacks two copies on `targets`."""
        locations = self._locations
        numbers = numbers - locations.get_droppable_records(series)
        numbers -= find_copies(series, numbers, targets)[1]
        if locations.predates_restore(series):
            return numbers
        for current_series, superseded in locations.iter_current_addresses(series, numbers):
            numbers = numbers - find_copies(current_series, superseded, targets)[1]
        return numbers

    def is_drained(self, receiver: Receiver) -> bool:
        if self._may_give_up_earlier_records(receiver):
            return False
        if receiver.disk_ids is None:
            return True
        refuses_writes = receiver.is_up and receiver.applied_position > receiver.drain_position
        if not (refuses_writes and self._locations.has_all_inventories()) or self.unverified:
            return False
        if not self._unexamined_ids:
            self.request_verifications()  # Records may have changed since the last step.
        if self._unexamined_ids or self.unverified or self._holds_needed_copy(receiver):
            return False
        has_unlisted_records = receiver.has_absent_disk or receiver.unreadable_collection_ids
        return not has_unlisted_records or self._is_everything_replicated(receiver)

    def _may_give_up_earlier_records(self, receiver: Receiver) -> bool:
        """Return whether records of an earlier registry remain in the cluster, or may remain unseen on `receiver`."""
        if not self._state.head.generation:
            return False
        return (
            receiver.health is None
            or receiver.has_unexamined_disk
            or any(
                other.health and other.health.earlier_registry_bytes
                for other in self._locations.receivers.values()
                if not other.is_retired
            )
        )

    def _is_everything_replicated(self, receiver: Receiver) -> bool:
        """Count the copies anew, because the assessments may lag. Records since the drain's start are not on it."""
        locations, targets = self._locations, self._locations.list_writable_receivers()
        return locations.has_inventories_since(receiver.drain_position) and all(
            numbers - locations.unsettled.get(series, BitMap()) <= find_copies(series, numbers, targets)[1]
            for series, numbers in locations.required.items()
            if receiver.has_absent_disk or series.collection_id in receiver.unreadable_collection_ids
        )

    def _holds_needed_copy(self, receiver: Receiver) -> bool:
        """A quarantined copy may become readable again. It counts without a timeout if it may be acknowledged."""
        targets, required = self._locations.list_writable_receivers(), self._locations.required
        quarantined = receiver.quarantined
        if not receiver.is_retrying_reads:
            quarantined = {series: numbers & required.get(series, BitMap()) for series, numbers in quarantined.items()}
        return bool(self._needed_ids[receiver] or self.count_remaining_records(receiver)) or any(
            self._select_needed(series, numbers, targets) for series, numbers in quarantined.items()
        )

    def _iter_quarantined_frames(self, receiver: Receiver) -> Iterator[tuple[Series, BitMap]]:
        """Yield the needed unclaimed frames that `receiver` cannot read, and that may have been acknowledged."""
        locations, targets = self._locations, self._locations.list_writable_receivers()
        for series, numbers in receiver.quarantined.items():
            if series.holds_frames and series not in locations.reported_series:
                yield series, self._select_needed(series, numbers & locations.unclaimed.get(series, BitMap()), targets)

    def count_unreadable_frames(self, receiver: Receiver) -> int:
        """Count the unclaimed quarantined frames on `receiver` that no receiver and no archive file can supply."""
        locations, frame_count = self._locations, 0
        for series, frames in self._iter_quarantined_frames(receiver):
            frames -= find_copies(series, frames, locations.receivers.values(), 1)[0]
            for current_series, saved_frames in list(locations.iter_current_addresses(series, frames)):
                frames -= saved_frames - locations.lost.get(current_series, BitMap())
            if released_frames := frames & locations.get_released_frames(series.collection_id):
                copies = self._state.copies.get_frame_copies(series.collection_id)
                frames -= released_frames - copies.find_lost_frames() - copies.discarded.numbers
            frame_count += len(frames)
        return frame_count

    def count_remaining_records(self, receiver: Receiver) -> int:
        locations = self._locations
        frame_count = sum(len(frames) for _, frames in self._iter_quarantined_frames(receiver))
        if receiver.has_absent_disk:
            inventories = (locations.repairable, locations.lost, locations.unreported_single_copies)
            return frame_count + sum(map(count_records, inventories))
        frame_count += sum(
            len(numbers - receiver.quarantined.get(series, BitMap()))
            for series, numbers in locations.lost.items()
            if series.collection_id in receiver.unreadable_collection_ids
        )
        return frame_count + sum(
            numbers.intersection_cardinality(held[series])
            for records, held in (
                (locations.repairable, receiver.inventory),
                (locations.unsettled, receiver.inventory),
                (locations.lost, receiver.quarantined),
            )
            for series, numbers in records.items()
            if series in held
        )
