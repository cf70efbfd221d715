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
SMALL_BLOCK_COUNT = BLOCK_SIZE // NON_HIT_BLOCK_SIZE
FIRST_NON_HIT_INDEX = 1 << 32  # The records of all other reasons have lower indexes.


class ExclusionTable:
    """The frames that one run excludes, or those that it has made optional.

    A frame stays, and has one reason. Any other reason takes precedence over that of a non-hit, whose record still
    lists the frame.
    """

    def __init__(self, run_id: int, record_type: type[ExclusionRecord], has_non_hits: bool = False) -> None:
        self._run_id = run_id
        self._record_type = record_type
        self._has_non_hits = has_non_hits
        self._small_block_indexes = BitMap()  # Each of these blocks of `NON_HIT_BLOCK_SIZE` has a record.
        self.frames = BitMap()
        self.gaps = BitMap()  # The `frames` that were added because they were not saved.
        self.rejected_non_hits = BitMap()  # These non-hits have got another reason.
        # The order of the reasons is part of the keys of their records.
        self.by_reason: dict[str, BitMap] = {NON_HIT_REASON: BitMap()} if has_non_hits else {}

    def restore_record(self, record: ExclusionRecord) -> None:
        self._track_record(record)
        self._add_numbers(
            decode_bitmap(record.frames), decode_bitmap(record.gaps) if record.gaps else BitMap(), record.reason
        )

    def add_frames(
        self,
        batches: BatchQueue,
        frames: BitMap,
        gaps: BitMap,
        reason: str,
        is_atomic: bool,
        non_hits: BitMap | None = None,
    ) -> None:
        """Add and store `frames`, of which `gaps` is a subset. The table has `non_hits`, which get `reason` too.

        With `is_atomic`, all records join the caller's group of writes. Otherwise each record ends a group, so that
        any number of frames fits, and a takeover may find only some of them.
        """
        frames = frames - self.frames
        if non_hits:
            frames |= non_hits
        if not frames:
            return
        for record in self.create_records(frames, gaps & frames, reason):
            batches.put_record(record)
            self._track_record(record)
            if not is_atomic:
                batches.end_group()
        self._add_numbers(frames, gaps & frames, self._limit_reason(reason))

    def create_records(self, frames: BitMap, gaps: BitMap, reason: str) -> Iterator[ExclusionRecord]:
        """Yield the records of `reason` for the blocks of `frames`, with `frames` and `gaps` added."""
        reason = self._limit_reason(reason)
        block_size = NON_HIT_BLOCK_SIZE if self._has_non_hits and reason == NON_HIT_REASON else BLOCK_SIZE
        for index in bitmaps.find_overlapping_blocks(frames, block_size):
            yield self._create_record(reason, block_size, index, frames, gaps)

    def _create_record(self, reason: str, block_size: int, index: int, frames: BitMap, gaps: BitMap) -> ExclusionRecord:
        first_index = ([*self.by_reason, reason].index(reason) + 1) * BLOCK_COUNT
        numbers = bitmaps.create_range(index * block_size, (index + 1) * block_size)
        block = (numbers & frames) | (numbers & self.by_reason.get(reason, BitMap()))
        if reason == NON_HIT_REASON:
            block |= numbers & self.rejected_non_hits
        block_gaps = (block & gaps) | (block & self.gaps)
        return self._record_type(
            self._run_id,
            index + (first_index if block_size == BLOCK_SIZE else FIRST_NON_HIT_INDEX),
            reason,
            bitmaps.serialize_bitmap(block),
            bitmaps.serialize_bitmap(block_gaps) if block_gaps else None,
        )

    def _track_record(self, record: ExclusionRecord) -> None:
        if record.index >= FIRST_NON_HIT_INDEX:
            self._small_block_indexes.add(record.index - FIRST_NON_HIT_INDEX)

    def needs_merge(self, is_final: bool) -> bool:
        """Return whether to call `merge_non_hits`. With `is_final`, no further non-hits are expected."""
        return len(self._small_block_indexes) > (1 if is_final else 2 * SMALL_BLOCK_COUNT)

    def merge_non_hits(self, batches: BatchQueue) -> None:
        """Replace the lowest small records by one for their large block, which a takeover reads faster."""
        index = self._small_block_indexes.min() // SMALL_BLOCK_COUNT
        merged_indexes = self._small_block_indexes & bitmaps.create_range(0, (index + 1) * SMALL_BLOCK_COUNT)
        self._small_block_indexes -= merged_indexes
        batches.put_record(self._create_record(NON_HIT_REASON, BLOCK_SIZE, index, BitMap(), BitMap()))
        for small_index in merged_indexes:
            batches.delete_key(self._record_type.format_key(self._run_id, FIRST_NON_HIT_INDEX + small_index))
        batches.end_group()

    def _limit_reason(self, reason: str) -> str:
        return reason if reason in self.by_reason or len(self.by_reason) < MAX_REASON_COUNT else OTHER_REASON

    def _add_numbers(self, frames: BitMap, gaps: BitMap, reason: str) -> None:
        if reason == NON_HIT_REASON:
            self.by_reason.setdefault(reason, BitMap())
            self.rejected_non_hits |= (frames & self.frames) - self.by_reason[reason]
            frames = frames - self.frames
        elif (non_hits := self.by_reason.get(NON_HIT_REASON)) and non_hits.intersect(frames):
            self.rejected_non_hits |= non_hits & frames
            non_hits -= frames
        bitmaps.add_numbers(self.by_reason, reason, frames)
        self.frames |= frames
        self.gaps |= gaps
