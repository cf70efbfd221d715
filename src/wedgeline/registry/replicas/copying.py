"""Plans the copies that bring records up to their target.

A target is given tasks when it syncs, until it has work for `PLANNED_SECONDS` at its recent rate. So a faster receiver
takes more, and all of them end at about the same time. Each task goes to the least busy of a sample of the sources in
`CopyBacklog`, so the cost of a sync does not grow with the repair.
After a failed task, that pair of source and target backs off, and others take the records.
A target that neither stores a byte nor ends a task for `PROGRESS_TIMEOUT` loses its tasks, and gets no more until then.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.backoff import compute_backoff
from wedgeline.protocol.control import Copy
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.model.inventory import Liveness, Receiver, find_readable_copies, find_second_copies
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.replicas.copy_backlog import CopyBacklog
from wedgeline.registry.replicas.space import Reservation, SpaceBudget
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

PLANNED_SECONDS = 5.0
MIN_PLANNED_BYTES = 16_000_000
PLANNED_TASK_COUNT = 6  # The planned bytes are split into this many tasks, unless that makes them too large.
MAX_TASK_SIZE = 96_000_000
MIN_TASK_COUNT = 2  # A target with fewer tasks gets another of any size, so that it does not idle during a sync.
MAX_TASK_COUNT = 16  # One target has at most this many tasks. It syncs again as soon as a task ends.
# One source has at most this many tasks, or the last and slowest would queue the reads of all targets until they fail.
MAX_SOURCE_TASK_COUNT = 32
SOURCE_SAMPLE_SIZE = 8
ATTEMPT_BUDGET = 768  # In one sync of every receiver, about this many entries of the backlog may yield no task.
UNKNOWN_RECORD_SIZE = 4_000_000
UNCLAIMED_TASK_SIZE = 12 * UNKNOWN_RECORD_SIZE  # The size of a task in a series whose mean record size is unknown.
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


@dataclass(slots=True)
class TargetPlan:
    """The tasks of one sync. The last two fields cost a pass over the receivers, so they are set at their first use."""

    target: Receiver
    byte_limit: int  # The target gets no further task once its tasks have this many bytes.
    copies: list[Copy] = field(default_factory=list)
    domain_replicas: list[Receiver] | None = None
    reservation: Reservation | None = None


def _is_replica_in_domain(receiver: Receiver, failure_domain: str) -> bool:
    return receiver.info.failure_domain == failure_domain and receiver.counts_as_replica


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
        # Further copies of metadata can wait for a full receiver for ever, so second copies have their own queues.
        self._backlogs = [
            CopyBacklog(state.locations, records, self._assigned)
            for records in (state.locations.repairable, state.locations.metadata_below_target)
        ]
        self._random = random.Random(0)
        self._target_rates: defaultdict[str, RateMeter] = defaultdict(RateMeter)
        # This maps the name of each target that runs a copy to its latest progress.
        self._progress: dict[str, Progress] = {}
        self.byte_rate = RateMeter()

    def collect_ended_tasks(self, target: Receiver, running_task_ids: list[int]) -> Inventory:
        """Return the records that the ended tasks have copied to `target`."""
        clock = self._state.clock
        copies: Inventory = {}
        self._record_progress(target, set(running_task_ids))
        if self._is_stalled(target):
            running_task_ids = []
        for task_id in sorted(self.tasks.get(target.info.name, {}).keys() - running_task_ids):
            task = self._remove_task(target.info.name, task_id)
            if task.series.holds_frames:  # A release during the task also applies to the copies that the task made.
                frames = task.numbers & self._state.locations.get_released_frames(task.series.collection_id)
                repeats = task.repeats | task.source.select_repeats(task.series, frames)
                bitmaps.add_numbers(target.released_copies, task.series, frames - repeats)
            bitmaps.add_numbers(copies, task.series, task.numbers & target.inventory.get(task.series, BitMap()))
            pair = (task.source.info.name, target.info.name)
            end_time, failure_count = self._backoffs.get(pair, (0.0, 0))
            if task.numbers <= target.inventory.get(task.series, BitMap()):
                self.byte_rate.add_amount(clock.monotonic, task.byte_count)
                self._target_rates[target.info.name].add_amount(clock.monotonic, task.byte_count)
                self._backoffs.pop(pair, None)
                continue
            self._backlogs[0].add_entry(task.source, task.series)
            if end_time <= clock.service:
                backoff = compute_backoff(failure_count + 1, INITIAL_BACKOFF, MAX_BACKOFF)
                self._backoffs[pair] = (clock.service + backoff, failure_count + 1)
        return copies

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
        locations, clock = self._state.locations, self._state.clock
        for backlog in self._backlogs:
            backlog.advance_scan(clock.service)
        backlogs = [backlog for backlog in self._backlogs if backlog.series_by_source]
        if not (backlogs or any(unclaimed_records)):
            return []
        self.tasks.setdefault(target.info.name, {})
        rate = self._target_rates[target.info.name].get_rate(clock.monotonic)
        plan = TargetPlan(target, max(int(rate * PLANNED_SECONDS), MIN_PLANNED_BYTES))
        for series, numbers in (item for inventory in unclaimed_records for item in inventory.items()):
            if not self._accepts_task(plan):
                break
            if unassigned := numbers - self._assigned.get(series, BitMap()):
                sources = [source for source in locations.receivers.values() if series in source.inventory]
                self._plan_unclaimed(plan, series, unassigned, sources)
        for backlog in backlogs:
            if self._accepts_task(plan) and not self._is_inventory_awaited():
                self._plan_backlog(plan, backlog)
        return plan.copies

    def _is_inventory_awaited(self) -> bool:
        """Return whether what a receiver holds is unknown since the takeover, and it may be about to return."""
        return any(
            receiver.liveness is Liveness.SUSPECTED and not (receiver.has_inventory or receiver.is_known_down)
            for receiver in self._state.locations.receivers.values()
        )

    def _count_planned_bytes(self, target: Receiver) -> int:
        return sum(task.byte_count for task in self.tasks[target.info.name].values())

    def _accepts_task(self, plan: TargetPlan) -> bool:
        task_count = len(self.tasks[plan.target.info.name])
        return task_count < MAX_TASK_COUNT and (
            task_count < MIN_TASK_COUNT or self._count_planned_bytes(plan.target) < plan.byte_limit
        )

    def _is_available(self, source: Receiver, target: Receiver) -> bool:
        return (
            self._source_loads[source.info.name] < MAX_SOURCE_TASK_COUNT
            and self._backoffs.get((source.info.name, target.info.name), (0.0, 0))[0] <= self._state.clock.service
            and not _is_replica_in_domain(source, target.info.failure_domain)
        )

    def _rank_source(self, source: Receiver) -> tuple[bool, int]:
        return source.has_hung_disk, self._source_loads[source.info.name]

    def _plan_unclaimed(self, plan: TargetPlan, series: Series, numbers: BitMap, holders: list[Receiver]) -> None:
        sources = [holder for holder in holders if holder.is_up and numbers.intersect(holder.inventory[series])]
        while sources and self._accepts_task(plan):
            source = min(sources, key=self._rank_source)
            unassigned = numbers - self._assigned.get(series, BitMap())
            if not (self._is_available(source, plan.target) and self._plan_task(plan, source, series, unassigned)):
                sources.remove(source)

    def _plan_backlog(self, plan: TargetPlan, backlog: CopyBacklog) -> None:
        """The sample and the number of attempts are random, so that no entry that `plan` cannot use hides another."""
        queues = backlog.series_by_source
        candidates = list(queues)
        sources: list[Receiver] = []
        while candidates and len(sources) < SOURCE_SAMPLE_SIZE:
            if self._is_available(source := candidates.pop(self._random.randrange(len(candidates))), plan.target):
                sources.append(source)
        attempt_limit = ATTEMPT_BUDGET // len(self._state.locations.receivers) // SOURCE_SAMPLE_SIZE
        attempt_counts = {
            source: min(len(queues[source]), attempt_limit + self._random.randint(1, 2)) for source in sources
        }
        while attempt_counts and self._accepts_task(plan):
            source = min(attempt_counts, key=self._rank_source)
            series, numbers = backlog.find_next_records(source)
            if not (numbers and self._plan_task(plan, source, series, numbers)):
                attempt_counts[source] -= 1
                if numbers:
                    backlog.postpone_entry(source, series)
            if not (attempt_counts[source] and source in queues and self._is_available(source, plan.target)):
                del attempt_counts[source]

    def _plan_task(self, plan: TargetPlan, source: Receiver, series: Series, numbers: BitMap) -> bool:
        """Add a task with the first `numbers` that the target can take from `source`, and return whether it did."""
        state, target, receivers = self._state, plan.target, self._state.locations.receivers.values()
        numbers = find_readable_copies(series, numbers, [source])
        if plan.domain_replicas is None:
            plan.domain_replicas = [
                each for each in receivers if _is_replica_in_domain(each, target.info.failure_domain)
            ]
        for replica in plan.domain_replicas:
            if series in replica.inventory:
                numbers -= replica.inventory[series]
        if not numbers:
            return False
        record_size = max(state.locations.get_mean_size(series), 1) if series in state.locations.required else None
        planned_bytes = self._count_planned_bytes(target)
        free_bytes = self._compute_usable_bytes(plan, series, numbers, keeps_headroom=True) - planned_bytes
        if free_bytes < (record_size or 1):
            free_bytes = self._compute_usable_bytes(plan, series, numbers, keeps_headroom=False) - planned_bytes
            if free_bytes < (record_size or 1):
                return False
            if not (numbers := numbers - find_second_copies(series, numbers, receivers)):
                return False
        task_size = min(plan.byte_limit // PLANNED_TASK_COUNT, MAX_TASK_SIZE) if record_size else UNCLAIMED_TASK_SIZE
        record_count = min(task_size, free_bytes) // (record_size or UNKNOWN_RECORD_SIZE)
        selected = bitmaps.take_lowest(numbers, max(1, min(record_count, MAX_BATCH_RECORD_COUNT)))
        bitmaps.add_numbers(self._assigned, series, selected)
        self._source_loads[source.info.name] += 1
        task_id = next(self._task_ids)
        repeats = selected & state.locations.get_released_frames(series.collection_id)
        self.tasks[target.info.name][task_id] = Task(
            source, series, selected, len(selected) * (record_size or 1), repeats
        )
        plan.copies.append(Copy(task_id, source.info.name, RecordSet.create(series, selected)))
        return True

    def _compute_usable_bytes(self, plan: TargetPlan, series: Series, numbers: BitMap, keeps_headroom: bool) -> int:
        """Objects, and the frames that a seal or a drain waits for, are few, so they do not yield to open senders."""
        locations, target = self._state.locations, plan.target
        is_required = numbers.intersect(locations.required.get(series, BitMap()))
        is_unreported = series in locations.unreported_single_copies and self._has_open_session(series)
        if not (is_required or is_unreported or self._has_archived_frames(series, numbers)):
            return target.health.free_bytes if target.health else 0
        if not series.holds_frames:
            return self._space.compute_spare_bytes(target, Reservation(), keeps_headroom)
        if plan.reservation is None:
            plan.reservation = self._space.compute_reservation(len(locations.list_writable_receivers()))
        return self._space.compute_spare_bytes(target, plan.reservation, keeps_headroom)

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
