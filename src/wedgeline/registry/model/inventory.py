"""Which receivers hold which records, and how that differs from the targets.

Rules:
- Targets follow from durable state. Inventories are soft state, which receivers rebuild after a takeover.
- A record is reported to the registry before its receivers mention it. It is therefore *unsettled*, and is not
  assessed, until every live receiver has sent a complete inventory that was built after the record became required.
- Copies are counted by failure domain, and only for the records whose copies may have changed.
- A new record is assessed once, when it settles. In a large cluster, records settle together every `pacing_delay`.
  Other changes wait for that time too, unless they may have lost a copy, or a record is lost.
- Assessments have a budget for each tick. A request that finds it spent gets the last assessment. No loss is final
  until its own records are assessed, and status says so while a loss may be uncounted.
"""

import enum
import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID
from wedgeline.protocol.messages import Position
from wedgeline.protocol.pacing import MIN_SYNC_INTERVAL, compute_sync_interval
from wedgeline.protocol.placement import ReceiverInfo, ReceiverState
from wedgeline.protocol.records import ID_COUNTER_BITS, ObjectPointer, Series, count_overlaps
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.model.assessment_queue import AssessmentQueue
from wedgeline.registry.model.replica_policy import (
    COPY_COUNT,
    METADATA_COPY_COUNT,
    Inventory,
    ReplicaPolicy,
    count_records,
)

# An assessment costs 1 for each receiver, and as much again for each container of 65,536 numbers. This much takes up to
# 30 ms. The timer spends it once in each tick, and requests share it once more until the next.
ASSESSMENT_BUDGET = 1200
MAX_UNSETTLED_POSITION_COUNT = (
    4096  # Past this, the newest records settle together, with the latest of their positions.
)
MIN_CONTAINER_COST = 6  # Fewer receivers than this hold more numbers each, and cost no less.
MAX_COUNTED_SERIES_COUNT = 2000  # With more series to assess, status gives all required records as their upper bound.
LAST_POSITION = Position(1 << 63, 0)  # Without a live receiver, the records of every position settle.


class Liveness(enum.Enum):
    AWAITED = enum.auto()  # It may be up, but has not sent its first inventory since the takeover.
    UP = enum.auto()  # It is in contact, and its inventory is current.
    SUSPECTED = enum.auto()  # It has been down for less than `repair_delay`, so its copies are not made again yet.
    DOWN = enum.auto()


class IndexedInventory(dict[Series, BitMap]):
    """An inventory that finds the series of a collection without a scan. Change it only by assignment and `del`."""

    def __init__(self) -> None:
        self.series_by_collection: dict[int, list[Series]] = {}

    def __setitem__(self, series: Series, numbers: BitMap) -> None:
        if series not in self:
            self.series_by_collection.setdefault(series.collection_id, []).append(series)
        super().__setitem__(series, numbers)

    def __delitem__(self, series: Series) -> None:
        super().__delitem__(series)
        self.series_by_collection[series.collection_id].remove(series)
        if not self.series_by_collection[series.collection_id]:
            del self.series_by_collection[series.collection_id]

    def list_series(self, collection_id: int) -> list[Series]:
        return list(self.series_by_collection.get(collection_id, ()))


@dataclass(eq=False)
class Receiver:
    info: ReceiverInfo
    # The ids are None if the receiver has never synced, and so has never accepted a write.
    disk_ids: list[str] | None = None
    # This maps a disk id to its mount point, absent disks included.
    known_disks: dict[str, str] = field(default_factory=dict)
    abandoned_disk_ids: set[str] = field(default_factory=set)  # Nothing waits for these absent known disks.
    copied_disk_ids: set[str] = field(default_factory=set)  # These members of `disk_ids` may be copies of absent disks.
    lists_failed_disk: bool = False  # The inventory may have records of a disk that is not in `health.disk_ids`.
    disk_refusal: str | None = None  # This text says why the receiver may not write to its present disks.
    # This maps the id of each new disk in `disk_refusal` to its mount point.
    refused_disks: dict[str, str] = field(default_factory=dict)
    boot_id: str = ""
    inventory: IndexedInventory = field(default_factory=IndexedInventory)
    # These copies are out of `inventory`, from a `Drop` until the next message.
    dropping: Inventory = field(default_factory=dict)
    # This holds all records of the last `Drop` tasks, quarantined copies included, until the next message.
    issued_drops: Inventory = field(default_factory=dict)
    # The receiver held these frames at their release. They stay here until a `Drop`.
    released_copies: Inventory = field(default_factory=dict)
    # The receiver cannot read these copies. They are not in `inventory`.
    quarantined: Inventory = field(default_factory=dict)
    # The archive files of these quarantined copies have been verified since the quarantine.
    droppable_quarantined: Inventory = field(default_factory=dict)
    # The quarantined copies are expected to become readable until this service time.
    quarantine_deadline: float | None = None
    # After this many further complete messages, one is known to have been built after the latest loss.
    awaited_message_count: int = 0
    has_inventory: bool = False  # A stream has been completed in this epoch.
    stream_key: str = ""
    next_sequence: int = 0
    staged_inventory: IndexedInventory | None = None  # This holds an inventory stream that is not complete yet.
    # This position comes from the receiver's last complete message.
    applied_position: Position = field(default_factory=Position)
    connection_id: int | None = None
    client_id: str = ""  # This id identifies the process that sent the last message.
    liveness: Liveness = Liveness.DOWN
    deadline: float = 0.0  # The service time at which `liveness` expires, unless it is DOWN.
    # It was DOWN when this was last stored. Only repair relies on that: after a takeover it is awaited like any other.
    is_known_down: bool = False
    restart_count: int = 0  # Outages have postponed `deadline` this often since the receiver's last message.
    up_time: float = 0.0  # The service time at which `liveness` last became UP.
    drain_position: Position = field(default_factory=Position)
    health: ReceiverHealth | None = None
    has_hung_disk: bool = False  # Its copies may never be readable again, so they are sources and not replicas.
    has_hung_reads: bool = False
    # Each of these collections has a segment whose records are unknown, because of read errors.
    unreadable_collection_ids: frozenset[int] = frozenset()
    # These copies are on a disk with a hung read. They stay in `inventory`.
    unreadable: Inventory = field(default_factory=dict)
    # Only the cache can serve the other copies on that disk. The value is None until the receiver has listed both
    # kinds.
    cached_only: Inventory | None = field(default_factory=dict)
    # This maps a frame set id to a frame count, and to the bytes of those frames on disk beyond their payloads.
    entry_overheads: dict[int, tuple[int, int]] = field(default_factory=dict)
    write_rate: RateMeter = field(default_factory=RateMeter)

    def select_stored(self, series: Series, numbers: BitMap) -> BitMap:
        """Return the `numbers` that take space on this receiver, whether it can read them or not."""
        return (numbers & self.inventory.get(series, BitMap())) | (numbers & self.quarantined.get(series, BitMap()))

    def stores_any(self, series: Series, numbers: BitMap) -> bool:
        """Return whether `select_stored` would return a number."""
        return (series in self.inventory and numbers.intersect(self.inventory[series])) or (
            series in self.quarantined and numbers.intersect(self.quarantined[series])
        )

    def select_repeats(self, series: Series, released_frames: BitMap) -> BitMap:
        """Return the `released_frames` of which it has a readable copy that was not listed at the release."""
        return (released_frames & self.inventory.get(series, BitMap())) - self.released_copies.get(series, BitMap())

    def abandon_absent_disks(self) -> None:
        self.abandoned_disk_ids = self.known_disks.keys() - self.present_disk_ids

    def select_held_collections(self, collection_ids: set[int]) -> set[int]:
        """Return the `collection_ids` of which it holds a record, whether it can read that or not."""
        other_ids = {series.collection_id for series in (*self.quarantined, *self.dropping)}
        return (self.inventory.series_by_collection.keys() & collection_ids) | (other_ids & collection_ids)

    @property
    def is_up(self) -> bool:
        return self.liveness is Liveness.UP

    @property
    def is_awaited(self) -> bool:
        return self.liveness is Liveness.AWAITED

    @property
    def is_reported_down(self) -> bool:
        """Whether clients should try it last. An awaited receiver is down only if it was before the takeover."""
        return not (self.is_up or self.is_retired) and (self.is_known_down or not self.is_awaited)

    @property
    def is_retrying_reads(self) -> bool:
        return self.is_up and bool(self.quarantined) and self.quarantine_deadline is not None

    @property
    def has_failed_disk(self) -> bool:
        return self.health is not None and self.health.problem is not None and not self.health.is_full

    @property
    def is_retired(self) -> bool:
        return self.info.state == ReceiverState.RETIRED

    @property
    def is_readable(self) -> bool:
        return self.is_up and not self.is_retired

    @property
    def present_disk_ids(self) -> set[str]:
        return set(self.disk_ids or ()) - self.copied_disk_ids

    @property
    def has_absent_disk(self) -> bool:
        """Whether a known disk is unmounted or has failed, and has been neither replaced nor abandoned."""
        return not self.known_disks.keys() <= self.abandoned_disk_ids | self.present_disk_ids

    @property
    def has_unexamined_disk(self) -> bool:
        """Whether a disk that has been absent since the reset may hold records of an earlier registry."""
        return UNKNOWN_DISK_ID in self.known_disks

    @property
    def has_listed_all_disks(self) -> bool:
        """Whether the absence of a record from `inventory` and `quarantined` proves that it has no copy."""
        return self.is_up and not self.has_absent_disk

    @property
    def is_writable(self) -> bool:
        return self.is_up and self.counts_as_replica and self.disk_refusal is None

    @property
    def counts_as_replica(self) -> bool:
        is_present = self.liveness in (Liveness.UP, Liveness.SUSPECTED)
        return self.info.state == ReceiverState.ACTIVE and is_present and not self.has_hung_disk


def group_by_domain(series: Series, numbers: BitMap, receivers: Iterable[Receiver]) -> dict[str, BitMap]:
    """Return the `numbers` that `receivers` hold in each failure domain."""
    by_domain: dict[str, BitMap] = {}
    for receiver in receivers:
        if series in receiver.inventory and (held := numbers & receiver.inventory[series]):
            domain = receiver.info.failure_domain
            by_domain[domain] = by_domain[domain] | held if domain in by_domain else held
    return by_domain


def find_copies(series: Series, numbers: BitMap, receivers: Iterable[Receiver], limit: int = 2) -> list[BitMap]:
    """Return the `numbers` that `receivers` hold in at least 1, 2, ... `limit` failure domains."""
    return count_overlaps(group_by_domain(series, numbers, receivers).values(), limit)


def find_readable_copies(series: Series, numbers: BitMap, receivers: Iterable[Receiver]) -> BitMap:
    """Return the `numbers` that one of `receivers` holds, and has not reported as unreadable because a read hangs."""
    return bitmaps.compute_union(
        (numbers & receiver.inventory[series]) - receiver.unreadable.get(series, BitMap())
        for receiver in receivers
        if series in receiver.inventory
    )


def find_second_copies(series: Series, numbers: BitMap, receivers: Iterable[Receiver]) -> BitMap:
    """Return the `numbers` that can be relied on to be readable in two failure domains now."""
    responsive = (receiver for receiver in receivers if receiver.is_readable and not receiver.has_hung_disk)
    return find_copies(series, numbers, responsive)[1]


class Locations(ReplicaPolicy):
    def __init__(self, changed_collection_ids: set[int], first_intact_epoch: int = 1) -> None:
        """`changed_collection_ids` gets the id of each collection whose lost records change."""
        super().__init__()
        self._changed_collection_ids = changed_collection_ids
        self._first_intact_id = first_intact_epoch << ID_COUNTER_BITS
        self.receivers: dict[str, Receiver] = {}
        self._down_receivers: bytes | None = None  # The result of `encode_down_receivers`, until a receiver changes.
        self.receiver_change_count = 0  # This counts the calls of `mark_receiver_dirty`.
        self.unsettled: Inventory = {}
        self._unsettled_by_position: deque[tuple[Position, Inventory]] = deque()
        self._dirty = AssessmentQueue()
        # The copies, targets or assessments of these collections have changed. `draining` empties the set in each tick.
        self.updated_collection_ids: set[int] = set()
        self._remaining_budget = ASSESSMENT_BUDGET
        self.load_position = Position()  # The records that a takeover has loaded are required up to this position.
        self.settled_position = Position()  # `has_inventories_since` held for this position at the last settlement.
        self._settlement_time = -math.inf  # The timer last settled records at this service time.
        # With the present receivers, metadata has this many copies as its target.
        self.metadata_copy_count = COPY_COUNT
        # The next five inventories hold the results of `assess_series` for required records.
        self.under_replicated: Inventory = {}  # These records are readable, but not reliably in two failure domains.
        self.lost: Inventory = {}  # These records have no readable copy.
        # These records have fewer than two copies that count as replicas, and a source that is up.
        self.repairable: Inventory = {}
        # These records have two copies that count as replicas, but fewer than their target.
        self.metadata_below_target: Inventory = {}
        self.surplus: Inventory = {}  # The target is met, and there is a further or a quarantined copy.
        # The next two hold its results for the other records of receivers that are up, quarantined ones included.
        self.droppable: Inventory = {}  # These records have the target none.
        self.unclaimed: Inventory = {}
        # The module `unreported` sets these frames. They count as under-replicated.
        self.unreported_single_copies: Inventory = {}
        self.may_have_lost_copies = False  # Copies may have been lost since the last scan of `unreported`.
        self.assessments = (self.under_replicated, self.lost, self.repairable, self.metadata_below_target, self.surplus)

    def record_rewrite(self, series: Series, numbers: BitMap, position: Position) -> None:
        """These required records were acknowledged again, so older inventories no longer show that they are lost."""
        if numbers:
            bitmaps.remove_numbers(self.lost, series, numbers)
            self._changed_collection_ids.add(series.collection_id)
            self._record_target_change(series, numbers, position)

    def _record_target_change(self, series: Series, numbers: BitMap, position: Position | None) -> None:
        self.updated_collection_ids.add(series.collection_id)
        if position is None:
            for inventory in (*self.assessments, self.unsettled):
                bitmaps.remove_numbers(inventory, series, numbers)
            self.mark_dirty(series, numbers)
            return
        bitmaps.remove_numbers(self.unclaimed, series, numbers)
        if not self._unsettled_by_position or self._unsettled_by_position[-1][0] != position:
            is_full = len(self._unsettled_by_position) >= MAX_UNSETTLED_POSITION_COUNT
            self._unsettled_by_position.append((position, self._unsettled_by_position.pop()[1] if is_full else {}))
        for inventory in (self.unsettled, self._unsettled_by_position[-1][1]):
            bitmaps.add_numbers(inventory, series, numbers)

    def predates_restore(self, series: Series) -> bool:
        """Whether an unclaimed copy in `series` may be the only one of an acknowledged frame, even if that is saved.

        See `migration.restored_frames`.
        """
        return series.holds_frames and series.origin < self._first_intact_id and series not in self.reported_series

    def release_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        for receiver in self.receivers.values():
            for series in (*receiver.inventory.list_series(frame_set_id), *receiver.quarantined):
                if series.collection_id == frame_set_id and series.holds_frames:
                    frames = numbers & self.required.get(series, BitMap()) if self.predates_restore(series) else numbers
                    bitmaps.add_numbers(receiver.released_copies, series, receiver.select_stored(series, frames))
                    self.mark_dirty(series, numbers)
        super().release_frames(frame_set_id, numbers)

    def retain_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        super().retain_frames(frame_set_id, numbers)
        for series in self.droppable:
            if series.collection_id == frame_set_id:
                self.mark_dirty(series, numbers)

    def mark_series_reported(self, series: Series) -> None:
        self.reported_series.add(series)
        if series in self.unclaimed:
            self.mark_dirty(series, self.unclaimed[series])

    def find_repeated_frames(self, series: Series) -> BitMap:
        """Return the released frames of which `series` has a copy that was not listed at the release."""
        frames = self.unclaimed.get(series, BitMap()) & self.get_released_frames(series.collection_id)
        return bitmaps.compute_union(
            receiver.select_repeats(series, frames)
            for receiver in self.receivers.values()
            if frames and receiver.is_up and series in receiver.inventory and series not in self.reported_series
        )

    def has_unresolved_drops(self, series: Series, frames: BitMap) -> bool:
        """Whether a live receiver has yet to accept or ignore the `Drop` of a copy of the released `frames`."""
        for receiver in (receiver for receiver in self.receivers.values() if receiver.is_up):
            listed_frames = receiver.select_stored(series, frames & receiver.released_copies.get(series, BitMap()))
            if listed_frames or frames.intersect(receiver.issued_drops.get(series, BitMap())):
                return True
        return False

    def iter_unreadable_repeats(self, receiver: Receiver) -> Iterator[tuple[Series, BitMap]]:
        """Yield the possible repeats that stay quarantined on `receiver`, and that have no readable copy elsewhere."""
        for series, numbers in receiver.quarantined.items() if receiver.is_up else ():
            if series.holds_frames and series not in self.reported_series and not receiver.is_retrying_reads:
                frames = numbers & self.get_released_frames(series.collection_id)
                frames -= receiver.droppable_quarantined.get(series, BitMap())
                if frames and (frames := frames - self.find_repeated_frames(series)):
                    yield series, frames

    def release_unreadable_repeats(self, frame_set_id: int, verified_frames: BitMap) -> None:
        """`verified_frames` were just read back from the archive, so their unreadable repeats are not last copies."""
        for receiver in self.receivers.values():
            for series, frames in self.iter_unreadable_repeats(receiver):
                if series.collection_id == frame_set_id:
                    bitmaps.add_numbers(receiver.droppable_quarantined, series, frames & verified_frames)

    def find_quarantined_frames(self, frame_set_id: int) -> BitMap:
        """Return the frames with a quarantined copy in a session whose final report is unknown."""
        return bitmaps.compute_union(
            numbers
            for receiver in self.receivers.values()
            for series, numbers in receiver.quarantined.items()
            if series.collection_id == frame_set_id and series.holds_frames and series not in self.reported_series
        )

    def list_unclaimed_series(self, collection_id: int) -> list[Series]:
        return [series for series in self.unclaimed if series.collection_id == collection_id]

    def list_writable_receivers(self) -> list[Receiver]:
        return [receiver for receiver in self.receivers.values() if receiver.is_writable]

    def list_draining_receivers(self) -> list[Receiver]:
        draining = ReceiverState.DRAINING  # Each tick calls this, and the lookup costs more than the comparison.
        return [receiver for receiver in self.receivers.values() if receiver.info.state is draining]

    def encode_down_receivers(self) -> bytes:
        """Return `Answer.down_receivers`."""
        if self._down_receivers is None:
            indexes = BitMap(index for index, each in enumerate(self.receivers.values()) if each.is_reported_down)
            self._down_receivers = bitmaps.serialize_bitmap(indexes) if indexes else b""
        return self._down_receivers

    def has_all_inventories(self) -> bool:
        """Whether each receiver has sent its inventory since the takeover, or has timed out."""
        return not any(receiver.is_awaited for receiver in self.receivers.values())

    def withdraw_copies(self, receiver: Receiver, series: Series, numbers: BitMap) -> None:
        """Stop counting copies that `receiver` is told to drop."""
        bitmaps.remove_numbers(receiver.inventory, series, numbers)
        bitmaps.add_numbers(receiver.dropping, series, numbers)
        self.mark_dirty(series, numbers)

    def mark_dirty(self, series: Series, numbers: BitMap, may_have_lost_copy: bool = False) -> None:
        if numbers:
            self.updated_collection_ids.add(series.collection_id)
        self._dirty.add_numbers(series, numbers, may_have_lost_copy)

    def record_new_copies(self, receiver: Receiver, series: Series, numbers: BitMap) -> None:
        """Call after `receiver` has listed `numbers`. Only the settled records among them need an assessment."""
        if not receiver.is_up:
            self.mark_dirty(series, numbers)
            return
        self.updated_collection_ids.add(series.collection_id)
        required = numbers & self.required[series] if series in self.required else BitMap()
        if required:
            self.mark_dirty(series, required - self.unsettled[series] if series in self.unsettled else required)
        if len(required) < len(numbers):
            self._classify_unrequired(series, numbers - required)

    def _classify_unrequired(self, series: Series, numbers: BitMap) -> None:
        """A receiver that is up holds each of `numbers`, and none of them is required."""
        if droppable := numbers & self.get_droppable_records(series):
            bitmaps.add_numbers(self.droppable, series, droppable)
            numbers = numbers - droppable
        bitmaps.add_numbers(self.unclaimed, series, numbers)

    def mark_receiver_dirty(self, receiver: Receiver) -> None:
        """Call after a change to the state, liveness or failure domain of `receiver`, and around a new inventory."""
        self._down_receivers = None
        self.may_have_lost_copies = True
        self.receiver_change_count += 1
        self.updated_collection_ids.update(receiver.inventory.series_by_collection)
        for series, numbers in (*receiver.inventory.items(), *receiver.quarantined.items()):
            self._dirty.add_inventory(series, numbers)
        domains = {other.info.failure_domain for other in self.receivers.values() if other.counts_as_replica}
        copy_count = min(max(len(domains), COPY_COUNT), METADATA_COPY_COUNT)
        if copy_count != self.metadata_copy_count:
            self.metadata_copy_count = copy_count
            for series, numbers in self.metadata.items():
                self.mark_dirty(series, numbers)

    def has_inventories_since(self, position: Position) -> bool:
        """Whether every live receiver has sent a complete inventory that was built after `position` was confirmed."""
        return all(applied_position >= position for applied_position in self._iter_applied_positions())

    def _iter_applied_positions(self) -> Iterator[Position]:
        return (
            receiver.applied_position
            for receiver in self.receivers.values()
            if (receiver.is_up or receiver.is_awaited) and not receiver.is_retired
        )

    @property
    def pacing_delay(self) -> float:
        """The seconds by which routine syncs are further apart than in a small cluster, where this is 0."""
        return compute_sync_interval(len(self.receivers)) - MIN_SYNC_INTERVAL

    def settle_due_records(self, now: float) -> None:
        """Settle at most every `pacing_delay`, because an assessment costs as much for one record as for hundreds."""
        if now >= self._settlement_time + self.pacing_delay or self.settled_position < self.load_position:
            self._settlement_time = now
            self._dirty.due_time = now if self.pacing_delay and not self.lost else math.inf
            self.settle_records()

    def settle_records(self) -> None:
        self.settled_position = min(self._iter_applied_positions(), default=LAST_POSITION)
        while self._unsettled_by_position and self._unsettled_by_position[0][0] <= self.settled_position:
            position, records = self._unsettled_by_position.popleft()
            for series, numbers in records.items():
                bitmaps.remove_numbers(self.unsettled, series, numbers)
                self.mark_dirty(series, numbers, may_have_lost_copy=position <= self.load_position)

    def assess_dirty_series(self, now: float) -> None:
        """Take the timer's step at the service time `now`, and renew the budget of requests."""
        self._dirty.now, self._remaining_budget = now, ASSESSMENT_BUDGET
        self.assess_any_series()
        self._remaining_budget = ASSESSMENT_BUDGET

    def assess_any_series(self) -> None:
        """Assess as many dirty records as the budget allows."""
        while self._remaining_budget > 0 and (series := self._dirty.find_due_series()):
            self._assess_slice(series)

    def assess_series(self, series: Series) -> None:
        """Assess as many dirty records of `series` as the budget allows."""
        while self._remaining_budget > 0 and self._dirty.is_due(series):
            self._assess_slice(series)

    def select_assessed(self, series: Series, numbers: BitMap) -> BitMap:
        """Return the `numbers` whose last assessment is current."""
        return numbers - self._dirty.select_marked(series, numbers)

    def find_possibly_unclaimed(self, series: Series) -> BitMap:
        """Return the unclaimed records of `series`, and the records that its receivers have listed since."""
        return self.unclaimed.get(series, BitMap()) | self._dirty.find_listed_numbers(series)

    def is_assessment_overdue(self, series_list: Iterable[Series] | None = None) -> bool:
        """Return whether the counts of copies may lack a loss, or are old. None stands for every series."""
        candidates = self._dirty.series if series_list is None else self._dirty.series & set(series_list)
        return any(self._dirty.is_overdue(series) for series in candidates if series in self.required)

    def count_unassessed_records(self, series_list: Iterable[Series] | None = None) -> int:
        """Return an upper bound for the required records that are unsettled or dirty. None stands for every series."""
        if series_list is None and len(self.unsettled) + len(self._dirty.series) > MAX_COUNTED_SERIES_COUNT:
            return count_records(self.required)
        candidates = self.unsettled.keys() | self._dirty.series if series_list is None else series_list
        return sum(
            min(
                len(self.required[series]),
                len(self.unsettled.get(series, ())) + self._dirty.estimate_marked_count(series),
            )
            for series in candidates
            if series in self.required and (series in self.unsettled or series in self._dirty.series)
        )

    def _assess_slice(self, series: Series) -> None:
        self.updated_collection_ids.add(series.collection_id)
        container_cost = max(len(self.receivers), MIN_CONTAINER_COST)
        numbers, container_count = self._dirty.take_numbers(series, max(self._remaining_budget // container_cost, 1))
        self._remaining_budget -= container_cost * (1 + container_count)
        required, held = self.required.get(series, BitMap()), BitMap()
        if unrequired := numbers - required:
            held = bitmaps.compute_union(
                unrequired & inventory[series]
                for receiver in self.receivers.values()
                for inventory in (receiver.inventory, receiver.quarantined)
                if series in inventory and receiver.is_up
            )
            bitmaps.remove_numbers(self.droppable, series, unrequired)
            bitmaps.remove_numbers(self.unclaimed, series, unrequired)
        if held:
            self._classify_unrequired(series, held)
        if numbers := (numbers & required) - self.unsettled.get(series, BitMap()):
            holders = [
                receiver
                for receiver in self.receivers.values()
                if series in receiver.inventory and numbers.intersect(receiver.inventory[series])
            ]
            previously_lost = numbers & self.lost.get(series, BitMap())
            outcomes = self._assess_records(series, numbers, holders)
            for inventory, members in zip(self.assessments, outcomes, strict=True):
                bitmaps.remove_numbers(inventory, series, numbers)
                bitmaps.add_numbers(inventory, series, members)
            lost = numbers & self.lost.get(series, BitMap())
            if lost != previously_lost:
                self._changed_collection_ids.add(series.collection_id)
            if not lost <= previously_lost:
                for receiver in self.receivers.values():
                    receiver.awaited_message_count = 2

    def _assess_records(self, series: Series, numbers: BitMap, holders: list[Receiver]) -> tuple[BitMap, ...]:
        """Return the members of each of `assessments` among the required `numbers`."""
        readable = [receiver for receiver in holders if receiver.is_readable]
        replicas = [receiver for receiver in holders if receiver.counts_as_replica]
        writable = [receiver for receiver in holders if receiver.is_writable]
        once, twice = find_copies(series, numbers, readable)
        replicated = twice if replicas == readable else find_copies(series, numbers, replicas)[1]
        if any(receiver.has_hung_disk for receiver in readable):
            twice = find_second_copies(series, numbers, readable)
        if any(series in receiver.unreadable for receiver in readable):
            once = find_readable_copies(series, numbers, readable)
        if repairable := numbers - replicated:
            repairable = find_copies(series, repairable, [receiver for receiver in holders if receiver.is_up], 1)[0]
        surplus = self._find_surplus(series, replicated, writable, COPY_COUNT)
        below_target = metadata = replicated & self.metadata.get(series, BitMap())
        if metadata:
            below_target = metadata - find_copies(series, metadata, replicas, self.metadata_copy_count)[-1]
            surplus = (surplus - metadata) | self._find_surplus(series, metadata, writable, self.metadata_copy_count)
        return once - twice, numbers - once, repairable, below_target, surplus

    def _find_surplus(self, series: Series, numbers: BitMap, holders: list[Receiver], copy_count: int) -> BitMap:
        candidates = BitMap()
        if len(holders) > copy_count:
            candidates = count_overlaps((numbers & holder.inventory[series] for holder in holders), copy_count + 1)[-1]
        for receiver in self.receivers.values():
            if series in receiver.quarantined and receiver.is_writable:
                candidates |= numbers & receiver.quarantined[series]
        return find_copies(series, candidates, holders, copy_count)[-1] if candidates else candidates

    def count_unlisted_domains(self, collection_id: int | None = None) -> int:
        """Count the failure domains of `list_absent_receivers`."""
        return len({receiver.info.failure_domain for receiver in self.list_absent_receivers(collection_id)})

    def list_absent_receivers(self, collection_id: int | None = None) -> list[Receiver]:
        """Return those that may hold copies which no current inventory lists: they are down, or lack a disk.

        Unreadable segments of `collection_id` count too, but only once two failure domains are affected.
        """
        receivers = [
            receiver
            for receiver in self.receivers.values()
            if not (receiver.is_retired or receiver.disk_ids is None)
            and (not receiver.has_listed_all_disks or collection_id in receiver.unreadable_collection_ids)
        ]
        if len({receiver.info.failure_domain for receiver in receivers}) > 1:
            return receivers
        return [receiver for receiver in receivers if not receiver.has_listed_all_disks]

    @property
    def is_loss_final(self) -> bool:
        """Whether no receiver or disk can return with a copy of a lost record."""
        has_hung_reads = any(receiver.is_readable and receiver.has_hung_reads for receiver in self.receivers.values())
        return not (has_hung_reads or self.list_absent_receivers() or self.has_outdated_losses())

    def has_outdated_losses(self) -> bool:
        """Return whether a record counts as lost, although its copies have changed since that assessment."""
        for series in self.lost.keys() & self._dirty.series if self.lost else ():
            self.assess_series(series)
            if self._dirty.select_marked(series, self.lost.get(series, BitMap())):
                return True
        return False

    @property
    def may_abandon_parts(self) -> bool:
        """Whether a lost packed part may be given up: no read error may still pass, and no copy may be unreported."""
        return self.is_loss_final and not any(
            receiver.is_retrying_reads or receiver.awaited_message_count
            for receiver in self.receivers.values()
            if receiver.is_up
        )

    def is_object_lost(self, pointer: ObjectPointer) -> bool:
        if pointer.series not in self.lost:
            return False
        self.assess_series(pointer.series)
        if pointer.row[0] not in self.lost.get(pointer.series, ()):
            return False
        readable = (receiver for receiver in self.receivers.values() if receiver.is_readable)
        outdated = self._dirty.select_marked(pointer.series, BitMap([pointer.row[0]]))
        return not (outdated and find_readable_copies(pointer.series, outdated, readable))

    def is_object_quarantined(self, pointer: ObjectPointer) -> bool:
        """Return whether a receiver has an unreadable copy. It keeps trying that copy, which may return at any time."""
        return any(pointer.row[0] in each.quarantined.get(pointer.series, ()) for each in self.receivers.values())

    def find_hung_records(self, series: Series) -> BitMap:
        """Return the required records that are not lost, but whose every copy may be on a disk with a hung read."""
        hung_receivers = [each for each in self.receivers.values() if each.has_hung_reads]
        if not any(each.is_readable and series in each.inventory for each in hung_receivers):
            return BitMap()
        holders = [each for each in self.receivers.values() if each.is_readable and series in each.inventory]
        required = self.required.get(series, BitMap()) - self.unsettled.get(series, BitMap())
        numbers = find_readable_copies(series, required, holders)
        for holder in holders:
            if holder.cached_only is not None:
                numbers -= find_readable_copies(series, numbers - holder.cached_only.get(series, BitMap()), [holder])
        return numbers

    def count_unreported_single_copies(self, frame_set_id: int) -> int:
        inventory = self.unreported_single_copies
        return sum(len(frames) for series, frames in inventory.items() if series.collection_id == frame_set_id)

    def find_lost_frames(self, frame_set_id: int) -> BitMap:
        for series in self.list_series(frame_set_id):
            if series.holds_frames:
                self.assess_series(series)
        return self.get_lost_frames(frame_set_id)

    def get_lost_frames(self, frame_set_id: int) -> BitMap:
        """Return the frames that the assessments so far have found lost."""
        lost_series = (series for series in self.list_series(frame_set_id) if series in self.lost)
        return bitmaps.compute_union(self.lost[series] for series in lost_series if series.holds_frames)

    def list_doubtful_collections(self) -> set[int]:
        """Return the collections with a record that lacks two copies, or whose copies are yet to be counted."""
        deficits = (self.under_replicated, self.unreported_single_copies, self.lost)
        inventories = (*deficits, self._dirty.series)
        return {series.collection_id for inventory in inventories for series in inventory}
