"""Receivers: membership, liveness, and their inventory streams."""

import msgspec
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.frame_set import parse_rows
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall, Topic, TopicKind
from wedgeline.registry.replicas.inventory import Liveness, Receiver
from wedgeline.registry.replicas.policy import Inventory
from wedgeline.registry.replicas.reconciler import Reconciler
from wedgeline.registry.schema import MembershipRecord
from wedgeline.registry.state import State

RECEIVER_SILENCE_TIMEOUT = 2.0
RECONNECT_TIMEOUT = 3.0  # For finding the active coordinator after a takeover or an outage.
# How long a quarantined copy is expected to become readable again. A sender may wait for this, with a full buffer.
QUARANTINE_TIMEOUT = 10.0
MAX_RECEIVER_COUNT = 512
MAX_DISK_COUNT = 64

Changes = list[tuple[Series, BitMap]]


class Receivers:
    def __init__(self, state: State, sessions: Sessions, sealer: Sealer, reconciler: Reconciler) -> None:
        self._state = state
        self._sessions = sessions
        self._sealer = sealer
        self._reconciler = reconciler
        self._locations = state.locations

    def restore_membership(self, record: MembershipRecord) -> None:
        state = self._state
        state.membership = Membership(record.version, [info for info, _ in record.receivers])
        for info, disk_ids in record.receivers:
            liveness = Liveness.DOWN if disk_ids is None else Liveness.AWAITED
            receiver = Receiver(info, disk_ids, liveness=liveness, drain_position=state.head.position)
            self._locations.receivers[info.name] = receiver

    def sync_receiver(self, call: PendingCall, request: control.SyncReceiver) -> control.Reply:
        added = [(records.series, records.decode_numbers()) for records in request.added]
        removed = [(records.series, records.decode_numbers()) for records in request.removed]
        quarantined = {records.series: records.decode_numbers() for records in request.quarantined}
        for description in request.descriptions:
            parse_rows(description.table)
        self._sessions.record_receiver_contact(request.heard_session_ids)
        self._suspect_unreported_loss(request)
        receiver = self._register_receiver(request.receiver, request.health.disk_ids)
        if receiver.health:
            written_bytes = max(request.health.written_bytes - receiver.health.written_bytes, 0)
            receiver.write_rate.add_amount(self._state.clock.monotonic, written_bytes)
        receiver.health = request.health
        receiver.connection_id = call.connection_id
        if receiver.is_awaited:
            receiver.deadline = max(receiver.deadline, self._state.clock.service + RECEIVER_SILENCE_TIMEOUT)
        if request.sequence == 0 and request.stream_key != receiver.stream_key:
            if receiver.is_up:
                self._mark_down(receiver)
            receiver.stream_key = request.stream_key
            receiver.next_sequence = 0
            receiver.staged_inventory = {}
        is_in_stream = request.stream_key == receiver.stream_key and request.sequence <= receiver.next_sequence
        is_next = is_in_stream and request.sequence == receiver.next_sequence
        if is_next:
            receiver.next_sequence += 1
            self._apply_changes(receiver, added, removed)
            self._replace_quarantined(receiver, quarantined)
            if request.is_complete:
                receiver.applied_position = request.applied_position
                receiver.awaited_message_count = max(receiver.awaited_message_count - 1, 0)
                self._restore_undropped_copies(receiver)
                self._mark_up(receiver)
        self._sealer.adopt_frames(request.descriptions)
        self._state.save_recovered_rows(request.descriptions)
        collection_ids = receiver.collection_ids.union(series.collection_id for series in quarantined)
        return control.ReceiverDirective(
            self._state.membership,
            self._sessions.list_open_session_ids(),
            self._state.next_id,
            needs_full_inventory=not is_in_stream,
            deleted_collection_ids=sorted(self._state.tombstones & collection_ids),
            describe=self._sealer.list_frames_to_describe(receiver)
            or self._state.row_recovery.list_frames_to_describe(receiver),
            tasks=self._reconciler.plan_tasks(receiver, request) if is_next and request.is_complete else [],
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

    def _register_receiver(self, info: ReceiverInfo, disk_ids: list[str]) -> Receiver:
        receiver = self._locations.receivers.get(info.name)
        info = msgspec.structs.replace(info, state=receiver.info.state if receiver else ReceiverState.ACTIVE)
        if receiver and (info, disk_ids) == (receiver.info, receiver.disk_ids):
            return receiver
        limits.validate_name("receiver name", info.name)
        limits.validate_range("receiver port", info.port, 1, 65535)
        limits.validate_range("disk count", len(disk_ids), 0, MAX_DISK_COUNT)
        text_size = len("".join([info.host, info.failure_domain, *disk_ids]).encode())
        limits.validate_range("the size of the host, failure domain and disk ids", text_size, 1, limits.MAX_TEXT_LENGTH)
        if receiver is None:
            limits.validate_range("receiver count", len(self._locations.receivers) + 1, 1, MAX_RECEIVER_COUNT)
            receiver = self._locations.receivers[info.name] = Receiver(info)
        if not set(receiver.disk_ids or []) <= set(disk_ids) and not receiver.is_retired:
            self._sessions.record_disk_loss(receiver.info.failure_domain)
        receiver.info = info
        receiver.disk_ids = disk_ids
        self._locations.mark_receiver_dirty(receiver)
        self._state.save_membership()
        return receiver

    def _apply_changes(self, receiver: Receiver, added: Changes, removed: Changes) -> None:
        inventory = receiver.inventory if receiver.staged_inventory is None else receiver.staged_inventory
        for series, numbers in added:
            bitmaps.add_numbers(inventory, series, numbers)
        for series, numbers in removed:
            bitmaps.remove_numbers(inventory, series, numbers)
            bitmaps.remove_numbers(receiver.dropping, series, numbers)
        if inventory is not receiver.inventory:
            return
        self._detect_lost_frames(receiver, dict(removed))
        for series, numbers in added + removed:
            self._locations.mark_dirty(series, numbers)
        for series, _ in added:
            receiver.collection_ids.add(series.collection_id)
            self._sessions.adoption_series[series] = None
        if removed:
            receiver.collection_ids = {series.collection_id for series in inventory}

    def _restore_undropped_copies(self, receiver: Receiver) -> None:
        """A complete message reports each accepted `Drop` as a removal, so the receiver has ignored any other."""
        dropping, receiver.dropping = receiver.dropping, {}
        if receiver.staged_inventory is None:
            self._apply_changes(receiver, list(dropping.items()), [])

    def _replace_quarantined(self, receiver: Receiver, quarantined: Inventory) -> None:
        for series in receiver.quarantined | quarantined:
            numbers, previous = quarantined.get(series, BitMap()), receiver.quarantined.get(series, BitMap())
            self._locations.mark_dirty(series, numbers ^ previous)
            if numbers - previous:
                receiver.quarantine_deadline = self._state.clock.service + QUARANTINE_TIMEOUT
        receiver.quarantined = quarantined

    def _detect_lost_frames(self, receiver: Receiver, previously_held: Inventory) -> None:
        """A rolled-back disk or a corrupt record loses a copy without a change of disk id."""
        for session in self._sessions.active.values() if previously_held else ():
            series = session.series
            lost = previously_held.get(series, BitMap()) - receiver.inventory.get(series, BitMap())
            if lost - session.frame_set.saved:
                self._sessions.record_disk_loss(receiver.info.failure_domain)
                return

    def _mark_up(self, receiver: Receiver) -> None:
        if receiver.staged_inventory is not None:
            self._locations.mark_receiver_dirty(receiver)
            previous, receiver.inventory = receiver.inventory, receiver.staged_inventory
            receiver.staged_inventory = None
            self._detect_lost_frames(receiver, previous)
            receiver.collection_ids = {series.collection_id for series in receiver.inventory}
            receiver.has_inventory = True
        if not receiver.is_up:
            receiver.liveness = Liveness.UP
            receiver.up_time = self._state.clock.service
            receiver.quarantine_deadline = receiver.up_time + QUARANTINE_TIMEOUT
            self._locations.mark_receiver_dirty(receiver)
            self._sessions.adoption_series.update(dict.fromkeys(receiver.inventory))
        receiver.deadline = self._state.clock.service + RECEIVER_SILENCE_TIMEOUT

    def _mark_down(self, receiver: Receiver) -> None:
        receiver.liveness = Liveness.SUSPECTED if receiver.info.state == ReceiverState.ACTIVE else Liveness.DOWN
        receiver.deadline = self._state.clock.service + self._state.settings.repair_delay
        self._locations.mark_receiver_dirty(receiver)
        self._reconciler.cancel_tasks(receiver)

    def close_connection(self, connection_id: int) -> None:
        for receiver in self._locations.receivers.values():
            if receiver.connection_id == connection_id and receiver.is_up:
                self._mark_down(receiver)

    def restart_timers(self) -> None:
        for receiver in self._locations.receivers.values():
            if receiver.is_up or receiver.is_awaited:
                receiver.deadline = self._state.clock.service + RECONNECT_TIMEOUT

    def expire_receivers(self) -> None:
        for receiver in self._locations.receivers.values():
            if (receiver.quarantine_deadline or 0) <= self._state.clock.service:
                receiver.quarantine_deadline = None
            if receiver.deadline > self._state.clock.service:
                continue
            if receiver.is_up or receiver.is_awaited:
                self._mark_down(receiver)
            elif receiver.liveness == Liveness.SUSPECTED:
                receiver.liveness = Liveness.DOWN
                self._locations.mark_receiver_dirty(receiver)
            elif receiver.is_retired and receiver.inventory:
                receiver.inventory = {}
                receiver.stream_key = ""  # If it returns, it must send its whole inventory.

    def drain_receiver(self, _: PendingCall, request: control.DrainReceiver) -> control.Reply | Topic:
        receiver = self._locations.receivers.get(request.name)
        if receiver is None:
            names = ", ".join(self._locations.receivers)
            raise InvalidRequestError(f"no receiver is named {request.name!r:.200}; the names are {names}")
        if request.is_dead and request.cancel:
            raise InvalidRequestError("a drain cannot be cancelled with `dead`; pass only one of them")
        if request.cancel:
            if receiver.is_retired:
                raise PreconditionError(f"{request.name} is already retired; add it again under a new name")
            if receiver.info.state == ReceiverState.DRAINING:
                self._set_state(receiver, ReceiverState.ACTIVE)
        elif request.is_dead and not receiver.is_retired:
            if receiver.disk_ids is not None:
                self._sessions.record_disk_loss(receiver.info.failure_domain)
            self._set_state(receiver, ReceiverState.RETIRED)
        elif receiver.info.state == ReceiverState.ACTIVE:
            if not self._locations.has_all_inventories():
                return Topic(TopicKind.SESSION)  # The machine notifies this topic at each tick.
            self._reconciler.drainer.validate_drain(receiver)
            receiver.drain_position = self._state.batches.position
            self._set_state(receiver, ReceiverState.DRAINING)
        return control.Done()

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
