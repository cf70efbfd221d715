"""Sustained rates. Each function returns its figures, with the roofline that it measured itself."""

import contextlib
import time

import wedgeline
from benchmarks import discarding_receiver
from benchmarks.harness import (
    Stream,
    get_cpu_seconds,
    get_memory_bytes,
    list_pids,
    start_cluster,
    sum_receiver_metric,
)
from benchmarks.roofline import measure_disk, measure_tcp

FRAME_SIZE = 9_000_000
DETECTOR_RATE = 1100


def stream_with_cpu(cluster, stream, **sender_options):
    pids = list_pids(cluster, "receiver")
    receiver_start, sender_start = get_cpu_seconds(pids), time.process_time()
    summary = stream.send_frames(**sender_options)
    gigabytes = summary.acknowledged_bytes / 1e9
    return {
        "GB/s": summary.bytes_per_second / 1e9,
        "frames/s": summary.frames_per_second,
        "receiver core-s/GB": (get_cpu_seconds(pids) - receiver_start) / gigabytes,
        "sender core-s/GB": (time.process_time() - sender_start) / gigabytes,
        "resent share": stream.resent_bytes / summary.acknowledged_bytes,
    }


def describe_open_loop(stream):
    summary = stream.summary
    return {
        "offered frames/s": stream.detector.schedule.rate,
        "gaps": summary.failed_frame_count,
        "latency p50 ms": summary.latency_p50_seconds * 1000,
        "latency p99 ms": summary.latency_p99_seconds * 1000,
        "latency max ms": summary.latency_max_seconds * 1000,
    }


def measure_ingest(settings):
    """9 MB frames as fast as the receivers take them, without workers."""
    roofline = measure_disk(settings.directory, 2 * settings.byte_count) / 2
    with settings.start_cluster() as (cluster, client):
        stream = Stream.create(client, int(settings.byte_count / FRAME_SIZE))
        figures = stream_with_cpu(cluster, stream)
        stream.check_frames()
        memory = max(map(get_memory_bytes, list_pids(cluster, "receiver"))) - cluster.config.receivers[0].buffer_pool
    share = stream.summary.bytes_per_second / roofline
    return {"roofline GB/s": roofline / 1e9, "share of roofline": share, **figures, "MB beyond pools": memory / 1e6}


def measure_main_job(settings):
    """9 MB frames, open loop at 92% of the disk roofline with a 1 GB buffer, while workers read every byte."""
    roofline = measure_disk(settings.directory, 2 * settings.byte_count) / 2
    with settings.start_cluster(worker_count=4) as (cluster, client):
        stream = Stream.create(client, int(settings.byte_count / FRAME_SIZE), rate=0.92 * roofline / FRAME_SIZE)
        summary = stream.send_frames(buffer_bytes=10**9, on_overflow="refuse")
        start = time.monotonic()
        stream.run.wait_until_complete(120, allow_gaps=True)
        drain_seconds = time.monotonic() - start
        disk_read_bytes = sum_receiver_metric(cluster, "disk_read_bytes_total")
        stream.check_results(allow_gaps=True)
    return {
        "roofline GB/s": roofline / 1e9,
        "share of roofline": summary.bytes_per_second / roofline,
        "GB/s": summary.bytes_per_second / 1e9,
        **describe_open_loop(stream),
        "last result after last frame s": drain_seconds,
        "share read from disk": disk_read_bytes / summary.acknowledged_bytes,
    }


def measure_detector_rate(settings):
    """The discarding store: 1,100 frames/s of 9 MB from one sender with the default buffer, then the peak."""
    figures = {"TCP GB/s": measure_tcp() / 1e9}
    figures["roofline GB/s"] = figures["TCP GB/s"] / 2
    with settings.start_cluster(receiver_command=discarding_receiver.COMMAND) as (cluster, client):
        stream = Stream.create(client, DETECTOR_RATE * 20, rate=DETECTOR_RATE)
        figures |= stream_with_cpu(cluster, stream, on_overflow="refuse") | describe_open_loop(stream)
        figures["peak GB/s"] = Stream.create(client, DETECTOR_RATE * 8).send_frames().bytes_per_second / 1e9
    return figures


def measure_one_receiver(settings):
    """The discarding store on two receivers at 4 GB/s: each takes in 4 GB/s, forwards 2 and serves 2.

    In an overload, reads yield to ingest and the discarded frames leave the cache, so not every wedge gets a result.
    """
    options = {"receiver_command": discarding_receiver.COMMAND, "receiver_settings": {"buffer_pool": "4GiB"}}
    with start_cluster(settings.directory, 2, worker_count=6, **options) as (cluster, client):
        stream = Stream.create(client, 4500, rate=4e9 / FRAME_SIZE, wedge_size=20)
        figures = stream_with_cpu(cluster, stream, on_overflow="refuse") | describe_open_loop(stream)
        with contextlib.suppress(wedgeline.UnavailableError):
            stream.run.wait_until_complete(timeout=2, allow_gaps=True)
        results = list(stream.run.iter_results())
        stream.check_payloads(results)
        figures["share of wedges served"] = len(results) / stream.run.get_status().wedge_count
    return figures


def measure_small_frames(settings):
    """20 kB frames from one sender process, synced: the peak, then 44,000 frames/s open loop."""
    with settings.start_cluster() as (cluster, client):
        stream = Stream.create(client, 300_000, 20_000)
        figures = stream_with_cpu(cluster, stream)
        stream.check_frames()
        stream = Stream.create(client, 300_000, 20_000, rate=44_000)
        stream.send_frames(buffer_bytes=10**9, on_overflow="refuse")
    return figures | describe_open_loop(stream)


def measure_frame_sizes(settings):
    """The peak for other sizes and for log-uniform sizes from 2 kB to 36 MB; ten bursts of 352 frames a second."""
    figures = {"roofline GB/s": measure_disk(settings.directory) / 2e9}
    workloads = {
        "2 kB": {"frame_size": 2000, "frame_count": 300_000},
        "200 kB": {"frame_size": 200_000, "frame_count": 30_000},
        "1 MB": {"frame_size": 1_000_000, "frame_count": 6000},
        "36 MB": {"frame_size": 36_000_000, "frame_count": 170},
        "mixed": {"frame_size": 2000, "max_frame_size": 36_000_000, "frame_count": 1700},
        "bursts of 300 kB": {"frame_size": 300_000, "frame_count": 17_600, "rate": 3520, "burst_size": 352},
    }
    for name, workload in workloads.items():
        with settings.start_cluster() as (_, client):
            stream = Stream.create(client, **workload)
            summary = stream.send_frames()
            stream.check_frames()
        figures |= {f"{name} GB/s": summary.bytes_per_second / 1e9, f"{name} frames/s": summary.frames_per_second}
    return figures | {"bursts latency p99 ms": summary.latency_p99_seconds * 1000}


def measure_low_rate_latency(settings):
    """Emission to acknowledgment, far below the peak."""
    figures = {}
    with settings.start_cluster() as (_, client):
        for frame_size, rate in ((20_000, 100), (20_000, 5000), (FRAME_SIZE, 20)):
            summary = Stream.create(client, rate * 4, frame_size, rate).send_frames()
            figures[f"{frame_size} bytes at {rate}/s, p50 ms"] = summary.latency_p50_seconds * 1000
            figures[f"{frame_size} bytes at {rate}/s, p99 ms"] = summary.latency_p99_seconds * 1000
    return figures


def measure_fetch(settings):
    """One client reads wedges of 900 MB, from the receivers' memory and from disk."""
    figures = {}
    with settings.start_cluster() as (_, client):
        Stream.create(client, 900).send_frames()
        leases = [client.claim_wedge("synthetic", lease_duration=600) for _ in range(9)]
        for name, group in (("disk", leases[:3]), ("memory", leases[-3:])):
            start = time.monotonic()
            byte_count = sum(len(frame.payload) for lease in group for frame in lease.iter_frames())
            figures[f"from {name} GB/s"] = byte_count / (time.monotonic() - start) / 1e9
    return figures
