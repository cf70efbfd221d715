"""What the parts of one receiver share."""

import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from wedgeline.config import ClusterConfig, ReceiverConfig
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT, MAX_FRAME_SIZE, validate_range
from wedgeline.protocol.tables import RecordArray, view_table
from wedgeline.receiver.admission import Admission
from wedgeline.receiver.cache import RecentEntries
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.scheduling import SchedulerDriver
from wedgeline.receiver.senders import SenderActivity
from wedgeline.storage import layout, watchdog
from wedgeline.storage.binding import compute_cluster_id
from wedgeline.storage.store import Store
from wedgeline.transport.buffer_pool import Buffer, BufferPool
from wedgeline.transport.connection import is_local_host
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
        self.is_populating_pools = True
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
        self.is_populating_pools = False
        self.cache.has_filled_pool.wait()
        self.ingest_pool.grow()


def parse_table(table: bytes) -> tuple[RecordArray, int]:
    """Return the rows and the size of their payloads."""
    rows = view_table(table)
    payload_size = layout.get_payload_size(table)
    validate_range("the number of records in a batch", len(rows), 1, MAX_BATCH_RECORD_COUNT)
    validate_range("the size of a batch", payload_size, 0, MAX_FRAME_SIZE)
    return rows, payload_size
