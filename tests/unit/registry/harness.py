"""Runs real coordinator cores against an in-memory store and model receivers, on a virtual clock."""

import bisect
import itertools
import math
from dataclasses import dataclass

import msgspec
from pyroaring import BitMap

from tests.support.registry_invariants import check_invariants, describe_durable_state
from wedgeline.config import Role
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.placement import Partition, ReceiverInfo
from wedgeline.protocol.records import ObjectPointer, RecordSet, RecordTable, Series, pack_rows
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.registry import bitmaps
from wedgeline.registry.core import CloseConnection, CoordinatorCore, SendAnswer
from wedgeline.registry.model.packed_parts import ReadPart, WritePart
from wedgeline.registry.schema import HEAD_KEY
from wedgeline.registry.state import Settings
from wedgeline.registry.store import HeadValue, Page, ReadHead, ReadPage

STEP = 0.05
REPAIR_DELAY = 4.0
PACK_DELAY = 60.0
DEFAULT_SETTINGS = {"scrub_interval": math.inf}


def create_rows(numbers, salt=0):
    return [(number, 1000, number * 7919 + salt) for number in numbers]


class MemoryStore:
    """Enforces the limits of etcd on a transaction."""

    def __init__(self):
        self.values, self.revision = {}, 0

    def execute(self, request):
        if isinstance(request, ReadPage):
            keys = sorted(key for key in self.values if key.startswith(request.prefix))
            keys = keys[bisect.bisect_left(keys, request.start_key) :]
            next_key = keys[request.limit] if len(keys) > request.limit else None
            return Page({key: self.values[key] for key in keys[: request.limit]}, next_key)
        if not isinstance(request, ReadHead) and self.values.get(HEAD_KEY) == request.expected_head:
            assert len(request.writes) + len(request.deleted_prefixes) < 4096
            assert sum(len(value or b"") for value in request.writes.values()) < 8 << 20
            for prefix in request.deleted_prefixes:
                assert not any(key.startswith(prefix) for key in request.writes)
                self.values = {key: value for key, value in self.values.items() if not key.startswith(prefix)}
            for key, value in (*request.writes.items(), (HEAD_KEY, request.new_head)):
                self.values[key] = value
                if value is None:
                    del self.values[key]
            self.revision += 1
        return HeadValue(self.values.get(HEAD_KEY), self.revision)


class Node:
    def __init__(self, name, core):
        self.name, self.core = name, core
        self.is_paused = False
        self.is_store_reachable = True
        self.store_requests = []  # Held while the store is unreachable.


@dataclass
class Outcome:
    reply: object = None

    def get_reply(self):
        assert self.reply is not None, "the call has no answer"
        if isinstance(self.reply, Failure):
            raise self.reply.to_error()
        return self.reply


class ModelClient:
    def __init__(self, harness, client_id, role=Role.ADMIN):
        self.harness, self.client_id, self.role = harness, client_id, role
        self.registry_id, self.seen_position, self.position_proof = None, Position(), b""
        self.node = self.connection_id = None
        self._outcomes = {}

    def connect(self, node=None):
        self.disconnect()
        self.node, self.connection_id = node or self.harness.active_node, next(self.harness.identifiers)
        self.harness.clients[self.connection_id] = self
        return self.call(control.Hello(self.client_id))

    def disconnect(self):
        if self.connection_id is not None:
            self.node.core.close_connection(self.connection_id)
            del self.harness.clients[self.connection_id]
        self.node = self.connection_id = None

    def send(self, request):
        """Connect if necessary, and return the `Outcome` that the answer will fill."""
        if self.node is None or self.node not in self.harness.nodes:
            self.connect()
        call_id = next(self.harness.identifiers)
        outcome = self._outcomes[call_id] = Outcome()
        encoded = msgspec.Raw(msgspec.msgpack.encode(request))
        call = control.Call(call_id, self.registry_id, self.seen_position, encoded, self.position_proof)
        self.node.core.receive_call(self.connection_id, self.role, call)
        self.harness.exchange_messages()
        return outcome

    def call(self, request):
        return self.send(request).get_reply()

    def wait_for_reply(self, request, timeout=30):
        outcome = self.send(request)
        self.harness.wait_until(lambda: outcome.reply is not None, timeout)
        return outcome.get_reply()

    def receive_answer(self, answer):
        if answer.registry_id is not None and self.registry_id in (None, answer.registry_id):
            self.registry_id, self.seen_position = answer.registry_id, max(self.seen_position, answer.position)
            if answer.position == self.seen_position:
                self.position_proof = answer.position_proof
        self._outcomes.pop(answer.call_id).reply = answer.reply

    def create_run(
        self, name="run", wedge_size=10, source=None, processor="processor", expected_frame_count=None, **fields
    ):
        run_id = self.call(control.ReserveRun(name, 0)).run_id
        source_run_id = source and source.run_id
        return self.call(
            control.CreateRun(
                run_id, name, processor, wedge_size, b"{}", {}, expected_frame_count, source_run_id, **fields
            )
        )

    def format_staged_run(self, name="run", stage_names=("index",), wedge_size=10, **fields):
        """Each stage has the processor of its own name."""
        ids = self.call(control.ReserveRun(name, 0, reserves_frame_set_id=True))
        stages = [
            control.NewStage(self.call(control.ReserveRun("stage", 0)).run_id, stage_name, stage_name, b"{}", {})
            for stage_name in stage_names
        ]
        fields |= {"stages": stages, "reserved_frame_set_id": ids.frame_set_id}
        return control.CreateRun(ids.run_id, name, "processor", wedge_size, b"{}", {}, **fields)

    def format_open(self, run, partition=None, previous_session_id=None):
        request_key = f"key-{next(self.harness.identifiers)}"
        return control.OpenSession(request_key, run.run_id, partition or Partition(), previous_session_id)

    def open_session(self, run, partition=None):
        return self.wait_for_reply(self.format_open(run, partition)).session_id

    def report_frames(self, session_id, numbers=(), salt=0, **fields):
        fields.setdefault("receipt_position", self.seen_position)
        return self.wait_for_reply(control.ReportFrames(session_id, pack_rows(create_rows(numbers, salt)), **fields))

    def confirm_reports(self, session_id, **fields):
        """Send a report that was built after every call so far."""
        for _ in range(2):
            self.report_frames(session_id, **fields)

    def save_frames(self, run, numbers, holders=(0, 1)):
        session_id = self.open_session(run)
        self.harness.store_frames(run, session_id, numbers, holders)
        self.report_frames(session_id, numbers, is_final=True)
        return session_id

    def finish_run(self, run, frame_count=None, **fields):
        return self.wait_for_reply(control.FinishRun(run.run_id, frame_count, **fields))

    def get_status(self, run):
        return self.wait_for_reply(control.GetRunStatus(run.run_id, 100)).status

    def get_cluster_status(self):
        return self.wait_for_reply(control.GetClusterStatus()).status

    def format_claim(self, wait_seconds=0, duration=10, fingerprint="v1", request_key=None, **fields):
        request_key = request_key or f"key-{next(self.harness.identifiers)}"
        return control.ClaimWedge(
            request_key, self.client_id, "processor", fingerprint, duration, wait_seconds, **fields
        )

    def claim_wedge(self, **fields):
        return self.wait_for_reply(self.format_claim(**fields), timeout=100)

    def format_commit(self, grant, payload=b"result", counters=None, **fields):
        pointer = ObjectPointer.create(grant.run_id, grant.token, payload)
        self.harness.store_object(pointer)
        return control.CommitResult(grant.wedge_index, pointer, counters or {}, **fields)

    def format_inline_commit(self, grant, payload=b"result"):
        pointer = ObjectPointer.create(grant.run_id, grant.token, payload)
        return control.CommitResult(grant.wedge_index, pointer, payload=payload)

    def claim_wedges(self, wedge_count, **fields):
        reply = self.claim_wedge(wedge_count=wedge_count, **fields)
        return [reply, *reply.further_grants] if isinstance(reply, control.Grant) else []

    def commit_result(self, grant, **fields):
        return self.wait_for_reply(self.format_commit(grant, **fields))

    def release_lease(self, grant, error=None):
        return self.call(control.ReleaseLease(grant.run_id, grant.wedge_index, grant.token, error))

    def renew_lease(self, grant):
        return self.call(control.RenewLease(grant.run_id, grant.wedge_index, grant.token))

    def store_first_part(self, run):
        """Complete `run`, and return its first packed part, which is stored while its job still waits for that."""
        self.finish_run(run)
        requests = self.harness.archive_requests = []
        self.complete_wedges()
        self.harness.wait_until(lambda: requests, timeout=2 * PACK_DELAY)
        self.harness.store_object(requests[0].pointer)
        return requests[0].pointer

    def complete_wedges(self):
        while isinstance(grant := self.claim_wedge(wait_seconds=0.1), control.Grant):
            self.commit_result(grant, counters={"hits": 1})


class ModelReceiver:
    def __init__(self, harness, info):
        self.harness, self.info = harness, info
        self.client = ModelClient(harness, info.name)
        self.rows = {}  # By series, then by number.
        self.corrupt, self.quarantined = (
            {},
            {},
        )  # By series. A corrupt record is in `rows` until it is verified.
        self.used_bytes, self.earlier_registry_bytes = 0, {}
        self.disk_id, self.free_bytes = f"disk-{info.name}", 1 << 40
        self.is_running, self.accepts_repair = True, True
        self.unreadable_collection_ids, self.entry_overheads = [], {}
        self.lists_failed_disk = False
        self.known_disks, self.known_receivers = control.KnownDisks(), control.KnownReceivers()
        self.other_disks = {}  # Mount points by disk id.
        self.mount_point, self.boot_id, self.has_configured_domain = "/nvme0", "", False
        self.directive, self.applied_position, self.corrupt_record_count = None, Position(), 0
        self._start_stream()

    def _start_stream(self):
        self._stream_key, self._sequence, self._reported = f"stream-{next(self.harness.identifiers)}", 0, {}
        self._descriptions, self._confirmed_ids = [], []

    def stop(self):
        self.is_running = False
        self.client.disconnect()

    def start(self, is_wiped=False):
        self.is_running, self.applied_position = True, Position()
        self._start_stream()
        if is_wiped:
            self.rows, self.disk_id = {}, f"disk-{next(self.harness.identifiers)}"
            self.known_disks, self.known_receivers = control.KnownDisks(), control.KnownReceivers()

    def store_rows(self, series, rows):
        self.quarantined.get(series, BitMap()).difference_update(BitMap(row[0] for row in rows))
        self.rows.setdefault(series, {}).update({row[0]: row for row in rows})

    def sync(self):
        current = {series: BitMap(rows) for series, rows in self.rows.items()}
        health = ReceiverHealth(
            disk_ids=[self.disk_id, *self.other_disks],
            used_bytes=self.used_bytes,
            free_bytes=self.free_bytes,
            written_bytes=0,
            read_bytes=0,
            repaired_bytes=0,
            corrupt_record_count=self.corrupt_record_count,
            connection_count=0,
            problem=None,
            accepts_frames=not (self.directive and self.directive.disk_refusal),
            earlier_registry_bytes=self.earlier_registry_bytes,
        )
        added, removed = subtract_inventories(current, self._reported), subtract_inventories(self._reported, current)
        fields = (self._stream_key, self._sequence, added, removed, True, self.applied_position, health)
        reports = (self._descriptions, [], self._confirmed_ids, subtract_inventories(self.quarantined, {}))
        mount_points = {self.disk_id: self.mount_point} | self.other_disks
        identity = ([], mount_points, self.boot_id, self.has_configured_domain)
        directive = self.client.send(
            control.SyncReceiver(
                self.info,
                *fields,
                *reports,
                *identity,
                unreadable_collection_ids=self.unreadable_collection_ids,
                entry_overheads=self.entry_overheads,
                known_disks=self.known_disks,
                lists_failed_disk=self.lists_failed_disk,
                known_receivers=self.known_receivers,
            )
        ).reply
        if not isinstance(directive, control.ReceiverDirective):
            self.client.disconnect()
            self._start_stream()
            return
        self._sequence, self._reported = self._sequence + 1, current
        if directive.needs_full_inventory:
            self._start_stream()
        self._apply_directive(directive)

    def _apply_directive(self, directive):
        self.directive, self.applied_position = directive, self.client.seen_position
        self.known_disks = directive.known_disks
        self.known_receivers = directive.known_receivers or self.known_receivers
        deleted_ids = directive.deleted_collection_ids
        self.rows = {series: rows for series, rows in self.rows.items() if series.collection_id not in deleted_ids}
        self._descriptions = [RecordTable(item.series, pack_rows(self.get_rows(item))) for item in directive.describe]
        self._confirmed_ids = []
        runners = {control.Copy: self._copy_rows, control.Verify: self._verify_rows, control.Drop: self._drop_rows}
        for task in directive.tasks:
            runners[type(task)](task, task.records.series, task.records.decode_numbers())

    def _copy_rows(self, task, series, _):
        source = next(receiver for receiver in self.harness.receivers if receiver.info.name == task.source)
        if source.is_running and self.accepts_repair:
            self.store_rows(series, rows := source.get_rows(task.records))
            self.used_bytes += sum(row[1] for row in rows)
            self.free_bytes -= sum(row[1] for row in rows)

    def _verify_rows(self, task, series, numbers):
        corrupt_numbers = numbers & self.corrupt.get(series, BitMap())
        bitmaps.remove_numbers(self.corrupt, series, corrupt_numbers)
        for number in corrupt_numbers:
            del self.rows[series][number]
            self.quarantined.setdefault(series, BitMap()).add(number)
        if len(self.get_rows(task.records)) == len(numbers):
            self._confirmed_ids.append(task.task_id)

    def _drop_rows(self, _, series, numbers):
        self.quarantined.get(series, BitMap()).difference_update(numbers)
        for number in numbers:
            self.rows.get(series, {}).pop(number, None)

    def get_rows(self, records):
        rows = self.rows.get(records.series, {})
        return [rows[number] for number in records.decode_numbers() if number in rows]


def subtract_inventories(first, second):
    differences = {series: numbers - second.get(series, BitMap()) for series, numbers in first.items()}
    return [RecordSet.create(series, numbers) for series, numbers in differences.items() if numbers]


class Harness:
    def __init__(self, domains="abc", node_count=1, operation_limit=2000, **settings):
        self.now = 1000.0
        self.identifiers = itertools.count(1)
        self.store = MemoryStore()
        self.clients = {}
        self.archive_objects, self.is_archive_reachable, self.archive_requests = {}, True, None
        infos = [ReceiverInfo(f"receiver-{index}", "host", 1 + index, domain) for index, domain in enumerate(domains)]
        self._settings, self._operation_limit = (
            Settings(infos, REPAIR_DELAY, PACK_DELAY, b"key", **DEFAULT_SETTINGS | settings),
            operation_limit,
        )
        self.receivers = [ModelReceiver(self, info) for info in infos]
        self.nodes = []
        self.archives = {}  # The files of `ModelArchiver`, by path.
        for index in range(node_count):
            self.start_node(f"coordinator-{index}")
        self.advance_time(0.5)

    @property
    def active_node(self):
        active_nodes = [node for node in self.nodes if node.core.is_active and not node.is_paused]
        return max(active_nodes, key=lambda node: node.core.head.position, default=None)

    def create_client(self, client_id=None, role=Role.ADMIN):
        return ModelClient(self, client_id or f"client-{next(self.identifiers)}", role)

    def start_node(self, name):
        core = CoordinatorCore(name, self._settings, f"seed-{next(self.identifiers)}", self._operation_limit)
        core.advance_time(self.now, self.now)
        self.nodes.append(Node(name, core))
        self.exchange_messages()
        return self.nodes[-1]

    def restart_coordinator(self):
        """Replace the active coordinator, and check that its successor loads the same durable state."""
        node = self.active_node
        self.nodes.remove(node)
        successor = self.start_node(node.name)
        assert describe_durable_state(successor.core.machine) == describe_durable_state(node.core.machine)

    def store_frames(self, run, session_id, numbers, holders=(0, 1), salt=0):
        for index in holders:
            self.receivers[index].store_rows(Series(run.frame_set_id, session_id), create_rows(numbers, salt))

    def store_object(self, pointer):
        for receiver in [receiver for receiver in self.receivers if receiver.is_running][:2]:
            receiver.store_rows(pointer.series, [pointer.row])

    def list_holders(self, series, number):
        return [index for index, receiver in enumerate(self.receivers) if number in receiver.rows.get(series, {})]

    def advance_time(self, seconds):
        for _ in range(round(seconds / STEP)):
            self.now += STEP
            for node in self.nodes:
                if not node.is_paused:
                    node.core.advance_time(self.now, self.now)
            self.exchange_messages()
            if round(self.now / STEP) % 4 == 0 and (node := self.active_node):
                for receiver in self.receivers:
                    if receiver.is_running and node.is_store_reachable and node.core.is_active:
                        if receiver.client.node is not node:
                            receiver.client.connect(node)
                        receiver.sync()
                if node.core.is_active:
                    check_invariants(node.core.machine)

    def wait_until(self, condition, timeout=30):
        """Return the virtual time that it took."""
        start_time = self.now
        while not condition():
            assert self.now - start_time < timeout, "the condition did not become true"
            self.advance_time(STEP)
        return self.now - start_time

    def exchange_messages(self):
        for node in self.nodes:
            while not node.is_paused:
                outputs = node.core.take_outputs()
                if node.is_store_reachable:
                    outputs, node.store_requests = node.store_requests + outputs, []
                if not outputs:
                    break
                for output in outputs:
                    self._execute_output(node, output)

    def _execute_output(self, node, output):
        if isinstance(output, SendAnswer):
            self.clients[output.connection_id].receive_answer(control.answer_decoder.decode(output.data[PREFIX_SIZE:]))
        elif isinstance(output, CloseConnection):
            self.clients[output.connection_id].disconnect()
        elif isinstance(output, ReadPart | WritePart):
            if self.archive_requests is None:
                self.transfer_archive(node, output)
            else:
                self.archive_requests.append(output)
        elif node.is_store_reachable:
            node.core.finish_store_request(output, self.store.execute(output))
        else:
            node.store_requests.append(output)

    def transfer_archive(self, node, request):
        if not self.is_archive_reachable:
            node.core.finish_part_request(request, UnavailableError("no receiver answered"))
            return
        if isinstance(request, WritePart):
            self.archive_objects[request.pointer] = request.payload
            self.store_object(request.pointer)
        node.core.finish_part_request(request, self.archive_objects[request.pointer])
