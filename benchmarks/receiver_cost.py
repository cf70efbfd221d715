"""The rate and CPU cost of synced writes and of reads from disk, for small, mixed and large frames."""

import random
import time
from pathlib import Path

import cyclopts

from benchmarks.harness import get_cpu_seconds, list_pids, start_cluster

# (smallest frame, largest frame, frame count). The mixed sizes straddle 8 and 32 KiB.
WORKLOADS = ((2000, 2000, 500_000), (7500, 9000, 120_000), (30_000, 36_000, 30_000), (9_000_000, 9_000_000, 120))
RECEIVER_SETTINGS = {"buffer_pool": "128MiB", "scrub_rate": 0}  # The caches hold half of a workload.


def measure_workload(client, pids, min_size, max_size, frame_count, read_seconds):
    generator = random.Random(0)
    payloads = [generator.randbytes(generator.randint(min_size, max_size)) for _ in range(frame_count // 10)]
    run = client.create_run(f"cost-{min_size}", "none")
    start_time, cpu_start = time.monotonic(), get_cpu_seconds(pids)
    with run.open_sender() as sender:
        for first_frame in range(0, frame_count, len(payloads)):
            sender.send_frames(first_frame, payloads)
    write_seconds, write_cpu = time.monotonic() - start_time, get_cpu_seconds(pids) - cpu_start
    time.sleep(1)  # The windows for reads grow slowly until the receivers count ingest as idle.
    start_time, cpu_start = time.monotonic(), get_cpu_seconds(pids)
    read_count = 0
    for frame in run.iter_frames(range(frame_count)):
        assert frame.payload == payloads[read_count % len(payloads)], f"frame {frame.number} differs"
        read_count += 1
        if time.monotonic() - start_time > read_seconds:
            break
    print(
        f"{min_size} to {max_size} bytes: write {frame_count / write_seconds:.0f}/s, "
        f"read {read_count / (time.monotonic() - start_time):.0f}/s; receivers' us a frame: "
        f"write {write_cpu / frame_count * 1e6:.1f}, read {(get_cpu_seconds(pids) - cpu_start) / read_count * 1e6:.1f}",
        flush=True,
    )
    run.delete(force=True)


def run_benchmark(*, directory: Path = Path("/var/tmp"), read_seconds: float = 3):
    """Each workload is 1 GB. Its read ends after `read_seconds`."""
    with start_cluster(directory, receiver_settings=RECEIVER_SETTINGS) as (cluster, client):
        for workload in WORKLOADS:
            measure_workload(client, list_pids(cluster, "receiver"), *workload, read_seconds)


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
