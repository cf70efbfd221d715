"""Where the frames and results of each run have a copy outside the cluster.

The files are the truth, and these records cache it. A record says that a copy was whole when it was last seen. Whoever
is about to rely on one verifies it again.
"""

import functools
from collections import defaultdict
from dataclasses import dataclass, field

import xxhash
from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from wedgeline.formats.export_layout import get_results_file_name
from wedgeline.protocol.control import FrameLocation, HostPath, RunInfo
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.batches import BatchQueue

BLOCK_SIZE = 1 << 16  # A block is one roaring container, of at most 8 KiB.
NO_FRAMES = FrozenBitMap()
RELEASED_BITMAP_ID = 0
DISCARDED_BITMAP_ID = 1
PROTECTED_BITMAP_ID = 2
LINK_BITMAP_ID = 5  # Format 3 had other bitmaps with the ids 3 and 4.
STUB_BITMAP_OFFSET = 1 << 62  # The id of a directory plus this offset is the id of its bitmap of stubs.


def compute_bitmap_checksum(numbers: BitMap) -> int:
    """Equal sets can have different serializations, so this covers the bounds of their ranges."""
    return xxhash.xxh3_64_intdigest(b"".join(bounds.to_array() for bounds in bitmaps.find_range_bounds(numbers)))


@dataclass
class StoredBitmap:
    """Frame numbers that are persisted in blocks, so that the cost of a change does not grow with the run."""

    frame_set_id: int
    bitmap_id: int
    numbers: BitMap = field(default_factory=BitMap)

    @functools.cached_property
    def checksum(self) -> int:
        return compute_bitmap_checksum(self.numbers)

    def update_numbers(
        self, batches: BatchQueue, added: AbstractBitMap = NO_FRAMES, removed: AbstractBitMap = NO_FRAMES
    ) -> None:
        """A number in both `added` and `removed` is added. Each block is a group of its own."""
        changed = BitMap((added - self.numbers) | ((removed - added) & self.numbers))
        self.numbers ^= changed
        while changed:
            vars(self).pop("checksum", None)
            block_index = changed.min() // BLOCK_SIZE
            block = bitmaps.create_range(block_index * BLOCK_SIZE, (block_index + 1) * BLOCK_SIZE)
            changed -= block
            data = bitmaps.serialize_bitmap(self.numbers & block)
            batches.put_record(schema.BitmapBlockRecord(self.frame_set_id, self.bitmap_id, block_index, data))
            batches.end_group()


@dataclass
class FrameCopies:
    frame_set_id: int
    archives: dict[int, schema.ArchiveRecord]  # This is the same dictionary as `FileCopies.archives`.
    # The directories are keyed by id, oldest first.
    directories: dict[int, schema.DirectoryRecord] = field(default_factory=dict)
    stored_bitmaps: dict[int, StoredBitmap] = field(default_factory=dict)

    def get_bitmap(self, bitmap_id: int) -> StoredBitmap:
        """The bitmap with the id of a directory holds the frames that were verified there."""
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
        """Frames that are never discarded: a deleted run's results may name them as hits, or they were sent again."""
        return self.get_bitmap(PROTECTED_BITMAP_ID)

    def get_frames(self, directory: schema.DirectoryRecord | None) -> BitMap:
        return self.get_bitmap(directory.directory_id).numbers if directory else BitMap()

    def get_stubs(self, directory: schema.DirectoryRecord) -> StoredBitmap:
        """The frames of which the directory has ever held only the metadata. Version 0.2.0 kept none."""
        return self.get_bitmap(directory.directory_id + STUB_BITMAP_OFFSET)

    @property
    def links(self) -> StoredBitmap:
        """A frame of each wedge whose primary path may ever have been a link file, in any archive or export.

        All directories share this bitmap, because a user can move one, and because one path can be an export at one
        time and a directory of an archive at another.
        """
        return self.get_bitmap(LINK_BITMAP_ID)

    def list_other_directories(self, archive_id: int | None) -> list[schema.DirectoryRecord]:
        """Return the directories in other archives, except in a forgotten one whose path a later archive has taken."""

        def is_replaced(archive: schema.ArchiveRecord) -> bool:
            others = (other for other in self.archives.values() if other.archive_id > archive.archive_id)
            return archive.is_forgotten and any(other.has_path(archive.paths[0]) for other in others)

        records = (record for record in self.list_archive_directories() if record.archive_id != archive_id)
        return [record for record in records if not is_replaced(self.archives[record.archive_id or 0])]

    def find_frames_elsewhere(self, archive_id: int | None) -> BitMap:
        """Return the released frames that only other archives hold. They stay there."""
        frames = bitmaps.compute_union(map(self.get_frames, self.list_other_directories(archive_id)))
        return frames and (frames & self.released.numbers) - self.find_archived_frames(archive_id)

    def list_archive_directories(self, archive_id: int | None = None) -> list[schema.DirectoryRecord]:
        """Return the directories in one archive, or in any."""
        records = self.directories.values()
        return [record for record in records if record.archive_id and archive_id in (None, record.archive_id)]

    def find_directory(self, run: RunInfo, archive_id: int) -> schema.DirectoryRecord | None:
        records = self.list_archive_directories(archive_id)
        return next((record for record in records if record.run_id == run.run_id and record.has_names_of(run)), None)

    def locate_directory(self, record: schema.DirectoryRecord) -> list[FrameLocation]:
        """Return one location for each path at which an archiver has had the archive."""
        paths, marker_id = [record.export_path] if record.export_path else [], ""
        if archive := self.archives.get(record.archive_id or 0):
            paths, marker_id = [path.join_name(record.name) for path in archive.paths], archive.marker_id
        names = record.run_name, record.wedge_size, record.data_name
        return [FrameLocation(path, *names, record.run_id, record.directory_id, marker_id) for path in paths]

    def list_locations(self) -> list[FrameLocation]:
        """Return the locations of all directories, newest first."""
        return [
            location for record in reversed(self.directories.values()) for location in self.locate_directory(record)
        ]

    def find_archived_frames(self, archive_id: int | None = None) -> BitMap:
        return bitmaps.compute_union(map(self.get_frames, self.list_archive_directories(archive_id)))

    def find_readable_frames(self) -> BitMap:
        """Return the archived frames, less those that are only in directories which the scrub cannot read."""
        records = (record for record in self.list_archive_directories() if not record.is_unreadable)
        return bitmaps.compute_union(map(self.get_frames, records))

    def find_run_frames(self, run_id: int) -> BitMap:
        """Return the frames in the archive directories of one run."""
        records = self.list_archive_directories()
        return bitmaps.compute_union(self.get_frames(record) for record in records if record.run_id == run_id)

    def lacks_objects(self, run_id: int) -> bool:
        """Whether a released result, attachment or stub was missed, and no run job has found them all since."""
        return any(record.lacks_objects for record in self.list_archive_directories() if record.run_id == run_id)

    def find_released_stubs(self) -> BitMap:
        stubs = bitmaps.compute_union(self.get_stubs(record).numbers for record in self.list_archive_directories())
        return stubs & self.discarded.numbers & self.released.numbers

    def find_absent_stubs(self, directory: schema.DirectoryRecord) -> BitMap:
        """Return the released frames whose metadata `directory` lacks, except those that stay in another archive."""
        frames = self.find_released_stubs() - self.get_stubs(directory).numbers - self.get_frames(directory)
        for other in self.list_other_directories(directory.archive_id) if frames else ():
            frames -= self.get_stubs(other).numbers
        return frames

    def find_run_stubs(self, run_id: int) -> BitMap:
        """Return the released stubs in the archive directories of one run."""
        records = (record for record in self.list_archive_directories() if record.run_id == run_id)
        return self.find_released_stubs() & bitmaps.compute_union(self.get_stubs(record).numbers for record in records)

    def find_earlier_frames(self) -> dict[int, BitMap]:
        """Return the released frames that the present archive lacks, by the id of each directory that holds them."""
        records = self.list_archive_directories()
        present = (record for record in records if self.archives[record.archive_id or 0].is_present)
        absent = self.released.numbers - bitmaps.compute_union(map(self.get_frames, present))
        return {record.directory_id: frames for record in records if (frames := absent & self.get_frames(record))}

    def find_unreadable_directory(self) -> str | None:
        """Return the path of a directory that the scrub cannot read, and that holds the only copy of a frame."""
        records = self.list_archive_directories()
        for record in filter(lambda record: record.is_unreadable, records):
            readable = self.find_readable_frames()
            if (self.get_frames(record) & self.released.numbers) - self.discarded.numbers - readable:
                return self.locate_directory(record)[0].directory.format_path()
        return None

    @property
    def is_damaged(self) -> bool:
        """Whether the archive lacks or may lack a released record."""
        has_lost_frames = bool(self.released.numbers and self.find_lost_frames())
        return has_lost_frames or any(each.lacks_objects or each.is_unreadable for each in self.directories.values())

    def find_lost_frames(self) -> BitMap:
        """Return the released frames that a later read found in no archive file."""
        return (self.released.numbers - self.discarded.numbers) - self.find_archived_frames()


class FileCopies:
    def __init__(self) -> None:
        self._frame_copies: dict[int, FrameCopies] = {}
        # This maps a run id to its exported results files, oldest first.
        self.result_files: defaultdict[int, list[HostPath]] = defaultdict(list)
        # The archives are keyed by id. The earlier ones still hold released records.
        self.archives: dict[int, schema.ArchiveRecord] = {}

    @property
    def archive(self) -> schema.ArchiveRecord | None:
        """The archive that archivers write to."""
        return next((record for record in self.archives.values() if record.is_present), None)

    def get_frame_copies(self, frame_set_id: int) -> FrameCopies:
        if frame_set_id not in self._frame_copies:
            self._frame_copies[frame_set_id] = FrameCopies(frame_set_id, self.archives)
        return self._frame_copies[frame_set_id]

    def list_directories(self, archive_id: int) -> list[schema.DirectoryRecord]:
        return [record for each in self._frame_copies.values() for record in each.list_archive_directories(archive_id)]

    def describe_archives(self) -> list[tuple[object, ...]]:
        """Return the fields of the archives on which the plan and the status of every frame set depend."""
        return [
            (key, each.is_present, each.is_forgotten, each.keeps_only_hits, *(path.path for path in each.paths))
            for key, each in self.archives.items()
        ]

    def list_result_files(self, run: RunInfo) -> list[HostPath]:
        """Return the results files of `run` in the archives, and then the exported ones, newest first."""
        archived_files = [
            location.directory.join_name(get_results_file_name(run.archive_name))
            for location in self.get_frame_copies(run.frame_set_id).list_locations()
            if location.marker_id and location.run_id == run.run_id
        ]
        return list(dict.fromkeys(archived_files + self.result_files[run.run_id][::-1]))

    def restore_record(self, record: schema.Record) -> None:
        match record:
            case schema.ArchiveRecord():
                self.archives[record.archive_id] = record
            case schema.DirectoryRecord():
                self.get_frame_copies(record.frame_set_id).directories[record.directory_id] = record
            case schema.BitmapBlockRecord():
                bitmap = self.get_frame_copies(record.frame_set_id).get_bitmap(record.bitmap_id)
                bitmap.numbers |= decode_bitmap(record.numbers)
            case schema.ResultFilesRecord():
                self.result_files[record.run_id] = record.files

    def forget_collection(self, collection_id: int) -> None:
        self._frame_copies.pop(collection_id, None)
        self.result_files.pop(collection_id, None)
