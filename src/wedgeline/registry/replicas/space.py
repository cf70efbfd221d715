"""How much of the receivers' free space repair may take.

A refused frame is lost for certain, whereas a frame with one copy is lost only if a second disk fails. Repair therefore
leaves free a *reservation* for each run that receives frames:

- A run with a frame count, or an `expected_frame_count`, reserves the frames of that count that are not saved.
- A run without one reserves the *headroom*, a tenth of each receiver.
- The reservation ends when the run is drained, or has had no frame for `RESERVATION_TIMEOUT`. The state of the senders
  plays no part, because a paused sender cannot be told from a dead one.
- While an archive releases frames, the reservations are capped, because the space of those frames returns.
- If the reservations do not fit anyway, a small repair ignores them.

Drains, and copies of metadata beyond the second, always leave the headroom free.
"""

import itertools
from collections import Counter
from typing import NamedTuple

from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.inventory import Receiver, group_by_domain
from wedgeline.registry.model.replica_policy import COPY_COUNT, Inventory
from wedgeline.registry.state import State

HEADROOM_SHARE = 0.1  # The share of a receiver's size that the headroom has.
MAX_HEADROOM = 100_000_000_000
SMALL_REPAIR_SHARE = 0.01  # A repair is small if it is at most this share of a receiver's size.
RELEASE_RESERVATION_SHARE = 0.25  # The largest share of a receiver that is reserved while an archive releases frames.
RESERVATION_TIMEOUT = 600.0
FRAME_SIZE_FACTOR = 1.02  # Later frames may be this much larger than the mean of the saved ones.
RESERVATION_MARGIN = 2 << 20  # A receiver refuses frames once less than 1 MiB is free.


class Reservation(NamedTuple):
    """The space that the runs reserve on one receiver."""

    payload_bytes: int = 0
    stored_bytes: int = 0  # The payloads with the headers, padding and indexes of their entries, as measured so far.
    includes_headroom: bool = False


def compute_frame_overhead(state: State, frame_set_id: int) -> float:
    """Return the mean bytes beyond its payload that a copy of a frame has taken on disk."""
    totals = [each.entry_overheads.get(frame_set_id, (0, 0)) for each in state.locations.receivers.values()]
    return sum(byte_count for _, byte_count in totals) / max(sum(frame_count for frame_count, _ in totals), 1)


class SpaceBudget:
    def __init__(self, state: State) -> None:
        self._state = state

    def compute_reservation(self, receiver_count: int) -> Reservation:
        """Return the space that the runs reserve on each of `receiver_count` receivers."""
        payload_bytes, overhead_bytes, includes_headroom = 0.0, 0.0, False
        for frame_set in self._list_reserving_frame_sets():
            remaining_count = self._count_remaining_frames(frame_set)
            if remaining_count is None:
                includes_headroom = True
            else:
                payload_bytes += remaining_count * frame_set.saved_bytes / len(frame_set.saved)
                overhead_bytes += remaining_count * compute_frame_overhead(self._state, frame_set.frame_set_id)

        def compute_share(byte_count: float) -> int:
            share_bytes = int(FRAME_SIZE_FACTOR * COPY_COUNT * byte_count / max(receiver_count, 1))
            return share_bytes + RESERVATION_MARGIN if share_bytes else 0

        return Reservation(
            compute_share(payload_bytes), compute_share(payload_bytes + overhead_bytes), includes_headroom
        )

    def _list_reserving_frame_sets(self) -> list[FrameSet]:
        oldest_time = self._state.clock.service - RESERVATION_TIMEOUT
        frame_sets = dict.fromkeys(run.frame_set for run in self._state.run_index.list_incomplete_runs())
        return [frame_set for frame_set in frame_sets if frame_set.saved and frame_set.last_frame_time > oldest_time]

    def _count_remaining_frames(self, frame_set: FrameSet) -> int | None:
        """Return how many frames of the declared count are not saved, or None if there is no count that holds."""
        expected_counts = (run.info.expected_frame_count or 0 for run in self._state.list_runs(frame_set))
        remaining_count = (frame_set.record.frame_count or max(expected_counts)) - len(frame_set.saved)
        return remaining_count if remaining_count >= 0 else None

    def compute_spare_bytes(self, receiver: Receiver, reservation: Reservation, keeps_headroom: bool) -> int:
        """Return the free bytes of `receiver` that repair may take. `keeps_headroom` is false for a second copy."""
        if (health := receiver.health) is None:
            return 0
        size, archive = health.used_bytes + health.free_bytes, self._state.copies.archive
        minimum_bytes = 0
        if keeps_headroom or reservation.includes_headroom:
            minimum_bytes = min(int(HEADROOM_SHARE * size), MAX_HEADROOM)
        payload_bytes, stored_bytes = reservation.payload_bytes, reservation.stored_bytes
        if archive and archive.releases_frames:
            maximum_bytes = int(RELEASE_RESERVATION_SHARE * size)
            payload_bytes, stored_bytes = min(payload_bytes, maximum_bytes), min(stored_bytes, maximum_bytes)
        reserved_bytes = max(stored_bytes, minimum_bytes)
        small_repair_bytes = SMALL_REPAIR_SHARE * size
        if not keeps_headroom and reserved_bytes - health.free_bytes > small_repair_bytes:
            # Either the senders will send larger batches, which have less padding, or they are refused in any case.
            reserved_bytes = max(payload_bytes, minimum_bytes)
            if reserved_bytes - health.free_bytes > small_repair_bytes and self._is_repair_within(small_repair_bytes):
                return health.free_bytes
        return max(health.free_bytes - reserved_bytes, 0)

    def _is_repair_within(self, byte_limit: float) -> bool:
        locations = self._state.locations
        byte_counts = (
            len(numbers) * locations.get_mean_size(series)
            for inventory in (locations.under_replicated, locations.unreported_single_copies)
            for series, numbers in inventory.items()
        )
        return all(total_bytes <= byte_limit for total_bytes in itertools.accumulate(byte_counts))

    def _count_spare_bytes(self, records: Inventory, targets: list[Receiver], keeps_headroom: bool) -> Counter[str]:
        """Return the bytes that the copies of `records` may take in each failure domain."""
        reservation = self.compute_reservation(len(targets)) if records else Reservation()
        spare_bytes: Counter[str] = Counter()
        for target in targets:
            spare_bytes[target.info.failure_domain] += self.compute_spare_bytes(target, reservation, keeps_headroom)
        return spare_bytes

    def has_space_for_all_copies(self, source: Receiver, targets: list[Receiver]) -> bool:
        """Return whether its last report proves that two failure domains could each take all that `source` stores."""
        if source.health is None or source.lists_failed_disk:
            return False
        spare_bytes = self._count_spare_bytes(source.inventory, targets, keeps_headroom=True)
        return sum(spare > source.health.used_bytes for spare in spare_bytes.values()) >= COPY_COUNT

    def compute_shortfall(self, records: Inventory, targets: list[Receiver], keeps_headroom: bool = True) -> int:
        """Estimate the bytes that `targets` lack for two copies of `records`, which have fewer than two on them."""
        spare_bytes = self._count_spare_bytes(records, targets, keeps_headroom)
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
