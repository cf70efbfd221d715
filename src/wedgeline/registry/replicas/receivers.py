"""Receivers: membership, liveness, and their inventory streams."""

from collections.abc import Callable
from typing import TypeVar

import msgspec
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError, UnavailableError, WedgelineError
from wedgeline.protocol import control, limits
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID
from wedgeline.protocol.messages import Position
from wedgeline.protocol.pacing import MIN_SYNC_INTERVAL
from wedgeline.protocol.placement import Membership, ReceiverState
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import MAX_RESTART_COUNT
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.frame_set import parse_rows
from wedgeline.registry.model.inventory import IndexedInventory, Liveness, Receiver
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.parking import INVENTORY_TOPIC, NotReadyError, PendingCall, Topic
from wedgeline.registry.replicas.identity import (
    accept_refused_disks,
    choose_failure_domain,
    inherit_disks,
    needs_disk_review,
    review_disks,
)
from wedgeline.registry.replicas.known_receivers import MAX_RECEIVER_COUNT, KnownReceiverExchange
from wedgeline.registry.replicas.reconciler import Reconciler
from wedgeline.registry.runs.grant_recovery import GrantRecovery
from wedgeline.registry.schema import MembershipRecord, SessionState
from wedgeline.registry.state import State
from wedgeline.registry.timer_failures import TimerFailures

RECEIVER_SILENCE_TIMEOUT = 2.0  # This timeout and the next are longer by `Locations.pacing_delay`.
RECONNECT_TIMEOUT = 3.0  # A receiver has this long to find the active coordinator after a takeover or an outage.
# How long a quarantined copy is expected to become readable again. A sender may wait for this, with a full buffer.
QUARANTINE_TIMEOUT = 10.0
MAX_DISK_COUNT = 64

Changes = list[tuple[Series, BitMap]]
_Result = TypeVar("_Result")


class Receivers:
    def __init__(
        self,
        state: State,
        sessions: Sessions,
        sealer: Sealer,
        grant_recovery: GrantRecovery,
        reconciler: Reconciler,
        failures: TimerFailures,
    ) -> None:
        self._failures = failures
        self._state = state
        self._sessions = sessions
        self._sealer = sealer
        self._grant_recovery = grant_recovery
        self._reconciler = reconciler
        self._locations = state.locations
        self._known_receivers = KnownReceiverExchange(state)
        self._are_inventories_awaited = True

    def restore_membership(self, record: MembershipRecord) -> None:
        state = self._state
        state.membership = Membership(record.version, [info for info, _ in record.receivers], state.head.registry_id)
        for info, disk_ids in record.receivers:
            liveness = Liveness.DOWN if disk_ids is None else Liveness.AWAITED
            receiver = Receiver(info, disk_ids, liveness=liveness, drain_position=state.head.position)
            identity = record.identities.get(info.name, ("", dict.fromkeys(disk_ids or [], "")))
            receiver.boot_id, receiver.known_disks = identity
            receiver.abandoned_disk_ids = set(record.abandoned_disk_ids.get(info.name, ()))
            receiver.is_known_down = info.name in record.down_names
            self._locations.receivers[info.name] = receiver

    def finish_load(self) -> None:
        """Give a new registry the receivers of the cluster file."""
        if not self._state.membership.version:
            for info in self._state.settings.receivers[:MAX_RECEIVER_COUNT]:
                self._locations.receivers[info.name] = Receiver(info)
            self._state.save_membership()

    def sync_receiver(self, call: PendingCall, request: control.SyncReceiver) -> control.Reply:
        """The receiver repeats a message for ever, so an exception suspends its step. The other steps proceed."""
        name = request.receiver.name

        def run_step(title: str, step: Callable[[], _Result]) -> _Result | None:
            now = self._state.clock.monotonic
            return self._failures.run_task(f"{title} of {name:.200}", step, now, (WedgelineError, NotReadyError))

        progress = run_step("the inventory stream", lambda: self._apply_message(call, request))
        if progress is None:
            raise UnavailableError(f"the inventory stream of {name:.200} is suspended; see `wedgeline status`")
        (is_in_stream, is_next), receiver = progress, self._locations.receivers[name]
        frames = run_step("the adoption of frames", lambda: self._apply_descriptions(receiver, request))
        tasks = None
        if is_next and request.is_complete:
            tasks = run_step("the planning of tasks", lambda: self._reconciler.plan_tasks(receiver, request))
        return control.ReceiverDirective(
            None if request.membership_version == self._state.membership.version else self._state.membership,
            self._sessions.list_open_session_ids(),
            self._state.next_id,
            needs_full_inventory=not is_in_stream,
            deleted_collection_ids=self._reconciler.list_deleted_collections(receiver),
            describe=frames or [],
            tasks=tasks or [],
            disk_refusal=receiver.disk_refusal,
            known_disks=control.KnownDisks(receiver.known_disks, sorted(receiver.abandoned_disk_ids)),
            known_receivers=self._known_receivers.create_update(request.known_receivers),
            sync_interval=MIN_SYNC_INTERVAL + (0.0 if self._are_inventories_awaited else self._locations.pacing_delay),
        )

    def _compute_deadline(self, timeout: float) -> float:
        return self._state.clock.service + timeout + self._locations.pacing_delay

    def update_sync_interval(self) -> None:
        """Syncs are slowed in a large cluster, unless a takeover, a call, a seal or a drain waits for the next ones."""
        state, locations = self._state, self._locations
        self._are_inventories_awaited = bool(locations.pacing_delay) and (
            locations.settled_position < locations.load_position
            or INVENTORY_TOPIC in state.parked.by_topic
            or any(session.record.state != SessionState.OPEN for session in self._sessions.active.values())
            or bool(locations.list_draining_receivers())
        )

    def _apply_message(self, call: PendingCall, request: control.SyncReceiver) -> tuple[bool, bool]:
        """Return whether `request` belongs to the receiver's present stream, and whether it was the next message."""
        added = [(records.series, records.decode_numbers()) for records in request.added]
        removed = [(records.series, records.decode_numbers()) for records in request.removed]
        quarantined = {records.series: records.decode_numbers() for records in request.quarantined}
        for description in request.descriptions:
            parse_rows(description.table)
        self._refuse_second_process(call, request)
        self._sessions.record_receiver_contact(request.heard_session_ids)
        self._suspect_unreported_loss(request)
        for revived_receiver in self._known_receivers.inherit_receivers(request.known_receivers):
            self._start_drain(revived_receiver)
        receiver = self._register_receiver(request)
        if receiver.health:
            written_bytes = max(request.health.written_bytes - receiver.health.written_bytes, 0)
            receiver.write_rate.add_amount(self._state.clock.monotonic, written_bytes)
        receiver.health = request.health
        receiver.entry_overheads = request.entry_overheads
        receiver.lists_failed_disk = request.lists_failed_disk
        if receiver.has_hung_disk != request.has_hung_disk:
            receiver.has_hung_disk = request.has_hung_disk
            self._locations.mark_receiver_dirty(receiver)
            self._reconciler.cancel_tasks(receiver)
        receiver.connection_id, receiver.client_id = call.connection_id, call.client_id
        if receiver.is_awaited:
            receiver.deadline = max(receiver.deadline, self._compute_deadline(RECEIVER_SILENCE_TIMEOUT))
            receiver.restart_count = 0
        if request.sequence == 0 and request.stream_key != receiver.stream_key:
            if receiver.is_up:
                self._mark_down(receiver)
            receiver.stream_key = request.stream_key
            receiver.next_sequence = 0
            receiver.staged_inventory = IndexedInventory()
            self._apply_hung_records(receiver, None)
            self._keep_possible_repeats(receiver, self._find_absent_domains())
        is_in_stream = request.stream_key == receiver.stream_key and request.sequence <= receiver.next_sequence
        is_next = is_in_stream and request.sequence == receiver.next_sequence
        if is_next:
            receiver.next_sequence += 1
            self._apply_changes(receiver, added, removed)
            self._replace_quarantined(receiver, quarantined)
            self._apply_hung_records(receiver, request.hung_records)
            if request.is_complete:
                receiver.applied_position = request.applied_position
                receiver.unreadable_collection_ids = frozenset(request.unreadable_collection_ids)
                receiver.awaited_message_count = max(receiver.awaited_message_count - 1, 0)
                self._restore_undropped_copies(receiver)
                self._mark_up(receiver)
        return is_in_stream, is_next

    def _find_absent_domains(self) -> set[str]:
        return {receiver.info.failure_domain for receiver in self._locations.list_absent_receivers()}

    def _keep_possible_repeats(self, receiver: Receiver, absent_domains: set[str]) -> None:
        """Cancel the pending drops of released frames that `receiver` may have acknowledged again since their release.

        Its own protection of a repeat expires, and a restart clears it. An acknowledgment needs a second failure
        domain, so a copy is known to be stale only if every other domain is present, and lists none.
        The reports of a session have cancelled the drops of all its repeats once the final one is applied.
        """
        domain, locations = receiver.info.failure_domain, self._locations
        has_absent_domain = not absent_domains <= {domain}
        for series, frames in list(receiver.released_copies.items()):
            record = self._sessions.records.get(series.origin)
            if record and (record.state == SessionState.ENDED or record.has_final_report):
                continue
            if has_absent_domain:
                del receiver.released_copies[series]
                continue
            for other in locations.receivers.values():
                if other.is_readable and other.info.failure_domain != domain:
                    bitmaps.remove_numbers(receiver.released_copies, series, other.select_stored(series, frames))

    def _keep_repeats_of_absent_receivers(self) -> None:
        """Call before a lost disk leaves the inventories, which then no longer prove that another copy is stale."""
        absent_domains = self._find_absent_domains()
        for receiver in self._locations.list_absent_receivers():
            self._keep_possible_repeats(receiver, absent_domains)

    def _refuse_second_process(self, call: PendingCall, request: control.SyncReceiver) -> None:
        """Each would replace the other's inventory and disks. On the same disks, a lock lets only one run."""
        receiver = self._locations.receivers.get(name := request.receiver.name)
        if receiver is None or not receiver.is_up or receiver.client_id == call.client_id:
            return
        if request.boot_id != receiver.boot_id or set(request.health.disk_ids).isdisjoint(receiver.disk_ids or []):
            raise UnavailableError(
                f"another process serves as {name} at {receiver.info.host}:{receiver.info.port}; "
                "stop one of them, or give each receiver its own name"
            )

    def _apply_descriptions(self, receiver: Receiver, request: control.SyncReceiver) -> list[RecordSet]:
        """Return the records to describe next."""
        self._sealer.adopt_frames(request.descriptions)
        self._state.save_recovered_rows(request.descriptions)
        self._grant_recovery.apply_descriptions(request.descriptions)
        return (
            self._grant_recovery.list_objects_to_describe(receiver)
            or self._sealer.list_frames_to_describe(receiver)
            or self._state.row_recovery.list_frames_to_describe(receiver)
        )

    def _suspect_unreported_loss(self, request: control.SyncReceiver) -> None:
        """A new stream cannot show the loss of a copy that no earlier stream of this epoch has listed.

        A restarted receiver may have an older disk with the same id, and a running one may have dropped a corrupt
        record. The loss is persisted before the receiver's first directive, so a successor knows of it too.
        """
        receiver = self._locations.receivers.get(request.receiver.name)
        if receiver is None or receiver.disk_ids is None or receiver.is_retired or request.sequence > 0:
            return
        if request.applied_position == Position() or request.health.corrupt_record_count:
            self._sessions.record_disk_loss(receiver.info.failure_domain)
            self._keep_repeats_of_absent_receivers()

    def _register_receiver(self, request: control.SyncReceiver) -> Receiver:
        receivers, disk_ids = self._locations.receivers, request.health.disk_ids
        receiver = receivers.get(request.receiver.name)
        receiver_state = receiver.info.state if receiver else ReceiverState.ACTIVE
        is_first_sync = receiver is None or receiver.disk_ids is None
        if is_first_sync and self._state.head.generation and request.receiver.state == ReceiverState.RETIRED:
            receiver_state = ReceiverState.RETIRED
        info = msgspec.structs.replace(
            request.receiver,
            failure_domain=choose_failure_domain(request, receivers.values()),
            state=receiver_state,
        )
        disks = {disk_id: request.mount_points.get(disk_id, "") for disk_id in disk_ids}
        is_changed = not receiver or (info, disk_ids, request.boot_id) != (
            receiver.info,
            receiver.disk_ids,
            receiver.boot_id,
        )
        if receiver and not is_changed and not needs_disk_review(receiver, disks):
            return receiver
        limits.validate_name("receiver name", info.name)
        limits.validate_range("receiver port", info.port, 1, 65535)
        limits.validate_range("disk count", len(disk_ids), 0, MAX_DISK_COUNT)
        text_size = len("".join([info.host, info.failure_domain, request.boot_id, *disk_ids, *disks.values()]).encode())
        limits.validate_range("the size of the host, failure domain and disks", text_size, 1, limits.MAX_TEXT_LENGTH)
        if receiver is None:
            limits.validate_range("receiver count", len(receivers) + 1, 1, MAX_RECEIVER_COUNT)
            receiver = receivers[info.name] = Receiver(info)
        if receiver.disk_ids is not None and not receiver.is_retired:
            has_lost_disk = not set(receiver.disk_ids) <= set(disk_ids)
            if has_lost_disk or info.failure_domain != receiver.info.failure_domain:  # Losses are recorded by domain.
                self._sessions.record_disk_loss(receiver.info.failure_domain)
                self._sessions.record_disk_loss(info.failure_domain)
                self._keep_repeats_of_absent_receivers()
        receiver.info, receiver.disk_ids, receiver.boot_id = info, disk_ids, request.boot_id
        previous_disks = receiver.known_disks, set(receiver.abandoned_disk_ids), receiver.copied_disk_ids
        if self._state.head.generation and (is_first_sync or not receiver.known_disks or receiver.has_unexamined_disk):
            inherit_disks(receiver, request.known_disks, disks)
            self._known_receivers.joined_disks[info.name] = disks
        review_disks(receiver, disks, receivers.values())
        if is_changed or previous_disks != (
            receiver.known_disks,
            receiver.abandoned_disk_ids,
            receiver.copied_disk_ids,
        ):
            self._locations.mark_receiver_dirty(receiver)
            self._state.save_membership()
        return receiver

    def accept_disks(self, _: PendingCall, request: control.AcceptDisks) -> control.Reply:
        receiver = self._get_receiver(request.name)
        if not receiver.is_up:
            raise PreconditionError(f"{request.name} is down; start it on its new disks first")
        self._known_receivers.joined_disks.pop(request.name, None)
        if receiver.disk_refusal:
            accept_refused_disks(receiver)
        if receiver.disk_refusal or receiver.has_absent_disk or receiver.has_unexamined_disk:
            receiver.known_disks.pop(UNKNOWN_DISK_ID, None)
            receiver.abandon_absent_disks()
            receiver.disk_refusal = None
            self._locations.mark_receiver_dirty(receiver)
            self._state.save_membership()
        return control.Done()

    def _get_receiver(self, name: str) -> Receiver:
        if name not in self._locations.receivers:
            names = ", ".join(self._locations.receivers)
            raise InvalidRequestError(f"no receiver is named {name!r:.200}; the names are {names}")
        return self._locations.receivers[name]

    def _apply_changes(self, receiver: Receiver, added: Changes, removed: Changes) -> None:
        inventory = receiver.inventory if receiver.staged_inventory is None else receiver.staged_inventory
        for series, numbers in added:
            bitmaps.add_numbers(inventory, series, numbers)
        # The copies of a `Drop` have left the inventory at `withdraw_copies`. Their removal is no loss, however often
        # the receiver reports it.
        lost = [(series, numbers & inventory.get(series, BitMap())) for series, numbers in removed]
        for series, numbers in removed:
            bitmaps.remove_numbers(inventory, series, numbers)
            bitmaps.remove_numbers(receiver.dropping, series, numbers)
        if inventory is not receiver.inventory:
            return
        self._detect_lost_frames(receiver, dict(removed))
        for series, numbers in lost:
            self._locations.updated_collection_ids.add(series.collection_id)
            self._locations.mark_dirty(series, numbers, may_have_lost_copy=True)
        for series, numbers in added:
            self._locations.record_new_copies(receiver, series, numbers)
            self._sessions.adoption_series[series] = None

    def _restore_undropped_copies(self, receiver: Receiver) -> None:
        """A complete message reports each accepted `Drop` as a removal, so the receiver has ignored any other."""
        dropping, receiver.dropping = receiver.dropping, {}
        if receiver.staged_inventory is None:
            self._apply_changes(receiver, list(dropping.items()), [])

    def _replace_quarantined(self, receiver: Receiver, quarantined: Inventory) -> None:
        for series in receiver.quarantined | quarantined:
            numbers, previous = quarantined.get(series, BitMap()), receiver.quarantined.get(series, BitMap())
            self._locations.mark_dirty(series, numbers ^ previous, may_have_lost_copy=True)
            bitmaps.remove_numbers(receiver.droppable_quarantined, series, previous - numbers)
            if numbers - previous:
                receiver.quarantine_deadline = self._state.clock.service + QUARANTINE_TIMEOUT
        receiver.quarantined = quarantined

    def _apply_hung_records(self, receiver: Receiver, report: control.HungRecords | None) -> None:
        receiver.has_hung_reads = report is not None
        if report is None:
            for series, numbers in receiver.unreadable.items():
                self._locations.mark_dirty(series, numbers)
            receiver.unreadable, receiver.cached_only = {}, {}
            return
        for record_sets, apply_change in (
            (report.added, bitmaps.add_numbers),
            (report.removed, bitmaps.remove_numbers),
        ):
            for records in record_sets:
                previous = receiver.unreadable.get(records.series, BitMap()).copy()
                apply_change(receiver.unreadable, records.series, records.decode_numbers())
                changed = previous ^ receiver.unreadable.get(records.series, BitMap())
                self._locations.mark_dirty(records.series, changed, may_have_lost_copy=True)
        cached_only = {records.series: records.decode_numbers() for records in report.cached or ()}
        receiver.cached_only = None if report.cached is None else cached_only

    def _detect_lost_frames(self, receiver: Receiver, previously_held: Inventory) -> None:
        """A rolled-back disk or a corrupt record loses a copy without a change of disk id."""
        if not previously_held:
            return
        saved_frames = {session.series: session.frame_set.saved for session in self._sessions.active.values()}
        for series, saved in (dict.fromkeys(self._state.grants.list_frame_series(), BitMap()) | saved_frames).items():
            if series in previously_held and previously_held[series] - receiver.inventory.get(series, BitMap()) - saved:
                self._locations.may_have_lost_copies = True
                self._sessions.record_disk_loss(receiver.info.failure_domain)
                return

    def _mark_up(self, receiver: Receiver) -> None:
        if receiver.staged_inventory is not None:
            self._locations.mark_receiver_dirty(receiver)
            previous, receiver.inventory = receiver.inventory, receiver.staged_inventory
            receiver.staged_inventory = None
            self._detect_lost_frames(receiver, previous)
            receiver.has_inventory = True
        if not receiver.is_up:
            self._state.history.skip_positions()
            receiver.liveness = Liveness.UP
            self._set_known_down(receiver, False)
            receiver.up_time = self._state.clock.service
            receiver.quarantine_deadline = receiver.up_time + QUARANTINE_TIMEOUT
            self._locations.mark_receiver_dirty(receiver)
            self._sessions.adoption_series.update(dict.fromkeys(receiver.inventory))
        receiver.deadline = self._compute_deadline(RECEIVER_SILENCE_TIMEOUT)
        receiver.restart_count = 0

    def _mark_down(self, receiver: Receiver) -> None:
        self._state.history.skip_positions()
        receiver.liveness = Liveness.SUSPECTED if receiver.info.state == ReceiverState.ACTIVE else Liveness.DOWN
        receiver.deadline = self._state.clock.service + self._state.settings.repair_delay
        self._locations.mark_receiver_dirty(receiver)
        self._reconciler.cancel_tasks(receiver)

    def _set_known_down(self, receiver: Receiver, is_known_down: bool) -> None:
        if receiver.is_known_down != is_known_down:
            receiver.is_known_down = is_known_down
            self._state.put_membership_record()

    def close_connection(self, connection_id: int) -> None:
        for receiver in self._locations.receivers.values():
            if receiver.connection_id == connection_id and receiver.is_up:
                self._mark_down(receiver)

    def restart_timers(self) -> None:
        for receiver in self._locations.receivers.values():
            if (receiver.is_up or receiver.is_awaited) and receiver.restart_count < MAX_RESTART_COUNT:
                receiver.restart_count += 1
                receiver.deadline = self._compute_deadline(RECONNECT_TIMEOUT)

    def expire_receivers(self) -> None:
        for receiver in self._locations.receivers.values():
            if (receiver.quarantine_deadline or 0) <= self._state.clock.service:
                receiver.quarantine_deadline = None
            if receiver.deadline > self._state.clock.heard_time:
                continue
            if receiver.is_up or receiver.is_awaited:
                self._mark_down(receiver)
            elif receiver.liveness == Liveness.SUSPECTED:
                receiver.liveness = Liveness.DOWN
                self._set_known_down(receiver, True)
                self._locations.mark_receiver_dirty(receiver)
            elif receiver.is_retired and receiver.inventory:
                receiver.inventory = IndexedInventory()
                receiver.stream_key = ""  # If it returns, it must send its whole inventory.

    def drain_receiver(self, _: PendingCall, request: control.DrainReceiver) -> control.Reply | Topic:
        receiver = self._get_receiver(request.name)
        if request.is_dead and request.cancel:
            raise InvalidRequestError("a drain cannot be cancelled with `dead`; pass only one of them")
        if request.cancel:
            if receiver.is_retired:
                raise PreconditionError(f"{request.name} is already retired; add it again under a new name")
            if receiver.info.state == ReceiverState.DRAINING:
                self._set_state(receiver, ReceiverState.ACTIVE)
        elif request.is_dead:
            self._retire_without_drain(receiver)
        elif receiver.info.state == ReceiverState.ACTIVE:
            if not self._locations.has_all_inventories():
                return INVENTORY_TOPIC
            self._reconciler.drainer.validate_drain(receiver)
            self._start_drain(receiver)
        return control.Done()

    def _start_drain(self, receiver: Receiver) -> None:
        receiver.drain_position = self._state.batches.position
        self._set_state(receiver, ReceiverState.DRAINING)

    def _retire_without_drain(self, receiver: Receiver) -> None:
        if not receiver.is_retired:
            if receiver.disk_ids is not None:
                self._sessions.record_disk_loss(receiver.info.failure_domain)
                self._keep_repeats_of_absent_receivers()
            self._set_state(receiver, ReceiverState.RETIRED)

    def retire_drained_receivers(self) -> None:
        for receiver in self._locations.list_draining_receivers():
            if self._reconciler.drainer.is_drained(receiver):
                self._set_state(receiver, ReceiverState.RETIRED)

    def _set_state(self, receiver: Receiver, receiver_state: ReceiverState) -> None:
        receiver.info = msgspec.structs.replace(receiver.info, state=receiver_state)
        if receiver.liveness == Liveness.SUSPECTED:
            receiver.liveness = Liveness.DOWN
        self._locations.mark_receiver_dirty(receiver)
        self._reconciler.cancel_tasks(receiver)
        self._state.save_membership()
        self._state.batches.end_group()
