"""The registry's state machine. It does no I/O, reads no clock and draws no random number.

In: stored records (at a takeover), calls, connection events, part transfers and ticks, each at the time in `Clock`.
Out: writes and answers in the `BatchQueue`, and part requests in `state.part_cache.requests`.

A handler validates its request before it changes anything, so a refusal leaves no trace. Its changes take effect in
memory at once. That is safe because no answer leaves before the writes that precede it are confirmed, and because
the whole machine is discarded when a transaction is refused.
"""

import hashlib
import math
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

from wedgeline.errors import InvalidRequestError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE, encode_message
from wedgeline.protocol.limits import MAX_CONTROL_MESSAGE_SIZE
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.records import ID_COUNTER_BITS, ObjectPointer, decode_bitmap
from wedgeline.registry import schema
from wedgeline.registry.exports.archiving import ArchiveScheduler
from wedgeline.registry.exports.deletion import Deleter
from wedgeline.registry.exports.recording import ExportRecorder
from wedgeline.registry.frame_sets.finishing import Finisher
from wedgeline.registry.frame_sets.report_barrier import confirm_cluster_gaps
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.observer import Observer
from wedgeline.registry.overview import Overview
from wedgeline.registry.packed_parts import PartMissError
from wedgeline.registry.packing import Packer
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.quota import handle_call_when_full
from wedgeline.registry.replicas.inventory import Receiver
from wedgeline.registry.replicas.orphans import OrphanCollector
from wedgeline.registry.replicas.receivers import Receivers
from wedgeline.registry.replicas.reconciler import Reconciler
from wedgeline.registry.run_status import RunReporter
from wedgeline.registry.runs.catalog import Catalog
from wedgeline.registry.runs.exclusion import Excluder
from wedgeline.registry.runs.queries import RunQueries
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State, StoreStatus

RECONNECT_GRACE = 0.5
OUTAGE_RECONNECT_GRACE = 5.0  # After an outage, clients are still looking for the active coordinator.
MAX_PARKED_CALL_COUNT = 4096  # For one client.
MAX_HELD_ANSWER_SIZE = 64 << 20  # Bytes of unconfirmed answers for one connection.

Handler = Callable[[PendingCall, Any], control.Reply | Topic]


class StateMachine:
    def __init__(self, state: State, store_status: StoreStatus) -> None:
        self.state = state
        self._quota = store_status.quota
        self.scheduler = scheduler = Scheduler(state)
        self.sessions = sessions = Sessions(state)
        self._sealer = Sealer(state, sessions)
        self._packer = Packer(state)
        self.reconciler = Reconciler(state, sessions, self._sealer, OrphanCollector(state, scheduler, self._packer))
        self._receivers = Receivers(state, sessions, self._sealer, self.reconciler)
        self._finisher = Finisher(state, sessions)
        self.excluder = Excluder(state, scheduler)
        self._epochs: dict[int, schema.EpochRecord] = {}
        self._client_ids: dict[int, str] = {}  # By connection id.
        self._grace_deadlines: dict[str, float] = {}  # Of disconnected clients.
        self._proof_cache = (Position(), b"")
        self._shared_position = Position()
        self._shared_outcomes: dict[control.Request, control.Reply] = {}
        self.held_answer_sizes: Counter[int] = Counter()  # By connection id.
        self._observer = Observer(state, store_status, scheduler, sessions, self._sealer)
        catalog = Catalog(state)
        recorder = ExportRecorder(state)
        self._archive = archive = ArchiveScheduler(state, recorder, catalog, self.excluder)
        reporter = RunReporter(state, self._observer, archive)
        queries = RunQueries(state, reporter)
        deleter = Deleter(state, sessions, scheduler)
        self.overview = overview = Overview(
            state, store_status, reporter, sessions, self._observer, self.reconciler, archive
        )
        self._handlers: dict[type, Handler] = {
            control.GetMembership: lambda _call, _request: control.MembershipReply(state.membership),
            control.ReserveRun: catalog.reserve_run,
            control.CreateRun: archive.create_run,
            control.GetRun: catalog.get_run,
            control.ListRuns: catalog.list_runs,
            control.ExcludeFrames: self.excluder.exclude_frames,
            control.SetPaused: catalog.set_paused,
            control.SetPriority: catalog.set_priority,
            control.RecordExport: recorder.record_export,
            control.RecordResultExport: recorder.record_result_export,
            control.GetExports: recorder.get_exports,
            control.GetLostRecords: recorder.get_lost_records,
            control.OpenArchive: archive.open_archive,
            control.ForgetArchive: archive.forget_archive,
            control.ClaimArchiveJob: archive.claim_job,
            control.RenewArchiveJob: archive.renew_job,
            control.FailArchiveJob: archive.fail_job,
            control.CommitArchiveJob: archive.commit_job,
            control.PlanDeletion: deleter.plan_deletion,
            control.DeleteRun: deleter.delete_run,
            control.FinishRun: self._finisher.finish_run,
            control.OpenSession: sessions.open_session,
            control.ReportFrames: sessions.report_frames,
            control.ClaimWedge: scheduler.claim_wedge,
            control.CancelClaim: scheduler.cancel_claim,
            control.RenewLease: scheduler.renew_lease,
            control.ReleaseLease: scheduler.release_lease,
            control.CommitResult: scheduler.commit_result,
            control.GetFrameTable: queries.get_frame_table,
            control.GetRunStatus: queries.get_run_status,
            control.GetGaps: queries.get_gaps,
            control.GetResult: queries.get_result,
            control.ListResults: queries.list_results,
            control.GetWedgeHistory: queries.get_wedge_history,
            control.GetWedgeMap: queries.get_wedge_map,
            control.GetRequiredRecords: queries.get_required_records,
            control.SearchRuns: overview.search_runs,
            control.GetClusterStatus: partial(confirm_cluster_gaps, state, overview.get_cluster_status),
            control.DrainReceiver: self._receivers.drain_receiver,
            control.SyncReceiver: self._receivers.sync_receiver,
        }

    # Loading

    def restore_record(self, record: schema.Record) -> None:
        """Records arrive in `schema.LOAD_ORDER`, and in key order within a type. `finish_restore` follows them."""
        state = self.state
        match record:
            case schema.WedgeRecord():
                self.scheduler.restore_wedge(record)
            case schema.EpochRecord():
                self._epochs[record.epoch] = record
            case schema.MembershipRecord():
                self._receivers.restore_membership(record)
            case schema.OrphanRecord():
                self.reconciler.orphans.restore_record(record)
            case schema.TombstoneRecord():
                state.tombstones.add(record.collection_id)
            case schema.FrameSetRecord():
                self._finisher.restore_frame_set(state.add_frame_set(record))
            case _ if isinstance(record, schema.COPY_RECORD_TYPES):
                state.copies.restore_record(record)
            case schema.FrameSummaryRecord():
                self._packer.restore_frame_set(record)
            case schema.LostPartRecord():
                self._packer.forget_part(record)
            case schema.FrameLogRecord():
                state.restore_frames(record)
            case schema.SessionRecord():
                self.sessions.add_session(record)
            case schema.RunRecord():
                state.add_run(record)
            case schema.ExclusionRecord():
                state.runs[record.run_id].add_exclusion(decode_bitmap(record.frames), record.reason)
            case schema.RunSummaryRecord():
                self._packer.restore_run(record)

    def finish_restore(self) -> None:
        state = self.state
        for frame_set_id in state.frame_sets:
            if released_frames := state.copies.get_frame_copies(frame_set_id).released.numbers:
                state.locations.discard_frames(frame_set_id, released_frames)
        for run in state.runs.values():
            run.committed.sort(key=lambda wedge: wedge.result.cursor if wedge.result else 0)
            pointers = [wedge.result.pointer for wedge in run.committed if wedge.result]
            sizes = {pointer.object_id: pointer.size for pointer in pointers}
            state.locations.require_new_objects(run.run_id, sizes, state.batches.position)
            run.advance_watermark()
            self.scheduler.clear_pin_without_result(run)
        if not state.membership.version:
            state.locations.receivers.update({info.name: Receiver(info) for info in state.settings.receivers})
            state.save_membership()
        self.sessions.finish_restore()
        for token, lease in list(self.scheduler.leases.items()):
            if token >> ID_COUNTER_BITS < state.head.recovery_epoch:  # Its revocation may be among the lost writes.
                self.scheduler.revoke_client_leases(lease.terms.client_id)
        self.restart_timers()

    def has_position(self, position: Position) -> bool:
        """Whether `position` is in this registry's history, or in an epoch that a recovery has written off."""
        head = self.state.head
        if position.epoch < max(head.recovery_epoch, 1):
            return True
        if position.epoch == head.position.epoch:
            return head.first_batch <= position.batch < self.state.batches.position.batch
        epoch = self._epochs.get(position.epoch)
        return epoch is not None and epoch.first_batch <= position.batch <= epoch.last_batch

    def compute_position_proof(self, position: Position) -> bytes:
        """Return a message authentication code that shows that a coordinator has issued `position`."""
        message = f"position {self.state.head.registry_id} {position.epoch} {position.batch}".encode()
        return hashlib.blake2s(message, digest_size=16, key=self.state.settings.admin_key).digest()

    # Events

    def open_connection(self, connection_id: int, client_id: str) -> None:
        self._client_ids[connection_id] = client_id
        self.state.connection_counts[client_id] += 1
        self._grace_deadlines.pop(client_id, None)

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
            self._grace_deadlines[client_id] = state.clock.service + RECONNECT_GRACE

    def receive_request(self, connection_id: int, call_id: int, request: control.Request) -> None:
        deadline = self.state.clock.monotonic + getattr(request, "wait_seconds", math.inf)
        client_id = self._client_ids[connection_id]
        call = PendingCall(connection_id, call_id, client_id, request, deadline, self.state.batches.position)
        if isinstance(request, control.ClaimWedge | control.CancelClaim):
            self._withdraw_claim(call.client_id, request.request_key)
        self._run_handler(call)
        self._run_notified_calls()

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
        self._packer.finish_write(pointer, is_stored)

    def restart_timers(self) -> None:
        """Give every lease, session and receiver a full term, because the registry could not be reached."""
        deadline = self.state.clock.service + OUTAGE_RECONNECT_GRACE + self.scheduler.reconnect_seconds
        self._grace_deadlines = dict.fromkeys(self._grace_deadlines, deadline)
        self.scheduler.restart_timers()
        self._archive.restart_timers()
        self.sessions.restart_timers()
        self._receivers.restart_timers()
        self._observer.start_recovery()

    def run_timers(self) -> None:
        state = self.state
        for client_id, deadline in list(self._grace_deadlines.items()):
            if deadline <= state.clock.service:
                del self._grace_deadlines[client_id]
                self.scheduler.revoke_client_leases(client_id)
                self.sessions.record_disconnect(client_id)
        self.scheduler.expire_leases()
        self._archive.expire_archivers()
        self.sessions.seal_silent_sessions()
        self._receivers.expire_receivers()
        self.reconciler.advance_reconciliation()
        self._receivers.retire_drained_receivers()
        self._finisher.apply_pending_finishes()
        self._packer.start_jobs()
        state.lost_results.advance_searches()
        self._observer.sample_state()
        if not self._quota.is_full:
            state.parked.notify_kinds(TopicKind.STORE_SPACE)
        # Backoffs end, partition holders reconnect, senders fall silent and rows are recovered without a notification.
        state.parked.notify_kinds(
            TopicKind.CLAIM, TopicKind.SESSION, TopicKind.REPORT, TopicKind.PACKED_PART, TopicKind.ARCHIVE
        )
        self._run_notified_calls()
        for call in state.parked.list_expired_calls(state.clock.monotonic):
            self._run_handler(call)

    # Calls

    def _withdraw_claim(self, client_id: str, request_key: str) -> None:
        for call in list(self.state.parked.by_client.get(client_id, ())):
            if isinstance(call.request, control.ClaimWedge) and call.request.request_key == request_key:
                self.state.parked.remove_call(call)
                self._send_answer(call.connection_id, call.call_id, self.scheduler.describe_no_work(call.request))

    def _run_notified_calls(self) -> None:
        parked = self.state.parked
        while parked.notified_topics:
            topics, parked.notified_topics = sorted(parked.notified_topics), set()
            for topic in topics:
                if topic.kind in (TopicKind.CLAIM, TopicKind.ARCHIVE):
                    self._run_claims(topic)
                else:
                    for call in list(parked.by_topic.get(topic, ())):
                        self._run_handler(call)

    def _run_claims(self, topic: Topic) -> None:
        while calls := self.state.parked.by_topic.get(topic):
            call = next(iter(calls))
            self._run_handler(call)
            if call.topic == topic:
                return  # The claims behind it would find no wedge either.

    def _run_handler(self, call: PendingCall) -> None:
        parked = self.state.parked
        try:
            if self.held_answer_sizes[call.connection_id] > MAX_HELD_ANSWER_SIZE:
                raise UnavailableError(f"this connection has over {MAX_HELD_ANSWER_SIZE} bytes of pending answers")
            outcome = self._compute_outcome(call)
        except PartMissError:
            outcome = Topic(TopicKind.PACKED_PART)
        except WedgelineError as error:
            outcome = Failure.create(error)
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
        if self._quota.is_full:
            return handle_call_when_full(handler, call, self.state.clock.monotonic)
        is_run_status = isinstance(request, control.GetRunStatus) and not request.wait_seconds
        is_status = is_run_status or isinstance(request, control.GetClusterStatus)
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
        if self._proof_cache[0] is not position:
            self._proof_cache = (position, self.compute_position_proof(position))
        answer = control.Answer(
            call_id,
            reply,
            state.head.registry_id,
            position,
            state.membership.version,
            self._proof_cache[1],
            len(state.connection_counts),
        )
        data = encode_message(answer)
        if len(data) - PREFIX_SIZE > MAX_CONTROL_MESSAGE_SIZE:
            error = InvalidRequestError(
                f"the reply has {len(data)} bytes, over the limit of {MAX_CONTROL_MESSAGE_SIZE}"
            )
            self.refuse_call(connection_id, call_id, error)
            return
        self.held_answer_sizes[connection_id] += len(data)
        state.batches.add_answer(connection_id, data)
        state.batches.end_group()
