"""Designs of the data path that lost, each beside the default, alternately. The journal has the results.

python -m experiments.data_path [COMPARISON ...] [--repeats 3]
"""

import contextlib
import os
import random
import signal
import threading
import time
from functools import partial
from unittest import mock

import cyclopts

from benchmarks import discarding_receiver, throughput
from benchmarks.harness import Stream, get_cpu_seconds, list_pids
from benchmarks.suite import Settings, run_measurement
from experiments import page_cache_receiver
from wedgeline.protocol import placement
from wedgeline.sender import driver, streams
from wedgeline.sender.failover import FailoverSettings
from wedgeline.transport.connection import Connection

DISCARDING = Settings(cluster_options={"receiver_command": discarding_receiver.COMMAND})
PAGE_CACHE = Settings(cluster_options={"receiver_command": page_cache_receiver.COMMAND})


def set_failover(**options):
    return mock.patch.object(driver, "FAILOVER_SETTINGS", FailoverSettings(**options))


def cap_sender_link(bytes_per_second):
    """Make all streams of this process share one link."""
    send_message, lock, free_time = Connection.send_message, threading.Lock(), 0.0

    def send_on_link(connection, message, payloads=()):
        nonlocal free_time
        with lock:
            free_time = end_time = max(free_time, time.monotonic()) + sum(map(len, payloads)) / bytes_per_second
        time.sleep(max(end_time - time.monotonic(), 0) if payloads else 0)
        send_message(connection, message, payloads)

    return mock.patch.object(Connection, "send_message", send_on_link)


def measure_peak(settings, frame_count=4000, frame_size=9_000_000):
    with settings.start_cluster() as (cluster, client):
        return throughput.stream_with_cpu(cluster, Stream.create(client, frame_count, frame_size))


def measure_forwarding(settings):
    with settings.start_cluster() as (cluster, client):
        figures = throughput.stream_with_cpu(cluster, Stream.create(client, 4000))
        figures["p50 ms at 20 frames/s"] = Stream.create(client, 40, rate=20).send_frames().latency_p50_seconds * 1000
        with cap_sender_link(1.25e9):
            figures["GB/s on a 10 Gbit/s link"] = Stream.create(client, 300).send_frames().bytes_per_second / 1e9
    return figures


def measure_workers_keeping_up(settings):
    with settings.start_cluster(worker_count=4) as (cluster, client):
        stream = Stream.create(client, 1000)
        figures = throughput.stream_with_cpu(cluster, stream)
        stream.check_results(allow_gaps=True)
    return figures


def measure_workers_far_behind(settings):
    """Workers start on a run that no cache holds any more, while the next one streams in."""
    with settings.start_cluster(worker_count=4) as (cluster, client):
        worker_pids, receiver_pids = list_pids(cluster, "worker"), list_pids(cluster, "receiver")
        time.sleep(1)
        for pid in worker_pids:
            os.kill(pid, signal.SIGSTOP)
        backlog = Stream.create(client, 600, wedge_size=20)
        backlog.send_frames()
        for path in cluster.directory.rglob("*.segment"):
            with path.open("rb") as segment:
                os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        live = Stream.create(client, 500, processor="none")
        start, cpu_start = time.monotonic(), get_cpu_seconds(receiver_pids)
        for pid in worker_pids:
            os.kill(pid, signal.SIGCONT)
        summary = live.send_frames()
        backlog.run.wait_until_complete(120)
        seconds, cpu_seconds = time.monotonic() - start, get_cpu_seconds(receiver_pids) - cpu_start
        backlog.check_results(allow_gaps=True)
    return {"ingest GB/s": summary.bytes_per_second / 1e9, "s for both": seconds, "receiver core-s": cpu_seconds}


def measure_timeouts(settings):
    """Overload in which every receiver also pauses now and then for up to 0.6 s, at once; then one receiver hangs."""
    with settings.start_cluster() as (cluster, client):
        pids, is_done, generator = list_pids(cluster, "receiver"), threading.Event(), random.Random(0)

        def pause_receivers():
            while not is_done.wait(0.7):
                for signal_number, seconds in ((signal.SIGSTOP, generator.uniform(0.1, 0.6)), (signal.SIGCONT, 0)):
                    for pid in pids:
                        os.kill(pid, signal_number)
                    time.sleep(seconds)

        (pauses := threading.Thread(target=pause_receivers)).start()
        overload = throughput.stream_with_cpu(cluster, Stream.create(client, 700))
        is_done.set()
        pauses.join()
        stream = Stream.create(client, 400, rate=100)
        threading.Timer(1, os.kill, (pids[2], signal.SIGSTOP)).start()
        stall_seconds = stream.send_frames().latency_max_seconds
        os.kill(pids[2], signal.SIGCONT)
    return {"overload GB/s": overload["GB/s"], "resent share": overload["resent share"], "hang stall s": stall_seconds}


def measure_batching(settings):
    with settings.start_cluster() as (_, client):
        return {
            "peak frames/s": Stream.create(client, 80_000, 20_000).send_frames().frames_per_second,
            "p50 ms at 5,000/s": Stream.create(client, 8000, 20_000, 5000).send_frames().latency_p50_seconds * 1000,
            "p50 ms at 100/s": Stream.create(client, 100, 20_000, 100).send_frames().latency_p50_seconds * 1000,
        }


def set_stripe_size(stripe_size):
    return mock.patch.object(placement, "STRIPE_SIZES", ((32 << 10, stripe_size),))


def set_stream_count(stream_count):
    return mock.patch.multiple(streams, MAX_STREAMS_PER_RECEIVER=stream_count, TOTAL_STREAM_COUNT=6 * stream_count)


# Name to {variant: (measurement, settings, patch for this process)}.
COMPARISONS = {
    "forwarding": {
        "forward": (measure_forwarding, DISCARDING, contextlib.nullcontext),
        "fan out": (measure_forwarding, DISCARDING, partial(set_failover, is_forwarding=False)),
    },
    "streams": {f"{count} each": (measure_peak, DISCARDING, partial(set_stream_count, count)) for count in (1, 2, 3)},
    "cache": {
        f"{name}, {case}": (measure, settings, contextlib.nullcontext)
        for case, measure in (("keeping up", measure_workers_keeping_up), ("behind", measure_workers_far_behind))
        for name, settings in (("O_DIRECT", Settings()), ("page cache", PAGE_CACHE))
    },
    "timeouts": {
        "adaptive": (measure_timeouts, Settings(), contextlib.nullcontext),
        "fixed 0.2 s": (measure_timeouts, Settings(), partial(set_failover, pause_factor=0, minimum_stall_timeout=0.2)),
        "fixed 1 s": (measure_timeouts, Settings(), partial(set_failover, pause_factor=0, minimum_stall_timeout=1)),
    },
    "batching": {
        **{f"stripe {size}": (measure_batching, Settings(), partial(set_stripe_size, size)) for size in (8, 64, 256)},
        "delay 1 ms": (measure_batching, Settings(), partial(mock.patch.object, driver, "BATCH_DELAY", 0.001)),
    },
}


def run_comparisons(*names: str, repeats: int = 3):
    for name in names or COMPARISONS:
        for variant, (measure, settings, patch) in list(COMPARISONS[name].items()) * repeats:
            with patch():
                run_measurement(f"{name}: {variant}", measure, settings)


if __name__ == "__main__":
    cyclopts.run(run_comparisons)
