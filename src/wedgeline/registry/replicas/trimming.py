"""Removes the copies of a required record beyond its target: surplus, quarantined and superseded ones.

A trim has two phases. Each receiver whose copy stays is sent a `Verify`, and reads that copy from disk. When all have
confirmed, each other holder is sent a `Drop`, if the confirmed copies are still listed by receivers that are up and
stay. An inventory alone is not enough, because it also lists a copy that has become corrupt since its last read.
A drain uses the first phase alone, for its `unverified` records.

The copies that stay are the first in the record's preference list. Readers ask those receivers first, and the others
usually hold repair copies, whose segments can then be deleted whole.
"""

import itertools
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol.control import Verify
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE, Placement, get_base_stripe_size
from wedgeline.protocol.records import RecordSet, Series, count_overlaps
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.model.replica_policy import COPY_COUNT, Inventory
from wedgeline.registry.replicas.copying import UNKNOWN_RECORD_SIZE
from wedgeline.registry.state import State

TRIM_SIZE = 128_000_000
MAX_STRIPE_COUNT = 128  # One trim covers at most this many stripes.
SERIES_SCAN_BUDGET = 16  # One step examines at most this many series.
MIN_VERIFICATION_SIZE = TRIM_SIZE // 16  # A verification for a drain counts as at least this many bytes.
TRIM_TIMEOUT = 120.0
RETRY_DELAY = 2.0  # The records of a trim that has ended can be in another trim after this delay.


@dataclass(eq=False, slots=True)
class Trim:
    series: Series  # The copies to drop belong to this series.
    kept_series: Series  # This series is the required address. It differs from `series` for superseded frames.
    deadline: float
    cost: int = TRIM_SIZE  # The running trims cost about `TRIM_SIZE` for each receiver at most.
    numbers: BitMap = field(default_factory=BitMap)
    kept: dict[Receiver, BitMap] = field(default_factory=dict)
    # These receivers have not been sent their `Drop` yet.
    dropped: dict[Receiver, BitMap] = field(default_factory=dict)
    receivers: list[Receiver] = field(default_factory=list)  # These were in `kept` or `dropped` at the start.
    # `unasked` and `unconfirmed` are subsets of the receivers in `kept`.
    unasked: set[Receiver] = field(default_factory=set)
    unconfirmed: set[Receiver] = field(default_factory=set)


class Trimmer:
    def __init__(self, state: State, sessions: Sessions, task_ids: Iterator[int], unverified: Inventory) -> None:
        self._state = state
        self._locations = state.locations
        self._sessions = sessions
        self._task_ids = task_ids
        self._unverified = unverified
        self.trims: dict[int, Trim] = {}  # The trims are keyed by task id.
        self._trims_by_receiver: defaultdict[Receiver, dict[int, Trim]] = defaultdict(dict)
        self._placement: tuple[tuple[int, int], Placement] | None = None  # See `_get_placement`.
        self._assigned: Inventory = {}
        self._ended_trims: deque[Trim] = deque()  # Their records stay assigned until `deadline`.
        self._unscanned_series: list[Series] = []

    # Planning

    def plan_trim(self) -> None:
        """Take one bounded step, which starts trims with a cost of about `TRIM_SIZE` at most."""
        locations, now = self._locations, self._state.clock.service
        for task_id in [task_id for task_id, trim in self.trims.items() if trim.deadline <= now]:
            self._end_trim(task_id)
        while self._ended_trims and self._ended_trims[0].deadline <= now:
            ended = self._ended_trims.popleft()
            bitmaps.remove_numbers(self._assigned, ended.series, ended.numbers)
        cost_limit = min(self._sum_costs() + TRIM_SIZE, len(locations.receivers) * TRIM_SIZE)
        if self._sum_costs() >= cost_limit:
            return
        self._unscanned_series = self._unscanned_series or [
            series for series in (*locations.unclaimed, *locations.surplus) if self._may_have_candidates(series)
        ] + list(self._unverified)
        for _ in range(min(len(self._unscanned_series), SERIES_SCAN_BUDGET)):
            series = self._unscanned_series.pop()
            is_started = any(self._start_trim(series, *candidate) for candidate in self._iter_candidates(series))
            if is_started and self._sum_costs() >= cost_limit:
                return

    def _sum_costs(self) -> int:
        return sum(trim.cost for trim in self.trims.values())

    def _may_have_candidates(self, series: Series) -> bool:
        return series in self._locations.surplus or (series.holds_frames and series.origin not in self._sessions.active)

    def _iter_candidates(self, series: Series) -> Iterator[tuple[Series, BitMap]]:
        """Yield records of `series` that may have a copy to drop, with the series in which they are required."""
        locations = self._locations
        locations.assess_series(series)
        if series in self._unverified:
            yield series, self._unverified[series] - locations.repairable.get(series, BitMap())
        if series in locations.surplus:
            yield series, locations.surplus[series]
        # The sender of an active session may be counting a repeat that it has not reported.
        if series.origin not in self._sessions.active and not locations.predates_restore(series):
            unclaimed = locations.unclaimed.get(series, BitMap())
            for current_series, numbers in locations.iter_current_addresses(series, unclaimed):
                deficient = (locations.unsettled, locations.lost, locations.under_replicated, locations.repairable)
                yield current_series, numbers.difference(*(entry.get(current_series, BitMap()) for entry in deficient))

    def _start_trim(self, series: Series, kept_series: Series, numbers: BitMap) -> bool:
        state, locations = self._state, self._locations
        numbers = numbers - self._assigned.get(series, BitMap())
        is_for_drain = series == kept_series and numbers <= self._unverified.get(series, BitMap())
        record_size = (
            max(locations.get_mean_size(kept_series), 1) if kept_series in locations.required else UNKNOWN_RECORD_SIZE
        )
        record_limit = max(TRIM_SIZE // record_size, 1)
        # An active session keeps adding surplus copies. They collect until its last trim has ended, or they fill one.
        is_collecting = series in self._assigned and series.origin in self._sessions.active and not is_for_drain
        if not numbers or (is_collecting and len(numbers) < record_limit):
            return False
        for receiver in () if is_for_drain else locations.receivers.values():
            # A receiver that has only just returned may fail again.
            if state.clock.service - receiver.up_time < state.settings.repair_delay and receiver.is_writable:
                numbers -= receiver.inventory.get(kept_series, BitMap())
        if not numbers:
            return False
        metadata = numbers & locations.metadata.get(series, BitMap())
        copy_count = locations.metadata_copy_count if metadata and not is_for_drain else COPY_COUNT
        numbers = bitmaps.take_lowest(metadata or numbers, record_limit)
        trim = Trim(series, kept_series, state.clock.service + TRIM_TIMEOUT)
        receivers = locations.receivers.values()
        holders = [
            receiver
            for receiver in receivers
            if kept_series in receiver.inventory and numbers.intersect(receiver.inventory[kept_series])
            if receiver.is_writable
        ]
        # A drain drops no copy, so any two will do. Its records need not belong to a run yet.
        stripes = (
            [(numbers, holders)] if is_for_drain else self._iter_stripes(kept_series, numbers, record_size, holders)
        )
        for stripe, stripe_holders in stripes:
            self._select_kept_copies(trim, stripe, stripe_holders, copy_count)
        for receiver in () if is_for_drain else receivers:
            if not (receiver.stores_any(series, trim.numbers) and receiver.is_writable):
                continue
            dropped = receiver.select_stored(series, trim.numbers)
            if series == kept_series:
                dropped -= trim.kept.get(receiver, BitMap())
            bitmaps.add_numbers(trim.dropped, receiver, dropped)
        is_useful = bool(trim.numbers if is_for_drain else trim.dropped)
        if is_for_drain:
            trim.cost = max(len(trim.numbers) * record_size, MIN_VERIFICATION_SIZE)
        if is_useful:
            trim.unasked = set(trim.kept)
            trim.unconfirmed = set(trim.kept)
            bitmaps.add_numbers(self._assigned, series, trim.numbers)
            self.trims[task_id := next(self._task_ids)] = trim
            trim.receivers = list(trim.kept | trim.dropped)
            for receiver in trim.receivers:
                self._trims_by_receiver[receiver][task_id] = trim
        return is_useful

    def _iter_stripes(
        self, series: Series, numbers: BitMap, record_size: int, holders: list[Receiver]
    ) -> Iterator[tuple[BitMap, list[Receiver]]]:
        """Yield the `numbers` of each stripe, and the `holders` of one of them in the order of its preference list."""
        state, collection_id = self._state, series.collection_id
        frame_set = state.frame_sets.get(collection_id) or state.runs[collection_id].frame_set
        placement = self._get_placement(collection_id, frame_set.record.primaries)
        stripe_size = OBJECT_STRIPE_SIZE
        if series.holds_frames:
            stripe_size = frame_set.record.stripe_size or get_base_stripe_size(record_size)
        stripe_indexes = bitmaps.take_lowest(bitmaps.find_overlapping_blocks(numbers, stripe_size), MAX_STRIPE_COUNT)
        numbers = numbers & bitmaps.create_range(0, (stripe_indexes.max() + 1) * stripe_size)
        holders_by_stripe: defaultdict[int, dict[str, Receiver]] = defaultdict(dict)
        for holder in holders:
            for stripe_index in bitmaps.find_overlapping_blocks(numbers & holder.inventory[series], stripe_size):
                holders_by_stripe[stripe_index][holder.info.name] = holder
        for stripe_index in stripe_indexes:
            stripe = numbers & bitmaps.create_range(stripe_index * stripe_size, (stripe_index + 1) * stripe_size)
            by_name, infos = holders_by_stripe[stripe_index], placement.get_preference_list(stripe_index)
            names = itertools.islice((info.name for info in infos if info.name in by_name), len(by_name))
            yield stripe, [by_name[name] for name in names]

    def _get_placement(self, collection_id: int, primaries: list[str]) -> Placement:
        """Keep the last placement, because it caches a list of all receivers for each primary."""
        key = collection_id, self._state.membership.version
        if self._placement is None or self._placement[0] != key:
            self._placement = key, Placement(collection_id, primaries, self._state.membership)
        return self._placement[1]

    @staticmethod
    def _select_kept_copies(trim: Trim, numbers: BitMap, holders: list[Receiver], copy_count: int) -> None:
        """Add to `trim` the `numbers` that `holders` have in `copy_count` domains, and the first such copies."""
        kept: dict[Receiver, BitMap] = {}
        by_domain: dict[str, BitMap] = {}
        remaining = numbers
        for holder in sorted(holders, key=lambda holder: holder.has_failed_disk):
            if not remaining.intersect(holder.inventory[trim.kept_series]):
                continue
            domain = holder.info.failure_domain
            kept[holder] = (remaining & holder.inventory[trim.kept_series]) - by_domain.get(domain, BitMap())
            if kept[holder]:
                bitmaps.add_numbers(by_domain, domain, kept[holder])
                remaining = numbers - count_overlaps(by_domain.values(), copy_count)[-1]
        trim.numbers |= numbers - remaining
        for holder, kept_numbers in kept.items():
            bitmaps.add_numbers(trim.kept, holder, kept_numbers - remaining)

    # Exchanges with receivers

    def take_verifications(self, receiver: Receiver) -> list[Verify]:
        verifications = []
        for task_id, trim in self._trims_by_receiver[receiver].items():
            if receiver in trim.unasked:
                trim.unasked.remove(receiver)
                verifications.append(Verify(task_id, RecordSet.create(trim.kept_series, trim.kept[receiver])))
        return verifications

    def collect_confirmations(self, receiver: Receiver, running_ids: list[int], confirmed_ids: list[int]) -> None:
        for task_id, trim in list(self._trims_by_receiver[receiver].items()):
            if receiver not in trim.unconfirmed or receiver in trim.unasked:
                continue
            if task_id in confirmed_ids:
                trim.unconfirmed.remove(receiver)
                if not trim.unconfirmed:
                    bitmaps.remove_numbers(self._unverified, trim.kept_series, trim.numbers)
                if not trim.unconfirmed and not trim.dropped:
                    self._end_trim(task_id)
            elif task_id not in running_ids:
                self._end_trim(task_id)

    def take_drops(self, receiver: Receiver) -> Inventory:
        drops: Inventory = {}
        for task_id, trim in list(self._trims_by_receiver[receiver].items()):
            if receiver in trim.dropped and not trim.unconfirmed:
                bitmaps.add_numbers(drops, trim.series, self._select_still_kept(trim, trim.dropped.pop(receiver)))
                if not trim.dropped:
                    self._end_trim(task_id)
        return drops

    def _select_still_kept(self, trim: Trim, numbers: BitMap) -> BitMap:
        """Return the `numbers` whose confirmed copies are still listed, and are still at the required address."""
        numbers = numbers & self._locations.required.get(trim.kept_series, BitMap())
        for holder, kept_numbers in trim.kept.items():
            numbers -= kept_numbers - holder.inventory.get(trim.kept_series, BitMap())
        return numbers

    def cancel_trims(self, receiver: Receiver) -> None:
        for task_id, trim in list(self._trims_by_receiver[receiver].items()):
            if receiver in trim.kept or receiver in trim.dropped:
                self._end_trim(task_id)

    def _end_trim(self, task_id: int) -> None:
        trim = self.trims.pop(task_id)
        for receiver in trim.receivers:
            del self._trims_by_receiver[receiver][task_id]
        trim.deadline = self._state.clock.service + RETRY_DELAY
        self._ended_trims.append(trim)
