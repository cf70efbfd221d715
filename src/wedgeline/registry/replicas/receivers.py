"""Receivers: membership, liveness, their inventory streams, and draining."""

import msgspec
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control, limits
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo, ReceiverState
from wedgeline.protocol.records import Series, split_object_id
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.frame_set import parse_rows
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.replicas.inventory import Inventory, Receiver, find_copies
from wedgeline.registry.replicas.reconciler import RepairPlanner
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State

SILENCE_TIMEOUT = 2.0
RECONNECT_TIMEOUT = 3.0  # For finding the active coordinator after a takeover or an outage.
MAX_RECEIVER_COUNT = 512
MAX_DISK_COUNT = 64

Changes = list[tuple[Series, BitMap]]


class Receivers:
    def __init__(
        self, state: State, sessions: Sessions, sealer: Sealer, planner: RepairPlanner, scheduler: Scheduler
    ) -> None:
        self._state, self._sessions, self._sealer, self._planner = state, sessions, sealer, planner
        self._scheduler = scheduler
        self._locations = state.locations
        self._unreported_draining_records: Inventory = {}

    def sync_receiver(self, call: PendingCall, request: control.SyncReceiver) -> control.Reply:
        added = [(records.series, records.decode_numbers()) for records in request.added]
        removed = [(records.series, records.decode_numbers()) for records in request.removed]
        for description in request.descriptions:
            parse_rows(description.table)
        self._suspect_unreported_loss(request)
        receiver = self._register_receiver(request.receiver, request.health.disk_ids)
        if receiver.health:
            written_bytes = max(request.health.written_bytes - receiver.health.written_bytes, 0)
            receiver.write_rate.add_amount(self._state.clock.monotonic, written_bytes)
        receiver.health, receiver.connection_id = request.health, call.connection_id
        if receiver.is_awaited:
            receiver.deadline = max(receiver.deadline, self._state.clock.service + SILENCE_TIMEOUT)
        if request.sequence == 0 and request.stream_key != receiver.stream_key:
            if receiver.is_up:
                self._mark_down(receiver)
            receiver.stream_key, receiver.next_sequence, receiver.staged_inventory = request.stream_key, 0, {}
        is_in_stream = request.stream_key == receiver.stream_key and request.sequence <= receiver.next_sequence
        if is_in_stream and request.sequence == receiver.next_sequence:
            receiver.next_sequence += 1
            self._apply_changes(receiver, added, removed)
            if request.is_complete:
                receiver.applied_position = request.applied_position
                self._mark_up(receiver)
        self._sealer.adopt_frames(request.descriptions)
        self._planner.collect_ended_tasks(receiver, request.repair_task_ids)
        unreported_records = [self._sealer.single_copy_frames, self._unreported_draining_records]
        return control.ReceiverDirective(
            self._state.membership,
            self._sessions.list_open_session_ids(),
            self._state.next_id,
            needs_full_inventory=not is_in_stream,
            deleted_collection_ids=sorted(self._state.tombstones & receiver.collection_ids),
            describe=self._sealer.list_frames_to_describe(receiver),
            repair_tasks=self._planner.plan_tasks(receiver, unreported_records) if is_in_stream else [],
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
        receiver.info, receiver.disk_ids = info, disk_ids
        self._locations.mark_receiver_dirty(receiver)
        self._state.save_membership()
        return receiver

    def _apply_changes(self, receiver: Receiver, added: Changes, removed: Changes) -> None:
        inventory = receiver.inventory if receiver.staged_inventory is None else receiver.staged_inventory
        for series, numbers in added:
            bitmaps.add_numbers(inventory, series, numbers)
        for series, numbers in removed:
            bitmaps.remove_numbers(inventory, series, numbers)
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
            previous, receiver.inventory, receiver.staged_inventory = (
                receiver.inventory,
                receiver.staged_inventory,
                None,
            )
            self._detect_lost_frames(receiver, previous)
            receiver.collection_ids = {series.collection_id for series in receiver.inventory}
            receiver.has_inventory = True
        if not receiver.is_up:
            receiver.is_up, receiver.is_awaited, receiver.is_in_repair_delay = True, False, False
            self._locations.mark_receiver_dirty(receiver)
            self._sessions.adoption_series.update(dict.fromkeys(receiver.inventory))
        receiver.deadline = self._state.clock.service + SILENCE_TIMEOUT

    def _mark_down(self, receiver: Receiver) -> None:
        receiver.is_up = receiver.is_awaited = False
        receiver.is_in_repair_delay = receiver.info.state == ReceiverState.ACTIVE
        receiver.deadline = self._state.clock.service + self._state.settings.repair_delay
        self._locations.mark_receiver_dirty(receiver)
        self._planner.cancel_tasks(receiver)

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
            if receiver.deadline > self._state.clock.service:
                continue
            if receiver.is_up or receiver.is_awaited:
                self._mark_down(receiver)
            elif receiver.is_in_repair_delay:
                receiver.is_in_repair_delay = False
                self._locations.mark_receiver_dirty(receiver)

    def drain_receiver(self, _: PendingCall, request: control.DrainReceiver) -> control.Reply:
        receiver = self._locations.receivers.get(request.name)
        if receiver is None:
            names = ", ".join(self._locations.receivers)
            raise InvalidRequestError(f"no receiver is named {request.name!r:.200}; the names are {names}")
        if request.is_dead and not receiver.is_retired:
            if receiver.disk_ids is not None:
                self._sessions.record_disk_loss(receiver.info.failure_domain)
            self._set_state(receiver, ReceiverState.RETIRED)
        elif receiver.info.state == ReceiverState.ACTIVE:
            others = [other for other in self._locations.receivers.values() if other is not receiver]
            domains = {other.info.failure_domain for other in others if other.info.state == ReceiverState.ACTIVE}
            if len(domains) < 2:
                raise PreconditionError(
                    f"without {request.name}, fewer than two failure domains would accept copies; add a receiver first"
                )
            receiver.drain_position = self._state.batches.position
            self._set_state(receiver, ReceiverState.DRAINING)
        return control.Done()

    def _set_state(self, receiver: Receiver, receiver_state: ReceiverState) -> None:
        receiver.info = msgspec.structs.replace(receiver.info, state=receiver_state)
        receiver.is_in_repair_delay = False
        self._locations.mark_receiver_dirty(receiver)
        self._planner.cancel_tasks(receiver)
        self._state.save_membership()
        self._state.batches.end_group()

    def advance_draining(self) -> None:
        """Retire each draining receiver that refuses writes and holds no needed copy."""
        self._unreported_draining_records = {}
        receivers = self._locations.receivers.values()
        staying = [receiver for receiver in receivers if receiver.is_up and receiver.counts_as_replica]
        for receiver in receivers:
            if receiver.info.state != ReceiverState.DRAINING:
                continue
            has_unreported_records = False
            for series in self._list_growing_series(receiver):
                numbers = receiver.inventory.get(series, BitMap()) - self._locations.required.get(series, BitMap())
                numbers -= find_copies(series, numbers, staying)[1]
                bitmaps.add_numbers(self._unreported_draining_records, series, numbers)
                has_unreported_records |= bool(numbers)
            refuses_writes = receiver.is_up and receiver.applied_position > receiver.drain_position
            if receiver.disk_ids is None or (
                refuses_writes and not has_unreported_records and not self._holds_needed_copy(receiver, staying)
            ):
                self._set_state(receiver, ReceiverState.RETIRED)

    def _list_growing_series(self, receiver: Receiver) -> list[Series]:
        """Return the series in which a writer may count on a record that is not required yet.

        Those are the frames of active sessions, the attachments of runs that are only reserved, and the packed parts
        of collections that are not packed yet.
        """
        state = self._state
        reserved_ids = receiver.collection_ids.difference(state.runs, state.frame_sets, state.tombstones)
        collection_ids = reserved_ids | state.change_times.keys()
        return [session.series for session in self._sessions.active.values()] + [
            series
            for series in receiver.inventory
            if series.collection_id in collection_ids and not series.holds_frames
        ]

    def _holds_needed_copy(self, receiver: Receiver, staying: list[Receiver]) -> bool:
        if self.count_remaining_records(receiver) or self._holds_uncommitted_result(receiver):
            return True
        for series, numbers in receiver.inventory.items():
            needed = numbers & self._locations.required.get(series, BitMap())
            if find_copies(series, needed, staying)[1] != needed:
                return True
        return False

    def _holds_uncommitted_result(self, receiver: Receiver) -> bool:
        for token, lease in self._scheduler.leases.items():
            origin, number = split_object_id(token)
            if number in receiver.inventory.get(Series(lease.run.run_id, origin), ()):
                return True
        return False

    def count_remaining_records(self, receiver: Receiver) -> int:
        return sum(
            numbers.intersection_cardinality(receiver.inventory[series])
            for inventory in (self._locations.repairable, self._locations.unsettled)
            for series, numbers in inventory.items()
            if series in receiver.inventory
        )
