"""How much of the receivers' free space repair may take.

A refused frame is lost for certain, so what the open senders will still write comes first, unless it does not fit
anyway and few records have one copy. A second copy outranks the headroom for later runs, an estimate of
entry overhead that does not fit, and the frames that senders skip.
Drains and further copies of metadata leave that headroom free.
"""

import itertools
from collections import Counter
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.inventory import Receiver, group_by_domain
from wedgeline.registry.model.replica_policy import COPY_COUNT, Inventory
from wedgeline.registry.model.run import Run
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

HEADROOM_SHARE = 0.1  # Of a receiver's size. It stays free for the next run, also while no sender is open.
MAX_HEADROOM = 100_000_000_000
SMALL_REPAIR_SHARE = 0.01  # Of a receiver's size. A repair that is no larger does not yield to senders that lack more.
RELEASE_HEADROOM_SHARE = 0.25  # The most that ingest needs while an archive releases frames, since their space returns.
INGEST_HORIZON = 20.0  # Seconds of ingest that are assumed to remain in a run without an expected frame count.
INGEST_OVERHEAD_FACTOR = 1.02  # For the variation of frame sizes and rates.
INGEST_MARGIN = 2 << 20  # A receiver refuses frames once less than 1 MiB is free.


class IngestEstimate(NamedTuple):
    """The bytes that the open senders will still write to one receiver."""

    payload_bytes: int = 0
    stored_bytes: int = 0  # With the headers, padding and indexes of entries, if the batch sizes stay as they were.


def estimate_remaining_frame_count(run: Run, frame_count: int, now: float) -> float:
    """Return how many of `frame_count` frames the senders will still write. It is negative if more are saved.

    Reported and excluded gaps count only while a sender buffers them again, or up to `INGEST_HORIZON` of ingest.
    """
    frame_set = run.frame_set
    unsaved_count = frame_count - len(frame_set.saved)
    gaps = (frame_set.find_failed_frames() | run.excluded) - frame_set.saved
    if not gaps:
        return unsaved_count
    # A sender also writes excluded frames, so those past `extent` are still expected.
    gaps &= bitmaps.create_range(0, min(frame_count, frame_set.extent))
    gap_count = len(gaps - frame_set.find_retried_frames())
    return min(unsaved_count, max(unsaved_count - gap_count, INGEST_HORIZON * frame_set.frame_rate.get_rate(now)))


def _find_skipped_frames(frame_set: FrameSet) -> tuple[BitMap, int]:
    """Return the unsaved numbers below a saved frame and their sender's `frame_extent`, and how many may be buffered.

    An open sender that has not reported its `buffered_frame_count` may hold any frame of its partition.
    """
    unsaved = bitmaps.create_range(0, frame_set.saved.max()) - frame_set.saved
    unassigned = unsaved - frame_set.select_pending_frames(unsaved)
    extents: dict[Partition, int] = {}
    for record in frame_set.sessions.values() if unassigned else ():
        extents[record.partition] = max(extents.get(record.partition, 0), record.frame_extent)
    selections, buffered_count = [(unassigned, partition, extent) for partition, extent in extents.items()], 0
    for record in (frame_set.active_sessions | frame_set.awaited_sessions).values():
        if record.buffered_frame_count is not None:
            selections.append((unsaved, record.partition, record.frame_extent))
            buffered_count += record.buffered_frame_count
    skipped = bitmaps.compute_union(
        bitmaps.select_partition(frames & bitmaps.create_range(0, extent), partition)
        for frames, partition, extent in selections
    )
    return skipped, buffered_count


def _subtract_skipped_frames(run: Run, remaining_count: float, now: float) -> float:
    """Reduce `remaining_count` by the frames that the senders have skipped, and will skip at the same ratio.

    The ratio is the lower one of the two halves of the saved frames, so that a late start or a single outage predicts
    nothing. `INGEST_HORIZON` of ingest always remains, because frames may be sent in any order.
    """
    frame_set, saved = run.frame_set, run.frame_set.saved
    skipped, buffered_count = _find_skipped_frames(frame_set)
    skipped -= frame_set.find_retried_frames()
    ratio = min(
        max(skipped.range_cardinality(start, stop) - buffered_count, 0) / max(stop - start, 1)
        for start, stop in itertools.pairwise([saved.min(), saved[len(saved) // 2], saved.max()])
    )
    unreported_count = len(skipped - frame_set.find_failed_frames() - run.excluded)
    frame_count = max(remaining_count - unreported_count, 0) * (1 - ratio) + buffered_count
    return min(remaining_count, max(frame_count, INGEST_HORIZON * frame_set.frame_rate.get_rate(now)))


class SpaceBudget:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions

    def estimate_ingest_bytes(self, receiver_count: int, keeps_headroom: bool) -> IngestEstimate:
        """Return the bytes that the open senders will still write to each of `receiver_count` receivers."""
        state, byte_count, overhead_bytes = self._state, 0.0, 0.0
        for frame_set in self._sessions.list_frame_sets_with_senders():
            expected_counts = (state.runs[run_id].info.expected_frame_count or 0 for run_id in frame_set.run_ids)
            saved_count = len(frame_set.saved)
            run, frame_count = state.runs[min(frame_set.run_ids)], frame_set.record.frame_count or max(expected_counts)
            remaining_count = estimate_remaining_frame_count(run, frame_count, state.clock.monotonic)
            if remaining_count >= 0 and saved_count:
                if not keeps_headroom:
                    remaining_count = _subtract_skipped_frames(run, remaining_count, state.clock.monotonic)
                byte_count += remaining_count * frame_set.saved_bytes / saved_count
                overhead_bytes += remaining_count * self._compute_frame_overhead(frame_set.frame_set_id)
            else:
                byte_count += INGEST_HORIZON * frame_set.byte_rate.get_rate(state.clock.monotonic)
        shares = (
            int(INGEST_OVERHEAD_FACTOR * COPY_COUNT * total_bytes / max(receiver_count, 1))
            for total_bytes in (byte_count, byte_count + overhead_bytes)
        )
        return IngestEstimate(*(share_bytes + INGEST_MARGIN if share_bytes else 0 for share_bytes in shares))

    def _compute_frame_overhead(self, frame_set_id: int) -> float:
        """Return the mean bytes beyond its payload that a copy of a frame has taken on disk."""
        totals = [each.entry_overheads.get(frame_set_id, (0, 0)) for each in self._state.locations.receivers.values()]
        return sum(byte_count for _, byte_count in totals) / max(sum(frame_count for frame_count, _ in totals), 1)

    def compute_spare_bytes(self, receiver: Receiver, ingest: IngestEstimate, keeps_headroom: bool) -> int:
        if (health := receiver.health) is None:
            return 0
        size, archive = health.used_bytes + health.free_bytes, self._state.copies.archive
        if archive and archive.releases_frames:
            ingest = IngestEstimate(*(min(byte_count, int(RELEASE_HEADROOM_SHARE * size)) for byte_count in ingest))
        ingest_bytes = ingest.stored_bytes
        if keeps_headroom:
            return max(health.free_bytes - max(min(int(HEADROOM_SHARE * size), MAX_HEADROOM), ingest_bytes), 0)
        small_repair_bytes = SMALL_REPAIR_SHARE * size
        if ingest_bytes - health.free_bytes > small_repair_bytes:
            ingest_bytes = ingest.payload_bytes  # The senders send larger batches, or are refused in any case.
        if ingest_bytes - health.free_bytes > small_repair_bytes and self._is_repair_within(small_repair_bytes):
            return health.free_bytes
        return max(health.free_bytes - ingest_bytes, 0)

    def _is_repair_within(self, byte_limit: float) -> bool:
        locations = self._state.locations
        byte_counts = (
            len(numbers) * locations.get_mean_size(series)
            for inventory in (locations.under_replicated, locations.unreported_single_copies)
            for series, numbers in inventory.items()
        )
        return all(total_bytes <= byte_limit for total_bytes in itertools.accumulate(byte_counts))

    def has_open_sender(self, series: Series) -> bool:
        session = self._sessions.active.get(series.origin)
        return session is not None and session.record.state == SessionState.OPEN

    def compute_shortfall(self, records: Inventory, targets: list[Receiver], keeps_headroom: bool = True) -> int:
        """Estimate the bytes that `targets` lack for two copies of `records`, which have fewer than two on them."""
        ingest = self.estimate_ingest_bytes(len(targets), keeps_headroom) if records else IngestEstimate()
        spare_bytes: Counter[str] = Counter()
        for target in targets:
            spare_bytes[target.info.failure_domain] += self.compute_spare_bytes(target, ingest, keeps_headroom)
        mean_sizes = {series: self._state.locations.get_mean_size(series) for series in records}
        record_bytes = sum(len(numbers) * mean_sizes[series] for series, numbers in records.items())
        if sum(min(spare, record_bytes) for spare in spare_bytes.values()) >= (COPY_COUNT + 1) * record_bytes:
            return 0  # Wherever the present copies are.
        held_bytes: Counter[str] = Counter()
        for series, numbers in records.items():
            for domain, held in group_by_domain(series, numbers, targets).items():
                held_bytes[domain] += len(held) * mean_sizes[series]
        # A failure domain can take one copy of each record that it does not hold.
        usable_bytes = sum(min(spare, record_bytes - held_bytes[domain]) for domain, spare in spare_bytes.items())
        return max(COPY_COUNT * record_bytes - held_bytes.total() - usable_bytes, 0)
