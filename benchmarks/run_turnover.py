"""The memory of receivers while short runs are written, processed and deleted as fast as possible.

The number of runs that exist is constant, so any growth is not that of an index.
"""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts

from benchmarks.harness import get_memory_bytes, list_pids, start_cluster

THREAD_COUNT = 6
FRAME_SIZE = 10_000
RESULT_SIZE = 2000  # Such a result is an object on the receivers.
SAMPLE_INTERVAL = 60


def cycle_run(client, index):
    generator = random.Random(index)
    payloads = [generator.randbytes(FRAME_SIZE) for _ in range(generator.randint(3, 30))]
    run = client.create_run(f"scan-{index}", f"processor-{index}")
    with run.open_sender() as sender:
        sender.send_frames(0, payloads)
    run.finish()
    assert [frame.payload for frame in run.iter_frames(range(len(payloads)))] == payloads
    client.claim_wedge(f"processor-{index}").commit(generator.randbytes(RESULT_SIZE))
    run.delete(force=True)


def measure_turnover(*, directory: Path = Path("/var/tmp"), minutes: float = 30):
    """Print the number of runs so far and each receiver's anonymous memory in MB, once a minute."""
    with (
        start_cluster(directory, receiver_settings={"buffer_pool": "32MiB"}) as (cluster, client),
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        start_time, indexes = time.monotonic(), itertools.count()
        for minute in range(1, round(minutes) + 1):
            end_time = start_time + minute * SAMPLE_INTERVAL

            def cycle_runs(end_time=end_time):
                while time.monotonic() < end_time:
                    cycle_run(client, next(indexes))

            for future in [executor.submit(cycle_runs) for _ in range(THREAD_COUNT)]:
                future.result()
            sizes = (get_memory_bytes(pid, "RssAnon") / 1e6 for pid in list_pids(cluster, "receiver"))
            print(next(indexes), *(f"{size:.1f}" for size in sizes), flush=True)


if __name__ == "__main__":
    cyclopts.run(measure_turnover)
