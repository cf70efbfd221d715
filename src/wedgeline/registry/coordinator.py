"""The coordinator process: connects `CoordinatorCore` to sockets, clocks, etcd and the receivers."""

import asyncio
import contextlib
import itertools
import logging
import secrets
import socket
import time
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import astuple
from functools import partial
from typing import NamedTuple

from wedgeline.config import ClusterConfig, Role
from wedgeline.errors import RegistryMismatchError, UnavailableError, WedgelineError
from wedgeline.health.findings import SEVERITIES
from wedgeline.health.metrics import compute_group_metrics, compute_status_metrics
from wedgeline.observability import MetricValue, start_metrics_server
from wedgeline.protocol.control import Call
from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.registry.connections import ClientConnection, TurnQueue, abort_slow_readers
from wedgeline.registry.core import TICK_INTERVAL, CloseConnection, CoordinatorCore, Phase, SendAnswer, StartRelay
from wedgeline.registry.etcd import EtcdStore, RevisionCompactedError, TransactionRefusedError
from wedgeline.registry.garbage_collection import collect_frozen_cycles, limit_collections
from wedgeline.registry.head_toucher import HeadToucher
from wedgeline.registry.machine import StateMachine
from wedgeline.registry.model.packed_parts import ReadPart, WritePart
from wedgeline.registry.relay import MAX_RELAY_HANDSHAKE_COUNT, relay_connection
from wedgeline.registry.state import Settings
from wedgeline.registry.store import Page, ReadHead, ReadPage, StoreRequest, StoreResult
from wedgeline.rpc.record_client import RecordClient
from wedgeline.thread_limit import retry_at_thread_limit
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection
from wedgeline.transport.listener import Listener

logger = logging.getLogger(__name__)

STATUS_INTERVAL = 1.0
MAX_METRICS_SHARE = 0.05  # The metrics that need a status take at most this share of the loop's time.
STANDBY_SILENCE_TIMEOUT = 5.0
GUARD_PROBE_INTERVAL = 5.0
COMPACTION_INTERVAL = 2.0  # etcd blocks writes while it compacts, for longer the more there is to discard.
COMPACTION_KEYS_PER_SECOND = 10_000  # It also scans every live key, so with many of them the interval is longer.
PART_TIMEOUT = 10.0
TIMER_RESOLUTION = 0.001  # A timer of uvloop can fire this much too early.


class GuardFindings(NamedTuple):
    corruption: dict[str, str]  # This maps a node name to what is wrong with its corrupt etcd member.
    generation: int  # This is the generation of the latest reset that a launch guard knows of.


GuardProbe = Callable[[], GuardFindings]  # A probe is a blocking call.


class Coordinator:
    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self._node = node = config.get_registry_node(node_name)
        self._peers = [peer for peer in config.registry_nodes if peer is not node]
        self._credential = credential = config.load_credential()
        receivers = [ReceiverInfo(entry.name, entry.host, entry.port, entry.domain) for entry in config.receivers]
        settings = Settings(receivers, config.repair_delay, config.pack_delay, credential.key)
        self._core = CoordinatorCore(node_name, settings, secrets.token_hex(16), member_count=len(self._peers) + 1)
        self._store = EtcdStore(config, node_name)
        self._toucher = HeadToucher(config, self._store, self._core.busy_monitor)
        self._records = RecordClient(credential, self._get_membership, get_down_names=self._get_down_names)
        self._listener = Listener(node_name, node.bind_host, node.port, credential, self._serve_connection)
        self._connections: dict[int, ClientConnection] = {}
        self._relay_tasks: dict[int, asyncio.Task[None]] = {}  # The tasks are keyed by connection id.
        self._connection_ids = itertools.count()
        self._tasks: set[asyncio.Task[None]] = set()
        self._prefetch: tuple[tuple[object, ...], asyncio.Task[Page]] | None = (
            None  # A `ReadPage`'s fields, and its task.
        )
        self._is_flush_scheduled = False
        self._deferral_timer: asyncio.TimerHandle | None = None
        self._relay_handshake_slots = asyncio.Semaphore(MAX_RELAY_HANDSHAKE_COUNT)
        self._turns = TurnQueue(lambda: self._core.accepts_calls)
        self._logged_state = (Phase.STANDBY, False)
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._metrics: dict[str, MetricValue] = {}
        self._health_metrics: dict[str, MetricValue] = {}
        self._health_time = 0.0  # `_health_metrics` is computed again from this time on.

    async def serve_forever(self, probe_guards: GuardProbe) -> None:
        start_metrics_server(self._node.bind_host, self._node.metrics_port, lambda: self._metrics)
        self._toucher.start()
        try:
            logger.info("started as a standby", extra={"port": self._node.port})
            for coroutine in (
                self._listener.serve_forever(),
                self._run_ticks(),
                self._watch_store(),
                retry_at_thread_limit(self._watch_standbys),
                self._watch_readers(),
                retry_at_thread_limit(lambda: self._watch_guards(probe_guards)),
                self._compact_store(),
            ):
                self._start_task(coroutine)
            await self._failure
        finally:
            await self._stop_tasks()

    async def _stop_tasks(self) -> None:
        self._failure.cancel()
        self._toucher.stop()
        for connection in self._connections.values():
            connection.abort()
        for task in self._tasks:
            task.cancel()
        self._records.close()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._store.close()

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> "asyncio.Task[None]":
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._reap_task)
        return task

    def _reap_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self._stop_serving(error)

    def _stop_serving(self, error: BaseException) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    # The core

    def _deliver_event(self, event: Callable[..., None] | None = None, *arguments: object) -> None:
        """Pass an event to the core. Its outputs are taken after the other events of this turn of the loop."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._call_core, self._flush_outputs)
        self._call_core(event, *arguments)

    def _call_core(self, event: Callable[..., None] | None, *arguments: object) -> None:
        if self._failure.done():
            return
        try:
            self._core.advance_time(time.monotonic(), time.time())
            if event:
                event(*arguments)
        except RegistryMismatchError as error:
            self._stop_serving(error)
        except Exception as error:
            logger.exception("the state machine failed; its state is loaded again from etcd")
            self._core.recover_from_error(error)

    def _flush_outputs(self) -> None:
        self._is_flush_scheduled = False
        core = self._core
        core.clock.queue_delay, core.clock.worker_queue_delay = self._turns.measure_delays()
        answers: dict[int, list[bytes]] = {}  # The answers are keyed by connection id.
        for output in core.take_outputs():
            if isinstance(output, SendAnswer):
                answers.setdefault(output.connection_id, []).append(output.data)
            else:
                self._send_answers(answers)
                self._execute_output(output)
        self._send_answers(answers)
        self._turns.resume_turns()
        if core.deferral_deadline is not None and self._deferral_timer is None:
            delay = core.deferral_deadline - time.monotonic() + TIMER_RESOLUTION
            self._deferral_timer = asyncio.get_running_loop().call_later(delay, self._end_deferral)
        if (core.phase, core.is_active) != self._logged_state:
            if core.machine is None and self._logged_state[0] in (Phase.LOADING, Phase.ACTIVE):
                # The delay lets the connections close first.
                asyncio.get_running_loop().call_later(TICK_INTERVAL, collect_frozen_cycles)
            self._logged_state = (core.phase, core.is_active)
            epoch = core.head.position.epoch if core.head else 0
            logger.info("phase changed", extra={"phase": core.phase.value, "is_active": core.is_active, "epoch": epoch})
            if core.phase == Phase.HALTED:
                logger.critical("the coordinator has halted", extra={"error": core.halt_reason})

    def _end_deferral(self) -> None:
        self._deferral_timer = None
        self._deliver_event()

    def _send_answers(self, answers: dict[int, list[bytes]]) -> None:
        """Write once to each connection, since a system call costs as much as a request. `answers` is emptied."""
        for connection_id, messages in answers.items():
            if connection := self._connections.get(connection_id):
                connection.send_answer(b"".join(messages))
        answers.clear()

    def _execute_output(self, output: CloseConnection | StartRelay | ReadPart | WritePart | StoreRequest) -> None:
        if isinstance(output, CloseConnection):
            if connection := self._connections.get(output.connection_id):
                connection.close()
        elif isinstance(output, StartRelay):
            self._start_relay(output)
        elif isinstance(output, ReadPart | WritePart):
            self._start_task(self._transfer_part(output))
        else:
            self._start_task(self._call_store(output))

    async def _run_ticks(self) -> None:
        while True:
            self._core.busy_monitor.record_turn(time.monotonic())
            self._deliver_event()
            await asyncio.sleep(TICK_INTERVAL)

    # Clients

    async def _serve_connection(self, tcp_socket: socket.socket, role: Role) -> None:
        connection_id = next(self._connection_ids)

        def pass_calls(calls: Iterable[Call]) -> None:
            for call in calls:
                self._core.receive_call(connection_id, role, call)
            connection.is_worker = connection.is_worker or connection_id in self._core.worker_connection_ids

        connection = self._connections[connection_id] = ClientConnection(
            role, partial(self._deliver_event, pass_calls), self._turns
        )
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, tcp_socket)
            await connection.closed.wait()
        finally:
            connection.abort()
            del self._connections[connection_id]
            del connection.receive_calls  # It refers to the connection, and no frozen cycle is collected.
            if relay_task := self._relay_tasks.pop(connection_id, None):
                relay_task.cancel()
            self._deliver_event(self._core.close_connection, connection_id)

    async def _watch_readers(self) -> None:
        while True:
            await asyncio.sleep(STATUS_INTERVAL)
            abort_slow_readers(self._connections.values())

    def _start_relay(self, relay: StartRelay) -> None:
        connection = self._connections.get(relay.connection_id)
        target = next((peer for peer in self._peers if peer.name == relay.node_name), None)
        if connection and target and relay.connection_id not in self._relay_tasks:
            coroutine = relay_connection(
                connection, target, self._credential, relay.first_call, self._relay_handshake_slots
            )
            self._relay_tasks[relay.connection_id] = self._start_task(coroutine)
        elif connection:
            connection.abort()

    # Standbys

    async def _watch_standbys(self) -> None:
        contact_times: dict[str, float] = {}
        while True:
            await asyncio.sleep(STATUS_INTERVAL)
            for peer in self._peers:
                with contextlib.suppress(*CONNECTION_ERRORS):
                    if self._core.is_active:
                        (await asyncio.to_thread(Connection.open, peer, self._credential)).close()
                    contact_times[peer.name] = time.monotonic()
                contact_times.setdefault(peer.name, time.monotonic())
            threshold = time.monotonic() - STANDBY_SILENCE_TIMEOUT
            self._core.store_status.silent_standbys = [
                name for name in contact_times if contact_times[name] < threshold
            ]

    # etcd

    async def _call_store(self, request: StoreRequest) -> None:
        result: StoreResult | None = None
        try:
            if isinstance(request, ReadHead):
                result = await self._store.read_head()
            elif isinstance(request, ReadPage):
                result = await self._read_page(request)
            else:
                result = await self._store.commit_transaction(request)
        except RevisionCompactedError:  # Another coordinator has reclaimed space during the load.
            self._deliver_event(self._core.abandon_load, request)
            return
        except TransactionRefusedError as error:
            logger.error("a batch is discarded; the state is loaded again from etcd", extra={"error": str(error)})
            self._deliver_event(self._core.abandon_transaction, request, str(error))
            return
        except UnavailableError as error:
            level = logging.DEBUG if isinstance(request, ReadHead) else logging.WARNING
            logger.log(level, "etcd request failed", extra={"request": type(request).__name__, "error": str(error)})
        self._deliver_event(self._core.finish_store_request, request, result)

    async def _read_page(self, request: ReadPage) -> Page:
        """Also start the next read, so that etcd works on that while the core loads this page."""
        prefetch, self._prefetch = self._prefetch, None
        if prefetch and prefetch[0] == astuple(request):
            page = await prefetch[1]
        else:
            page = await self._store.read_page(request)
        if next_request := self._core.create_next_read(request, page):
            task = asyncio.create_task(self._store.read_page(next_request))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())  # The load may end without it.
            self._prefetch = astuple(next_request), task
            await asyncio.sleep(TIMER_RESOLUTION)  # The request leaves only in later turns of the loop.
        return page

    async def _watch_store(self) -> None:
        status = self._core.store_status
        # This count is sampled one interval before a measurement, because etcd's sizes trail its writes.
        written_bytes = 0
        while True:
            reports_by_name = await self._store.measure_space()
            status.members = {name: report is not None for name, report in reports_by_name.items()}
            if reports := [report for report in reports_by_name.values() if report]:
                status.size_bytes = max(report.file_bytes for report in reports)
                status.quota.quota_bytes = min(filter(None, (report.quota_bytes for report in reports)), default=None)
                status.quota.record_measurement(max(report.used_bytes for report in reports), written_bytes)
            written_bytes = status.quota.written_bytes
            self._core.is_quota_exceeded = self._store.is_quota_exceeded
            self._core.head_problem = self._store.head_problem
            if self._node.metrics_port is not None:
                self._metrics = self._collect_metrics()
            await asyncio.sleep(STATUS_INTERVAL)

    async def _watch_guards(self, probe_guards: GuardProbe) -> None:
        """A standby probes too, so that its first status after a takeover is right."""
        while True:
            self._core.store_status.corrupt_members, generation = await asyncio.to_thread(probe_guards)
            self._store.generation = max(self._store.generation, generation)
            if self._core.head and self._core.head.generation < generation:  # Its members may still have a quorum.
                self._deliver_event(self._core.step_down)
            await asyncio.sleep(GUARD_PROBE_INTERVAL)

    async def _compact_store(self) -> None:
        """A successor loads at a later revision than any that this coordinator has written, so this is always safe."""
        while True:
            await asyncio.sleep(max(COMPACTION_INTERVAL, self._core.stored_key_count / COMPACTION_KEYS_PER_SECOND))
            if self._core.is_active:
                try:
                    await self._store.compact_history(self._core.revision)
                except UnavailableError as error:
                    logger.warning("etcd compaction failed", extra={"error": str(error)})

    # Receivers

    def _get_membership(self) -> Membership:
        machine = self._core.machine
        return machine.state.membership if machine else Membership(0, [])

    def _get_down_names(self) -> frozenset[str]:
        """The threads of part requests call this, so it copies the receivers in one step and changes nothing."""
        machine = self._core.machine
        receivers = list(machine.state.locations.receivers.values()) if machine else []
        return frozenset(receiver.info.name for receiver in receivers if receiver.is_reported_down)

    async def _transfer_part(self, request: ReadPart | WritePart) -> None:
        pointer = request.pointer
        outcome: bytes | WedgelineError
        try:
            if isinstance(request, ReadPart):
                outcome = await asyncio.to_thread(self._records.read_object, pointer, request.primaries, PART_TIMEOUT)
            else:
                outcome = request.payload
                arguments = (
                    pointer.collection_id,
                    pointer.object_id,
                    outcome,
                    request.primaries,
                    PART_TIMEOUT,
                )
                await asyncio.to_thread(self._records.write_object, *arguments)
        except WedgelineError as error:
            logger.warning("part request failed", extra={"request": type(request).__name__, "error": str(error)})
            outcome = error
        self._deliver_event(self._core.finish_part_request, request, outcome)

    def _collect_metrics(self) -> dict[str, MetricValue]:
        core = self._core
        metrics: dict[str, MetricValue] = {
            "coordinator_active": core.is_active,
            "coordinator_epoch": core.head.position.epoch if core.head else 0,
            "coordinator_connections": len(self._connections),
            "coordinator_relayed_connections": len(self._relay_tasks),
            "coordinator_batches_total": core.confirmed_batch_count,
            "etcd_size_bytes": core.store_status.size_bytes,
            "etcd_members_up": sum(core.store_status.members.values()),
        }
        if core.machine and core.is_active:
            state = core.machine.state
            state.run_index.apply_changes()
            metrics |= {
                "runs": len(state.runs),
                "sender_sessions": len(core.machine.sessions.active),
                "leases": len(core.machine.scheduler.leases),
                "waiting_claims": len(state.parked.list_claims(None)),
                "backlog_wedges": state.run_index.backlog_wedge_count,
                "failing_wedges": state.run_index.failing_wedge_count,
                "receivers_up": sum(receiver.is_readable for receiver in state.locations.receivers.values()),
                "under_replicated_records": sum(map(len, state.locations.under_replicated.values())),
                "lost_records": sum(map(len, state.locations.lost.values())),
            }
            if (start_time := time.monotonic()) >= self._health_time:
                self._health_metrics = _compute_health_metrics(core.machine)
                self._health_time = start_time + (time.monotonic() - start_time) / MAX_METRICS_SHARE
            return metrics | self._health_metrics
        self._health_time = 0.0
        return metrics


def _compute_health_metrics(machine: StateMachine) -> dict[str, MetricValue]:
    try:
        status = machine.overview.describe_cluster()
    except Exception:  # A defect in a health rule must not end each coordinator in turn.
        logger.exception("the health cannot be assessed")
        return {"health": max(SEVERITIES.values())}
    return {**compute_status_metrics(status), **compute_group_metrics(status)}


async def serve_coordinator(config: ClusterConfig, node_name: str, probe_guards: GuardProbe) -> None:
    """Serve until cancelled. Raise `RegistryMismatchError` if the registry has a later format."""
    limit_collections()
    await Coordinator(config, node_name).serve_forever(probe_guards)
