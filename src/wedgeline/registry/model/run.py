"""One run: its wedges, their leases and their results.

The frames of a wedge are its saved numbers less the excluded ones. A wedge is *full* when it has frames, and each of
its other numbers is excluded or optional. In a run that has a processor, a full wedge is in exactly one of `ready`,
`waiting` (for a retry), `leased` and `completed`, or for a stage in `awaiting_parent`. Its record is in `wedges` until
it has a result and is packed. An *empty* wedge has no frames and waits for none. It is in none of those states, but
keeps its record, which holds its history.
"""

import bisect
import functools
import heapq
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import UnavailableError
from wedgeline.migration.registry import may_have_false_declaration
from wedgeline.protocol.acquisition_facts import AcquisitionFacts, decode_acquisition_facts
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.groups import GroupStatus, add_group_counts
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import ObjectPointer, decode_bitmap
from wedgeline.protocol.status import DISCARDED_REASON, UNREPORTED_REASON
from wedgeline.registry import bitmaps
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.model.activity import WorkerActivity
from wedgeline.registry.model.exclusions import ExclusionTable
from wedgeline.registry.model.frame_set import FRAMES_PER_COST_UNIT, FrameSet, GapClass
from wedgeline.registry.model.optional_frames import classify_omissions, classify_optional_frames
from wedgeline.registry.model.packed_parts import PartCache, PartIndex
from wedgeline.registry.paging import PAGE_BYTES, take_page
from wedgeline.registry.schema import (
    ExclusionRecord,
    GroupTallyRecord,
    OptionalGapsRecord,
    PackedPart,
    RunRecord,
    StoredResult,
    WedgeRecord,
    decode_stored,
)

RESULT_PAGE_SIZE = 1000
# The first bitmap operation searches this many wedges for a hole. Each further operation doubles the window.
WATERMARK_WINDOW_SIZE = 1024
MAX_SUMMED_COUNTER_COUNT = 1024
COUNTER_LIMIT = 2**63 - 1
DECODED_PART_COUNT = 8

wedge_decoder = msgspec.msgpack.Decoder(WedgeRecord)


class Retry(NamedTuple):
    retry_time: float
    wedge_index: int
    failure_count: int


class PackedWedges(msgspec.Struct, array_like=True):
    """A packed part of a run, in commit order. Records are encoded singly, so that a read decodes only its own."""

    wedge_indexes: list[int]
    records: list[msgspec.Raw]


@functools.lru_cache(DECODED_PART_COUNT)
def _decode_wedge_part(payload: bytes) -> PackedWedges:
    """After a reconnect, thousands of workers may repeat commits that are in the latest parts."""
    return decode_stored(payload, PackedWedges)


def add_counters(totals: dict[str, int], counters: dict[str, int]) -> None:
    for name, value in counters.items():
        if name in totals or len(totals) < MAX_SUMMED_COUNTER_COUNT:
            total = totals.get(name, 0) + value
            totals[name] = total if abs(total) <= COUNTER_LIMIT else COUNTER_LIMIT * (1 if total > 0 else -1)


def list_result_objects(wedges: Iterable[WedgeRecord]) -> list[ObjectPointer]:
    """Return the pointers of the results that the receivers store, which are those that are not inline."""
    return [result.pointer for wedge in wedges if (result := wedge.result) and result.payload is None]


def take_results(wedges: Iterable[WedgeRecord], byte_limit: int) -> list[WedgeRecord]:
    return take_page(wedges, byte_limit, lambda wedge: wedge.result.estimate_size() if wedge.result else 0)


def count_inline_bytes(wedges: Iterable[WedgeRecord]) -> int:
    return sum(len(result.payload) for wedge in wedges if (result := wedge.result) and result.payload)


class Run:
    def __init__(
        self, record: RunRecord, frame_set: FrameSet, part_cache: PartCache, runs: Mapping[int, "Run"]
    ) -> None:
        """`runs` holds every run of the registry, by id."""
        self._runs = runs
        self.record = record
        self.info = record.info
        self.run_id = record.run_id
        self.frame_set = frame_set
        self.part_cache = part_cache
        self.full = BitMap()
        self.exclusions = ExclusionTable(self.run_id, ExclusionRecord, has_non_hits=self.info.parent_run_id is not None)
        # An operator has made these gaps optional for this run.
        self.optional_gaps = ExclusionTable(self.run_id, OptionalGapsRecord)
        self.empty = BitMap()
        self.skipped = BitMap()  # These empty wedges are known to exist. Their frames are all excluded.
        self.granted = BitMap()  # These wedges have had a grant, whatever its outcome.
        self.parent: Run | None = None
        self.stages: list[Run] = []
        self.awaiting_parent = BitMap()  # These wedges are full, but `parent` has no result for them.
        self.ready = BitMap()
        self.leased = BitMap()
        # The workers of these leased wedges write a draft for the archive. The set is not persisted.
        self.drafting = BitMap()
        # This maps each wedge that an archiver is fetching to the time until which workers that write drafts skip it.
        self.archiving: dict[int, float] = {}
        self.completed = BitMap()
        self.lease_counts: dict[str, int] = {}  # The counts are keyed by worker id.
        # This maps a wedge index to its retry, with the retry time for a healthy worker.
        self.waiting: dict[int, Retry] = {}
        # The heaps are keyed by whether the worker is suspect.
        self._retry_heaps: dict[bool, list[Retry]] = {False: [], True: []}
        self._was_last_grant_retry = False
        self.failing = BitMap()  # These wedges have failed and have no result.
        self.wedges: dict[int, WedgeRecord] = {}
        self.committed: list[WedgeRecord] = []  # These are the records in `wedges` that have a result, in commit order.
        self.committed_bytes = 0  # This is the sum of `estimate_size` over the results in `committed`.
        self.parts = PartIndex()
        self.watermark = record.lowest_watermark
        self.idle_start_time = 0.0  # At this service time, a lease last ended or the backlog began.
        self.was_drained = False  # `RunIndex` has found it drained at some time in this epoch.
        self.counters: dict[str, int] = {}
        self.groups: dict[str, GroupStatus] = {}  # These are the groups by the images' own metadata.
        self.group_tally: GroupTallyRecord | None = None  # runs/group_tally.py maintains this and the next two.
        self.is_tally_lagging = True  # No tick has found the tally current since its last step.
        self.tally_problem: str | None = None
        # This counts the results that distinguish the hits of their wedge from its non-hits.
        self.marked_wedge_count = 0
        self.hit_frame_count = 0  # This counts the hits of the results in `marked_wedge_count`.
        # This counts the results that are known to account for every frame of their wedge.
        self.inferred_result_count = 0  # This counts the results in `marked_wedge_count` that declare no frames.
        self.declared_result_count = 0  # This counts those that do. A result from before 0.4.2 is in neither count.
        self.complete_result_count = 0
        self.inline_result_count = 0
        self.result_bytes = 0  # This counts the bytes of the results that are not inline.
        self.mean_wedge_seconds: float | None = None
        self.activity = WorkerActivity()
        self.full_rate = RateMeter()
        self.completion_rate = RateMeter()

    @property
    def excluded(self) -> BitMap:
        return self.exclusions.frames

    @functools.cached_property
    def acquisition_facts(self) -> AcquisitionFacts:
        return decode_acquisition_facts(self.info.metadata_json)

    def estimate_cost(self) -> int:
        """Return what a pass over its bitmaps costs, where a short run costs 1."""
        return 1 + self.frame_set.extent // FRAMES_PER_COST_UNIT

    def get_owner(self) -> "Run":
        """Return the oldest run over the same frames."""
        return self._runs[min(self.frame_set.run_ids)]

    def list_ancestors(self) -> list["Run"]:
        """Return its parent, the run that it reprocesses, the original run, and the ancestors of those."""
        ancestors, oldest = [self], self._runs.get(min(self.frame_set.run_ids))
        # After the deletion of the original run, the oldest one is only a sibling of the others.
        original_id = oldest.run_id if oldest and oldest.info.original_run is None else None
        for run in ancestors:
            for run_id in (run.info.parent_run_id, run.record.source_run_id, original_id):
                if (other := self._runs.get(run_id or 0)) and other not in ancestors:
                    ancestors.append(other)
        return ancestors[1:]

    @property
    def wedge_count(self) -> int:
        return -(-self.frame_set.extent // self.info.wedge_size)

    @property
    def backlog_wedge_count(self) -> int:
        return 0 if self.info.processor is None else len(self.full) - len(self.completed) - len(self.awaiting_parent)

    @property
    def expects_parent_result(self) -> bool:
        """A gap that only this stage excludes blocks the parent's wedge, which then gets no result."""
        return self.parent is not None and self.awaiting_parent.intersect(self.parent.full)

    @property
    def is_drained(self) -> bool:
        return (
            not self.ready
            and self.frame_set.is_closed
            and not self.backlog_wedge_count
            and not self.expects_parent_result
        )

    @property
    def is_packed(self) -> bool:
        """Whether etcd holds none of its frame rows and results."""
        has_content = bool(self.frame_set.saved) or self.is_drained
        return has_content and not self.committed and not self.frame_set.log.sections

    def update_wedges(self, first_frame: int, last_frame: int) -> int:
        """Derive the states of the wedges that overlap this inclusive range, and return how many have become ready."""
        frame_set, size = self.frame_set, self.info.wedge_size
        indexes = bitmaps.create_range(first_frame // size, last_frame // size + 1)
        numbers = bitmaps.create_range(first_frame // size * size, (last_frame // size + 1) * size)
        omitted_frames = self._select_omitted_frames(numbers)
        # A completed wedge has a frame. Leaving those out spares a takeover the search in each stage's non-hits.
        open_frames = omitted_frames and omitted_frames & bitmaps.expand_blocks(indexes - self.completed, size)
        empty = frame_set.find_covered_wedges(open_frames, size) & indexes
        full = (frame_set.find_covered_wedges((numbers & frame_set.saved) | omitted_frames, size) & indexes) - empty
        if empty or self.empty.intersect(indexes):
            self.empty = (self.empty - indexes) | empty
        if withdrawn := ((indexes & self.full) - full) | empty:
            for wedges in (self.full, self.ready, self.awaiting_parent):
                wedges.difference_update(withdrawn)
        wedges = (full - self.full) | (indexes & self.awaiting_parent)
        self.full |= wedges
        if self.info.processor is None or not wedges:
            return 0
        wedges = wedges - self.granted - self.completed  # The scheduler has given those their states.
        if self.parent:
            self.awaiting_parent = (self.awaiting_parent - indexes) | (wedges - self.parent.completed)
            wedges &= self.parent.completed
        self.ready |= wedges
        return len(wedges)

    def _select_omitted_frames(self, numbers: BitMap) -> BitMap:
        return (numbers & self.excluded) | bitmaps.compute_union(classify_omissions(self, numbers).values())

    def skip_empty_wedges(self, batches: BatchQueue) -> None:
        """Exclude the frames of each empty wedge that is known to exist, so that the watermark can pass it for good.

        While the run is open, an empty wedge after the last saved frame stays, because the run may end before it.
        """
        frame_count, saved, size = self.frame_set.frame_count, self.frame_set.saved, self.info.wedge_size
        if frame_count is None:
            frame_count = saved.max() + 1 if saved else 0
        skipped = self.empty & bitmaps.create_range(0, -(-frame_count // size))
        if wedge_indexes := skipped - self.skipped:
            numbers = self.frame_set.select_possible_frames(bitmaps.expand_blocks(wedge_indexes, size))
            for reason, frames in classify_omissions(self, numbers).items():
                gaps = frames - (self.parent.excluded - self.parent.exclusions.gaps) if self.parent else frames
                self.exclusions.add_frames(batches, frames, gaps, reason, is_atomic=False)
            self.exclude_omitted_frames(batches, numbers - self.excluded)  # They are past a provisional count.
            batches.end_group()
        self.skipped = skipped
        self.advance_watermark()

    def exclude_omitted_frames(self, batches: BatchQueue, frames: BitMap) -> None:
        """Exclude `frames`, which one wedge goes without because they were not saved, in the open group of writes."""
        for reason, numbers in classify_optional_frames(self, frames).items():
            self.exclusions.add_frames(batches, numbers, numbers, reason, is_atomic=True)
        self.exclusions.add_frames(batches, frames, frames, UNREPORTED_REASON, is_atomic=True)

    def attach_parent(self, parent: "Run") -> None:
        """A wedge that was granted while the parent was absent stays claimable, with all of its frames."""
        self.parent = parent
        parent.stages.append(self)
        self.awaiting_parent = self.ready - parent.completed - self.granted
        self.ready -= self.awaiting_parent

    def detach_parent(self) -> None:
        if self.parent:
            self.parent.stages.remove(self)
        self.parent = None
        self.ready |= self.awaiting_parent
        self.awaiting_parent = BitMap()

    def find_late_frames(self) -> BitMap:
        """Return the saved frames that were excluded because they were not saved yet."""
        return self.exclusions.gaps & self.frame_set.saved if self.info.processor else BitMap()

    def advance_watermark(self) -> None:
        if self.watermark in self.completed:  # Results that arrive in order need no bitmap operation.
            self.watermark += 1
        window_size = WATERMARK_WINDOW_SIZE
        while self.watermark in self.completed or self.watermark in self.skipped:
            stop, window_size = self.watermark + window_size, 2 * window_size
            holes = bitmaps.create_range(self.watermark, stop) - self.completed - self.skipped
            self.watermark = holes.min() if holes else stop

    def get_wedge_range(self, wedge_index: int) -> BitMap:
        """Return the numbers of a wedge that can ever be frames. Only a declared count shortens the last wedge."""
        start = wedge_index * self.info.wedge_size
        return self.frame_set.select_possible_frames(bitmaps.create_range(start, start + self.info.wedge_size))

    def get_wedge_numbers(self, wedge_index: int) -> BitMap:
        """Return the numbers of a wedge that users see. A provisional count shortens the last wedge too."""
        start, frame_count = wedge_index * self.info.wedge_size, self.frame_set.frame_count
        stop = start + self.info.wedge_size
        return bitmaps.create_range(start, stop if frame_count is None else min(stop, frame_count))

    def get_wedge_frames(self, wedge_index: int) -> BitMap:
        """Return the frames of the result or the lease of a wedge. Without either, those that a grant would take."""
        frames = self.get_wedge_numbers(wedge_index) & self.frame_set.saved
        if (wedge := self.wedges.get(wedge_index)) and wedge.lease and wedge.lease.omitted_frames:
            frames -= decode_bitmap(wedge.lease.omitted_frames)
        return frames - self.excluded if self.excluded else frames

    def _is_whole(self, wedge_index: int) -> bool:
        """Return whether the wedge has each of its `wedge_size` numbers as a frame, as nearly every wedge does.

        Its grant then needs no bitmap of frames, which would be most of its cost.
        """
        start = wedge_index * self.info.wedge_size
        stop = start + self.info.wedge_size
        if not self.frame_set.saved.contains_range(start, stop) or self.excluded.range_cardinality(start, stop):
            return False
        return not ((wedge := self.wedges.get(wedge_index)) and wedge.lease and wedge.lease.omitted_frames)

    def encode_unsaved_frames(self, wedge_index: int) -> bytes | None:
        """Return the numbers that a new lease of a wedge omits because they are not saved, or None if it omits none."""
        if self._is_whole(wedge_index):
            return None
        frames = self.get_wedge_range(wedge_index) - self.frame_set.saved - self.excluded
        return bitmaps.serialize_bitmap(frames) if frames else None

    def encode_excluded_frames(self, wedge_index: int) -> bytes | None:
        """Return the numbers that the result or the lease of a wedge lacks, or None if it lacks none."""
        if self._is_whole(wedge_index) or (not self.excluded and wedge_index in self.completed):
            return None
        frames = self.get_wedge_numbers(wedge_index) - self.get_wedge_frames(wedge_index)
        return bitmaps.serialize_bitmap(frames) if frames else None

    def classify_exclusions(self) -> list[GapClass]:
        """Return what users see as excluded: the exclusions, and the frames that a grant would omit now."""
        return [GapClass(reason, False, frames) for reason, frames in self._group_omitted_frames().items()]

    def find_omitted_frames(self) -> BitMap:
        """Return the frames of `classify_exclusions`."""
        return bitmaps.compute_union(self._group_omitted_frames().values())

    def _group_omitted_frames(self) -> dict[str, BitMap]:
        frame_count = self.frame_set.frame_count
        frames_by_reason = classify_omissions(self, bitmaps.create_range(0, self.frame_set.extent))
        if self.excluded:
            numbers = bitmaps.create_range(0, MAX_FRAME_COUNT if frame_count is None else frame_count)
            for reason, frames in self.exclusions.by_reason.items():
                bitmaps.add_numbers(frames_by_reason, reason, frames & numbers)
        return frames_by_reason

    def count_completed_frames(self) -> int:
        """The frames of a skipped wedge are all excluded. With those wedges, the blocks form few ranges."""
        numbers = bitmaps.expand_blocks(self.completed | self.skipped, self.info.wedge_size)
        return (numbers & self.frame_set.saved).difference_cardinality(self.excluded)

    @property
    def has_selected_frames(self) -> bool:
        """Whether it omits frames that another run has found to be non-hits, and that its own rates do not count."""
        by_reason, is_stage = self.exclusions.by_reason, self.info.parent_run_id is not None
        has_non_hits = by_reason.get(NON_HIT_REASON) or self.exclusions.rejected_non_hits
        return bool(has_non_hits or (is_stage and by_reason.get(DISCARDED_REASON)))

    def count_omitted_non_hits(self) -> int:
        """Count the discarded frames that processing has passed. The rates of a stage are shares of the hits alone."""
        if self.info.parent_run_id is not None or DISCARDED_REASON not in self.exclusions.by_reason:
            return 0
        frames = bitmaps.expand_blocks(self.completed | bitmaps.create_range(0, self.watermark), self.info.wedge_size)
        return frames.intersection_cardinality(self.exclusions.by_reason[DISCARDED_REASON])

    def find_nonblocking_frames(self, exclusions: list[GapClass] | None = None) -> BitMap:
        """Return the frames whose absence blocks no wedge. A wedge of a stage also needs the frames of its parent's.

        A caller that has the result of `classify_exclusions` can pass it as `exclusions`.
        """
        exclusions = self.classify_exclusions() if exclusions is None else exclusions
        frames = bitmaps.compute_union(each.frames for each in exclusions)
        if self.parent and self.awaiting_parent:
            numbers = bitmaps.expand_blocks(self.awaiting_parent, self.info.wedge_size)
            frames -= numbers - self.parent.find_omitted_frames()
        return frames

    def find_unprocessed_frames(self, includes_blocked: bool = True) -> BitMap:
        """Return the frame numbers that still need a result. A wedge is blocked while it lacks a frame."""
        if self.info.processor is None:
            return BitMap()
        wedge_indexes = bitmaps.create_range(0, self.wedge_count) if includes_blocked else self.full
        return bitmaps.expand_blocks(wedge_indexes - self.completed, self.info.wedge_size) - self.excluded

    def get_wedge_table(self, wedge_index: int) -> bytes:
        """May raise `PartMissError`."""
        if self._is_whole(wedge_index):
            start = wedge_index * self.info.wedge_size
            return self.frame_set.get_range_table(start, start + self.info.wedge_size)
        return self.frame_set.get_rows(self.get_wedge_frames(wedge_index)).tobytes()

    def find_next_wedge(
        self, now: float, is_suspect: bool, allows_repeated_failure: bool, omitted_wedges: AbstractBitMap
    ) -> int | None:
        """The oldest ready wedge, or one whose backoff is over, that is not among `omitted_wedges`.

        Wedges that failed more than once get only every second grant, so that they block no other wedge.
        """
        heap, ready = self._retry_heaps[is_suspect], self.ready
        while heap and self._is_obsolete(heap[0]):
            heapq.heappop(heap)
        if omitted_wedges:
            ready = ready - omitted_wedges
            heap = sorted(
                retry for retry in heap if retry.wedge_index not in omitted_wedges and not self._is_obsolete(retry)
            )
        is_due = heap and heap[0].retry_time <= now and (allows_repeated_failure or heap[0].failure_count == 1)
        if is_due and (not ready or heap[0].failure_count == 1 or not self._was_last_grant_retry):
            return heap[0].wedge_index
        return ready.min() if ready else None

    def _is_obsolete(self, retry: Retry) -> bool:
        current = self.waiting.get(retry.wedge_index)
        return current is None or current.failure_count != retry.failure_count

    def mark_leased(self, wedge_index: int, worker_id: str) -> None:
        self._was_last_grant_retry = self.waiting.pop(wedge_index, None) is not None
        self.ready.discard(wedge_index)
        self.leased.add(wedge_index)
        self.granted.add(wedge_index)
        self.lease_counts[worker_id] = self.lease_counts.get(worker_id, 0) + 1

    def mark_unleased(self, wedge_index: int, worker_id: str) -> None:
        self.leased.remove(wedge_index)
        self.drafting.discard(wedge_index)
        if lease_count := self.lease_counts.pop(worker_id) - 1:
            self.lease_counts[worker_id] = lease_count

    def schedule_retry(self, wedge: WedgeRecord, healthy_time: float, suspect_time: float) -> None:
        self.ready.discard(wedge.wedge_index)
        self.failing.add(wedge.wedge_index)
        self.waiting[wedge.wedge_index] = Retry(healthy_time, wedge.wedge_index, wedge.failure_count)
        for is_suspect, heap in self._retry_heaps.items():
            if len(heap) > 2 * len(self.waiting) + 16:
                heap[:] = sorted({retry for retry in heap if not self._is_obsolete(retry)})
            retry_time = suspect_time if is_suspect else healthy_time
            heapq.heappush(heap, Retry(retry_time, wedge.wedge_index, wedge.failure_count))

    def add_result(self, wedge: WedgeRecord, result: StoredResult) -> None:
        self.ready.discard(wedge.wedge_index)
        self.failing.discard(wedge.wedge_index)
        self.completed.add(wedge.wedge_index)
        self.committed.append(wedge)
        self.committed_bytes += result.estimate_size()
        if wedge.wedge_index == self.watermark:
            self.advance_watermark()
        add_counters(self.counters, result.counters)
        if result.groups:
            add_group_counts(self.groups, result.groups.counts)
        if result.payload is None:
            self.result_bytes += result.pointer.size
        else:
            self.inline_result_count += 1
        if (hit_frames := result.decode_hit_frames()) is not None:
            self.marked_wedge_count += 1
            self.declared_result_count += result.is_inferred is False
            self.hit_frame_count += len(hit_frames)
        self.inferred_result_count += bool(result.is_inferred)
        self.complete_result_count += result.is_complete
        # The last two events are the grant and the commit.
        seconds = result.attempt_seconds or max(wedge.events[-1][1] - wedge.events[-2][1], 0.0)
        mean = self.mean_wedge_seconds or 0.0
        self.mean_wedge_seconds = mean + (seconds - mean) / min(len(self.completed), 200)

    def get_wedge(self, wedge_index: int) -> WedgeRecord | None:
        """May raise `PartMissError`, as may `list_committed`."""
        if wedge_index in self.wedges or wedge_index >= MAX_FRAME_COUNT or wedge_index not in self.completed:
            return self.wedges.get(wedge_index)
        problem = None
        for part, _ in self.parts.iter_parts(BitMap([wedge_index])):
            try:
                (payload,) = self.part_cache.get_payloads([part], self.info.primaries)
            except UnavailableError as error:
                problem = error
                continue
            if wedge_index in (packed := _decode_wedge_part(payload)).wedge_indexes:
                wedge = wedge_decoder.decode(packed.records[packed.wedge_indexes.index(wedge_index)])
                assert wedge.result is not None
                if may_have_false_declaration(payload, part.pointer.object_id, wedge.result.pointer.object_id):
                    wedge.result = msgspec.structs.replace(wedge.result, is_inferred=None)
                return wedge
        assert problem is not None, f"completed wedge {wedge_index} of run {self.run_id} has no record"
        raise problem

    def find_cursor_part(self, after: int) -> int | None:
        """Return the index of the part that holds the result after the cursor `after`, or None if it is not packed."""
        index = bisect.bisect_right(self.parts.entry_offsets, after) - 1
        return index if index < len(self.parts.entries) else None

    def list_committed(self, after: int, limit: int = RESULT_PAGE_SIZE) -> list[WedgeRecord]:
        """Return one page of at most `limit` wedges whose cursor is above `after`. Large results make it shorter."""
        index = self.find_cursor_part(after)
        if index is None:
            start = after - self.parts.entry_offsets[-1]
            return take_results(self.committed[start : start + limit], PAGE_BYTES)
        start = after - self.parts.entry_offsets[index]
        records = self.read_part(self.parts.entries[index].part).records[start : start + limit]
        return take_results(map(wedge_decoder.decode, records), PAGE_BYTES)

    def read_part(self, part: PackedPart) -> PackedWedges:
        return _decode_wedge_part(self.part_cache.get_payloads([part], self.info.primaries)[0])
