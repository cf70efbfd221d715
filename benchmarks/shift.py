"""Runs back to back on receivers that hold half of one, with `wedgeline archive --release` and no operator.

The detector never waits. A worker and an archiver are killed during each run, and one receiver is lost for good. At the
end every frame is read back from the archive's files, and every result is recomputed.
"""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import cyclopts

from benchmarks.commands import start_command
from benchmarks.harness import Stream, start_cluster
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.wedge_file import iter_intact_frames

RECEIVER_COUNT = 6
RESULT_RESERVE = 8_000_000
BUFFER_SECONDS = 1.0
ARCHIVE_TIMEOUT = 120.0


def count_archived_frames(stream, archive_directory):
    """Wait for the archive, and return the number of frames that its files hold with the right bytes."""
    deadline, run = time.monotonic() + ARCHIVE_TIMEOUT, stream.run
    while (status := run.get_status(0)).archived_frame_count < status.saved_frame_count:
        assert time.monotonic() < deadline, f"run {run.name} is not archived after {ARCHIVE_TIMEOUT} s"
        time.sleep(0.1)
    layout = ExportLayout(archive_directory / run.name, run.name)
    frames = itertools.chain.from_iterable(
        map(iter_intact_frames, map(layout.get_wedge_path, layout.list_wedge_indexes()))
    )
    return sum(payload == bytes(stream.detector.source.get_frame(number)) for number, payload in frames)


def measure_fullest_share(client, has_ended):
    share = 0.0
    while not has_ended.wait(0.2):
        healths = [receiver.health for receiver in client.get_status().receivers if receiver.is_up]
        share = max(share, *(health.used_bytes / (health.used_bytes + health.free_bytes) for health in healths))
    return share


def run_benchmark(
    *,
    directory: Path = Path("/var/tmp"),
    run_count: int = 10,
    run_seconds: float = 20,
    rate: float = 150,
    frame_size: int = 1_100_000,
    wedge_size: int = 50,
):
    """`rate` is in frames/s. `directory` must have space for the whole shift: 33 GB by default."""
    frame_count = int(rate * run_seconds)
    capacity = frame_count * frame_size // RECEIVER_COUNT + RESULT_RESERVE
    settings = {"capacity": capacity, "result_reserve": RESULT_RESERVE, "buffer_pool": "128MiB"}
    with (
        start_cluster(directory, RECEIVER_COUNT, receiver_settings=settings) as (cluster, client),
        ExitStack() as stack,
    ):
        archive_directory = cluster.config_path.parent / "archive"
        commands = [
            ("worker", "--processor", "synthetic", "--slots", 2),
            ("archive", archive_directory, "--slots", 2, "--release"),
        ]
        processes = {
            command: [stack.enter_context(start_command(cluster, *command)) for _ in range(2)] for command in commands
        }

        def inject_faults(run_index):
            time.sleep(run_seconds * (0.2 + 0.6 * run_index / run_count))
            for command, group in processes.items():
                group.pop(0).kill()
                group.append(stack.enter_context(start_command(cluster, *command)))
            if run_index == run_count // 3:
                cluster.signal_node("receiver-0", signal.SIGKILL)

        streams = [
            Stream.create(client, frame_count, frame_size, rate, wedge_size=wedge_size) for _ in range(run_count)
        ]
        has_ended, start_time = threading.Event(), time.monotonic()
        with ThreadPoolExecutor() as executor:
            fullest_share = executor.submit(measure_fullest_share, client, has_ended)
            try:
                for run_index, stream in enumerate(streams):
                    faults = executor.submit(inject_faults, run_index)
                    stream.send_frames(buffer_bytes=int(BUFFER_SECONDS * rate * frame_size), on_overflow="refuse")
                    faults.result()
            finally:
                has_ended.set()
        seconds, total_count = time.monotonic() - start_time, run_count * frame_count
        for stream in streams:
            stream.check_results(allow_gaps=True)
            stream.check_frames()
        archived_count = sum(count_archived_frames(stream, archive_directory) for stream in streams)
        statuses = [stream.run.get_status(0) for stream in streams]
    print(
        f"{total_count} frames at {total_count * frame_size / seconds / 1e6:.0f} MB/s for {seconds:.0f} s; "
        f"the fullest receiver reached {fullest_share.result():.0%}; "
        f"{sum(status.released_frame_count for status in statuses)} released, "
        f"{archived_count} read back from the archive, "
        f"{sum(status.missing_frame_count for status in statuses)} gaps"
    )


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
