"""Encodes the images of one sender, on threads of its own.

An image counts against the sender's buffer with its full size until it is encoded, then with its encoded size.
The buffer's limit and overflow policy therefore also bound the queue of this module.

Images reach the intake in the order of submission, so that of two with one number the first wins. Those of one stripe
arrive together and form one batch, because the rate is limited by GIL handovers (journal/decisions/images.md).
"""

import os
import queue
import threading
from collections import deque
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import FrameRefusedError
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.protocol.placement import MAX_STRIPE_BYTES, get_base_stripe_size
from wedgeline.protocol.records import Payload
from wedgeline.sender.driver import SenderDriver
from wedgeline.sender.intake import Reservation
from wedgeline.sender.pool import mark_immutable

MAX_THREAD_COUNT = 16  # Each compresses about 1.3 GB/s.
MIN_THREADED_SIZE = 64 << 10  # A smaller image is compressed in less time than a thread switch takes.
MAX_STRIPED_SIZE = 2 << 20  # An image message of up to this size shares a stripe with others.
MAX_IDLE_BYTES = 512 << 20  # The arrays that are kept for the next copies take at most this many bytes.
IMAGE_STRIPE_SIZE = 16  # This stripe size applies to payloads that would otherwise have a stripe each.


@dataclass(slots=True)
class _Job:
    reservation: Reservation
    header: bytes
    array: NDArray[Any] | None  # The array is None once the image is encoded, or has failed.
    is_copy: bool
    payload: Payload | None = None


class ImagePipeline:
    def __init__(self, image_format: ImageFormat, driver: SenderDriver) -> None:
        self.encoder = ImageEncoder(image_format)
        self._driver = driver
        self._intake = driver.intake
        self._pool = driver.loop.pool
        self._idle_arrays: deque[NDArray[Any]] = deque(maxlen=MAX_IDLE_BYTES // self.encoder.image_size)
        self._delivery_lock = threading.Lock()
        self._is_delivery_requested = False
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self._undelivered_jobs: deque[_Job] = deque()
        is_threaded = self.encoder.is_compressed and self.encoder.image_size >= MIN_THREADED_SIZE
        for _ in range(min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0))) if is_threaded else 0):
            threading.Thread(target=self._run_jobs, name="image-encoder", daemon=True).start()

    def submit_image(self, frame_number: int, header: bytes, array: NDArray[Any], copy: bool) -> Future[None]:
        message_size = self.encoder.get_max_message_size(header)
        if self.encoder.image_size < MIN_THREADED_SIZE:
            return self._intake.add_frame(frame_number, self.encoder.create_message(header, array))
        if not self.encoder.is_compressed:
            payload = self._pool.allocate_buffer(message_size)
            self.encoder.write_message(header, array, payload)
            return self._intake.add_frame(frame_number, mark_immutable(payload))
        reservation = Reservation(frame_number, message_size, self._intake.usage)
        reservation.caller_thread_id = threading.get_ident()
        try:
            self._intake.reserve_frame(reservation)
            if not reservation.future.done():
                job = _Job(reservation, header, self._copy_array(array) if copy else array, copy)
                try:
                    self._undelivered_jobs.append(job)
                finally:
                    # The job is queued also after `KeyboardInterrupt`, since later jobs wait for it.
                    self._jobs.put(job)
                reservation.caller_thread_id = None
        except BaseException as error:
            self._fail_image(reservation, error)
            raise
        return reservation.future

    def close(self) -> None:
        """End the threads once the queue is empty."""
        self._jobs.put(None)
        self._idle_arrays = deque(maxlen=0)

    def _copy_array(self, array: NDArray[Any]) -> NDArray[Any]:
        try:
            target = self._idle_arrays.pop()
        except IndexError:
            target = np.empty(array.shape, array.dtype)
        np.copyto(target, array)
        return target

    def _run_jobs(self) -> None:
        scratch = np.empty(self.encoder.max_message_size, np.uint8).data  # Only the pages that are written take memory.
        while job := self._jobs.get():
            self._encode_image(job, scratch)
            del job  # An idle thread must not keep a payload from returning to the pool.
            self._deliver_payloads()
        self._jobs.put(None)

    def _encode_image(self, job: _Job, scratch: memoryview) -> None:
        assert job.array is not None
        try:
            if not job.reservation.future.done():  # An overflow may have displaced it.
                size = self.encoder.write_message(job.header, job.array, scratch)
                job.payload = self._store_message(scratch[:size])
        except Exception as error:
            self._fail_image(job.reservation, error)
        if job.is_copy:
            self._idle_arrays.append(job.array)
        job.array = None

    def _store_message(self, message: memoryview) -> Payload:
        if self._intake.stripe_size is None and len(message) <= MAX_STRIPED_SIZE:
            min_stripe_size = min(IMAGE_STRIPE_SIZE, MAX_STRIPE_BYTES // len(message))
            with self._driver.core_lock:
                core = self._driver.core
                core.stripe_size = core.stripe_size or max(get_base_stripe_size(len(message)), min_stripe_size)
                self._intake.stripe_size = core.stripe_size
        return self._pool.copy_payload(message)

    def _deliver_payloads(self) -> None:
        """Never waits: the holder of the lock also serves this request, since it checks the flag after its release."""
        self._is_delivery_requested = True
        while self._is_delivery_requested and self._delivery_lock.acquire(blocking=False):
            try:
                self._is_delivery_requested = False
                while job_count := self._count_deliverable_jobs():
                    for job in [self._undelivered_jobs.popleft() for _ in range(job_count)]:
                        if job.payload is not None:
                            self._intake.complete_reservation(job.reservation, job.payload)
            finally:
                self._delivery_lock.release()

    def _count_deliverable_jobs(self) -> int:
        """Return the number of leading jobs that share a stripe, or 0 unless all of them are encoded."""
        jobs, stripe_size = self._undelivered_jobs, self._intake.stripe_size or 1
        for index in range(job_count := min(len(jobs), stripe_size)):
            if jobs[index].reservation.number // stripe_size != jobs[0].reservation.number // stripe_size:
                return index
            if jobs[index].array is not None:
                return 0
        return job_count

    def _fail_image(self, reservation: Reservation, cause: BaseException) -> None:
        self._intake.fail_reservation(reservation, FrameRefusedError(f"the image could not be encoded: {cause!r}"))
