"""One acquisition at a fixed rate, as a client of the cluster sees it."""

import math
import re
import time
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from pyroaring import BitMap

import wedgeline
from benchmarks.jungfrau.answers import check_frames, create_model
from benchmarks.jungfrau.hosts import get_run_name
from wedgeline.gateway.service import REPORT_INTERVAL
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import format_ranges, iter_ranges
from wedgeline.qualification.capacity.verdict import MAX_LAG_GROWTH, Stage, compute_lag_growth

RUN_TIMEOUT = 120.0
MAX_RANGE_COUNT = 8
CACHED_FRAME_COUNT = 32  # The discarding store can still serve this many of the last frames.


@dataclass
class Outcome:
    """Every frame is whole, incomplete or a gap."""

    frame_count: int
    incomplete_frames: set[int]
    gap_frames: set[int]
    late_frames: set[int]  # These were saved after their wedge was processed without them, and status lists them.
    lag_growth: float  # The lag of the results grew by this many seconds in each second.
    latencies: np.ndarray  # These are the times from the last frame of each wedge to its result.
    result_rate: float  # Frames per second, from the first frame to the last result.
    steady_rate: float  # The same as the slope of a line through the times of the results, so without their latency.
    stored_bytes: int
    absent_modules: dict[int, list[int]]  # These are the modules that each checked frame lacks.

    @property
    def holds(self):
        has_losses = self.incomplete_frames or self.gap_frames or self.late_frames
        return not has_losses and self.lag_growth <= MAX_LAG_GROWTH[Stage.WORKERS]

    def describe(self):
        saved_count = self.frame_count - len(self.gap_frames)
        frames_by_modules = defaultdict(list)
        for number, modules in self.absent_modules.items():
            if modules:
                frames_by_modules[format_ranges(iter_ranges(BitMap(modules)), MAX_RANGE_COUNT)].append(number)
        absences = [f"; {_describe_frames(frames, f'lack modules {key}')}" for key, frames in frames_by_modules.items()]
        return (
            f"{saved_count - len(self.incomplete_frames)} whole, "
            f"{_describe_frames(self.incomplete_frames, 'incomplete')}, {_describe_frames(self.gap_frames, 'gaps')}, "
            f"{_describe_frames(self.late_frames, 'late')}; results at {self.result_rate:.0f}/s, steadily "
            f"{self.steady_rate:.0f}/s, lag {self.lag_growth:+.1%}, latency median {np.median(self.latencies):.2f} s, "
            f"max {self.latencies.max():.2f} s; {self.stored_bytes / saved_count / 1e6:.2f} MB a frame"
            f"{''.join(absences)}"
        )


def _describe_frames(frame_numbers, label):
    ranges = f" ({format_ranges(iter_ranges(BitMap(frame_numbers)), MAX_RANGE_COUNT)})" if frame_numbers else ""
    return f"{len(frame_numbers)} {label}{ranges}"


def wait_for_run(client, acquisition, start_time):
    while True:
        try:
            return client.get_run(get_run_name(acquisition))
        except wedgeline.RunNotFoundError:
            if time.time() > start_time + RUN_TIMEOUT:
                raise
            time.sleep(0.05)


def observe_run(host, client, acquisition, start_time, on_drained=lambda: None, process_count=8):
    """Follow the run to its end on the host of the leading gateway, and check its answers.

    Every pixel is checked, of every frame unless the store discards them or the plan has a `checked_frame_count`.
    """
    run, plan, frame_count = wait_for_run(client, acquisition, start_time), host.plan, acquisition.frame_count
    results = [(result, time.time() - start_time) for result in run.iter_results(follow=True)]
    on_drained()
    status, drain_time = run.get_status(), time.time()
    assert status.is_drained and not status.lost_frame_count, status.summary
    assert status.frame_count == frame_count or status.is_frame_count_uncertain, "the run declares a wrong count"
    gap_frames, late_frames = set(get_gap_frames(status.gaps)), set(get_gap_frames(status.late_frames))
    gap_frames.update(range(status.frame_count, frame_count))
    assert status.saved_frame_count + len(gap_frames) == frame_count, f"the frames do not add up: {status.summary}"

    checked_frames = range(frame_count)[-(CACHED_FRAME_COUNT if plan.discards_frames else plan.checked_frame_count) :]
    absent_modules = check_frames(
        host.config_path, run.name, plan.module_count, acquisition.first_frame_number, checked_frames, process_count
    )
    assert absent_modules.keys() == set(checked_frames) - gap_frames, "the readable frames are not the saved ones"
    time.sleep(max(drain_time + 2 * REPORT_INTERVAL - time.time(), 0))
    incomplete_frames = list_incomplete_frames(host, acquisition) - gap_frames
    masked_frames = {number for number, modules in absent_modules.items() if modules}
    assert masked_frames == incomplete_frames & absent_modules.keys(), "the log does not list the incomplete frames"
    check_results(
        [result for result, _ in results], run, plan, acquisition, gap_frames | late_frames, incomplete_frames
    )

    wedge_indexes, done_times = np.array(sorted((result.wedge_index, seconds) for result, seconds in results)).T
    due_times = np.minimum((wedge_indexes + 1) * run.wedge_size, frame_count) / (acquisition.rate or math.inf)
    return Outcome(
        frame_count,
        incomplete_frames,
        gap_frames,
        late_frames,
        compute_lag_growth(due_times, done_times, due_times[-1]) if acquisition.rate else math.nan,
        done_times - due_times,
        frame_count / done_times.max(),
        run.wedge_size / np.polyfit(np.arange(len(done_times)), np.sort(done_times), 1)[0],
        status.saved_bytes,
        absent_modules,
    )


def list_incomplete_frames(host, acquisition):
    """Return the frames that the gateway's log lists as incomplete."""
    frame_numbers = set()
    for event in host.list_gateway_events("incomplete_frames"):
        if event["series_id"] == acquisition.first_frame_number:
            for first, last in re.findall(r"(\d+)(?:-(\d+))?", event["frames"]):
                frame_numbers.update(range(int(first), int(last or first) + 1))
    return frame_numbers


def check_results(results, run, plan, acquisition, unprocessed_frames, incomplete_frames):
    """Each other frame is in one result, and the hits among the whole frames are exactly the model's."""
    processed_frames, hit_frames = [], set()
    unknown_frames = set(range(run.get_status().frame_count, acquisition.frame_count))  # After an undeclared end.
    for result in results:
        numbers = range(acquisition.frame_count)[result.wedge_index * run.wedge_size :][: run.wedge_size]
        processed_frames += set(numbers) - set(result.excluded_frames) - unknown_frames
        hit_frames.update(result.hit_frames)
    saved_frames = set(range(acquisition.frame_count)) - unprocessed_frames
    assert sorted(processed_frames) == sorted(saved_frames), "the results do not cover each saved frame once"
    is_hit = create_model(plan.module_count).settings.is_hit
    expected_hits = {number for number in saved_frames if is_hit(acquisition.first_frame_number + number)}
    wrong_frames = sorted((hit_frames ^ expected_hits) - incomplete_frames)
    assert not wrong_frames, f"the whole frames {wrong_frames[:10]} are false hits or missed hits"
