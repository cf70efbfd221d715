"""Samples the state once a second, and supplies the figures that the health model reads. Nothing here is persisted.

After a takeover or an outage, clients reconnect and deliver at once what they had queued. For `RECOVERY_SECONDS`,
a node that does not answer is therefore not known to be down, and no rate or trend is reported.
"""

import math
from collections import Counter
from collections.abc import Iterable

from pyroaring import BitMap

from wedgeline.health.findings import LIST_LIMIT, StorageStatus
from wedgeline.health.history import RECENT_SECONDS, SAMPLE_INTERVAL, RunHistory, Sample
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import Gap, LeaseStatus, RunStatus, Trend
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.finishing import get_sender_extent, list_open_sessions
from wedgeline.registry.frame_sets.frame_set import FrameSet, GapClass, list_gaps
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.runs.run import COUNTER_LIMIT, Run
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State, StoreStatus

RECOVERY_SECONDS = 5.0
REMEASUREMENT_SECONDS = 2.0  # The end of a recovery, in which rates are measured again.
SLOW_SEALING_SECONDS = 5.0
MIN_BUSY_SECONDS = 20.0  # With fewer sampled worker-seconds, the mean duration of a lease is the better estimate.
WORKER_HEADROOM = 1.1
BACKLOG_CLEARING_SECONDS = 120.0


def count_lost_senders(frame_set: FrameSet) -> int:
    """Count the sessions that ended without a final report, and whose partition no later session has taken."""
    records = sorted(frame_set.sessions.values(), key=lambda record: record.session_id)
    latest_records = {record.partition: record for record in records}.values()
    return sum(
        record.state == SessionState.SEALED
        and not any(
            other.session_id > record.session_id and other.partition.overlaps(record.partition)
            for other in latest_records
        )
        for record in latest_records
    )


def list_holder_ids(runs: Iterable[Run]) -> set[str]:
    return set[str]().union(*(run.lease_counts for run in runs))


def select_gaps(gap_classes: list[GapClass], frames: BitMap) -> tuple[int, list[Gap]]:
    """Return the number of `frames` that are in `gap_classes`, and their first ranges."""
    selected = [GapClass.create(other.reason, other.is_pending, other.frames & frames) for other in gap_classes]
    return sum(len(gap_class.frames) for gap_class in selected), list_gaps(selected, 0, LIST_LIMIT)


class Observer:
    def __init__(
        self, state: State, store_status: StoreStatus, scheduler: Scheduler, sessions: Sessions, sealer: Sealer
    ) -> None:
        self._state = state
        self._store_status = store_status
        self._scheduler = scheduler
        self._sessions = sessions
        self._sealer = sealer
        self._histories: dict[int, RunHistory] = {}  # Of the runs that are not drained, by run id.
        self._final_counters: dict[int, tuple[dict[str, int], int]] = {}  # The recent counters of drained runs.
        self._next_sample_time = 0.0
        self._recovery_deadline = 0.0
        self._recovery_position = Position()
        self._busy_worker_counts: dict[str | None, int] = {}  # By processor, at the last sample.
        self._first_new_run_id = 0  # Runs from this id on were created after the last outage.
        self._confirmed_down_nodes: list[str] = []  # This and the next are of the last sample outside a recovery.
        self._confirmed_members: dict[str, bool] = {}

    @property
    def is_recovering(self) -> bool:
        return self._state.clock.service < self._recovery_deadline

    def start_recovery(self) -> None:
        self._recovery_deadline = self._state.clock.service + RECOVERY_SECONDS
        self._recovery_position = self._state.batches.position
        self._first_new_run_id = self._state.next_id

    def sample_state(self) -> None:
        state, now = self._state, self._state.clock.service
        if now < self._next_sample_time:
            return
        self._next_sample_time = now + SAMPLE_INTERVAL
        if not self.is_recovering:
            self._confirmed_down_nodes = self._list_silent_nodes()
            self._confirmed_members = dict(self._store_status.members)
        for run_id, history in list(self._histories.items()):
            if (run := state.runs.get(run_id)) and run.is_drained:
                self._final_counters[run_id] = history.compute_recent_counters(self._create_sample(run))
            if run is None or run.is_drained:
                del self._histories[run_id]
        for run_id in self._final_counters.keys() - state.runs.keys():
            del self._final_counters[run_id]
        holders = {(lease.run.info.processor, lease.terms.worker_id) for lease in self._scheduler.leases.values()}
        self._busy_worker_counts = Counter(processor for processor, _ in holders)
        for run in state.runs.values():
            if not run.is_drained:
                self._sample_run(run)

    def _sample_run(self, run: Run) -> None:
        sample, history = self._create_sample(run), self._get_history(run)
        history.add_sample(sample, run.mean_wedge_seconds)
        if run.run_id < self._first_new_run_id and sample.sample_time < self._recovery_deadline - REMEASUREMENT_SECONDS:
            history.restart_trend(sample)
            for meter in (run.frame_set.frame_rate, run.frame_set.byte_rate, run.full_rate, run.completion_rate):
                meter.clear()

    def _get_history(self, run: Run) -> RunHistory:
        if run.run_id not in self._histories:
            self._histories[run.run_id] = RunHistory(self._create_sample(run))
        return self._histories[run.run_id]

    def _create_sample(self, run: Run) -> Sample:
        return Sample(
            sample_time=self._state.clock.service,
            frame_extent=run.frame_set.extent,
            sender_extent=get_sender_extent(run.frame_set, list_open_sessions(run.frame_set)),
            saved_frame_count=len(run.frame_set.saved),
            failed_frame_count=sum(map(len, run.frame_set.failures.values())),
            ready_wedge_count=len(run.ready),
            failing_wedge_count=len(run.failing),
            completed_wedge_count=len(run.completed),
            completed_frame_count=run.count_completed_frames(),
            counters=dict(run.counters),
            holder_count=len(run.lease_counts),
            busy_worker_count=self._busy_worker_counts.get(run.info.processor, 0),
        )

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

    def describe_storage(self) -> StorageStatus:
        receivers, unconfirmed_nodes = self._state.locations.receivers, self.list_unconfirmed_nodes()
        free_bytes: dict[str, int] = {}  # By failure domain.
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
            is_confirmed=receivers.keys().isdisjoint(unconfirmed_nodes),
            is_registry_full=self._store_status.quota.is_full,
            writable_domain_count=len(free_bytes),
            # The largest domain can hold only as much as the others together.
            free_frame_bytes=min(total // 2, total - max(free_bytes.values(), default=0)),
        )

    # Runs

    def add_observations(self, run: Run, status: RunStatus) -> None:
        """Fill in the fields of `status` that depend on time, on leases, on sessions or on other runs."""
        now, gap_classes = self._state.clock.service, run.frame_set.classify_gaps()
        required_frames = bitmaps.create_range(0, run.frame_set.extent) - run.excluded
        final_classes = [gap_class for gap_class in gap_classes if not gap_class.is_pending]
        status.blocking_frames = select_gaps(final_classes, required_frames)[1]
        self._add_recent_counters(run, status)
        if run.is_drained:
            return
        history = self._get_history(run)
        status.overdue_frame_limit = history.get_overdue_extent(now)
        status.overdue_frame_count, status.overdue_frames = select_gaps(
            [gap_class for gap_class in gap_classes if gap_class.is_pending],
            required_frames & bitmaps.create_range(0, status.overdue_frame_limit),
        )
        status.is_losing_frames = status.sender_count > 0 and now - history.loss_time < RECENT_SECONDS
        status.is_sender_blocked = history.is_sender_blocked(self._create_sample(run))
        status.is_sender_cut_off = any(
            self._sessions.is_cut_off(self._sessions.active[session_id]) for session_id in run.frame_set.active_sessions
        )
        status.seconds_since_frame = now - history.frame_time
        if len(run.completed) == history.last_result_sample.completed_wedge_count:
            status.seconds_since_result = now - history.last_result_sample.sample_time
            status.newly_failing_wedge_count = max(len(run.failing) - history.last_result_sample.failing_wedge_count, 0)
        status.idle_seconds = 0.0 if run.leased else now - run.idle_start_time
        status.oldest_lease = self._find_oldest_lease(run)
        status.lost_sender_count = count_lost_senders(run.frame_set)
        status.sealing_receivers = self._list_sealing_receivers(run.frame_set)
        status.is_recovering = self.is_recovering and run.run_id < self._first_new_run_id
        if status.is_recovering:
            status.eta_seconds = None
        elif run.info.processor:
            status.backlog_trend = history.trend if run.ready else Trend.STEADY
            if status.backlog_trend == Trend.GROWING and not (status.sender_count and status.ingest_frames_per_second):
                status.backlog_trend = Trend.STEADY
            self._add_worker_demand(run, status, self._state.list_undrained_runs(run.info.processor))

    def _add_recent_counters(self, run: Run, status: RunStatus) -> None:
        if history := self._histories.get(run.run_id):
            counters, frame_count = history.compute_recent_counters(self._create_sample(run))
        else:
            counters, frame_count = self._final_counters.get(run.run_id, ({}, 0))
        status.recent_counters = {name: max(value, -COUNTER_LIMIT) for name, value in counters.items()}
        status.recent_frame_count = frame_count

    def _find_oldest_lease(self, run: Run) -> LeaseStatus | None:
        tokens = [lease.token for index in run.leased if (lease := run.wedges[index].lease)]
        if not tokens:
            return None
        oldest = self._scheduler.leases[min(tokens)]
        age_seconds = self._state.clock.service - oldest.start_time
        return LeaseStatus(oldest.wedge.wedge_index, oldest.terms.worker_id, age_seconds)

    def _list_sealing_receivers(self, frame_set: FrameSet) -> list[str] | None:
        for session_id, record in frame_set.active_sessions.items():
            session = self._sessions.active[session_id]
            elapsed = self._state.clock.service - session.contact_time
            if record.state == SessionState.SEALING and elapsed >= SLOW_SEALING_SECONDS:
                return [receiver.info.name for receiver in self._sealer.list_unanswered_receivers(session)]
        return None

    def _add_worker_demand(self, run: Run, status: RunStatus, sharing_runs: list[Run]) -> None:
        """`sharing_runs` are all runs that compete for the workers of `run`, itself included."""
        status.busy_worker_count = len(list_holder_ids(sharing_runs))
        default_cost = self._estimate_wedge_cost(run)
        load = queued_seconds = 0.0
        for other in sharing_runs:
            wedge_rate = other.frame_set.frame_rate.get_rate(self._state.clock.monotonic) / other.info.wedge_size
            if (wedge_rate or other.ready) and not other.record.is_paused:
                cost = self._estimate_wedge_cost(other) or default_cost or 0.0
                load += wedge_rate * cost
                queued_seconds += len(other.ready) * cost
        if default_cost is not None:
            status.needed_worker_count = math.ceil(load)
        if status.backlog_trend != Trend.GROWING:
            return
        # A growing queue proves that the workers of that time were too few, whatever the estimate of the load is.
        insufficient_count = self._get_history(run).insufficient_worker_count
        sufficient_count = max(load, insufficient_count) * WORKER_HEADROOM
        if status.busy_worker_count >= max(load, insufficient_count * WORKER_HEADROOM, 1):  # Enough have joined.
            status.backlog_trend = Trend.STEADY
        elif default_cost is not None and status.seconds_since_result < max(RECENT_SECONDS, default_cost):
            status.needed_worker_count = max(math.ceil(load), insufficient_count + 1)
            target_count = math.ceil(sufficient_count + queued_seconds / BACKLOG_CLEARING_SECONDS)
            status.additional_worker_count = target_count - status.busy_worker_count

    def _estimate_wedge_cost(self, run: Run) -> float | None:
        """Return the worker-seconds for one wedge. A lease lasts longer than that if its slot holds several."""
        if (mean := run.mean_wedge_seconds) is None:
            return None
        if run.run_id < self._first_new_run_id:  # The durations of its leases include an outage.
            return self._get_history(run).measure_worker_seconds(mean, SAMPLE_INTERVAL)
        slot_share = len(run.lease_counts) / len(run.leased) if run.leased else 1.0
        return self._get_history(run).measure_worker_seconds(mean, MIN_BUSY_SECONDS) or mean * slot_share
