"""Which records must have two copies, and which receivers hold them.

Rules:
- `required` follows from durable state. Inventories are soft state, which receivers rebuild after a takeover.
- A record is reported to the registry before its receivers mention it. It is therefore *unsettled*, and is not
  judged, until every live receiver has sent a complete inventory that was built after the record became required.
- Copies are counted by failure domain, and only for the records whose copies may have changed.
"""

import itertools
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo, ReceiverState
from wedgeline.protocol.records import ID_COUNTER_BITS, ObjectPointer, RecordSet, Series, find_overlaps
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import RateMeter

ASSESSMENT_BUDGET = 1200  # Series times receivers in one step, which bounds it to some tens of milliseconds.

Inventory = dict[Series, BitMap]


@dataclass(eq=False)
class Receiver:
    info: ReceiverInfo
    disk_ids: list[str] | None = None  # None if it has never synced, and so has never accepted a write.
    inventory: Inventory = field(default_factory=dict)
    has_inventory: bool = False  # A stream has been completed in this epoch.
    collection_ids: set[int] = field(default_factory=set)  # Of `inventory`.
    stream_key: str = ""
    next_sequence: int = 0
    staged_inventory: Inventory | None = None  # A stream that is not complete yet.
    applied_position: Position = field(default_factory=Position)  # Of its last complete message.
    connection_id: int | None = None
    is_up: bool = False  # It is in contact, and `inventory` is current.
    is_awaited: bool = False  # It may be up, but has not sent its first inventory since the takeover.
    is_in_repair_delay: bool = False  # It is down, but its copies are not made again yet.
    deadline: float = 0.0  # The service time at which the one of those three states that it is in ends.
    drain_position: Position = field(default_factory=Position)
    health: ReceiverHealth | None = None
    write_rate: RateMeter = field(default_factory=RateMeter)

    @property
    def is_retired(self) -> bool:
        return self.info.state == ReceiverState.RETIRED

    @property
    def is_readable(self) -> bool:
        return self.is_up and not self.is_retired

    @property
    def counts_as_replica(self) -> bool:
        return self.info.state == ReceiverState.ACTIVE and (self.is_up or self.is_in_repair_delay)


def find_copies(series: Series, numbers: BitMap, receivers: Iterable[Receiver]) -> tuple[BitMap, BitMap]:
    """Return the `numbers` that `receivers` hold in at least one failure domain, and those in at least two."""
    by_domain: dict[str, BitMap] = {}
    for receiver in receivers:
        if series in receiver.inventory:
            bitmaps.add_numbers(by_domain, receiver.info.failure_domain, numbers & receiver.inventory[series])
    return find_overlaps(by_domain.values())


class Locations:
    def __init__(self) -> None:
        self.receivers: dict[str, Receiver] = {}
        self.required: Inventory = {}
        self._byte_counts: dict[int, dict[Series, int]] = {}  # Of the required records, by collection id.
        self.unsettled: Inventory = {}
        self._unsettled_by_position: deque[tuple[Position, Inventory]] = deque()
        self._dirty: Inventory = {}
        self._wholly_dirty: dict[Series, None] = {}
        # The results of `assess_series`.
        self.under_replicated: Inventory = {}  # One readable copy.
        self.lost: Inventory = {}  # No readable copy.
        self.repairable: Inventory = {}  # Fewer than two copies on receivers that stay, and a source that is up.

    def require_records(self, series: Series, numbers: BitMap, byte_count: int, position: Position) -> None:
        byte_counts = self._byte_counts.setdefault(series.collection_id, {})
        byte_counts[series] = byte_counts.get(series, 0) + byte_count
        if not self._unsettled_by_position or self._unsettled_by_position[-1][0] != position:
            self._unsettled_by_position.append((position, {}))
        for inventory in (self.required, self.unsettled, self._unsettled_by_position[-1][1]):
            bitmaps.add_numbers(inventory, series, numbers)

    def require_object(self, pointer: ObjectPointer, position: Position) -> None:
        numbers = BitMap([pointer.row[0]])
        if not numbers <= self.required.get(pointer.series, BitMap()):
            self.require_records(pointer.series, numbers, pointer.size, position)

    def require_new_objects(self, collection_id: int, sizes: dict[int, int], position: Position) -> None:
        """`sizes` is by object id. One bitmap operation for each series keeps the takeover of a long run short."""
        for origin, group in itertools.groupby(sorted(sizes), lambda object_id: object_id >> ID_COUNTER_BITS):
            object_ids = list(group)
            numbers = BitMap([object_id - (origin << ID_COUNTER_BITS) for object_id in object_ids])
            byte_count = sum(map(sizes.__getitem__, object_ids))
            self.require_records(Series(collection_id, origin), numbers, byte_count, position)

    def release_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        """Stop requiring these frames at their present addresses."""
        for series in self.list_series(frame_set_id):
            if series.holds_frames and (released := numbers & self.required[series]):
                self._byte_counts[frame_set_id][series] -= len(released) * self.get_mean_size(series)
                for inventory in (self.required, self.under_replicated, self.lost, self.repairable):
                    bitmaps.remove_numbers(inventory, series, released)

    def release_collection(self, collection_id: int) -> None:
        for series in self._byte_counts.pop(collection_id, {}):
            for inventory in (self.required, self.under_replicated, self.lost, self.repairable):
                inventory.pop(series, None)

    def list_series(self, collection_id: int) -> list[Series]:
        return [series for series in self._byte_counts.get(collection_id, {}) if series in self.required]

    def list_required(self, collection_id: int) -> list[tuple[RecordSet, int]]:
        """Return each series of the collection with its byte count."""
        return [
            (RecordSet(series, bitmaps.serialize_bitmap(self.required[series])), byte_count)
            for series, byte_count in self._byte_counts.get(collection_id, {}).items()
            if series in self.required
        ]

    def get_mean_size(self, series: Series) -> int:
        """Return 0 if `series` has no required record."""
        if series not in self.required:
            return 0
        return self._byte_counts[series.collection_id][series] // len(self.required[series])

    def mark_dirty(self, series: Series, numbers: BitMap) -> None:
        if series in self.required:
            bitmaps.add_numbers(self._dirty, series, numbers)

    def mark_receiver_dirty(self, receiver: Receiver) -> None:
        self._wholly_dirty.update(dict.fromkeys(receiver.inventory))

    def settle_records(self) -> None:
        live_receivers = [
            receiver
            for receiver in self.receivers.values()
            if (receiver.is_up or receiver.is_awaited) and not receiver.is_retired
        ]
        position = min((receiver.applied_position for receiver in live_receivers), default=None)
        while self._unsettled_by_position and (position is None or self._unsettled_by_position[0][0] <= position):
            for series, numbers in self._unsettled_by_position.popleft()[1].items():
                bitmaps.remove_numbers(self.unsettled, series, numbers)
                self.mark_dirty(series, numbers)

    def assess_dirty_series(self) -> None:
        """Take one bounded step. The loss of a receiver dirties every run, and must not stall the coordinator."""
        limit = ASSESSMENT_BUDGET // max(len(self.receivers), 1)
        for series in list(itertools.islice(itertools.chain(self._dirty, self._wholly_dirty), limit)):
            self.assess_series(series)

    def count_unassessed_records(self) -> int:
        record_count = 0
        for series in (self.unsettled.keys() | self._dirty.keys() | self._wholly_dirty.keys()) & self.required.keys():
            required = self.required[series]
            pending = self.unsettled.get(series, BitMap()) | self._dirty.get(series, BitMap())
            record_count += (
                len(required) if series in self._wholly_dirty else required.intersection_cardinality(pending)
            )
        return record_count

    def assess_series(self, series: Series) -> None:
        numbers = self._dirty.pop(series, None)
        if series in self._wholly_dirty:
            del self._wholly_dirty[series]
            numbers = self.required.get(series)
        if numbers is None or series not in self.required:
            return
        numbers = (numbers & self.required[series]) - self.unsettled.get(series, BitMap())
        if not numbers:
            return
        holders = [receiver for receiver in self.receivers.values() if series in receiver.inventory]
        readable = [receiver for receiver in holders if receiver.is_readable]
        staying = [receiver for receiver in holders if receiver.counts_as_replica]
        once, twice = find_copies(series, numbers, readable)
        deficient = numbers - (twice if staying == readable else find_copies(series, numbers, staying)[1])
        if deficient:
            deficient = find_copies(series, deficient, [receiver for receiver in holders if receiver.is_up])[0]
        for inventory, members in (
            (self.under_replicated, once - twice),
            (self.lost, numbers - once),
            (self.repairable, deficient),
        ):
            bitmaps.remove_numbers(inventory, series, numbers)
            bitmaps.add_numbers(inventory, series, members)

    def find_lost_frames(self, frame_set_id: int) -> BitMap:
        frame_series = [series for series in self.list_series(frame_set_id) if series.holds_frames]
        for series in frame_series:
            self.assess_series(series)
        return bitmaps.compute_union(self.lost[series] for series in frame_series if series in self.lost)
