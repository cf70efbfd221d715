"""The rate and CPU cost of one sender for each way to pass a frame, from sources larger than the CPU caches."""

import os
import time
from pathlib import Path
from typing import Literal

import cyclopts
import numpy as np

from benchmarks import discarding_receiver
from benchmarks.harness import get_cpu_seconds, list_pids, start_cluster

SOURCE_BYTES = 1 << 30
WARM_UP_SECONDS = 2.0

Method = Literal["bytes", "array", "pooled", "list"]


def send_stream(sender, method, payloads, first_number, seconds):
    """Frame n is `payloads[n % len(payloads)]`. Return the next frame number."""
    number, deadline = first_number, time.monotonic() + seconds
    while time.monotonic() < deadline:
        chunk = payloads[number % len(payloads) : number % len(payloads) + max(len(payloads) // 128, 1)]
        if method == "list":
            sender.send_frames(number, chunk)
        for index, payload in enumerate(chunk if method != "list" else (), number):
            # A pooled frame is not filled: a detector's own receive call would do that.
            sender.send_frame(index, sender.allocate_frame(len(payload)) if method == "pooled" else payload)
        number += len(chunk)
    sender.flush()
    return number


def measure_method(cluster, client, method, payloads, seconds):
    run, size = client.create_run(f"cost-{time.monotonic_ns()}", "none"), len(payloads[0])
    pids = list_pids(cluster, "receiver")
    with run.open_sender(buffer_bytes=SOURCE_BYTES) as sender:
        if method == "pooled":
            buffers = [sender.allocate_frame(size) for _ in range(len(payloads) + 4)]
            while buffers:
                buffers.pop()[:] = payloads[0]
        elif method == "array":
            payloads = [np.frombuffer(payload, np.uint8).copy() for payload in payloads]
        first_number = send_stream(sender, method, payloads, 0, WARM_UP_SECONDS)
        start = time.monotonic(), time.process_time(), get_cpu_seconds(pids)
        frame_count = send_stream(sender, method, payloads, first_number, seconds)
        elapsed, sender_cpu, receiver_cpu = np.subtract(
            (time.monotonic(), time.process_time(), get_cpu_seconds(pids)), start
        )
        resent_share = sender.get_status().resent_bytes / (frame_count * size)
    assert run.get_status().saved_frame_count == frame_count
    expected = payloads[0 if method == "pooled" else (frame_count - 1) % len(payloads)]
    assert run.read_frame(frame_count - 1) in (bytes(expected), method == "pooled" and bytes(size))
    run.delete(force=True)
    gigabytes = (frame_count - first_number) * size / 1e9
    print(
        f"{method}: {gigabytes / elapsed:.2f} GB/s, {(frame_count - first_number) / elapsed:.0f} frames/s; core-s/GB: "
        f"sender {sender_cpu / gigabytes:.2f}, receivers {receiver_cpu / gigabytes:.2f}; resent {resent_share:.1%}",
        flush=True,
    )


def run_benchmark(
    *methods: Method,
    frame_size: int = 9_000_000,
    seconds: float = 4,
    synced: bool = False,
    directory: Path = Path("/var/tmp"),
):
    """Send with `send_frame` from bytes, arrays or pooled buffers, or with `send_frames` from a list of bytes."""
    payloads = [os.urandom(frame_size) for _ in range(SOURCE_BYTES // frame_size)]
    with start_cluster(directory, receiver_command=None if synced else discarding_receiver.COMMAND) as (
        cluster,
        client,
    ):
        for method in methods or ("bytes", "array", "pooled"):
            measure_method(cluster, client, method, payloads, seconds)


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
