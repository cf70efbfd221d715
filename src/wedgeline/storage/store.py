"""The segment store of one receiver. Every method is thread-safe."""

import itertools
import os
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.errors import ConfigurationError, DiskFullError, StorageError
from wedgeline.protocol.records import Series
from wedgeline.protocol.tables import IndexArray, Mask, RecordArray
from wedgeline.storage import files
from wedgeline.storage.appender import Appender, Write
from wedgeline.storage.binding import RegistryBinding
from wedgeline.storage.catalog import Catalog, ChangeCallback
from wedgeline.storage.directory import DataDirectory, describe_full_disk, describe_problems
from wedgeline.storage.duplicates import resolve_duplicates
from wedgeline.storage.reader import ReadPlan, RecordReader, ScanResult
from wedgeline.storage.reclaimer import Reclaimer
from wedgeline.storage.recovery import RecoveredPage, SegmentRecovery
from wedgeline.storage.segment import DROPPED_SUFFIX, QUARANTINED_SUFFIX, SEGMENT_SUFFIX, Segment, parse_segment_name
from wedgeline.storage.segment_files import SegmentFiles
from wedgeline.storage.spool_file import SpoolFile
from wedgeline.storage.writer import BufferOwner, DoneCallback, EntryLocation, handle_write_error

__all__ = ["EntryLocation", "ReadPlan", "ScanResult", "Space", "Store"]

# At the start, the store reads at most this many bytes to resolve duplicates. `retry_unreadable_records` resolves the
# others.
STARTUP_READ_SIZE = 64 << 20


class Space(NamedTuple):
    used_bytes: int
    free_bytes: int  # Frames may use these bytes, which are in writable directories and exclude the result reserve.
    problem: str | None


class Store:
    """Opens and recovers `directories`, of which one must exist. `result_reserve` and `capacity` are bytes in each.

    `on_change(series, numbers, is_added)` reports each later change of the inventory, in order, except for
    `delete_collection`. While it runs, other changes wait: only `locate`, `describe` and the `get_*` methods may be
    called under a lock that it takes.

    The store holds only the records of `binding.registry_id`. `segment_files` gives access to those of any registry.
    """

    def __init__(
        self,
        directories: Sequence[Path],
        *,
        result_reserve: int,
        capacity: int | None,
        on_change: ChangeCallback,
        cluster_id: str | None = None,
    ) -> None:
        self._catalog = Catalog(on_change)
        self._reader = RecordReader(self._catalog)
        self._reclaimer = Reclaimer(self._catalog)
        self._directories: list[DataDirectory] = []
        with ExitStack() as resources:
            for path in directories:
                self._directories.append(DataDirectory(path, result_reserve, capacity))
                resources.callback(self._directories[-1].close)
            if all(directory.is_missing for directory in self._directories):
                raise ConfigurationError(describe_problems(self._directories))
            self.binding = RegistryBinding(self._directories, self._catalog, cluster_id)
            self.segment_files = SegmentFiles(self._directories, self.binding)
            recovery = SegmentRecovery()
            self._catalog.load_segments(self._recover_segments(recovery))
            self._unrecovered_segments = [each for each in self._catalog.get_segments() if not each.is_recovered]
            byte_counts = (step.byte_count for step in resolve_duplicates(self._catalog, self._reader))
            for total_bytes in itertools.accumulate(byte_counts):
                if total_bytes > STARTUP_READ_SIZE:
                    break
            self.flush_changes()
            self._appender = Appender(self._directories, self._catalog, recovery.highest_sequence + 1)
            resources.callback(self.finish_appends)
            self._resources = resources.pop_all()

    def _get_writable_directories(self) -> list[DataDirectory]:
        return [directory for directory in self._directories if directory.problem is None]

    def _get_responsive_directories(self) -> list[DataDirectory]:
        return [directory for directory in self._directories if directory.accepts_writes]

    def _recover_segments(self, recovery: SegmentRecovery) -> Iterator[tuple[Segment, list[RecoveredPage]]]:
        for directory in self._directories:
            is_loaded = not directory.is_missing and self.binding.get_owner(directory) == self.binding.registry_id
            names = self._prepare_directory(directory) if is_loaded else set()
            for collection_id, nonce in filter(None, map(parse_segment_name, names)):
                segment = Segment(self._catalog.allocate_segment_id(), directory, collection_id, nonce)
                pages, segment.file_size, segment.is_recovered = recovery.recover_segment(segment, names)
                yield segment, pages

    def _prepare_directory(self, directory: DataDirectory) -> set[str]:
        """Complete what the previous process may have left undone, and return the names of the files."""
        names: set[str] = set()
        try:
            names.update(os.listdir(directory.path))
            if directory.problem is None:
                files.sync_directory(directory.path)
                for name in names:
                    stem, suffix = os.path.splitext(name)
                    if suffix in (DROPPED_SUFFIX, QUARANTINED_SUFFIX) and stem + SEGMENT_SUFFIX not in names:
                        (directory.path / name).unlink()
                directory.allocate_filler_file()  # This also finds out whether the file system is read-only.
        except OSError as error:
            handle_write_error(self._catalog, directory, error)
        return names

    @property
    def disk_ids(self) -> list[str]:
        return [directory.metadata.disk_id for directory in self._get_writable_directories()]

    @property
    def mount_points(self) -> dict[str, str]:
        """The mount points of the writable directories, keyed by disk id."""
        return {entry.metadata.disk_id: entry.mount_point for entry in self._get_writable_directories()}

    @property
    def lists_failed_disk(self) -> bool:
        """Whether a directory that has failed, such as a read-only one, has segments."""
        failed = [directory for directory in self._directories if directory.problem]
        return bool(failed) and any(segment.directory in failed for segment in self._catalog.get_segments())

    @property
    def accepts_writes(self) -> bool:
        """Whether some directory has neither failed nor hangs."""
        return bool(self._get_responsive_directories())

    @property
    def has_hung_disk(self) -> bool:
        return any(directory.is_hung for directory in self._directories)

    @property
    def has_hung_reads(self) -> bool:
        return any(directory.read_watchdog.is_expired for directory in self._directories)

    def iter_hung_locations(self) -> Iterator[tuple[Series, RecordArray]]:
        """Yield the records of each segment in a directory with a hung read. Performs no I/O."""
        directories = [directory for directory in self._directories if directory.read_watchdog.is_expired]
        for segment in self._catalog.get_segments():
            if segment.directory in directories:
                yield from self._catalog.get_segment_locations(segment).items()

    @property
    def corrupt_record_count(self) -> int:
        """Records that failed a read since the store was opened."""
        return self._catalog.corrupt_record_count

    def append(
        self,
        series: Series,
        table: bytes,
        buffer: memoryview,
        on_done: DoneCallback,
        *,
        is_repair: bool = False,
        owner: BufferOwner | None = None,
    ) -> None:
        """Store one entry. `on_done` is called once, when it is durable and indexed or has failed.

        `buffer` is page-aligned and holds the verified payloads at `layout.get_payload_offset`. The store writes the
        rest of the entry into it, and uses it until `on_done`. A record that is stored intact is not appended again.
        Frames and repair copies never use the result reserve. `owner` is required for a buffer that is reused after
        `on_done`: an aborted write retains it until the disk responds.
        """
        self._appender.submit_write(Write(series, table, buffer, is_repair, owner), on_done)

    def create_spool_file(self, size: int, may_use_reserve: bool) -> SpoolFile:
        """Return a temporary file in the writable directory that has the most free space."""
        if not (directories := self._get_responsive_directories()):
            raise StorageError(describe_problems(self._directories) or "the disk did not respond")
        directory = max(directories, key=lambda directory: directory.get_free_bytes(may_use_reserve))
        if directory.get_free_bytes(may_use_reserve) < size:
            raise DiskFullError(describe_full_disk(size, may_use_reserve))
        return SpoolFile(directory, size)

    def abort_hung_appends(self) -> None:
        """Fail the appends of each hung or stalled directory, if another directory can take their retries."""
        self._appender.abort_hung_appends()

    def locate(self, collection_id: int, origin: int | None, rows: RecordArray) -> RecordArray:
        """Return the location of each record that has a row's number, size and checksum, in the order of `rows`.

        `origin` None matches any frame origin. A quarantined copy is returned if there is no other.
        """
        return self._catalog.locate_rows(collection_id, origin, rows)

    def describe(self, series: Series, numbers: BitMap, limit: int) -> bytes:
        """Return the table rows of the first `limit` of `numbers` that the store holds."""
        return self._catalog.describe_records(series, numbers, limit)

    def read(self, plan: ReadPlan, buffer: memoryview) -> tuple[IndexArray, Mask]:
        """Read into the page-aligned `buffer`. Returns each record's offset in it, and whether the record is valid."""
        return self._reader.read_records(plan, buffer)

    def read_span(self, segment_id: int, offset: int, size: int, buffer: memoryview) -> memoryview:
        """Return bytes of a segment unverified, in the page-aligned `buffer`. They are fewer after a failure."""
        return self._reader.read_span(segment_id, offset, size, buffer)

    def scan(self, collection_id: int) -> Iterator[ScanResult]:
        """Verify the collection's records on disk, a few megabytes a step."""
        return self._reader.scan_collection(collection_id)

    def verify_records(self, series: Series, numbers: BitMap) -> BitMap:
        """Read `numbers` from disk, and return those that are valid."""
        steps = self._reader.scan_records(series, self._catalog.locate_numbers(series, numbers))
        return BitMap.union(BitMap(), *(step.valid for step in steps))

    def retry_unreadable_records(self) -> Iterator[ScanResult]:
        """Recover the segments that had read errors, and read quarantined and duplicate records, a few MB a step."""
        for segment in self._catalog.get_segments():
            if not segment.is_recovered and not segment.directory.is_hung:
                segment.directory.segment_executor.run_task(partial(self._repeat_recovery, segment))
        for series, numbers in self.get_quarantined().items():
            yield from self._reader.scan_records(series, self._catalog.locate_numbers(series, numbers))
        yield from resolve_duplicates(self._catalog, self._reader)

    def _repeat_recovery(self, segment: Segment) -> None:
        pages, file_size, is_complete = SegmentRecovery().recover_segment(segment, segment.find_list_names())
        self._catalog.resize_segment(segment, file_size)
        added_page_count = sum(self._catalog.add_recovered_page(segment, page) for page in pages)
        segment.is_recovered = is_complete and added_page_count == len(pages)

    def record_sync(self, request_time: float) -> None:
        """Start the REPEAT_PROTECTION_SECONDS of the repeats before `request_time`. Later ones await the next call."""
        self._catalog.record_sync(request_time)

    def drop_records(self, series: Series, numbers: BitMap, disk_ids: Collection[str]) -> BitMap:
        """Durably remove the copies of `numbers` that are on `disk_ids`, free their space, and return their numbers.

        A record that is being written stays, as does one that a repeated write has confirmed in the last
        REPEAT_PROTECTION_SECONDS. A directory that takes no writes only forgets its copies, until the next start.
        After a StorageError the records have left the inventory, and `flush_changes` makes that durable later.
        """
        directories = [entry for entry in self._directories if entry.metadata.disk_id in disk_ids or entry.problem]
        dropped, segments = self._catalog.drop_records(series, numbers, directories)
        if error := self._reclaimer.flush_segments(segments):
            raise error
        return dropped

    def flush_changes(self) -> None:
        """Save the quarantine lists, free the space of replaced copies and notice mounts. Call about once a second."""
        self._reclaimer.flush_segments([segment for segment in self._catalog.get_segments() if segment.is_dirty])
        for directory in self._get_responsive_directories():
            directory.segment_executor.run_task(partial(self._check_directory, directory))

    def _check_directory(self, directory: DataDirectory) -> None:
        try:
            directory.check_attached()
            directory.allocate_filler_file()
        except OSError as error:
            handle_write_error(self._catalog, directory, error)

    def get_inventory(self) -> dict[Series, BitMap]:
        return self._catalog.get_inventory()

    def get_quarantined(self) -> dict[Series, BitMap]:
        """Return the records that are stored, but out of the inventory until a read verifies them."""
        return self._catalog.get_quarantined()

    def list_unreadable_collection_ids(self) -> list[int]:
        """Return the collections in which read errors may hide records from both the inventory and the quarantine."""
        segments = (segment for segment in self._unrecovered_segments if self._catalog.get_segment(segment.segment_id))
        return sorted({segment.collection_id for segment in segments if not segment.is_recovered})

    def get_collection_ids(self) -> list[int]:
        return self._catalog.get_collection_ids()

    def delete_collection(self, collection_id: int) -> None:
        """Remove the collection's records and files. Its pending appends fail."""
        self._reclaimer.delete_segments(self._catalog.remove_collection(collection_id))

    def get_space(self) -> Space:
        directories = self._get_responsive_directories()
        by_device = defaultdict(list)
        for directory in directories:
            by_device[directory.device].append(directory)
        free_bytes = sum(
            min(sum(directory.get_free_bytes() for directory in group), group[0].get_file_system_free_bytes())
            for group in by_device.values()
        )
        used_bytes = sum(directory.used_bytes for directory in self._directories)
        return Space(used_bytes, free_bytes, describe_problems(self._directories))

    def get_pending_write_bytes(self) -> int:
        return sum(directory.pending_bytes for directory in self._directories if not directory.is_hung)

    def get_largest_free_size(self) -> int:
        """Return the free bytes for frames in the writable directory that has the most."""
        return max((directory.get_free_bytes() for directory in self._get_responsive_directories()), default=0)

    def finish_appends(self) -> None:
        """Complete the pending appends, refuse later ones and finalize every segment. Other methods still work."""
        self._appender.close()
        self.flush_changes()

    def close(self) -> None:
        """Finish the appends and unlock the directories. No other thread may still use the store."""
        self._resources.close()
