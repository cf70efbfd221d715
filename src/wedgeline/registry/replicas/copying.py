"""Plans the copies that bring records up to their target.

A target is given tasks when it syncs and has fewer than `MAX_TASK_COUNT`, so faster receivers take more. Each task goes
to the least busy source. After a failed task, that pair of source and target backs off, and others take the records.
A target that neither stores a byte nor ends a task for `PROGRESS_TIMEOUT` loses its tasks, and gets no more until then.
"""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from pyroaring import BitMap

from wedgeline.backoff import compute_backoff
from wedgeline.protocol.control import Copy
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.model.inventory import Liveness, Receiver, find_readable_copies, find_second_copies
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.replicas.space import Reservation, SpaceBudget
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

TASK_SIZE = 48_000_000
MAX_TASK_COUNT = 16  # One target has at most this many tasks. It syncs again as soon as a task ends.
SYNC_BYTES = 3 * TASK_SIZE // 2  # No further task in one sync, or the first targets to sync would take all the work.
UNKNOWN_RECORD_SIZE = 4_000_000
SERIES_SCAN_BUDGET = 384  # One sync of every receiver examines this many series in all.
INITIAL_BACKOFF = 0.5
MAX_BACKOFF = 15.0
PROGRESS_TIMEOUT = 30.0


@dataclass(frozen=True, slots=True)
class Task:
    source: Receiver
    series: Series
    numbers: BitMap
    byte_count: int
    repeats: BitMap  # The `numbers` that were already released when the task was planned.


@dataclass(slots=True)
class Progress:
    repaired_bytes: int
    task_ids: set[int]  # These tasks were running at `time`.
    time: float


class CopyPlanner:
    def __init__(self, state: State, space: SpaceBudget, task_ids: Iterator[int]) -> None:
        self._state = state
        self._space = space
        self._task_ids = task_ids
        self.tasks: dict[str, dict[int, Task]] = {}  # The tasks are keyed by target name, and then by task id.
        self._assigned: Inventory = {}
        self._source_loads: Counter[str] = Counter()
        # This maps a source and a target to the end time of their backoff and their failure count.
        self._backoffs: dict[tuple[str, str], tuple[float, int]] = {}
        self._scan_offsets: Counter[str] = Counter()
        # This maps the name of each target that runs a copy to its latest progress.
        self._progress: dict[str, Progress] = {}
        self.byte_rate = RateMeter()

    def collect_ended_tasks(self, target: Receiver, running_task_ids: list[int]) -> None:
        clock = self._state.clock
        self._record_progress(target, set(running_task_ids))
        if self._is_stalled(target):
            running_task_ids = []
        for task_id in sorted(self.tasks.get(target.info.name, {}).keys() - running_task_ids):
            task = self._remove_task(target.info.name, task_id)
            if task.series.holds_frames:  # A release during the task also applies to the copies that the task made.
                frames = task.numbers & self._state.locations.get_released_frames(task.series.collection_id)
                repeats = task.repeats | task.source.select_repeats(task.series, frames)
                bitmaps.add_numbers(target.released_copies, task.series, frames - repeats)
            pair = (task.source.info.name, target.info.name)
            end_time, failure_count = self._backoffs.get(pair, (0.0, 0))
            if task.numbers <= target.inventory.get(task.series, BitMap()):
                self.byte_rate.add_amount(clock.monotonic, task.byte_count)
                self._backoffs.pop(pair, None)
            elif end_time <= clock.service:
                backoff = compute_backoff(failure_count + 1, INITIAL_BACKOFF, MAX_BACKOFF)
                self._backoffs[pair] = (clock.service + backoff, failure_count + 1)

    def _record_progress(self, target: Receiver, running_task_ids: set[int]) -> None:
        name, repaired_bytes = target.info.name, target.health.repaired_bytes if target.health else 0
        progress = self._progress.get(name)
        if progress and progress.repaired_bytes == repaired_bytes and progress.task_ids <= running_task_ids:
            return
        if task_ids := running_task_ids & {*self.tasks.get(name, ()), *(progress.task_ids if progress else ())}:
            self._progress[name] = Progress(repaired_bytes, task_ids, self._state.clock.service)
        else:
            self._progress.pop(name, None)

    def _is_stalled(self, target: Receiver) -> bool:
        progress = self._progress.get(target.info.name)
        return progress is not None and self._state.clock.service > progress.time + PROGRESS_TIMEOUT

    def cancel_copies(self, receiver: Receiver) -> None:
        for target_name, tasks in self.tasks.items():
            for task_id, task in list(tasks.items()):
                if target_name == receiver.info.name or task.source is receiver:
                    self._remove_task(target_name, task_id)

    def _remove_task(self, target_name: str, task_id: int) -> Task:
        task = self.tasks[target_name].pop(task_id)
        self._source_loads[task.source.info.name] -= 1
        bitmaps.remove_numbers(self._assigned, task.series, task.numbers)
        return task

    def plan_copies(self, target: Receiver, unclaimed_records: list[Inventory]) -> list[Copy]:
        """`unclaimed_records` are not required yet, but need another copy. They go first."""
        if not target.is_writable or self._is_stalled(target):
            return []
        self.tasks.setdefault(target.info.name, {})
        planned: list[Copy] = []
        byte_limit = self._count_planned_bytes(target) + SYNC_BYTES
        work = self._iter_work(target, unclaimed_records)
        while self._accepts_task(target, byte_limit) and (item := next(work, None)):
            series, numbers = item
            if unassigned := numbers - self._assigned.get(series, BitMap()):
                planned += self._plan_series(target, series, unassigned, byte_limit)
        return planned

    def _count_planned_bytes(self, target: Receiver) -> int:
        return sum(task.byte_count for task in self.tasks[target.info.name].values())

    def _accepts_task(self, target: Receiver, byte_limit: int) -> bool:
        return len(self.tasks[target.info.name]) < MAX_TASK_COUNT and self._count_planned_bytes(target) < byte_limit

    def _iter_work(self, target: Receiver, unclaimed_records: list[Inventory]) -> Iterator[tuple[Series, BitMap]]:
        for inventory in unclaimed_records:
            yield from inventory.items()
        locations = self._state.locations
        if not (series_count := len(locations.repairable) + len(locations.metadata_below_target)):
            return
        for receiver in locations.receivers.values():
            if receiver.liveness == Liveness.SUSPECTED and not (receiver.has_inventory or receiver.is_known_down):
                return  # What that receiver holds is unknown since the takeover, and it may be about to return.
        if self._scan_offsets[target.info.name] >= series_count:
            self._scan_offsets[target.info.name] = 0
        offset = self._scan_offsets[target.info.name]
        scan_count = max(SERIES_SCAN_BUDGET // len(locations.receivers), 1)
        all_series = itertools.chain(locations.repairable, locations.metadata_below_target)
        scanned_series = dict.fromkeys(itertools.islice(all_series, offset, offset + scan_count))
        for series in sorted(scanned_series, key=lambda series: series.holds_frames):
            numbers = locations.repairable.get(series, BitMap()) | locations.metadata_below_target.get(series, BitMap())
            yield series, locations.select_assessed(series, numbers)
        self._scan_offsets[target.info.name] += scan_count

    def _plan_series(self, target: Receiver, series: Series, numbers: BitMap, byte_limit: int) -> list[Copy]:
        state, tasks = self._state, self.tasks[target.info.name]
        holders = [receiver for receiver in state.locations.receivers.values() if series in receiver.inventory]
        for holder in holders:
            if holder.counts_as_replica and holder.info.failure_domain == target.info.failure_domain:
                numbers -= holder.inventory[series]
        sources = [
            holder
            for holder in holders
            if holder.is_up
            and numbers.intersect(holder.inventory[series])
            and self._backoffs.get((holder.info.name, target.info.name), (0.0, 0))[0] <= state.clock.service
        ]
        record_size = max(state.locations.get_mean_size(series), 1) if series in state.locations.required else None
        usable_bytes = self._compute_usable_bytes(target, series, numbers, keeps_headroom=True)
        if usable_bytes - self._count_planned_bytes(target) < (record_size or 1):
            numbers -= find_second_copies(series, numbers, holders)
            usable_bytes = self._compute_usable_bytes(target, series, numbers, keeps_headroom=False) if numbers else 0
        planned = []
        while numbers and sources and self._accepts_task(target, byte_limit):
            free_bytes = usable_bytes - self._count_planned_bytes(target)
            if free_bytes < (record_size or 1):
                break
            record_count = min(TASK_SIZE, free_bytes) // (record_size or UNKNOWN_RECORD_SIZE)
            source = min(sources, key=lambda source: (source.has_hung_disk, self._source_loads[source.info.name]))
            readable = find_readable_copies(series, numbers, [source])
            selected = bitmaps.take_lowest(readable, max(1, min(record_count, MAX_BATCH_RECORD_COUNT)))
            if not selected:
                sources.remove(source)
                continue
            numbers -= selected
            bitmaps.add_numbers(self._assigned, series, selected)
            self._source_loads[source.info.name] += 1
            task_id = next(self._task_ids)
            repeats = selected & state.locations.get_released_frames(series.collection_id)
            tasks[task_id] = Task(source, series, selected, len(selected) * (record_size or 1), repeats)
            planned.append(Copy(task_id, source.info.name, RecordSet.create(series, selected)))
        return planned

    def _compute_usable_bytes(self, target: Receiver, series: Series, numbers: BitMap, keeps_headroom: bool) -> int:
        """Objects, and the frames that a seal or a drain waits for, are few, so they do not yield to open senders."""
        locations = self._state.locations
        is_required = numbers.intersect(locations.required.get(series, BitMap()))
        is_unreported = series in locations.unreported_single_copies and self._has_open_session(series)
        if not (is_required or is_unreported or self._has_archived_frames(series, numbers)):
            return target.health.free_bytes if target.health else 0
        receiver_count = len(locations.list_writable_receivers())
        reservation = self._space.compute_reservation(receiver_count) if series.holds_frames else Reservation()
        return self._space.compute_spare_bytes(target, reservation, keeps_headroom)

    def _has_open_session(self, series: Series) -> bool:
        frame_set = self._state.frame_sets.get(series.collection_id)
        record = frame_set.active_sessions.get(series.origin) if frame_set else None
        return record is not None and record.state == SessionState.OPEN

    def _has_archived_frames(self, series: Series, numbers: BitMap) -> bool:
        """Return whether one of `numbers` is a released frame that was not discarded."""
        frames = numbers & self._state.locations.get_released_frames(series.collection_id)
        if not (frames and series.holds_frames):
            return False
        return not frames <= self._state.copies.get_frame_copies(series.collection_id).discarded.numbers
