"""Ingest into six receivers, against the disk roofline measured before and after it. Prints its figure last."""

import statistics
from pathlib import Path

import cyclopts

from benchmarks.harness import Stream, get_cpu_seconds, list_pids, start_cluster
from benchmarks.roofline import measure_disk


def run_benchmark(*, directory: Path = Path("/var/tmp"), gigabytes: float = 10, frame_size: int = 9_000_000):
    """Acknowledge `gigabytes` of frames, which takes twice that much space in `directory`."""
    byte_count = gigabytes * 1e9
    disk_rates = [measure_disk(directory, byte_count)]
    with start_cluster(directory) as (cluster, client):
        stream = Stream.create(client, int(byte_count / frame_size), frame_size)
        pids = list_pids(cluster, "receiver")
        cpu_start = get_cpu_seconds(pids)
        summary = stream.send_frames()
        cpu_seconds = get_cpu_seconds(pids) - cpu_start
        assert summary.failed_frame_count == 0
        stream.check_frames()
    disk_rates.append(measure_disk(directory, byte_count))
    roofline = statistics.mean(disk_rates) / 2
    print(f"disk: {disk_rates[0] / 1e9:.2f} GB/s before, {disk_rates[1] / 1e9:.2f} GB/s after")
    print(f"receiver CPU: {cpu_seconds / summary.acknowledged_bytes * 1e9:.2f} core-s/GB")
    print(f"resent: {stream.resent_bytes / summary.acknowledged_bytes:.1%}")
    print(
        f"ingest: {summary.frames_per_second:.0f} frames/s, {summary.bytes_per_second / roofline:.0%} of the roofline"
    )
    print(f"{summary.bytes_per_second / 1e9:.3f} GB/s acknowledged")


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
