"""The one memory budget of a gateway, across the queues of its series and its senders. No I/O.

A message counts from its arrival until its acknowledgment. `sender/send_queue.py` says which images are sheddable.
- No image is dropped while it fits.
- An image of an intact wedge that does not fit takes the space of sheddable images: those in the queue of any series,
  or else those that a sender holds. Only if there are none does it break its own wedge.
- Readers that reach no receiver cannot take the whole buffer, which would cost the images of every other connection.
"""

import operator
import threading
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload, compute_checksum
from wedgeline.sender.remote import PayloadHolder, RemotePayload
from wedgeline.sender.send_queue import SendQueue

# The Python objects of a buffered frame take this many bytes, in the gateway and the sender. It also bounds the frame
# count.
MESSAGE_OVERHEAD = 2048
# Images may not use this share of the buffer, so that the next start message fits after an overflow.
START_SHARE = 1 / 16
# This many bytes cover the fields of an image message, which include its times, and its first pixels.
PREFIX_SIZE = 4096
# Readers that cannot send their images may hold at most this share of the space for images.
MAX_UNAVAILABLE_SHARE = 15 / 16

_get_prefix: Callable[[Any], Payload] = operator.itemgetter(slice(PREFIX_SIZE))


@dataclass(slots=True, eq=False)
class HeldImage(RemotePayload):
    """An image in a reader process, which keeps it for as long as this object lives."""

    memory_size: int
    prefix_checksum: int
    released_keys: deque[int]

    def __del__(self) -> None:
        self.released_keys.append(self.key)


ImagePayload = Payload | HeldImage


class ImageBatch(NamedTuple):
    numbers: list[int]  # The numbers are image ids.
    payloads: list[ImagePayload]

    @property
    def number_set(self) -> BitMap:
        return BitMap(self.numbers)

    @property
    def size(self) -> int:
        return sum(map(len, self.payloads))

    def split_images(self, keys: Sequence[int]) -> dict[int, "ImageBatch"]:
        parts: dict[int, ImageBatch] = defaultdict(lambda: ImageBatch([], []))
        for key, number, payload in zip(keys, *self, strict=True):
            parts[key].numbers.append(number)
            parts[key].payloads.append(payload)
        return parts


# The queue has the images of one series that no sender has taken. Its missing frames were dropped.
ImageQueue = SendQueue[ImageBatch]


def create_image_queue(wedge_size: int) -> ImageQueue:
    return SendQueue(wedge_size, ImageBatch.split_images)


def _get_payload_memory_size(payload: ImagePayload) -> int:
    if isinstance(payload, HeldImage):
        return payload.memory_size
    return len(memoryview(payload.obj) if isinstance(payload, memoryview) else payload)


def get_memory_size(payloads: Sequence[ImagePayload]) -> int:
    """A large image counts with the whole pooled buffer that it keeps in use."""
    get_size = len if set(map(type, payloads)) == {bytes} else _get_payload_memory_size
    return sum(map(get_size, payloads)) + len(payloads) * MESSAGE_OVERHEAD


def list_prefix_checksums(payloads: Sequence[ImagePayload]) -> list[int]:
    """Return a checksum of the first bytes of each image. Unequal ones prove that two images differ.

    Hashing whole images would slow the connection's thread. If two images with one id differ only after the prefix,
    both go to the sender, which compares their full checksums.
    """
    if HeldImage not in map(type, payloads):  # This check makes no Python call for each image.
        return list(map(compute_checksum, map(_get_prefix, payloads)))
    return [
        payload.prefix_checksum if isinstance(payload, HeldImage) else compute_checksum(_get_prefix(payload))
        for payload in payloads
    ]


def _select_held_images(payloads: Sequence[ImagePayload]) -> list[HeldImage]:
    return (
        [payload for payload in payloads if isinstance(payload, HeldImage)] if HeldImage in map(type, payloads) else []
    )


class ImageBuffer:
    """The buffer is thread-safe. `shed_sender_frames` applies `Sender.shed_frames` to all open senders."""

    def __init__(self, capacity: int, shed_sender_frames: Callable[[int], bool]) -> None:
        self.set_capacity(capacity)
        self.used_bytes = 0
        self.dropped_frame_count = 0
        self._shed_sender_frames = shed_sender_frames
        # This contains every queue that has sheddable images, and possibly others.
        self._sheddable_queues: dict[ImageQueue, None] = {}
        self._held_bytes: Counter[PayloadHolder] = Counter()
        self._lock = threading.RLock()

    def set_capacity(self, capacity: int) -> None:
        self.capacity, self._image_limit = capacity, int(capacity * (1 - START_SHARE))

    def get_occupancy(self) -> float:
        """1 when the next image does not fit."""
        return self.used_bytes / self._image_limit

    def has_space(self, payloads: Sequence[ImagePayload]) -> bool:
        return self.used_bytes + get_memory_size(payloads) <= self._image_limit and self._fits_share(payloads)

    def reserve_start(self, payload: Payload, is_required: bool = False) -> bool:
        """With `is_required`, a message that does not fit is reserved too, and later images then have less space."""
        with self._lock:
            if (used_bytes := self.used_bytes + get_memory_size([payload])) > self.capacity and not is_required:
                return False
            self.used_bytes = used_bytes
            return True

    def add_images(self, queue: ImageQueue, batch: ImageBatch) -> None:
        size = get_memory_size(batch.payloads)
        with self._lock:
            if size <= min(self._image_limit - self.used_bytes, MAX_FRAME_SIZE) and self._fits_share(batch.payloads):
                self.used_bytes += size
                self._count_held_bytes(batch.payloads, 1)
                self._enqueue_batch(queue, batch)
                return
        for image_id, payload in zip(*batch, strict=True):
            is_reserved = self._reserve_image(payload, may_displace=not queue.has_broken_wedge(image_id, image_id))
            with self._lock:
                if is_reserved:
                    self._enqueue_batch(queue, ImageBatch([image_id], [payload]))
                else:
                    self._record_drops(queue, [image_id])

    def take_batch(self, queue: ImageQueue) -> ImageBatch | None:
        """Each image of the batch must end in `release_messages`, `drop_batch` or `return_batch`."""
        with self._lock:
            if batch := queue.get_next_batch():
                queue.remove_next_batch()
            if not queue.sheddable_frame_count:
                self._sheddable_queues.pop(queue, None)
            return batch

    def return_batch(self, queue: ImageQueue, batch: ImageBatch) -> None:
        with self._lock:
            queue.return_batch(batch)

    def release_messages(self, payloads: Sequence[ImagePayload]) -> None:
        size = get_memory_size(payloads)
        with self._lock:
            self.used_bytes -= size
            self._count_held_bytes(payloads, -1)

    def drop_batch(self, queue: ImageQueue, batch: ImageBatch) -> None:
        with self._lock:
            self._record_drops(queue, batch.numbers)
            self.release_messages(batch.payloads)

    def record_lost_images(self, queue: ImageQueue, image_ids: BitMap) -> None:
        """Count images as dropped that the gateway has received, and lost before they reached this buffer."""
        with self._lock:
            self._record_drops(queue, list(image_ids))

    def list_images(self, queue: ImageQueue) -> list[tuple[int, ImagePayload]]:
        with self._lock:
            return [image for batch in queue.list_batches() for image in zip(*batch, strict=True)]

    def _reserve_image(self, payload: ImagePayload, may_displace: bool) -> bool:
        size = get_memory_size([payload])
        if len(payload) > MAX_FRAME_SIZE or size > self._image_limit or not self._fits_share([payload]):
            return False
        while True:
            with self._lock:
                while may_displace and self._sheddable_queues and self.used_bytes + size > self._image_limit:
                    self._shed_queued_image()
                if (excess := self.used_bytes + size - self._image_limit) <= 0:
                    self.used_bytes += size
                    self._count_held_bytes([payload], 1)
                    return True
            if not may_displace:
                return False
            # This call runs without the lock, which the sender's thread needs. A sender counts payload bytes, not
            # memory.
            may_displace = self._shed_sender_frames(max(excess * len(payload) // size, 1))

    def _count_held_bytes(self, payloads: Sequence[ImagePayload], sign: int) -> None:
        for image in _select_held_images(payloads):
            self._held_bytes[image.holder] += sign * (image.memory_size + MESSAGE_OVERHEAD)
            if not self._held_bytes[image.holder]:
                del self._held_bytes[image.holder]

    def _fits_share(self, payloads: Sequence[ImagePayload]) -> bool:
        if not (images := [image for image in _select_held_images(payloads) if not image.holder.is_available]):
            return True
        with self._lock:
            size = sum(size for holder, size in self._held_bytes.items() if not holder.is_available)
        return size + get_memory_size(images) <= self._image_limit * MAX_UNAVAILABLE_SHARE

    def _shed_queued_image(self) -> None:
        if (queue := next(iter(self._sheddable_queues))).sheddable_frame_count:
            self.drop_batch(queue, queue.shed_frame())
        else:
            del self._sheddable_queues[queue]

    def _enqueue_batch(self, queue: ImageQueue, batch: ImageBatch) -> None:
        queue.add_batch(batch)
        if queue.sheddable_frame_count:
            self._sheddable_queues[queue] = None

    def _record_drops(self, queue: ImageQueue, image_ids: list[int]) -> None:
        queue.record_missing_frames(BitMap(image_ids))
        self.dropped_frame_count += len(image_ids)
        if queue.sheddable_frame_count:
            self._sheddable_queues[queue] = None
