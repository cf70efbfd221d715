"""Frames of uneven sizes, and a processor with a heavy tail of times and of result sizes. All follow from numbers."""

import random
import time

import xxhash

PROCESSOR = "benchmarks.tail_latency.workload:process_wedge"
PAYLOAD_COUNT = 10_007  # The frames repeat with this period. It is a prime, so the wedges repeat far later.
MEDIAN_FRAME_SIZE = 2000
MAX_FRAME_SIZE = 200_000
PARETO_SHAPE = 1.5
MIN_PROCESSING_SECONDS = 0.001  # The mean is three times this.
MAX_PROCESSING_SECONDS = 2.0
MIN_RESULT_SIZE = 256  # One result in eight exceeds 1 kB.
MAX_RESULT_SIZE = 1_000_000


def create_payloads():
    generator = random.Random(0)
    sizes = (min(1 + MEDIAN_FRAME_SIZE * generator.lognormvariate(0, 1), MAX_FRAME_SIZE) for _ in range(PAYLOAD_COUNT))
    return [generator.randbytes(int(size)) for size in sizes]


def draw_pareto_factor(wedge_index, seed):
    return ((xxhash.xxh32_intdigest(b"%d" % wedge_index, seed) + 1) / 2**32) ** (-1 / PARETO_SHAPE)


def get_processing_seconds(wedge_index):
    return min(MIN_PROCESSING_SECONDS * draw_pareto_factor(wedge_index, 1), MAX_PROCESSING_SECONDS)


def compute_result(wedge_index, payloads):
    digest = xxhash.xxh3_128_digest(b"".join(payloads), wedge_index)
    return digest * (int(min(MIN_RESULT_SIZE * draw_pareto_factor(wedge_index, 2), MAX_RESULT_SIZE)) // len(digest))


def process_wedge(wedge):
    payloads = [frame.payload for frame in wedge.iter_frames()]
    time.sleep(get_processing_seconds(wedge.wedge_index))
    return compute_result(wedge.wedge_index, payloads)
