"""What the parts of one receiver share."""

import itertools
import operator
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager

import numpy as np
import xxhash

from wedgeline.config import IS_FREE_THREADED, ClusterConfig, ReceiverConfig
from wedgeline.errors import InvalidRequestError, StorageError, WedgelineError
from wedgeline.protocol.columns import list_checksums, list_numbers, split_payloads
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT, MAX_FRAME_SIZE, validate_range
from wedgeline.protocol.records import ROW, Series, compute_checksum
from wedgeline.protocol.tables import RecordArray, get_numbers, view_table
from wedgeline.receiver.admission import Admission
from wedgeline.receiver.cache import RecentEntries
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.scheduling import SchedulerDriver
from wedgeline.receiver.senders import SenderActivity
from wedgeline.storage import layout, watchdog
from wedgeline.storage.binding import compute_cluster_id
from wedgeline.storage.store import EntryLocation, Store
from wedgeline.transport.buffer_pool import Buffer, BufferPool
from wedgeline.transport.connection import Connection, is_local_host
from wedgeline.transport.memory import read_memory_limit

MINIMUM_POOL_SIZE = 16 << 20
INITIAL_POOL_SIZE = 2 << 30
HOST_MEMORY_SHARE = 0.25  # The pools of all receivers of a host together get this share of its memory.


def compute_pool_sizes(cluster: ClusterConfig, config: ReceiverConfig, memory_limit: int) -> tuple[int, int]:
    """Return the initial and the final size of a receiver's pools together."""
    if config.buffer_pool is not None:
        validate_range(f"buffer_pool of {config.name}", config.buffer_pool, MINIMUM_POOL_SIZE, 1 << 44)
        return config.buffer_pool, config.buffer_pool
    receiver_count = sum(other.host == config.host or is_local_host(other.host) for other in cluster.receivers)
    size_limit = max(int(memory_limit * HOST_MEMORY_SHARE / receiver_count), MINIMUM_POOL_SIZE)
    return min(INITIAL_POOL_SIZE, size_limit), size_limit


class ReceiverContext:
    def __init__(self, cluster: ClusterConfig, name: str, create_store: Callable[..., Store]) -> None:
        config = cluster.get_receiver(name)
        pool_size, pool_size_limit = compute_pool_sizes(cluster, config, read_memory_limit())
        self.config = config
        self.name = name
        self.credential = cluster.load_credential()
        self.admission = Admission(config.name)
        self.senders = SenderActivity()
        self.inventory = InventoryChanges()
        self.store = create_store(
            config.data_directories,
            result_reserve=config.result_reserve,
            capacity=config.capacity,
            on_change=self.inventory.record_change,
            cluster_id=compute_cluster_id(self.credential),
        )
        self.scheduler = SchedulerDriver(self.store.get_pending_write_bytes)
        # The pools are separate because their buffers are released by different events. A copy waits for the local
        # sync alone; with one pool, two primaries that forward to each other could fill it and deadlock.
        unit = min(pool_size // 16, 128 << 20)
        self.copy_pool = BufferPool(3 * unit)
        self.read_pool = BufferPool(2 * unit)
        self.object_pool = BufferPool(unit)
        self.ingest_pool = BufferPool(pool_size - 6 * unit, pool_size_limit - 6 * unit)
        self.cache = RecentEntries(self.ingest_pool)
        self.totals: Counter[str] = Counter()
        self._totals_lock = threading.Lock()
        self._read_start_times: dict[Buffer, float] = {}

    def add_total(self, name: str, amount: int) -> None:
        with self._totals_lock:
            self.totals[name] += amount

    @contextmanager
    def watch_disk_read(self, buffer: Buffer) -> Iterator[None]:
        self._read_start_times[buffer] = time.monotonic()
        try:
            yield
        finally:
            del self._read_start_times[buffer]

    def mark_stalled_reads(self) -> None:
        """Keep reads of the other disks from waiting for the buffers of reads that are older than `DISK_TIMEOUT`."""
        for buffer, start_time in self._read_start_times.copy().items():
            if time.monotonic() - start_time > watchdog.DISK_TIMEOUT:
                buffer.mark_stalled()

    def populate_pools(self) -> None:
        """Blocks until the cache has filled the initial pool, so that an idle receiver takes no more memory."""
        for pool in (self.copy_pool, self.ingest_pool, self.read_pool, self.object_pool):
            pool.populate()
        self.cache.has_filled_pool.wait()
        self.ingest_pool.grow()


def parse_table(table: bytes) -> tuple[RecordArray, int]:
    """Return the rows and the size of their payloads."""
    rows = view_table(table)
    payload_size = layout.get_payload_size(table)
    validate_range("the number of records in a batch", len(rows), 1, MAX_BATCH_RECORD_COUNT)
    validate_range("the size of a batch", payload_size, 0, MAX_FRAME_SIZE)
    return rows, payload_size


def receive_payloads(connection: Connection, table: bytes, buffer: memoryview) -> int | None:
    """Fill `buffer`, and return the number of the first record that does not match its checksum."""
    if len(table) == ROW.size and IS_FREE_THREADED:  # With a GIL, the handovers cost more than the cache saves.
        connection.receive_into(buffer, (hasher := xxhash.xxh3_64()).update)
        number, _, checksum = ROW.unpack(table)
        return None if hasher.intdigest() == checksum else int(number)
    connection.receive_into(buffer)
    mismatches = map(operator.ne, map(compute_checksum, split_payloads(table, buffer)), list_checksums(table))
    return next(itertools.compress(list_numbers(table), mismatches), None)


class IncomingEntry:
    """The payload of one batch, received directly into the buffer from which it is written to disk.

    The creator owns one reference to `buffer`.
    """

    def __init__(self, connection: Connection, pool: BufferPool, series: Series, table: bytes) -> None:
        self.series = series
        self.table = table
        self.rows, self.size = parse_table(table)
        self.buffer: Buffer = pool.allocate(layout.get_entry_size(len(self.rows), self.size))
        try:
            self._corrupt_number = receive_payloads(connection, table, self.create_payload_view())
        except BaseException:
            self.buffer.release()
            raise

    def create_payload_view(self) -> memoryview:
        start = layout.get_payload_offset(len(self.rows))
        return self.buffer.view[start : start + self.size]

    def check_checksums(self) -> WedgelineError | None:
        if self._corrupt_number is None:
            return None
        return InvalidRequestError(
            f"record {self._corrupt_number} does not match its checksum: it was damaged in "
            "transit, or a payload that was sent with copy=False has changed"
        )

    def store_and_wait(self, context: ReceiverContext, is_repair: bool) -> EntryLocation:
        """Verify and store the entry, and release its buffer."""
        try:
            if error := context.admission.check_write(self.series, is_repair) or self.check_checksums():
                raise error
            held_rows = view_table(context.store.describe(self.series, get_numbers(self.rows), len(self.rows)))
            if len(held_rows) and len(conflicts := np.setdiff1d(held_rows, self.rows)):
                raise InvalidRequestError(f"record {conflicts['number'][0]} is already stored with different bytes")
            outcome: Future[EntryLocation | StorageError] = Future()
            context.store.append(
                self.series, self.table, self.buffer.view, outcome.set_result, is_repair=is_repair, owner=self.buffer
            )
            if isinstance(location := outcome.result(), StorageError):
                raise location
        finally:
            self.buffer.release()
        context.add_total("written_bytes", self.size)
        if error := context.admission.check_write(self.series, is_repair):
            raise error
        return location
