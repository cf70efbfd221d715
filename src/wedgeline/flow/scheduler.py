"""When a receiver starts each operation other than the write of a new frame. No I/O, no thread and no clock.

Rules:
- New frames never wait here.
- Each resource has a window of bytes in flight, which completions clock. An operation waits only for its own resources.
- While frames have a standing delay, only reserved operations start. See `IngestMonitor`.
- Reservations are shares of the bytes that this receiver takes as a primary. Workers have all of it, so a blocking
  sender slows to their rate. The arrival of frames paces reserved operations, in place of a link's window.
- Reservations rise as the sender's queue falls, so they take the rest of a link that is too full for any window.
- Reservations are suspended while a sender that refuses frames is near overflow.
- Yielding ends when it does not lower the delay. See `DelayGate` and `OverloadDetector`.
- Reserved operations start first, and then each class by its weight. When the disks fill, the archiver precedes the
  workers, and shares their reservation.

See journal/decisions/scheduler.md.
"""

import enum
import heapq
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from wedgeline.flow.ingest_monitor import INTERVAL, IngestMonitor
from wedgeline.flow.window import Window
from wedgeline.protocol.data import SenderLoad


class TrafficClass(enum.IntEnum):
    """The value is the weight."""

    REPAIR = 256
    URGENT_ARCHIVE = 64
    WORKER = 16
    ARCHIVE = 8
    BULK = 2
    SCRUB = 1


class Resource(enum.IntEnum):
    OUTBOUND_LINK = 0
    INBOUND_LINK = 1
    DISK = 2


class Reservation(enum.IntEnum):
    READS = 1
    REPAIR_READS = 2
    REPAIR_WRITES = 3


# Seconds of standing queue that keep a resource busy. A round trip has the queues of both directions.
QUEUE_TARGETS = {Resource.OUTBOUND_LINK: 0.02, Resource.INBOUND_LINK: 0.02, Resource.DISK: 0.01}
INGEST_GROWTH_GAIN = 0.1
IDLE_GROWTH_GAIN = 2.0
URGENT_DISK_SHARE = 0.7
FULL_DISK_SECONDS = 10.0
# The minimum share, and the `IngestMonitor.queue_share` below which the share rises. A backlog yields before repair.
RESERVED_SHARES = {
    Reservation.READS: (1.05, 0.22),
    Reservation.REPAIR_READS: (0.05, 0.31),
    Reservation.REPAIR_WRITES: (0.05, 0.31),
}
RESERVATION_GAIN = 3.0  # The queue then settles in about 0.7 s, which is twice the lag of a sender's report.
HISTORY_SECONDS = 2.0  # The time constant with which served bytes and ingest bytes decay.
BURST_SECONDS = 0.03  # A class keeps at most this many seconds of unused reservation.
MAX_RUNNING_COUNT = 32  # This limit applies to each class and set of resources. It bounds the number of threads.

_QueueKey = tuple[TrafficClass, tuple[Resource, ...]]


@dataclass(slots=True, eq=False)
class Operation:
    traffic_class: TrafficClass
    resources: tuple[Resource, ...]
    size: int
    priority: int = 0  # Lower values start first within a class.
    is_cancelled: bool = False
    reservation: Reservation | None = None  # The operation was charged to this reservation, if any.
    has_slot: bool = field(default=False, kw_only=True)

    @property
    def key(self) -> _QueueKey:
        return self.traffic_class, self.resources


_Operation = TypeVar("_Operation", bound=Operation)


class Scheduler(Generic[_Operation]):
    def __init__(self) -> None:
        self.windows = [Window(QUEUE_TARGETS[resource]) for resource in Resource]
        self.ingest = IngestMonitor()
        self.used_disk_share = 0.0
        self.free_disk_bytes = math.inf
        self.has_pending_writes = False
        self.waiting_count = 0
        # Each queue is a heap, and none is empty.
        self._queues: dict[_QueueKey, list[tuple[int, int, _Operation]]] = {}
        self._sequences = itertools.count()
        self._running_counts: Counter[_QueueKey] = Counter()
        # The second part of a key is True for bytes that were charged to a reservation.
        self._served_bytes: defaultdict[tuple[_QueueKey, bool], float] = defaultdict(float)
        self._balances = dict.fromkeys(Reservation, 0.0)
        self._ingest_bytes = 0.0
        self._interval_end_time = self._repair_time = -math.inf

    def record_ingest(self, load: SenderLoad, size: int, now: float) -> None:
        """A sender has sent `size` bytes of frames to this receiver, or a heartbeat."""
        self._end_interval(now)
        # Yielding saves no frame if the disks are about to be full, and only reads can free them.
        if self.free_disk_bytes > FULL_DISK_SECONDS * 2 * self._ingest_bytes / HISTORY_SECONDS:
            self.ingest.record_load(load, size > 0, now)
        self._ingest_bytes += size
        limit = self._ingest_bytes * BURST_SECONDS / HISTORY_SECONDS
        for reservation, (minimum_share, queue_limit) in RESERVED_SHARES.items():
            share = minimum_share + RESERVATION_GAIN * max(queue_limit - self.ingest.queue_share, 0)
            self._balances[reservation] = min(self._balances[reservation], share * limit) + share * size

    def add_operation(self, operation: _Operation) -> None:
        self.waiting_count += 1
        queue = self._queues.setdefault(operation.key, [])
        heapq.heappush(queue, (operation.priority, next(self._sequences), operation))

    def start_operations(self, now: float) -> list[_Operation]:
        """Return those that may start. The caller releases their bytes from the windows as they complete."""
        self._end_interval(now)
        started = []
        while candidates := [rank for key in self._queues if (rank := self._rank_queue(key, now))]:
            *_, key, reservation = min(candidates)
            operation = heapq.heappop(self._queues[key])[2]
            self.waiting_count -= 1
            if not self._queues[key]:
                del self._queues[key]
            if not operation.is_cancelled:
                self._charge_operation(operation, reservation)
                started.append(operation)
        return started

    def release_slot(self, operation: Operation) -> None:
        """Stop counting a running operation towards `MAX_RUNNING_COUNT`."""
        self._running_counts[operation.key] -= operation.has_slot
        operation.has_slot = False

    def finish_operation(self, operation: Operation, moved_bytes: int) -> None:
        self.release_slot(operation)
        if moved_bytes and operation.traffic_class is TrafficClass.REPAIR:
            self._repair_time = self._interval_end_time
        self._served_bytes[operation.key, bool(operation.reservation)] += moved_bytes - operation.size
        if operation.reservation:
            self._balances[operation.reservation] += operation.size - moved_bytes

    def _charge_operation(self, operation: Operation, reservation: Reservation | None) -> None:
        self._running_counts[operation.key] += 1
        operation.has_slot = True
        self._served_bytes[operation.key, bool(reservation)] += operation.size
        operation.reservation = reservation
        if reservation:
            self._balances[reservation] -= operation.size
        for resource in operation.resources:
            self.windows[resource].used_bytes += operation.size

    def _rank_queue(self, key: _QueueKey, now: float) -> tuple[bool, float, _QueueKey, Reservation | None] | None:
        """Return None if the first operation of the queue must wait."""
        traffic_class, resources = key
        spare_pressure, overflow_pressure = self.ingest.spare_pressure, self.ingest.overflow_pressure
        if traffic_class is TrafficClass.REPAIR:
            spare_pressure, overflow_pressure = self.ingest.repair_pressure, self.ingest.repair_overflow_pressure
        if overflow_pressure > 1 or self._running_counts[key] >= MAX_RUNNING_COUNT:
            return None
        weight, reservation = traffic_class, None
        if traffic_class is TrafficClass.ARCHIVE and self.used_disk_share > URGENT_DISK_SHARE:
            weight, reservation = TrafficClass.URGENT_ARCHIVE, Reservation.READS
        elif traffic_class is TrafficClass.WORKER:
            reservation = Reservation.READS
        elif traffic_class is TrafficClass.REPAIR:
            reservation = Reservation.REPAIR_WRITES if Resource.INBOUND_LINK in resources else Reservation.REPAIR_READS
        balance = self._balances[reservation] if reservation else 0
        # Frames use the link's two directions equally, which leaves room for one read of each. A disk has no such room.
        if (
            reservation is Reservation.READS
            and Resource.DISK in resources
            and self.ingest.has_refusing_sender(now)
            and (self.has_pending_writes or self.windows[Resource.DISK].is_limiting)
        ):
            balance = 0
        if balance <= 0 and spare_pressure > 1:
            return None
        is_reserved = balance > 0
        windows = [self.windows[resource] for resource in resources if resource is Resource.DISK or not is_reserved]
        if full_windows := [window for window in windows if window.is_full]:
            for window in full_windows:
                window.is_limiting = True
            return None
        service = self._served_bytes[key, is_reserved] / weight
        return not is_reserved, service, key, reservation if is_reserved else None

    def _has_backlog(self) -> bool:
        """The scrub and a repair that has not begun add no delay, and may wait for ever behind another cause."""
        return any(traffic_class not in (TrafficClass.SCRUB, TrafficClass.REPAIR) for traffic_class, _ in self._queues)

    def _end_interval(self, now: float) -> None:
        if now < self._interval_end_time:
            return
        decay = math.exp((self._interval_end_time - INTERVAL - now) / HISTORY_SECONDS)
        self._interval_end_time = now + INTERVAL
        self._ingest_bytes *= decay
        for key in self._served_bytes:
            self._served_bytes[key] *= decay
        # A window grows slowly beside frames, whose delay is reported late, and not at all between two reports.
        ingest = self.ingest
        gain = (INGEST_GROWTH_GAIN if ingest.loads else 0.0) if ingest.is_active(now) else IDLE_GROWTH_GAIN
        ingest.end_interval(now, is_unloaded=now > self._repair_time + HISTORY_SECONDS and not self._has_backlog())
        for resource, window in zip(Resource, self.windows, strict=True):
            is_delaying_frames = resource is not Resource.DISK or self.has_pending_writes
            window.end_interval(ingest.spare_pressure * is_delaying_frames, gain)
