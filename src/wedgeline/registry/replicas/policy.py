"""The target of each record: in how many failure domains it must have a copy.

| Records                                                 | Target                                       |
|---------------------------------------------------------|----------------------------------------------|
| Saved frames, at one address each, and accepted results | `COPY_COUNT` failure domains                 |
| Metadata: attachments and packed parts                  | Every domain, up to `METADATA_COPY_COUNT`    |
| Released and discarded frames, and orphaned objects     | None                                         |
| Any other record is *unclaimed*                         | Unknown: no copy is made, and none given up  |

Every target follows from durable state. That a record is absent from the registry never gives it the target none: a
writer may be about to report it, or a recovered registry may have forgotten it.
"""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ID_COUNTER_BITS, ObjectPointer, RecordSet, Series
from wedgeline.registry import bitmaps

COPY_COUNT = 2
METADATA_COPY_COUNT = 5

Inventory = dict[Series, BitMap]


def count_records(inventory: Inventory) -> int:
    return sum(map(len, inventory.values()))


class ReplicaPolicy(ABC):
    def __init__(self) -> None:
        self.required: Inventory = {}
        self.metadata: Inventory = {}  # A subset of `required`.
        self.orphans: Inventory = {}
        # Frames that were released before the session opened. It may be sending them again, so they are unclaimed.
        self.resendable: Inventory = {}
        self._discarded_frames: dict[int, BitMap] = {}  # By frame set id.
        self._byte_counts: dict[int, dict[Series, int]] = {}  # Of the required records, by collection id.

    @abstractmethod
    def _record_target_change(self, series: Series, numbers: BitMap, position: Position | None) -> None:
        """`numbers` are required from `position` on, or are not required if it is None."""

    @abstractmethod
    def list_unclaimed_series(self, collection_id: int) -> list[Series]:
        """Return the series of the collection in which receivers hold unclaimed records."""

    # Records that are needed

    def require_records(self, series: Series, numbers: BitMap, byte_count: int, position: Position) -> None:
        if series.holds_frames and (discarded := numbers & self.get_discarded_frames(series.collection_id)):
            byte_count -= byte_count * len(discarded) // len(numbers)
            numbers = numbers - discarded
        if not numbers:
            return
        byte_counts = self._byte_counts.setdefault(series.collection_id, {})
        byte_counts[series] = byte_counts.get(series, 0) + byte_count
        bitmaps.add_numbers(self.required, series, numbers)
        self._record_target_change(series, numbers, position)

    def require_object(self, pointer: ObjectPointer, position: Position) -> None:
        if pointer.row[0] not in self.required.get(pointer.series, ()):
            self.require_records(pointer.series, BitMap([pointer.row[0]]), pointer.size, position)

    def require_metadata(self, pointer: ObjectPointer, position: Position) -> None:
        """Require an attachment or a packed part."""
        numbers = BitMap([pointer.row[0]])
        self.require_object(pointer, position)
        bitmaps.add_numbers(self.metadata, pointer.series, numbers)
        self._record_target_change(pointer.series, numbers, position)

    def require_new_objects(self, collection_id: int, sizes: dict[int, int], position: Position) -> None:
        """`sizes` is by object id. One bitmap operation for each series keeps the takeover of a long run short."""
        for origin, group in itertools.groupby(sorted(sizes), lambda object_id: object_id >> ID_COUNTER_BITS):
            object_ids = list(group)
            numbers = BitMap([object_id - (origin << ID_COUNTER_BITS) for object_id in object_ids])
            byte_count = sum(map(sizes.__getitem__, object_ids))
            self.require_records(Series(collection_id, origin), numbers, byte_count, position)

    # Records that become unclaimed

    def stop_requiring_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        """Stop requiring these frames at their present addresses."""
        for series in self.list_series(frame_set_id):
            if series.holds_frames:
                self._stop_requiring_records(series, numbers)

    def stop_requiring_object(self, pointer: ObjectPointer) -> None:
        self._stop_requiring_records(pointer.series, BitMap([pointer.row[0]]))

    def stop_requiring_collection(self, collection_id: int) -> None:
        for series in self.list_series(collection_id):
            self._stop_requiring_records(series, self.required[series])
        self._byte_counts.pop(collection_id, None)
        self._discarded_frames.pop(collection_id, None)
        for series in [series for series in self.resendable if series.collection_id == collection_id]:
            del self.resendable[series]

    def _stop_requiring_records(self, series: Series, numbers: BitMap) -> None:
        if released := numbers & self.required.get(series, BitMap()):
            byte_counts = self._byte_counts[series.collection_id]
            byte_counts[series] -= byte_counts[series] * len(released) // len(self.required[series])
            for inventory in (self.required, self.metadata):
                bitmaps.remove_numbers(inventory, series, released)
            if series not in self.required:
                del byte_counts[series]
            self._record_target_change(series, released, None)

    # Records with the target none

    def discard_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        """Give these frames the target none, at every address. The caller persists that in this group."""
        bitmaps.add_numbers(self._discarded_frames, frame_set_id, numbers)
        self.get_discarded_frames(frame_set_id).run_optimize()
        self.stop_requiring_frames(frame_set_id, numbers)
        for series in self.list_unclaimed_series(frame_set_id):
            if series.holds_frames:
                self._record_target_change(series, numbers, None)

    def retain_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        """Undo `discard_frames`, for frames that have been stored again."""
        bitmaps.remove_numbers(self._discarded_frames, frame_set_id, numbers)

    def discard_objects(self, series: Series, numbers: BitMap) -> None:
        """Give these unclaimed objects the target none. The caller persists that in this group."""
        bitmaps.add_numbers(self.orphans, series, numbers)
        self._record_target_change(series, numbers, None)

    # Queries

    def get_discarded_frames(self, frame_set_id: int) -> BitMap:
        return self._discarded_frames.get(frame_set_id, BitMap())

    def get_discarded_records(self, series: Series) -> BitMap:
        """Return the numbers in `series` that have the target none."""
        if series in self.resendable:
            return self.get_discarded_frames(series.collection_id) - self.resendable[series]
        if series.holds_frames:
            return self.get_discarded_frames(series.collection_id)
        return self.orphans.get(series, BitMap())

    def list_series(self, collection_id: int) -> list[Series]:
        """Return the series of the collection that have required records."""
        return list(self._byte_counts.get(collection_id, ()))

    def iter_current_addresses(self, series: Series, numbers: BitMap) -> Iterator[tuple[Series, BitMap]]:
        """Yield the `numbers` of `series` that are *superseded*: frames that are required in another series."""
        for other in self.list_series(series.collection_id) if series.holds_frames and numbers else ():
            if other.holds_frames and other != series and (superseded := numbers & self.required[other]):
                yield other, superseded

    def list_required(self, collection_id: int) -> list[tuple[RecordSet, int]]:
        """Return each series of the collection with its byte count."""
        return [
            (RecordSet(series, bitmaps.serialize_bitmap(self.required[series])), byte_count)
            for series, byte_count in self._byte_counts.get(collection_id, {}).items()
        ]

    def get_mean_size(self, series: Series) -> int:
        """Return 0 if `series` has no required record."""
        if series not in self.required:
            return 0
        return self._byte_counts[series.collection_id][series] // len(self.required[series])
