"""Runs the `Scheduler` of a receiver, and tells it what has completed.

A reply occupies the outbound link until its reader's TCP has acknowledged it, which only polling shows. The sockets are
polled only while their window is full.

Neither a slow reader nor a hung disk keeps other operations waiting: after a timeout, its operation no longer counts.
"""

import contextlib
import heapq
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from dataclasses import dataclass, field

from wedgeline.flow.scheduler import Operation, Resource, Scheduler, TrafficClass
from wedgeline.protocol.data import SenderLoad
from wedgeline.receiver.request_queue import KEEPALIVE_INTERVAL
from wedgeline.storage.reader import SCAN_STEP_SIZE, ScanResult
from wedgeline.storage.watchdog import DISK_TIMEOUT
from wedgeline.transport.send_progress import read_send_progress

POLL_INTERVAL = 0.002
STALL_TIMEOUT = 0.1  # A reply that has made no progress for this long does not occupy the link.
READER_LIMITED_SHARE = 0.8  # Nor does one that has waited for its reader's window for this share of its time.
SLOT_TIMEOUT = 1.0
# A reply that outlasts its slot usually crosses a slow link of its reader. The limit is for when the slow link is ours.
MAX_OVERDUE_REPLY_COUNT = 16
EXPIRY_INTERVAL = 0.1
_STARTED: Future[None] = Future()
_STARTED.set_result(None)


@dataclass(slots=True, eq=False)
class ScheduledOperation(Operation):
    # The reply is sent on this socket, if the operation uses the outbound link.
    tcp_socket: socket.socket | None = None
    started: Future[None] = _STARTED  # Only an operation that has to wait gets a future of its own.
    held_bytes: dict[Resource, int] = field(default_factory=dict)
    moved_bytes: int = 0  # The thread of the operation sets this count.
    is_running: bool = False
    is_alone_on_disk: bool = False
    is_overdue: bool = False  # Its reply does not count towards the window of the link.
    start_time: float = 0.0
    progress_time: float = 0.0
    # Counts of the bytes that the reader's TCP has acknowledged on this connection.
    acknowledged_bytes: int = 0
    final_bytes: int = 0
    # The connection had waited this long for its reader's window when the operation started.
    earlier_limited_seconds: float = 0.0

    @property
    def has_waited(self) -> bool:
        return self.started is not _STARTED


def _read_tcp_info(operation: ScheduledOperation) -> tuple[int, float | None, float]:
    """Return the acknowledged bytes, the seconds that queues add to a round trip, and those limited by the reader."""
    assert operation.tcp_socket
    try:
        progress = read_send_progress(operation.tcp_socket)
    except OSError:  # The socket is closed.
        return operation.final_bytes, None, 0.0
    return progress.acknowledged_bytes, progress.queue_delay, progress.window_limited_seconds


class SchedulerDriver:
    """Thread-safe."""

    def __init__(self, get_pending_write_bytes: Callable[[], int]) -> None:
        self._get_pending_write_bytes = get_pending_write_bytes
        self.core = Scheduler[ScheduledOperation]()
        self._lock = threading.Lock()
        self._has_waiters = threading.Condition(self._lock)
        self._replies: set[ScheduledOperation] = set()
        self._running: set[ScheduledOperation] = set()
        self._expiry_time = 0.0
        self._unloaded_disk_latency = 0.0

    def run_polling(self) -> None:
        """Never returns."""
        while True:
            with self._lock:
                self._start_operations()
                self._has_waiters.wait_for(lambda: self.core.waiting_count)
            time.sleep(POLL_INTERVAL)

    def record_ingest(self, load: SenderLoad, size: int) -> None:
        with self._lock:
            self.core.record_ingest(load, size, time.monotonic())

    def add_operation(self, operation: ScheduledOperation) -> None:
        """The caller waits for `operation.started`, performs the operation, and calls `end_operation` in any case."""
        with self._lock:
            self.core.add_operation(operation)
            self._start_operations()
            if not operation.is_running:
                operation.started = Future()
                self._has_waiters.notify()

    def end_operation(self, operation: ScheduledOperation) -> None:
        with self._lock:
            operation.is_cancelled = True
            if operation.is_running:
                operation.is_running = False
                self._running.remove(operation)
                operation.final_bytes += operation.moved_bytes - operation.size
                self.core.finish_operation(operation, operation.moved_bytes)
                for resource in operation.resources:
                    if resource is not Resource.OUTBOUND_LINK:
                        self._hold_bytes(operation, resource, 0)
                if operation.tcp_socket:
                    self._poll_reply(operation, time.monotonic())
                if self.core.waiting_count:
                    self._start_operations()

    @contextlib.contextmanager
    def start_operation(self, operation: ScheduledOperation, send_keepalive: Callable[[], object]) -> Iterator[None]:
        self.add_operation(operation)
        try:
            while operation.has_waited and not wait([operation.started], KEEPALIVE_INTERVAL).done:
                send_keepalive()
            yield
        finally:
            self.end_operation(operation)

    @contextlib.contextmanager
    def run_operation(
        self, traffic_class: TrafficClass, resource: Resource, size: int, send_keepalive: Callable[[], object] = int
    ) -> Iterator[ScheduledOperation]:
        operation = ScheduledOperation(traffic_class, (resource,), size, moved_bytes=size)
        with self.start_operation(operation, send_keepalive):
            yield operation
            self.finish_disk_read(operation)

    def iter_scan_steps(
        self, traffic_class: TrafficClass, scan: Iterator[ScanResult], send_keepalive: Callable[[], object] = int
    ) -> Iterator[ScanResult]:
        while True:
            with self.run_operation(traffic_class, Resource.DISK, SCAN_STEP_SIZE, send_keepalive) as operation:
                step = next(scan, None)
                operation.moved_bytes = step.byte_count if step else 0
            if step is None:
                return
            yield step

    def finish_disk_read(self, operation: ScheduledOperation) -> None:
        """Its reply may take much longer, and must not hold the disk's window meanwhile."""
        if Resource.DISK not in operation.resources or not operation.moved_bytes:
            return
        with self._lock:
            latency = time.monotonic() - operation.start_time
            if operation.is_alone_on_disk:
                self._unloaded_disk_latency = latency
            self.core.windows[Resource.DISK].record_queue_delay(latency - self._unloaded_disk_latency)
            self._hold_bytes(operation, Resource.DISK, 0)
            self._start_operations()

    def _start_operations(self) -> None:
        now, windows = time.monotonic(), self.core.windows
        if windows[Resource.OUTBOUND_LINK].is_full:
            for operation in list(self._replies):
                self._poll_reply(operation, now)
        if now >= self._expiry_time:
            self._expire_operations(now)
        self.core.has_pending_writes = self._get_pending_write_bytes() > 0
        is_disk_idle = not windows[Resource.DISK].used_bytes
        for operation in self.core.start_operations(now):
            operation.held_bytes = dict.fromkeys(operation.resources, operation.size)
            operation.is_running = True
            self._running.add(operation)
            operation.start_time = operation.progress_time = now
            operation.is_alone_on_disk = is_disk_idle
            is_disk_idle &= Resource.DISK not in operation.resources
            if operation.tcp_socket:
                operation.acknowledged_bytes, _, operation.earlier_limited_seconds = _read_tcp_info(operation)
                operation.final_bytes = operation.acknowledged_bytes + operation.size
                self._replies.add(operation)
            if operation.has_waited:
                operation.started.set_result(None)

    def _expire_operations(self, now: float) -> None:
        self._expiry_time = now + EXPIRY_INTERVAL
        for operation in self._running:
            if now > operation.start_time + SLOT_TIMEOUT:
                self.core.release_slot(operation)
            if now > operation.start_time + DISK_TIMEOUT:
                self._hold_bytes(operation, Resource.DISK, 0)
        overdue = (operation for operation in self._replies if now > operation.start_time + SLOT_TIMEOUT)
        for operation in heapq.nsmallest(MAX_OVERDUE_REPLY_COUNT, overdue, key=lambda reply: reply.start_time):
            operation.is_overdue = True

    def _poll_reply(self, operation: ScheduledOperation, now: float) -> None:
        acknowledged_bytes, queue_delay, limited_seconds = _read_tcp_info(operation)
        limited_seconds -= operation.earlier_limited_seconds
        is_reader_limited = operation.is_overdue or limited_seconds > max(
            STALL_TIMEOUT, READER_LIMITED_SHARE * (now - operation.start_time)
        )
        if acknowledged_bytes > operation.acknowledged_bytes and queue_delay is not None and not is_reader_limited:
            operation.acknowledged_bytes, operation.progress_time = acknowledged_bytes, now
            self.core.windows[Resource.OUTBOUND_LINK].record_queue_delay(queue_delay)
        is_stalled = is_reader_limited or now > operation.progress_time + STALL_TIMEOUT
        remaining_bytes = 0 if is_stalled else max(operation.final_bytes - acknowledged_bytes, 0)
        self._hold_bytes(operation, Resource.OUTBOUND_LINK, remaining_bytes)
        if not remaining_bytes and not operation.is_running:
            self._replies.discard(operation)

    def _hold_bytes(self, operation: ScheduledOperation, resource: Resource, byte_count: int) -> None:
        self.core.windows[resource].used_bytes += byte_count - operation.held_bytes.get(resource, 0)
        operation.held_bytes[resource] = byte_count
