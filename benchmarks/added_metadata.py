"""The time to add, count and read the metadata of a timing system. It checks every value and every group."""

import statistics
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts
import numpy as np
from pyroaring import BitMap

from benchmarks.harness import start_cluster
from wedgeline.client.added_metadata import AddedMetadataReader
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.protocol.groups import MISSING_GROUP, FrameGroup

WEDGE_SIZE = 100
CALL_FRAME_COUNT = 1000
THREAD_COUNT = 16
HIT_INTERVAL = 20

app = cyclopts.App(help=__doc__)


def create_columns(frame_count):
    generator = np.random.default_rng(0)
    return {
        "laser_on": generator.random(frame_count) < 0.5,
        "delay": generator.choice(np.arange(12) * 2.5 + 0.25, frame_count),
        "pulse_id": np.arange(frame_count) + 18_000_000_000,
    }


def create_processed_run(client, name, frame_count):
    def commit_wedge(_):
        lease = client.claim_wedge(name, timeout=60)
        hits = lease.frame_numbers[::HIT_INTERVAL]
        group = FrameGroup(BitMap(lease.frame_numbers).serialize(), dict.fromkeys(hits, 1))
        lease.commit(b"", hit_frames=hits, groups={MISSING_GROUP: group})

    run = client.create_run(name, name, WEDGE_SIZE, group_by=["laser_on", "delay"])
    with run.open_sender() as sender:
        for number in range(frame_count):
            sender.send_frame(number, b"frame")
    run.finish()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(commit_wedge, range(frame_count // WEDGE_SIZE)))
    return run


def measure_seconds(function, *arguments, **options):
    start_time = time.monotonic()
    function(*arguments, **options)
    return time.monotonic() - start_time


def wait_for_groups(run):
    while run.get_status(0).are_groups_lagging:
        pass


def verify_run(client, run, columns):
    """Return the seconds that a read of all values takes."""
    reader = AddedMetadataReader(client.registry, client.records, run.info)
    seconds = measure_seconds(reader.read_metadata)
    for key, column in columns.items():
        assert reader.read_metadata().get_values(key, range(len(column))) == column.tolist()
    names = [f"{state},{delay}" for state, delay in zip(columns["laser_on"], columns["delay"], strict=True)]
    groups = run.get_status(0).groups
    assert {name: group.frame_count for name, group in groups.items()} == Counter(names)
    assert {name: group.crystal_count for name, group in groups.items()} == Counter(names[::HIT_INTERVAL])
    return seconds


def measure_one_call(client, frame_count, columns):
    run = create_processed_run(client, "one-call", frame_count)
    print(f"one call: {measure_seconds(run.add_frame_metadata, 0, columns):.2f} s")
    print(f"then the groups are current after {measure_seconds(wait_for_groups, run):.2f} s")
    print(f"its repeat: {measure_seconds(run.add_frame_metadata, 0, columns):.2f} s")
    print(f"read: {verify_run(client, run, columns):.2f} s", flush=True)


def measure_small_calls(client, frame_count, columns, call_interval):
    run, call_seconds, status_seconds = create_processed_run(client, "small-calls", frame_count), [], []
    for first_frame in range(0, frame_count, CALL_FRAME_COUNT):
        start_time = time.monotonic()
        part = {key: column[first_frame : first_frame + CALL_FRAME_COUNT] for key, column in columns.items()}
        call_seconds.append(measure_seconds(run.add_frame_metadata, first_frame, part))
        status_seconds.append(measure_seconds(wait_for_groups, run))
        time.sleep(max(start_time + call_interval - time.monotonic(), 0))
    for label, seconds in (("call", call_seconds), ("status with its groups", status_seconds)):
        tenth = max(len(seconds) // 10, 1)
        first, last = (1000 * statistics.median(part) for part in (seconds[:tenth], seconds[-tenth:]))
        print(
            f"{label}: median {first:.0f} ms in the first tenth, {last:.0f} in the last; at most {max(seconds):.2f} s"
        )
    print(f"read: {verify_run(client, run, columns):.2f} s", flush=True)


def measure_command(cluster, client, columns):
    client.create_run("command", None)
    with tempfile.TemporaryDirectory() as directory:
        rows = enumerate(zip(*(column.tolist() for column in columns.values()), strict=True))
        lines = [f"{number},{state},{delay},{pulse_id}\n" for number, (state, delay, pulse_id) in rows]
        (path := Path(directory, "timing.csv")).write_text(f"frame,{','.join(columns)}\n{''.join(lines)}")
        command = [*WEDGELINE_COMMAND, "run", "add-metadata", "command", path, "--cluster", cluster.config_path]
        print(f"command: {measure_seconds(subprocess.run, command, check=True):.2f} s", flush=True)


@app.default
def measure_metadata(frame_count: int = 1_320_000, call_interval: float = 1.0, directory: Path | None = None):
    """Add three columns to runs whose wedges all have results, which is the most work for the coordinator."""
    columns = create_columns(frame_count)
    with start_cluster(directory, receiver_count=3) as (cluster, client):
        measure_command(cluster, client, columns)
        measure_one_call(client, frame_count, columns)
        measure_small_calls(client, frame_count, columns, call_interval)


if __name__ == "__main__":
    app()
