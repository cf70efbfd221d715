"""Gives the target none to objects that nothing can ever refer to.

An object becomes required only through the lease, packing job or reservation for which its id was issued. It is an
orphan when this registry issued its id, and that lease or job has ended without requiring it. A reservation has no end
of its own, so one that stays unused is ended by a tombstone, which also refuses a late `CreateRun`.

The decision is persisted, and a `Drop` follows only from the persisted record.

A tombstone is removed once it has outlasted every late request, and every receiver has shown that it holds nothing of
the collection. An old disk can return the frames of a collection after that, and a paused gateway can write a frame
after its revoked grant was deleted. So the registry records the highest id of either kind. Frames are written only to
a frame set that is stored or granted. An unknown frame set with an id up to that one was therefore deleted, or its
grant has ended without an acknowledged frame, and it gets a tombstone.
"""

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.records import ID_COUNTER_BITS, Series, decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.pauses import is_doubt_marker_needed
from wedgeline.registry.packing import Packer
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import OrphanRecord, TombstoneRecord
from wedgeline.registry.state import State

SCAN_INTERVAL = 1.0
TOMBSTONE_SECONDS = 600.0  # The least time for which a tombstone is kept.
MAX_DECISION_COUNT = 4096  # One scan decides on at most this many objects of one series.


class OrphanCollector:
    def __init__(self, state: State, scheduler: Scheduler, packer: Packer) -> None:
        self._state = state
        self._scheduler = scheduler
        self._packer = packer
        self._scan_time = 0.0
        self._tombstone_scan_time = 0.0
        self._scanned_tombstones: set[int] = set()
        # This maps a run id to its attachment count and the deadline of its reservation.
        self._reservations: dict[int, tuple[int, float]] = {}

    def restore_record(self, record: OrphanRecord) -> None:
        self._state.locations.add_orphans(Series(record.collection_id, record.origin), decode_bitmap(record.numbers))

    def collect_orphans(self) -> None:
        state, locations = self._state, self._state.locations
        if state.clock.service < self._scan_time or not locations.has_all_inventories():
            return
        self._scan_time = state.clock.service + SCAN_INTERVAL
        self._forget_dropped_orphans()
        self._remove_tombstones()
        issued_ids = range(state.head.first_intact_epoch << ID_COUNTER_BITS, state.next_id)
        self._renew_tombstones(range(issued_ids.start, state.deleted_id_bound + 1))
        attachment_counts: dict[int, int] = {}
        for series in [series for series in locations.unclaimed if not series.holds_frames]:
            collection_id = series.collection_id
            if collection_id in state.damaged_records.collection_ids or collection_id in state.grants.collection_ids:
                continue
            if collection_id in state.runs or collection_id in state.frame_sets:
                self._decide_orphans(series, issued_ids)
            elif collection_id in issued_ids and collection_id not in state.tombstones:
                count = len(locations.unclaimed[series])
                attachment_counts[collection_id] = attachment_counts.get(collection_id, 0) + count
        if not state.damaged_records.has_damaged_grant():  # The ids of its run and stages are unknown.
            self._expire_reservations(attachment_counts)

    def _decide_orphans(self, series: Series, issued_ids: range) -> None:
        state, locations = self._state, self._state.locations
        locations.assess_series(series)
        numbers = bitmaps.take_lowest(locations.unclaimed.get(series, BitMap()), MAX_DECISION_COUNT)
        first_id = series.origin << ID_COUNTER_BITS
        if orphans := BitMap(
            number
            for number in numbers
            if (first_id + number in issued_ids and not self._is_in_use(series.collection_id, first_id + number))
            or self._is_replaced_descriptor(series.collection_id, first_id + number)
        ):
            locations.add_orphans(series, orphans)
            state.batches.put_record(OrphanRecord(*series, bitmaps.serialize_bitmap(locations.orphans[series])))
            state.batches.end_group()

    def _is_replaced_descriptor(self, collection_id: int, object_id: int) -> bool:
        """Return whether the coordinator has since stored the descriptor again, as it does for a name with a suffix."""
        run = self._state.runs.get(collection_id)
        return bool(run and run.record.descriptor and object_id < run.record.descriptor.object_id)

    def _is_in_use(self, collection_id: int, object_id: int) -> bool:
        if (run := self._state.runs.get(collection_id)) and object_id == run.frame_set.record.awaited_finish_id:
            return True
        if run and object_id == run.frame_set.frame_set_id:
            return is_doubt_marker_needed(run.frame_set)
        return object_id in self._scheduler.leases or self._packer.has_job(collection_id)

    def _forget_dropped_orphans(self) -> None:
        """If a copy appears later, the decision is made again."""
        state, receivers = self._state, self._state.locations.receivers.values()
        for series, numbers in list(state.locations.orphans.items()):
            if not any(
                numbers.intersect(inventory.get(series, BitMap()))
                for receiver in receivers
                if receiver.is_up
                for inventory in (receiver.inventory, receiver.quarantined, receiver.dropping)
            ):
                del state.locations.orphans[series]
                state.locations.mark_dirty(series, numbers)
                state.batches.delete_key(OrphanRecord.format_key(*series))
                state.batches.end_group()

    def _remove_tombstones(self) -> None:
        state, locations = self._state, self._state.locations
        if state.clock.service < self._tombstone_scan_time or locations.list_absent_receivers():
            return
        self._tombstone_scan_time = state.clock.service + TOMBSTONE_SECONDS
        receivers = (receiver for receiver in locations.receivers.values() if receiver.is_up)
        held_ids = (receiver.select_held_collections(self._scanned_tombstones) for receiver in receivers)
        collection_ids = sorted(self._scanned_tombstones.difference(*held_ids))
        if collection_ids:
            state.raise_deleted_id_bound(collection_ids[-1])
        for collection_id in collection_ids:
            state.tombstones.remove(collection_id)
            state.batches.delete_key(TombstoneRecord.format_key(collection_id))
            state.batches.end_group()
        self._scanned_tombstones = state.tombstones.copy()

    def _renew_tombstones(self, deleted_ids: range) -> None:
        state = self._state
        damaged_ids, granted_ids = state.damaged_records.collection_ids, state.grants.collection_ids
        known_ids = (state.frame_sets, state.runs, state.tombstones, damaged_ids, granted_ids)
        for collection_id in sorted(
            {series.collection_id for series in state.locations.unclaimed if series.holds_frames}
        ):
            if collection_id in deleted_ids and not any(collection_id in ids for ids in known_ids):
                self._add_tombstone(collection_id)

    def _add_tombstone(self, collection_id: int) -> None:
        self._state.tombstones.add(collection_id)
        self._state.batches.put_record(TombstoneRecord(collection_id))
        self._state.batches.end_group()

    def renew_reservations(self, _: PendingCall, request: control.RenewReservations) -> control.Reply:
        deadline = self._state.clock.service + self._state.settings.reservation_timeout
        for run_id in self._reservations.keys() & request.run_ids:
            self._reservations[run_id] = self._reservations[run_id][0], deadline
        return control.Done()

    def _expire_reservations(self, attachment_counts: dict[int, int]) -> None:
        state, now = self._state, self._state.clock.service
        previous, self._reservations = self._reservations, {}
        for run_id, count in attachment_counts.items():
            previous_count, deadline = previous.get(run_id, (0, now))
            if count > previous_count:
                self._reservations[run_id] = count, now + state.settings.reservation_timeout
            elif now < deadline or any(series.holds_frames for series in state.locations.list_unclaimed_series(run_id)):
                self._reservations[run_id] = previous[run_id]
            else:
                self._add_tombstone(run_id)
