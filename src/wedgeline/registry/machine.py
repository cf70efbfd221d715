"""The registry's state machine. It does no I/O, reads no clock and draws no random number.

In: stored records (at a takeover), calls, connection events, part transfers and ticks, each at the time in `Clock`.
Out: writes and answers in the `BatchQueue`, and part requests in `state.part_cache.requests`.

A handler validates its request before it changes anything, so a refusal leaves no trace. Its changes take effect in
memory at once. That is safe because no answer leaves before the writes that precede it are confirmed, and because
the whole machine is discarded when a transaction is refused.
"""

import itertools
import logging
import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any, NamedTuple, TypeVar

from wedgeline.errors import InvalidRequestError, UnavailableError, WedgelineError
from wedgeline.migration import registry_state
from wedgeline.migration.registry import CONVERSIONS, LAST_CONVERTED_VERSION
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE, encode_message
from wedgeline.protocol.demand import GetWorkerDemand
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
from wedgeline.protocol.messages import Failure, Position, format_call_key
from wedgeline.protocol.records import DESCRIPTOR_ORIGIN, ObjectPointer, Series, decode_bitmap
from wedgeline.registry import schema
from wedgeline.registry.archive.destinations import Destinations
from wedgeline.registry.archive.scheduler import ArchiveScheduler
from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.frame_sets.chunks import ChunkRequests
from wedgeline.registry.frame_sets.liveness import SenderMonitor
from wedgeline.registry.frame_sets.opening import SessionOpener
from wedgeline.registry.frame_sets.reports import ReportHandler
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.mirrors import MirroredRecords
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.replica_policy import group_objects
from wedgeline.registry.model.run import Run, list_result_objects
from wedgeline.registry.packing import Packer
from wedgeline.registry.parking import NotReadyError, PendingCall, Topic, TopicKind
from wedgeline.registry.position_proofs import PositionProofs
from wedgeline.registry.quota import handle_call_when_full
from wedgeline.registry.replicas.absent_disks import AbsentDisks
from wedgeline.registry.replicas.orphans import OrphanCollector
from wedgeline.registry.replicas.receivers import Receivers
from wedgeline.registry.replicas.reconciler import Reconciler
from wedgeline.registry.retention.deletion import Deleter
from wedgeline.registry.retention.discards import DiscardPolicy
from wedgeline.registry.retention.last_copy import LastCopyGuard
from wedgeline.registry.retention.policy import Retention
from wedgeline.registry.runs.claims import ClaimHandler
from wedgeline.registry.runs.descriptors import DescriptorWriter
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.runs.finishing import Finisher
from wedgeline.registry.runs.grant_recovery import GrantRecovery
from wedgeline.registry.runs.grants import GrantIssuer
from wedgeline.registry.runs.group_tally import GroupCounter
from wedgeline.registry.runs.labels import LabelRequests
from wedgeline.registry.runs.lease_updates import LeaseUpdater
from wedgeline.registry.runs.requests import RunRequests
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State, StoreStatus
from wedgeline.registry.status.catalog import RunCatalog
from wedgeline.registry.status.observer import Observer
from wedgeline.registry.status.overview import Overview
from wedgeline.registry.status.queries import RunQueries
from wedgeline.registry.status.run_status import RunReporter
from wedgeline.registry.status.worker_demand import get_worker_demand

logger = logging.getLogger(__name__)

RECONNECT_GRACE = 0.5
OUTAGE_RECONNECT_GRACE = 5.0  # After an outage, clients are still looking for the active coordinator.
MAX_PARKED_CALL_COUNT = 4096  # One client may have this many parked calls.
# Parked calls can notify each other. After this many rounds of that, the rest waits for the next event or tick.
MAX_NOTIFICATION_ROUND_COUNT = 16
MAX_HELD_ANSWER_SIZE = 64 << 20  # One connection may have this many bytes of unconfirmed answers.
# A claim costs CLAIM_BASE_COST, GRANT_COST for each grant, and one for each run that it examines. Parked claims past
# the limit wait for the next `run_timers` or `resume_claims`.
CLAIM_BASE_COST = 16
GRANT_COST = 2
CLAIM_COST_LIMIT = 5000
RESULTS_PER_COST_UNIT = 100
RESTORE_STEP_SIZE = 250  # One step of `iter_restore_steps` handles this many short runs, in at most about 30 ms.
# These requests are frequent, and do not read the copies of unreported frames, so they need not wait for their count.
STREAMING_REQUEST_TYPES = (control.SyncReceiver, control.ReportFrames, control.ClaimWedge, control.UpdateLeases)

_Item = TypeVar("_Item")
Handler = Callable[[PendingCall, Any], control.Reply | Topic]


class GracePeriod(NamedTuple):
    deadline: float
    restart_count: int = 0  # Outages have postponed `deadline` this often.


class HandlerError(Exception):
    """A handler may have made half of a change. The call gets `failure` at once, and the machine is discarded."""

    def __init__(self, call: PendingCall, failure: Failure) -> None:
        super().__init__(f"the handler of {type(call.request).__name__} failed")
        self.call = call
        self.failure = failure


def _iter_steps(
    function: Callable[[_Item], None], items: Iterable[_Item], estimate_cost: Callable[[_Item], int]
) -> Iterator[None]:
    """Call `function` with each of `items`, and yield between two of them once they have cost `RESTORE_STEP_SIZE`."""
    cost = 0
    for item in items:
        if cost >= RESTORE_STEP_SIZE:
            cost = 0
            yield
        function(item)
        cost += estimate_cost(item)


def _estimate_result_cost(run: Run) -> int:
    return 1 + len(run.committed) // RESULTS_PER_COST_UNIT


class StateMachine:
    def __init__(self, state: State, store_status: StoreStatus) -> None:
        self.state = state
        self._quota = store_status.quota
        self.scheduler = scheduler = Scheduler(state)
        self._claims = ClaimHandler(state, scheduler)
        self.sessions = sessions = Sessions(state)
        self._session_opener = SessionOpener(state, sessions)
        self._report_handler = ReportHandler(state, sessions)
        self._sender_monitor = SenderMonitor(state, sessions)
        self._sealer = Sealer(state, sessions)
        chunk_requests = ChunkRequests(state)
        self._packer = Packer(state, chunk_requests.has_reservation)
        self._descriptors = DescriptorWriter(state)
        self.reconciler = Reconciler(state, sessions, self._sealer, OrphanCollector(state, scheduler, self._packer))
        self.excluder = Excluder(state, scheduler)
        run_requests = RunRequests(state, self.excluder)
        label_requests = LabelRequests(state)
        grant_issuer = GrantIssuer(state, sessions, run_requests)
        grant_recovery = GrantRecovery(state, grant_issuer)
        self._receivers = Receivers(
            state, sessions, self._sealer, grant_recovery, self.reconciler, store_status.timer_failures
        )
        self._finisher = Finisher(state, sessions, self._sealer)
        self.mirrors = MirroredRecords()
        self._old_records: list[schema.Record] = []  # These records have types that only earlier formats have.
        # These records were stored in an earlier format, with other fields.
        self._converted_records: list[schema.Record] = []
        self._client_ids: dict[int, str] = {}  # This maps a connection id to its client id.
        # This maps the id of each disconnected client to its grace period.
        self._grace_periods: dict[str, GracePeriod] = {}
        self.position_proofs = PositionProofs(state.head, state.settings.admin_key, state.clock)
        # This is the cost of the parked claims that were answered since the last `run_timers` or `resume_claims`.
        self._claim_cost = 0
        self._served_topics: set[Topic | None] = set()  # These are the topics of the claims that `_claim_cost` covers.
        # The present request is deferrable, and so are the answers to the parked calls that it lets through.
        self._is_deferrable = False
        self._shared_position = Position()
        self._shared_outcomes: dict[control.Request, control.Reply] = {}
        # This maps a connection id to the bytes of its unconfirmed answers.
        self.held_answer_sizes: dict[int, int] = {}
        destinations = Destinations(state)
        discards = DiscardPolicy(state)
        guard = LastCopyGuard(state, self._sealer, discards)
        retention = Retention(state, guard, discards, run_requests, self.excluder, scheduler, self._sealer)
        self._archive = archive = ArchiveScheduler(state, destinations, retention)
        self._observer = Observer(state, store_status, scheduler, sessions, self._sealer, archive)
        reporter = RunReporter(state, self._observer, scheduler, sessions)
        queries = RunQueries(state, sessions, reporter, self._sealer)
        deleter = Deleter(state, sessions, scheduler, guard, discards)
        self.catalog = catalog = RunCatalog(state, reporter, self._observer, queries)
        self.overview = overview = Overview(state, store_status, reporter, self._observer, self.reconciler, catalog)
        self._timer_failures = store_status.timer_failures
        self._timer_tasks: dict[str, Callable[[], None]] = {
            "the expiry of clients": self._expire_clients,
            "the expiry of leases": scheduler.expire_leases,
            "the expiry of archivers": archive.expire_slots,
            "the sealing of silent senders": self._sender_monitor.seal_silent_sessions,
            "the expiry of receivers": self._receivers.expire_receivers,
            "the pacing of receivers": self._receivers.update_sync_interval,
            "the reconciliation of copies": self.reconciler.advance_reconciliation,
            "the recovery of granted frame sets": grant_recovery.scan_grants,
            "the retirement of receivers": self._receivers.retire_drained_receivers,
            "the abandonment of absent disks": AbsentDisks(state, sessions).abandon_unneeded_disks,
            "the finishing of runs": self._finisher.apply_waiting_finishes,
            "the expiry of reserved chunks": chunk_requests.expire_reservations,
            "the counting of groups": GroupCounter(state).advance_tallies,
            "packing": self._packer.start_jobs,
            "the storing of run descriptors": self._descriptors.start_writes,
            "the search for lost results": state.lost_results.advance_searches,
            "the indexing of runs": state.run_index.apply_changes,
            "the planning of the archive": archive.update_plans,
            "the sampling of status": self._observer.sample_state,
            "the listing of runs": catalog.advance_catalog,
        }
        self._handlers: dict[type, Handler] = {
            control.GetRegistryIdentity: lambda _call, _request: control.RegistryIdentity(
                state.head.registry_id, state.head.generation, state.head.earlier_registry_ids
            ),
            control.GetMembership: lambda _call, _request: control.MembershipReply(state.membership),
            control.ReserveRun: run_requests.reserve_run,
            control.RenewReservations: self.reconciler.orphans.renew_reservations,
            control.PlanExclusions: run_requests.describe_exclusions,
            control.CreateRun: retention.create_run,
            control.RenewGrants: grant_issuer.renew_grants,
            control.BindGrant: grant_issuer.bind_grant,
            control.ReserveFinish: grant_issuer.reserve_finish,
            control.RecordGatewayBacklog: grant_issuer.record_backlog,
            control.AwaitEarlierRuns: grant_recovery.await_earlier_runs,
            control.GetRun: run_requests.get_run,
            control.ListRuns: run_requests.list_runs,
            control.ExcludeFrames: self.excluder.exclude_frames,
            control.SetPaused: run_requests.set_paused,
            control.RecordSeriesFacts: run_requests.record_series_facts,
            control.SetPriority: run_requests.set_priority,
            control.GetLabels: label_requests.get_labels,
            control.SetLabels: label_requests.set_labels,
            control.ListChunks: chunk_requests.list_chunks,
            control.ReserveChunks: chunk_requests.reserve_chunks,
            control.CommitChunks: chunk_requests.commit_chunks,
            control.OpenExport: archive.open_export,
            control.ReportFiles: destinations.report_files,
            control.ReportScrub: destinations.report_scrub,
            control.RecordResultExport: destinations.record_result_export,
            control.GetExports: destinations.get_exports,
            control.GetLostRecords: destinations.get_lost_records,
            control.OpenArchive: archive.open_archive,
            control.ForgetArchive: archive.forget_archive,
            control.ClaimArchiveJob: archive.claim_job,
            control.RenewArchiveJob: archive.renew_job,
            control.FailArchiveJob: archive.fail_job,
            control.CommitArchiveJob: archive.commit_job,
            control.PlanDeletion: deleter.plan_deletion,
            control.WithdrawResultExport: deleter.withdraw_result_export,
            control.DeleteRun: deleter.delete_run,
            control.AwaitArchiveJobs: archive.await_jobs,
            control.FinishRun: self._finisher.finish_run,
            control.OpenSession: self._session_opener.open_session,
            control.ReportFrames: self._report_handler.report_frames,
            control.CloseSender: self._session_opener.close_sender,
            control.ClaimWedge: self._claims.claim_wedge,
            control.CancelClaim: self._cancel_claim,
            control.RenewLease: scheduler.renew_lease,
            control.ReleaseLease: scheduler.release_lease,
            control.PermitResult: scheduler.permit_result,
            control.CommitResult: scheduler.commit_result,
            control.UpdateLeases: LeaseUpdater(state, scheduler, self._derive_states).update_leases,
            control.GetFrameTable: queries.get_frame_table,
            control.GetRunStatus: queries.get_run_status,
            control.GetListPage: queries.get_list_page,
            control.GetGaps: queries.get_gaps,
            control.ListFaults: queries.list_faults,
            control.GetResult: queries.get_result,
            control.ListResults: queries.list_results,
            control.GetArchivedObjects: queries.get_archived_objects,
            control.GetWedgeHistory: queries.get_wedge_history,
            control.GetWedgeMap: queries.get_wedge_map,
            control.GetRequiredRecords: queries.get_required_records,
            control.SearchRuns: overview.search_runs,
            control.ListRunRows: catalog.list_run_rows,
            control.ListRunStatuses: catalog.list_run_statuses,
            control.GetClusterStatus: overview.get_cluster_status,
            GetWorkerDemand: partial(get_worker_demand, state, self._observer),
            control.DrainReceiver: self._receivers.drain_receiver,
            control.AcceptDisks: self._receivers.accept_disks,
            control.SyncReceiver: self._receivers.sync_receiver,
        }

    # Loading

    def restore_page(
        self, record_type: type[schema.Record], values: dict[bytes, bytes], is_retry: bool, is_last_page: bool = True
    ) -> None:
        """Pages arrive in `registry_state.LOAD_ORDER`, and in key order within a type. `iter_restore_steps` follows.

        With `is_retry`, each record is completed by itself. That is slower, but shows which one an exception is due to.
        """
        damaged_records = self.state.damaged_records
        for key, value in self.mirrors.repair_page(record_type, values, is_last_page).items():
            if damaged_records.errors and damaged_records.is_skipped(key, record_type):
                continue
            try:
                record = schema.decode_stored(value, record_type)
                registry_state.reset_directory_identity(record, value[0])
                self._restore_record(record)
                if value[0] <= LAST_CONVERTED_VERSION and record.KIND in CONVERSIONS:
                    self._converted_records.append(record)
                if is_retry:
                    self._packer.finish_page()
            except Exception as error:
                damaged_records.add_error(key, record_type, error)
        self._packer.finish_page()

    def _restore_record(self, record: schema.Record) -> None:
        state = self.state
        match record:
            case schema.WedgeRecord():
                self.scheduler.restore_wedge(record.expand_errors())
            case schema.RunSummaryRecord():
                self._packer.restore_run(record)
            case schema.FrameSummaryRecord():
                self._packer.restore_frame_set(record, registry_state.decode_summary_frames(record))
            case schema.EpochRecord() | schema.SkipRecord():
                state.history.restore_record(record)
            case schema.MembershipRecord():
                self._receivers.restore_membership(record)
                state.deleted_id_bound = record.deleted_id_bound
            case schema.OrphanRecord():
                self.reconciler.orphans.restore_record(record)
            case schema.ReleasedObjectsRecord():
                state.locations.release_objects(Series(record.run_id, record.origin), decode_bitmap(record.numbers))
            case schema.TombstoneRecord():
                state.tombstones.add(record.collection_id)
            case schema.FrameSetRecord():
                state.add_frame_set(record)
            case _ if isinstance(record, schema.COPY_RECORD_TYPES):
                state.copies.restore_record(record)
            case _ if isinstance(record, registry_state.OLD_RECORD_TYPES):
                self._old_records.append(record)
            case schema.LostPartRecord():
                self._packer.forget_part(record)
            case schema.ChunkPageRecord():
                state.frame_sets[record.frame_set_id].chunks.restore_page(record)
                state.locations.require_metadata((entry.pointer for entry in record.entries), state.batches.position)
            case schema.GroupTallyRecord():
                state.runs[record.run_id].group_tally = record
            case schema.FrameLogRecord():
                state.restore_frames(record)
            case schema.SessionRecord():
                self.sessions.add_session(record)
            case schema.GrantRecord():
                state.grants.restore_record(record)
            case schema.GatewayRecord():
                state.gateways.restore_record(record)
            case schema.RunRecord():
                state.damaged_records.add_run(record)
                state.add_run(record)
            case schema.OptionalGapsRecord():
                state.runs[record.run_id].optional_gaps.restore_record(record)
            case schema.ExclusionRecord():
                state.runs[record.run_id].exclusions.restore_record(record)

    def iter_restore_steps(self) -> Iterator[None]:
        """Derive the state from the loaded records. No batch may leave before the end, which `finish_restore` follows.

        The caller sends heartbeats between the steps. A standby would otherwise depose each coordinator that loads
        thousands of runs, and then be deposed itself.
        """
        state, damaged_records = self.state, self.state.damaged_records
        damaged_records.validate_load(state.frame_sets)
        registry_state.migrate_records(state, self.scheduler, self._converted_records, self._old_records)
        yield from _iter_steps(state.restore_releases, list(state.frame_sets.values()), FrameSet.estimate_cost)
        yield from _iter_steps(self._finish_run_restore, list(state.runs.values()), _estimate_result_cost)
        self._receivers.finish_load()
        if self.mirrors.needs_rewrite:
            self._rewrite_mirrored_records()
        yield from _iter_steps(self._restore_wedge_states, list(state.frame_sets.values()), FrameSet.estimate_cost)
        damaged_records.validate_load(state.frame_sets)
        state.history.finish_load()
        self.sessions.finish_load()
        changed_frame_sets = list(filter(None, map(state.frame_sets.get, sorted(state.changed_frame_set_ids))))
        yield from _iter_steps(
            lambda each: self._derive_frame_set_state(each.frame_set_id), changed_frame_sets, FrameSet.estimate_cost
        )
        self._derive_states()
        state.changes.restart_subscriptions()
        for start in range(0, len(state.frame_sets), RESTORE_STEP_SIZE):
            if start:
                yield
            state.run_index.apply_changes(RESTORE_STEP_SIZE)
            self.catalog.apply_changes(RESTORE_STEP_SIZE)

    def _rewrite_mirrored_records(self) -> None:
        state = self.state
        for key, value in self.mirrors.intact_values.items():
            fields = {"key": key.decode(errors="replace")}
            logger.warning("a damaged record is restored from its other copy", extra=fields)
            if value is None:
                state.batches.delete_key(key)
        state.put_membership_record()
        for archive in state.copies.archives.values():
            state.batches.put_record(archive)
            state.batches.end_group()

    def _restore_wedge_states(self, frame_set: FrameSet) -> None:
        state = self.state
        excluded_counts = [len(run.excluded) for run in state.list_runs(frame_set)]
        with state.damaged_records.record_errors(frame_set.record):
            state.attach_stages(frame_set)
            state.update_all_wedges(frame_set)
        is_settled = excluded_counts == [len(run.excluded) for run in state.list_runs(frame_set)]
        if frame_set.record.frame_count is not None and (is_settled or len(frame_set.run_ids) == 1):
            state.changed_frame_set_ids.discard(frame_set.frame_set_id)  # No finish or other run can change it.

    def finish_restore(self) -> None:
        state = self.state
        state.locations.load_position = state.batches.position
        # Each holder has lost its connection, which only the previous coordinator could have seen.
        holder_ids = (lease.terms.client_id for lease in self.scheduler.leases.values())
        self._grace_periods = dict.fromkeys(holder_ids, GracePeriod(state.clock.service))
        self.restart_timers()

    def _finish_run_restore(self, run: Run) -> None:
        state = self.state
        with state.damaged_records.record_errors(run.record):
            if state.runs_by_name[run.info.name] is not run:  # A later run took the name while this record was damaged.
                run.info = run.record.info = state.find_unused_name(run.info)
                state.runs_by_name[run.info.name] = run
                state.batches.put_record(run.record)
                state.batches.end_group()
            run.committed.sort(key=lambda wedge: wedge.result.cursor if wedge.result else 0)
            pointers = list_result_objects(run.committed)
            for group in group_objects(itertools.filterfalse(state.locations.is_object_released, pointers)):
                state.locations.require_records(*group, state.batches.position)
            run.advance_watermark()

    def has_position(self, position: Position, proof: bytes) -> bool:
        """Return whether a client that shows `position` and `proof` has seen only this registry's history."""
        is_of_other_history = self.position_proofs.is_of_other_history(position, proof)
        return self.state.history.has_position(position) and not is_of_other_history

    # Events

    def open_connection(self, connection_id: int, client_id: str) -> None:
        self._client_ids[connection_id] = client_id
        self.state.connection_counts[client_id] += 1
        self._grace_periods.pop(client_id, None)

    def close_connection(self, connection_id: int, is_closed_by_peer: bool) -> None:
        state = self.state
        client_id = self._client_ids.pop(connection_id)
        for call in list(state.parked.by_client.get(client_id, ())):
            if call.connection_id == connection_id:
                state.parked.remove_call(call)
        if is_closed_by_peer:
            self._receivers.close_connection(connection_id)
        state.connection_counts[client_id] -= 1
        if not state.connection_counts[client_id]:
            del state.connection_counts[client_id]
            self._grace_periods[client_id] = GracePeriod(state.clock.service + RECONNECT_GRACE)

    def receive_request(self, connection_id: int, call_id: int, request: control.Request) -> None:
        state, client_id = self.state, self._client_ids[connection_id]
        deadline = state.clock.monotonic + getattr(request, "wait_seconds", math.inf)
        if client_id in state.parked.by_client and isinstance(request, (control.ClaimWedge, control.CancelClaim)):
            self._withdraw_claim(client_id, request.request_key)
        self._is_deferrable = getattr(request, "is_deferrable", False)
        position, now = state.batches.position, state.clock.monotonic
        self._run_handler(PendingCall(connection_id, call_id, client_id, request, deadline, position, now))
        if state.parked.notified_topics:
            self._run_notified_calls()
        self._is_deferrable = False

    def refuse_call(self, connection_id: int, call_id: int, error: WedgelineError) -> None:
        self._send_answer(connection_id, call_id, Failure.create(error))

    def finish_part_read(self, pointer: ObjectPointer, outcome: bytes | WedgelineError) -> None:
        if isinstance(outcome, WedgelineError):
            self.state.part_cache.record_failure(pointer, str(outcome))
        else:
            self.state.part_cache.store_payload(pointer, outcome)
        self.state.parked.notify_kinds(TopicKind.PACKED_PART, TopicKind.CLAIM)
        self._run_notified_calls()

    def finish_part_write(self, pointer: ObjectPointer, is_stored: bool) -> None:
        writer = self._descriptors if pointer.series.origin == DESCRIPTOR_ORIGIN else self._packer
        writer.finish_write(pointer, is_stored)

    def restart_timers(self) -> None:
        """Give every lease, session and receiver a full term, because the registry could not be reached."""
        deadline = self.state.clock.service + OUTAGE_RECONNECT_GRACE + self.scheduler.reconnect_seconds
        for client_id, period in self._grace_periods.items():
            if period.restart_count < MAX_RESTART_COUNT:
                self._grace_periods[client_id] = GracePeriod(deadline, period.restart_count + 1)
        self.scheduler.restart_timers()
        self._archive.restart_timers()
        self._sender_monitor.restart_timers()
        self._receivers.restart_timers()
        self._observer.start_recovery()

    def run_timers(self) -> None:
        state, self._claim_cost = self.state, 0
        self._served_topics.clear()
        for name, task in self._timer_tasks.items():
            self._timer_failures.run_task(name, task, state.clock.monotonic)
            self._derive_states()
        if not self._quota.is_full:
            state.parked.notify_kinds(TopicKind.STORE_SPACE)
        # Backoffs end, partition holders reconnect, senders fall silent and rows are recovered without a notification.
        state.parked.notify_kinds(
            TopicKind.CLAIM, TopicKind.SESSION, TopicKind.REPORT, TopicKind.PACKED_PART, TopicKind.ARCHIVE
        )
        self._run_notified_calls()
        for call in state.parked.list_expired_calls(state.clock.monotonic):
            self._run_parked_call(call)

    def resume_claims(self) -> None:
        """Continue with the parked claims that `CLAIM_COST_LIMIT` has held back, if there are any."""
        if self._claim_cost >= CLAIM_COST_LIMIT:
            self._claim_cost = 0
            self._served_topics.clear()
            self.state.parked.notify_kinds(TopicKind.CLAIM)
            self._run_notified_calls()

    def _expire_clients(self) -> None:
        for client_id, period in list(self._grace_periods.items()):
            if period.deadline <= self.state.clock.heard_time:
                del self._grace_periods[client_id]
                self.scheduler.revoke_client_leases(client_id)
                self._sender_monitor.record_disconnect(client_id)

    # Calls

    def _cancel_claim(self, call: PendingCall, request: control.CancelClaim) -> control.Reply:
        for other in list(self.state.parked.by_client.get(call.client_id, ())):
            if isinstance(other.request, control.OpenSession) and other.request.request_key == request.request_key:
                self.state.parked.remove_call(other)
                error = UnavailableError("the request for a sender session was cancelled; open the sender again")
                self.refuse_call(other.connection_id, other.call_id, error)
            elif format_call_key(other.call_id) == request.request_key:  # Its client awaits no answer.
                self.state.parked.remove_call(other)
        self._session_opener.delete_unused_session(call.client_id, request.request_key)
        return self.scheduler.cancel_claim(call, request)

    def _withdraw_claim(self, client_id: str, request_key: str) -> None:
        for call in list(self.state.parked.by_client.get(client_id, ())):
            if isinstance(call.request, control.ClaimWedge) and call.request.request_key == request_key:
                self.state.parked.remove_call(call)
                self._send_answer(call.connection_id, call.call_id, self._claims.describe_no_work(call.request))

    def _run_notified_calls(self) -> None:
        parked = self.state.parked
        self._derive_states()
        for _ in range(MAX_NOTIFICATION_ROUND_COUNT):
            if not parked.notified_topics:
                return
            topics, parked.notified_topics = sorted(parked.notified_topics), set()
            for topic in topics:
                if topic.kind in (TopicKind.CLAIM, TopicKind.ARCHIVE):
                    self._run_claims(topic)
                else:
                    for call in list(parked.by_topic.get(topic, ())):
                        self._run_parked_call(call)

    def _derive_states(self) -> None:
        """Follows each handler, so that no call finds a run drained although a change has just made a wedge full."""
        state = self.state
        state.skip_empty_wedges()
        while state.changed_frame_set_ids:
            self._derive_frame_set_state(min(state.changed_frame_set_ids))

    def _derive_frame_set_state(self, frame_set_id: int) -> None:
        def derive_state(frame_set: FrameSet) -> None:
            self._finisher.apply_stored_finish(frame_set)
            state.update_all_wedges(frame_set)

        state = self.state
        if frame_set := state.frame_sets.get(frame_set_id):
            task = partial(derive_state, frame_set)
            self._timer_failures.run_task("the release of wedges", task, state.clock.monotonic)
        state.changed_frame_set_ids.discard(frame_set_id)

    def _run_claims(self, topic: Topic) -> None:
        while calls := self.state.parked.by_topic.get(topic):
            call = next(iter(calls))
            self._run_parked_call(call)
            if call.topic == topic:
                return  # The claims behind it would find no wedge either, or exceed CLAIM_COST_LIMIT.

    def _run_parked_call(self, call: PendingCall) -> None:
        """Leave a claim parked past `CLAIM_COST_LIMIT`, so that a burst of them delays no heartbeat.

        The first claim of each topic is exempt, so that no processor or fingerprint starves another.
        """
        if not isinstance(call.request, control.ClaimWedge):
            self._run_handler(call)
        elif self._claim_cost < CLAIM_COST_LIMIT or call.topic not in self._served_topics:
            topic, lease_count, run_count = call.topic, len(self.scheduler.leases), self._claims.examined_run_count
            self._run_handler(call)
            if call.topic is None:
                self._served_topics.add(topic)
                self._claim_cost += CLAIM_BASE_COST + self._claims.examined_run_count - run_count
                self._claim_cost += GRANT_COST * (len(self.scheduler.leases) - lease_count)

    def _run_handler(self, call: PendingCall) -> None:
        parked = self.state.parked
        try:
            if self.held_answer_sizes.get(call.connection_id, 0) > MAX_HELD_ANSWER_SIZE:
                raise UnavailableError(f"this connection has over {MAX_HELD_ANSWER_SIZE} bytes of pending answers")
            outcome = self._compute_outcome(call)
        except NotReadyError as error:
            outcome = error.topic
        except WedgelineError as error:
            outcome = Failure.create(error)
        except Exception as error:
            message = f"internal error in the registry: {error!r:.200}; see the coordinator's log"
            outcome = Failure.create(UnavailableError(message))
            if not isinstance(call.request, control.QueryRequest):
                raise HandlerError(call, outcome) from error
            logger.exception("a query failed", extra={"request": type(call.request).__name__})
        self._derive_states()
        if isinstance(outcome, Topic):
            if call.topic or len(parked.by_client.get(call.client_id, ())) < MAX_PARKED_CALL_COUNT:
                parked.park_call(call, outcome)
                return
            outcome = Failure.create(InvalidRequestError(f"this client has {MAX_PARKED_CALL_COUNT} waiting calls"))
        parked.remove_call(call)
        self._send_answer(call.connection_id, call.call_id, outcome)

    def _compute_outcome(self, call: PendingCall) -> control.Reply | Topic:
        """Equal status requests in one batch share a reply.

        That is linearizable: a change that the reply misses is in the same batch, so nobody has been told of it yet.
        """
        request, handler = call.request, self._handlers[type(call.request)]
        if self.state.locations.may_have_lost_copies and not isinstance(request, STREAMING_REQUEST_TYPES):
            task = self.reconciler.count_unreported_losses
            self._timer_failures.run_task("the counting of unreported frames", task, self.state.clock.monotonic)
        if self._quota.is_full:
            if isinstance(request, control.OpenSession | control.ReportFrames):
                self._report_handler.record_frame_extent(request)
            return handle_call_when_full(handler, call, self.state.clock.monotonic)
        is_run_status = type(request) is control.GetRunStatus and not request.wait_seconds
        is_status = is_run_status or type(request) is control.GetClusterStatus
        if not is_status or call.position != self.state.batches.position:
            return handler(call, request)
        if self._shared_position != self.state.batches.position:
            self._shared_position = self.state.batches.position
            self._shared_outcomes = {}
        if request not in self._shared_outcomes:
            if isinstance(outcome := handler(call, request), Topic):
                return outcome
            self._shared_outcomes[request] = outcome
        return self._shared_outcomes[request]

    def _send_answer(self, connection_id: int, call_id: int, reply: control.Reply) -> None:
        state = self.state
        position = state.batches.position
        answer = control.Answer(
            call_id,
            reply,
            state.head.registry_id,
            position,
            state.membership.version,
            self.position_proofs.issue_proof(position),
            max(len(state.connection_counts), self.scheduler.claim_count),
            state.head.generation,
            state.locations.encode_down_receivers(),
            state.clock.busy_delay,
            state.clock.worker_busy_delay,
        )
        data = encode_message(answer)
        if len(data) - PREFIX_SIZE > MAX_CONTROL_MESSAGE_SIZE:
            error = InvalidRequestError(
                f"the reply has {len(data)} bytes, over the limit of {MAX_CONTROL_MESSAGE_SIZE}"
            )
            self.refuse_call(connection_id, call_id, error)
            return
        self.held_answer_sizes[connection_id] = self.held_answer_sizes.get(connection_id, 0) + len(data)
        state.batches.add_answer(connection_id, data, self._is_deferrable)
        state.batches.end_group()
