"""A seeded model of Slurm, of workers and of one run, around the real policy and the real estimate of the demand."""

import itertools
import math
import random
from collections import deque
from dataclasses import dataclass, field

from wedgeline.autoscale.policy import Cancel, Drain, Job, JobState, ScalingPolicy, Submit, Warn
from wedgeline.health.demand import SharedLoad
from wedgeline.health.history import RunHistory, Sample
from wedgeline.protocol.demand import WorkerDemand

STEP = 0.5
POLL_INTERVAL = 5
STARTUP_SECONDS = 2  # A worker ignores the drain signal until it has connected.


@dataclass
class ModelJob:
    job_id: int
    job_index: int
    eligible_time: float
    state: JobState = JobState.PENDING
    start_time: float = math.inf
    end_time: float = math.inf
    is_draining: bool = False
    leases: dict = field(default_factory=dict)  # This maps a slot index to the start time and the cost of its wedge.


@dataclass
class Model:
    limits: object
    seed: int = 0
    slot_count: int = 1
    cpu_count: int = 1
    queue_delay: float = 2  # The delay of each job is uniform between half of this and this.
    time_limit: float = math.inf
    preemption_rate: float = 0  # This rate is for one job and one second. The next two are probabilities.
    lost_reply_rate: float = 0
    restart_rate: float = 0
    autoscaler_count: int = 1
    policy_class: type = ScalingPolicy

    def __post_init__(self):
        self.random = random.Random(self.seed)
        self.policies = [self.policy_class(self.limits) for _ in range(self.autoscaler_count)]
        self.now, self.jobs, self.job_ids = 0.0, [], itertools.count(1)
        self.queue = deque()  # Each wedge is its cost and its arrival time.
        self.arrival_times = deque()
        self.late_submissions = []  # Each is the time at which slurmctld will accept a job, and its index.
        self.arrived_count = self.completed_count = self.cancelled_wedge_count = 0
        self.lease_seconds = self.allocated_slot_seconds = self.partial_wedge = 0.0
        self.changes, self.warnings, self.latencies = [], [], []  # A change is a time, and 1 or -1.
        self.history = RunHistory(self._create_sample(), is_new_run=True)

    def list_jobs(self, *states):
        return [job for job in self.jobs if job.state in (states or (JobState.PENDING, JobState.RUNNING))]

    def count_reversals(self, start_time=0):
        """Count how often a job was submitted after one was ended."""
        signs = [sign for change_time, sign in self.changes if change_time >= start_time]
        return sum(pair == (-1, 1) for pair in itertools.pairwise(signs))

    def add_wedges(self, count, cost):
        for _ in range(count):
            self.queue.append((cost * self.random.uniform(0.5, 1.5), self.now))
        self.arrived_count += count

    def advance_time(self, seconds, wedge_rate=0.0, get_cost=None):
        for _ in range(round(seconds / STEP)):
            self.now += STEP
            count, self.partial_wedge = divmod(self.partial_wedge + wedge_rate * STEP, 1)
            if count:
                self.add_wedges(int(count), get_cost(self.now))
                self.arrival_times += [self.now] * int(count)
            self._advance_slurm()
            self._advance_workers()
            if self.now % 1 == 0:
                self.history.add_sample(self._create_sample())
            if self.now % POLL_INTERVAL == 0:
                self._run_autoscalers()
            assert len(self.list_jobs(JobState.RUNNING)) <= self.limits.max_job_count

    def _advance_slurm(self):
        for submission in [other for other in self.late_submissions if other[0] <= self.now]:
            self.late_submissions.remove(submission)
            self._create_job(submission[1])
        self.jobs = [job for job in self.jobs if self.now - job.end_time < 20]
        for job in self.list_jobs(JobState.RUNNING):
            if self.now - job.start_time >= self.time_limit:
                self._end_job(job, JobState.ENDED)
            elif self.random.random() < self.preemption_rate * STEP:
                self._end_job(job, JobState.PREEMPTED)
        blocked_indexes = {job.job_index for job in self.list_jobs(JobState.RUNNING)}
        for job in self.list_jobs(JobState.PENDING):
            if job.job_index not in blocked_indexes and job.eligible_time <= self.now:
                job.state, job.start_time = JobState.RUNNING, self.now
            blocked_indexes.add(job.job_index)

    def _list_connected_jobs(self):
        return [job for job in self.list_jobs(JobState.RUNNING) if self.now - job.start_time >= STARTUP_SECONDS]

    def _advance_workers(self):
        self.allocated_slot_seconds += len(self.list_jobs(JobState.RUNNING)) * self.slot_count * STEP
        free_slots = []
        for job in self._list_connected_jobs():
            for index, (start_time, wedge) in list(job.leases.items()):
                if self.now - start_time >= wedge[0]:
                    del job.leases[index]
                    self.completed_count += 1
                    self.lease_seconds += self.now - start_time
                    self.latencies.append(start_time - wedge[1])
            if not job.is_draining:
                free_slots += [(job, index) for index in range(self.slot_count) if index not in job.leases]
            elif not job.leases:
                self._end_job(job, JobState.ENDED)
        for job, index in self.random.sample(free_slots, min(len(free_slots), len(self.queue))):
            job.leases[index] = self.now, self.queue.popleft()

    def _create_job(self, job_index):
        delay = self.queue_delay * self.random.uniform(0.5, 1)
        self.jobs.append(ModelJob(next(self.job_ids), job_index, self.now + delay))
        return self.jobs[-1].job_id

    def _end_job(self, job, state):
        self.queue.extendleft(wedge for _, wedge in job.leases.values())
        job.state, job.end_time, job.leases = state, self.now, {}

    def _create_sample(self):
        while self.arrival_times and self.arrival_times[0] <= self.now - 10:
            self.arrival_times.popleft()
        ages = [self.now - start_time for job in self.jobs for start_time, _ in job.leases.values()]
        return Sample(*[0] * len(Sample._fields))._replace(
            sample_time=self.now,
            counters={},
            ready_wedge_count=len(self.queue),
            completed_wedge_count=self.completed_count,
            holder_count=len(ages),
            busy_worker_count=len(ages),
            leased_wedge_count=len(ages),
            open_lease_seconds=sum(ages),
            lease_seconds=self.lease_seconds,
            wedge_rate=len(self.arrival_times) / 10,
        )

    def _get_demand(self):
        busy_ids, idle_ids = [], []
        for job in self._list_connected_jobs():
            for index in job.leases if job.is_draining else range(self.slot_count):
                (busy_ids if index in job.leases else idle_ids).append(f"host:1@{job.job_id}/{index}")
        slot_count = SharedLoad([self.history]).estimate_worker_count(self.arrived_count - self.completed_count)
        return WorkerDemand(slot_count, len(self.queue), busy_ids, idle_ids)

    def _run_autoscalers(self):
        """All of them act on the same listing, which is the worst interleaving."""
        jobs = [
            Job(job.job_id, job.job_index, job.state, self.cpu_count, max(self.now - job.start_time, 0))
            for job in self.jobs
        ]
        demand = self._get_demand()
        for index, policy in enumerate(self.policies):
            for action in policy.plan_actions(self.now, jobs, demand):
                if isinstance(action, Submit) and self.random.random() < self.lost_reply_rate:
                    self.late_submissions.append((self.now + self.random.uniform(0, 30), action.job_index))
                    self.policies[index] = self.policy_class(self.limits)  # It was killed before the reply.
                    break
                self._execute_action(policy, action)
            if self.random.random() < self.restart_rate:
                self.policies[index] = self.policy_class(self.limits)

    def _execute_action(self, policy, action):
        match action:
            case Submit():
                policy.record_submission(self.now, action.job_index, self._create_job(action.job_index))
                self.changes.append((self.now, 1))
            case Warn():
                self.warnings.append(action)
            case Cancel():
                for job in self.list_jobs(action.state):
                    if job.job_id == action.job_id:
                        self.cancelled_wedge_count += len(job.leases)
                        self._end_job(job, JobState.ENDED)
                        self.changes.append((self.now, -1))
            case Drain():
                for job in self._list_connected_jobs():
                    job.is_draining |= job.job_id == action.job_id
                if not action.is_repeat:
                    self.changes.append((self.now, -1))


def create_square_wave(period, low_cost, high_cost):
    return lambda now: high_cost if now % period < period / 2 else low_cost


def create_random_bursts(seed, mean_seconds, low_cost, high_cost):
    """Return the cost of a wedge at each time. It alternates after exponentially distributed times."""
    generator, costs, cost_cycle = random.Random(seed), [], itertools.cycle((high_cost, low_cost))

    def get_cost(now):
        while len(costs) <= now:
            costs.extend([next(cost_cycle)] * math.ceil(generator.expovariate(1 / mean_seconds)))
        return costs[int(now)]

    return get_cost
