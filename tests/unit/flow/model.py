"""One receiver with a sender and its readers, as a deterministic fluid model on a virtual clock.

A resource serves its active flows equally, as fair queueing does. That is the worst case for frames, because each
operation is a flow of its own. With `is_fifo`, the link's backlog also shows in the round-trip time.
"""

import bisect
import itertools
import math
import random
from collections import Counter, deque
from dataclasses import dataclass, field

from wedgeline.flow.scheduler import Operation, Resource, Scheduler, TrafficClass
from wedgeline.flow.sender_load import DelayTracker
from wedgeline.receiver.repair import THREAD_COUNT

STEP = 0.004
REPORT_LAG = 0.05
OUT, IN, DISK = Resource
CACHE_READ = TrafficClass.WORKER, (OUT,)
DISK_READ = TrafficClass.WORKER, (DISK, OUT)
ARCHIVE_READ = TrafficClass.ARCHIVE, (OUT,)
BULK_READ = TrafficClass.BULK, (OUT,)
REPAIR_READ = TrafficClass.REPAIR, (DISK, OUT)
REPAIR_WRITE = TrafficClass.REPAIR, (IN,)


@dataclass(eq=False)
class Job:
    """`stages` are (resource, bytes), served in turn."""

    stages: deque
    start_time: float
    operation: Operation | None = None
    stage_time: float = 0.0


@dataclass(kw_only=True)
class Model:
    """`rate` is the capacity of the bottleneck. `load` 1 saturates it with frames: half primary copies, half others."""

    rate: float
    load: float
    bottleneck: str = "link"  # Or "disk", or "cpu", which every byte uses.
    frame_seconds: float = 0.014  # The size of a frame, as a time at `rate`.
    buffer_seconds: float = 1.0
    is_blocking: bool = False
    burst_frame_count: int = 1
    sync_seconds: float = 0.01
    sync_sigma: float = 0.0  # The time of a sync is log-normal with this parameter. Syncs do not wait for each other.
    reader_rate: float = math.inf
    is_fifo: bool = False
    has_live_workers: bool = False  # They read each frame once, a wedge at a time.
    greedy_traffic: list = field(default_factory=list)
    greedy_read_count: int = 64  # This many reads of each kind are requested at a time.

    def __post_init__(self):
        self.scheduler, self.now, self.size = Scheduler(), 0.0, round(self.rate * self.frame_seconds)
        self.jobs, self.unsent, self.syncing, self.reports = [], deque(), deque(), deque()
        self.arrival_times, self.pending_counts = [], Counter()
        self.delays, self.random = DelayTracker(), random.Random(0)
        self.due_frames = self.acknowledged_count = self.backlog_count = 0
        self.buffer_frames = max(self.buffer_seconds * self.load / 2 / self.frame_seconds, 1)
        self.wedge_size = round(0.2 / self.frame_seconds)

    def run(self, seconds):
        """Return the share of `rate` that each kind of traffic got, with "frames" for ingest."""
        self.counts, self.refused_count, self.peak_delay = Counter(), 0, 0.0
        for _ in range(round(seconds / STEP)):
            self.now += STEP
            self._send_frames()
            self._start_operations()
            self._serve_jobs()
            self._acknowledge_frames()
        return Counter({kind: count * self.frame_seconds / seconds for kind, count in self.counts.items()})

    def _send_frames(self):
        self.due_frames += STEP * self.load / 2 / self.frame_seconds
        while self.due_frames >= self.burst_frame_count:
            self.due_frames -= self.burst_frame_count
            for _ in range(self.burst_frame_count):
                if len(self.arrival_times) < self.buffer_frames:
                    self.arrival_times.append(self.now)
                    self.unsent.append(self.now)
                else:
                    self.refused_count += not self.is_blocking
        while self.unsent:
            occupancy = 0 if self.is_blocking else min(len(self.arrival_times) / self.buffer_frames, 1)
            load = self.delays.compute_load("receiver", self.now - self.arrival_times[0], occupancy)
            self.reports.append((self.now + REPORT_LAG, load))
            stages = deque([[IN, 2 * self.size], [DISK, 2 * self.size], [OUT, self.size]])
            self.jobs.append(Job(stages, self.unsent.popleft()))
        while self.reports and self.reports[0][0] <= self.now:
            self.scheduler.record_ingest(self.reports.popleft()[1], self.size, self.now)

    def _acknowledge_frames(self):
        while self.syncing and self.syncing[0][0] <= self.now:
            self.arrival_times.remove(arrival_time := self.syncing.popleft()[1])
            self.delays.record_acknowledgment(("receiver",), delay := self.now - arrival_time)
            self.peak_delay = max(self.peak_delay, delay)
            self.counts["frames"] += 2
            self.acknowledged_count += 1
            if self.has_live_workers and self.acknowledged_count % self.wedge_size == 0:
                self.backlog_count += self.wedge_size

    def _start_operations(self):
        for kind in {*self.greedy_traffic, CACHE_READ}:
            limit = THREAD_COUNT if kind == REPAIR_WRITE else self.greedy_read_count
            while self.pending_counts[kind] < limit and (kind in self.greedy_traffic or self.backlog_count):
                self.backlog_count -= kind not in self.greedy_traffic
                self.pending_counts[kind] += 1
                self.scheduler.add_operation(Operation(*kind, self.size))
        self.scheduler.has_pending_writes = any(job.stages[0][0] is DISK and not job.operation for job in self.jobs)
        for operation in self.scheduler.start_operations(self.now):
            resources = (IN, DISK) if IN in operation.resources else operation.resources
            stages = deque([resource, self.size] for resource in resources)
            self.jobs.append(Job(stages, self.now, operation, self.now))

    def _serve_jobs(self):
        groups = [[DISK], [IN], [OUT]] if self.bottleneck != "cpu" else [list(Resource)]
        for resources in groups:
            is_bottleneck = self.bottleneck == "cpu" or (resources == [DISK]) == (self.bottleneck == "disk")
            capacity = self.rate * (2.5 if self.bottleneck == "cpu" else 1 if is_bottleneck else 5)
            self._share_capacity(resources, capacity)

    def _share_capacity(self, resources, capacity):
        budget, reader_bytes = capacity * STEP, Counter()
        while budget > 1e-3:
            jobs = [job for job in self.jobs if job.stages[0][0] in resources]
            flows = list(itertools.islice((job for job in jobs if not job.operation), 2 if resources == [DISK] else 4))
            flows += [job for job in jobs if job.operation and reader_bytes[job] < self.reader_rate * STEP]
            if not flows:
                return
            share = min(budget / len(flows), self.reader_rate * STEP, *(job.stages[0][1] for job in flows))
            budget -= share * len(flows)
            queue_delay = sum(job.stages[0][1] for job in flows) / capacity
            for job in flows:
                reader_bytes[job] += share
                self._advance_job(job, share, queue_delay, capacity)

    def _advance_job(self, job, byte_count, queue_delay, capacity):
        stage, operation = job.stages[0], job.operation
        window = self.scheduler.windows[stage[0]]
        stage[1] -= byte_count
        if operation and stage[0] is OUT:
            window.used_bytes -= byte_count
            window.record_queue_delay(queue_delay if self.is_fifo else 0)
        if stage[1] > 1e-6:
            return
        job.stages.popleft()
        if operation and stage[0] is DISK and DISK in operation.resources:
            window.used_bytes -= self.size
            window.record_queue_delay(self.now - job.stage_time - self.size / capacity)
        if job.stages:
            return
        self.jobs.remove(job)
        if operation:
            self.scheduler.windows[IN].used_bytes -= self.size * (IN in operation.resources)
            self.scheduler.finish_operation(operation, self.size)
            self.pending_counts[operation.traffic_class, operation.resources] -= 1
            self.counts[operation.traffic_class, operation.resources] += 1
        else:
            sync_seconds = self.sync_seconds * self.random.lognormvariate(0, self.sync_sigma)
            bisect.insort(self.syncing, (self.now + sync_seconds, job.start_time))
