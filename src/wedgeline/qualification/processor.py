"""The processor that the workers under test run. It reads every byte and records each attempt."""

import functools
import os
import random
import time
from collections.abc import Iterable
from pathlib import Path

from wedgeline import Frame
from wedgeline.qualification import history
from wedgeline.worker.wedge import Wedge

PROCESSOR_NAME = f"{__name__}:process_wedge"
LOG_VARIABLE = "WEDGELINE_QUALIFICATION_LOG"  # The worker's log file. Its attempts are recorded under the same name.


def compute_result(
    recorder: history.Recorder, run_name: str, wedge_index: int, frames: Iterable[Frame], result_size: int
) -> bytes:
    digests = [(frame.number, history.compute_frame_digest(frame.payload)) for frame in frames]
    frames_digest = history.compute_wedge_digest(
        history.pack_numbers(number for number, _ in digests), history.pack_numbers(digest for _, digest in digests)
    )
    result = os.urandom(result_size)
    recorder.record(
        history.Computed(run_name, wedge_index, time.time(), frames_digest, history.compute_result_digest(result))
    )
    return result


@functools.cache
def _get_recorder() -> history.Recorder:
    log_path = Path(os.environ[LOG_VARIABLE])
    return history.Recorder(log_path.parent, log_path.stem)


def process_wedge(wedge: Wedge) -> bytes:
    settings = wedge.metadata
    result = compute_result(
        _get_recorder(), wedge.run_name, wedge.wedge_index, wedge.iter_frames(), settings["result_size"]
    )
    # The cost belongs to the wedge, so that a slow wedge is slow on every attempt.
    generator = random.Random(f"{settings['seed']}/{wedge.wedge_index}")
    time.sleep(settings["wedge_time"] * min(generator.lognormvariate(0, settings["skew"]), 20))
    if random.SystemRandom().random() < settings["failure_fraction"]:
        raise RuntimeError("this attempt fails because of the scenario's failure_fraction")
    return result
