"""The reader role: polls status, results and frames while the runs are live, and excludes frames."""

import random
import threading
import time
from collections.abc import Callable

from wedgeline import PreconditionError, Run, RunStatus
from wedgeline.qualification import history
from wedgeline.qualification.archive_audit import observe_latest_release
from wedgeline.qualification.context import Context, describe_result, read_status

GAP_LIMIT = 8
LISTING_SECONDS = 1.0
READ_TIMEOUT = 5.0
MEAN_PROBE_AGE = 0.05  # Seconds since the emission of a probed frame: it is often acknowledged but not reported yet.


class Reader:
    def __init__(self, context: Context, index: int) -> None:
        self._context, self._record = context, context.recorder.record
        self._generator = random.Random(f"{context.scenario.seed}/reader/{index}")
        self._cursors: dict[str, int] = {}
        self._drained_run_names: set[str] = set()
        self._released_counts: dict[str, int] = {}

    def poll_forever(self) -> None:
        """A probe waits for paused senders, so it has its own thread."""
        probe_thread = threading.Thread(target=self._visit_runs, args=(self._probe_frames, lambda: True), daemon=True)
        probe_thread.start()
        self._visit_runs(self._poll_run, probe_thread.is_alive)

    def _visit_runs(self, visit_run: Callable[[Run], None], should_continue: Callable[[], bool]) -> None:
        while should_continue():
            runs = self._context.list_data_runs()
            listing_time = time.monotonic()
            while time.monotonic() - listing_time < LISTING_SECONDS:
                for run in runs:
                    if run.name not in self._drained_run_names or self._generator.random() < 0.1:
                        with self._context.tolerate_outage(run.name):
                            visit_run(run)
                time.sleep(self._context.scenario.readers.interval * self._generator.uniform(0.5, 1.5))

    def _probe_frames(self, run: Run) -> None:
        load = self._context.scenario.load
        seconds = time.time() - run.metadata["start_time"] - self._generator.expovariate(1 / MEAN_PROBE_AGE)
        for number in (int(seconds * load.frame_rate), self._generator.randrange(load.frame_count)):
            if number in range(load.frame_count):
                self._record(history.FrameProbed(run.name, time.time(), number, _read_digest(run, number)))

    def _exclude_frames(self, run: Run, status: RunStatus) -> None:
        """Exclude one frame or a whole wedge, among the wedges that are filling, leased or just completed."""
        wedge_index = max(
            status.wedge_count - int(self._generator.expovariate(1 / (status.backlog_wedge_count + 2))), 0
        )
        frames = list(range(self._context.scenario.load.frame_count)[wedge_index * run.wedge_size :][: run.wedge_size])
        if frames and self._generator.random() < 0.8:
            frames = [self._generator.choice(frames)]
        self._record(history.ExclusionInvoked(run.name, frames))
        try:
            run.exclude_frames(frames, history.EXCLUSION_REASON, READ_TIMEOUT)
            outcome = history.Outcome.OK
        except PreconditionError:
            outcome = history.Outcome.REFUSED
        self._record(history.ExclusionCompleted(run.name, frames, time.time(), outcome))

    def _poll_run(self, run: Run) -> None:
        status, event = read_status(run, GAP_LIMIT)
        self._record(event)
        if status.is_drained:
            self._drained_run_names.add(run.name)
        if not status.is_finished and self._generator.random() < self._context.scenario.readers.exclusion_fraction:
            self._exclude_frames(run, status)
        if status.released_frame_count > self._released_counts.get(run.name, 0):
            self._released_counts[run.name] = status.released_frame_count
            observe_latest_release(self._context, run)
        wedge_index = self._generator.choice(
            [max(status.watermark - 1, 0), status.watermark, self._generator.randrange(status.wedge_count + 1)]
        )
        start_time = time.time()
        result = run.get_result(wedge_index, READ_TIMEOUT)
        self._record(
            history.ResultRead(
                run.name, start_time, time.time(), wedge_index, describe_result(result) if result else None
            )
        )
        start_time, after = time.time(), self._cursors.get(run.name, 0)
        if results := [describe_result(result) for result in run.iter_results(after, timeout=READ_TIMEOUT)]:
            self._record(history.ResultsListed(run.name, start_time, time.time(), after, results))
            self._cursors[run.name] = results[-1].cursor
            number = results[-1].wedge_index * run.wedge_size + self._generator.randrange(run.wedge_size)
            number = min(number, self._context.scenario.load.frame_count - 1)
            if number not in results[-1].excluded_frames:
                self._record(history.FrameRead(run.name, number, _read_digest(run, number)))


def _read_digest(run: Run, number: int) -> int | None:
    payload = run.read_frame(number, READ_TIMEOUT)
    return None if payload is None else history.compute_frame_digest(payload)
