"""What the fetch and the commit of a wedge cost before and after a failure domain goes silent.

The cluster has real processes, and a model of the main job's traffic: frames of 10 kB are placed and read in stripes of
ten, as images of 1.6 MB are, and several senders share each stripe. Readers wait `round_trip` seconds for each exchange
between hosts, and each write to a disk takes `write_seconds`. Receivers are paused at random, as on a busy
hypervisor. Every frame and result is compared.
"""

import contextlib
import multiprocessing
import os
import random
import signal
import statistics
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter

import cyclopts

import wedgeline
from wedgeline.__main__ import main as run_command
from wedgeline.cluster.layout import format_config
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol import placement
from wedgeline.rpc import read_blocks, registry_client
from wedgeline.storage.segment import SegmentWriter
from wedgeline.transport import connection

FRAME_SIZE = 10_000
STRIPE_SIZE = 10
RESULT_SIZE = 4096
DOMAIN_COUNT = 6
SENDER_COUNT = 5
SETTLING_SECONDS = 5.0  # The first seconds of the run, and those after the loss, are reported apart.
WRITE_SECONDS_VARIABLE = "BENCHMARK_WRITE_SECONDS"
COUNT_NAMES = ("miss_count", "failure_count", "connection_count", "miss_seconds", "wait_seconds")


def create_payload(number, size=FRAME_SIZE):
    return random.Random(number).randbytes(size)


def add_delay(owner, name, seconds):
    function = getattr(owner, name)
    setattr(owner, name, lambda *arguments: time.sleep(seconds) or function(*arguments))


def misplace_batches(share, generator):
    """Make a sender start the preference list of `share` of its batches at a random receiver."""
    get_preference_list = placement.Placement.get_preference_list

    def rotate_list(*arguments):
        receivers = get_preference_list(*arguments)
        index = generator.randrange(len(receivers)) if generator.random() < share else 0
        return receivers[index:] + receivers[:index]

    placement.Placement.get_preference_list = rotate_list


def send_frames(config_path, index, start_time, frame_rate, frame_count, misplaced_share):
    misplace_batches(misplaced_share, random.Random(index))
    placement.STRIPE_SIZES = ((FRAME_SIZE + 1, STRIPE_SIZE),)
    partition = placement.Partition(index, SENDER_COUNT)
    with (
        wedgeline.connect(config_path) as client,
        client.get_run("run").open_sender(on_overflow="refuse", partition=partition) as sender,
    ):
        for number in range(index, frame_count, SENDER_COUNT):
            time.sleep(max(start_time + number / frame_rate - time.monotonic(), 0))
            sender.send_frame(number, create_payload(number))


def process_wedges(config_path, is_new, round_trip, end_event, samples):
    """A reader that `is_new` connects again for each wedge."""
    read_blocks.BLOCK_SIZE = FRAME_SIZE
    add_delay(connection, "_connect_socket", 2 * round_trip)  # TCP's handshake, and the challenge.
    add_delay(connection.Connection, "send_part", round_trip)
    add_delay(registry_client.RegistryClient, "call_any", 2 * round_trip)  # The second is that of etcd's quorum.
    while not end_event.is_set():
        with wedgeline.connect(config_path) as client:
            while not end_event.is_set():
                if lease := client.claim_wedge("benchmark", 1.0, lease_duration=120):
                    samples.put(process_wedge(client, lease) | {"is_new": is_new})
                    if is_new:
                        break


def process_wedge(client, lease):
    start_time = time.monotonic()
    try:
        frames = list(lease.iter_frames())
    except wedgeline.UnavailableError as error:
        lease.release(str(error))
        frames = None
    fetch_time = time.monotonic()
    sample = {"time": start_time, "fetch": fetch_time - start_time, "has_failed": frames is None}
    sample |= client.records.statistics.take_totals()
    if frames:
        lease.commit(create_payload(lease.wedge_index, RESULT_SIZE))
        sample["commit"] = time.monotonic() - fetch_time
        assert [frame.payload for frame in frames] == list(map(create_payload, lease.frame_numbers))
    return sample


def pause_receivers(pids, pause_rate, end_event):
    """Start `pause_rate` pauses a second for each of `pids`. They take 0.15 s in the median, and 3% exceed 1 s."""
    generator = random.Random(0)
    while pause_rate and not end_event.wait(generator.expovariate(pause_rate * len(pids))):
        os.kill(pid := generator.choice(pids), signal.SIGSTOP)
        seconds = min(0.15 * generator.lognormvariate(0, 1), 2.5)
        threading.Timer(seconds, lambda pid=pid: pid in pids and os.kill(pid, signal.SIGCONT)).start()


@contextlib.contextmanager
def run_cluster(directory, receiver_count):
    with tempfile.TemporaryDirectory(dir=directory) as path:
        settings = {"buffer_pool": "64MiB", "result_reserve": "16MiB"}
        cluster = LocalCluster.create(path, receiver_count, receiver_settings=settings, registry_node_count=1)
        document = tomllib.loads(cluster.config_path.read_text())
        for index, receiver in enumerate(document["receiver"]):
            receiver["failure_domain"] = f"domain-{index % DOMAIN_COUNT}"
        cluster.config_path.write_text(format_config(document))
        cluster.receiver_command = [sys.executable, "-m", "benchmarks.reads_after_loss", "receiver", "serve"]
        with cluster:
            yield cluster


def print_samples(title, samples):
    def format_times(name):
        times = sorted(sample[name] for sample in samples if name in sample) or [float("nan")]
        return f"{name} {statistics.median(times):.2f}/{times[len(times) * 9 // 10]:.2f}/{times[-1]:.2f} s"

    totals = Counter({name: sum(sample.get(name, 0) for sample in samples) for name in COUNT_NAMES})
    means = ", ".join(f"{name} {total / max(len(samples), 1):.1f}" for name, total in totals.items())
    failed_count = sum(sample["has_failed"] for sample in samples)
    print(f"{title:22} {len(samples):3} wedges, {failed_count} failed, {format_times('fetch')}, ", end="")
    print(f"{format_times('commit')}; {means}")


def measure_reads(
    receiver_count: int = 72,
    reader_count: int = 24,
    frame_rate: float = 400,
    phase_seconds: float = 20,
    round_trip: float = 0.01,
    write_seconds: float = 0.0,
    pause_rate: float = 0.1,
    misplaced_share: float = 0.0,
    directory: str = "/dev/shm",
):
    """Print the median, the 90th percentile and the maximum of each time, and the mean counts for a wedge."""
    os.environ[WRITE_SECONDS_VARIABLE] = str(write_seconds)
    context = multiprocessing.get_context("spawn")
    end_event, sample_queue = context.Event(), context.SimpleQueue()
    frame_count = int(frame_rate * 2 * (SETTLING_SECONDS + phase_seconds))
    with run_cluster(directory, receiver_count) as cluster, wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "benchmark", expected_frame_count=frame_count)
        pids = [node.pid for node in cluster.get_nodes() if node.role == "receiver"]
        lost_pids, start_time = pids[::DOMAIN_COUNT], time.monotonic() + 8
        tasks = [
            (send_frames, index, start_time, frame_rate, frame_count, misplaced_share) for index in range(SENDER_COUNT)
        ]
        tasks += [(process_wedges, index % 2, round_trip, end_event, sample_queue) for index in range(reader_count)]
        processes = [
            context.Process(
                target=function,
                args=(cluster.worker_config_path if function is process_wedges else cluster.config_path, *arguments),
                daemon=True,
            )
            for function, *arguments in tasks
        ]
        samples = []
        collector = threading.Thread(target=lambda: samples.extend(iter(sample_queue.get, None)), daemon=True)
        for each in (*processes, collector):
            each.start()
        time.sleep(max(start_time - time.monotonic(), 0))
        threading.Thread(target=pause_receivers, args=(pids, pause_rate, end_event), daemon=True).start()
        try:
            time.sleep(SETTLING_SECONDS + phase_seconds)
            loss_time = time.monotonic()
            del pids[::DOMAIN_COUNT]
            for pid in lost_pids:
                os.kill(pid, signal.SIGSTOP)
            for process in processes[:SENDER_COUNT]:
                process.join()
            run.finish()
            run.wait_until_complete(300)
        finally:
            end_event.set()
            for pid in lost_pids:
                os.kill(pid, signal.SIGKILL)
        results = {result.wedge_index: result.payload for result in run.iter_results()}
        assert results == {index: create_payload(index, RESULT_SIZE) for index in range(-(-frame_count // 100))}
        for process in processes:
            process.join()
            assert process.exitcode == 0
        sample_queue.put(None)
        collector.join()
    phases = {
        "before": (start_time + SETTLING_SECONDS, loss_time - 1),
        "during": (loss_time - 1, loss_time + SETTLING_SECONDS),
        "after": (loss_time + SETTLING_SECONDS, float("inf")),
    }
    for is_new, kind in enumerate(("running", "new")):
        for phase, (start, stop) in phases.items():
            selected = [sample for sample in samples if sample["is_new"] == is_new and start <= sample["time"] < stop]
            print_samples(f"{kind} reader, {phase}", selected)


if __name__ == "__main__":
    if sys.argv[1:2] == ["receiver"]:
        add_delay(SegmentWriter, "write_entries", float(os.environ[WRITE_SECONDS_VARIABLE]))
        run_command()
    else:
        cyclopts.run(measure_reads)
