"""Counts the groups of each run whose `group_by` has a key of added metadata. No result is ever rewritten.

The *tally* of a run joins its first `result_count` results with its first `chunk_count` chunks. One step raises one of
those numbers. For a further chunk, the counted frames that it covers are subtracted under their old names and added
under their new ones. Further results are added under their present names. So the work follows what has changed, and
the stored tally is valid whenever a takeover loads it, because each of its inputs was stored before it.

A block can have thousands of chunks that repeat each other's values. They are joined one at a time, over as many ticks
as that takes, and the joined values of the last step are kept for the next.

A name that has had a frame stays in the tally, with its counts at zero. A frame is therefore always subtracted from the
entry to which it was added, also once `OVERFLOW_GROUP` is in use.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol import groups
from wedgeline.protocol.added_metadata import BLOCK_SIZE, AddedMetadata, decode_chunk
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.run import Run
from wedgeline.registry.schema import GroupTallyRecord, PackedPart, StoredResult
from wedgeline.registry.state import State

# One tick does steps up to this cost, in about 15 ms. A frame costs 1 for each key.
TICK_COST_LIMIT = 40_000
RESULT_COST = 40
NAME_COST = 60
PASS_STEP_SIZE = 1000  # After a takeover, one tick examines this many frame sets.
MAX_STEP_RESULT_COUNT = 100
PREFETCH_BLOCK_COUNT = 8
PREFETCH_CHUNK_COUNT = 32
IDLE_JOIN_COUNT = 32  # This many runs keep their joined values while their tally is current.


@dataclass
class ResultFacts:
    """What some results say about each of their frames."""

    detector_groups: defaultdict[str, BitMap] = field(default_factory=lambda: defaultdict(BitMap))
    hit_frames: BitMap = field(default_factory=BitMap)
    unmarked_frames: BitMap = field(default_factory=BitMap)
    crystal_counts: dict[int, int] = field(default_factory=dict)  # Each indexed frame has an entry.

    def add_result(self, result: StoredResult) -> None:
        assert result.groups is not None and result.groups.crystal_counts is not None
        hit_frames = result.groups.parent_hit_frames or result.hit_frames
        for name, data in result.groups.frames.items():
            self.detector_groups[name] |= (frames := decode_bitmap(data))
            if hit_frames is None:
                self.unmarked_frames |= frames
        if hit_frames is not None:
            self.hit_frames |= decode_bitmap(hit_frames)
        self.crystal_counts |= result.groups.crystal_counts

    def count_groups(self, keys: list[str], metadata: AddedMetadata, numbers: BitMap) -> dict[str, groups.GroupStatus]:
        """Count the frames among `numbers`."""
        indexed_frames = BitMap(filter(self.crystal_counts.__contains__, numbers))
        detector_groups = {name: part for name, frames in self.detector_groups.items() if (part := frames & numbers)}
        return {
            name: groups.GroupStatus(
                len(frames),
                frames.intersection_cardinality(self.hit_frames),
                frames.intersection_cardinality(indexed_frames),
                sum(map(self.crystal_counts.__getitem__, frames & indexed_frames)),
                frames.intersection_cardinality(self.unmarked_frames),
            )
            for name, frames in metadata.split_groups(keys, detector_groups).items()
        }


@dataclass
class JoinedBlock:
    """The values of the first `chunk_count` chunks of one block."""

    metadata: AddedMetadata = field(default_factory=AddedMetadata)
    chunk_count: int = 0


def _has_frame_facts(result: StoredResult) -> bool:
    """A result from before 0.4.1 has only the sums of its groups, so its frames stay in those."""
    return result.groups is not None and result.groups.crystal_counts is not None


def needs_tally(run: Run) -> bool:
    return not run.frame_set.chunks.keys.isdisjoint(groups.list_group_keys(run.info.group_by))


def is_tally_current(run: Run) -> bool:
    tally, counts = run.group_tally, (len(run.completed), len(run.frame_set.chunks.entries))
    return not needs_tally(run) or (tally is not None and (tally.result_count, tally.chunk_count) == counts)


def get_group_counts(run: Run) -> tuple[dict[str, groups.GroupStatus], bool]:
    """Return the groups for status, and whether the tally lags. Frames that a lagging tally lacks are unknown.

    The results since the last tick are omitted instead, so that a live run does not show a few unknown frames forever.
    """
    if not needs_tally(run):
        return run.groups, False
    counts = dict(run.group_tally.counts) if run.group_tally else {}
    if is_lagging := run.is_tally_lagging and not is_tally_current(run):
        remainder = sum(run.groups.values(), groups.GroupStatus()) - sum(counts.values(), groups.GroupStatus())
        groups.add_group_counts(counts, {groups.MISSING_GROUP: remainder})
    return {name: status for name, status in counts.items() if status.frame_count}, is_lagging


class GroupCounter:
    def __init__(self, state: State) -> None:
        self._state = state
        self._subscription = state.changes.create_subscription()
        self._pending_run_ids: dict[int, None] = {}  # The runs take turns in this order.
        self._joins: dict[
            int, dict[int, JoinedBlock]
        ] = {}  # They are keyed by run id, oldest first, and by block index.
        self._cost = 0

    def advance_tallies(self) -> None:
        state, self._cost = self._state, 0
        for frame_set in filter(None, map(state.frame_sets.get, self._subscription.take_changes(PASS_STEP_SIZE))):
            if frame_set.chunks.entries:
                self._pending_run_ids |= dict.fromkeys(frame_set.run_ids)
        for run_id in list(self._pending_run_ids):
            run = state.runs.get(run_id)
            if run and self._cost >= TICK_COST_LIMIT:
                run.is_tally_lagging = True
                continue
            del self._pending_run_ids[run_id]
            if run and not is_tally_current(run):
                self._advance_tally(run)
                if run.is_tally_lagging:
                    self._pending_run_ids[run_id] = None
        for run_id in [run_id for run_id in self._joins if run_id not in self._pending_run_ids][:-IDLE_JOIN_COUNT]:
            del self._joins[run_id]

    def _advance_tally(self, run: Run) -> None:
        previous, run.is_tally_lagging = run.group_tally, True
        try:
            while self._cost < TICK_COST_LIMIT and not is_tally_current(run):
                tally = run.group_tally or GroupTallyRecord(run.run_id, 0, len(run.frame_set.chunks.entries), {})
                has_further_chunk = tally.chunk_count < len(run.frame_set.chunks.entries)
                run.group_tally = (self._add_chunk if has_further_chunk else self._add_results)(run, tally)
                run.tally_problem = None
        except PartMissError:
            pass
        except UnavailableError as error:
            run.tally_problem = str(error)
        run.is_tally_lagging = not is_tally_current(run)
        if run.group_tally is not None and run.group_tally is not previous:
            self._state.batches.put_record(run.group_tally)
            self._state.batches.end_group()

    def _add_chunk(self, run: Run, tally: GroupTallyRecord) -> GroupTallyRecord:
        """May raise `PartMissError`, as may `_add_results`. Both return `tally` itself until its blocks are joined."""
        log, index, size = run.frame_set.chunks, tally.chunk_count, run.info.wedge_size
        numbers, counts, facts = log.entries[index].frame_numbers, dict(tally.counts), ResultFacts()
        wedge_indexes = run.completed & bitmaps.create_range(numbers[0] // size, numbers[-1] // size + 1)
        self._cost += RESULT_COST
        if not wedge_indexes:
            return GroupTallyRecord(run.run_id, tally.result_count, index + 1, counts)
        self._prefetch_chunks(run, range(index, min(index + PREFETCH_CHUNK_COUNT, len(log.entries))))
        if (blocks := self._join_blocks(run, [numbers[0] // BLOCK_SIZE], index)) is None:
            return tally
        for wedge in filter(None, map(run.get_wedge, wedge_indexes)):
            self._cost += RESULT_COST
            if wedge.result and wedge.result.cursor <= tally.result_count and _has_frame_facts(wedge.result):
                facts.add_result(wedge.result)
        if facts.detector_groups:
            [block], frames = blocks.values(), bitmaps.create_range(numbers.start, numbers.stop)
            for group_frames in facts.detector_groups.values():
                group_frames &= frames
            self._add_counts(run, counts, facts, block.metadata, frames, -1)
            self._join_chunk(run, block, index)
            self._add_counts(run, counts, facts, block.metadata, frames, 1)
        return GroupTallyRecord(run.run_id, tally.result_count, index + 1, counts)

    def _add_results(self, run: Run, tally: GroupTallyRecord) -> GroupTallyRecord:
        log, counts, facts = run.frame_set.chunks, dict(tally.counts), ResultFacts()
        wedges = run.list_committed(
            tally.result_count, min(max(BLOCK_SIZE // run.info.wedge_size, 1), MAX_STEP_RESULT_COUNT)
        )
        for wedge in wedges:
            assert wedge.result is not None and wedge.result.groups is not None
            self._cost += RESULT_COST
            if _has_frame_facts(wedge.result):
                facts.add_result(wedge.result)
            else:
                groups.add_limited_counts(counts, wedge.result.groups.counts, run.info.group_by)
        frames = bitmaps.compute_union(facts.detector_groups.values())
        if block_indexes := bitmaps.find_overlapping_blocks(frames, BLOCK_SIZE):
            if len(run.completed) > tally.result_count + len(wedges):
                next_indexes = range(block_indexes.max(), block_indexes.max() + PREFETCH_BLOCK_COUNT)
                self._prefetch_chunks(run, log.list_block_indexes(next_indexes)[:PREFETCH_CHUNK_COUNT])
            if (blocks := self._join_blocks(run, block_indexes, tally.chunk_count)) is None:
                return tally
            for index, block in blocks.items():
                numbers = frames & bitmaps.create_range(index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE)
                self._add_counts(run, counts, facts, block.metadata, numbers, 1)
        return GroupTallyRecord(run.run_id, tally.result_count + len(wedges), tally.chunk_count, counts)

    def _prefetch_chunks(self, run: Run, chunk_indexes: Iterable[int]) -> None:
        self._state.part_cache.prefetch_parts(_list_parts(run, chunk_indexes), run.info.primaries)

    def _join_blocks(self, run: Run, block_indexes: Iterable[int], chunk_count: int) -> dict[int, JoinedBlock] | None:
        """Return these blocks with their chunks below the index `chunk_count`, or None if the tick ends before that."""
        previous = self._joins.pop(run.run_id, {})
        blocks = self._joins[run.run_id] = {index: previous.get(index) or JoinedBlock() for index in block_indexes}
        unjoined_chunks = []
        for block_index, block in blocks.items():
            indexes = run.frame_set.chunks.list_block_indexes([block_index])
            unjoined_chunks += [
                (block, each) for each in indexes[block.chunk_count : bisect.bisect_left(indexes, chunk_count)]
            ]
        self._prefetch_chunks(run, [index for _, index in unjoined_chunks[:PREFETCH_CHUNK_COUNT]])
        for joined_count, (block, index) in enumerate(unjoined_chunks):
            if joined_count and self._cost >= TICK_COST_LIMIT:
                return None
            self._join_chunk(run, block, index)
        return blocks

    def _join_chunk(self, run: Run, block: JoinedBlock, index: int) -> None:
        [payload] = self._state.part_cache.get_payloads(_list_parts(run, [index]), run.info.primaries)
        chunk = decode_chunk(payload, groups.list_group_keys(run.info.group_by))
        block.metadata.add_chunk(chunk)
        block.chunk_count += 1
        self._cost += RESULT_COST + chunk.frame_count * len(chunk.columns)

    def _add_counts(
        self,
        run: Run,
        counts: dict[str, groups.GroupStatus],
        facts: ResultFacts,
        metadata: AddedMetadata,
        numbers: BitMap,
        sign: int,
    ) -> None:
        keys = groups.list_group_keys(run.info.group_by)
        changes = facts.count_groups(keys, metadata, numbers)
        self._cost += len(keys) * sum(status.frame_count for status in changes.values()) + NAME_COST * len(changes)
        if sign < 0:
            changes = {name: groups.GroupStatus() - status for name, status in changes.items()}
        groups.add_limited_counts(counts, changes, run.info.group_by)


def _list_parts(run: Run, chunk_indexes: Iterable[int]) -> list[PackedPart]:
    entries = map(run.frame_set.chunks.entries.__getitem__, chunk_indexes)
    return [PackedPart(each.pointer, each.first_frame, each.frame_numbers[-1], each.frame_count) for each in entries]
