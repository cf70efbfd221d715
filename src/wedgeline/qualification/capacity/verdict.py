"""Whether a trial held its rate. No I/O.

Rules:
- The *lag* of a stage is the age of the oldest frame or wedge that it has not finished. One slow receiver therefore
  shows, although most frames are fast.
- Only the lag during the stream counts. A stage that catches up after the last frame has not kept up.
- The *lag growth* compares the minimum lag at the end of the stream with the minimum after the warm-up. A stall that
  is recovered from changes neither. A buffer does not hide it, whatever its size.
- A *stall* is a pause, after the warm-up, of a stage that had kept up. Under overload, the lag grows before it.
"""

import enum
import math

import msgspec
import numpy as np
from numpy.typing import NDArray

BASELINE_INTERVAL = (0.25, 0.5)  # The bounds of both intervals are fractions of the stream's duration.
FINAL_INTERVAL = (0.875, 1.0)
LAG_SAMPLE_COUNT = 4096
MIN_STALL_SECONDS = 0.5
MAX_LAG_GROWTH_BEFORE_STALL = 0.05


class Stage(enum.StrEnum):
    INGEST = "ingest"
    WORKERS = "workers"
    ARCHIVE = "archive"


# Seconds of lag for each second of the stream. The later stages finish whole wedges, so their lag is noisier.
MAX_LAG_GROWTH = {Stage.INGEST: 0.005, Stage.WORKERS: 0.02, Stage.ARCHIVE: 0.02}


class Resource(enum.StrEnum):
    SENDER_CPU = "sender CPU"
    SENDER_LINK = "sender link"
    RECEIVER_LINK = "receiver link"
    RECEIVER_DISK = "receiver disk"
    RECEIVER_CPU = "receiver CPU"
    RECEIVER_SPACE = "receiver space"
    WORKER_LINK = "worker link"
    WORKERS = "workers"
    WORKER_READS = "worker reads"
    SUPERVISOR_CPU = "supervisor CPU"
    REGISTRY = "registry"
    ARCHIVE = "archive"
    STALLS = "stalls"
    UNKNOWN = "unknown"


class Limit(msgspec.Struct, frozen=True):
    resource: Resource
    evidence: str


class Stall(msgspec.Struct, frozen=True):
    stage: Stage
    start_time: float  # The time counts from the start of the stream.
    seconds: float  # The duration counts until the end of the stream at most.

    def describe(self) -> str:
        return f"{self.stage} kept up for {self.start_time:.1f} s, and then stalled for {self.seconds:.1f} s"


class Percentiles(msgspec.Struct, frozen=True):
    p50: float
    p99: float
    max: float


class Trial(msgspec.Struct, frozen=True, kw_only=True):
    rate: float  # The sender offered this many frames a second.
    holds: bool
    is_full: bool = True  # This is False for a short trial of a search.
    failure: str | None = None
    limit: Limit | None = None
    stall: Stall | None = None  # This is the stall of the first stage that had one. The rate can hold nevertheless.
    seconds: float = 0.0  # The stream lasted this long. A trial that has failed for certain ends early.
    wedge_size: int = 0
    gap_frame_count: int = 0
    # This share was processed of the wedges that were due one minimum result delay before the end of the stream.
    processed_share: float = 0.0
    lag_growth: dict[Stage, float] = {}  # The trend of each backlog. 0.1 means that 10% of the stream is queued.
    acknowledgment_seconds: Percentiles | None = None  # The times count from the scheduled emission of a frame.
    # The delays count from the scheduled emission of a wedge's last frame.
    result_delay_seconds: Percentiles | None = None
    achieved_rate: float = 0.0  # Frames per second through the slowest stage.


def compute_percentiles(seconds: NDArray[np.float64]) -> Percentiles | None:
    finite = seconds[np.isfinite(seconds)]
    return Percentiles(*np.percentile(finite, [50, 99, 100]).tolist()) if len(finite) else None


def compute_lag_growth(due_times: NDArray[np.float64], done_times: NDArray[np.float64], duration: float) -> float:
    """Times count from the start of the stream. `due_times` ascend, and `done_times` is infinite if unfinished."""
    watermark_times = np.maximum.accumulate(done_times)

    def compute_minimum_lag(interval: tuple[float, float]) -> float:
        times = np.linspace(*interval, LAG_SAMPLE_COUNT) * duration
        oldest_due_times = np.append(due_times, math.inf)[np.searchsorted(watermark_times, times, "right")]
        return max(float((times - oldest_due_times).min()), 0.0)

    elapsed_seconds = (FINAL_INTERVAL[0] - BASELINE_INTERVAL[0]) * duration
    return (compute_minimum_lag(FINAL_INTERVAL) - compute_minimum_lag(BASELINE_INTERVAL)) / elapsed_seconds


def find_lagging_stage(lag_growth: dict[Stage, float], tolerance_factor: float = 1.0) -> Stage | None:
    """Return the first stage whose backlog grows. The later ones inherit its lag."""
    stages = (stage for stage, growth in lag_growth.items() if growth > MAX_LAG_GROWTH[stage] * tolerance_factor)
    return next(stages, None)


def find_stall(
    stage: Stage, due_times: NDArray[np.float64], done_times: NDArray[np.float64], duration: float
) -> Stall | None:
    """Return the longest time for which one item was the oldest unfinished one, if that is a stall."""
    watermark_times = np.minimum(np.maximum.accumulate(done_times), duration)
    expected_times = due_times + (done_times - due_times).min()
    start_times = np.maximum(expected_times, np.append(0.0, watermark_times[:-1]))
    index = int(np.argmax(watermark_times - start_times))
    start_time, seconds = float(start_times[index]), float(watermark_times[index] - start_times[index])
    if seconds < MIN_STALL_SECONDS or due_times[index] < BASELINE_INTERVAL[0] * duration:
        return None
    has_kept_up = compute_lag_growth(due_times, done_times, start_time) <= MAX_LAG_GROWTH_BEFORE_STALL
    return Stall(stage, start_time, seconds) if has_kept_up else None


def is_explained_by_stall(stall: Stall, lag_growth: float, duration: float) -> bool:
    """Whether the lag grew by at least half of the stall. A slight overload with a pause in it adds far less."""
    return lag_growth * (FINAL_INTERVAL[0] - BASELINE_INTERVAL[0]) * duration >= stall.seconds / 2
