"""What one result costs a worker, the receivers and the registry, from `commit` to its return."""

import multiprocessing
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cyclopts

import wedgeline
from benchmarks.harness import get_cpu_seconds, list_pids, start_cluster

SERVER_ROLES = ("receiver", "coordinator", "etcd")
MAX_RUN_BYTES = 400_000_000


def create_result(wedge_index, size):
    return random.Random(wedge_index).randbytes(size)


def commit_results(config_path, processor, wedge_count, size, barrier):
    """Return the CPU time of all commits, and the duration of each. The claims are not measured."""
    with wedgeline.connect(config_path) as client:
        leases = [client.claim_wedge(processor, lease_duration=600) for _ in range(wedge_count)]
        payloads, durations = [create_result(lease.wedge_index, size) for lease in leases], []
        barrier.wait()
        start_cpu_seconds = time.process_time()
        for lease, payload in zip(leases, payloads, strict=True):
            start_time = time.monotonic()
            lease.commit(payload)
            durations.append(time.monotonic() - start_time)
        return time.process_time() - start_cpu_seconds, durations


def measure_size(cluster, client, size, worker_count, wedge_count):
    name, share = f"results-{size}", min(wedge_count, MAX_RUN_BYTES // size) // worker_count
    run, wedge_count = client.create_run(name, name, wedge_size=1), share * worker_count
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * wedge_count)
    run.finish()
    pids, context = {role: list_pids(cluster, role) for role in SERVER_ROLES}, multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(worker_count, context) as executor:
        barrier = manager.Barrier(worker_count + 1, timeout=120)
        arguments = cluster.worker_config_path, name, share, size, barrier
        futures = [executor.submit(commit_results, *arguments) for _ in range(worker_count)]
        barrier.wait()
        start_seconds = {role: get_cpu_seconds(pids[role]) for role in SERVER_ROLES}
        worker_seconds, durations = zip(*(future.result() for future in futures), strict=True)
        cpu_seconds = {role: get_cpu_seconds(pids[role]) - start_seconds[role] for role in SERVER_ROLES}
    results = {result.wedge_index: result.payload for result in run.iter_results()}
    assert all(results[index] == create_result(index, size) for index in range(wedge_count))
    run.delete(force=True)
    costs = [f"{role} {1000 * seconds / wedge_count:.2f}" for role, seconds in cpu_seconds.items()]
    print(
        f"{size} bytes: median {1000 * statistics.median(each for part in durations for each in part):.2f} ms; "
        f"CPU ms: worker {1000 * sum(worker_seconds) / wedge_count:.2f}, {', '.join(costs)}",
        flush=True,
    )


def run_benchmark(
    directory: Path,
    *,
    sizes: tuple[int, ...] = (2000, 20_000, 200_000, 1_000_000),
    worker_count: int = 4,
    wedge_count: int = 4000,
):
    """Keep the cluster's data in DIRECTORY. Every result is read back and checked."""
    with start_cluster(directory, receiver_settings={"buffer_pool": "256MiB"}) as (cluster, client):
        for size in sizes:
            measure_size(cluster, client, size, worker_count, wedge_count)


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
