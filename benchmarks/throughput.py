"""Sustained rates. Each function returns its figures, the main one last."""

import statistics
import time

from benchmarks import discarding_receiver
from benchmarks.harness import Stream, get_cpu_seconds, get_memory_bytes, list_pids
from benchmarks.roofline import measure_disk, measure_tcp
from wedgeline.cli.qualify_capacity import format_trial
from wedgeline.qualification.capacity.search import measure_capacity
from wedgeline.qualification.capacity.trial import Load
from wedgeline.synthetic.pooled_frames import PooledFrameSource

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


def run_capacity_trials(cluster, wedge_size=100, **options):
    """`qualify capacity` with 9 MB frames. A search passes if any rate holds."""
    load = Load(frame_size=FRAME_SIZE, wedge_size=wedge_size)
    report = measure_capacity(
        cluster.config_path, load, lambda trial: print(format_trial(trial, FRAME_SIZE), flush=True), **options
    )
    if report.limit:
        print(f"limit: {report.limit.resource}: {report.limit.evidence}")
    last_trial = [trial for trial in report.trials if trial.rate == report.rate or not report.holds][-1]
    return {
        "holds": report.holds,
        "share of wedges processed": last_trial.processed_share,
        "GB/s that hold": report.bytes_per_second / 1e9,
    }


def start_discarding_cluster(settings, receiver_count, buffer_pool):
    """Workers can read a discarded frame only from the pool, so they fail if they fall behind by its size."""
    options = {"receiver_command": discarding_receiver.COMMAND, "receiver_settings": {"buffer_pool": buffer_pool}}
    return settings.start_cluster(receiver_count=receiver_count, **options)


def measure_main_job(settings):
    """The highest rate that holds with 9 MB frames synced twice. A trial at the roofline sends `byte_count`."""
    roofline = measure_disk(settings.directory, 2 * settings.byte_count) / 2
    with settings.start_cluster() as (cluster, _):
        duration = max(settings.byte_count / roofline, 4)
        figures = run_capacity_trials(cluster, first_rate=0.7 * roofline / FRAME_SIZE, duration=duration)
    return {"roofline GB/s": roofline / 1e9, **figures, "share of roofline": figures["GB/s that hold"] * 1e9 / roofline}


def measure_six_receivers(settings):
    """The discarding store: the highest rate that holds."""
    with start_discarding_cluster(settings, 6, "4GiB") as (cluster, _):
        return run_capacity_trials(cluster, first_rate=3e9 / FRAME_SIZE, duration=15, slot_count=12)


def measure_two_receivers(settings):
    """The same on two receivers, so that each takes in the whole rate, forwards half and serves half."""
    with start_discarding_cluster(settings, 2, "8GiB") as (cluster, _):
        return run_capacity_trials(cluster, first_rate=1.5e9 / FRAME_SIZE, duration=15, slot_count=8)


def measure_one_receiver(settings):
    """Whether each of two receivers holds 4 GB/s, its load at the detector's rate after the loss of one of six."""
    with start_discarding_cluster(settings, 2, "4GiB") as (cluster, _):
        return run_capacity_trials(cluster, wedge_size=20, rate=4e9 / FRAME_SIZE, duration=10, slot_count=6)


def measure_ingest(settings):
    """9 MB frames as fast as the receivers take them. The disk is measured before and after."""
    disk_rates = [measure_disk(settings.directory, 2 * settings.byte_count)]
    with settings.start_cluster() as (cluster, client):
        stream = Stream.create(client, int(settings.byte_count / FRAME_SIZE))
        figures = stream_with_cpu(cluster, stream)
        assert stream.summary.failed_frame_count == 0
        stream.check_frames()
        memory = max(map(get_memory_bytes, list_pids(cluster, "receiver"))) - cluster.config.receivers[0].buffer_pool
    disk_rates.append(measure_disk(settings.directory, 2 * settings.byte_count))
    return figures | {
        "MB beyond pools": memory / 1e6,
        "roofline GB/s, before": disk_rates[0] / 2e9,
        "roofline GB/s, after": disk_rates[1] / 2e9,
        "share of roofline": stream.summary.bytes_per_second / (statistics.mean(disk_rates) / 2),
    }


def measure_detector_rate(settings):
    """The discarding store and one sender: 1,100 frames/s of 9 MB as `bytes` and pooled, then the peaks."""
    figures = {"TCP GB/s": measure_tcp() / 1e9}
    figures["roofline GB/s"] = figures["TCP GB/s"] / 2
    with settings.start_cluster(receiver_command=discarding_receiver.COMMAND) as (cluster, client):
        stream = Stream.create(client, DETECTOR_RATE * 20, rate=DETECTOR_RATE)
        figures |= stream_with_cpu(cluster, stream, on_overflow="refuse") | describe_open_loop(stream)
        stream = Stream.create(client, DETECTOR_RATE * 20, rate=DETECTOR_RATE)
        stream.detector.source = PooledFrameSource(stream.detector.source.settings)
        stream.send_frames(on_overflow="refuse")
        figures |= {f"allocate_frame: {name}": value for name, value in describe_open_loop(stream).items()}
        figures["peak GB/s, bytes"] = Stream.create(client, DETECTOR_RATE * 8).send_frames().bytes_per_second / 1e9
        stream = Stream.create(client, DETECTOR_RATE * 8)
        stream.detector.source = PooledFrameSource(stream.detector.source.settings)
        summary = stream.send_frames(buffer_bytes=1 << 30)
        assert summary.failed_frame_count == 0
        last_number = summary.sent_frame_count - 1
        assert stream.run.read_frame(last_number) == stream.detector.source.get_frame(last_number)
    return figures | {"peak GB/s, allocate_frame": summary.bytes_per_second / 1e9}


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
