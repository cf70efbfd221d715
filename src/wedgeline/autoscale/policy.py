"""Decides which jobs to submit and to end. It performs no I/O: the jobs and the demand go in, and actions come out.

Rules:
- Slurm's queue is the only durable state. Everything here is learned again after a restart.
- Each job has an *index* below `max_job_count`, and a new job takes the lowest free one. Slurm runs at most one job of
  an index at a time, so a repeated submission only adds a pending duplicate, which the next step cancels.
- The *capacity* is the slots of the pending and running jobs that are not draining. It rises to the demand at once.
  It falls only to `SCALE_DOWN_MARGIN` times the highest demand of the last `scale_down_delay`, or to 0 once there has
  been no demand for `idle_timeout`. A start and the end of an outage count as an unlimited demand in those windows.
- While wedges are queued, a busy job counts as demand. While a job's worth of slots is idle, no job is added.
- Pending jobs are cancelled first. A running job is *drained*: its workers finish their wedges, and then exit. It is
  cancelled only if it is still running after it has drained and held no lease for `DRAIN_TIMEOUT`.
- After a failure, submissions wait for a backoff. Then one job at a time *probes*, until a worker of it connects.
- A job is *refused* while it idles and a run with work grants it nothing, as for other code. Only a new job can show
  whether that would do better. So one refused job is replaced after `REFUSAL_TIMEOUT`, and after twice that time for
  each further attempt. The others may serve other runs, so they stay until a newer job works and is not refused.

See journal/decisions/autoscaling.md.
"""

import enum
import math
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from wedgeline.backoff import compute_backoff
from wedgeline.protocol.demand import WorkerDemand
from wedgeline.worker.slurm_job import parse_worker_id

DEFAULT_SCALE_DOWN_DELAY = 300.0
DEFAULT_IDLE_TIMEOUT = 60.0
SCALE_DOWN_MARGIN = 1.2
INITIAL_BACKOFF = 5.0
MAX_BACKOFF = 120.0
FAILURE_RESET_SECONDS = 300.0  # A failure this long after the previous one gets the initial backoff.
MIN_RUN_SECONDS = 30.0  # A job that ends earlier by itself has failed, whatever its exit status.
CONNECT_TIMEOUT = 300.0  # A running job has failed once the registry has known no slot of it for this long.
DRAIN_TIMEOUT = 60.0
REFUSAL_TIMEOUT = 30.0
MAX_REFUSAL_TIMEOUT = 3600.0
PENDING_WARNING_SECONDS = 60.0
# The registry does not know a slot between two claims, so other workers count with their maximum over this time.
OTHER_SLOT_SECONDS = 15.0


class JobState(enum.Enum):
    PENDING = enum.auto()
    RUNNING = enum.auto()
    INACTIVE = enum.auto()  # The job is suspended or completing. It has its index, but no capacity.
    PREEMPTED = enum.auto()
    ENDED = enum.auto()


class Job(NamedTuple):
    job_id: int
    job_index: int
    state: JobState
    cpu_count: int = 0
    run_seconds: float = 0.0
    description: str = ""  # Slurm's state of the job, with the reason or the exit status.


class Submit(NamedTuple):
    """The caller reports the outcome to `record_submission` or `record_refusal`, and stops after the latter."""

    job_index: int


class Cancel(NamedTuple):
    """The cancellation applies only while the job is in `state`."""

    job_id: int
    state: JobState


class Drain(NamedTuple):
    """It is repeated in every step, because a worker that is still starting ignores it."""

    job_id: int
    is_repeat: bool


class Warn(NamedTuple):
    event: str
    job_id: int
    reason: str


Action = Submit | Cancel | Drain | Warn


@dataclass(frozen=True)
class Limits:
    min_job_count: int
    max_job_count: int
    scale_down_delay: float = DEFAULT_SCALE_DOWN_DELAY
    idle_timeout: float = DEFAULT_IDLE_TIMEOUT


@dataclass
class _JobRecord:
    job: Job
    first_time: float  # The job was first listed or submitted at this time.
    contact_time: float  # This is the last time at which the job had a slot at the registry, or was not running.
    work_time: float  # This is the last time at which the job had a lease, or was not draining.
    slot_count: int = 0  # The registry has shown this many slots of the job.
    is_busy: bool = False
    is_ending: bool = False  # The policy has cancelled or drained the job.
    is_probe: bool = True  # The job is newer than the last failure.
    has_pending_warning: bool = False
    refusal_time: float = math.inf  # The job has been refused since this time.
    was_refused: bool = False


class _WindowMaximum:
    """The highest value of the last `duration` seconds."""

    def __init__(self, duration: float) -> None:
        self._duration = duration
        self._samples: deque[tuple[float, float]] = deque()  # The times rise, and the values fall.

    def add_sample(self, now: float, value: float) -> float:
        """Return the maximum, including `value`."""
        while self._samples and self._samples[-1][1] <= value:
            self._samples.pop()
        self._samples.append((now, value))
        while self._samples[0][0] < now - self._duration:
            self._samples.popleft()
        return self._samples[0][1]


class ScalingPolicy:
    def __init__(self, limits: Limits) -> None:
        self._limits = limits
        self._records: dict[int, _JobRecord] = {}  # The jobs that have not ended are keyed by id.
        self._peak_demand = _WindowMaximum(limits.scale_down_delay)
        self._demand_time = 0.0  # This is the last time at which there was demand.
        self._other_slots = _WindowMaximum(OTHER_SLOT_SECONDS)
        self._was_interrupted = True
        self._job_slot_count = 0  # This is the mean over the jobs that last had workers.
        self._is_probing = False
        self._failure_count = 0
        self._failure_time = self._retry_time = -math.inf
        self._replacement_count = 0  # This many refused jobs were replaced since the queue was last empty.
        self._replacement_time = -math.inf
        self._needs_replacement = False  # A refused job has been ended, and its successor is not submitted yet.

    def record_outage(self) -> None:
        """Call instead of `plan_actions` if the jobs or the demand are unknown. That time counts for no timeout."""
        self._was_interrupted = True

    def record_submission(self, now: float, job_index: int, job_id: int) -> None:
        self._records[job_id] = _JobRecord(Job(job_id, job_index, JobState.PENDING), now, now, now)
        self._needs_replacement = False

    def record_refusal(self, now: float) -> float:
        """Return the seconds until the next submission."""
        self._start_backoff(now)
        return self._retry_time - now

    def plan_actions(self, now: float, jobs: Sequence[Job], demand: WorkerDemand) -> list[Action]:
        if self._was_interrupted or demand.is_recovering:
            self._was_interrupted = False
            self._peak_demand.add_sample(now, math.inf)
            self._demand_time = now
            for record in self._records.values():
                record.contact_time = record.work_time = now
                record.refusal_time = math.inf
        actions = self._update_jobs(now, jobs)
        idle_count, other_count = self._update_slots(now, demand)
        actions += self._supervise_jobs(now)
        actions += self._replace_refused_jobs(now, demand)

        active_records = self._list_active_records()
        # The rates of a recovering registry include what its clients had queued, so they show only that there is work.
        total_count = min(demand.needed_slot_count, 1) if demand.is_recovering else demand.needed_slot_count
        needed_count = total_count - self._other_slots.add_sample(now, other_count)
        busy_records = [record for record in active_records if record.is_busy and demand.queued_wedge_count]
        retained_count = self._update_retained_slots(now, max(needed_count, self._sum_slots(busy_records)))
        actions += self._remove_surplus(active_records, retained_count)
        # Wedges that idle slots leave in the queue, as those of a run with another fingerprint, need no further job.
        has_idle_job = idle_count >= max(self._job_slot_count, 1)
        return actions + self._plan_submissions(now, 0 if has_idle_job else needed_count)

    def _update_jobs(self, now: float, jobs: Sequence[Job]) -> list[Action]:
        """Return a warning for each job that has failed."""
        jobs_by_id = {job.job_id: job for job in jobs}
        for job in jobs:
            if job.state not in (JobState.PREEMPTED, JobState.ENDED):
                self._records.setdefault(job.job_id, _JobRecord(job, now, now, now)).job = job
        actions: list[Action] = []
        for job_id, record in list(self._records.items()):
            job = jobs_by_id.get(job_id) or record.job._replace(state=JobState.ENDED, description="no longer listed")
            if job.state in (JobState.PREEMPTED, JobState.ENDED):
                del self._records[job_id]
            if job.state != JobState.ENDED or record.is_ending:
                continue
            if job.run_seconds < MIN_RUN_SECONDS or not record.slot_count:
                contact = "" if record.slot_count else ", before the registry showed a worker of it"
                reason = f"ended after {job.run_seconds:.0f} s{contact} ({job.description})"
                actions.append(self._record_failure(now, record, reason))
        return actions

    def _update_slots(self, now: float, demand: WorkerDemand) -> tuple[int, int]:
        """Return the idle slots of the active jobs, and the slots outside the jobs that no run refuses."""
        idle_count = other_count = 0
        busy_ids, refused_ids = set(demand.busy_worker_ids), set(demand.refused_worker_ids)
        worker_sizes: dict[tuple[int, str], int] = {}  # The slot counts are keyed by job id and worker name.
        refused_job_ids = {slot.job_id for slot in map(parse_worker_id, refused_ids) if slot}
        for record in self._records.values():
            record.is_busy = False
        for worker_id in demand.busy_worker_ids + demand.idle_worker_ids:
            if (slot := parse_worker_id(worker_id)) is None:
                other_count += worker_id not in refused_ids
            elif owner := self._records.get(slot.job_id):  # The leases of an ended job may not have expired yet.
                key = slot.job_id, slot.worker_name
                worker_sizes[key] = max(worker_sizes.get(key, 0), slot.slot_index + 1)
                owner.is_busy |= worker_id in busy_ids
                idle_count += worker_id not in busy_ids and not owner.is_ending
        job_sizes: Counter[int] = Counter()
        for (job_id, _), size in worker_sizes.items():
            job_sizes[job_id] += size
        for job_id, record in self._records.items():
            record.slot_count = max(record.slot_count, job_sizes[job_id])
            if job_sizes[job_id] or record.job.state != JobState.RUNNING:
                record.contact_time = now
            if record.is_busy or not record.is_ending:
                record.work_time = now
            if job_id in refused_job_ids and not record.is_busy:
                record.refusal_time, record.was_refused = min(record.refusal_time, now), True
            elif job_sizes[job_id]:
                record.refusal_time = math.inf
            if record.is_probe and record.slot_count:
                self._is_probing = False
        if sizes := [record.slot_count for record in self._records.values() if record.slot_count]:
            self._job_slot_count = round(sum(sizes) / len(sizes))
        return idle_count, other_count

    def _supervise_jobs(self, now: float) -> list[Action]:
        """Continue the ends that have begun, end duplicates and jobs without a worker, and report long waits."""
        actions: list[Action] = []
        used_indexes = set()
        for record in sorted(self._records.values(), key=lambda other: (_is_pending(other), other.job.job_id)):
            job = record.job
            if job.state == JobState.RUNNING and now - record.work_time > DRAIN_TIMEOUT:
                actions.append(Cancel(job.job_id, job.state))
            elif record.is_ending or (_is_pending(record) and job.job_index in used_indexes):
                actions += self._end_job(record)
            elif now - record.contact_time > CONNECT_TIMEOUT:
                reason = (
                    f"has had no worker of this processor at the registry for {CONNECT_TIMEOUT:g} s ({job.description})"
                )
                actions += [self._record_failure(now, record, reason), *self._end_job(record)]
            elif _is_pending(record) and now - record.first_time > PENDING_WARNING_SECONDS:
                if not record.has_pending_warning:
                    reason = f"job {job.job_id} has not started in {PENDING_WARNING_SECONDS:g} s ({job.description})"
                    actions.append(Warn("job_delayed", job.job_id, reason))
                record.has_pending_warning = True
            used_indexes.add(job.job_index)
        return actions

    def _replace_refused_jobs(self, now: float, demand: WorkerDemand) -> list[Action]:
        if not demand.queued_wedge_count and not demand.refused_worker_ids:
            self._replacement_count, self._needs_replacement = 0, False
        records = sorted(self._list_active_records(), key=lambda record: record.job.job_id)
        refused_records = [record for record in records if now - record.refusal_time > REFUSAL_TIMEOUT]
        accepted_id = max((each.job.job_id for each in records if each.is_busy and not each.was_refused), default=0)
        ended_records = [record for record in refused_records if record.job.job_id < accepted_id]
        timeout = compute_backoff(self._replacement_count + 1, REFUSAL_TIMEOUT, MAX_REFUSAL_TIMEOUT)
        awaits_new_job = self._needs_replacement or any(not record.slot_count for record in records)
        if refused_records and not ended_records and not awaits_new_job and now - self._replacement_time > timeout:
            ended_records = refused_records[-1:]
            self._replacement_count, self._replacement_time = self._replacement_count + 1, now
            self._needs_replacement = True
        actions: list[Action] = []
        for record in ended_records:
            job_id = record.job.job_id
            reason = f"job {job_id} is replaced, because a run with work refuses it; the job's output says why"
            actions += [Warn("job_refused", job_id, reason), *self._end_job(record)]
        return actions

    def _update_retained_slots(self, now: float, demanded_count: float) -> float:
        """Return the capacity below which no job is ended. The margin adds only whole slots."""
        peak_count = self._peak_demand.add_sample(now, demanded_count)
        if demanded_count > 0:
            self._demand_time = now
        if now - self._demand_time > self._limits.idle_timeout:
            return 0
        return peak_count if math.isinf(peak_count) else math.floor(peak_count * SCALE_DOWN_MARGIN)

    def _remove_surplus(self, active_records: list[_JobRecord], retained_count: float) -> list[Action]:
        def get_removal_order(record: _JobRecord) -> tuple[bool, bool, bool, int]:
            return not _is_pending(record), record.slot_count > 0, record.is_busy, -record.job.job_id

        actions: list[Action] = []
        job_count, capacity = len(active_records), self._sum_slots(active_records)
        for record in sorted(active_records, key=get_removal_order):
            capacity -= self._sum_slots([record])
            is_surplus = job_count > self._limits.min_job_count and capacity >= retained_count
            if not is_surplus and job_count <= self._limits.max_job_count:
                break
            job_count -= 1
            actions += self._end_job(record)
        return actions

    def _plan_submissions(self, now: float, needed_count: float) -> list[Action]:
        if now < self._retry_time:
            return []
        active_records = self._list_active_records()
        shortfall = needed_count - self._sum_slots(active_records)
        if job_size := self._estimate_job_size():
            job_count = math.ceil(shortfall / job_size)
        else:  # The first job shows the size of the others.
            job_count = int(shortfall > 0 and not active_records)
        job_count = max(job_count, self._limits.min_job_count - len(active_records), int(self._needs_replacement))
        if self._is_probing:
            job_count = min(job_count, 1 - sum(record.is_probe for record in active_records))
        used_indexes = {record.job.job_index for record in self._records.values()}
        job_count = min(job_count, self._limits.max_job_count - len(used_indexes))
        free_indexes = [index for index in range(self._limits.max_job_count) if index not in used_indexes]
        return [Submit(index) for index in free_indexes[: max(job_count, 0)]]

    def _list_active_records(self) -> list[_JobRecord]:
        records = self._records.values()
        return [record for record in records if not record.is_ending and record.job.state != JobState.INACTIVE]

    def _estimate_job_size(self) -> int:
        """Return the slots of a job whose workers have not connected. Until any has, that is one for each CPU."""
        return self._job_slot_count or max((record.job.cpu_count for record in self._records.values()), default=0)

    def _sum_slots(self, records: Iterable[_JobRecord]) -> int:
        return sum(record.slot_count or self._job_slot_count or record.job.cpu_count for record in records)

    def _end_job(self, record: _JobRecord) -> list[Action]:
        is_repeat, record.is_ending = record.is_ending, True
        if _is_pending(record):
            return [Cancel(record.job.job_id, JobState.PENDING)]
        return [Drain(record.job.job_id, is_repeat)] if record.job.state == JobState.RUNNING else []

    def _record_failure(self, now: float, record: _JobRecord, reason: str) -> Warn:
        if record.is_probe or not self._is_probing:  # Jobs that were submitted together count as one failure.
            self._start_backoff(now)
        job_id, delay = record.job.job_id, max(self._retry_time - now, 0)
        return Warn("job_failed", job_id, f"job {job_id} {reason}; no job is submitted for {delay:.0f} s")

    def _start_backoff(self, now: float) -> None:
        self._failure_count = 1 if now - self._failure_time > FAILURE_RESET_SECONDS else self._failure_count + 1
        self._failure_time = now
        self._retry_time = now + compute_backoff(self._failure_count, INITIAL_BACKOFF, MAX_BACKOFF)
        self._is_probing = True
        for record in self._records.values():
            record.is_probe = False


def _is_pending(record: _JobRecord) -> bool:
    return record.job.state == JobState.PENDING
