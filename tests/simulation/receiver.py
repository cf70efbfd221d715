"""A model of `receiver.{ingest,forwarding,registry_link,repair}` around the product's parts without I/O."""

from functools import partial

from pyroaring import BitMap

from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Future, Process
from wedgeline.errors import DiskFullError, StorageError, UnavailableError
from wedgeline.protocol import control, data
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.records import RecordTable, pack_rows, unpack_rows
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.receiver.admission import Admission
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.tasks import TaskTracker

CREDIT_BYTES = 4 << 20
FREE_BYTES = 1 << 40
REPAIR_TIMEOUT = 1.0
DISK_STALL_PROBABILITY = 0.2
WRITE_ERROR_PROBABILITY = 0.01


class Disk:
    """What survives a power loss."""

    def __init__(self, disk_id):
        self.disk_id = disk_id
        self.records = {}  # (row, payload), by (series, number).
        self.corrupt_addresses = set()
        self.unreadable_addresses = set()  # Their reads fail for a while.
        self.quarantined_addresses = set()  # Out of the inventory, because their last read failed.
        self.registry_id, self.seen_position, self.known_disks = None, Position(), control.KnownDisks()

    def create_snapshot(self):
        snapshot = Disk(self.disk_id)
        snapshot.records, snapshot.corrupt_addresses = dict(self.records), set(self.corrupt_addresses)
        snapshot.quarantined_addresses = self.quarantined_addresses & self.corrupt_addresses
        snapshot.registry_id, snapshot.seen_position = self.registry_id, self.seen_position
        snapshot.known_disks = self.known_disks
        return snapshot

    def has_valid_copy(self, address):
        return address in self.records and address not in self.corrupt_addresses

    def remove_record(self, address):
        self.records.pop(address, None)
        for addresses in (self.corrupt_addresses, self.unreadable_addresses, self.quarantined_addresses):
            addresses.discard(address)

    def get_quarantined(self):
        return group_addresses(sorted(self.quarantined_addresses))

    def get_inventory(self):
        return group_addresses(address for address in self.records if address not in self.quarantined_addresses)

    def select_held(self, series, numbers):
        return numbers & self.get_inventory().get(series, BitMap())


def group_addresses(addresses):
    inventory = {}
    for series, number in addresses:
        inventory.setdefault(series, BitMap()).add(number)
    return inventory


class ReceiverHost:
    """The part of a receiver that outlives its process."""

    def __init__(self, info):
        self.info, self.disk = info, Disk(f"{info.name}-disk")
        self.is_full, self.sync_delay = False, 0.0
        self.is_leaving = False  # A drain was requested, or the host was destroyed.
        self.problem = self.task_delay = None
        self.is_drain_requested = self.is_drain_cancelled = False
        self.is_removed = False  # The drain has ended, and the host never returns.


class Receiver(Process):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.host = world.hosts[name]
        self._disk = self.host.disk
        self.has_disk_refusal = False
        self._admission, self._inventory = Admission(name), InventoryChanges()
        self._heard_session_ids = []
        self._registry = RegistryClient(self, self._disk.registry_id, self._disk.seen_position)
        self._unsynced_writes, self._sync_time = [], 0.0
        self.latest_task = None
        self._credits = {}  # By the endpoint of a sender's stream.
        self._peer_streams = {}  # (endpoint, callbacks by batch id), by name.
        self._tasks, self._sync_request = TaskTracker(self._inventory), Future()
        self._applied_position, self._corrupt_record_count = Position(), 0
        self.start_task(self._run_syncs())
        if self._disk.quarantined_addresses:
            self.call_later(1.0, self.scrub_records)

    def crash(self, reset_delay=0.0):
        """Recovery finds a prefix of the unsynced writes, and syncs it."""
        super().crash(reset_delay)
        kept_count = self.random.randint(0, len(self._unsynced_writes))
        if kept_count < len(self._unsynced_writes):
            self.record_event("receiver: unsynced write lost")
        for series, entries in self._unsynced_writes[:kept_count]:
            self._persist_records(series, entries)

    # Storage

    def _append_records(self, series, entries, on_done, is_repair=False):
        """Call `on_done` with the error, or with None when the records may be acknowledged."""
        if error := self._admission.check_write(series, is_repair):
            on_done(error)
        elif self.host.is_full and (series.holds_frames or is_repair):
            on_done(DiskFullError("the disk is full"))
        else:
            self._unsynced_writes.append((series, entries))
            latency = self.host.sync_delay + self.world.sync_latency * self.random.uniform(0.5, 1.5)
            self._sync_time = max(self._sync_time, self.scheduler.now + latency)
            self.scheduler.schedule_call(self._sync_time, self, self._finish_write, on_done, is_repair)

    def _finish_write(self, on_done, is_repair):
        series, entries = self._unsynced_writes.pop(0)
        if self.scheduler.draw_fault(WRITE_ERROR_PROBABILITY):
            self.record_event("fault: fdatasync failed")
            on_done(StorageError("fdatasync failed"))
            return
        self._persist_records(series, entries)
        if is_repair:
            self.history.copies.record_repair(self.host, series, entries)
        self._inventory.record_change(series, BitMap(row[0] for row in entries), True)
        self.record_event("receiver: records repaired" if is_repair else "receiver: records synced", (series, *entries))
        if error := self._admission.check_write(series, is_repair):
            self.record_event("receiver: write refused after its sync", error)
        on_done(error)

    def _persist_records(self, series, entries):
        for row, payload in entries.items():
            self._disk.remove_record((series, row[0]))
            self._disk.records[series, row[0]] = row, payload
            self.history.copies.record_sync((series, row[0]))
            self.history.record_sync(self.host.info.failure_domain, series, row)

    def _read_address(self, address):
        """Return {row: payload}, or {} if the record is absent or cannot be read."""
        disk = self._disk
        if address not in disk.records:
            return {}
        is_valid = address not in disk.corrupt_addresses and address not in disk.unreadable_addresses
        if is_valid == (address in disk.quarantined_addresses):
            self.record_event(
                "receiver: record readable again" if is_valid else "receiver: record quarantined", address
            )
            self._corrupt_record_count += not is_valid
            disk.quarantined_addresses ^= {address}
            self._inventory.record_change(address[0], BitMap([address[1]]), is_valid)
        return dict([disk.records[address]]) if is_valid else {}

    def scrub_records(self):
        disk = self._disk
        for address in sorted(disk.corrupt_addresses | disk.unreadable_addresses | disk.quarantined_addresses):
            self._read_address(address)

    def _delete_collection(self, collection_id):
        self.history.check_deletion(collection_id)
        for address in [address for address in self._disk.records if address[0].collection_id == collection_id]:
            self._disk.remove_record(address)
        self._inventory.record_deletion(collection_id)

    # Single exchanges

    def write_object(self, send_reply, pointer, payload):
        self._append_records(pointer.series, {pointer.row: payload}, lambda error: send_reply(error or True))

    def read_records(self, send_reply, collection_id, origin, rows):
        entries = {}
        for (series, number), (row, _) in list(self._disk.records.items()):
            is_requested = row in rows and series.collection_id == collection_id
            if is_requested and (series.holds_frames if origin is None else series.origin == origin):
                entries |= self._read_address((series, number))
        send_reply(entries if self._admission.is_serving else {})

    def read_for_repair(self, send_reply, records):
        entries = {}
        for number in records.decode_numbers():
            entries |= self._read_address((records.series, number))
        send_reply(entries)

    # Write streams

    def receive_message(self, endpoint, message):
        if isinstance(message, data.OpenWriteStream):
            self._credits[endpoint] = None
            self.update_credits()
            return
        if isinstance(message, data.Heartbeat):
            self._heard_session_ids.append(message.session_id)
            return
        if message.forward_to is not None:
            self._forward_batch(message, partial(self._send_outcome, endpoint, message.batch_id, message.forward_to))
        on_done = partial(self._send_outcome, endpoint, message.batch_id, self.name)
        self._append_records(message.series, dict.fromkeys(unpack_rows(message.table), b""), on_done)

    def close_connection(self, endpoint):
        self._credits.pop(endpoint, None)

    def update_credits(self):
        refusal = self._admission.refusal or ("the disk is full" if self.host.is_full else None)
        credit = data.Credit(0, refusal) if refusal else data.Credit(CREDIT_BYTES)
        for endpoint, sent_credit in self._credits.items():
            if sent_credit != credit:
                self._credits[endpoint] = credit
                endpoint.send_message(credit)

    @staticmethod
    def _send_outcome(endpoint, batch_id, name, error):
        endpoint.send_message(data.CopyOutcome(batch_id, name, None, error and Failure.create(error)))

    def _forward_batch(self, batch, on_done):
        name = batch.forward_to
        if self._admission.find_receiver(name) is None:
            on_done(UnavailableError(f"{self.name} has no peer named {name}"))
            return
        if name not in self._peer_streams:
            callbacks = partial(self._relay_outcome, name), partial(self._fail_forwarded_batches, name)
            self._peer_streams[name] = self.world.network.open_connection(self, name, *callbacks), {}
        endpoint, callbacks = self._peer_streams[name]
        batch_id = next(self.scheduler.identifiers)
        callbacks[batch_id] = on_done
        endpoint.send_message(data.WriteBatch(batch_id, batch.series, batch.table))

    def _relay_outcome(self, name, _, outcome):
        self._peer_streams[name][1].pop(outcome.batch_id)(outcome.failure and outcome.failure.to_error())

    def _fail_forwarded_batches(self, name, _):
        for on_done in self._peer_streams.pop(name)[1].values():
            on_done(UnavailableError(f"{self.name} could not forward to {name}"))

    # The registry

    def _run_syncs(self):
        while True:
            try:
                yield from self._stream_inventory()
            except UnavailableError:
                yield 1.0

    def _stream_inventory(self):
        self._inventory.restart(self._disk.get_inventory)
        stream_key, sequence, descriptions = f"stream-{next(self.scheduler.identifiers)}", 0, []
        while True:
            self._sync_request = Future()
            task_ids, changes = self._tasks.take_report(), self._inventory.take_changes()
            quarantined = self._inventory.list_quarantined(
                lambda: group_addresses(sorted(self._disk.quarantined_addresses))
            )
            fields = (self._applied_position, self._describe_health(), descriptions, *task_ids, quarantined)
            session_ids, self._heard_session_ids = self._heard_session_ids, []
            directive = yield from self._registry.call(
                control.SyncReceiver(
                    self.host.info,
                    stream_key,
                    sequence,
                    *changes,
                    *fields,
                    heard_session_ids=session_ids,
                    known_disks=self._disk.known_disks,
                )
            )
            was_serving = self._admission.is_serving
            self._apply_directive(directive)
            if directive.needs_full_inventory:
                return
            sequence += 1
            descriptions = [self._describe_records(records) for records in directive.describe]
            if not was_serving or descriptions:
                yield 0.02
            else:
                self.call_later(self.world.sync_interval, self._sync_request.resolve)
                yield self._sync_request

    def _describe_health(self):
        used_share = self.world.archive.used_share
        return ReceiverHealth(
            disk_ids=[self._disk.disk_id],
            used_bytes=round(FREE_BYTES * used_share / (1 - used_share)),
            free_bytes=0 if self.host.is_full else FREE_BYTES,
            written_bytes=0,
            read_bytes=0,
            repaired_bytes=0,
            corrupt_record_count=self._corrupt_record_count,
            connection_count=0,
            problem=self.host.problem,
        )

    def _describe_records(self, records):
        entries = [self._disk.records.get((records.series, number)) for number in records.decode_numbers()]
        return RecordTable(records.series, pack_rows(entry[0] for entry in entries if entry))

    def _apply_directive(self, directive):
        self._disk.registry_id = self._registry.registry_id
        self._disk.seen_position = self._applied_position = self._registry.seen_position
        self._disk.known_disks = directive.known_disks
        self._admission.apply_directive(directive)
        self.has_disk_refusal = directive.disk_refusal is not None
        self.update_credits()
        for collection_id in directive.deleted_collection_ids:
            self.call_later(self.random.uniform(0, 0.1), self._delete_collection, collection_id)
        runners = {control.Copy: self._run_copy, control.Verify: self._run_verification, control.Drop: self._run_drop}
        for task in directive.tasks:
            if self._tasks.accept_task(task, self._applied_position.epoch):
                self.latest_task = task
                self.record_event(f"receiver: {type(task).__name__.lower()} accepted", task)
                self.start_task(runners[type(task)](task))

    def _draw_disk_delay(self):
        """A stalled disk keeps a task pending across a takeover, a repair and a further trim."""
        if self.host.task_delay:
            return self.host.task_delay
        is_stalled = self.scheduler.draw_fault(DISK_STALL_PROBABILITY)
        return self.random.uniform(1, 8) if is_stalled else self.host.sync_delay + self.world.sync_latency

    def _run_verification(self, task):
        addresses = [(task.records.series, number) for number in task.records.decode_numbers()]
        valid_addresses = [address for address in addresses if self._read_address(address)]
        self.history.copies.record_verification(self.host, valid_addresses)
        yield self._draw_disk_delay()
        self._tasks.finish_task(task, is_confirmed=valid_addresses == addresses)
        self.call_later(0.02, self._sync_request.resolve)

    def _run_drop(self, task):
        yield self._draw_disk_delay()
        series = task.records.series
        for number in task.records.decode_numbers() if self._disk.disk_id in task.disk_ids else ():
            if entry := self._disk.records.get((series, number)):
                self._disk.remove_record((series, number))
                self._inventory.record_change(series, BitMap([number]), False)
                self.record_event("receiver: copy dropped", (series, number))
                self.history.copies.check_drop(self.host, series, entry[0])
        self._tasks.finish_drop(task, self._disk.select_held)

    def _run_copy(self, task):
        entries = yield self.world.network.start_exchange(
            self, task.source, "read_for_repair", task.records, timeout=REPAIR_TIMEOUT
        )
        if entries:
            written = Future()
            self._append_records(task.records.series, entries, written.resolve, is_repair=True)
            yield written
        self._tasks.finish_task(task)
        self.call_later(0.02, self._sync_request.resolve)
