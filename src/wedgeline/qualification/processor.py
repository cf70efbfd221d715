"""The processor that the workers under test run. It reads every byte, decodes every image and records each attempt."""

import functools
import os
import random
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from wedgeline import Frame, Lease
from wedgeline.client.lease import ReadTimer
from wedgeline.qualification import history
from wedgeline.worker.wedge import Wedge

PROCESSOR_NAME = f"{__name__}:process_wedge"
LOG_VARIABLE = "WEDGELINE_QUALIFICATION_LOG"  # The worker's log file. Its attempts are recorded under the same name.
UNMARKED_FRACTION = 0.1
INLINE_RESULT_SIZE = 256


def compute_result(
    recorder: history.Recorder, wedge: Wedge | Lease, frames: Iterable[Frame], result_size: int, hit_fraction: float
) -> tuple[bytes, tuple[int, ...] | None]:
    """Return the result and its hit frames. Each attempt draws its own, and some mark no frame either way."""
    frames_digest = history.compute_wedge_digest(
        *history.digest_frames((frame.number, frame.payload) for frame in frames)
    )
    # Every third result is inline, so that each scenario covers both ways to store one.
    result = os.urandom(min(result_size, INLINE_RESULT_SIZE) if wedge.wedge_index % 3 == 2 else result_size)
    generator = random.Random(result[:16])
    hit_frames = None
    if hit_fraction and generator.random() >= UNMARKED_FRACTION:
        hit_frames = tuple(number for number in wedge.frame_numbers if generator.random() < hit_fraction)
    digests = frames_digest, history.compute_result_digest(result)
    excluded_frames = tuple(wedge.excluded_frames)
    recorder.record(
        history.Computed(wedge.run_name, wedge.wedge_index, time.time(), *digests, hit_frames, excluded_frames)
    )
    return result, hit_frames


@functools.cache
def _get_recorder() -> history.Recorder:
    log_path = Path(os.environ[LOG_VARIABLE])
    return history.Recorder(log_path.parent, log_path.stem)


def process_wedge(wedge: Wedge) -> bytes:
    settings, recorder = wedge.metadata, _get_recorder()
    start_time, read_timer = time.time(), ReadTimer()
    image_digests: list[int] = []

    def iter_frames() -> Iterator[Frame]:
        for frame in read_timer.iter_timed(wedge.iter_frames()):
            if settings["decodes_images"]:
                image_digests.append(history.compute_frame_digest(frame.to_array().data))
            yield frame

    result, hit_frames = compute_result(
        recorder, wedge, iter_frames(), settings["result_size"], settings["hit_fraction"]
    )
    read_end_time = time.time()
    if hit_frames is not None:
        wedge.processed_frames.update(wedge.frame_numbers)
        wedge.hit_frames.update(hit_frames)
    # The cost belongs to the wedge, so that a slow wedge is slow on every attempt.
    generator = random.Random(f"{settings['seed']}/{wedge.wedge_index}")
    time.sleep(settings["wedge_time"] * min(generator.lognormvariate(0, settings["skew"]), 20))
    times = start_time, read_end_time, time.time(), read_timer.seconds
    pixels_digest = history.compute_pixels_digest(image_digests) if image_digests else None
    recorder.record(history.AttemptTimed(wedge.run_name, wedge.wedge_index, *times, pixels_digest))
    if random.SystemRandom().random() < settings["failure_fraction"]:
        raise RuntimeError("this attempt fails because of the scenario's failure_fraction")
    return result
