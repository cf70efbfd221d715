"""Admits appends: validates them, confirms the records that are already stored, and reserves space for the others.

A repeated record is read back from disk, and appended only if the stored copy does not verify. It waits for any other
write of its number, so concurrent repeats store one copy too. New records pay for none of this.
"""

import itertools
import threading
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import DiskFullError, StorageError
from wedgeline.observability import LoggingExecutor
from wedgeline.protocol.columns import list_numbers
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import ROW, Series
from wedgeline.protocol.tables import get_offsets, view_table
from wedgeline.storage import files, layout
from wedgeline.storage.catalog import Catalog, Collection
from wedgeline.storage.directory import DataDirectory, describe_full_disk, describe_problems
from wedgeline.storage.reader import RecordReader
from wedgeline.storage.segment import Entry
from wedgeline.storage.writer import Append, BufferOwner, DirectoryWriter, DoneCallback, EntryLocation

REPEAT_THREAD_COUNT = 4


class Write(NamedTuple):
    series: Series
    table: bytes
    buffer: memoryview
    is_repair: bool
    owner: BufferOwner | None


class Appender:
    def __init__(self, directories: Sequence[DataDirectory], catalog: Catalog, first_sequence: int) -> None:
        self._directories = directories
        self._catalog = catalog
        self._reader = RecordReader(catalog)
        self._sequences = itertools.count(first_sequence)
        self._writers = [DirectoryWriter(directory, catalog) for directory in directories if not directory.problem]
        self._repeat_executor = LoggingExecutor(REPEAT_THREAD_COUNT, "storage-repeat")
        # A hung read must hold neither the claim nor the buffer of a repeat, nor a thread that other disks need.
        self._read_executors = {
            directory: LoggingExecutor(REPEAT_THREAD_COUNT, "storage-confirm") for directory in directories
        }

    def submit_write(self, write: Write, on_done: DoneCallback) -> None:
        try:
            numbers = _validate_write(write)
        except StorageError as error:
            on_done(error)
            return
        if collection := self._catalog.claim_records(write.series, numbers, is_repeat=False):
            complete = partial(self._complete_write, collection, write.series, numbers, False, on_done)
            self._append_entry(collection, write, complete)
            return
        earlier_collection = self._catalog.get_collection(write.series.collection_id)
        completion_lock = threading.Lock()  # An executor that fails to start a thread keeps the task in its queue.

        def repeat_write() -> None:
            if completion_lock.acquire(blocking=False):
                self._repeat_write(write, numbers, earlier_collection, on_done)

        try:
            self._repeat_executor.submit(repeat_write)
        except RuntimeError as error:
            if completion_lock.acquire(blocking=False):
                on_done(StorageError(f"the store is closed or lacks a thread: {error}"))

    def abort_hung_appends(self) -> None:
        for writer in self._writers:
            directory = writer.directory
            others = [other for other in self._directories if other.accepts_writes]
            if directory.is_hung and others:
                writer.abort_appends(directory.describe_problem() or "the disk did not respond")
            elif directory.write_watchdog.is_stalled and any(_can_take_retries(other, directory) for other in others):
                writer.abort_appends(f"the disk of data directory {directory.path} has not responded to a write")

    def close(self) -> None:
        """Complete the pending appends and finalize every segment."""
        self._repeat_executor.shutdown()
        for executor in self._read_executors.values():
            executor.shutdown(wait=False)
        for writer in self._writers:
            writer.close()

    def _complete_write(
        self,
        collection: Collection,
        series: Series,
        numbers: BitMap,
        is_repeat: bool,
        on_done: DoneCallback,
        outcome: EntryLocation | StorageError,
    ) -> None:
        self._catalog.release_claim(collection, series, numbers, is_repeat)
        if is_repeat and isinstance(outcome, EntryLocation):
            outcome = EntryLocation(outcome.disk_id)
        on_done(outcome)

    def _repeat_write(
        self, write: Write, numbers: BitMap, earlier_collection: Collection | None, on_done: DoneCallback
    ) -> None:
        collection = self._catalog.claim_records(write.series, numbers, is_repeat=True)
        assert collection is not None
        complete = partial(self._complete_write, collection, write.series, numbers, True, on_done)
        if earlier_collection and earlier_collection.is_deleted:
            complete(StorageError(f"collection {collection.collection_id} was deleted"))
            return
        try:
            confirmed, disk_id = self._confirm_records(write)
            remainder = None if confirmed == numbers else _remove_records(write, confirmed)
        except Exception as error:  # The claim must end, or every later write of these records would wait.
            complete(StorageError(f"cannot verify the stored copy of a repeated record: {error}"))
            return
        if remainder is None:
            complete(EntryLocation(disk_id))
        else:
            self._append_entry(collection, remainder, complete)

    def _confirm_records(self, write: Write) -> tuple[BitMap, str]:
        """Return the numbers that a writable directory holds intact, and the disk id of one such directory."""
        locations = self._catalog.locate_rows(*write.series, view_table(write.table))
        confirmed, disk_id = BitMap(), ""
        for segment_id in np.unique(locations["segment_id"]).tolist():
            segment = self._catalog.get_segment(segment_id)
            if segment and segment.directory.accepts_writes:
                steps = self._reader.scan_records(write.series, locations[locations["segment_id"] == segment_id])
                future = self._read_executors[segment.directory].submit(list, steps)
                for step in segment.directory.read_watchdog.wait_for_result(future) or ():
                    disk_id = segment.directory.metadata.disk_id
                    confirmed |= step.valid
        return confirmed, disk_id

    def _append_entry(self, collection: Collection, write: Write, on_done: DoneCallback) -> None:
        payload_size = layout.get_payload_size(write.table)
        entry_size = layout.get_entry_size(len(write.table) // ROW.size, payload_size)
        # Without the GIL, this thread must not release one view of a buffer while the writer slices another.
        buffer = write.buffer if len(write.buffer) == entry_size else write.buffer[:entry_size]
        entry = Entry(write.series, next(self._sequences), write.table, payload_size, buffer)
        may_use_reserve = not write.is_repair and not write.series.holds_frames
        writers = [writer for writer in self._writers if writer.directory.accepts_writes]
        writers.sort(key=lambda writer: _rank_directory(writer.directory))
        for writer in writers:
            if writer.directory.reserve_space(entry.used_bytes, may_use_reserve):
                writer.submit_append(collection, Append(entry, on_done, write.owner), write.is_repair)
                return
        if not writers:
            on_done(StorageError(describe_problems(self._directories) or "the disk did not respond"))
            return
        on_done(DiskFullError(describe_full_disk(entry.used_bytes, may_use_reserve)))


def _rank_directory(directory: DataDirectory) -> tuple[bool, int, int]:
    """The directory with the lowest rank takes the next append."""
    return directory.write_watchdog.is_stalled, directory.pending_bytes, directory.used_bytes


def _can_take_retries(directory: DataDirectory, stalled: DataDirectory) -> bool:
    return not directory.write_watchdog.is_stalled and directory.get_free_bytes() >= stalled.pending_bytes


def _validate_write(write: Write) -> BitMap:
    """Return the record numbers."""
    record_count, remainder = divmod(len(write.table), ROW.size)
    if remainder or not 1 <= record_count <= MAX_BATCH_RECORD_COUNT:
        raise StorageError(
            f"table has {len(write.table)} bytes, expected 1 to {MAX_BATCH_RECORD_COUNT} rows of {ROW.size} bytes"
        )
    entry_size = layout.get_entry_size(record_count, layout.get_payload_size(write.table))
    if entry_size > min(len(write.buffer), layout.MAX_ENTRY_SIZE):
        raise StorageError(
            f"entry size is {entry_size} bytes, expected at most the buffer's {len(write.buffer)} "
            f"and the limit of {layout.MAX_ENTRY_SIZE}"
        )
    numbers = BitMap(list_numbers(write.table))
    if len(numbers) != record_count:
        raise StorageError(f"table has {len(numbers)} distinct record numbers, expected {record_count}")
    return numbers


def _remove_records(write: Write, numbers: BitMap) -> Write:
    """Return `write` without `numbers`. Its buffer may be on the way to a peer, so the rest is copied to a new one."""
    if not numbers:
        return write
    rows = view_table(write.table)
    is_kept = np.isin(rows["number"], numbers.to_array(), invert=True)
    kept = rows.compress(is_kept)
    buffer = files.allocate_buffer(layout.get_entry_size(len(kept), int(kept["size"].sum())))
    sources = get_offsets(rows)[is_kept] + layout.get_payload_offset(len(rows))
    targets = get_offsets(kept) + layout.get_payload_offset(len(kept))
    for source, target, size in zip(sources.tolist(), targets.tolist(), kept["size"].tolist(), strict=True):
        buffer[target : target + size] = write.buffer[source : source + size]
    return write._replace(table=kept.tobytes(), buffer=buffer)
