"""The receiver process.

An event loop holds every idle connection and reads its next request. Payloads move on blocking threads: one for each
write stream and each busy reader, and a bounded number for each other kind of request.
"""

import asyncio
import contextlib
import importlib.metadata
import logging
import os
import signal
import socket
import threading
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from wedgeline.config import IS_FREE_THREADED, ClusterConfig, Role
from wedgeline.errors import AuthenticationError, ProtocolError, RegistryResetError, UnavailableError, WedgelineError
from wedgeline.observability import configure_logging, flush_log, start_metrics_server
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.limits import MAX_DATA_HEADER_SIZE
from wedgeline.protocol.messages import Failure, describe_reset
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.receiver import reads
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.headers import read_frame_headers
from wedgeline.receiver.ingest import Ingest
from wedgeline.receiver.interpreter import replace_interpreter, restart_process
from wedgeline.receiver.objects import ObjectServer, can_write_without_waiting
from wedgeline.receiver.registry_link import RegistryLink
from wedgeline.receiver.request_queue import RequestQueue
from wedgeline.receiver.scrub import run_flushes, run_retries, run_scrub
from wedgeline.receiver.stored_data import serve_stored_data
from wedgeline.rpc.framing import read_message
from wedgeline.storage.store import Store
from wedgeline.transport.connection import Connection
from wedgeline.transport.listener import Listener
from wedgeline.transport.usage import sample_usage

logger = logging.getLogger(__name__)

MESSAGE_STALL_TIMEOUT = 2.0  # A peer that stops in the middle of a message loses its connection.
MAINTENANCE_INTERVAL = 0.1
# An idle reader keeps its thread for this long, because a pass through the event loop takes the GIL 15 times.
READER_IDLE_TIMEOUT = 0.25
MAX_STREAM_COUNT = 1024
REQUEST_THREAD_COUNT = 32

_REQUESTS_WITHOUT_REGISTRY = data.GetReceiverReport | data.StoredDataRequest


class Receiver:
    def __init__(self, cluster: ClusterConfig, name: str, create_store: Callable[..., Store]) -> None:
        config, credential = cluster.get_receiver(name), cluster.load_credential()
        self._listener = Listener(name, config.bind_host, config.port, credential, self._serve_connection)
        self._context = ReceiverContext(cluster, name, create_store)
        self._ingest = Ingest(self._context)
        self._objects = ObjectServer(self._context)
        self._link = RegistryLink(cluster, self._context, self._get_health)
        self._sender_streams = RequestQueue("stream", MAX_STREAM_COUNT)
        self._copy_streams = RequestQueue("copy-stream", MAX_STREAM_COUNT)  # Senders must not lock other receivers out.
        self._object_reads = RequestQueue("object-read", MAX_STREAM_COUNT)
        self._object_writes = RequestQueue("object-write", MAX_STREAM_COUNT)
        self._short_requests = RequestQueue("request", REQUEST_THREAD_COUNT)
        self._frame_reads = RequestQueue("read", MAX_STREAM_COUNT)  # Most of them wait for the scheduler.
        self._repair_reads = RequestQueue("repair-read", MAX_STREAM_COUNT)
        self._verifications = RequestQueue("verify", 2)
        self._stored_data_requests = RequestQueue("stored-data", REQUEST_THREAD_COUNT)
        self._version = importlib.metadata.version("wedgeline")
        start_metrics_server(config.bind_host, config.metrics_port, self._get_metrics)

    async def serve_until_signal(self) -> NoReturn:
        context = self._context
        tasks: list[Callable[[], None]] = [
            context.populate_pools,
            context.scheduler.run_polling,
            self._link.run_syncs,
            partial(run_flushes, context),
            partial(run_retries, context),
        ]
        for task in [*tasks, partial(run_scrub, context)] if context.config.scrub_rate else tasks:
            threading.Thread(target=_run_or_exit, args=(task,), daemon=True).start()
        is_stopping = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
        listening = asyncio.create_task(self._listener.serve_forever())
        while not is_stopping.is_set() and not listening.done() and not self._link.needs_restart:
            self._ingest.run_maintenance()
            self._objects.report_disk_progress()
            context.mark_stalled_reads()
            await asyncio.sleep(MAINTENANCE_INTERVAL)
        context.store.finish_appends()  # Other threads use the directories until the exit unlocks them.
        if self._link.needs_restart and not is_stopping.is_set():
            logger.info("restarting under the id of the registry")
            flush_log()
            restart_process()
        logger.info("stopped")
        flush_log()
        os._exit(0 if is_stopping.is_set() else 1)  # Threads that are blocked on peers hold nothing that needs saving.

    async def _serve_connection(self, tcp_socket: socket.socket, role: Role) -> None:
        connection = Connection(tcp_socket)
        connection.set_timeouts(MESSAGE_STALL_TIMEOUT, MESSAGE_STALL_TIMEOUT)
        read = partial(asyncio.get_running_loop().sock_recv, tcp_socket)
        read_request = partial(
            read_message, read, data.data_request_decoder, MAX_DATA_HEADER_SIZE, MESSAGE_STALL_TIMEOUT
        )
        try:
            request: data.DataRequest | None = await read_request()
            if has_selected_registry := isinstance(request, data.SelectRegistry):
                self._validate_registry_id(request.registry_id)
                await asyncio.get_running_loop().sock_sendall(tcp_socket, encode_message(data.RegistrySelected()))
                request = None
            while True:
                request = request or await read_request()
                if not has_selected_registry and not isinstance(request, _REQUESTS_WITHOUT_REGISTRY):
                    raise ProtocolError(f"a connection with {type(request).__name__} must start with SelectRegistry")
                queue, serve = self._route_request(connection, role, request)
                if queue is self._frame_reads:
                    request = await queue.run_request(tcp_socket, partial(self._serve_reader, connection, role, serve))
                elif isinstance(request, data.WriteObjects) and can_write_without_waiting(connection, request):
                    request = None
                    serve()
                    await asyncio.sleep(0)  # A read of the next request does not suspend if that has arrived.
                else:
                    request = None
                    await queue.run_request(tcp_socket, serve)
        except WedgelineError as error:
            with contextlib.suppress(OSError):
                tcp_socket.send(encode_message(Failure.create(error)))
            raise

    def _validate_registry_id(self, registry_id: str) -> None:
        """The id of a receiver changes only with a restart, so this check holds for the life of a connection."""
        binding = self._context.store.binding
        if registry_id in binding.earlier_registry_ids:
            raise RegistryResetError(describe_reset(registry_id))
        if registry_id != binding.registry_id:
            reason = self._context.admission.refusal or f"it belongs to registry {binding.registry_id}"
            raise UnavailableError(f"{self._context.name} does not serve registry {registry_id}: {reason}")

    def _serve_reader(self, connection: Connection, role: Role, serve: Callable[[], object]) -> data.DataRequest | None:
        """Serve frame reads for as long as they follow each other. Return a request of another kind."""
        queue = self._frame_reads
        while queue is self._frame_reads:
            serve()
            if queue.has_waiters or not connection.wait_until_readable(READER_IDLE_TIMEOUT):
                return None
            request: data.DataRequest = connection.receive_message(data.data_request_decoder, MAX_DATA_HEADER_SIZE)
            queue, serve = self._route_request(connection, role, request)
        return request

    def _route_request(
        self, connection: Connection, role: Role, request: data.DataRequest
    ) -> tuple[RequestQueue, Callable[[], object]]:
        context = self._context
        match request:
            case data.ReadRecords(is_repair=True):
                return self._repair_reads, partial(reads.schedule_read, context, connection, request)
            case data.ReadRecords(origin=None):
                return self._frame_reads, partial(reads.schedule_read, context, connection, request)
            case data.ReadRecords():  # Results and attachments come before every frame read.
                return self._object_reads, partial(self._objects.read_objects, connection, request)
            case data.ReadFrameHeaders():
                return self._frame_reads, partial(read_frame_headers, context, connection, request)
            case data.WriteObjects():
                self._objects.validate_write(role, request)
                return self._object_writes, partial(self._objects.write_objects, connection, request)
            case data.OpenWriteStream():
                if role != Role.ADMIN:
                    raise AuthenticationError("the worker credential cannot write frames; use the admin credential")
                queue = self._copy_streams if request.is_copy else self._sender_streams
                return queue, partial(self._ingest.serve_stream, connection, request)
            case data.DescribeRecords():
                return self._short_requests, partial(reads.describe_records, context, connection, request)
            case data.VerifyCollection():
                return self._verifications, partial(reads.verify_collection, context, connection, request)
            case data.GetReceiverReport():
                return self._short_requests, lambda: connection.send_message(self._create_report(request))
            case data.SelectRegistry():
                raise ProtocolError("SelectRegistry must be the first message of a connection")
            case _:
                if role != Role.ADMIN:
                    raise AuthenticationError(
                        f"the worker credential does not permit {type(request).__name__}; use the admin credential"
                    )
                return self._stored_data_requests, partial(serve_stored_data, context, connection, request)

    def _create_report(self, request: data.GetReceiverReport) -> data.ReceiverReport:
        context = self._context
        return data.ReceiverReport(
            self._version,
            context.admission.is_serving,
            context.store.binding.registry_id,
            self._link.seen_position,
            self._get_health(),
            sample_usage(context.store.get_pending_write_bytes()) if request.includes_usage else None,
            IS_FREE_THREADED,
            context.store.binding.generation,
            context.store.binding.is_of_other_cluster,
            context.store.binding.earlier_registry_ids,
            context.is_populating_pools,
        )

    def _get_health(self) -> ReceiverHealth:
        context = self._context
        space = context.store.get_space()
        refusal = self._ingest.get_refusal()
        return ReceiverHealth(
            disk_ids=context.store.disk_ids,
            used_bytes=space.used_bytes,
            free_bytes=space.free_bytes,
            written_bytes=context.totals["written_bytes"],
            read_bytes=context.totals["read_bytes"],
            disk_read_bytes=context.totals["disk_read_bytes"],
            repaired_bytes=context.totals["repaired_bytes"],
            corrupt_record_count=context.store.corrupt_record_count,
            connection_count=self._listener.connection_count,
            problem="; ".join(dict.fromkeys(filter(None, [space.problem, refusal]))) or None,
            accepts_frames=refusal is None,
            is_full=self._ingest.is_full,
            quarantined_record_count=sum(map(len, context.store.get_quarantined().values())),
            earlier_registry_bytes=context.store.segment_files.get_earlier_sizes(),
        )

    def _get_metrics(self) -> dict[str, float]:
        health = self._get_health()
        total_names = (
            "written_bytes written_frames read_bytes disk_read_bytes repaired_bytes scrubbed_bytes refused_batches "
            "spooled_bytes"
        )
        return {
            **{f"receiver_{name}_total": self._context.totals[name] for name in total_names.split()},
            "receiver_corrupt_records_total": health.corrupt_record_count,
            "receiver_quarantined_records": health.quarantined_record_count,
            "receiver_used_bytes": health.used_bytes,
            "receiver_free_bytes": health.free_bytes,
            "receiver_connections": health.connection_count,
            "receiver_queued_reads": self._context.scheduler.core.waiting_count,
            "receiver_accepts_frames": health.accepts_frames,
        }


def _run_or_exit(task: Callable[[], None]) -> None:
    """A receiver that has lost one of its threads must not keep accepting frames."""
    try:
        task()
    except Exception:
        logger.exception("a background thread failed")
        flush_log()
        os._exit(1)


def serve_receiver(cluster: ClusterConfig, name: str, create_store: Callable[..., Store] = Store) -> NoReturn:
    replace_interpreter()
    configure_logging(name)
    asyncio.run(Receiver(cluster, name, create_store).serve_until_signal())
