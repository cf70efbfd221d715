"""A detector for small frames at rates at which creating and sending each frame by itself would be the limit."""

import itertools
import math
import time
from array import array
from concurrent.futures import Future
from functools import partial
from typing import cast

from wedgeline.protocol.records import compute_checksum
from wedgeline.sender.api import Sender
from wedgeline.sender.futures import FutureList
from wedgeline.synthetic.detector import Detector, Schedule
from wedgeline.synthetic.frames import FrameSettings, FrameSource

CYCLE_BYTES = 64 << 20
MAX_CYCLE_LENGTH = 50_000


class RepeatingFrameSource(FrameSource):
    """Repeats a cycle of incompressible frames that exist as `bytes` before the stream starts.

    The length of the cycle is a prime number, so that it does not line up with wedges or stripes.
    """

    def __init__(self, settings: FrameSettings) -> None:
        super().__init__(settings)
        lengths = itertools.count(min(CYCLE_BYTES // settings.frame_size, MAX_CYCLE_LENGTH) + 2)
        length = next(n for n in lengths if all(n % divisor for divisor in range(2, math.isqrt(n) + 1)))
        self._frames = list(map(bytes, map(super().get_frame, range(length))))
        self._checksums = list(map(compute_checksum, self._frames))

    def get_frame(self, frame_number: int) -> memoryview:
        return memoryview(self._frames[frame_number % len(self._frames)])

    def get_checksum(self, frame_number: int) -> int:
        return self._checksums[frame_number % len(self._frames)]

    def list_frames(self, frame_numbers: range) -> list[bytes]:
        frames, length = self._frames, len(self._frames)
        return [frames[number % length] for number in frame_numbers]


class BatchingDetector(Detector):
    """Emits frames of one size with `send_frames`, for rates at which a call for each frame would be the limit.

    The frames that are due together count as acknowledged when all of them are, so no latency is too low. The sender
    must refuse frames instead of blocking, because an acknowledgment during `send_frames` is recorded only after it.
    """

    def __init__(self, source: RepeatingFrameSource, frame_count: int, rate: float) -> None:
        super().__init__(source, range(frame_count), Schedule(rate))
        self._list_frames = source.list_frames

    def _send_batch(self, sender: Sender, first_index: int, end_index: int) -> None:
        indexes = range(len(self.frame_numbers))[first_index:end_index]
        futures = cast(FutureList, sender.send_frames(first_index, self._list_frames(indexes))).data
        self.sent_frame_count = indexes.stop
        futures[-1].add_done_callback(partial(self._record_batch, indexes, futures))

    def _record_batch(self, indexes: range, futures: list[Future[None]], _: object) -> None:
        for future in reversed(futures):
            if not future.done():
                future.add_done_callback(partial(self._record_batch, indexes, futures))
                return
        if any(future.exception() for future in futures):
            for index, future in zip(indexes, futures, strict=True):
                self._indexes[future] = index
                self._record_outcome(future)
            return
        elapsed_seconds, rate = time.monotonic() - self.start_time, self.schedule.rate
        with self._lock:
            self.latencies[indexes.start : indexes.stop] = array("f", [elapsed_seconds - i / rate for i in indexes])
            self.acknowledged_frame_count += len(indexes)
            self.acknowledged_bytes += len(indexes) * self.source.get_size(indexes.start)
            self._elapsed_seconds = elapsed_seconds
            if self._is_emission_done and self._has_every_outcome():
                self._outcome_recorded.notify()
