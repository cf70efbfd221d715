"""One coordinator, without I/O: takeover, loading, batches and their confirmation, and the rollback detector.

    STANDBY ──▶ TAKING_OVER ──▶ LOADING ──▶ ACTIVE ──▶ HALTED
       ▲─────────────┴─────────────┴──────────┴──────────┘ etcd has another head

Rules:
- At most one transaction is in flight. It is conditional on the head that this coordinator wrote last, and after a
  timeout the identical transaction is sent again. A permanent refusal discards the state instead.
- An answer that depends on state leaves only when its batch is confirmed. A deposed coordinator confirms nothing.
- Records are served only if they match the digest in the head. Otherwise each etcd member is read in turn. If none
  matches, only a load that can name the damaged records, and skip them, is served.
- A position that a client has seen, and that the history lacks, halts the registry. Nothing clears a halt: a halted
  coordinator serves again only when etcd has another head, from the newest disks or from a reset.
- Service time, on which everything expires, stops while a batch is overdue or this process is stalled.

The driver calls `advance_time` before other events and at least every `TICK_INTERVAL`, and `take_outputs` after them
and at `deferral_deadline`. It reports the outcome of each store and part request exactly once, in any order, with the
same request object.
"""

import copy
import enum
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import get_args

import msgspec

from wedgeline.config import Role
from wedgeline.errors import (
    AuthenticationError,
    InvalidRequestError,
    ProtocolError,
    RegistryMismatchError,
    RegistryResetError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.migration import registry_state
from wedgeline.protocol import control
from wedgeline.protocol.codec import PREFIX_SIZE, decode_message, encode_message, encode_value
from wedgeline.protocol.messages import Failure, Position, describe_reset
from wedgeline.protocol.records import ID_COUNTER_BITS
from wedgeline.registry import election, schema
from wedgeline.registry.batches import BATCH_OPERATION_LIMIT, Batch, BatchQueue
from wedgeline.registry.clock import Clock
from wedgeline.registry.damaged_records import REMEDY, DamagedRecords, LoadError
from wedgeline.registry.digest import RecordDigest
from wedgeline.registry.machine import HandlerError, StateMachine
from wedgeline.registry.model.packed_parts import ReadPart, WritePart
from wedgeline.registry.quota import QUOTA_HINT
from wedgeline.registry.state import Settings, State, StoreStatus
from wedgeline.registry.store import HeadValue, Page, ReadHead, ReadPage, StoreRequest, StoreResult, Transaction

TICK_INTERVAL = 0.025
TIMER_INTERVAL = 0.04
CLAIM_INTERVAL = 0.015  # Each such interval answers up to 260 parked claims.
HEARTBEAT_INTERVAL = 0.1
DEFERRAL_SECONDS = 0.02  # A deferrable batch starts this long after the start of the previous transaction.
OVERDUE_SECONDS = 0.25  # Service time stops when a batch or a tick is this late.
OUTAGE_SECONDS = 1.0  # After a delay this long, every timer gets a full term.
MIN_SUSPENSION_TIMEOUT = 3.0
MAX_SUSPENSION_TIMEOUT = 10.0
RELAY_REPORT_DELAY = 1.0  # A relay that lasts this long was not caused by a merely slow handshake.
# etcd limits a read only by its count of keys, so each page of a load takes its count from the sizes in the last one.
LOAD_PAGE_BYTES = 8 << 20
FIRST_PAGE_SIZE = 256
PAGE_GROWTH_FACTOR = 8
ID_COUNTER_LIMIT = 1 << (ID_COUNTER_BITS - 1)  # An epoch that has used this many ids is ended.

WORKER_REQUEST_TYPES = frozenset(get_args(control.WorkerRequest))
CONNECTION_REQUEST_TYPES = frozenset((control.Hello, control.Ping, control.OpenRelay))
LEASE_REQUEST_TYPES = frozenset((control.ClaimWedge, control.RenewLease, control.CommitResult, control.UpdateLeases))


class Phase(enum.StrEnum):
    STANDBY = "standby"
    TAKING_OVER = "taking over"
    LOADING = "loading"
    ACTIVE = "active"
    HALTED = "halted"


class SendAnswer(msgspec.Struct, frozen=True, gc=False):
    connection_id: int
    data: bytes  # The data is one framed `Answer`.


@dataclass(frozen=True, slots=True)
class CloseConnection:
    """The core has already forgotten the connection."""

    connection_id: int


@dataclass(frozen=True, slots=True)
class StartRelay:
    """Connect to `node_name` in the client's role, send `first_call`, and join the two connections for good."""

    connection_id: int
    node_name: str
    first_call: control.Call


Output = SendAnswer | CloseConnection | StartRelay | StoreRequest | ReadPart | WritePart


@dataclass(slots=True)
class InFlight:
    transaction: Transaction
    head: schema.Head
    batch: Batch | None  # The batch is None for a takeover.
    age: float = 0.0  # The age excludes stalls of this process.


@dataclass(slots=True)
class Load:
    revision: int
    # The first index is the member that this attempt reads, and later attempts read the others. None stands for any
    # member.
    member_indexes: Sequence[int | None]
    record_types: list[type[schema.Record]]  # These record types are still to be loaded.
    error: Exception | None = None  # This error is raised only if no other member has other records.


class CoordinatorCore:
    def __init__(
        self,
        node_name: str,
        settings: Settings,
        random_seed: str,
        operation_limit: int = BATCH_OPERATION_LIMIT,
        member_count: int = 1,
    ) -> None:
        """`random_seed` differs for each start of each node. `operation_limit` is the size at which a batch closes."""
        self._node_name = node_name
        self._settings = settings
        self._random_seed = random_seed
        self._operation_limit = operation_limit
        self._member_count = member_count
        self.phase = Phase.STANDBY
        # The halt is being persisted while this reason is set. In the phase HALTED, it has been persisted.
        self.halt_reason: str | None = None
        self.machine: StateMachine | None = None
        self.clock = Clock()
        self.store_status = StoreStatus()
        self.head: schema.Head | None = None  # This is the last head that this coordinator has read or written.
        self.revision = 0  # This is the etcd revision of this coordinator's last confirmed transaction.
        self.confirmed_batch_count = 0
        self.is_quota_exceeded = False  # The driver sets this flag, which is only displayed.
        self.head_problem: str | None = None  # The driver sets this text, which is only displayed.
        # This is the highest position that this coordinator has read as a standby or confirmed while active.
        self._seen_position = Position()
        self._detector = election.FailureDetector(node_name)
        self.busy_monitor = election.BusyMonitor()
        self._takeover_count = 0
        self._in_flight: InFlight | None = None
        self._read: ReadHead | ReadPage | None = None
        self._load = Load(0, [], [])
        self._restore_steps: Iterator[None] | None = None  # Every page is loaded, and these steps remain.
        # The digest covers the records that are loaded, or written by a batch that has started.
        self._digest = RecordDigest()
        # The loads since the last complete one have found these damaged records.
        self._damaged_records = DamagedRecords()
        # If the digest matched, the damaged records are as they were written, so every member has the same ones.
        self._damaged_digest_matched = False
        self._load_error: str | None = None  # This text describes the failure of the last load, until a load succeeds.
        self._part_requests: list[ReadPart | WritePart] = []
        self._is_store_reachable = False
        # A suspended coordinator is in the phase ACTIVE but cannot reach etcd, so clients are sent to look for a
        # successor.
        self._is_suspended = False
        self._suspension_timeout = MIN_SUSPENSION_TIMEOUT
        self._last_latency = 0.0  # The last confirmed batch has taken this many seconds.
        self._next_store_time = self._next_timer_time = self._next_claim_time = self._transaction_time = 0.0
        self.deferral_deadline: float | None = None  # `take_outputs` has deferred a batch or a step until this time.
        self._client_ids: dict[int, str] = {}  # This maps a connection id to its client id, from `Hello` on.
        # This maps a client id to its route number and its connection id.
        self._routes: dict[str, tuple[int, int]] = {}
        # This maps the id of each connection through a standby to the time at which it began.
        self._relay_times: dict[int, float] = {}
        self.worker_connection_ids: set[int] = set()  # These connections have claimed or held a lease.
        self._outputs: list[Output] = []

    @property
    def is_active(self) -> bool:
        return self.phase == Phase.ACTIVE and not self._is_suspended and self.halt_reason is None

    @property
    def accepts_calls(self) -> bool:
        """While this is false, the driver leaves calls unread. A suspended coordinator answers without a batch."""
        return not (self.is_active and self.machine and self.machine.state.batches.is_full)

    @property
    def stored_key_count(self) -> int:
        return self._digest.key_count

    @property
    def _active_machine(self) -> StateMachine | None:
        return self.machine if self.phase == Phase.ACTIVE else None

    # Time

    def advance_time(self, monotonic: float, wall: float) -> None:
        clock, in_flight, machine = self.clock, self._in_flight, self._active_machine
        elapsed = monotonic - clock.monotonic
        step = min(elapsed, OVERDUE_SECONDS)
        clock.monotonic = monotonic
        clock.wall = wall
        clock.service += min(step, max(OVERDUE_SECONDS - in_flight.age, 0.0)) if in_flight else step
        if in_flight:
            in_flight.age += step
        if machine is None:
            return
        if elapsed >= OUTAGE_SECONDS:
            machine.restart_timers()
        if in_flight and in_flight.age >= self._suspension_timeout and not self._is_suspended:
            self._is_suspended = True
            self._close_connections()

    def take_outputs(self) -> list[Output]:
        """Run the timers, start the next store request if it is due, and return what the driver has to do."""
        now, self.deferral_deadline = self.clock.monotonic, None
        if self._restore_steps:
            self._take_restore_step()
        is_overdue = self._in_flight is not None and self._in_flight.age >= OVERDUE_SECONDS
        if self.machine and self.is_active:
            if now >= self._next_timer_time and not is_overdue:
                self._next_timer_time, self._next_claim_time = now + TIMER_INTERVAL, now + CLAIM_INTERVAL
                self.machine.run_timers()
                relay_times = self._relay_times.values()
                self.store_status.relayed_client_count = sum(now - time >= RELAY_REPORT_DELAY for time in relay_times)
            elif now >= self._next_claim_time and not is_overdue:
                self._next_claim_time = now + CLAIM_INTERVAL
                self.machine.resume_claims()
            part_cache = self.machine.state.part_cache
            self._part_requests += part_cache.requests
            self._outputs += part_cache.requests
            part_cache.requests = []
        if self.phase in (Phase.STANDBY, Phase.HALTED) and self._read is None and now >= self._next_store_time:
            self._start_read(ReadHead())
        elif self.machine and self._restore_steps:
            self.deferral_deadline = now
            if self._in_flight is None and now >= self._next_store_time:
                self._start_batch(self.machine.state.batches.take_heartbeat())
        elif self.machine and self._in_flight is None:
            batches = self.machine.state.batches
            if batches.is_deferrable and not self.halt_reason and now < self._transaction_time + DEFERRAL_SECONDS:
                self.deferral_deadline = self._transaction_time + DEFERRAL_SECONDS
            elif not batches.is_empty or self.halt_reason or now >= self._next_store_time:
                self._start_batch(batches.take_batch())
        outputs, self._outputs = self._outputs, []
        return outputs

    # Connections

    def receive_call(self, connection_id: int, role: Role, call: control.Call) -> None:
        try:
            request = _decode_request(call)
            if type(request) not in WORKER_REQUEST_TYPES and role != Role.ADMIN:
                raise AuthenticationError(
                    f"the worker credential does not permit {type(request).__name__}; use the admin's cluster file"
                )
            if type(request) in CONNECTION_REQUEST_TYPES:
                self._answer_connection_request(connection_id, call, request)
                return
            if connection_id not in self._client_ids:
                raise ProtocolError("a connection must start with Hello")
        except WedgelineError as error:
            self._answer_at_once(connection_id, call.call_id, Failure.create(error))
            return
        if self.machine is None or not self.is_active:
            self._answer_at_once(connection_id, call.call_id, control.NotActive())
        elif call.registry_id not in (None, self.machine.state.head.registry_id):
            if isinstance(request, control.GetRegistryIdentity):
                self.machine.receive_request(connection_id, call.call_id, request)
            else:
                self.machine.refuse_call(connection_id, call.call_id, _describe_mismatch(call, self.machine.state.head))
        elif call.registry_id is not None and not self.machine.has_position(call.seen_position, call.position_proof):
            is_authentic = self.machine.position_proofs.is_authentic(call.seen_position, call.position_proof)
            if role == Role.ADMIN or is_authentic:
                self._start_halt(f"client {self._client_ids[connection_id]!r}", call.seen_position)
            else:
                refusal = AuthenticationError("seen_position is not in the registry's history, and has no valid proof")
                self.machine.refuse_call(connection_id, call.call_id, refusal)
        else:
            if type(request) in LEASE_REQUEST_TYPES:
                self.worker_connection_ids.add(connection_id)
            self.machine.receive_request(connection_id, call.call_id, request)

    def _answer_connection_request(self, connection_id: int, call: control.Call, request: control.Request) -> None:
        if isinstance(request, control.Hello):
            if request.epoch not in (None, self._describe_self().epoch):
                self._answer_at_once(connection_id, call.call_id, control.NotActive())
                return
            self._register_client(connection_id, request)
        if isinstance(request, control.OpenRelay) and (node_name := self._find_relay_target()):
            # The target gets `Ping`, which it answers itself, so no route has two relays.
            first_call = msgspec.structs.replace(call, request=msgspec.Raw(encode_value(control.Ping())))
            self.close_connection(connection_id)
            self._outputs.append(StartRelay(connection_id, node_name, first_call))
        else:
            padding = request.padding if isinstance(request, control.Ping) else b""
            pong = msgspec.structs.replace(self._describe_self(), padding=padding)
            self._answer_at_once(connection_id, call.call_id, pong)

    def recover_from_error(self, error: Exception) -> None:
        """Call after any other method has raised `error`. An unanswered call would be repeated to each successor."""
        if isinstance(error, HandlerError):
            self._answer_at_once(error.call.connection_id, error.call.call_id, error.failure)
        if self.phase == Phase.LOADING:
            self._load_error = f"its load of the registry failed: {error!r:.400}"
        self.step_down()

    def _register_client(self, connection_id: int, hello: control.Hello) -> None:
        if connection_id in self._client_ids:
            if self._client_ids[connection_id] != hello.client_id:
                raise ProtocolError("a connection cannot change its client_id")
            return
        route_number, previous_id = self._routes.get(hello.client_id, (hello.route_number, connection_id))
        if hello.route_number < route_number:
            raise ProtocolError(f"route_number is {hello.route_number}, but the client has route {route_number}")
        self._client_ids[connection_id] = hello.client_id
        self._routes[hello.client_id] = hello.route_number, connection_id
        if hello.is_relayed:
            self._relay_times[connection_id] = self.clock.monotonic
        if machine := self._active_machine:
            machine.open_connection(connection_id, hello.client_id)
        # A partitioned connection would otherwise get grants that nobody reads, and hide the death of the client.
        if hello.route_number > route_number:
            self._drop_connection(previous_id)

    def close_connection(self, connection_id: int, is_closed_by_peer: bool = True) -> None:
        client_id = self._client_ids.pop(connection_id, None)
        if client_id is None:
            return
        self._relay_times.pop(connection_id, None)
        self.worker_connection_ids.discard(connection_id)
        if client_id in self._routes and self._routes[client_id][1] == connection_id:
            del self._routes[client_id]
        if machine := self._active_machine:
            machine.close_connection(connection_id, is_closed_by_peer)

    def _drop_connection(self, connection_id: int) -> None:
        self.close_connection(connection_id, is_closed_by_peer=False)
        self._outputs.append(CloseConnection(connection_id))

    def _close_connections(self) -> None:
        for connection_id in list(self._client_ids):
            self._drop_connection(connection_id)

    def _find_relay_target(self) -> str:
        """Return the name of the active coordinator if this is a standby that knows it, or else an empty string."""
        if self.phase != Phase.STANDBY or self.head is None or self.head.node_name == self._node_name:
            return ""
        return self.head.node_name or ""

    def _answer_at_once(self, connection_id: int, call_id: int, reply: control.Reply) -> None:
        answer = control.Answer(
            call_id,
            reply,
            client_count=len(self._client_ids),
            busy_delay=self.clock.busy_delay,
            worker_busy_delay=self.clock.worker_busy_delay,
        )
        self._outputs.append(SendAnswer(connection_id, encode_message(answer)))

    def _describe_self(self) -> control.Pong:
        pong = control.Pong(False, 0)
        if head := self.head:
            pong = control.Pong(False, head.position.epoch, registry_id=head.registry_id, generation=head.generation)
        if self.is_active:
            return msgspec.structs.replace(pong, is_active=True, active_name=self._node_name)
        if self.phase == Phase.HALTED and self.halt_reason:
            detail = self.halt_reason
        elif self.is_quota_exceeded:
            detail = f"etcd has exceeded its quota; if that lasts, {QUOTA_HINT}"
        elif self._is_suspended or not self._is_store_reachable:
            detail = "it cannot reach a quorum of etcd"
            if self.head_problem:
                detail = f"it gets no usable answer from etcd ({self.head_problem})"
        else:
            detail = self.halt_reason or (self.head.halt_reason if self.head else None) or self.phase.value
            detail += f"; {self._load_error}" if self._load_error else ""
        return msgspec.structs.replace(pong, detail=detail, active_name=self._find_relay_target())

    # The store

    def finish_store_request(self, request: StoreRequest, result: StoreResult | None) -> None:
        """`result` is None after a timeout or an error, when the outcome of a transaction is unknown."""
        is_transaction = self._in_flight is not None and request is self._in_flight.transaction
        if not is_transaction and request is not self._read:
            return
        self._is_store_reachable = result is not None
        if result is None and isinstance(request, ReadPage) and request.member_index is not None:
            self._load_from_next_member()
        elif result is None:
            self._detector.record_failed_read()
            self._outputs.append(request)
        elif isinstance(result, Page):
            assert isinstance(request, ReadPage)
            self._load_page(request, result)
        elif is_transaction:
            self._finish_transaction(result)
        else:
            self._read = None
            self._observe_head(result)

    def abandon_load(self, request: StoreRequest) -> None:
        """The outcome of a `ReadPage` whose revision the store no longer has."""
        if request is self._read:
            self.step_down()

    def abandon_transaction(self, request: StoreRequest, reason: str) -> None:
        """The outcome of a `Transaction` that the store refuses permanently.

        Every unconfirmed call fails, because the one that caused the refusal would be repeated to each successor.
        """
        if self._in_flight is None or request is not self._in_flight.transaction:
            return
        answers = list(self._in_flight.batch.answers) if self._in_flight.batch else []
        while self.machine and not self.machine.state.batches.is_empty:
            answers += self.machine.state.batches.take_batch().answers
        failure = Failure.create(
            UnavailableError(f"the registry could not store this call or a concurrent one: {reason}")
        )
        for connection_id, data in answers:
            if connection_id in self._client_ids:
                self._answer_at_once(connection_id, control.answer_decoder.decode(data[PREFIX_SIZE:]).call_id, failure)
        self.step_down()

    def _start_read(self, request: ReadHead | ReadPage) -> None:
        self._read = request
        self._outputs.append(request)

    def _observe_head(self, result: HeadValue) -> None:
        earlier_head, previous = self.head, election.decode_head(result.value)
        self.head, self.phase, self.halt_reason = previous, Phase.STANDBY, None
        self._next_store_time = self.clock.monotonic + election.POLL_INTERVAL
        if earlier_head and previous and earlier_head.registry_id != previous.registry_id:
            self._seen_position = Position()
        if previous:
            self._seen_position = max(self._seen_position, previous.position)
        if previous and previous.halt_reason:
            self._enter_halt(previous.halt_reason)
        elif self._detector.observe_head(previous, result.revision, self.clock.monotonic):
            self._takeover_count += 1
            epoch = previous.position.epoch + 1 if previous else 1
            writer_id = f"{self._random_seed}-{self._takeover_count}"
            head = election.create_first_head(previous, epoch, writer_id, self._node_name)
            self.phase = Phase.TAKING_OVER
            takeover = election.create_takeover(result.value, head)
            self._start_transaction(InFlight(takeover, schema.decode_stored(takeover.new_head, schema.Head), None))

    def _start_batch(self, batch: Batch) -> None:
        assert self.head is not None
        head = msgspec.structs.replace(self.head, position=batch.position, halt_reason=self.halt_reason)
        if self.phase == Phase.ACTIVE and not self.halt_reason:  # A load writes nothing until it is complete.
            self._digest.apply_writes(batch.writes, batch.deleted_prefixes)
            head = msgspec.structs.replace(head, digest=self._digest.value)
        expected_head, new_head = schema.encode_stored(self.head), schema.encode_stored(head)
        transaction = Transaction(expected_head, new_head, batch.writes, batch.deleted_prefixes)
        if self.halt_reason:
            transaction, batch = Transaction(expected_head, new_head), Batch(batch.position)
        self.store_status.quota.written_bytes += batch.byte_count
        self._start_transaction(InFlight(transaction, head, batch))

    def _start_transaction(self, in_flight: InFlight) -> None:
        self._in_flight, self._transaction_time = in_flight, self.clock.monotonic
        self._next_store_time = self.clock.monotonic + HEARTBEAT_INTERVAL
        self.busy_monitor.record_transaction(in_flight.transaction, self.clock.monotonic)
        self._outputs.append(in_flight.transaction)

    def _finish_transaction(self, result: HeadValue) -> None:
        in_flight, self._in_flight = self._in_flight, None
        assert in_flight is not None
        if result.value != in_flight.transaction.new_head:
            self.step_down()
            self._observe_head(result)
            return
        self.head = in_flight.head
        self.revision = result.revision
        if in_flight.head.halt_reason:
            self.step_down()
            self._enter_halt(in_flight.head.halt_reason)
        elif in_flight.batch is None:
            self._start_loading(in_flight.head)
        else:
            self._finish_confirmed_batch(in_flight.batch, in_flight.age)

    def _finish_confirmed_batch(self, batch: Batch, latency: float) -> None:
        self.confirmed_batch_count += 1
        self.clock.store_delay, self._last_latency = min(latency, self._last_latency), latency
        machine = self._active_machine
        if machine is None or self.halt_reason:
            return
        self._seen_position = batch.position
        for connection_id, data in batch.answers:
            if held_size := machine.held_answer_sizes.pop(connection_id) - len(data):
                machine.held_answer_sizes[connection_id] = held_size
            if connection_id in self._client_ids:
                self._outputs.append(SendAnswer(connection_id, data))
        if latency >= OUTAGE_SECONDS:
            machine.restart_timers()
        # On a uniformly slow etcd, answers must still get out before their connections are closed.
        self._suspension_timeout = min(max(MIN_SUSPENSION_TIMEOUT, 3 * latency), MAX_SUSPENSION_TIMEOUT)
        self._is_suspended = False
        if machine.state.next_id % (1 << ID_COUNTER_BITS) >= ID_COUNTER_LIMIT:
            self.step_down()

    def step_down(self) -> None:
        """Discard everything that is not confirmed."""
        was_active = self.phase == Phase.ACTIVE
        self.phase = Phase.STANDBY
        self._is_suspended = False
        self.machine = self._in_flight = self._read = self._restore_steps = self.halt_reason = None
        self._part_requests = []
        self.busy_monitor.record_step_down()
        if was_active:
            self._close_connections()

    # Loading

    def _start_loading(self, head: schema.Head) -> None:
        """Heartbeats continue meanwhile, so that a long load is not taken for a failure."""
        self.phase = Phase.LOADING
        member_indexes = [None, *range(self._member_count), None] if self._member_count > 1 else [None]
        self._start_load_attempt(head, BatchQueue(head.position, self._operation_limit), self.revision, member_indexes)

    def _start_load_attempt(
        self, head: schema.Head, batches: BatchQueue, revision: int, member_indexes: Sequence[int | None]
    ) -> None:
        state = State(head, self._settings, self.clock, batches)
        # Only the last attempt skips what earlier loads have met: a member that matches may have it intact.
        if len(member_indexes) == 1 or self._damaged_digest_matched:
            state.damaged_records = copy.deepcopy(self._damaged_records)
        self.machine = StateMachine(state, self.store_status)
        self._load, self._digest = Load(revision, member_indexes, list(registry_state.LOAD_ORDER)), RecordDigest()
        self._read_first_page()

    def _load_from_next_member(self) -> None:
        assert self.machine is not None
        state = self.machine.state
        self._start_load_attempt(state.head, state.batches, self._load.revision, self._load.member_indexes[1:])

    def _read_first_page(self) -> None:
        load = self._load
        prefix, page_size = load.record_types[0].format_key(), min(load.record_types[0].PAGE_SIZE, FIRST_PAGE_SIZE)
        self._start_read(ReadPage(prefix, prefix, page_size, load.revision, load.member_indexes[0]))

    def create_next_read(self, request: ReadPage, page: Page) -> ReadPage | None:
        """Return the next request for the records of `request`, if any. The driver may start it in advance."""
        if page.next_key is None or request is not self._read:
            return None
        fitting_count = LOAD_PAGE_BYTES * len(page.values) // max(sum(map(len, page.values.values())), 1)
        limit = min(max(fitting_count, 1), PAGE_GROWTH_FACTOR * request.limit, self._load.record_types[0].PAGE_SIZE)
        return replace(request, start_key=page.next_key, limit=limit)

    def _load_page(self, request: ReadPage, page: Page) -> None:
        machine, next_request, self._read = self.machine, self.create_next_read(request, page), None
        assert machine is not None
        load = self._load
        self._digest.apply_writes(page.values)
        try:
            if load.error is None:
                is_retry = self._load_error is not None
                machine.restore_page(load.record_types[0], page.values, is_retry, is_last_page=next_request is None)
        except Exception as error:
            load.error = error
        if next_request:
            self._start_read(next_request)
            return
        del load.record_types[0]
        if load.record_types:
            self._read_first_page()
            return
        if machine.state.head.digest not in (None, self._digest.value):  # It may cover the values before their damage.
            self._digest.apply_writes(machine.mirrors.intact_values)
        if machine.state.head.digest not in (None, self._digest.value) and len(load.member_indexes) > 1:
            self._load_from_next_member()
        else:
            self._finish_loading(machine)

    def _finish_loading(self, machine: StateMachine) -> None:
        self._damaged_records, digest = machine.state.damaged_records, machine.state.head.digest
        self._damaged_digest_matched = digest in (None, self._digest.value)
        if self._load.error:
            raise self._load.error
        if digest is not None and not self._damaged_digest_matched:
            if not self._damaged_records.errors:
                raise LoadError(f"a record is changed or missing on every etcd member that answers; {REMEDY}")
            self._digest.accept_damage(digest, self._damaged_records.errors)
        self._restore_steps = machine.iter_restore_steps()
        self._take_restore_step()

    def _take_restore_step(self) -> None:
        machine = self.machine
        assert machine is not None and self._restore_steps is not None
        for _ in self._restore_steps:
            return
        self._restore_steps = None
        machine.finish_restore()
        self._damaged_records, self._load_error = DamagedRecords(), None
        self.phase = Phase.ACTIVE
        for connection_id, client_id in self._client_ids.items():
            machine.open_connection(connection_id, client_id)
        if not machine.state.history.has_position(self._seen_position):
            self._start_halt(self._node_name, self._seen_position)

    def _start_halt(self, witness: str, position: Position) -> None:
        """The halt is a conditional write. If it fails, this coordinator was merely deposed, and nothing is lost."""
        self.halt_reason = election.describe_rollback(witness, position)
        self._close_connections()

    def _enter_halt(self, reason: str) -> None:
        """The positions since the rollback are not in the true history, and must not halt that when it returns."""
        self.phase, self.halt_reason, self._seen_position = Phase.HALTED, reason, Position()

    # Packed parts

    def finish_part_request(self, request: ReadPart | WritePart, outcome: bytes | WedgelineError) -> None:
        """`outcome` is the error, or else the payload that was read or written."""
        if self.machine is None or not any(request is pending for pending in self._part_requests):
            return
        self._part_requests.remove(request)
        if isinstance(request, ReadPart):
            self.machine.finish_part_read(request.pointer, outcome)
        else:
            self.machine.finish_part_write(request.pointer, not isinstance(outcome, WedgelineError))


def _describe_mismatch(call: control.Call, head: schema.Head) -> RegistryMismatchError:
    if head.generation:
        return RegistryResetError(describe_reset(str(call.registry_id)))
    return RegistryMismatchError(
        f"this node belongs to registry {call.registry_id!s:.64}, but the cluster file leads to registry "
        f"{head.registry_id}; check the addresses, or put back the registry's data directories"
    )


def _decode_request(call: control.Call) -> control.Request:
    """`call` has passed its checksum, so a field that does not decode is a malformed argument of the caller."""
    try:
        request: control.Request = decode_message(control.request_decoder, call.request)
    except ProtocolError as error:
        raise InvalidRequestError(str(error)) from None
    return request
