"""Sets of frame numbers with a reason each, and the records that store them."""

from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.protocol import limits
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import ExclusionRecord

MAX_REASON_COUNT = 64
OTHER_REASON = "excluded"  # This reason replaces a new one once a table has `MAX_REASON_COUNT` reasons.
BLOCK_SIZE = 1 << 18  # One record covers this many frame numbers. That bounds the bytes that one further frame writes.
BLOCK_COUNT = limits.MAX_FRAME_COUNT // BLOCK_SIZE
NON_HIT_BLOCK_SIZE = 1 << 12  # A stage adds non-hits with each result of its parent, so their records are smaller.
FIRST_NON_HIT_INDEX = 1 << 32  # The records of all other reasons have lower indexes.


class ExclusionTable:
    """The frames that one run excludes, or those that it has made optional. A frame has one reason, and stays."""

    def __init__(self, run_id: int, record_type: type[ExclusionRecord], has_non_hits: bool = False) -> None:
        self._run_id = run_id
        self._record_type = record_type
        self._has_non_hits = has_non_hits
        self.frames = BitMap()
        self.gaps = BitMap()  # The `frames` that were added because they were not saved.
        # The order of the reasons is part of the keys of their records.
        self.by_reason: dict[str, BitMap] = {NON_HIT_REASON: BitMap()} if has_non_hits else {}

    def restore_record(self, record: ExclusionRecord) -> None:
        self._add_numbers(
            decode_bitmap(record.frames), decode_bitmap(record.gaps) if record.gaps else BitMap(), record.reason
        )

    def add_frames(self, batches: BatchQueue, frames: BitMap, gaps: BitMap, reason: str, is_atomic: bool) -> None:
        """Add and store `frames`, of which `gaps` is a subset.

        With `is_atomic`, all records join the caller's group of writes. Otherwise each record ends a group, so that
        any number of frames fits, and a takeover may find only some of them.
        """
        frames = frames - self.frames
        if not frames:
            return
        for record in self.create_records(frames, gaps & frames, reason):
            batches.put_record(record)
            if not is_atomic:
                batches.end_group()
        self._add_numbers(frames, gaps & frames, self._limit_reason(reason))

    def create_records(self, frames: BitMap, gaps: BitMap, reason: str) -> Iterator[ExclusionRecord]:
        """Yield the records of `reason` for the blocks of `frames`, with `frames` and `gaps` added."""
        reason = self._limit_reason(reason)
        first_index, block_size = ([*self.by_reason, reason].index(reason) + 1) * BLOCK_COUNT, BLOCK_SIZE
        if self._has_non_hits and reason == NON_HIT_REASON:
            first_index, block_size = FIRST_NON_HIT_INDEX, NON_HIT_BLOCK_SIZE
        for index in bitmaps.find_overlapping_blocks(frames, block_size):
            numbers = bitmaps.create_range(index * block_size, (index + 1) * block_size)
            block = (numbers & frames) | (numbers & self.by_reason.get(reason, BitMap()))
            block_gaps = (block & gaps) | (block & self.gaps)
            encoded_gaps = bitmaps.serialize_bitmap(block_gaps) if block_gaps else None
            yield self._record_type(
                self._run_id, first_index + index, reason, bitmaps.serialize_bitmap(block), encoded_gaps
            )

    def _limit_reason(self, reason: str) -> str:
        return reason if reason in self.by_reason or len(self.by_reason) < MAX_REASON_COUNT else OTHER_REASON

    def _add_numbers(self, frames: BitMap, gaps: BitMap, reason: str) -> None:
        bitmaps.add_numbers(self.by_reason, reason, frames)
        self.frames |= frames
        self.gaps |= gaps
