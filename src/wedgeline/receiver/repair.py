"""Copies records from other receivers, as the coordinator directs."""

import logging
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from pyroaring import BitMap

from wedgeline.protocol import data
from wedgeline.protocol.control import RepairTask
from wedgeline.protocol.records import RecordSet, Row, Series, pack_rows, unpack_rows
from wedgeline.receiver.congestion import TrafficClass
from wedgeline.receiver.context import IncomingEntry, ReceiverContext
from wedgeline.rpc.connection_pool import ConnectionPool, receive_reply
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error

logger = logging.getLogger(__name__)

THREAD_COUNT = 4
BATCH_BYTES = 8 << 20
SILENCE_TIMEOUT = 5.0


class Repairer:
    def __init__(self, context: ReceiverContext, on_task_ended: Callable[[], None]) -> None:
        self._context, self._on_task_ended = context, on_task_ended
        self._connections = ConnectionPool(context.credential)
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "repair")
        self.task_ids: set[int] = set()

    def add_task(self, task: RepairTask) -> None:
        if task.task_id not in self.task_ids:
            self.task_ids.add(task.task_id)
            self._executor.submit(self._run_task, task)

    def _run_task(self, task: RepairTask) -> None:
        try:
            self._copy_records(task)
        except CONNECTION_ERRORS as error:  # The coordinator sees what is still missing, and plans again.
            logger.warning("repair task failed", extra={"source": task.source, "error": describe_error(error)})
        finally:
            self.task_ids.discard(task.task_id)
            self._on_task_ended()

    def _copy_records(self, task: RepairTask) -> None:
        source = self._context.admission.find_receiver(task.source)
        series, numbers = task.records.series, task.records.decode_numbers()
        while numbers and source:
            describe = partial(_describe_records, RecordSet.create(series, numbers))
            rows = self._connections.run_exchange(source, SILENCE_TIMEOUT, describe)
            if not rows:
                return
            for batch_rows in _split_rows(rows):
                fetch = partial(self._fetch_entry, series, batch_rows)
                if entry := self._connections.run_exchange(source, SILENCE_TIMEOUT, fetch):
                    with self._context.arbiter.admit_operation(TrafficClass.REPAIR_WRITE, len(entry.payload)):
                        entry.store_and_wait(self._context, is_repair=True)
                    self._context.totals["repaired_bytes"] += len(entry.payload)
            numbers -= BitMap(row[0] for row in rows)

    def _fetch_entry(self, series: Series, rows: list[Row], connection: Connection) -> IncomingEntry | None:
        connection.send_message(data.ReadRecords(series.collection_id, series.origin, pack_rows(rows), is_repair=True))
        table = receive_reply(connection, data.Records).table
        return IncomingEntry(connection, self._context.copy_pool, series, table) if table else None


def _describe_records(records: RecordSet, connection: Connection) -> list[Row]:
    connection.send_message(data.DescribeRecords(records))
    return unpack_rows(receive_reply(connection, data.Records).table)


def _split_rows(rows: list[Row]) -> Iterator[list[Row]]:
    start = size = 0
    for index, row in enumerate(rows):
        if size + row[1] > BATCH_BYTES and index > start:
            yield rows[start:index]
            start, size = index, 0
        size += row[1]
    yield rows[start:]
