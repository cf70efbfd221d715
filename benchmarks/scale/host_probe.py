"""Measures one host of a cluster: its counters during a run, and what its disk and link carry without wedgeline."""

import collections
import contextlib
import heapq
import itertools
import json
import os
import random
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts

from benchmarks.roofline import measure_disk
from benchmarks.scale.raw_tcp import BlockTransport
from wedgeline.config import load_config

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
CLOCK_TICKS = os.sysconf("SC_CLK_TCK")
SECTOR_SIZE = 512
RAW_PORT = 7500
WARM_UP_SECONDS = 5
METRIC_NAMES = {
    "receiver_written_bytes_total",
    "receiver_read_bytes_total",
    "receiver_disk_read_bytes_total",
    "receiver_repaired_bytes_total",
    "receiver_refused_batches_total",
    "receiver_queued_reads",
    "receiver_used_bytes",
    "under_replicated_records",
}

app = cyclopts.App()


def read_fields(path):
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_process_seconds():
    """Return the user and the system time of each process whose command line names wedgeline, keyed by pid."""
    seconds = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if b"wedgeline" in (directory / "cmdline").read_bytes():
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                seconds[directory.name] = int(fields[11]) / CLOCK_TICKS, int(fields[12]) / CLOCK_TICKS
    return seconds


def read_host_counters(interface, disk):
    cpu = read_fields("/proc/stat")[0][1:]
    link = next(fields for fields in read_fields("/proc/net/dev") if fields[0] == interface)
    device = next(fields for fields in read_fields("/proc/diskstats") if fields[2] == disk)
    return {state: int(ticks) / CLOCK_TICKS for state, ticks in zip(CPU_STATES, cpu, strict=False)} | {
        "received_bytes": int(link[1]),
        "sent_bytes": int(link[9]),
        "disk_read_bytes": int(device[5]) * SECTOR_SIZE,
        "disk_written_bytes": int(device[9]) * SECTOR_SIZE,
        "disk_busy_seconds": int(device[12]) / 1000,
    }


def read_metrics(port):
    """Return nothing while the node is down or does not answer."""
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=1) as reply:
        lines = (line.removeprefix("wedgeline_").partition(" ") for line in reply.read().decode().splitlines())
        return {name: float(value) for name, _, value in lines if name in METRIC_NAMES}
    return {}


@app.command(name="sample")
def sample_counters(role: str, interface: str, disk: str, *, metrics_port: int | None = None, interval: float = 2):
    """Print the cumulative counters of this host as a line of JSON, every `interval` seconds until it is killed."""
    process_seconds = {}  # Processes that have exited stay, so that the sums never fall.
    while True:
        process_seconds |= read_process_seconds()
        sample = {"role": role, "time": round(time.time(), 2), **read_host_counters(interface, disk)}
        sample["process_user"] = round(sum(user for user, _ in process_seconds.values()), 2)
        sample["process_system"] = round(sum(system for _, system in process_seconds.values()), 2)
        print(json.dumps(sample | (read_metrics(metrics_port) if metrics_port else {})), flush=True)
        time.sleep(interval - time.time() % interval)


@app.command(name="disk")
def print_disk_rate(directory: Path, byte_count: float = 1e9):
    """Print the MB/s of synced `O_DIRECT` writes. Run it on every receiver host at once."""
    print(round(measure_disk(directory, byte_count, writer_count=2) / 1e6))


def create_transport(cluster, reader_hosts):
    hosts = [*(receiver.host for receiver in load_config(cluster).receivers), *reader_hosts]
    return BlockTransport([(host, RAW_PORT) for host in hosts])


@app.command(name="relay")
def relay_blocks(cluster: Path, listen_host: str, *reader_hosts: str):
    """Receive and forward the blocks of `tcp`, on each receiver host and on each of READER_HOSTS."""
    create_transport(cluster, reader_hosts).serve_forever((listen_host, RAW_PORT))


@app.command(name="tcp")
def print_tcp_rate(
    cluster: Path, start_time: float, *reader_hosts: str, seconds: float = 15, size: int = 1_555_000, window: int = 32
):
    """Print the MB/s that this sender host delivers to pairs of receivers, and on to one of READER_HOSTS.

    Each block goes to the hosts with the fewest blocks in flight, so that one slow host does not set the rate of all.
    Give each sender host the same Unix time, and the same READER_HOSTS as the relays.
    """
    transport, receiver_count = create_transport(cluster, reader_hosts), len(load_config(cluster).receivers)

    routes = [()] * window  # The hosts of each thread's block in flight.

    def choose_route():
        block_counts = collections.Counter(itertools.chain(*routes))

        def select_hosts(indexes, count):
            return heapq.nsmallest(count, random.sample(indexes, len(indexes)), key=block_counts.__getitem__)

        reader_indexes = range(receiver_count, receiver_count + len(reader_hosts))
        return [*random.sample(select_hosts(range(receiver_count), 2), 2), *select_hosts(reader_indexes, 1)]

    def count_blocks(thread_index):
        block_count = 0
        while (elapsed_seconds := time.time() - start_time) < WARM_UP_SECONDS + seconds:
            routes[thread_index] = choose_route()
            transport.send_block(size, *routes[thread_index])
            block_count += elapsed_seconds >= WARM_UP_SECONDS
        return block_count

    time.sleep(start_time - time.time())
    with ThreadPoolExecutor(window) as executor:
        print(round(sum(executor.map(count_blocks, range(window))) * size / seconds / 1e6))


if __name__ == "__main__":
    app()
