"""Copies, verifies and drops records, as the coordinator directs."""

import logging
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import AbstractContextManager, ExitStack
from functools import partial

from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.flow.scheduler import Resource, TrafficClass
from wedgeline.observability import LoggingExecutor
from wedgeline.protocol import data
from wedgeline.protocol.control import Copy, Drop, ReplicaTask, Verify
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import RecordSet, Row, Series, pack_rows, unpack_rows
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.incoming import IncomingEntry
from wedgeline.receiver.tasks import TaskTracker
from wedgeline.rpc.connection_pool import ConnectionPool, receive_reply
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error

logger = logging.getLogger(__name__)

THREAD_COUNT = 4  # More transfers than this take a share of a full link that delays frames.
BATCH_BYTES = 2 << 20
# A task fetches its next batch while at most this many bytes wait for their sync, so a slow sync does not limit it.
MAX_UNSYNCED_BYTES = 16 << 20
COPY_POOL_SHARE = 0.25  # Forwarded frames need the same pool, so the unsynced batches may fill only this share of it.
SOURCE_SILENCE_TIMEOUT = 5.0
SOURCE_QUEUE_TIMEOUT = 20.0  # This timeout is below the coordinator's timeout for progress, which blames this receiver.


class Repairer:
    def __init__(self, context: ReceiverContext, tracker: TaskTracker, on_task_ended: Callable[[], None]) -> None:
        self._context = context
        self._tracker = tracker
        self._on_task_ended = on_task_ended
        self._connections = ConnectionPool(context.credential)
        # A drop frees space for ingest, so it must not wait behind the tasks that yield to ingest.
        self._copy_executor = LoggingExecutor(THREAD_COUNT, "repair")
        self._verify_executor = LoggingExecutor(1, "confirm")
        self._drop_executor = LoggingExecutor(1, "drop")

    def start_task(self, task: ReplicaTask, position: Position) -> None:
        """`position` is that of the directive with `task`."""
        match task:
            case Copy():
                self._copy_executor.submit(self._run_copy, task)
            case Verify():
                self._verify_executor.submit(self._run_verification, task)
            case Drop():
                self._drop_executor.submit(self._run_drop, task, position)

    def _run_drop(self, task: Drop, position: Position) -> None:
        try:
            self._context.store.binding.sync_position(position)
            self._context.store.drop_records(task.records.series, task.records.decode_numbers(), task.disk_ids)
        except StorageError as error:
            logger.warning("drop failed", extra={"error": str(error)})
        finally:
            self._tracker.finish_drop(task, self._select_held)

    def _select_held(self, series: Series, numbers: BitMap) -> BitMap:
        return BitMap(row[0] for row in self._list_rows(series, numbers))

    def _list_rows(self, series: Series, numbers: BitMap) -> list[Row]:
        return unpack_rows(self._context.store.describe(series, numbers, len(numbers)))

    def _run_verification(self, task: Verify) -> None:
        series, numbers, valid_numbers = task.records.series, task.records.decode_numbers(), BitMap()
        try:
            for rows in _split_rows(self._list_rows(series, numbers)):
                with self._run_operation(Resource.DISK, rows):
                    valid_numbers |= self._context.store.verify_records(series, BitMap(row[0] for row in rows))
        except StorageError as error:
            logger.warning("verification failed", extra={"error": str(error)})
        finally:
            self._tracker.finish_task(task, is_confirmed=valid_numbers == numbers)
            self._on_task_ended()

    def _run_copy(self, task: Copy) -> None:
        try:
            self._copy_records(task)
        except CONNECTION_ERRORS as error:  # The coordinator sees what is still missing, and plans again.
            logger.warning("repair task failed", extra={"source": task.source, "error": describe_error(error)})
        finally:
            self._tracker.finish_task(task)
            self._on_task_ended()

    def _copy_records(self, task: Copy) -> None:
        """Return, or raise, only when every write has ended: the next message then lists all that the task stored."""
        byte_limit = min(COPY_POOL_SHARE * self._context.copy_pool.size / THREAD_COUNT, MAX_UNSYNCED_BYTES)
        writes: deque[tuple[int, Future[None]]] = deque()
        try:
            for write in self._iter_writes(task):
                writes.append(write)
                while sum(size for size, _ in writes) > byte_limit or (writes and writes[0][1].done()):
                    writes.popleft()[1].result()
            while writes:
                writes.popleft()[1].result()
        finally:
            wait([future for _, future in writes])

    def _iter_writes(self, task: Copy) -> Iterator[tuple[int, Future[None]]]:
        """Fetch one batch at a time, start its write, and yield its size and that write."""
        source = self._context.admission.find_receiver(task.source)
        series, numbers = task.records.series, task.records.decode_numbers()
        registry_id = self._context.store.binding.registry_id
        while numbers and source:
            describe = partial(_describe_records, RecordSet.create(series, numbers))
            rows = self._connections.run_exchange(source, SOURCE_SILENCE_TIMEOUT, describe, registry_id)
            if not rows:
                return
            for batch_rows in _split_rows(rows):
                fetch = partial(self._fetch_entry, series, batch_rows)
                with ExitStack() as operation:
                    operation.enter_context(self._run_operation(Resource.INBOUND_LINK, batch_rows))
                    if not (
                        entry := self._connections.run_exchange(source, SOURCE_SILENCE_TIMEOUT, fetch, registry_id)
                    ):
                        continue
                    write = entry.store_entry(is_repair=True)
                    write.add_done_callback(partial(self._finish_write, operation.pop_all(), entry.size))
                yield entry.size, write
            numbers -= BitMap(row[0] for row in rows)

    def _finish_write(self, operation: ExitStack, size: int, write: Future[None]) -> None:
        """The operation has lasted until now, so that its window also limits what repair queues for the disk."""
        with operation:
            if not write.exception():
                self._context.add_total("repaired_bytes", size)

    def _run_operation(self, resource: Resource, rows: list[Row]) -> AbstractContextManager[object]:
        return self._context.scheduler.run_operation(TrafficClass.REPAIR, resource, sum(row[1] for row in rows))

    def _fetch_entry(self, series: Series, rows: list[Row], connection: Connection) -> IncomingEntry | None:
        connection.send_message(data.ReadRecords(series.collection_id, series.origin, pack_rows(rows), is_repair=True))
        table = receive_reply(connection, data.Records, SOURCE_QUEUE_TIMEOUT).table
        if not table:
            return None
        return IncomingEntry(self._context, connection, self._context.copy_pool, series, table, SOURCE_SILENCE_TIMEOUT)


def _describe_records(records: RecordSet, connection: Connection) -> list[Row]:
    connection.send_message(data.DescribeRecords(records))
    return unpack_rows(receive_reply(connection, data.Records, SOURCE_QUEUE_TIMEOUT).table)


def _split_rows(rows: list[Row]) -> Iterator[list[Row]]:
    start = size = 0
    for index, row in enumerate(rows):
        if size + row[1] > BATCH_BYTES and index > start:
            yield rows[start:index]
            start, size = index, 0
        size += row[1]
    yield rows[start:]
