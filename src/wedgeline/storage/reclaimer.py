"""Makes drops and quarantines durable, and returns the space of dropped records.

See journal/decisions/dropping-records.md.

A closed segment without records is deleted. In any other, the blocks between the remaining records become holes.
Neither step copies a record or needs free space, so both work on a full disk and at the full ingest rate.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial

import numpy as np

from wedgeline.errors import StorageError
from wedgeline.protocol.tables import RecordArray, get_copy_keys
from wedgeline.storage.catalog import Catalog
from wedgeline.storage.index import join_locations
from wedgeline.storage.layout import ALIGNMENT
from wedgeline.storage.segment import Segment, delete_segment_files
from wedgeline.storage.writer import handle_write_error

# One task deletes at most this many segments, because it must end well within the disk's timeout.
DELETION_STEP_COUNT = 16


class Reclaimer:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog

    def flush_segments(self, segments: Iterable[Segment]) -> StorageError | None:
        """Bring the files of `segments` up to date with the catalog. A segment that fails stays dirty."""
        failure = None
        for segment in segments:
            directory = segment.directory
            if not directory.is_hung:
                failure = directory.segment_executor.run_task(partial(self._flush_dirty_segment, segment)) or failure
            if directory.is_hung:
                failure = StorageError(directory.describe_problem())
        return failure

    def delete_segments(self, segments: Iterable[Segment]) -> None:
        """Delete the files of `segments`, which have left the catalog. A hung disk does so when it responds."""
        by_directory = defaultdict(list)
        for segment in segments:
            by_directory[segment.directory].append(segment)
        for directory, directory_segments in by_directory.items():
            for start in range(0, len(directory_segments), DELETION_STEP_COUNT):
                step = directory_segments[start : start + DELETION_STEP_COUNT]
                directory.segment_executor.run_task(partial(self._delete_files, step))

    def _delete_files(self, segments: list[Segment]) -> None:
        try:
            if not segments[0].directory.problem:
                delete_segment_files(segments)
        except OSError as error:
            handle_write_error(self._catalog, segments[0].directory, error)

    def _flush_dirty_segment(self, segment: Segment) -> StorageError | None:
        if segment.is_dirty and not segment.directory.problem and self._catalog.get_segment(segment.segment_id):
            segment.is_dirty = False
            try:
                segment.directory.check_attached()
                self._flush_segment(segment)
            except OSError as error:
                segment.is_dirty = True
                return handle_write_error(self._catalog, segment.directory, error)
        return None

    def _flush_segment(self, segment: Segment) -> None:
        # The order matters. Every entry below `end_offset` was indexed before `records` is taken, and every copy that
        # `records` lacks was in `unsaved_drops`, or already saved, before `drops` is taken. A duplicate can only move
        # to `records` or to `drops`.
        is_open, end_offset = segment.is_open, segment.end_offset
        duplicates = self._catalog.get_duplicates(segment)
        records = self._catalog.get_segment_locations(segment)
        drops = self._catalog.get_unsaved_drops(segment)
        if not records and not duplicates and not is_open and segment.is_recovered:
            delete_segment_files([segment])
            self._catalog.remove_empty_segment(segment)
            return
        if drops:
            segment.save_dropped_records(drops)
            self._catalog.mark_drops_saved(segment, len(drops))
        if segment.is_recovered and segment.has_drops:
            header_ranges = self._catalog.get_header_ranges(segment)
            kept = join_locations([*records.values(), *duplicates])
            self._punch_holes(segment, find_holes(header_ranges, kept, end_offset))
        if segment.may_have_quarantined:
            quarantined = join_locations(self._catalog.select_quarantined(*entry) for entry in records.items())
            segment.save_quarantined_records(get_copy_keys(quarantined).tobytes())

    def _punch_holes(self, segment: Segment, holes: set[tuple[int, int]]) -> None:
        """On a file system without holes, the space returns when the segment is deleted."""
        if holes != segment.holes and segment.punch_holes(holes - segment.holes):
            segment.holes = holes
            self._catalog.resize_segment(segment, hole_size=sum(end - start for start, end in holes))


def find_holes(header_ranges: bytes, locations: RecordArray, end_offset: int) -> set[tuple[int, int]]:
    """Return the aligned ranges below `end_offset` that hold no payload of `locations`, nor the header of its entry."""
    offsets = locations["offset"].astype(np.int64)
    headers = np.frombuffer(header_ranges, np.uint32).reshape(-1, 2).astype(np.int64)
    headers = headers[np.unique(headers[:, 1].searchsorted(offsets[offsets <= end_offset], side="right") - 1)]
    starts = np.concatenate([[0, end_offset], offsets, headers[:, 0]])
    ends = np.concatenate([[0, 1 << 32], offsets + locations["size"], headers[:, 1]])
    order = starts.argsort()
    hole_starts = -(-np.maximum.accumulate(ends[order])[:-1] // ALIGNMENT) * ALIGNMENT
    hole_ends = starts[order][1:] // ALIGNMENT * ALIGNMENT
    is_hole = hole_starts < hole_ends
    return set(zip(hole_starts[is_hole].tolist(), hole_ends[is_hole].tolist(), strict=True))
