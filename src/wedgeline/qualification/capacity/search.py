"""Runs the trials of a search, or of one rate, with their workers and scratch runs."""

import contextlib
import os
import secrets
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from wedgeline.client.client import Client, connect
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.cluster.parent_death import add_parent_death_signal
from wedgeline.errors import UnavailableError
from wedgeline.protocol.limits import validate_range
from wedgeline.qualification.capacity import bisection
from wedgeline.qualification.capacity.scratch import ScratchRuns
from wedgeline.qualification.capacity.trial import MIN_WEDGE_COUNT, POLL_INTERVAL, Load, TrialRunner
from wedgeline.qualification.capacity.verdict import Limit, Trial
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.integration import SYNTHETIC_PROCESSOR
from wedgeline.synthetic.pooled_frames import create_fastest_source
from wedgeline.worker.settings import MAX_SLOT_COUNT

DEFAULT_DURATION = 20.0
MIN_DURATION = 2.0
MAX_DURATION = 86_400.0
SHORT_TRIAL_SHARE = 0.3  # A short trial lasts this share of the full duration.
FIRST_BYTE_RATE = 1e9
MAX_FIRST_RATE = 10_000.0
MAX_TRIAL_FRAME_COUNT = 50_000_000  # Each costs about 40 bytes of memory here.
MIN_RATE = 0.1
MAX_EXTENSION_FACTOR = 2  # A slow trial lasts until it has MIN_WEDGE_COUNT frames. This bounds the rates of a search.
MAX_DEFAULT_SLOT_COUNT = 16
WORKER_START_TIMEOUT = 60.0


class CapacityReport(msgspec.Struct, frozen=True, kw_only=True):
    holds: bool  # Whether the requested rate held, or, in a search, any rate.
    rate: float  # The frames per second that held for the full duration, or 0.
    bytes_per_second: float
    limit: Limit | None  # The limit is None if the requested rate held.
    frame_size: int
    buffer_bytes: int
    worker_slot_count: int
    has_archive: bool
    trials: list[Trial]


def measure_capacity(
    config_path: Path,
    load: Load,
    on_trial: Callable[[Trial], None],
    *,
    rate: float | None = None,
    first_rate: float | None = None,
    duration: float = DEFAULT_DURATION,
    slot_count: int | None = None,
) -> CapacityReport:
    """Try `rate`, or search from `first_rate`. With `slot_count` None, start workers only if none is connected."""
    validate_range("--duration", duration, MIN_DURATION, MAX_DURATION)
    validate_range("--slots", slot_count or 0, 0, MAX_SLOT_COUNT)
    full_seconds = load.extend_duration(duration)
    if rate is not None:
        validate_range("--rate", rate, MIN_RATE, MAX_TRIAL_FRAME_COUNT / full_seconds)
    with connect(config_path) as client, contextlib.ExitStack() as stack:
        scratch = ScratchRuns(client)
        stack.callback(scratch.delete_runs)
        scratch.delete_abandoned_runs()
        worker_slot_count = stack.enter_context(_provide_workers(config_path, scratch, slot_count))
        search = _Search(client, scratch, load, duration, on_trial)
        limit: Limit | None
        if rate is None:
            first_rate = first_rate or min(FIRST_BYTE_RATE / load.frame_size, MAX_FIRST_RATE)
            held_rate, limit = search.search_rate(first_rate)
        else:
            trial = search.run_trial(rate, is_full=True)
            held_rate, limit = rate if trial.holds else 0.0, trial.limit
    return CapacityReport(
        holds=held_rate > 0,
        rate=held_rate,
        bytes_per_second=held_rate * load.frame_size,
        limit=limit,
        frame_size=load.frame_size,
        buffer_bytes=load.buffer_bytes,
        worker_slot_count=worker_slot_count,
        has_archive=scratch.archive_directory is not None,
        trials=search.trials,
    )


@contextlib.contextmanager
def _provide_workers(config_path: Path, scratch: ScratchRuns, slot_count: int | None) -> Iterator[int]:
    """Yield the number of slots that serve the synthetic processor."""
    run = scratch.create_run(1, {})
    connected_count = run.get_status(0).worker_count
    if slot_count is None:
        slot_count = 0 if connected_count else min(-(-len(os.sched_getaffinity(0)) // 2), MAX_DEFAULT_SLOT_COUNT)
    with contextlib.ExitStack() as stack:
        if slot_count:
            options = ["--processor", SYNTHETIC_PROCESSOR, "--slots", str(slot_count), "--cluster", str(config_path)]
            command = add_parent_death_signal([*WEDGELINE_COMMAND, "worker", *options])
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True))
            stack.callback(process.kill)
        deadline, min_count = time.monotonic() + WORKER_START_TIMEOUT, max(slot_count, 1)
        while (worker_count := run.get_status(0).worker_count) < max(connected_count + slot_count, 1):
            connected_count = min(connected_count, worker_count)  # Slots can leave, as those of a killed command do.
            if time.monotonic() > deadline:
                if worker_count >= min_count:
                    break
                raise UnavailableError(
                    f"{worker_count} worker slots are connected after {WORKER_START_TIMEOUT:g} s, expected "
                    f"{min_count}; start `wedgeline worker --processor {SYNTHETIC_PROCESSOR}`"
                )
            time.sleep(POLL_INTERVAL)
        run.delete(force=True)
        yield worker_count


class _Search:
    def __init__(
        self, client: Client, scratch: ScratchRuns, load: Load, duration: float, on_trial: Callable[[Trial], None]
    ) -> None:
        self.trials: list[Trial] = []
        self._client, self._scratch, self._load, self._on_trial = client, scratch, load, on_trial
        self._full_seconds = load.extend_duration(duration)
        self._short_seconds = load.extend_duration(max(duration * SHORT_TRIAL_SHARE, MIN_DURATION))
        # Every trial may add as many seconds of lag as one of this length, so a longer one detects a smaller excess.
        self._reference_seconds = min(self._full_seconds, load.extend_duration(DEFAULT_DURATION))
        self._source = create_fastest_source(FrameSettings(frame_size=load.frame_size, seed=secrets.randbits(63)))
        space_bytes, self._space_limit = scratch.compute_space_limit()
        self._max_frame_count = space_bytes / load.frame_size

    def run_trial(self, rate: float, is_full: bool) -> Trial:
        seconds = self._full_seconds if is_full else self._short_seconds
        if max(int(rate * seconds), MIN_WEDGE_COUNT) > self._max_frame_count:
            trial = Trial(rate=rate, holds=False, failure="the trial does not fit", limit=self._space_limit)
        else:
            self._scratch.wait_for_space()
            load = self._load.shrink_wedges(rate * self._full_seconds)  # The same in a short trial as in a full one.
            runner = TrialRunner(self._client, self._scratch, self._source, load, rate, seconds)
            trial = runner.run_trial(tolerance_factor=self._reference_seconds / seconds)
        self.trials.append(msgspec.structs.replace(trial, is_full=is_full))
        self._on_trial(self.trials[-1])
        return self.trials[-1]

    def search_rate(self, first_rate: float) -> tuple[float, Limit]:
        max_rate = min(self._max_frame_count, MAX_TRIAL_FRAME_COUNT) / self._full_seconds
        min_rate = MIN_WEDGE_COUNT / (MAX_EXTENSION_FACTOR * self._full_seconds)
        held_rate = bisection.search_rate(self.run_trial, first_rate, min_rate, max_rate)
        return held_rate, bisection.select_limit(self.trials, held_rate) or self._space_limit
