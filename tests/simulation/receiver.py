"""A model of `receiver.{ingest,forwarding,registry_link,repair}` around the product's admission and inventory."""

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

CREDIT_BYTES = 4 << 20
FREE_BYTES = 1 << 40
REPAIR_TIMEOUT = 1.0
WRITE_ERROR_PROBABILITY = 0.01


class Disk:
    """What survives a power loss."""

    def __init__(self, disk_id):
        self.disk_id = disk_id
        self.records = {}  # (row, payload), by (series, number).
        self.corrupt_addresses = set()  # Still indexed, because nothing has read them yet.
        self.registry_id, self.seen_position = None, Position()

    def create_snapshot(self):
        snapshot = Disk(self.disk_id)
        snapshot.records, snapshot.corrupt_addresses = dict(self.records), set(self.corrupt_addresses)
        snapshot.registry_id, snapshot.seen_position = self.registry_id, self.seen_position
        return snapshot

    def has_valid_copy(self, address):
        return address in self.records and address not in self.corrupt_addresses

    def get_inventory(self):
        inventory = {}
        for series, number in self.records:
            inventory.setdefault(series, BitMap()).add(number)
        return inventory


class ReceiverHost:
    """The part of a receiver that outlives its process."""

    def __init__(self, info):
        self.info, self.disk = info, Disk(f"{info.name}-disk")
        self.is_full, self.sync_delay = False, 0.0
        self.is_leaving = False  # A drain was requested, or the host was destroyed.
        self.is_removed = False  # The drain has ended, and the host never returns.


class Receiver(Process):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.host = world.hosts[name]
        self._disk = self.host.disk
        self._admission, self._inventory = Admission(name), InventoryChanges()
        self._registry = RegistryClient(self, self._disk.registry_id, self._disk.seen_position)
        self._unsynced_writes, self._sync_time = [], 0.0
        self._credits = {}  # By the endpoint of a sender's stream.
        self._peer_streams = {}  # (endpoint, callbacks by batch id), by name.
        self._task_ids, self._news = {}, Future()
        self._applied_position, self._corrupt_record_count = Position(), 0
        self.start_task(self._run_syncs())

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
        self._inventory.record_change(series, BitMap(row[0] for row in entries), True)
        self.record_event("receiver: records repaired" if is_repair else "receiver: records synced", (series, *entries))
        if error := self._admission.check_write(series, is_repair):
            self.record_event("receiver: write refused after its sync", error)
        on_done(error)

    def _persist_records(self, series, entries):
        for row, payload in entries.items():
            self._disk.records[series, row[0]] = row, payload
            self._disk.corrupt_addresses.discard((series, row[0]))
            self.history.record_sync(self.host.info.failure_domain, series, row)

    def _read_address(self, address):
        """Return {row: payload}, or {} if the record is absent or corrupt."""
        if address in self._disk.corrupt_addresses:
            self.record_event("receiver: corrupt record dropped", address)
            self._corrupt_record_count += 1
            self._disk.corrupt_addresses.remove(address)
            del self._disk.records[address]
            self._inventory.record_change(address[0], BitMap([address[1]]), False)
        return dict([self._disk.records[address]]) if address in self._disk.records else {}

    def scrub_records(self):
        for address in sorted(self._disk.corrupt_addresses):
            self._read_address(address)

    def _delete_collection(self, collection_id):
        self.history.check_deletion(collection_id)
        for address in [address for address in self._disk.records if address[0].collection_id == collection_id]:
            del self._disk.records[address]
            self._disk.corrupt_addresses.discard(address)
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
            self._news = Future()
            changes = self._inventory.take_changes()
            fields = (self._applied_position, self._describe_health(), descriptions, list(self._task_ids))
            directive = yield from self._registry.call(
                control.SyncReceiver(self.host.info, stream_key, sequence, *changes, *fields)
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
                self.call_later(self.world.sync_interval, self._news.resolve)
                yield self._news

    def _describe_health(self):
        return ReceiverHealth(
            disk_ids=[self._disk.disk_id],
            used_bytes=0,
            free_bytes=0 if self.host.is_full else FREE_BYTES,
            written_bytes=0,
            read_bytes=0,
            repaired_bytes=0,
            corrupt_record_count=self._corrupt_record_count,
            connection_count=0,
            problem=None,
        )

    def _describe_records(self, records):
        entries = [self._disk.records.get((records.series, number)) for number in records.decode_numbers()]
        return RecordTable(records.series, pack_rows(entry[0] for entry in entries if entry))

    def _apply_directive(self, directive):
        self._disk.registry_id = self._registry.registry_id
        self._disk.seen_position = self._applied_position = self._registry.seen_position
        self._admission.apply_directive(directive)
        self.update_credits()
        for collection_id in directive.deleted_collection_ids:
            self.call_later(self.random.uniform(0, 0.1), self._delete_collection, collection_id)
        for task in directive.repair_tasks:
            if task.task_id not in self._task_ids:
                self._task_ids[task.task_id] = None
                self.start_task(self._run_repair(task))

    def _run_repair(self, task):
        entries = yield self.world.network.start_exchange(
            self, task.source, "read_for_repair", task.records, timeout=REPAIR_TIMEOUT
        )
        if entries:
            written = Future()
            self._append_records(task.records.series, entries, written.resolve, is_repair=True)
            yield written
        del self._task_ids[task.task_id]
        self.call_later(0.02, self._news.resolve)
