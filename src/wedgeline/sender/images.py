"""Encodes the images of one sender, on threads of its own.

An image counts against the sender's buffer with its full size until it is encoded, then with its encoded size.
The buffer's limit and overflow policy therefore also bound the queue of this module.
"""

import os
import queue
import threading
from collections import deque
from concurrent.futures import Future
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import FrameRefusedError
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.sender.intake import Intake, Reservation
from wedgeline.sender.pool import FramePool

MAX_THREAD_COUNT = 16  # Each compresses about 1.3 GB/s.
MIN_THREADED_SIZE = 64 << 10  # A smaller image is compressed in less time than a thread switch takes.
MAX_IDLE_BYTES = 512 << 20  # In arrays that are kept for the next copies.


class _Job(NamedTuple):
    reservation: Reservation
    header: bytes
    array: NDArray[Any]
    is_copy: bool


class ImagePipeline:
    def __init__(self, image_format: ImageFormat, intake: Intake, pool: FramePool) -> None:
        self.encoder = ImageEncoder(image_format)
        self._intake, self._pool = intake, pool
        self._idle_arrays: deque[NDArray[Any]] = deque(maxlen=MAX_IDLE_BYTES // self.encoder.image_size)
        self._lock = threading.Lock()
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        # By frame number, for each job in progress: later jobs with that number, which must reach the intake after it.
        self._duplicate_jobs: dict[int, deque[_Job]] = {}
        self._dequeue_lock = threading.Lock()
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
            return self._intake.add_frame(frame_number, payload)
        reservation = self._intake.reserve_frame(frame_number, message_size)
        try:
            if not reservation.future.done():
                self._jobs.put(_Job(reservation, header, self._copy_array(array) if copy else array, copy))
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
        while job := self._take_job():
            number = job.reservation.number
            while job:
                self._encode_image(job, scratch)
                job = self._take_duplicate_job(number)
        self._jobs.put(None)

    def _take_job(self) -> _Job | None:
        with self._dequeue_lock:
            while job := self._jobs.get():
                with self._lock:
                    if (duplicates := self._duplicate_jobs.get(job.reservation.number)) is None:
                        self._duplicate_jobs[job.reservation.number] = deque()
                        break
                    duplicates.append(job)
        return job

    def _take_duplicate_job(self, number: int) -> _Job | None:
        with self._lock:
            if self._duplicate_jobs[number]:
                return self._duplicate_jobs[number].popleft()
            del self._duplicate_jobs[number]
        return None

    def _encode_image(self, job: _Job, scratch: memoryview) -> None:
        try:
            if not job.reservation.future.done():  # An overflow may have displaced it.
                size = self.encoder.write_message(job.header, job.array, scratch)
                self._intake.complete_reservation(job.reservation, self._pool.copy_payload(scratch[:size]))
        except Exception as error:
            self._fail_image(job.reservation, error)
        if job.is_copy:
            self._idle_arrays.append(job.array)

    def _fail_image(self, reservation: Reservation, cause: BaseException) -> None:
        self._intake.fail_reservation(reservation, FrameRefusedError(f"the image could not be encoded: {cause!r}"))
