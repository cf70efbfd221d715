"""The status of the whole cluster, and the problems in it that need a person."""

import heapq
from collections import Counter
from collections.abc import Iterator

from wedgeline.protocol import control
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, ReceiverStatus, RunStatus
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.replicas.inventory import Inventory, Receiver
from wedgeline.registry.replicas.receivers import Receivers
from wedgeline.registry.replicas.reconciler import RepairPlanner
from wedgeline.registry.run_status import RunReporter
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State, StoreStatus

NEWEST_RUN_COUNT = 5
MAX_RUN_COUNT = 100
GAP_LIMIT = 10
FAILING_WEDGE_LIMIT = 10
SLOW_SEALING_SECONDS = 5.0
LOW_SPACE_SECONDS = 600.0
PERSISTENT_FAILURE_COUNT = 3
IDLE_BACKLOG_SECONDS = 30.0


def count_records(inventory: Inventory) -> int:
    return sum(map(len, inventory.values()))


class Overview:
    def __init__(
        self,
        state: State,
        store_status: StoreStatus,
        reporter: RunReporter,
        sessions: Sessions,
        sealer: Sealer,
        receivers: Receivers,
        planner: RepairPlanner,
    ) -> None:
        self._state, self._store_status, self._reporter = state, store_status, reporter
        self._sessions, self._sealer, self._receivers, self._planner = sessions, sealer, receivers, planner

    def get_cluster_status(self, _call: PendingCall, _request: control.GetClusterStatus) -> control.Reply:
        state, locations = self._state, self._state.locations
        locations.assess_dirty_series()
        now = state.clock.monotonic
        free_bytes = self._compute_free_frame_bytes()
        frame_sets = {session.frame_set.frame_set_id: session.frame_set for session in self._sessions.active.values()}
        ingest_rate = sum(frame_set.byte_rate.get_rate(now) for frame_set in frame_sets.values())
        repair_bytes = sum(
            len(numbers | locations.under_replicated.get(series, numbers)) * locations.get_mean_size(series)
            for series, numbers in (locations.under_replicated | locations.repairable).items()
        )
        repair_rate = self._planner.byte_rate.get_rate(now)
        status = ClusterStatus(
            registry_id=state.head.registry_id,
            coordinator=state.head.node_name or "",
            epoch=state.head.position.epoch,
            registry_nodes=dict(self._store_status.members),
            etcd_size_bytes=self._store_status.size_bytes,
            receivers=[self._describe_receiver(receiver) for receiver in locations.receivers.values()],
            worker_count=self._reporter.count_workers(None),
            run_count=len(state.runs),
            runs=self._describe_runs(),
            free_frame_bytes=free_bytes,
            seconds_until_full=free_bytes / ingest_rate if ingest_rate else None,
            under_replicated_record_count=count_records(locations.under_replicated),
            lost_record_count=count_records(locations.lost),
            repair_bytes=repair_bytes,
            repair_eta_seconds=repair_bytes / repair_rate if repair_bytes and repair_rate else None,
            problems=[],
            uncounted_record_count=locations.count_unassessed_records(),
        )
        status.problems = [
            *self._iter_node_problems(status),
            *self._iter_data_problems(status),
            *self._iter_run_problems(status),
        ]
        return control.ClusterStatusReply(status)

    def _compute_free_frame_bytes(self) -> int:
        by_domain: Counter[str] = Counter()
        for receiver in self._state.locations.receivers.values():
            if receiver.is_up and receiver.counts_as_replica and receiver.health:
                by_domain[receiver.info.failure_domain] += max(receiver.health.free_bytes, 0)
        # The largest domain can hold only as much as the others together.
        return min(by_domain.total() // 2, by_domain.total() - max(by_domain.values(), default=0))

    def _describe_receiver(self, receiver: Receiver) -> ReceiverStatus:
        info = receiver.info
        is_draining = info.state == ReceiverState.DRAINING
        return ReceiverStatus(
            name=info.name,
            host=info.host,
            port=info.port,
            failure_domain=info.failure_domain,
            state=info.state,
            is_up=receiver.is_up,
            health=receiver.health,
            write_bytes_per_second=receiver.write_rate.get_rate(self._state.clock.monotonic),
            remaining_record_count=self._receivers.count_remaining_records(receiver) if is_draining else 0,
        )

    def _describe_runs(self) -> list[RunStatus]:
        runs, locations = self._state.runs, self._state.locations
        damaged_ids = {series.collection_id for series in (*locations.under_replicated, *locations.lost)}
        run_ids = set(heapq.nlargest(NEWEST_RUN_COUNT, runs))
        undrained_ids = [run_id for run_id, run in runs.items() if not run.is_drained]
        damaged_run_ids = [
            run_id for run_id, run in runs.items() if run_id in damaged_ids or run.info.frame_set_id in damaged_ids
        ]
        for candidate_ids in (undrained_ids, damaged_run_ids):
            run_ids.update(heapq.nlargest(MAX_RUN_COUNT - len(run_ids), candidate_ids))
        statuses = [self._reporter.describe_run(runs[run_id], GAP_LIMIT) for run_id in sorted(run_ids)]
        for status in statuses:
            del status.failing_wedges[FAILING_WEDGE_LIMIT:]
        return statuses

    def _iter_node_problems(self, status: ClusterStatus) -> Iterator[str]:
        for name, is_up in status.registry_nodes.items():
            if not is_up:
                yield f"the etcd member of {name} does not answer; start `wedgeline registry serve` on that node"
            elif name in self._store_status.silent_standbys:
                yield f"the standby coordinator of {name} does not answer; restart `wedgeline registry serve` there"
        for name, receiver in self._state.locations.receivers.items():
            if receiver.is_retired or receiver.is_awaited:
                continue
            if not receiver.is_up:
                yield f"receiver {name} is down; restart it, or use `wedgeline drain {name} --dead` if it is gone"
            elif receiver.health and receiver.health.problem and receiver.counts_as_replica:
                yield f"receiver {name}: {receiver.health.problem}"
        is_known = not any(receiver.is_awaited for receiver in self._state.locations.receivers.values())
        if is_known and not status.free_frame_bytes:
            yield "fewer than two failure domains can store frames; restart or add a receiver, or delete a run"
        elif is_known and status.seconds_until_full is not None and status.seconds_until_full < LOW_SPACE_SECONDS:
            yield f"the receivers are full in {status.seconds_until_full:.0f} s; delete a run or add a receiver"

    def _iter_data_problems(self, status: ClusterStatus) -> Iterator[str]:
        if status.lost_record_count:
            yield (
                f"{status.lost_record_count} frames or objects have no reachable copy; "
                "restart the receivers that are down, or send the frames again"
            )
        if status.repair_bytes > 2 * status.free_frame_bytes and status.under_replicated_record_count:
            yield (
                f"{status.under_replicated_record_count} frames or objects have one copy, and no other failure domain "
                "has space for the second; restart or add a receiver, or delete a run"
            )
        for session in self._sessions.active.values():
            elapsed = self._state.clock.service - session.contact_time
            if session.record.state == SessionState.SEALING and elapsed >= SLOW_SEALING_SECONDS:
                run_name = self._state.runs[session.frame_set.run_ids[0]].info.name
                names = ", ".join(receiver.info.name for receiver in self._sealer.list_unanswered_receivers(session))
                yield f"run {run_name} cannot recover the last frames of a sender that stopped: " + (
                    f"they may be on {names}; restart them, or use `wedgeline drain NAME --dead` for one that is gone"
                    if names
                    else "some need a second copy; free space or add a receiver"
                )

    def _iter_run_problems(self, status: ClusterStatus) -> Iterator[str]:
        for run in status.runs:
            idle_seconds = self._state.clock.service - self._state.runs_by_name[run.name].idle_start_time
            is_idle = run.backlog_wedge_count > run.failing_wedge_count and idle_seconds >= IDLE_BACKLOG_SECONDS
            # A claim that waits while wedges are ready has another fingerprint.
            if is_idle and not any(other.leased for other in self._state.list_undrained_runs(run.processor)):
                pin = "" if run.fingerprint is None else f" with the fingerprint {run.fingerprint!r:.200}"
                yield (
                    f"run {run.name} has {run.backlog_wedge_count} wedges that no worker takes; "
                    f"start a worker for processor {run.processor!r}{pin}"
                )
            if any(wedge.failure_count >= PERSISTENT_FAILURE_COUNT for wedge in run.failing_wedges):
                yield f"run {run.name} has {run.failing_wedge_count} failing wedges; see `wedgeline status {run.name}`"
