"""Where synced ingest loses time against the disk's roofline. See journal/decisions/past-the-gil.md.

Usage: python -m experiments.disk_share [VARIANT ...], or one of `CONTROLS`
"""

import os
import sys

import numpy as np

from benchmarks.disruptions import measure_join_storm
from benchmarks.harness import Stream, start_cluster
from benchmarks.roofline import measure_disk
from benchmarks.suite import Settings

FRAME_SIZE, FRAME_COUNT = 9_000_000, 330
RECEIVER_PROGRAM = "from wedgeline.storage import segment, writer; {}; from wedgeline.cli.main import main; main()"
VARIANTS = {
    "default": {},
    "registry-in-memory": {"registry_directory": "/dev/shm"},
    "one-lane": {"statement": "writer.BULK_THREAD_COUNT = 1"},
    "four-lanes": {"statement": "writer.BULK_THREAD_COUNT = 4"},
    "large-groups": {"statement": "writer.MAX_GROUP_SIZE = 64 << 20"},
    "no-preallocation": {"statement": "segment.MAX_PREALLOCATION = 0"},
}


def measure_variant(name, statement="pass", **options):
    command = [sys.executable, "-c", RECEIVER_PROGRAM.format(statement), "receiver", "serve"]
    with start_cluster("/var/tmp", receiver_command=command, **options) as (_, client):
        os.sync()
        roofline = measure_disk("/var/tmp", 2 * FRAME_COUNT * FRAME_SIZE) / 2
        stream = Stream.create(client, FRAME_COUNT)
        stream.send_frames()
        stream.check_frames(5)
    times = np.sort(stream.detector.latencies)  # Every frame is due at the start.
    first, last = FRAME_COUNT // 10, FRAME_COUNT * 9 // 10
    middle_rate = (last - first) * FRAME_SIZE / (times[last] - times[first])
    print(
        f"{name}: roofline {roofline / 1e9:.2f} GB/s; whole {FRAME_COUNT * FRAME_SIZE / times[-1] / roofline:.0%}, "
        f"middle {middle_rate / roofline:.0%}; seconds {times[[0, first, last, -1]].round(2)}",
        flush=True,
    )


def measure_storm_without_workers():
    """The writes of `join-storm-1gb` alone, which shows how much of its delay is the disk's."""
    with start_cluster("/var/tmp", receiver_settings={"buffer_pool": "512MiB"}) as (_, client):
        Stream.create(client, 300).send_frames()
        stream = Stream.create(client, 555, rate=111)
        stream.send_frames(on_overflow="refuse")
    print("worst acknowledgment in each second:", np.reshape(stream.detector.latencies, (5, -1)).max(axis=1).round(2))


def measure_small_storm():
    """`join-storm-1gb` with half the backlog and a shorter stream, which stay below the volume that slows a disk."""
    print(measure_join_storm(Settings(), 111, wedge_size=1, buffer_pool="128MiB", stream_seconds=4))


CONTROLS = {"no-storm": measure_storm_without_workers, "small-storm": measure_small_storm}

if __name__ == "__main__":
    for name in sys.argv[1:] or VARIANTS:
        CONTROLS[name]() if name in CONTROLS else measure_variant(name, **VARIANTS[name])
