"""The one memory budget of a gateway, and which images an overflow drops. No I/O.

A message counts from its arrival until its acknowledgment. The rules are those of `sender/send_queue.py`:
- No image is dropped while it fits.
- A wedge with a dropped image is *broken*. Its unsent images are *sheddable*, and are sent only when no other waits.
- An image of an intact wedge that does not fit takes the space of sheddable images: those in the queue of any series,
  or else those that a sender holds. Only if there are none does it break its own wedge.
"""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload

MESSAGE_OVERHEAD = 2048  # Python objects per buffered frame, in the gateway and the sender. It also bounds the count.
START_SHARE = 1 / 16  # Images may not use it, so that the next start message fits after an overflow.


class ImageBatch(NamedTuple):
    image_ids: list[int]
    payloads: list[Payload]


def get_memory_size(payloads: Sequence[Payload]) -> int:
    """A view counts with the whole pooled buffer that it keeps in use."""
    if memoryview in map(type, payloads):
        payloads = [memoryview(payload.obj) if isinstance(payload, memoryview) else payload for payload in payloads]
    return sum(map(len, payloads)) + len(payloads) * MESSAGE_OVERHEAD


@dataclass(eq=False, slots=True)
class ImageQueue:
    """The images of one series that no sender has. Only `ImageBuffer` changes the last three fields."""

    wedge_size: int
    first_image_id: int = 0  # The first of a wedge.
    intact: deque[ImageBatch] = field(default_factory=deque)
    sheddable: deque[ImageBatch] = field(default_factory=deque)
    dropped_ids: BitMap = field(default_factory=BitMap)

    @property
    def has_images(self) -> bool:
        return bool(self.intact or self.sheddable)

    def get_wedge_start(self, image_id: int) -> int:
        return image_id - (image_id - self.first_image_id) % self.wedge_size

    def has_broken_wedge(self, first_id: int, last_id: int) -> bool:
        start, stop = max(self.get_wedge_start(first_id), 0), self.get_wedge_start(last_id) + self.wedge_size
        return self.dropped_ids.range_cardinality(start, stop) > 0


class ImageBuffer:
    """Thread-safe. `shed_sender_frames` is `Sender.shed_frames` over all open senders."""

    def __init__(self, capacity: int, shed_sender_frames: Callable[[int], bool]) -> None:
        self.capacity = capacity
        self.used_bytes = 0
        self.dropped_frame_count = 0
        self._image_limit = int(capacity * (1 - START_SHARE))
        self._shed_sender_frames = shed_sender_frames
        self._sheddable_queues: dict[ImageQueue, None] = {}
        self._lock = threading.RLock()

    def get_occupancy(self) -> float:
        """1 when the next image does not fit."""
        return self.used_bytes / self._image_limit

    def reserve_start(self, payload: Payload) -> bool:
        with self._lock:
            if (used_bytes := self.used_bytes + get_memory_size([payload])) > self.capacity:
                return False
            self.used_bytes = used_bytes
            return True

    def add_images(self, queue: ImageQueue, batch: ImageBatch) -> None:
        size = get_memory_size(batch.payloads)
        with self._lock:
            if size <= min(self._image_limit - self.used_bytes, MAX_FRAME_SIZE):
                self.used_bytes += size
                self._enqueue_batch(queue, batch)
                return
        admitted = ImageBatch([], [])
        for image_id, payload in zip(*batch, strict=True):
            is_broken = queue.has_broken_wedge(image_id, image_id)
            if self._reserve_image(payload, may_displace=not is_broken):
                admitted.image_ids.append(image_id)
                admitted.payloads.append(payload)
                continue
            with self._lock:
                queue.dropped_ids.add(image_id)
                self.dropped_frame_count += 1
                if not is_broken:
                    self._reclassify_batches(queue, queue.get_wedge_start(image_id))
                    self._enqueue_batch(queue, admitted)
                    admitted = ImageBatch([], [])
        with self._lock:
            self._enqueue_batch(queue, admitted)

    def take_batch(self, queue: ImageQueue) -> ImageBatch | None:
        """Each image of the batch must end in `release_messages`, `drop_batch` or `return_batch`."""
        with self._lock:
            batch = (queue.intact or queue.sheddable).popleft() if queue.has_images else None
            if not queue.sheddable:
                self._sheddable_queues.pop(queue, None)
            return batch

    def return_batch(self, queue: ImageQueue, batch: ImageBatch) -> None:
        with self._lock:
            queue.intact.appendleft(batch)

    def release_messages(self, payloads: Sequence[Payload]) -> None:
        size = get_memory_size(payloads)
        with self._lock:
            self.used_bytes -= size

    def drop_batch(self, queue: ImageQueue, batch: ImageBatch) -> None:
        with self._lock:
            queue.dropped_ids.update(batch.image_ids)
            self.dropped_frame_count += len(batch.image_ids)
            self.release_messages(batch.payloads)

    def list_images(self, queue: ImageQueue) -> list[tuple[int, Payload]]:
        with self._lock:
            return [image for batch in (*queue.intact, *queue.sheddable) for image in zip(*batch, strict=True)]

    def _reserve_image(self, payload: Payload, may_displace: bool) -> bool:
        size = get_memory_size([payload])
        if len(payload) > MAX_FRAME_SIZE or size > self._image_limit:
            return False
        while True:
            with self._lock:
                while may_displace and self._sheddable_queues and self.used_bytes + size > self._image_limit:
                    self._shed_queued_image()
                if (excess := self.used_bytes + size - self._image_limit) <= 0:
                    self.used_bytes += size
                    return True
            if not may_displace:
                return False
            # Without the lock, which the sender's thread needs. A sender counts payload bytes, not memory.
            may_displace = self._shed_sender_frames(max(excess * len(payload) // size, 1))

    def _shed_queued_image(self) -> None:
        queue = next(iter(self._sheddable_queues))
        image_ids, payloads = queue.sheddable[-1]
        self.drop_batch(queue, ImageBatch([image_ids.pop()], [payloads.pop()]))
        if not image_ids:
            queue.sheddable.pop()
        if not queue.sheddable:
            del self._sheddable_queues[queue]

    def _enqueue_batch(self, queue: ImageQueue, batch: ImageBatch) -> None:
        intact, sheddable = batch, ImageBatch([], [])
        if queue.dropped_ids and batch.image_ids and queue.has_broken_wedge(min(batch.image_ids), max(batch.image_ids)):
            intact = ImageBatch([], [])
            for image_id, payload in zip(*batch, strict=True):
                part = sheddable if queue.has_broken_wedge(image_id, image_id) else intact
                part.image_ids.append(image_id)
                part.payloads.append(payload)
        if intact.image_ids:
            queue.intact.append(intact)
        if sheddable.image_ids:
            queue.sheddable.append(sheddable)
            self._sheddable_queues[queue] = None

    def _reclassify_batches(self, queue: ImageQueue, wedge_start: int) -> None:
        """Endpoints are read concurrently, so the search goes on for one wedge before `wedge_start`."""
        batches = []
        while queue.intact and max(queue.intact[-1].image_ids) >= wedge_start - queue.wedge_size:
            batches.append(queue.intact.pop())
        for batch in reversed(batches):
            self._enqueue_batch(queue, batch)
