"""One trial: an open-loop stream into a scratch run, while workers read it and every node is sampled."""

import contextlib
import math
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from wedgeline.client.client import Client
from wedgeline.client.readable_run import Result
from wedgeline.cluster import probes
from wedgeline.errors import RunNotFoundError, WedgelineError
from wedgeline.protocol import limits
from wedgeline.protocol.data import ResourceUsage
from wedgeline.qualification.capacity import verdict
from wedgeline.qualification.capacity.diagnosis import SENDER, Consumers, find_limit
from wedgeline.qualification.capacity.fast_detector import BatchingDetector, RepeatingFrameSource
from wedgeline.qualification.capacity.scratch import ScratchRuns
from wedgeline.qualification.capacity.verdict import Limit, Resource, Stage, Stall, Trial
from wedgeline.sender.api import DEFAULT_BUFFER_BYTES
from wedgeline.synthetic import integration
from wedgeline.synthetic.detector import Detector, Schedule
from wedgeline.synthetic.frames import FrameSource
from wedgeline.synthetic.pooled_frames import PooledFrameSource
from wedgeline.transport.usage import sample_usage
from wedgeline.units import format_count, format_size

MIN_WEDGE_COUNT = 32  # A slow trial has smaller wedges, so that the trend of their backlog can be measured.
MIN_WEDGE_TIME_COUNT = 5  # A stream lasts this many times `wedge_seconds`, so that it outlasts the idle slots.
PREPARED_SECONDS = 1.0  # Buffers for this many seconds of the stream are filled before it starts.
POLL_INTERVAL = 0.05
SAMPLE_INTERVAL = 0.25
MIN_OVERLOAD_SECONDS = 3.0  # A trial with a gap lasts this long, for its samples.
MIN_DRAIN_TIMEOUT = 10.0
MIN_BATCHING_RATE = 10_000.0  # From this many frames per second, several frames are due after each sleep.


@dataclass(frozen=True, kw_only=True)
class Load:
    frame_size: int
    wedge_size: int = 100
    wedge_seconds: float = 0.0  # A worker sleeps this long on `wedge_size` frames, besides reading them.
    buffer_bytes: int = DEFAULT_BUFFER_BYTES

    def __post_init__(self) -> None:
        limits.validate_range("--frame-size", self.frame_size, 1, limits.MAX_FRAME_SIZE)
        limits.validate_range("--wedge-size", self.wedge_size, 1, limits.MAX_WEDGE_SIZE)
        limits.validate_range("--wedge-time", self.wedge_seconds, 0, integration.MAX_FRAME_SECONDS)
        limits.validate_range("--buffer", self.buffer_bytes, self.frame_size, 1 << 50)

    def shrink_wedges(self, frame_count: float) -> "Load":
        """Return the same load for each frame, in wedges of which `frame_count` frames make MIN_WEDGE_COUNT."""
        wedge_size = min(self.wedge_size, max(int(frame_count / MIN_WEDGE_COUNT), 1))
        return replace(self, wedge_size=wedge_size, wedge_seconds=self.wedge_seconds * wedge_size / self.wedge_size)

    def extend_duration(self, seconds: float) -> float:
        return max(seconds, MIN_WEDGE_TIME_COUNT * self.wedge_seconds)


class TrialRunner:
    """Runs once. Times count from the first frame."""

    def __init__(
        self, client: Client, scratch: ScratchRuns, source: FrameSource, load: Load, rate: float, seconds: float
    ) -> None:
        self._client, self._scratch, self._source, self._load, self._rate = client, scratch, source, load, rate
        frame_count = max(round(rate * seconds), MIN_WEDGE_COUNT)
        frame_count -= frame_count % load.wedge_size
        if rate >= MIN_BATCHING_RATE and not isinstance(source, PooledFrameSource):
            self._source = RepeatingFrameSource(source.settings)
            self._detector: Detector = BatchingDetector(self._source, frame_count, rate)
        else:
            self._detector = Detector(source, range(frame_count), Schedule(rate))
        self._frame_times = np.arange(len(self._detector.frame_numbers)) / rate
        self._wedge_times = self._frame_times[self._load.wedge_size - 1 :: self._load.wedge_size]
        self._result_times = np.full(len(self._wedge_times), math.inf)
        self._archive_times = self._result_times.copy()
        self._duration = float(self._frame_times[-1])
        self._integration = integration.IntegrationSettings(
            frame_seconds=0, hit_seconds=0, sleep_seconds=load.wedge_seconds / load.wedge_size, counts_time=True
        )
        self._results: list[Result] = []
        self._samples: defaultdict[str, list[tuple[float, ResourceUsage]]] = defaultdict(list)
        self._space_limit: Limit | None = None
        self._worker_slot_count = 0
        self._has_wedge_queue = False
        self._status_seconds: list[float] = []
        self._gap_frame_count = 0
        self._has_ended = threading.Event()

    def run_trial(self, tolerance_factor: float) -> Trial:
        """`tolerance_factor` multiplies `MAX_LAG_GROWTH`."""
        with self._start_stream() as tasks:
            self._follow_stream(tasks)
            trial = self._evaluate_stream(tasks, tolerance_factor)
        self._check_results()
        return trial

    @contextlib.contextmanager
    def _start_stream(self) -> Iterator[list[Future[object]]]:
        self._run = self._scratch.create_run(self._load.wedge_size, self._integration.to_metadata())
        sender = self._run.open_sender(self._load.buffer_bytes, "refuse")
        executor = ThreadPoolExecutor()
        try:
            prepared_bytes = round(PREPARED_SECONDS * self._rate * self._load.frame_size)
            self._source.prepare_sender(sender, min(prepared_bytes, self._load.buffer_bytes))
            self._samples[SENDER].append((0.0, sample_usage()))
            self._start_time = time.monotonic()
            stream_frames = partial(self._detector.stream_frames, sender, self._start_time)
            yield [executor.submit(task) for task in (stream_frames, self._receive_results, self._sample_nodes)]
        finally:
            self._has_ended.set()
            self._detector.stop()
            # The run is deleted first, so that closing the sender does not store its buffer.
            self._run.delete(force=True)
            with contextlib.suppress(WedgelineError):
                sender.close()
            executor.shutdown()

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    def _receive_results(self) -> None:
        with contextlib.suppress(RunNotFoundError):
            for result in self._run.iter_results(follow=True):
                self._results.append(result)
                self._result_times[result.wedge_index] = self._get_time()

    def _sample_nodes(self) -> None:
        get_report = partial(probes.get_receiver_report, includes_usage=True)
        credential = self._client.config.load_credential()
        while not self._has_ended.wait(SAMPLE_INTERVAL) and (sample_time := self._get_time()) < self._duration:
            self._samples[SENDER].append((sample_time, sample_usage()))
            for name, report in probes.probe_nodes(get_report, self._client.config.receivers, credential).items():
                if report.usage:
                    self._samples[name].append((sample_time, report.usage))

    def _poll_cluster(self, tasks: list[Future[object]]) -> None:
        time.sleep(POLL_INTERVAL)
        for task in filter(Future.done, tasks):
            task.result()
        request_time = time.monotonic()
        self._cluster_status = self._client.get_status()
        self._status_seconds.append(time.monotonic() - request_time)
        self._space_limit = self._space_limit or self._scratch.check_cluster(self._cluster_status)
        status = next((run for run in self._cluster_status.runs if run.name == self._run.name), None)
        status = status or self._run.get_status(0)
        self._worker_slot_count = max(self._worker_slot_count, status.worker_count)
        if self._get_time() <= self._duration:
            self._has_wedge_queue = status.backlog_wedge_count > status.leased_wedge_count
        archived_count = (status.archived_frame_count + status.discarded_frame_count) // self._load.wedge_size
        self._archive_times[:archived_count] = np.minimum(self._archive_times[:archived_count], self._get_time())

    def _follow_stream(self, tasks: list[Future[object]]) -> None:
        """Return at the end of the stream, or earlier if the trial has failed."""
        while True:
            self._poll_cluster(tasks)
            now = self._get_time()
            if now >= self._duration or self._space_limit or (now >= MIN_OVERLOAD_SECONDS and self._count_gaps()):
                self._duration = min(self._duration, now)
                self._samples[SENDER].append((now, sample_usage()))  # A starved process may have taken no other.
                return

    def _count_gaps(self) -> int:
        """A detector cannot wait for this process, so frames that are due and exceed the buffer count as refused."""
        detector = self._detector
        due_count = min(detector.schedule.count_due_frames(self._get_time()), len(self._frame_times))
        excess_count = due_count - detector.sent_frame_count - self._load.buffer_bytes // self._load.frame_size
        self._gap_frame_count = max(self._gap_frame_count, len(detector.failed_frames) + max(excess_count, 0))
        return self._gap_frame_count

    def _get_due_times(self, stage: Stage) -> np.ndarray:
        return self._frame_times if stage == Stage.INGEST else self._wedge_times

    def _get_done_times(self) -> dict[Stage, np.ndarray]:
        latencies = np.nan_to_num(np.array(self._detector.latencies, np.float64), nan=math.inf)
        times = {Stage.INGEST: self._frame_times + latencies, Stage.WORKERS: self._result_times.copy()}
        return times | ({Stage.ARCHIVE: self._archive_times} if self._scratch.archive_directory else {})

    def _find_unfinished_stage(self) -> Stage | None:
        return next((stage for stage, times in self._get_done_times().items() if np.isinf(times).any()), None)

    def _evaluate_stream(self, tasks: list[Future[object]], tolerance_factor: float) -> Trial:
        duration = self._duration
        lag_growth = {
            stage: verdict.compute_lag_growth(self._get_due_times(stage), times, duration)
            for stage, times in self._get_done_times().items()
        }
        stage, failure = verdict.find_lagging_stage(lag_growth, tolerance_factor), None
        drain_timeout = max(duration, MIN_DRAIN_TIMEOUT)
        while not (stage or self._count_gaps() or self._space_limit) and self._find_unfinished_stage():
            self._poll_cluster(tasks)
            if self._get_time() > duration + drain_timeout and (stage := self._find_unfinished_stage()):
                failure = f"{stage} had not finished {drain_timeout:.0f} s after the last frame"
        if self._space_limit:
            failure = "the trial was stopped for lack of space"
        elif gap_count := self._count_gaps():
            stage = Stage.INGEST
            failure = (
                f"{format_count(gap_count, 'frame')} in gaps, with a buffer of {format_size(self._load.buffer_bytes)}"
            )
        elif stage and not failure:
            failure = f"the backlog of {stage} grew by {lag_growth[stage]:.1%} of the stream"
        done_times = self._get_done_times()
        result_delays = done_times[Stage.WORKERS] - self._wedge_times
        is_expected = self._wedge_times <= duration - min(result_delays.min(), duration / 2)
        done_count = np.count_nonzero(done_times[Stage.WORKERS] <= (duration if failure else math.inf))
        stall = self._find_stall(done_times, stage)
        return Trial(
            rate=self._rate,
            holds=failure is None,
            failure=failure,
            limit=self._space_limit or (self._find_limit(stage, stall, lag_growth[stage]) if stage else None),
            stall=stall,
            seconds=duration,
            wedge_size=self._load.wedge_size,
            gap_frame_count=self._gap_frame_count,
            processed_share=min(int(done_count) / max(int(is_expected.sum()), 1), 1.0),
            lag_growth=lag_growth,
            acknowledgment_seconds=verdict.compute_percentiles(done_times[Stage.INGEST] - self._frame_times),
            result_delay_seconds=verdict.compute_percentiles(result_delays),
            achieved_rate=self._measure_rate(done_times[stage]) if stage else self._rate,
        )

    def _find_stall(self, done_times: dict[Stage, np.ndarray], failed_stage: Stage | None) -> Stall | None:
        """The stages after `failed_stage` inherit its lag, so their pauses say nothing."""
        for stage, times in done_times.items():
            stall = verdict.find_stall(stage, self._get_due_times(stage), times, self._duration)
            if stall or stage == failed_stage:
                break
        return stall

    def _measure_rate(self, done_times: np.ndarray) -> float:
        """Return the frames per second that a stage finished after the warm-up."""
        start_time = verdict.BASELINE_INTERVAL[0] * self._duration
        done_share = float(((done_times > start_time) & (done_times <= self._duration)).mean())
        return done_share * len(self._frame_times) / (self._duration - start_time)

    def _find_limit(self, stage: Stage, stall: Stall | None, lag_growth: float) -> Limit:
        start_time = verdict.BASELINE_INTERVAL[0] * self._duration
        samples = {
            name: [usage for sample_time, usage in entries[:-2] if sample_time >= start_time]
            + [usage for _, usage in entries[-2:]]
            for name, entries in list(self._samples.items())
            if len(entries) > 1
        }
        limit = find_limit(stage, samples, self._describe_consumers())
        if stall and (self._gap_frame_count or verdict.is_explained_by_stall(stall, lag_growth, self._duration)):
            return Limit(Resource.STALLS, f"{stall.describe()}; {limit.evidence}")
        return limit

    def _describe_consumers(self) -> Consumers:
        results, archive = self._results.copy(), self._cluster_status.archive
        slot_microseconds = max(self._worker_slot_count, 1) * self._get_time() * 1e6
        busy_share, read_share = (
            sum(result.counters[name] for result in results) / slot_microseconds
            for name in (integration.BUSY_TIME_COUNTER, integration.READ_TIME_COUNTER)
        )
        supervisor_times = defaultdict(list)
        for result in results:
            worker_name = result.worker_id.rpartition("/")[0]
            supervisor_times[worker_name].append(result.counters[integration.SUPERVISOR_TIME_COUNTER] / 1e6)
        return Consumers(
            worker_slot_count=self._worker_slot_count,
            worker_busy_share=busy_share,
            archive_slot_count=archive.slot_count if archive else 0,
            archive_error=archive.error if archive else None,
            worker_read_share=read_share,
            has_wedge_queue=self._has_wedge_queue,
            supervisor_core_counts={
                name: (max(times) - min(times)) / self._get_time() for name, times in supervisor_times.items()
            },
            registry_reply_seconds=statistics.median(self._status_seconds),
        )

    def _check_results(self) -> None:
        """Each result holds a digest of every byte that its worker has read."""
        for result in self._results:
            numbers = self._detector.frame_numbers[result.wedge_index * self._load.wedge_size :][
                : self._load.wedge_size
            ]
            rows = [(number, self._load.frame_size, self._source.get_checksum(number)) for number in numbers]
            if result.payload != integration.encode_result(rows, self._integration):
                raise WedgelineError(
                    f"the result of wedge {result.wedge_index} from worker {result.worker_id} does not match the "
                    "frames that were sent; check that host's memory and its version of wedgeline"
                )
