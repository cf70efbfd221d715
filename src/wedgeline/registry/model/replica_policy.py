"""The target of each record: in how many failure domains it must have a copy.

| Records                                                 | Target                                       |
|---------------------------------------------------------|----------------------------------------------|
| Saved frames, at one address each, and accepted results | `COPY_COUNT` failure domains                 |
| Metadata: attachments, descriptors and packed parts     | Every domain, up to `METADATA_COPY_COUNT`    |
| Released frames and objects, and orphaned objects       | None                                         |
| Any other record is *unclaimed*                         | Unknown: no copy is made, and none given up  |

Every target follows from durable state. That a record is absent from the registry never gives it the target none: a
writer may be about to report it.

A released frame has the target none only in the series of a session that has given its final report. In any other, a
copy may be an acknowledged *repeat*, which its sender stored because the archive's file is lost. There, only the copies
that were listed at the release are dropped, once (`Receiver.released_copies`), and sealing saves any other again.
A quarantined repeat may become readable, so it is dropped only after the frame's archive file has been verified again.
A discarded frame has no such file, and its quarantined repeat is kept.
A final report does not count here if the session has reported a repeat that the inventories could not confirm.
A sealed session stores no repeat, so a frame that was required there until its release has the target none there too.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator

from pyroaring import BitMap

from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ObjectPointer, Series, split_object_id
from wedgeline.registry import bitmaps

COPY_COUNT = 2
METADATA_COPY_COUNT = 5

Inventory = dict[Series, BitMap]


def count_records(inventory: Inventory) -> int:
    return sum(map(len, inventory.values()))


def group_objects(pointers: Iterable[ObjectPointer]) -> Iterator[tuple[Series, BitMap, int]]:
    """Yield each series of `pointers`, with its numbers and its byte count."""
    sizes: dict[tuple[int, int], dict[int, int]] = {}
    for pointer in pointers:
        origin, number = split_object_id(pointer.object_id)
        sizes.setdefault((pointer.collection_id, origin), {})[number] = pointer.size
    return ((Series(*key), BitMap(group), sum(group.values())) for key, group in sizes.items())


def index_objects(pointers: Iterable[ObjectPointer]) -> Inventory:
    return {series: numbers for series, numbers, _ in group_objects(pointers)}


class ReplicaPolicy(ABC):
    def __init__(self) -> None:
        self.required: Inventory = {}
        self.metadata: Inventory = {}  # The metadata is a subset of `required`.
        self.orphans: Inventory = {}
        # These series belong to sessions with a final report and no unconfirmed repeat.
        self.reported_series: set[Series] = set()
        self.released_after_seal: Inventory = {}  # A sealed session required these frames until their release.
        self._released_frames: dict[int, BitMap] = {}  # The released frames are keyed by frame set id.
        self._released_objects: dict[int, Inventory] = {}  # The released objects are keyed by run id.
        # This holds the bytes of the required records, by collection id and series.
        self._byte_counts: dict[int, dict[Series, int]] = {}

    @abstractmethod
    def _record_target_change(self, series: Series, numbers: BitMap, position: Position | None) -> None:
        """`numbers` are required from `position` on, or are not required if it is None."""

    # Records that are needed

    def require_records(self, series: Series, numbers: BitMap, byte_count: int, position: Position) -> None:
        if not numbers:
            return
        byte_counts = self._byte_counts.setdefault(series.collection_id, {})
        byte_counts[series] = byte_counts.get(series, 0) + byte_count
        bitmaps.add_numbers(self.required, series, numbers)
        self._record_target_change(series, numbers, position)

    def require_object(self, pointer: ObjectPointer, position: Position) -> None:
        origin, number = split_object_id(pointer.object_id)
        series = Series(pointer.collection_id, origin)
        if number not in self.required.get(series, ()):
            self.require_records(series, BitMap([number]), pointer.size, position)

    def require_metadata(self, pointers: Iterable[ObjectPointer], position: Position) -> None:
        """Require attachments or packed parts."""
        for series, numbers, byte_count in group_objects(pointers):
            is_required = series in self.required and numbers <= self.required[series]
            bitmaps.add_numbers(self.metadata, series, numbers)
            self.require_records(series, numbers, 0 if is_required else byte_count, position)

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
        self._released_frames.pop(collection_id, None)
        for series in [series for series in self.released_after_seal if series.collection_id == collection_id]:
            del self.released_after_seal[series]
        self._released_objects.pop(collection_id, None)

    def _stop_requiring_records(self, series: Series, numbers: BitMap) -> None:
        if removed := numbers & self.required.get(series, BitMap()):
            byte_counts = self._byte_counts[series.collection_id]
            byte_counts[series] -= byte_counts[series] * len(removed) // len(self.required[series])
            for inventory in (self.required, self.metadata):
                bitmaps.remove_numbers(inventory, series, removed)
            if series not in self.required:
                del byte_counts[series]
            self._record_target_change(series, removed, None)

    # Records with the target none

    def release_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        """Stop requiring these frames. The caller persists that in this group, as for the next three."""
        bitmaps.add_numbers(self._released_frames, frame_set_id, numbers)
        self.get_released_frames(frame_set_id).run_optimize()
        self.stop_requiring_frames(frame_set_id, numbers)

    def retain_frames(self, frame_set_id: int, numbers: BitMap) -> None:
        """Undo `release_frames`, for frames that have been stored again."""
        bitmaps.remove_numbers(self._released_frames, frame_set_id, numbers)

    def release_objects(self, series: Series, numbers: BitMap) -> None:
        bitmaps.add_numbers(self._released_objects.setdefault(series.collection_id, {}), series, numbers)
        self._stop_requiring_records(series, numbers)

    def add_orphans(self, series: Series, numbers: BitMap) -> None:
        bitmaps.add_numbers(self.orphans, series, numbers)
        self._record_target_change(series, numbers, None)

    # Queries

    def get_released_frames(self, frame_set_id: int) -> BitMap:
        return self._released_frames.get(frame_set_id, BitMap())

    def get_released_objects(self, run_id: int) -> Inventory:
        return self._released_objects.get(run_id, {})

    def is_object_released(self, pointer: ObjectPointer) -> bool:
        return pointer.row[0] in self.get_released_objects(pointer.collection_id).get(pointer.series, ())

    def get_droppable_records(self, series: Series) -> BitMap:
        """Return the numbers in `series` that have the target none."""
        if series in self.released_after_seal and series not in self.reported_series:
            return self.get_released_frames(series.collection_id) & self.released_after_seal[series]
        if series.holds_frames:
            return self.get_released_frames(series.collection_id) if series in self.reported_series else BitMap()
        return self.orphans.get(series, BitMap()) | self.get_released_objects(series.collection_id).get(
            series, BitMap()
        )

    def list_series(self, collection_id: int) -> list[Series]:
        """Return the series of the collection that have required records."""
        return list(self._byte_counts.get(collection_id, ()))

    def iter_current_addresses(self, series: Series, numbers: BitMap) -> Iterator[tuple[Series, BitMap]]:
        """Yield the `numbers` of `series` that are *superseded*: frames that are required in another series."""
        for other in self.list_series(series.collection_id) if series.holds_frames and numbers else ():
            if other.holds_frames and other != series and (superseded := numbers & self.required[other]):
                yield other, superseded

    def get_mean_size(self, series: Series) -> int:
        """Return 0 if `series` has no required record."""
        numbers = self.required.get(series)
        return 0 if numbers is None else self._byte_counts[series.collection_id][series] // len(numbers)
