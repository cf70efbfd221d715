"""Samples the state once a second, and supplies the figures that the health model reads. Nothing here is persisted.

After a takeover or an outage, clients reconnect and deliver at once what they had queued. For `RECOVERY_SECONDS`,
a node that does not answer is therefore not known to be down, and no rate or trend is reported.

One sample covers at most `MAX_SAMPLED_RUN_COUNT` busy runs and as many idle ones. Any further runs take turns.
"""

import dataclasses
import heapq
import itertools
import math
from collections import defaultdict
from typing import NamedTuple

from pyroaring import BitMap, BitMap64

from wedgeline.health.demand import SharedLoad, estimate_demand
from wedgeline.health.findings import LIST_LIMIT, StorageStatus, report_defects
from wedgeline.health.history import RECENT_SECONDS, SAMPLE_INTERVAL, RunHistory, Sample
from wedgeline.health.space import SpaceHistory
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import ID_COUNTER_BITS
from wedgeline.protocol.status import Finding, LeaseStatus, RunStatus
from wedgeline.registry import bitmaps
from wedgeline.registry.archive.scheduler import ArchiveScheduler
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model import writers
from wedgeline.registry.model.frame_set import FrameSet, GapClass, list_gaps
from wedgeline.registry.model.run import COUNTER_LIMIT, Run
from wedgeline.registry.replicas.space import compute_frame_overhead
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import SenderState, SessionState
from wedgeline.registry.state import State, StoreStatus

RECOVERY_SECONDS = 5.0
REMEASUREMENT_SECONDS = 2.0  # Rates are measured again during this last part of a recovery.
SLOW_SEALING_SECONDS = 5.0
MAX_SAMPLED_RUN_COUNT = 500
UNADOPTED_REASON = "it may have been acknowledged, but lacks two readable copies"
COPY_COUNT_SECONDS = 3.5  # Status waits this long after a takeover for the inventories. A receiver times out after 3 s.


class WorkerPool(NamedTuple):
    """The workers of one processor, and the load of its runs."""

    worker_count: int
    busy_worker_count: int
    shared_load: SharedLoad


def list_busy_worker_ids(state: State, processor: str | None) -> set[str]:
    """Return the slots that hold a lease, or that are in their backoff after a failure. None: of all processors."""
    worker_ids: set[str] = set()
    for run in state.run_index.list_busy_runs(processor):
        failures = run.activity.failures.items()
        worker_ids.update(run.lease_counts, (key for key, (client, _) in failures if client in state.connection_counts))
    return worker_ids


def count_workers(state: State, busy_worker_ids: set[str], processor: str | None) -> int:
    """Count worker ids, because a slot claims its next wedge while it commits the last. None: of all processors."""
    return len(busy_worker_ids.union(claim.worker_id for claim in state.parked.list_claims(processor)))


def estimate_expected_bytes(run: Run, frame_overhead: float) -> float | None:
    """Return the disk space for one copy of the expected frames that are neither saved nor reported as gaps."""
    frame_set = run.frame_set
    if run.info.expected_frame_count is None or not frame_set.saved:
        return None
    remaining_count = run.info.expected_frame_count - len(frame_set.saved | frame_set.find_failed_frames())
    return max(remaining_count, 0) * (frame_set.saved_bytes / len(frame_set.saved) + frame_overhead)


def select_gaps(gap_classes: list[GapClass], is_pending: bool, frames: BitMap) -> list[GapClass]:
    return [
        GapClass(other.reason, is_pending, other.frames & frames)
        for other in gap_classes
        if other.is_pending == is_pending
    ]


class Observer:
    def __init__(
        self,
        state: State,
        store_status: StoreStatus,
        scheduler: Scheduler,
        sessions: Sessions,
        sealer: Sealer,
        archive: ArchiveScheduler,
    ) -> None:
        self._state = state
        self._store_status = store_status
        self._scheduler = scheduler
        self._sessions = sessions
        self._sealer = sealer
        self._archive = archive
        self._space_history = SpaceHistory()
        self._recent_storage: tuple[float, tuple[int, bool], StorageStatus] | None = None  # See `_get_recent_storage`.
        self.defects: list[Finding] = []  # These defects occurred in the last sample.
        self._histories: dict[int, RunHistory] = {}  # This maps the id of each run that is not drained to its history.
        self._shared_loads: dict[str, SharedLoad] = {}  # The loads are keyed by processor, and last for one sample.
        self._arriving_run_ids: set[int] = set()  # The last sample of each of these runs had arriving wedges.
        self._sampled_idle_run_id = 0  # The next sample continues after this id.
        self._next_sample_time = 0.0
        self._recovery_deadline = 0.0
        self._recovery_position = Position()
        self._takeover_time = 0.0
        self._takeover_position: Position | None = None
        self._has_counted_copies = False
        # This maps a processor to the number of its workers that held a lease at the last sample.
        self._busy_worker_counts: dict[str | None, int] = {}
        # This maps a run id to the summed age of its open leases at the last sample.
        self._open_lease_seconds: dict[int, float] = {}
        self._first_new_run_id = 0  # Runs from this id on were created after the last outage.
        # `_confirmed_down_nodes` and `_confirmed_members` come from the last sample outside a recovery.
        self._confirmed_down_nodes: list[str] = []
        self._confirmed_members: dict[str, bool] = {}

    @property
    def is_recovering(self) -> bool:
        return self._state.clock.service < self._recovery_deadline

    def start_recovery(self) -> None:
        self._recovery_deadline = self._state.clock.service + RECOVERY_SECONDS
        self._recovery_position = self._state.batches.position
        self._first_new_run_id = self._state.next_id
        if self._takeover_position is None:
            self._takeover_time, self._takeover_position = self._state.clock.service, self._recovery_position

    @property
    def is_counting_copies(self) -> bool:
        return self._state.clock.service < self._takeover_time + COPY_COUNT_SECONDS

    @property
    def has_counted_copies(self) -> bool:
        self._check_inventories()
        return self._has_counted_copies

    def are_copies_counted(self, run: Run) -> bool:
        """Whether the records that the takeover has loaded are assessed. Later ones were just acknowledged."""
        return self.has_counted_copies or run.info.frame_set_id >> ID_COUNTER_BITS == self._state.head.position.epoch

    def _check_inventories(self) -> None:
        locations, position = self._state.locations, self._takeover_position
        if not self._has_counted_copies and position is not None and locations.has_inventories_since(position):
            locations.settle_records()
            self._has_counted_copies = True

    def sample_state(self) -> None:
        state, now = self._state, self._state.clock.service
        if now < self._next_sample_time:
            return
        self._next_sample_time = now + SAMPLE_INTERVAL
        self._check_inventories()
        if not self.is_recovering:
            self._confirmed_down_nodes = self._list_silent_nodes()
            self._confirmed_members = dict(self._store_status.members)
        state.run_index.apply_changes()
        for run_id in bitmaps.iter_from(BitMap64(self._histories) - state.run_index.undrained_ids):
            del self._histories[run_id]
        holder_ids: dict[str | None, set[str]] = defaultdict(set)
        for run in state.run_index.list_busy_runs(None):
            holder_ids[run.info.processor].update(run.lease_counts)
        self._busy_worker_counts = {processor: len(worker_ids) for processor, worker_ids in holder_ids.items()}
        self._open_lease_seconds = defaultdict(float)
        for lease in self._scheduler.leases.values():
            self._open_lease_seconds[lease.run.run_id] += now - lease.start_time
        storage = self._measure_storage()
        self.defects, self._shared_loads = [], {}
        with report_defects(self.defects):
            self._space_history.add_sample(now, storage)
            for run in self._select_sampled_runs():
                self._sample_run(run)

    def _select_sampled_runs(self) -> list[Run]:
        def get_sample_time(run_id: int) -> float:
            return history.latest_sample.sample_time if (history := self._histories.get(run_id)) else -math.inf

        index, cursor = self._state.run_index, self._sampled_idle_run_id
        self._arriving_run_ids = set(filter(index.undrained_ids.__contains__, self._arriving_run_ids))
        busy_ids = index.session_run_ids | self._arriving_run_ids
        busy_ids.update(run.run_id for run in index.list_busy_runs(None) if run.leased)
        earlier_ids = itertools.takewhile(cursor.__ge__, bitmaps.iter_from(index.undrained_ids))
        rotated_ids = itertools.chain(bitmaps.iter_from(index.undrained_ids, cursor + 1), earlier_ids)
        idle_ids = list(itertools.islice((key for key in rotated_ids if key not in busy_ids), MAX_SAMPLED_RUN_COUNT))
        self._sampled_idle_run_id = idle_ids[-1] if idle_ids else 0
        run_ids = idle_ids + heapq.nsmallest(MAX_SAMPLED_RUN_COUNT, sorted(busy_ids), get_sample_time)
        return [self._state.runs[run_id] for run_id in run_ids]

    def _sample_run(self, run: Run) -> None:
        run.activity.expire_failures(self._state.clock.service)
        sample, history = self._create_sample(run), self._get_history(run)
        history.add_sample(sample)
        (self._arriving_run_ids.add if sample.wedge_rate else self._arriving_run_ids.discard)(run.run_id)
        if run.run_id < self._first_new_run_id and sample.sample_time < self._recovery_deadline - REMEASUREMENT_SECONDS:
            history.restart_trend(sample)
            for meter in (run.frame_set.frame_rate, run.frame_set.byte_rate, run.full_rate, run.completion_rate):
                meter.clear()

    def _get_history(self, run: Run) -> RunHistory:
        if run.run_id not in self._histories:
            is_new_run = run.run_id >= self._first_new_run_id and not run.was_drained
            self._histories[run.run_id] = RunHistory(self._create_sample(run), is_new_run)
        return self._histories[run.run_id]

    def _create_sample(self, run: Run) -> Sample:
        return Sample(
            sample_time=self._state.clock.service,
            frame_extent=run.frame_set.extent,
            sender_extent=max((record.frame_extent for record in run.frame_set.list_open_sessions()), default=0),
            saved_frame_count=len(run.frame_set.saved),
            incomplete_frame_count=run.frame_set.record.incomplete_frame_count,
            ready_wedge_count=len(run.ready),
            failing_wedge_count=len(run.failing),
            completed_wedge_count=len(run.completed),
            completed_frame_count=run.count_completed_frames(),
            counters=dict(run.counters),
            holder_count=len(run.lease_counts),
            busy_worker_count=self._busy_worker_counts.get(run.info.processor, 0),
            leased_wedge_count=len(run.leased),
            open_lease_seconds=self._open_lease_seconds.get(run.run_id, 0.0),
            lease_seconds=run.activity.lease_seconds,
            read_seconds=run.activity.read_seconds,
            mean_wedge_seconds=run.mean_wedge_seconds,
            wedge_rate=self._get_wedge_rate(run),
        )

    def _get_wedge_rate(self, run: Run) -> float:
        """A stage gets its wedges from its parent's results, and none of those without hits."""
        now = self._state.clock.monotonic
        if run.parent:
            return run.full_rate.get_rate(now)
        return run.frame_set.frame_rate.get_rate(now) / run.info.wedge_size

    # Nodes

    def _list_silent_nodes(self) -> list[str]:
        receivers, store = self._state.locations.receivers, self._store_status
        return [name for name, receiver in receivers.items() if not receiver.is_up and not receiver.is_retired] + [
            name for name, is_up in store.members.items() if not is_up or name in store.silent_standbys
        ]

    def get_registry_members(self) -> dict[str, bool]:
        """A reply needs a quorum, so a poll that found none dates from the outage."""
        members = self._store_status.members
        is_outdated = self.is_recovering and 2 * sum(members.values()) <= len(members)
        return dict((is_outdated and self._confirmed_members) or members)

    def list_unconfirmed_nodes(self) -> list[str]:
        """Return the nodes that have not answered since an outage, and were not down before it."""
        receivers = self._state.locations.receivers
        confirmed_nodes = self._confirmed_down_nodes + [
            name for name, receiver in receivers.items() if receiver.applied_position >= self._recovery_position
        ]
        return [
            name
            for name in self._list_silent_nodes()
            if (self.is_recovering and name not in confirmed_nodes)
            or (name in receivers and receivers[name].is_awaited)
        ]

    def describe_storage(self, defects: list[Finding]) -> StorageStatus:
        storage = self._get_recent_storage()
        with report_defects(defects):
            return self._space_history.add_forecast(storage)
        return storage

    def _get_recent_storage(self) -> StorageStatus:
        """Return a measurement that is at most `pacing_delay` old, and that follows the last change of a receiver.

        The receivers of a large cluster report their space less often than that, and a measurement visits them all.
        """
        locations, now = self._state.locations, self._state.clock.service
        key = locations.receiver_change_count, self._store_status.quota.is_full
        if self._recent_storage and not self.is_recovering:
            deadline, recent_key, storage = self._recent_storage
            if now < deadline and key == recent_key:
                return dataclasses.replace(storage, archive=self._archive.describe_archive())
        storage = self._measure_storage()
        self._recent_storage = None if self.is_recovering else (now + locations.pacing_delay, key, storage)
        return storage

    def _measure_storage(self) -> StorageStatus:
        state, unconfirmed_nodes = self._state, self.list_unconfirmed_nodes()
        receivers, now = state.locations.receivers, state.clock.monotonic
        is_confirmed = receivers.keys().isdisjoint(unconfirmed_nodes)
        frame_sets = dict.fromkeys(session.frame_set for session in self._sessions.active.values())
        if not is_confirmed or (
            self.is_recovering and any(other.frame_set_id < self._first_new_run_id for other in frame_sets)
        ):
            frame_sets = {}
        overheads = {other: compute_frame_overhead(state, other.frame_set_id) for other in frame_sets}
        expected_bytes = [
            estimate_expected_bytes(state.runs[min(other.run_ids)], overhead) for other, overhead in overheads.items()
        ]
        free_bytes: dict[str, int] = {}  # The free bytes are keyed by failure domain.
        for receiver in receivers.values():
            health, domain = receiver.health, receiver.info.failure_domain
            is_active = receiver.is_up and receiver.info.state == ReceiverState.ACTIVE
            if is_active and health and (health.accepts_frames or health.is_full):
                free_bytes[domain] = free_bytes.get(domain, 0) + (0 if health.is_full else max(health.free_bytes, 0))
        total = sum(free_bytes.values())
        return StorageStatus(
            down_receivers=[
                name for name in self._list_silent_nodes() if name in receivers and name not in unconfirmed_nodes
            ],
            unaccepted_disk_receivers=[
                name
                for name, other in receivers.items()
                if other.disk_refusal and other.is_up and other.info.state == ReceiverState.ACTIVE
            ],
            absent_disk_receivers=[
                name for name, other in receivers.items() if other.is_readable and other.has_absent_disk
            ],
            unreadable_segment_receivers=[
                name for name, other in receivers.items() if other.is_readable and other.unreadable_collection_ids
            ],
            hung_disk_receivers=[name for name, other in receivers.items() if other.has_hung_disk and other.is_up],
            is_confirmed=is_confirmed,
            is_registry_full=self._store_status.quota.is_full,
            writable_domain_count=len(free_bytes),
            # The largest domain can hold only as much as the others together.
            free_frame_bytes=min(total // 2, total - max(free_bytes.values(), default=0)),
            used_bytes=sum(
                other.health.used_bytes for other in receivers.values() if other.is_writable and other.health
            ),
            ingest_bytes_per_second=sum(
                other.byte_rate.get_rate(now) + other.frame_rate.get_rate(now) * overhead
                for other, overhead in overheads.items()
            ),
            ingest_frames_per_second=sum(frame_set.frame_rate.get_rate(now) for frame_set in frame_sets),
            expected_bytes=None if None in expected_bytes else sum(filter(None, expected_bytes)),
            archive=self._archive.describe_archive(),
        )

    # Runs

    def classify_missing_frames(self, run: Run, nonblocking_frames: BitMap) -> tuple[list[GapClass], list[GapClass]]:
        """Return the final gaps, and the pending ones that are overdue, both without the excluded frames."""
        gap_classes = run.frame_set.classify_gaps()
        required_frames = bitmaps.create_range(0, run.frame_set.extent) - nonblocking_frames
        overdue_extent = 0 if run.is_drained else self._get_history(run).get_overdue_extent(self._state.clock.service)
        overdue_frames = required_frames & bitmaps.create_range(0, overdue_extent)
        return select_gaps(gap_classes, False, required_frames), select_gaps(gap_classes, True, overdue_frames)

    def lacks_partition(self, run: Run) -> bool:
        """Return whether `run` is finished, and has gaps that wait for the sender of a partition."""
        frame_set, finish, records = run.frame_set, run.frame_set.record.finish, run.frame_set.sessions.values()
        if not frame_set.is_finished or (finish and finish.abandons_partitions):
            return False
        if all(record.partition.count == 1 for record in records) or not (gaps := frame_set.find_unreported_gaps()):
            return False
        gaps -= run.find_nonblocking_frames()
        closed_gaps = bitmaps.select_partitions(gaps, (record.partition for record in records if record.has_sent_all))
        return closed_gaps != gaps or bool(
            writers.select_by_last_writer(
                frame_set, gaps, lambda each: each.partition.count > 1 and not each.has_sent_all
            )
        )

    def measure_pool(self, processor: str | None) -> WorkerPool:
        """A run that awaits its first sample adds no load."""
        if processor is None:
            return WorkerPool(0, 0, SharedLoad([]))
        state = self._state
        if processor not in self._shared_loads:
            runs = state.run_index.list_undrained_runs(processor)
            histories = (self._histories.get(run.run_id) for run in runs if not run.record.is_paused)
            self._shared_loads[processor] = SharedLoad(filter(None, histories))
        worker_ids = list_busy_worker_ids(state, processor)
        return WorkerPool(count_workers(state, worker_ids, processor), len(worker_ids), self._shared_loads[processor])

    def add_observations(self, run: Run, status: RunStatus, pool: WorkerPool, nonblocking_frames: BitMap) -> None:
        """Fill in the fields of `status` that depend on time, on leases, on sessions or on other runs."""
        now = self._state.clock.service
        final_classes, overdue_classes = self.classify_missing_frames(run, nonblocking_frames)
        status.blocking_frames = list_gaps(final_classes, 0, LIST_LIMIT)
        self._describe_adoption(run.frame_set, status)
        has_failed_frames = status.missing_frame_count > status.pending_frame_count
        status.is_losing_frames = has_failed_frames and now - run.frame_set.failure_time < RECENT_SECONDS
        status.is_partition_missing = not status.sender_count and self.lacks_partition(run)
        if run.is_drained:
            return
        history = self._get_history(run)
        counters, status.recent_frame_count = history.compute_recent_counters(self._create_sample(run))
        status.recent_counters = {name: max(value, -COUNTER_LIMIT) for name, value in counters.items()}
        status.overdue_frame_limit = history.get_overdue_extent(now)
        status.overdue_frame_count = sum(len(gap_class.frames) for gap_class in overdue_classes)
        status.overdue_frames = list_gaps(overdue_classes, 0, LIST_LIMIT)
        status.is_sender_blocked = history.is_sender_blocked(self._create_sample(run))
        status.recent_incomplete_share = history.compute_incomplete_share(self._create_sample(run))
        if now - run.frame_set.overload_time < RECENT_SECONDS and not status.is_finished:
            status.overloaded_reader_count = run.frame_set.overloaded_reader_count
        status.is_sender_cut_off = any(
            self._sessions.is_cut_off(self._sessions.active[session_id]) for session_id in run.frame_set.active_sessions
        )
        status.seconds_since_frame = now - history.frame_time
        if len(run.completed) == history.last_result_sample.completed_wedge_count:
            status.seconds_since_result = now - history.last_result_sample.sample_time
            status.newly_failing_wedge_count = max(len(run.failing) - history.last_result_sample.failing_wedge_count, 0)
        status.idle_seconds = 0.0 if run.leased else now - run.idle_start_time
        status.oldest_lease = self._find_oldest_lease(run)
        status.lost_sender_count = sum(
            record.state == SessionState.SEALED and record.sender_state == SenderState.UNKNOWN
            for record in writers.list_last_writers(run.frame_set)
        )
        status.silent_sender_count = sum(
            self._sessions.is_silent(record) and bool(self._state.connection_counts[record.client_id])
            for record in run.frame_set.awaited_sessions.values()
            if not run.frame_set.is_closed
        )
        status.has_partitions = writers.is_partitioned(run.frame_set)
        if status.has_partitions and (status.sender_count or not status.is_finished):
            frames = bitmaps.create_range(0, history.get_overdue_extent(now, RECENT_SECONDS))
            frames -= run.frame_set.saved | nonblocking_frames
            assigned_frames = writers.select_by_last_writer(
                run.frame_set, frames, lambda record: not record.may_have_successor
            )
            status.is_partition_missing = assigned_frames != frames
        status.is_recovering = self.is_recovering and run.run_id < self._first_new_run_id
        if status.is_recovering:
            status.eta_seconds = None
        elif run.info.processor:
            status.busy_worker_count = pool.busy_worker_count
            with report_defects(status.findings):
                estimate_demand(status, history, pool.shared_load)

    def _find_oldest_lease(self, run: Run) -> LeaseStatus | None:
        tokens = [lease.token for index in run.leased if (lease := run.wedges[index].lease)]
        if not tokens:
            return None
        oldest = self._scheduler.leases[min(tokens)]
        age_seconds = self._state.clock.service - oldest.start_time
        return LeaseStatus(oldest.wedge.wedge_index, oldest.terms.worker_id, age_seconds)

    def _describe_adoption(self, frame_set: FrameSet, status: RunStatus) -> None:
        """Name the receivers and frames for which a seal has waited too long."""
        sessions, now = self._sessions, self._state.clock.service
        overdue_sessions = [
            session
            for session in map(sessions.active.__getitem__, frame_set.active_sessions)
            if session.record.state == SessionState.SEALING and now - session.contact_time >= SLOW_SEALING_SECONDS
        ]
        if not overdue_sessions:
            return
        receivers = self._sealer.list_unanswered_receivers(overdue_sessions[0])
        receivers = list(dict.fromkeys(receivers + sessions.list_absent_disk_receivers(overdue_sessions[0])))
        frames = bitmaps.compute_union(map(self._sealer.find_blocking_frames, overdue_sessions))
        status.sealing_receivers = [receiver.info.name for receiver in receivers]
        status.unadopted_frame_count = len(frames)
        status.unadopted_frames = list_gaps([GapClass(UNADOPTED_REASON, True, frames)], 0, LIST_LIMIT)
