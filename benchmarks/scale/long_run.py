"""One run of many frames, through a real sender and real receivers."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.harness import Stream, get_cpu_seconds, list_pids
from benchmarks.scale.clients import SMALL_POOLS, check_wedge_results
from benchmarks.scale.lightweight_clients import PROCESSOR, LightweightClient, Target, run_clients
from benchmarks.scale.nodes import get_leader, measure_resources, measure_takeovers
from wedgeline.synthetic.detector import Detector, Schedule

FRAME_SIZE = 64


def measure_milliseconds(function):
    start_time = time.monotonic()
    function()
    return (time.monotonic() - start_time) * 1000


def measure_tenths(cluster, detector):
    """Return the frames per second, and the servers' CPU microseconds per frame, in each tenth of the stream."""
    pids = [*list_pids(cluster, "receiver"), get_leader(cluster, "coordinator").pid, *list_pids(cluster, "etcd")]
    rows = []
    for frame_count in np.linspace(1, len(detector.frame_numbers), 11):
        while detector.acknowledged_frame_count < frame_count:
            time.sleep(0.02)
        rows.append((detector.acknowledged_frame_count, time.monotonic(), get_cpu_seconds(pids)))
    frame_counts, seconds, cpu_seconds = np.diff(rows, axis=0).T
    return frame_counts / seconds, cpu_seconds / frame_counts * 1e6


def measure_long_run(settings, frame_count=24_000_000):
    """The sender is closed-loop, beside 200 lightweight workers. The run stays open."""
    with settings.start_cluster(receiver_settings=SMALL_POOLS) as (cluster, client):
        stream = Stream.create(client, frame_count, FRAME_SIZE, processor=PROCESSOR)
        calls = [(LightweightClient.run_worker, 0, float("inf"), 0)] * 200
        with (
            stream.run.open_sender() as sender,
            run_clients(Target.create(client, stream.run), calls, process_count=10),
            ThreadPoolExecutor(1) as executor,
        ):
            tenths = executor.submit(measure_tenths, cluster, stream.detector)
            stream.summary = stream.detector.stream_frames(sender)
        rates, cpu_microseconds = tenths.result()
        figures = {f"frames/s in tenth {index + 1}": rate for index, rate in enumerate(rates)}
        figures |= {
            "last tenth / first": rates[-1] / rates[0],
            "server CPU us a frame, first tenth": cpu_microseconds[0],
            "server CPU us a frame, last tenth": cpu_microseconds[-1],
            "status ms": measure_milliseconds(stream.run.get_status),
            **measure_resources(cluster, client, 3),
        }
        cluster.signal_node("receiver-2", signal.SIGKILL)
        start_time = time.monotonic()
        cluster.start_node("receiver-2")
        while (status := client.get_status()).under_replicated_record_count or status.uncounted_record_count:
            time.sleep(0.02)
        figures["receiver restart s"] = time.monotonic() - start_time
        Stream.create(client, 2, FRAME_SIZE, processor="held", wedge_size=1).send_frames()
        figures |= measure_takeovers(cluster, client, "held")
        assert stream.run.get_status().saved_frame_count == frame_count
        stream.check_frames(200)
        check_wedge_results(stream, frame_count // stream.run.wedge_size)
    return figures


def measure_gaps(settings, frame_count=13_200_000):
    """A finished run in which every other frame is a gap."""
    with settings.start_cluster(receiver_settings=SMALL_POOLS) as (_, client):
        stream = Stream.create(client, 0, FRAME_SIZE)
        run = stream.run
        with run.open_sender() as sender:
            Detector(stream.detector.source, range(0, frame_count, 2), Schedule()).stream_frames(sender)
        run.finish(frame_count)
        figures = {
            "first status ms": measure_milliseconds(lambda: run.get_status(gap_limit=100)),
            "repeated status ms": measure_milliseconds(lambda: run.get_status(gap_limit=100)),
            "cluster status ms": measure_milliseconds(client.get_status),
            "wedge map ms": measure_milliseconds(run.get_wedge_map),
            "first 100,000 gaps ms": measure_milliseconds(lambda: run.get_status(gap_limit=100_000)),
        }
        status = run.get_status(gap_limit=100_000)
        assert status.gap_count == status.missing_frame_count == frame_count // 2
        assert [(gap.first_frame, gap.last_frame) for gap in status.gaps] == [(n, n) for n in range(1, 200_000, 2)]
    return figures
