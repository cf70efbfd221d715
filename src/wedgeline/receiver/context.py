"""What the parts of one receiver share."""

import bisect
import itertools
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future

import numpy as np
import xxhash

from wedgeline.config import Credential, ReceiverConfig
from wedgeline.errors import InvalidRequestError, StorageError, WedgelineError
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT, MAX_FRAME_SIZE, validate_range
from wedgeline.protocol.records import Series, compute_checksum
from wedgeline.protocol.tables import Mask, RecordArray, get_numbers, view_table
from wedgeline.receiver.admission import Admission
from wedgeline.receiver.arbiter import TrafficArbiter
from wedgeline.receiver.cache import RecentEntries
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.senders import SenderActivity
from wedgeline.storage import layout
from wedgeline.storage.store import EntryLocation, Store
from wedgeline.transport.buffer_pool import Buffer, BufferPool
from wedgeline.transport.connection import Connection

MINIMUM_POOL_SIZE = 16 << 20
CHUNK_SIZE = 512 << 10  # Fits the L2 cache. journal/receiver-copy-path.md compares other sizes.


class ReceiverContext:
    def __init__(self, config: ReceiverConfig, credential: Credential, create_store: Callable[..., Store]) -> None:
        validate_range(f"buffer_pool of {config.name}", config.buffer_pool, MINIMUM_POOL_SIZE, 1 << 44)
        self.config, self.name, self.credential = config, config.name, credential
        self.admission = Admission(config.name)
        self.senders = SenderActivity()
        self.arbiter = TrafficArbiter(self.senders)
        self.inventory = InventoryChanges()
        self.store = create_store(
            config.data_directories,
            result_reserve=config.result_reserve,
            capacity=config.capacity,
            on_change=self.inventory.record_change,
        )
        # The pools are separate because their buffers are released by different events. A copy waits for the local
        # sync alone; with one pool, two primaries that forward to each other could fill it and deadlock.
        unit = min(config.buffer_pool // 16, 128 << 20)
        self.copy_pool = BufferPool(3 * unit)
        self.read_pool = BufferPool(2 * unit)
        self.object_pool = BufferPool(unit)
        self.ingest_pool = BufferPool(config.buffer_pool - 6 * unit)
        self.cache = RecentEntries(self.ingest_pool)
        self.totals: Counter[str] = Counter()

    def populate_pools(self) -> None:
        for pool in (self.copy_pool, self.ingest_pool, self.read_pool, self.object_pool):
            pool.populate()


def parse_table(table: bytes) -> tuple[RecordArray, int]:
    """Return the rows and the size of their payloads."""
    rows = view_table(table)
    payload_size = layout.get_payload_size(table)
    validate_range("the number of records in a batch", len(rows), 1, MAX_BATCH_RECORD_COUNT)
    validate_range("the size of a batch", payload_size, 0, MAX_FRAME_SIZE)
    return rows, payload_size


def _receive_payloads(connection: Connection, rows: RecordArray, buffer: memoryview) -> Mask:
    """Fill `buffer`, and return whether each record matches its checksum. Each chunk is hashed while it is in cache."""
    chunk_starts = range(0, len(buffer), CHUNK_SIZE)
    if len(rows) == 1:
        digest = xxhash.xxh3_64()
        for start in chunk_starts:
            connection.receive_into(chunk := buffer[start : start + CHUNK_SIZE])
            digest.update(chunk)
        return np.array([digest.intdigest() == int(rows["checksum"][0])])
    ends = rows["size"].cumsum().tolist()
    checksums = map(compute_checksum, map(buffer.__getitem__, map(slice, [0, *ends], ends)))  # Lazy.
    computed: list[int] = []
    for start in chunk_starts:
        connection.receive_into(buffer[start : start + CHUNK_SIZE])
        computed += itertools.islice(checksums, bisect.bisect(ends, start + CHUNK_SIZE) - len(computed))
    computed += checksums  # A batch of empty records has no chunk.
    is_valid: Mask = np.array(computed, np.uint64) == rows["checksum"]
    return is_valid


class IncomingEntry:
    """The payload of one batch, received directly into the buffer from which it is written to disk.

    The creator owns one reference to `buffer`.
    """

    def __init__(self, connection: Connection, pool: BufferPool, series: Series, table: bytes) -> None:
        self.series, self.table = series, table
        self.rows, size = parse_table(table)
        self.buffer: Buffer = pool.allocate(layout.get_entry_size(len(self.rows), size))
        start = layout.get_payload_offset(len(self.rows))
        self.payload = self.buffer.view[start : start + size]
        try:
            self._is_valid = _receive_payloads(connection, self.rows, self.payload)
        except BaseException:
            self.buffer.release()
            raise

    def check_checksums(self) -> WedgelineError | None:
        if self._is_valid.all():
            return None
        return InvalidRequestError(
            f"record {self.rows['number'][np.argmin(self._is_valid)]} does not match its checksum: it was damaged in "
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
            context.store.append(self.series, self.table, self.buffer.view, outcome.set_result, is_repair=is_repair)
            if isinstance(location := outcome.result(), StorageError):
                raise location
        finally:
            self.buffer.release()
        context.totals["written_bytes"] += len(self.payload)
        if error := context.admission.check_write(self.series, is_repair):
            raise error
        return location
