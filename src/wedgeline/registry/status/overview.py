"""The status of the whole cluster."""

import itertools

from pyroaring import BitMap64

from wedgeline.health.cluster_rules import assess_cluster
from wedgeline.migration.restored_frames import list_leftover_findings
from wedgeline.protocol import control
from wedgeline.protocol.gaps import mark_pending_gaps
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, ReceiverStatus, RunStatus
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.report_barrier import find_unconfirmed_frames
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.model.replica_policy import count_records
from wedgeline.registry.model.run import Run
from wedgeline.registry.paging import take_page
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.replicas.reconciler import Reconciler
from wedgeline.registry.runs.archived_records import count_archive_only_frames
from wedgeline.registry.runs.labels import has_labels
from wedgeline.registry.state import State, StoreStatus
from wedgeline.registry.status.catalog import RunCatalog
from wedgeline.registry.status.observer import Observer, count_workers, list_busy_worker_ids
from wedgeline.registry.status.run_status import RunReporter

NEWEST_RUN_COUNT = 5
MAX_RUN_COUNT = 100
MAX_RUN_BYTES = 16 << 20
GAP_LIMIT = 10
FAILING_WEDGE_LIMIT = 10
MAX_SEARCH_LIMIT = 100


class Overview:
    def __init__(
        self,
        state: State,
        store_status: StoreStatus,
        reporter: RunReporter,
        observer: Observer,
        reconciler: Reconciler,
        catalog: RunCatalog,
    ) -> None:
        self._state = state
        self._store_status = store_status
        self._reporter = reporter
        self._observer = observer
        self._reconciler = reconciler
        self._catalog = catalog

    def get_cluster_status(self, call: PendingCall, _: control.GetClusterStatus) -> control.Reply:
        self._state.locations.assess_any_series()
        runs = self._select_runs()
        unconfirmed_frames = [find_unconfirmed_frames(self._state, call, run.frame_set) for run in runs]
        status = self._describe_cluster(runs)
        for frames, run_status in zip(unconfirmed_frames, status.runs, strict=True):
            mark_pending_gaps(frames, run_status.gaps, run_status.lost_frames)
        status.runs = take_page(reversed(status.runs), MAX_RUN_BYTES)[::-1]  # The findings cover the omitted ones too.
        return control.ClusterStatusReply(status)

    def search_runs(self, _: PendingCall, request: control.SearchRuns) -> control.Reply:
        """A search by name or by hit rate compares every run, which takes 3 ms for 10,000."""
        validate_range("limit", request.limit, 0, MAX_SEARCH_LIMIT)
        state, text = self._state, request.text.lower()
        run_ids = state.run_ids.to_array()[::-1].tolist()
        if text:
            run_ids = [run_id for run_id in run_ids if text in state.runs[run_id].info.name.lower()]
        if request.where:
            run_ids = [run_id for run_id in run_ids if has_labels(state, state.runs[run_id], request.where)]
        if request.is_sorted_by_hit_rate:
            self._catalog.apply_changes()
            run_ids.sort(key=self._catalog.hit_rates.__getitem__, reverse=True)
        page = [state.runs[run_id] for run_id in run_ids[request.offset : request.offset + request.limit]]
        return control.RunSearchResult(self._summarize_runs(page), len(run_ids))

    def describe_cluster(self) -> ClusterStatus:
        self._state.locations.assess_any_series()
        return self._describe_cluster(self._select_runs())

    def _describe_cluster(self, runs: list[Run]) -> ClusterStatus:
        state, locations = self._state, self._state.locations
        now = state.clock.monotonic
        defects = self._observer.defects + self._store_status.timer_failures.list_findings()
        defects += state.damaged_records.list_findings() + list_leftover_findings(state) + state.grants.list_findings()
        storage = self._observer.describe_storage(defects)
        repair_bytes = sum(
            len(numbers | locations.under_replicated.get(series, numbers)) * locations.get_mean_size(series)
            for series, numbers in (locations.under_replicated | locations.repairable).items()
        )
        is_repair_delayed = any(other.counts_as_replica and not other.is_up for other in locations.receivers.values())
        repair_rate = 0.0 if is_repair_delayed else self._reconciler.copier.byte_rate.get_rate(now)
        archive_only_count = count_archive_only_frames(state, locations.lost)
        status = ClusterStatus(
            findings=defects + state.gateways.list_findings(state.connection_counts),
            registry_id=state.head.registry_id,
            coordinator=state.head.node_name or "",
            epoch=state.head.position.epoch,
            registry_nodes=self._observer.get_registry_members(),
            relayed_client_count=self._store_status.relayed_client_count,
            silent_standbys=self._store_status.silent_standbys,
            corrupt_registry_nodes=self._store_status.corrupt_members,
            unconfirmed_nodes=self._observer.list_unconfirmed_nodes(),
            etcd_size_bytes=self._store_status.size_bytes,
            receivers=[self._describe_receiver(receiver) for receiver in locations.receivers.values()],
            worker_count=count_workers(state, list_busy_worker_ids(state, None), None),
            run_count=len(state.runs),
            runs=self._summarize_runs(runs),
            free_frame_bytes=storage.free_frame_bytes,
            writable_domain_count=storage.writable_domain_count,
            fill_bytes_per_second=storage.fill_bytes_per_second,
            seconds_until_full=storage.seconds_until_full,
            under_replicated_record_count=count_records(locations.under_replicated)
            + count_records(locations.unreported_single_copies),
            lost_record_count=count_records(locations.lost) - archive_only_count,
            archive_only_frame_count=archive_only_count,
            repair_bytes=repair_bytes,
            repair_shortfall_bytes=self._reconciler.compute_repair_shortfall(),
            repair_eta_seconds=repair_bytes / repair_rate if repair_bytes and repair_rate else None,
            problems=[],
            archive=storage.archive,
            uncounted_record_count=locations.count_unassessed_records(),
            are_copies_counted=not locations.is_assessment_overdue(),
        )
        assess_cluster(status, storage)
        return status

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
            unreadable_frame_count=self._reconciler.drainer.count_unreadable_frames(receiver) if is_draining else 0,
            remaining_record_count=self._reconciler.drainer.count_remaining_records(receiver) if is_draining else 0,
            has_unexamined_disk=receiver.has_unexamined_disk,
        )

    def _select_runs(self) -> list[Run]:
        """Return the newest runs and those that need attention, oldest first."""
        state, catalog = self._state, self._catalog
        catalog.apply_changes()
        state.run_index.apply_changes()
        damaged_ids = {series.collection_id for series in (*state.locations.under_replicated, *state.locations.lost)}
        damaged_run_ids = damaged_ids & state.runs.keys()
        for frame_set in filter(None, map(state.frame_sets.get, damaged_ids | catalog.damaged_frame_set_ids)):
            damaged_run_ids.update(frame_set.run_ids)
        incomplete_run_ids = BitMap64(itertools.chain(*catalog.incomplete_run_ids.values()))
        index, run_ids = state.run_index, set(bitmaps.list_highest(state.run_ids, NEWEST_RUN_COUNT))
        for candidate_ids in (index.active_ids, index.undrained_ids, BitMap64(damaged_run_ids), incomplete_run_ids):
            run_ids.update(bitmaps.list_highest(candidate_ids, MAX_RUN_COUNT - len(run_ids)))
        return [state.runs[run_id] for run_id in sorted(run_ids)]

    def _summarize_runs(self, runs: list[Run]) -> list[RunStatus]:
        statuses = self._reporter.describe_runs(runs, GAP_LIMIT)
        for status in statuses:
            del status.failing_wedges[FAILING_WEDGE_LIMIT:]
        return statuses
