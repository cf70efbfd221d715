"""Lists, reads and purges the segment files of any registry id, for `export cluster` and `cluster purge`.

Rules:
- A segment belongs to exactly one registry id: that in the name of its subdirectory, or else the one that the metadata
  of its data directory names as the owner of the top level.
- Nothing here uses the catalog or keeps an index. Each request reads the files, so the records of earlier registries
  cost no memory and no time at startup, and those of the present registry can be read while they change.
- A directory that cannot be read is never taken for an empty one: the request fails, or its reply names the directory.
- Only `purge_records` changes a file, and only a file of an earlier registry. It deletes a segment only after a
  listing without a read error has found no record left in it.
"""

import os
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np
import numpy.typing as npt

from wedgeline.errors import PreconditionError, StorageError
from wedgeline.protocol.tables import STORED_RECORD_DTYPE, RecordArray, get_copy_keys
from wedgeline.storage import files
from wedgeline.storage.binding import SUBDIRECTORY_PREFIX, RegistryBinding
from wedgeline.storage.directory import DataDirectory
from wedgeline.storage.index import LOCATION_DTYPE
from wedgeline.storage.reader import ReadPlan, read_verified_range
from wedgeline.storage.reclaimer import find_holes
from wedgeline.storage.recovery import QUARANTINE_BIAS, SegmentRecovery
from wedgeline.storage.segment import Segment, delete_segment_files, parse_segment_name

_LOCATION_FIELDS = ("number", "size", "checksum", "offset")
_STAT_BLOCK_SIZE = 512
_MAX_REGISTRY_ID_LENGTH = 64


class SegmentFiles:
    """Thread-safe. The constructor adds the segments of earlier registries to the used space of their directories."""

    def __init__(self, directories: Sequence[DataDirectory], binding: RegistryBinding) -> None:
        self._missing_directories = [directory for directory in directories if directory.is_missing]
        self._directories = [directory for directory in directories if not directory.is_missing]
        self._binding = binding
        self._size_lock = threading.Lock()
        self._segment_sizes: dict[str, dict[Path, int]] = {}  # The bytes of each segment, by earlier registry id.
        self._earlier_bytes = Counter[str]()  # The sum of those bytes for each earlier registry id.
        for directory in self._directories:
            try:
                for registry_id, subdirectory_name in self._list_subdirectories(directory):
                    if registry_id != binding.registry_id:
                        for segment in _list_segments(directory, subdirectory_name):
                            self._update_size(registry_id, segment)
            except OSError as error:
                directory.stop_writes(error)

    @property
    def disks(self) -> dict[str, str]:
        """The mount points, by disk id, of the directories that belong to a registry. Performs no I/O."""
        return {each.metadata.disk_id: each.mount_point for each in self._directories if each.metadata.registry_id}

    def get_earlier_sizes(self) -> dict[str, int]:
        """Return the bytes on disk of each earlier registry that still has a segment, oldest first. Performs no I/O."""
        with self._size_lock:
            sizes = {registry_id: self._earlier_bytes[registry_id] for registry_id in self._segment_sizes}
        ordered_ids = dict.fromkeys([*self._binding.earlier_registry_ids, *sizes])
        return {registry_id: sizes[registry_id] for registry_id in ordered_ids if registry_id in sizes}

    def list_problems(self) -> list[str]:
        """Describe each disk that is absent or unreadable, and so may hold segments which no listing shows."""
        problems = [directory.problem or "" for directory in self._missing_directories]
        problems += [
            f"disk {disk_id}, last mounted on {mount_point or 'an unknown path'}, is absent; check its mount point"
            for disk_id, mount_point in self._binding.find_absent_disks().items()
        ]
        for directory in self._directories:
            try:
                for _, subdirectory_name in self._list_subdirectories(directory):
                    _list_segments(directory, subdirectory_name)
                if self._binding.get_owner(directory) is None and _list_segments(directory, ""):
                    problems.append(f"data directory {directory.path} has segments, but no metadata with a registry id")
            except OSError as error:
                problems.append(_describe_list_error(directory, error))
        return problems

    def list_segments(self, registry_id: str, collection_id: int | None) -> tuple[list[tuple[int, int]], list[str]]:
        """Return (collection id, nonce) for each segment, and a problem for each directory that cannot be listed."""
        segments, problems = [], []
        for directory, subdirectory_name in self._iter_subdirectories(registry_id):
            try:
                segments += _list_segments(directory, subdirectory_name, collection_id)
            except OSError as error:
                problems.append(_describe_list_error(directory, error))
        return sorted({(segment.collection_id, segment.nonce) for segment in segments}), list(dict.fromkeys(problems))

    def list_records(self, registry_id: str, collection_id: int, nonce: int) -> tuple[RecordArray, list[str]]:
        """Return the copies in one segment in file order, and the read errors that may hide others."""
        records, problems = np.empty(0, STORED_RECORD_DTYPE), []
        for segment in self._find_segments(registry_id, collection_id, nonce):
            with segment.directory.read_watchdog.watch_operation():
                segment_records, is_complete = _read_index(segment)
            records = np.concatenate([records, segment_records])
            if not is_complete:
                problems.append(f"read errors may hide records of segment {segment.path}")
        return records, problems

    def read_records(self, registry_id: str, collection_id: int, records: RecordArray) -> list[memoryview | None]:
        """Return the verified payload of each of `records`, or None if it is corrupt, unreadable or gone."""
        payloads: list[memoryview | None] = [None] * len(records)
        for nonce in np.unique(records["segment_nonce"]).tolist():
            indexes = np.flatnonzero(records["segment_nonce"] == nonce)
            locations = np.zeros(len(indexes), LOCATION_DTYPE)
            for field in _LOCATION_FIELDS:
                locations[field] = records[field][indexes]
            for segment in self._find_segments(registry_id, collection_id, nonce):
                for index, payload in _iter_valid_payloads(segment, locations):
                    payloads[indexes[index]] = payload
        return payloads

    def purge_records(self, registry_id: str, collection_id: int, nonce: int, keys: npt.NDArray[np.uint64]) -> None:
        """Durably remove the copies with `keys` from one segment, and free their space. A repeat has no effect."""
        if registry_id == self._binding.registry_id:
            raise PreconditionError(
                f"registry {registry_id} is the present one of this receiver, so only `wedgeline run delete` frees its "
                "records"
            )
        if hung_directories := [directory for directory in self._directories if directory.is_hung]:
            raise StorageError(hung_directories[0].describe_problem())
        for segment in self._find_segments(registry_id, collection_id, nonce):
            directory = segment.directory
            purge = partial(self._purge_segment, registry_id, segment, keys)
            try:
                is_purged = directory.accepts_writes and directory.segment_executor.run_task(purge)
            except OSError as error:
                raise StorageError(f"cannot purge segment {segment.path}: {error}") from None
            if not is_purged:
                raise StorageError(directory.describe_problem() or f"the purge of segment {segment.path} timed out")

    def _purge_segment(self, registry_id: str, segment: Segment, keys: npt.NDArray[np.uint64]) -> bool:
        """Return True, which tells the caller that the task has ended."""
        segment.directory.check_attached()
        records, is_complete = _read_index(segment)
        is_purged = np.isin(get_copy_keys(records), keys)
        if is_complete and is_purged.all():
            delete_segment_files([segment])
            with suppress(OSError):  # The subdirectory has further segments.
                segment.path.parent.rmdir()
        elif is_purged.any():
            segment.save_dropped_records(get_copy_keys(records[is_purged]).tobytes())
        if is_complete and not is_purged.all():
            segment.punch_holes(find_holes(segment.header_ranges.tobytes(), records[~is_purged], segment.end_offset))
        self._update_size(registry_id, segment)
        return True

    def _update_size(self, registry_id: str, segment: Segment) -> None:
        try:
            size = segment.path.stat().st_blocks * _STAT_BLOCK_SIZE
        except FileNotFoundError:
            size = None
        with self._size_lock:
            sizes = self._segment_sizes.setdefault(registry_id, {})
            added_bytes = (size or 0) - sizes.pop(segment.path, 0)
            self._earlier_bytes[registry_id] += added_bytes
            if size is not None:
                sizes[segment.path] = size
            elif not sizes:
                del self._segment_sizes[registry_id]
        segment.directory.add_used_bytes(added_bytes)

    def _list_subdirectories(self, directory: DataDirectory) -> list[tuple[str, str]]:
        """Return (registry id, name) for each subdirectory, and with an empty name for the top level."""
        names = _list_names(directory, "", SUBDIRECTORY_PREFIX)
        registry_ids = filter(str.isalnum, (name.removeprefix(SUBDIRECTORY_PREFIX) for name in names))
        subdirectories = [(registry_id, SUBDIRECTORY_PREFIX + registry_id) for registry_id in registry_ids]
        return [*subdirectories, (owner, "")] if (owner := self._binding.get_owner(directory)) else subdirectories

    def _iter_subdirectories(self, registry_id: str) -> Iterator[tuple[DataDirectory, str]]:
        """Yield the subdirectories that can hold segments of `registry_id`. They need not exist."""
        for directory in self._directories:
            if registry_id.isalnum() and len(registry_id) <= _MAX_REGISTRY_ID_LENGTH:  # Any other could name any path.
                yield directory, SUBDIRECTORY_PREFIX + registry_id
            if self._binding.get_owner(directory) == registry_id:
                yield directory, ""

    def _find_segments(self, registry_id: str, collection_id: int, nonce: int) -> list[Segment]:
        """Return the files of one segment. There are several only if an operator has copied it between disks.

        Raises StorageError if there is none, unless every directory has shown that.
        """
        segments, problems = [], []
        for directory, subdirectory_name in self._iter_subdirectories(registry_id):
            segment = Segment(0, directory, collection_id, nonce, subdirectory_name)
            try:
                with _watch_read(directory), suppress(FileNotFoundError, NotADirectoryError):
                    os.lstat(directory.get_read_path(segment.relative_path))
                    segments.append(segment)
            except OSError as error:
                problems.append(_describe_list_error(directory, error))
        if problems and not segments:
            raise StorageError(problems[0])
        return segments


def _describe_list_error(directory: DataDirectory, error: OSError) -> str:
    return f"cannot list data directory {directory.path}: {error.strerror or error}"


@contextmanager
def _watch_read(directory: DataDirectory) -> Iterator[None]:
    """Raise OSError if the disk hangs, or if `directory` has been removed or replaced by the end of the block."""
    if directory.read_watchdog.is_expired:
        raise TimeoutError("the disk does not respond")
    with directory.read_watchdog.watch_operation():
        yield
        directory.check_attached()


def _list_names(directory: DataDirectory, subdirectory_name: str, prefix: str) -> list[str]:
    """A subdirectory that has just been purged is empty, and so is an operator's file with the name of one."""
    with _watch_read(directory), suppress(FileNotFoundError, NotADirectoryError):
        return [name for name in os.listdir(directory.get_read_path(subdirectory_name)) if name.startswith(prefix)]
    return []


def _list_segments(directory: DataDirectory, subdirectory_name: str, collection_id: int | None = None) -> list[Segment]:
    names = _list_names(directory, subdirectory_name, "" if collection_id is None else f"{collection_id:016x}-")
    return [Segment(0, directory, *key, subdirectory_name) for key in filter(None, map(parse_segment_name, names))]


def _read_index(segment: Segment) -> tuple[RecordArray, bool]:
    """Return the copies in `segment` in file order, and whether no read error may hide any."""
    pages, _, is_complete = SegmentRecovery(is_read_only=True).recover_segment(segment, segment.find_list_names())
    records = np.empty(sum(len(page.locations) for page in pages), STORED_RECORD_DTYPE)
    start = 0
    for origin, locations, sequences in pages:
        page_records = records[start : start + len(locations)]
        for field in _LOCATION_FIELDS:
            page_records[field] = locations[field]
        page_records["origin"] = origin
        page_records["is_quarantined"] = sequences < 0
        page_records["sequence"] = np.where(sequences < 0, sequences + QUARANTINE_BIAS, sequences)
        start += len(locations)
    records["segment_nonce"] = segment.nonce
    return records.take(records["offset"].argsort(kind="stable")), is_complete


def _iter_valid_payloads(segment: Segment, locations: RecordArray) -> Iterator[tuple[int, memoryview]]:
    """Yield the index in `locations` and the payload of each record that matches its checksum."""
    plan = ReadPlan(locations)
    buffer = files.allocate_buffer(files.get_read_buffer_size(plan.buffer_size))
    for _, start, end, indexes in plan.ranges:
        range_buffer, buffer = buffer[: end - start], buffer[end - start :]
        valid_indexes = indexes[read_verified_range(segment, start, locations.take(indexes), range_buffer)]
        valid = locations.take(valid_indexes)
        offsets, sizes = valid["offset"].tolist(), valid["size"].tolist()
        for index, offset, size in zip(valid_indexes.tolist(), offsets, sizes, strict=True):
            yield index, range_buffer[offset - start : offset - start + size]
