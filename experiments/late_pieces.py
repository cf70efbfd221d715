"""Ways to encode 9 MB images while CPU time is taken in bursts, without a cluster. Needs root.

Usage: python -m experiments.late_pieces [RATE]
It prints the caller's milliseconds for each image, and the process's CPU milliseconds. journal/decisions/late-pieces.md
discusses the variants.
"""

import math
import subprocess
import sys
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from benchmarks.copy_path import FRAME_SIZE
from benchmarks.sending import SOURCE_COUNT, UncachedImageSource
from wedgeline.sender.images import ImageWriter
from wedgeline.sender.pool import FramePool
from wedgeline.synthetic.frames import FrameSettings

SECONDS = 1.5
PENDING_COUNT = 16

source = UncachedImageSource(FrameSettings(frame_size=FRAME_SIZE, images="photons"))
writer, pool, executor = ImageWriter(source.image_format), FramePool(), ThreadPoolExecutor(8)


def repeat_late_pieces(image):
    (future := Future()).set_result(writer.create_payload(b"", image, pool))
    return future


def wait_for_late_pieces(image):
    """The writer cannot tell who owns the memory of a `memoryview`."""
    return repeat_late_pieces(np.asarray(image.data))


def encode_copies_concurrently(image):
    """The team copies the image, and one thread encodes the copy after the call has returned."""
    copy = np.frombuffer(pool.copy_payload(image.data.cast("B")), image.dtype)
    return executor.submit(writer.encoder.create_message, b"", copy)


def measure_variant(encode_image, rate):
    pending, image_count, call_seconds = deque(), 0, 0
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    while (call_time := time.monotonic()) < start_time + SECONDS:
        pending.append(encode_image(image := source.get_image(image_count % SOURCE_COUNT)))
        if len(pending) > PENDING_COUNT:
            pending.popleft().result()
        image_count += 1
        call_seconds += time.monotonic() - call_time
        if (delay := start_time + image_count / rate - time.monotonic()) > 0:
            time.sleep(delay)
    payloads, cpu_seconds = [future.result() for future in pending], time.process_time() - start_cpu_time
    assert payloads[-1] == writer.encoder.create_message(b"", image)
    return f"{encode_image.__name__} {call_seconds / image_count * 1000:.2f} {cpu_seconds / image_count * 1000:.1f}"


if __name__ == "__main__":
    rate = float(sys.argv[1]) if sys.argv[1:] else math.inf
    variants = repeat_late_pieces, wait_for_late_pieces, encode_copies_concurrently
    for variant in variants:  # This fills the pool.
        measure_variant(variant, math.inf)
    print("share 0:", *(measure_variant(variant, rate) for variant in variants), flush=True)
    for share in ("0.1", "0.5"):
        duration = str(len(variants) * SECONDS + 0.5)
        with subprocess.Popen([sys.executable, "-m", "benchmarks.take_cpu_time", share, "3", duration]):
            time.sleep(0.3)
            print(f"share {share}:", *(measure_variant(variant, rate) for variant in variants), flush=True)
