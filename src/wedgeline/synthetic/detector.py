"""An open-loop detector: the schedule of its frames does not depend on their acknowledgments.

Latency counts from the scheduled emission, so time that a frame spends behind a blocked sender is included.
"""

import math
import threading
import time
from array import array
from collections.abc import Sequence
from concurrent.futures import Future
from typing import Any

import msgspec
import numpy as np
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, RegistryResetError
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range
from wedgeline.sender.api import Sender
from wedgeline.synthetic.frames import FrameSource
from wedgeline.synthetic.images import ImageSource

MIN_SLEEP_SECONDS = 0.0005  # Frames that become due during one sleep are sent together.
MAX_BATCH_FRAME_COUNT = 512


class Schedule(msgspec.Struct, frozen=True):
    rate: float = math.inf  # Mean frames per second. At infinity, every frame is due at the start.
    burst_size: int = 1  # Frames that are due at the same instant.

    def __post_init__(self) -> None:
        if not self.rate >= 1e-6:
            raise InvalidRequestError(f"rate is {self.rate}, expected a positive number of frames per second")
        validate_range("burst_size", self.burst_size, 1, MAX_FRAME_COUNT)

    def get_emission_seconds(self, index: int) -> float:
        """Return the time from the start at which the frame at `index` is due."""
        return (index - index % self.burst_size) / self.rate

    def count_due_frames(self, elapsed_seconds: float) -> int:
        if elapsed_seconds < 0:
            return 0
        emitted_count = int(min(MAX_FRAME_COUNT, elapsed_seconds * self.rate))
        return (emitted_count // self.burst_size + 1) * self.burst_size


class DetectorSummary(msgspec.Struct, frozen=True, kw_only=True):
    sent_frame_count: int
    acknowledged_frame_count: int
    acknowledged_bytes: int
    failed_frame_count: int  # This counts the frames that were refused, or failed with any other error.
    elapsed_seconds: float  # The time counts from the start to the last acknowledgment.
    frames_per_second: float
    bytes_per_second: float
    # A blocked sender, or this process, fell behind the schedule by at most this long.
    max_emission_delay_seconds: float
    latency_p50_seconds: float | None
    latency_p99_seconds: float | None
    latency_max_seconds: float | None


class Detector:
    """Emits the ascending `frame_numbers` once. Other threads may read the attributes and call `stop`."""

    def __init__(self, source: FrameSource | ImageSource, frame_numbers: Sequence[int], schedule: Schedule) -> None:
        self.source = source
        self.frame_numbers = frame_numbers
        self.schedule = schedule
        self.start_time = math.nan  # The start time is on the `time.monotonic` clock.
        # Entry i belongs to `frame_numbers[i]`, and is NaN unless that frame is acknowledged.
        self.latencies = array("f", [math.nan]) * len(frame_numbers)
        self.failed_frames = BitMap()
        self.sent_frame_count = self.acknowledged_frame_count = self.acknowledged_bytes = 0
        self._elapsed_seconds = self._max_emission_delay = 0.0
        self._lock = threading.Lock()
        self._outcome_recorded = threading.Condition(self._lock)
        self._is_emission_done = False
        self._indexes: dict[Future[Any], int] = {}
        self._stopped = threading.Event()

    def stream_frames(self, sender: Sender, start_time: float | None = None) -> DetectorSummary:
        """Send each frame when it is due, and return when every frame sent is acknowledged or has failed."""
        self.start_time = time.monotonic() if start_time is None else start_time
        while (index := self.sent_frame_count) < len(self.frame_numbers) and not self._stopped.is_set():
            elapsed_seconds = time.monotonic() - self.start_time
            delay = elapsed_seconds - self.schedule.get_emission_seconds(index)
            due_count = self.schedule.count_due_frames(elapsed_seconds)
            if due_count <= index:
                self._stopped.wait(max(-delay, MIN_SLEEP_SECONDS))
                continue
            self._max_emission_delay = max(self._max_emission_delay, delay)
            self._send_batch(sender, index, min(due_count, index + MAX_BATCH_FRAME_COUNT))
        with self._outcome_recorded:
            self._is_emission_done = True
            self._outcome_recorded.wait_for(self._has_every_outcome)
        return self._create_summary()

    def stop(self) -> None:
        """Emit no further frames."""
        self._stopped.set()

    def _send_batch(self, sender: Sender, first_index: int, end_index: int) -> None:
        # One frame at a time: a callback that was attached after a blocked `send_frames` would record a late time.
        record_outcome = self._record_outcome  # One object for all frames: the garbage collector visits each.
        for index, number in enumerate(self.frame_numbers[first_index:end_index], first_index):
            future = self.source.send_frame(sender, number)
            self._indexes[future] = index
            self.sent_frame_count = index + 1
            future.add_done_callback(record_outcome)

    def _record_outcome(self, future: Future[Any]) -> None:
        index = self._indexes.pop(future)
        elapsed_seconds = time.monotonic() - self.start_time
        with self._lock:
            if future.exception() is None:
                self.latencies[index] = elapsed_seconds - self.schedule.get_emission_seconds(index)
                self.acknowledged_frame_count += 1
                self.acknowledged_bytes += self.source.get_size(self.frame_numbers[index])
                self._elapsed_seconds = elapsed_seconds
            else:
                self.failed_frames.add(self.frame_numbers[index])
                if isinstance(future.exception(), RegistryResetError):  # Every later frame would fail too.
                    self.stop()
            if self._is_emission_done and self._has_every_outcome():
                self._outcome_recorded.notify()

    def _has_every_outcome(self) -> bool:
        return self.acknowledged_frame_count + len(self.failed_frames) == self.sent_frame_count

    def _create_summary(self) -> DetectorSummary:
        median = p99 = maximum = None
        if self.acknowledged_frame_count:
            median, p99, maximum = np.nanpercentile(np.asarray(self.latencies), [50, 99, 100]).tolist()
        seconds = self._elapsed_seconds or math.inf
        return DetectorSummary(
            sent_frame_count=self.sent_frame_count,
            acknowledged_frame_count=self.acknowledged_frame_count,
            acknowledged_bytes=self.acknowledged_bytes,
            failed_frame_count=len(self.failed_frames),
            elapsed_seconds=self._elapsed_seconds,
            frames_per_second=self.acknowledged_frame_count / seconds,
            bytes_per_second=self.acknowledged_bytes / seconds,
            max_emission_delay_seconds=self._max_emission_delay,
            latency_p50_seconds=median,
            latency_p99_seconds=p99,
            latency_max_seconds=maximum,
        )
