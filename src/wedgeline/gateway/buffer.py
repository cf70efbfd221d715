"""The one memory budget of a gateway. A message counts from ZeroMQ's queue until its acknowledgment."""

import threading

MESSAGE_OVERHEAD = 2048  # Python objects per buffered frame, in the gateway and the sender. It also bounds the count.
MAX_QUEUE_LENGTH = 64
CAPACITY_PER_QUEUED_MESSAGE = 64 << 20  # The queues of 9 MB images take about a seventh of the budget.
START_SHARE = 1 / 16  # Images may not use it, so that the next start message fits after an overflow.


class BufferBudget:
    """`release` is thread-safe. The other methods belong to the thread that reads the endpoints."""

    def __init__(self, capacity: int, endpoint_count: int) -> None:
        self.capacity = capacity
        # ZeroMQ limits messages, not bytes, and a connection can stall if its limit is changed (journal/gateway.md).
        self.queue_length = max(1, min(capacity // endpoint_count // CAPACITY_PER_QUEUED_MESSAGE, MAX_QUEUE_LENGTH))
        self._slot_count = (self.queue_length + 1) * endpoint_count  # One more message is being received.
        self._largest_image_size = self._queue_bytes = 0
        self._image_limit = int(capacity * (1 - START_SHARE))
        self._reserved_total = self._released_total = 0
        self._release_lock = threading.Lock()

    @property
    def used_bytes(self) -> int:
        return self._reserved_total - self._released_total

    def reserve_image(self, size: int) -> bool:
        if size > self._largest_image_size:
            self._charge_queues(size)
        reserved_total = self._reserved_total + size + MESSAGE_OVERHEAD
        if reserved_total - self._released_total > self._image_limit:
            return False
        self._reserved_total = reserved_total
        return True

    def reserve_start(self, size: int) -> bool:
        if self.used_bytes + size + MESSAGE_OVERHEAD > self.capacity - self._queue_bytes:
            return False
        self._reserved_total += size + MESSAGE_OVERHEAD
        return True

    def release(self, size: int, message_count: int = 1) -> None:
        with self._release_lock:
            self._released_total += size + message_count * MESSAGE_OVERHEAD

    def _charge_queues(self, image_size: int) -> None:
        self._largest_image_size = image_size
        # The cap keeps one oversized image from disabling the gateway.
        self._queue_bytes = min(self._slot_count * image_size, self.capacity // 2)
        self._image_limit = int(self.capacity * (1 - START_SHARE)) - self._queue_bytes
