"""Many workers, many readers, and many runs that compete for the workers."""

import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np

from benchmarks.commands import start_command
from benchmarks.harness import Stream
from benchmarks.scale.lightweight_clients import (
    PROCESSOR,
    LightweightClient,
    Target,
    compute_wedge_result,
    get_p99_milliseconds,
    run_clients,
)
from benchmarks.scale.nodes import get_leader, get_leader_pids, measure_resources, reserve_cpus
from benchmarks.workers import Worker
from wedgeline.synthetic.integration import IntegrationSettings

SMALL_POOLS = {"buffer_pool": "64MiB", "result_reserve": "16MiB"}
SPAWN_SECONDS = 4  # For the processes of the lightweight clients to start.


def check_wedge_results(stream, expected_count):
    entries = stream.run.list_accepted_results()
    assert len({entry.wedge_index for entry in entries}) == len(entries) == expected_count
    assert stream.run.get_status(gap_limit=0).counters == {"wedges": expected_count}
    for result in stream.run.read_results(random.sample(entries, min(len(entries), 2000))):
        numbers = stream.detector.frame_numbers[result.wedge_index * stream.run.wedge_size :][: stream.run.wedge_size]
        assert result.payload == compute_wedge_result(map(stream.detector.source.get_frame, numbers))


def measure_workers(
    settings,
    worker_count=2000,
    receiver_count=6,
    wedge_seconds=1.7,
    has_archive=False,
    coordinator_cpu_count=0,
    final_seconds=12,
):
    """Half of the lightweight workers run first. The others join within 1 s; if they are over 1,000, at 500/s.

    The run ends `final_seconds` after the last has joined.
    With `coordinator_cpu_count`, no other process runs on the active coordinator's CPUs.
    """
    with (
        reserve_cpus(coordinator_cpu_count) as move_process,
        settings.start_cluster(receiver_count=receiver_count, receiver_settings=SMALL_POOLS) as (cluster, client),
        ExitStack() as stack,
    ):
        stream = Stream.create(client, worker_count * 200, 200, processor=PROCESSOR, wedge_size=10)
        stream.send_frames()
        if has_archive:
            stack.enter_context(start_command(cluster, "archive", cluster.config_path.parent / "archive", "--slots", 2))
        start_time = time.monotonic() + SPAWN_SECONDS
        leader_pids = get_leader_pids(cluster)  # A saturated coordinator answers the probe for it too late.
        move_process(*leader_pids["coordinator"])
        join_seconds = 1 if worker_count <= 2000 else worker_count / 1000
        join_time = start_time + join_seconds + 4
        end_time = join_time + join_seconds + final_seconds
        fractions = np.arange(worker_count // 2) / (worker_count // 2)
        calls = [
            (LightweightClient.run_worker, first_time, end_time, wedge_seconds)
            for first_time in [*(start_time + (join_seconds + 2) * fractions), *(join_time + join_seconds * fractions)]
        ]
        with run_clients(Target.create(client, stream.run), calls, end_time + 1) as samples:
            time.sleep(end_time - 10 - time.monotonic())
            resources = measure_resources(cluster, client, 10, leader_pids)
        check_wedge_results(stream, len(samples["commit"]))
        assert client.get_status().epoch == 1, "the load caused a takeover"
        assert has_archive == bool(stream.run.get_status(gap_limit=0).archived_frame_count)
    commit_times, joins = samples["commit"][:, 0], samples.pop("connect and claim")
    return {
        "commits/s": np.count_nonzero((commit_times > end_time - 10) & (commit_times <= end_time)) / 10,
        "lost leases": len(samples.pop("refused commit", ())),
        "joining: connect and claim p99 ms": get_p99_milliseconds(joins[joins[:, 0] - joins[:, 1] >= join_time]),
        **{f"{kind} p99 ms": get_p99_milliseconds(rows) for kind, rows in samples.items()},
        "after joining: claim p99 ms": get_p99_milliseconds(samples["claim"][samples["claim"][:, 0] > end_time - 10]),
        **resources,
    }


def measure_takeover_under_load(settings, worker_count=10_000, wedge_seconds=10):
    """The active coordinator is killed while every lightweight worker holds a lease."""
    with settings.start_cluster(receiver_settings=SMALL_POOLS) as (cluster, client):
        stream = Stream.create(client, worker_count * 100, 200, processor=PROCESSOR, wedge_size=10)
        stream.send_frames()
        leader, start_time = get_leader(cluster, "coordinator"), time.monotonic() + SPAWN_SECONDS
        kill_time, end_time = start_time + 15, start_time + 35
        calls = [
            (LightweightClient.run_worker, first_time, end_time, wedge_seconds)
            for first_time in np.linspace(start_time, start_time + 10, worker_count)
        ]
        with run_clients(Target.create(client, stream.run), calls, end_time + 1) as samples:
            time.sleep(kill_time - time.monotonic())
            cluster.signal_node(leader.name, signal.SIGKILL)
        check_wedge_results(stream, len(samples["commit"]))
    commit_times = samples["commit"][:, 0]
    return {
        "longest pause in commits s": np.diff(
            np.sort(commit_times[(commit_times > kill_time - 1) & (commit_times < end_time)])
        ).max(),
        "slowest commit s": samples["commit"][:, 1].max(),
        "lost leases": len(samples.get("refused commit", ())),
    }


def describe_latencies(label, seconds):
    return {f"{label}, median ms": np.median(seconds) * 1000, f"{label}, p99 ms": np.percentile(seconds, 99) * 1000}


def measure_readers(settings, reader_count=200, seconds=30):
    """Lightweight readers beside 1,100 frames/s and eight real worker slots that are 70% busy.

    Of the readers, 60% poll the live run four times a second, 15% read each of its results, 10% poll the cluster,
    10% poll an old run, and 5% are slow.
    """
    processor, rate, slot_count = "benchmarks.workers:integrate_and_time", 1100, 8
    cost = IntegrationSettings(frame_seconds=0, hit_seconds=0, sleep_seconds=0.65 * slot_count / rate)
    with settings.start_cluster(receiver_settings={"buffer_pool": "1GiB"}) as (cluster, client):
        old = Stream.create(client, 10, processor="none")
        old.send_frames()
        live = Stream.create(client, rate * seconds, 20_000, rate, integration=cost, processor=processor)
        start_time = time.monotonic() + SPAWN_SECONDS
        end_time = start_time + 1 + seconds
        mix = [
            *[(LightweightClient.poll_status, live.run.info.run_id, 0.25)] * 12,
            *[(LightweightClient.follow_results,)] * 3,
            *[(LightweightClient.poll_status, None, 1)] * 2,
            *[(LightweightClient.poll_status, old.run.info.run_id, 1)] * 2,
            (LightweightClient.read_slowly, old.run.info),
        ]
        calls = [
            (method, start_time + index / reader_count, end_time, *arguments)
            for index, (method, *arguments) in zip(range(reader_count), mix * reader_count, strict=False)
        ]
        with (
            Worker(cluster, "--slots", str(slot_count), processor=processor) as worker,
            run_clients(Target.create(client, live.run), calls, process_count=3) as samples,
            ThreadPoolExecutor(2) as executor,
        ):
            time.sleep(start_time + 1 - time.monotonic())
            sending = executor.submit(live.send_frames, on_overflow="refuse")
            resources = executor.submit(measure_resources, cluster, client, seconds - 1)
            results = {entry.wedge_index: (time.monotonic(), entry) for entry in live.run.iter_results(follow=True)}
            assert not sending.result().failed_frame_count
            commit_times = worker.get_event_times("commit_accepted", len(results))
        live.check_results(allow_gaps=True)
    frame_times = live.detector.start_time + np.arange(rate * seconds) / rate + live.detector.latencies
    saved_times = frame_times.reshape(len(results), -1).max(axis=1)
    visible_times, processor_seconds = np.transpose(
        [(visible_time, entry.counters["microseconds"] / 1e6) for _, (visible_time, entry) in sorted(results.items())]
    )
    return {
        "status calls/s": len(samples["status"]) / seconds,
        "status p99 ms": get_p99_milliseconds(samples["status"]),
        "workers busy": processor_seconds.sum() / slot_count / seconds,
        "processor maximum ms": processor_seconds.max() * 1000,
        **describe_latencies("until the commit", commit_times - saved_times - processor_seconds),
        **describe_latencies("until a reader has the result", visible_times - saved_times - processor_seconds),
        **resources.result(),
    }


def measure_scheduling(settings, old_run_count=200, grant_count=2000):
    """The share of the grants that an open run gets beside a backlog of finished runs, at two priorities."""
    with settings.start_cluster(receiver_settings=SMALL_POOLS) as (_, client):
        first = Stream.create(client, 100, 100, processor=PROCESSOR, wedge_size=1)
        first.send_frames()
        old_names = {first.run.name, *(first.run.reprocess(f"old-{i}").name for i in range(old_run_count - 1))}
        live = client.create_run("live", PROCESSOR, wedge_size=1)
        with live.open_sender() as sender:
            sender.send_frames(0, [b"frame"] * 2 * grant_count)
        figures = {}
        for priority in (1, 9):
            live.set_priority(priority)
            start_time = time.monotonic()
            counts = Counter(client.claim_wedge(PROCESSOR, lease_duration=600).run_name for _ in range(grant_count))
            figures |= {
                f"priority {priority}: share of the open run": counts["live"] / grant_count,
                f"priority {priority}: fewest grants of a finished run": min(counts[name] for name in old_names),
                f"priority {priority}: claim mean ms": (time.monotonic() - start_time) / grant_count * 1000,
            }
    return figures
