"""What failures, join storms and overload cost a running stream."""

import contextlib
import multiprocessing
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import wedgeline
from benchmarks.harness import Stream, get_memory_bytes, list_pids
from benchmarks.roofline import measure_disk
from benchmarks.throughput import FRAME_SIZE, describe_open_loop
from wedgeline.audit.verification import verify_run
from wedgeline.synthetic.detector import Detector, Schedule


def measure_peak_rate(settings):
    """Return the disk roofline in frames per second, which is also the peak of ingest."""
    return measure_disk(settings.directory) / 2 / FRAME_SIZE


def measure_failover(settings, fixed_rate=None):
    """One receiver is killed, or hangs, two seconds into a stream at 70% of the peak or `fixed_rate`."""
    figures = {}
    # A receiver with a capacity preallocates nothing. On tmpfs that takes 65 ms each time, which hides the failover.
    is_tmpfs = subprocess.check_output(["stat", "-f", "-c", "%T", settings.directory], text=True).strip() == "tmpfs"
    receiver_settings = {"capacity": "20GB"} if is_tmpfs else {}
    for name, signal_number in (("killed", signal.SIGKILL), ("hung", signal.SIGSTOP)):
        rate = fixed_rate or 0.7 * measure_peak_rate(settings)
        with settings.start_cluster(receiver_settings=receiver_settings) as (cluster, client):
            stream = Stream.create(client, int(rate * 6), rate=rate)
            threading.Timer(2, cluster.signal_node, ("receiver-2", signal_number)).start()
            stream.send_frames(on_overflow="refuse")
            stream.check_frames(10)
        figures |= {f"{name}: {key}": value for key, value in describe_open_loop(stream).items()}
        figures[f"{name}: resent MB"] = stream.resent_bytes / 1e6
    return figures


def _join_and_read(config_path, start_times, claim_seconds, worker_count):
    """Connect `worker_count` clients over one second. Each claims a wedge and reads it."""

    def run_worker(index):
        time.sleep(max(0, start_time + index / worker_count - time.monotonic()))
        join_time = time.monotonic()
        with wedgeline.connect(config_path) as client:
            lease = client.claim_wedge("backlog", lease_duration=600)
            claim_seconds.put(time.monotonic() - join_time)
            lease.commit(b"%d" % sum(len(frame.payload) for frame in lease.iter_frames(timeout=300)))

    start_time = start_times.get()
    with ThreadPoolExecutor(worker_count) as executor:
        list(executor.map(run_worker, range(worker_count)))


def measure_join_storm(
    settings, rate=None, process_count=30, worker_count=150, wedge_size=2, buffer_pool="512MiB", stream_seconds=5
):
    """150 clients in 30 processes join in one second and read a backlog from disk, during ingest at `rate`.

    The default is 90% of the peak.
    """
    context = multiprocessing.get_context("spawn")
    start_times, claim_seconds = context.SimpleQueue(), context.SimpleQueue()
    rate = rate or 0.9 * measure_peak_rate(settings)
    with settings.start_cluster(receiver_settings={"buffer_pool": buffer_pool}) as (cluster, client):
        arguments = (cluster.worker_config_path, start_times, claim_seconds, worker_count // process_count)
        processes = [context.Process(target=_join_and_read, args=arguments) for _ in range(process_count)]
        for process in processes:
            process.start()
        backlog = Stream.create(client, worker_count * wedge_size, processor="backlog", wedge_size=wedge_size)
        backlog.send_frames()
        stream = Stream.create(client, int(rate * stream_seconds), rate=rate)
        start_time = time.monotonic() + stream_seconds / 2
        for index in range(process_count):
            start_times.put(start_time + index / worker_count)
        summary = stream.send_frames(on_overflow="refuse")
        completed_count = backlog.run.get_status().completed_wedge_count
        backlog.run.wait_until_complete(300)
        assert {result.payload for result in backlog.run.iter_results()} == {b"%d" % (wedge_size * FRAME_SIZE)}
        for process in processes:
            process.join()
    calm, storm = np.split(np.array(stream.detector.latencies), [int((start_time - stream.detector.start_time) * rate)])
    calm_p99, storm_p99 = np.nanpercentile(calm, 99) * 1000, np.nanpercentile(storm, 99) * 1000
    return {
        "connect and claim p99 ms": np.percentile([claim_seconds.get() for _ in range(worker_count)], 99) * 1000,
        "gaps": summary.failed_frame_count,
        "calm latency p99 ms": calm_p99,
        "storm latency p99 ms": storm_p99,
        "storm / calm": storm_p99 / calm_p99,
        "wedges read during ingest": completed_count,
    }


def measure_overload(settings):
    """Twice the peak for four seconds with a 1 GB buffer, then half of it."""
    peak_rate = measure_peak_rate(settings)
    with settings.start_cluster() as (cluster, client):
        stream = Stream.create(client, int(peak_rate * 8), rate=2 * peak_rate)
        first_frame = len(stream.detector.frame_numbers)
        numbers = range(first_frame, first_frame + int(peak_rate * 1.5))
        recovery = Detector(stream.detector.source, numbers, Schedule(peak_rate / 2))
        with (
            contextlib.suppress(wedgeline.UnsavedFramesError),
            stream.run.open_sender(10**9, "refuse") as sender,
            ThreadPoolExecutor(1) as executor,
        ):
            start_time = time.monotonic()
            recovering = executor.submit(recovery.stream_frames, sender, start_time + 4)
            summary = stream.detector.stream_frames(sender, start_time)
            recovering.result()
            resent_bytes = sender.get_status().resent_bytes
        stream.run.finish()
        failed_frames = stream.detector.failed_frames | recovery.failed_frames
        gaps = stream.run.get_status().gaps
        assert [n for gap in gaps for n in range(gap.first_frame, gap.last_frame + 1)] == list(failed_frames)
        memory = max(map(get_memory_bytes, list_pids(cluster, "receiver"))) - cluster.config.receivers[0].buffer_pool
    slow_indexes = np.flatnonzero(~(np.array(recovery.latencies) < 0.1))
    return {
        "peak GB/s": peak_rate * FRAME_SIZE / 1e9,
        "share of peak under overload": summary.frames_per_second / peak_rate,
        "refused and reported frames": len(failed_frames),
        "refused after the drop": len(recovery.failed_frames),
        "seconds until latency is below 100 ms": (max(slow_indexes, default=-1) + 1) / (peak_rate / 2),
        "resent share": resent_bytes / summary.acknowledged_bytes,
        "receiver MB beyond pools": memory / 1e6,
    }


def measure_repair(settings):
    """Restoring two copies after a receiver is declared dead: idle, then under ingest at 70% of the peak."""
    roofline = measure_disk(settings.directory) / 2  # Each repaired byte is read once and written once.
    figures = {"roofline GB/s": roofline / 1e9}
    for name, share in (("idle", 0), ("under ingest", 0.7)):
        with settings.start_cluster() as (cluster, client), ThreadPoolExecutor(1) as executor:
            stored = Stream.create(client, 900 if share == 0 else 400)
            stored.send_frames()
            rate = share * roofline / FRAME_SIZE
            while client.get_status().uncounted_record_count:
                time.sleep(0.1)
            cluster.signal_node("receiver-2", signal.SIGKILL)
            live = Stream.create(client, int(rate * 5), rate=rate or 1)
            streaming = executor.submit(live.send_frames, on_overflow="refuse")
            while not (frame_count := stored.run.get_status().under_replicated_frame_count):
                time.sleep(0.01)
            start = time.monotonic()
            client.drain_receiver("receiver-2", is_dead=True)
            while stored.run.get_status().under_replicated_frame_count:
                time.sleep(0.02)
            repair_rate = frame_count * FRAME_SIZE / (time.monotonic() - start)
            figures |= {f"{name} GB/s": repair_rate / 1e9, f"{name} share of roofline": repair_rate / roofline}
            figures["gaps"] = streaming.result().failed_frame_count
            assert verify_run(client, stored.run).is_valid
    return figures


def renew_lease(lease, streaming):
    while not streaming.done():
        time.sleep(0.5)
        lease.renew()


def measure_takeover(settings):
    """The longest pause in claims and commits when the active coordinator or the etcd leader is killed or hangs."""
    figures = {}
    for role in ("coordinator", "etcd"):
        for name, signal_number in (("killed", signal.SIGKILL), ("hung", signal.SIGSTOP)):
            with settings.start_cluster() as (cluster, client), ThreadPoolExecutor(2) as executor:
                stream = Stream.create(client, 3000, 200_000, rate=500, wedge_size=10)
                streaming = executor.submit(stream.send_frames, on_overflow="refuse")
                renewing = executor.submit(renew_lease, client.claim_wedge("synthetic", lease_duration=3), streaming)
                leader = next(node.name for node in cluster.get_nodes() if node.role == role and node.is_leader)
                threading.Timer(1.5, cluster.signal_node, (leader, signal_number)).start()
                commit_times = []
                for _ in range(250):
                    client.claim_wedge("synthetic", timeout=30).commit(b"result")
                    commit_times.append(time.monotonic())
                summary = streaming.result()
                renewing.result()  # Raises if the lease was lost.
            figures[f"{role} {name}: pause s"] = np.diff(commit_times).max()
            figures[f"{role} {name}: ingest latency max ms"] = summary.latency_max_seconds * 1000
    with settings.start_cluster() as (cluster, client):
        Stream.create(client, 100, 1000).send_frames()
        with wedgeline.connect(cluster.config_path) as holder:
            holder.claim_wedge("synthetic", lease_duration=600)
        start = time.monotonic()
        assert client.claim_wedge("synthetic", timeout=30)
        figures["regrant after a worker disconnects s"] = time.monotonic() - start
    return figures
