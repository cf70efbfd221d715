"""The last minute of one run, sampled once a second, and the figures that need more than one instant."""

import math
from collections import deque
from typing import NamedTuple

from wedgeline.protocol.status import Trend

SAMPLE_INTERVAL = 1.0
SAMPLE_COUNT = 60
OVERDUE_SECONDS = 3.0  # Frames are acknowledged out of order, but not by this much.
RECENT_SECONDS = 10.0
MIN_TREND_SAMPLE_COUNT = 4
MIN_TREND_MARGIN = 2  # Wedges.
TREND_TIMEOUT = 60.0  # A queue without a new extreme for this many seconds is steady.
MAX_MEASUREMENT_SECONDS = 50.0


class Sample(NamedTuple):
    sample_time: float
    frame_extent: int
    sender_extent: int  # As `frame_extent`, for the frames that open senders have accepted.
    saved_frame_count: int
    failed_frame_count: int  # Reported by senders.
    ready_wedge_count: int
    failing_wedge_count: int
    completed_wedge_count: int
    completed_frame_count: int
    counters: dict[str, int]
    holder_count: int  # Workers that hold a lease of this run.
    busy_worker_count: int  # Workers that hold a lease of any run with its processor.


class RunHistory:
    def __init__(self, sample: Sample) -> None:
        self._samples = deque([sample], maxlen=SAMPLE_COUNT)
        self._result_samples = deque([sample])  # Those that had new results, over the last `RECENT_SECONDS`.
        self.frame_time = sample.sample_time  # Of the last sample with new frames.
        self.loss_time = -math.inf  # Of the last sample with new failed frames.
        self.trend = Trend.STEADY
        self.insufficient_worker_count = 0  # The busy workers when the queue last reached a peak.
        self._trend_time = sample.sample_time
        self._low_level = self._high_level = sample.ready_wedge_count

    @property
    def last_result_sample(self) -> Sample:
        return self._result_samples[-1]

    def add_sample(self, sample: Sample, mean_wedge_seconds: float | None) -> None:
        previous = self._samples[-1]
        self._samples.append(sample)
        if sample.saved_frame_count > previous.saved_frame_count or not sample.saved_frame_count:
            self.frame_time = sample.sample_time
        if sample.failed_frame_count > previous.failed_frame_count:
            self.loss_time = sample.sample_time
        if sample.completed_wedge_count > previous.completed_wedge_count:
            self._result_samples.append(sample)
            while self._result_samples[1].sample_time <= sample.sample_time - RECENT_SECONDS:
                self._result_samples.popleft()
        self._update_trend(sample, mean_wedge_seconds or 0.0)

    def restart_trend(self, sample: Sample) -> None:
        """Forget the samples so far. An outage makes a step in them, which says nothing about the workers."""
        self._samples = deque([sample], maxlen=SAMPLE_COUNT)
        self._low_level = self._high_level = sample.ready_wedge_count

    def _update_trend(self, sample: Sample, mean_wedge_seconds: float) -> None:
        """The queue of ready wedges grows once its minimum over a window exceeds an earlier maximum by a margin.

        The window covers one wedge, because workers that started together empty the queue in steps of that period.
        The trend then persists until the queue moves back by the margin or is empty, or `TREND_TIMEOUT` passes.
        """
        window_size = max(MIN_TREND_SAMPLE_COUNT, math.ceil(mean_wedge_seconds / SAMPLE_INTERVAL))
        if len(self._samples) < min(window_size, SAMPLE_COUNT):
            self._low_level = max(self._low_level, sample.ready_wedge_count)
            return
        levels = [other.ready_wedge_count for other in self._samples][-window_size:]
        minimum, maximum = min(levels), max(levels)
        if levels[-1] > max(levels[:-1]):
            recent_samples = list(self._samples)[-MIN_TREND_SAMPLE_COUNT:-1]
            self.insufficient_worker_count = max(other.busy_worker_count for other in recent_samples)
        margin = max(MIN_TREND_MARGIN, math.sqrt(sample.holder_count))
        growth_level = self._high_level + 1 if self.trend == Trend.GROWING else self._low_level + margin
        shrink_level = self._low_level - 1 if self.trend == Trend.SHRINKING else self._high_level - margin
        has_dropped = self.trend == Trend.GROWING and levels[-1] <= self._high_level - 2 * margin
        has_expired = self.trend != Trend.STEADY and sample.sample_time - self._trend_time >= TREND_TIMEOUT
        if minimum >= growth_level:
            self.trend = Trend.GROWING
        elif minimum and maximum <= shrink_level:
            self.trend = Trend.SHRINKING
        elif not minimum or has_dropped or has_expired:
            self.trend = Trend.STEADY
        else:
            self._low_level = min(self._low_level, maximum)
            self._high_level = max(self._high_level, minimum)
            return
        self._trend_time = sample.sample_time
        self._low_level = maximum if minimum else 0
        self._high_level = minimum

    def get_overdue_extent(self, now: float) -> int:
        """Return the frame number below which every frame should have been saved by now."""
        extents = (sample.frame_extent for sample in self._samples if sample.sample_time <= now - OVERDUE_SECONDS)
        return max(extents, default=0)

    def is_sender_blocked(self, latest: Sample) -> bool:
        """Return whether a sender has had further frames for `OVERDUE_SECONDS`, in which none was saved."""
        return latest.sender_extent > latest.frame_extent and any(
            sample.sample_time <= latest.sample_time - OVERDUE_SECONDS
            and sample.saved_frame_count == latest.saved_frame_count
            and sample.sender_extent > latest.frame_extent
            for sample in self._samples
        )

    def compute_recent_counters(self, latest: Sample) -> tuple[dict[str, int], int]:
        """Return the counters and the frame count of the results of the last `RECENT_SECONDS` that had any."""
        first = self._result_samples[0]
        counters = {name: value - first.counters.get(name, 0) for name, value in latest.counters.items()}
        return counters, latest.completed_frame_count - first.completed_frame_count

    def measure_worker_seconds(self, mean_wedge_seconds: float, min_busy_seconds: float) -> float | None:
        """Return the worker time for each result, by Little's law, or None if the samples are too few."""
        samples = [sample for sample in self._samples if sample.completed_wedge_count]
        duration = samples[-1].sample_time - samples[0].sample_time if samples else 0.0
        if duration <= min(3 * mean_wedge_seconds, MAX_MEASUREMENT_SECONDS):
            return None
        busy_seconds = duration * sum(sample.holder_count for sample in samples) / len(samples)
        result_count = samples[-1].completed_wedge_count - samples[0].completed_wedge_count
        return busy_seconds / result_count if result_count and busy_seconds >= min_busy_seconds else None
