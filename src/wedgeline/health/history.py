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
OVERLOAD_FACTOR = 1.06  # A smaller overload is within the error of the estimates, and only the queue can show it.


class Sample(NamedTuple):
    sample_time: float
    frame_extent: int
    sender_extent: int  # This extent covers the frames that open senders have accepted, saved or not.
    saved_frame_count: int
    incomplete_frame_count: int
    ready_wedge_count: int
    failing_wedge_count: int
    completed_wedge_count: int
    completed_frame_count: int
    counters: dict[str, int]
    holder_count: int  # This counts the workers that hold a lease of this run.
    busy_worker_count: int  # This counts the workers that hold a lease of any run with this run's processor.
    leased_wedge_count: int
    open_lease_seconds: float  # The sum of the ages of the open leases.
    lease_seconds: float  # `lease_seconds` and `read_seconds` are sums over the results.
    read_seconds: float
    mean_wedge_seconds: float | None
    wedge_rate: float  # This many wedges arrive in a second.

    @property
    def trend_margin(self) -> float:
        """The change in the queue of ready wedges that chance can explain."""
        return max(MIN_TREND_MARGIN, math.sqrt(self.holder_count))


class RunHistory:
    def __init__(self, sample: Sample, is_new_run: bool = False) -> None:
        """The results that a new run has at its first `sample` count as recent."""
        self._samples = deque([sample], maxlen=SAMPLE_COUNT)
        baseline = sample._replace(counters={}, completed_frame_count=0) if is_new_run else sample
        self._result_samples = deque([baseline])  # These samples had new results, and cover the last `RECENT_SECONDS`.
        self.frame_time = sample.sample_time  # This is the time of the last sample with new frames.
        self.trend = Trend.STEADY
        self.insufficient_worker_count = 0  # This many workers were busy when the queue last reached a peak.
        self.wedge_cost: float | None = None  # One wedge costs this many worker-seconds.
        self.min_wedge_cost = 0.0  # This lower bound of the cost also counts the ages of the open leases.
        self.is_cost_measured = False
        self._is_overloaded = False
        self._trend_time = sample.sample_time
        self._low_level = self._high_level = sample.ready_wedge_count

    @property
    def latest_sample(self) -> Sample:
        return self._samples[-1]

    @property
    def last_result_sample(self) -> Sample:
        return self._result_samples[-1]

    def add_sample(self, sample: Sample) -> None:
        previous = self._samples[-1]
        self._samples.append(sample)
        if sample.saved_frame_count > previous.saved_frame_count or not sample.saved_frame_count:
            self.frame_time = sample.sample_time
        if sample.completed_wedge_count > previous.completed_wedge_count:
            self._result_samples.append(sample)
            while self._result_samples[1].sample_time <= sample.sample_time - RECENT_SECONDS:
                self._result_samples.popleft()
        first = self._samples[0]
        if result_count := sample.completed_wedge_count - first.completed_wedge_count:
            self.wedge_cost = (sample.lease_seconds - first.lease_seconds) / result_count * self._compute_slot_share()
        # The first results are those of the quickest wedges, so they understate the cost.
        self.is_cost_measured |= sample.completed_wedge_count >= max(sample.leased_wedge_count, 1)
        self._update_trend(sample, sample.mean_wedge_seconds or 0.0)
        self._detect_overload(sample)

    def restart_trend(self, sample: Sample) -> None:
        """Forget the samples so far. An outage makes a step in them, which says nothing about the workers."""
        self._samples = deque([sample], maxlen=SAMPLE_COUNT)
        self.trend, self._is_overloaded = Trend.STEADY, False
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
        margin = sample.trend_margin
        growth_margin = margin
        if self.wedge_cost and sample.wedge_rate * self.wedge_cost * OVERLOAD_FACTOR < sample.holder_count:
            growth_margin = max(margin, sample.holder_count)  # Enough workers that joined together still leave a queue.
        growth_level = self._high_level + 1 if self.trend == Trend.GROWING else self._low_level + growth_margin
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

    def _detect_overload(self, sample: Sample) -> None:
        """A queue grows if wedges arrive faster than its workers can process them.

        The queue itself shows that only after the duration of a wedge, and the cost is unknown until the first result.
        A wedge in progress takes at least its present age, however, which gives a lower bound of the cost at once.
        """
        first = self._samples[0]
        started_count = sample.completed_wedge_count - first.completed_wedge_count + sample.leased_wedge_count
        lease_seconds = sample.lease_seconds - first.lease_seconds + sample.open_lease_seconds
        self.min_wedge_cost = lease_seconds / max(started_count, 1) * self._compute_slot_share()
        load = sample.wedge_rate * max(self.wedge_cost or 0.0, self.min_wedge_cost)
        recent_samples = list(self._samples)[-MIN_TREND_SAMPLE_COUNT:]
        holder_count = max(other.holder_count for other in recent_samples[-2:])
        is_rising = sample.ready_wedge_count - recent_samples[0].ready_wedge_count >= MIN_TREND_MARGIN
        if sample.ready_wedge_count < sample.trend_margin or not 0 < holder_count < load:
            self._is_overloaded = False
        elif load > holder_count * OVERLOAD_FACTOR and is_rising:
            self._is_overloaded = True
        if self._is_overloaded:
            self.trend, self._trend_time = Trend.GROWING, sample.sample_time
            self.insufficient_worker_count = self._samples[-2].busy_worker_count

    def has_recent_queue(self) -> bool:
        start_time = self.latest_sample.sample_time - RECENT_SECONDS
        return any(
            sample.sample_time > start_time and sample.ready_wedge_count >= MIN_TREND_MARGIN for sample in self._samples
        )

    def get_overdue_extent(self, now: float, delay: float = OVERDUE_SECONDS) -> int:
        """Return the frame number below which every frame should have been saved by now."""
        extents = (sample.frame_extent for sample in self._samples if sample.sample_time <= now - delay)
        return max(extents, default=0)

    def is_sender_blocked(self, latest: Sample) -> bool:
        """Return whether a sender has had further frames for `OVERDUE_SECONDS`, in which none was saved."""
        return latest.sender_extent > latest.frame_extent and any(
            sample.sample_time <= latest.sample_time - OVERDUE_SECONDS
            and sample.saved_frame_count == latest.saved_frame_count
            and sample.sender_extent > latest.frame_extent
            for sample in self._samples
        )

    def compute_incomplete_share(self, latest: Sample) -> float:
        """Return the share of the frames of the last `RECENT_SECONDS` that lack rows."""
        start_time = latest.sample_time - RECENT_SECONDS
        first = next((sample for sample in self._samples if sample.sample_time >= start_time), latest)
        count = latest.incomplete_frame_count - first.incomplete_frame_count
        return count / max(latest.saved_frame_count - first.saved_frame_count, count, 1)

    def compute_recent_counters(self, latest: Sample) -> tuple[dict[str, int], int]:
        """Return the counters and the frame count of the results of the last `RECENT_SECONDS` that had any."""
        first = self._result_samples[0]
        counters = {name: value - first.counters.get(name, 0) for name, value in latest.counters.items()}
        return counters, latest.completed_frame_count - first.completed_frame_count

    def _sum_recent_seconds(self) -> tuple[float, float]:
        """Return the lease time and the read time of the results of the last `RECENT_SECONDS` that had any."""
        first, last = self._result_samples[0], self._result_samples[-1]
        return last.lease_seconds - first.lease_seconds, last.read_seconds - first.read_seconds

    def compute_read_share(self) -> float | None:
        lease_seconds, read_seconds = self._sum_recent_seconds()
        return read_seconds / lease_seconds if lease_seconds > 0 else None

    def compute_processing_cost(self) -> float | None:
        """Return the worker-seconds for one recent wedge, without the time for which it waited for frames."""
        lease_seconds, read_seconds = self._sum_recent_seconds()
        result_count = self.last_result_sample.completed_wedge_count - self._result_samples[0].completed_wedge_count
        return (lease_seconds - read_seconds) / result_count * self._compute_slot_share() if result_count else None

    def _compute_slot_share(self) -> float:
        """Return the worker-seconds in a second of a lease. It is below 1 if slots hold several leases."""
        lease_count = sum(sample.leased_wedge_count for sample in self._samples)
        return sum(sample.holder_count for sample in self._samples) / lease_count if lease_count else 1.0
