"""Compares the targets of `replica_policy` with the inventories, and tells receivers what to copy, verify and drop.

Repair, draining and sealing only state which records need a copy; trimming, orphan collection and the release of
archived frames only state which copies are not needed. Every `Copy`, `Drop` and deletion is issued here.

A `Drop` can race a loss, so it is the dangerous half. It is issued for a record with the target none, for a copy that
was listed at the release of its frame, or for a copy of a required record whose other copies have just been read from
disk (`trimming`). Each follows from durable state, and like every answer, a directive leaves only when the writes
before it are confirmed. A deposed coordinator issues none.

From the moment of a `Drop`, no coordinator counts that copy, however long the receiver takes to execute it. This one
moves it from `Receiver.inventory` to `Receiver.dropping` until the receiver's next message. That message, like each
later one to any coordinator, is built after the directive was applied or given up for good, and omits the copies
whose drop is pending (`receiver.tasks`). Such a copy is not confirmed either. So two drops, also of two epochs, never
rely on each other's copy, and a loss that follows a confirmation is repaired like any other single loss.
"""

import itertools

from pyroaring import BitMap

from wedgeline.protocol.control import Drop, ReplicaTask, SyncReceiver
from wedgeline.protocol.records import RecordSet
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.replicas.copying import CopyPlanner
from wedgeline.registry.replicas.draining import Drainer
from wedgeline.registry.replicas.orphans import OrphanCollector
from wedgeline.registry.replicas.space import SpaceBudget
from wedgeline.registry.replicas.trimming import Trimmer
from wedgeline.registry.replicas.unreported import UnreportedFrames
from wedgeline.registry.state import State

MAX_DROP_SERIES_COUNT = 64  # One directive drops records with the target none from at most this many series.
MAX_DROP_RECORD_COUNT = 65_536  # One directive drops at most this many records from each of those series.


class Reconciler:
    def __init__(self, state: State, sessions: Sessions, sealer: Sealer, orphans: OrphanCollector) -> None:
        self._state = state
        self._locations = state.locations
        self._sealer = sealer
        task_ids = itertools.count(state.next_id)  # They hold the epoch, so no two coordinators use the same.
        self._space = SpaceBudget(state)
        self.orphans = orphans
        self.copier = CopyPlanner(state, self._space, task_ids)
        self.drainer = Drainer(state, self._space)
        self.trimmer = Trimmer(state, sessions, task_ids, self.drainer.unverified)
        self._unreported = UnreportedFrames(state, sessions)
        self._draining_records: list[Inventory] = []  # These unclaimed records need a copy.

    def advance_reconciliation(self) -> None:
        """Take one bounded step."""
        locations = self._locations
        locations.settle_due_records(self._state.clock.service)
        locations.assess_dirty_series(self._state.clock.service)
        self._sealer.advance_sealing()
        self._unreported.scan_sessions()
        self.orphans.collect_orphans()
        self.drainer.request_verifications()
        self.trimmer.plan_trim()
        self._draining_records = list(map(self.drainer.find_unclaimed_records, locations.list_draining_receivers()))

    def count_unreported_losses(self) -> None:
        """Call before a request that may show or rely on the counts of copies, if `may_have_lost_copies` is set."""
        self._unreported.scan_sessions()

    def plan_tasks(self, receiver: Receiver, request: SyncReceiver) -> list[ReplicaTask]:
        """`request` is a complete message that has just been applied, and is not a repeat."""
        self._unreported.record_copies(self.copier.collect_ended_tasks(receiver, request.running_task_ids))
        self.trimmer.collect_confirmations(receiver, request.running_task_ids, request.confirmed_task_ids)
        unclaimed_records = [
            self._sealer.single_copy_frames,
            self._sealer.single_copy_repeats,
            self._unreported.repairable_frames,
            *self._draining_records,
        ]
        return [
            *self._issue_drops(receiver),
            *self.trimmer.take_verifications(receiver),
            *self.copier.plan_copies(receiver, unclaimed_records),
        ]

    def list_deleted_collections(self, receiver: Receiver) -> list[int]:
        """Return the collections with a tombstone of which `receiver` still holds a record."""
        return sorted(receiver.select_held_collections(self._state.tombstones))

    def cancel_tasks(self, receiver: Receiver) -> None:
        """Forget the tasks that involve `receiver`, so that their records are planned again."""
        self.copier.cancel_copies(receiver)
        self.trimmer.cancel_trims(receiver)

    def _issue_drops(self, receiver: Receiver) -> list[Drop]:
        locations, records = self._locations, self.trimmer.take_drops(receiver)
        for series, frames in receiver.droppable_quarantined.items():
            bitmaps.add_numbers(receiver.released_copies, series, frames)
        for series in list(itertools.islice(receiver.released_copies, MAX_DROP_SERIES_COUNT)):
            numbers = receiver.released_copies.pop(series) & locations.get_released_frames(series.collection_id)
            numbers = receiver.select_stored(series, numbers)
            bitmaps.add_numbers(records, series, bitmaps.take_lowest(numbers, MAX_DROP_RECORD_COUNT))
            bitmaps.add_numbers(receiver.released_copies, series, numbers - records.get(series, BitMap()))
        for series in locations.droppable:
            if len(records) < MAX_DROP_SERIES_COUNT:
                numbers = receiver.select_stored(series, locations.get_droppable_records(series))
                bitmaps.add_numbers(records, series, bitmaps.take_lowest(numbers, MAX_DROP_RECORD_COUNT))
        receiver.issued_drops = records
        for series, numbers in records.items():
            locations.withdraw_copies(receiver, series, numbers & receiver.inventory.get(series, BitMap()))
        epoch, disk_ids = self._state.head.position.epoch, receiver.disk_ids or []
        return [Drop(epoch, disk_ids, RecordSet.create(series, numbers)) for series, numbers in records.items()]

    def compute_repair_shortfall(self) -> int:
        """Estimate the spare bytes that the receivers lack to finish the present repairs and drains."""
        if not self._locations.has_all_inventories():
            return 0
        targets = [receiver for receiver in self._locations.receivers.values() if receiver.counts_as_replica]
        is_for_drain = bool(self._locations.list_draining_receivers())
        return self._space.compute_shortfall(self._locations.repairable, targets, is_for_drain)
