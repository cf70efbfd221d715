"""Where the frames and results of each run have a copy outside the cluster.

A record says that a copy was whole when it was verified. Whoever is about to rely on one verifies it again.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from wedgeline.protocol.control import FrameLocation, HostPath
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.batches import BatchQueue

BLOCK_SIZE = 1 << 16  # One roaring container, of at most 8 KiB.
NO_FRAMES = FrozenBitMap()
RELEASED_BITMAP_ID = 0
DISCARDED_BITMAP_ID = 1
PROTECTED_BITMAP_ID = 2


@dataclass
class StoredBitmap:
    """Frame numbers that are persisted in blocks, so that the cost of a change does not grow with the run."""

    frame_set_id: int
    bitmap_id: int
    numbers: BitMap = field(default_factory=BitMap)

    def update_numbers(
        self, batches: BatchQueue, added: AbstractBitMap = NO_FRAMES, removed: AbstractBitMap = NO_FRAMES
    ) -> None:
        """A number in both `added` and `removed` is added. Each block is a group of its own."""
        changed = BitMap((added - self.numbers) | ((removed - added) & self.numbers))
        self.numbers ^= changed
        while changed:
            block_index = changed.min() // BLOCK_SIZE
            block = bitmaps.create_range(block_index * BLOCK_SIZE, (block_index + 1) * BLOCK_SIZE)
            changed -= block
            data = bitmaps.serialize_bitmap(self.numbers & block)
            batches.put_record(schema.BitmapBlockRecord(self.frame_set_id, self.bitmap_id, block_index, data))
            batches.end_group()


@dataclass
class FrameCopies:
    frame_set_id: int
    directories: dict[int, schema.ExportDirectoryRecord] = field(default_factory=dict)  # By id, oldest first.
    stored_bitmaps: dict[int, StoredBitmap] = field(default_factory=dict)

    def get_bitmap(self, bitmap_id: int) -> StoredBitmap:
        """The bitmap with the id of a directory holds the frames that were verified there.

        That with the id of a session holds its `ReplicaPolicy.resendable` frames.
        """
        if bitmap_id not in self.stored_bitmaps:
            self.stored_bitmaps[bitmap_id] = StoredBitmap(self.frame_set_id, bitmap_id)
        return self.stored_bitmaps[bitmap_id]

    @property
    def released(self) -> StoredBitmap:
        return self.get_bitmap(RELEASED_BITMAP_ID)

    @property
    def discarded(self) -> StoredBitmap:
        return self.get_bitmap(DISCARDED_BITMAP_ID)

    @property
    def protected(self) -> StoredBitmap:
        """Frames that are never discarded, because the exported results of a deleted run may name them as hits."""
        return self.get_bitmap(PROTECTED_BITMAP_ID)

    def list_locations(self) -> list[FrameLocation]:
        """Newest first."""
        return list(dict.fromkeys(record.location for record in reversed(self.directories.values())))

    def find_archived_frames(self, archive_id: int | None = None) -> BitMap:
        """Return the frames in one archive, or in any."""
        return bitmaps.compute_union(
            self.get_bitmap(record.directory_id).numbers
            for record in self.directories.values()
            if record.archive_id is not None and archive_id in (None, record.archive_id)
        )

    def find_lost_frames(self) -> BitMap:
        """Return the released frames that a later verification found in no file."""
        return (self.released.numbers - self.discarded.numbers) - self.exported_frames

    @property
    def exported_frames(self) -> BitMap:
        return bitmaps.compute_union(self.get_bitmap(directory_id).numbers for directory_id in self.directories)


class Copies:
    def __init__(self) -> None:
        self._frame_copies: dict[int, FrameCopies] = {}
        self._unlocated_frames: dict[int, BitMap] = {}  # By frame set id.
        self.result_files: defaultdict[int, list[HostPath]] = defaultdict(list)  # By run id, oldest first.
        self.archive: schema.ArchiveRecord | None = None
        self.archived_runs: dict[int, schema.ArchivedRunRecord] = {}

    def get_frame_copies(self, frame_set_id: int) -> FrameCopies:
        if frame_set_id not in self._frame_copies:
            self._frame_copies[frame_set_id] = FrameCopies(frame_set_id)
        return self._frame_copies[frame_set_id]

    def find_exported_frames(self, frame_set_id: int) -> BitMap:
        """Return the frames that status shows as exported. Those without a location permit no deletion."""
        copies = self.get_frame_copies(frame_set_id)
        return copies.exported_frames if copies.directories else self._unlocated_frames.get(frame_set_id, BitMap())

    def restore_record(self, record: schema.Record) -> None:
        match record:
            case schema.ExportRecord():
                self._unlocated_frames[record.frame_set_id] = decode_bitmap(record.frames)
            case schema.ExportDirectoryRecord():
                self.get_frame_copies(record.frame_set_id).directories[record.directory_id] = record
            case schema.BitmapBlockRecord():
                bitmap = self.get_frame_copies(record.frame_set_id).get_bitmap(record.bitmap_id)
                bitmap.numbers |= decode_bitmap(record.numbers)
            case schema.ResultFilesRecord():
                self.result_files[record.run_id] = record.files
            case schema.ArchiveRecord():
                self.archive = record
            case schema.ArchivedRunRecord():
                self.archived_runs[record.run_id] = record

    def forget_collection(self, collection_id: int) -> None:
        self._frame_copies.pop(collection_id, None)
        self._unlocated_frames.pop(collection_id, None)
        self.result_files.pop(collection_id, None)
        self.archived_runs.pop(collection_id, None)

    def describe_durable_state(self) -> object:
        frame_copies = self._frame_copies.values()
        return (
            {record.directory_id: record for copies in frame_copies for record in copies.directories.values()},
            {
                (bitmap.frame_set_id, bitmap.bitmap_id): bitmap.numbers
                for copies in frame_copies
                for bitmap in copies.stored_bitmaps.values()
                if bitmap.numbers
            },
            self._unlocated_frames,
            self.archive,
            self.archived_runs,
            {run_id: files for run_id, files in self.result_files.items() if files},
        )
