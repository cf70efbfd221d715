"""The segment store of one receiver. Every method is thread-safe."""

import itertools
import os
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.errors import ConfigurationError, DiskFullError, StorageError
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ROW, Row, Series
from wedgeline.storage import files, layout
from wedgeline.storage.catalog import Catalog, ChangeCallback
from wedgeline.storage.directory import DataDirectory, Metadata
from wedgeline.storage.index import Location
from wedgeline.storage.layout import SegmentIndex
from wedgeline.storage.reader import RecordReader, ScanResult, UnreadableRangeError
from wedgeline.storage.recovery import SegmentRecovery
from wedgeline.storage.segment import DROPPED_SUFFIX, Entry, Segment, parse_segment_name
from wedgeline.storage.writer import Append, DirectoryWriter, DoneCallback, EntryLocation, handle_write_error
from wedgeline.units import format_size

__all__ = ["EntryLocation", "Location", "ScanResult", "Space", "Store", "UnreadableRangeError"]


class Space(NamedTuple):
    used_bytes: int
    free_bytes: int  # For frames: without the result reserve, in healthy directories.
    problem: str | None


class Store:
    """Opens and recovers `directories`. `result_reserve` and `capacity` are bytes in each directory.

    `on_change(series, numbers, is_added)` reports each later change of the inventory, in order, except for
    `delete_collection`. While it runs, other changes wait: `drop_corrupt`, `delete_collection`, `scan` and
    `save_registry_state` must not be called under a lock that it takes.
    """

    def __init__(
        self, directories: Sequence[Path], *, result_reserve: int, capacity: int | None, on_change: ChangeCallback
    ) -> None:
        self._catalog = Catalog(on_change)
        self._metadata_lock = threading.Lock()
        self._deletion_lock = threading.Lock()  # Orders the writes of dropped-record lists and the deletion of files.
        self._reader = RecordReader(self._catalog, self._deletion_lock)
        self._is_closed = False
        self._directories: list[DataDirectory] = []
        with ExitStack() as resources:
            for path in directories:
                self._directories.append(DataDirectory(path, result_reserve, capacity))
                resources.callback(self._directories[-1].close)
            self._load_metadata()
            self._sequences = itertools.count(self._catalog.load_segments(self._recover_segments()) + 1)
            registry_ids = {directory.metadata.registry_id for directory in self._get_healthy_directories()}
            if self.registry_id is not None and None in registry_ids:  # A directory was added.
                self.save_registry_state(self.registry_id, self.seen_position)
            self._writers = [DirectoryWriter(directory, self._catalog) for directory in self._get_healthy_directories()]
            for writer in self._writers:
                resources.callback(writer.close)
            self._resources = resources.pop_all()

    def _get_healthy_directories(self) -> list[DataDirectory]:
        return [directory for directory in self._directories if directory.problem is None]

    def _load_metadata(self) -> None:
        for directory in self._directories:
            try:
                directory.load_metadata(any(map(parse_segment_name, os.listdir(directory.path))))
            except (ConfigurationError, PermissionError) as error:
                raise ConfigurationError(f"data directory {directory.path}: {error}") from None
            except OSError as error:
                self._catalog.fail_directory(directory, error)
        for first, second in itertools.combinations(self._get_healthy_directories(), 2):
            prefix = f"data directories {first.path} and {second.path}"
            if first.metadata.disk_id == second.metadata.disk_id:
                raise ConfigurationError(f"{prefix} have the same disk id: one is a copy, so list only one of them")
            if len({first.metadata.registry_id, second.metadata.registry_id} - {None}) > 1:
                raise ConfigurationError(f"{prefix} belong to different registries: list those of one cluster only")
        all_metadata = [directory.metadata for directory in self._get_healthy_directories()]
        self.registry_id: str | None = next((m.registry_id for m in all_metadata if m.registry_id is not None), None)
        self.seen_position: Position = max((metadata.seen_position for metadata in all_metadata), default=Position())

    def _recover_segments(self) -> Iterator[tuple[Segment, SegmentIndex, bytes]]:
        for directory in self._get_healthy_directories():
            try:
                recovered = list(self._recover_directory(directory))
            except OSError as error:
                self._catalog.fail_directory(directory, error)
                continue
            while recovered:
                yield recovered.pop()

    def _recover_directory(self, directory: DataDirectory) -> Iterator[tuple[Segment, SegmentIndex, bytes]]:
        recovery = SegmentRecovery()
        names = os.listdir(directory.path)
        dropped_names = {name for name in names if name.endswith(DROPPED_SUFFIX)}
        for collection_id, nonce in filter(None, map(parse_segment_name, names)):
            segment = Segment(self._catalog.allocate_segment_id(), directory, collection_id, nonce)
            try:
                index = recovery.recover_index(segment)
            except (ConfigurationError, PermissionError) as error:
                raise ConfigurationError(f"segment {segment.path}: {error}") from None
            has_dropped = dropped_names and segment.dropped_path.name in dropped_names
            yield segment, index, segment.load_dropped_records() if has_dropped else b""
        files.sync_directory(directory.path)  # The previous process may have ended before it synced a new name.

    @property
    def disk_ids(self) -> list[str]:
        return [directory.metadata.disk_id for directory in self._get_healthy_directories()]

    @property
    def corrupt_record_count(self) -> int:
        """Records dropped as corrupt since the store was opened."""
        return self._catalog.corrupt_record_count

    def save_registry_state(self, registry_id: str, position: Position) -> None:
        """Raises StorageError unless the state is durable in every directory that is still healthy."""
        with self._metadata_lock:
            for directory in self._get_healthy_directories():
                try:
                    directory.save_metadata(Metadata(directory.metadata.disk_id, registry_id, position))
                except OSError as error:
                    storage_error = handle_write_error(self._catalog, directory, error)
                    if directory.problem is None:
                        raise storage_error from error
            self.registry_id, self.seen_position = registry_id, position

    def append(
        self, series: Series, table: bytes, buffer: memoryview, on_done: DoneCallback, *, may_use_reserve: bool = True
    ) -> None:
        """Store one entry. `on_done` is called once, when it is durable and indexed or has failed.

        `buffer` is page-aligned and holds the verified payloads at `layout.get_payload_offset`. The store writes the
        rest of the entry into it, and uses it until `on_done`. Frames never use the result reserve.
        """
        is_urgent = may_use_reserve and not series.holds_frames
        try:
            entry = self._create_entry(series, table, buffer)
            writer = self._reserve_space(entry.used_bytes, is_urgent)
        except StorageError as error:
            on_done(error)
            return
        collection = self._catalog.get_or_create_collection(series.collection_id)
        writer.submit_append(collection, Append(entry, on_done), is_urgent)

    def _create_entry(self, series: Series, table: bytes, buffer: memoryview) -> Entry:
        record_count, remainder = divmod(len(table), ROW.size)
        if remainder or not 1 <= record_count <= MAX_BATCH_RECORD_COUNT:
            raise StorageError(
                f"table has {len(table)} bytes, expected 1 to {MAX_BATCH_RECORD_COUNT} rows of {ROW.size} bytes"
            )
        payload_size = layout.get_payload_size(table)
        entry_size = layout.get_entry_size(record_count, payload_size)
        if entry_size > min(len(buffer), layout.MAX_ENTRY_SIZE):
            raise StorageError(
                f"entry size is {entry_size} bytes, expected at most the buffer's {len(buffer)} "
                f"and the limit of {layout.MAX_ENTRY_SIZE}"
            )
        return Entry(series, next(self._sequences), bytes(table), payload_size, buffer[:entry_size])

    def _reserve_space(self, size: int, may_use_reserve: bool) -> DirectoryWriter:
        if self._is_closed:
            raise StorageError("the store is closed")
        writers = [writer for writer in self._writers if writer.directory.problem is None]
        if not writers:
            raise StorageError(self._get_problem())
        writers.sort(key=lambda writer: (writer.directory.pending_bytes, writer.directory.used_bytes))
        for writer in writers:
            if writer.directory.reserve_space(size, may_use_reserve):
                return writer
        raise DiskFullError(
            f"the disk is full: no data directory has {format_size(size)} free"
            f"{'' if may_use_reserve else ' outside result_reserve'}; delete a run or add space"
        )

    def locate(self, collection_id: int, origin: int | None, rows: Sequence[Row]) -> list[Location | None]:
        """Find each record that has the row's number, size and checksum. `origin` None matches any frame origin."""
        return self._catalog.locate_records(collection_id, origin, rows)

    def describe(self, series: Series, numbers: BitMap, limit: int) -> bytes:
        """Return the table rows of the first `limit` of `numbers` that the store holds."""
        return self._catalog.describe_records(series, numbers, limit)

    def read(self, segment_id: int, offset: int, size: int, buffer: memoryview) -> memoryview:
        """Read a range into the page-aligned `buffer`, which has 2 * ALIGNMENT spare bytes. Does not verify it."""
        return self._reader.read_range(segment_id, offset, size, buffer)

    def drop_corrupt(self, series: Series, number: int, location: Location) -> None:
        """Durably remove the record, if `location` is still its current one."""
        self._reader.drop_records(series, location.segment_id, {number: location})

    def scan(self, collection_id: int) -> Iterator[ScanResult]:
        """Verify the collection's records on disk, a few megabytes a step, and drop the corrupt ones."""
        return self._reader.scan_collection(collection_id)

    def get_inventory(self) -> dict[Series, BitMap]:
        return self._catalog.get_inventory()

    def get_collection_ids(self) -> list[int]:
        return self._catalog.get_collection_ids()

    def delete_collection(self, collection_id: int) -> None:
        """Remove the collection's records and files. Its pending appends fail."""
        segments = self._catalog.remove_collection(collection_id)
        with self._deletion_lock:
            for directory in {segment.directory for segment in segments}:
                try:
                    for segment in segments:
                        if segment.directory is directory:
                            segment.delete_files()
                    files.sync_directory(directory.path)
                except OSError as error:
                    handle_write_error(self._catalog, directory, error)

    def get_space(self) -> Space:
        directories = self._get_healthy_directories()
        by_device = defaultdict(list)
        for directory in directories:
            by_device[directory.device].append(directory)
        free_bytes = sum(
            min(sum(directory.get_free_bytes() for directory in group), group[0].get_file_system_free_bytes())
            for group in by_device.values()
        )
        return Space(sum(directory.used_bytes for directory in directories), free_bytes, self._get_problem())

    def _get_problem(self) -> str | None:
        return "; ".join(directory.problem for directory in self._directories if directory.problem) or None

    def close(self) -> None:
        """Complete the pending appends, seal every segment and unlock the directories."""
        self._is_closed = True
        self._resources.close()
