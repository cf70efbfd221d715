"""The repair of one of six receivers on this machine, without ingest: its rate, its tail and its CPU time."""

import signal
import sys
import time
from pathlib import Path

import cyclopts

from benchmarks.harness import Stream, get_cpu_seconds, list_pids, start_cluster
from wedgeline.audit.verification import verify_run

RECEIVER_SETTINGS = {"buffer_pool": "1GiB", "scrub_rate": 0}


def measure_repair(
    *,
    directory: Path = Path("/var/tmp"),
    gigabytes: float = 12,
    frame_size: int = 1_600_000,
    receiver_module: str = "wedgeline",
    is_drain: bool = False,
):
    """A third of `gigabytes` is repaired.

    Parameters
    ----------
    receiver_module
        The module that runs `receiver serve`, such as `benchmarks.capped_disk_receiver`.
    is_drain
        Drain the receiver in place of killing it.
    """
    command = [sys.executable, "-m", receiver_module, "receiver", "serve"]
    with start_cluster(directory, receiver_command=command, receiver_settings=RECEIVER_SETTINGS) as (cluster, client):
        stream = Stream.create(client, round(gigabytes * 1e9 / frame_size), frame_size, processor=None)
        stream.send_frames()
        time.sleep(2)  # The windows grow slowly until the receivers count ingest as idle.
        if not is_drain:
            cluster.signal_node("receiver-2", signal.SIGKILL)
            while not client.get_status().under_replicated_record_count:
                time.sleep(0.01)
        pids = [pid for index, pid in enumerate(list_pids(cluster, "receiver")) if is_drain or index != 2]
        start_time, cpu_start, progress_times = time.monotonic(), get_cpu_seconds(pids), {}
        client.drain_receiver("receiver-2", is_dead=not is_drain)
        while True:
            status = client.get_status()
            healths = {receiver.name: receiver.health for receiver in status.receivers if receiver.is_up}
            for name, health in healths.items():
                if health.repaired_bytes > progress_times.get(name, (0, 0))[0]:
                    progress_times[name] = health.repaired_bytes, time.monotonic() - start_time
            if status.receivers[2].state == "retired" and not status.under_replicated_record_count:
                break
            time.sleep(0.05)
        seconds, cpu_seconds = time.monotonic() - start_time, get_cpu_seconds(pids) - cpu_start
        assert verify_run(client, stream.run).is_valid
    repaired_gigabytes = sum(byte_count for byte_count, _ in progress_times.values()) / 1e9
    end_times = ", ".join(f"{end_time:.1f}" for end_time in sorted(end for _, end in progress_times.values()))
    print(
        f"{repaired_gigabytes:.2f} GB in {seconds:.1f} s: {repaired_gigabytes / seconds:.2f} GB/s, and "
        f"{cpu_seconds / repaired_gigabytes:.2f} CPU s a GB; the targets ended at {end_times} s"
    )


if __name__ == "__main__":
    cyclopts.run(measure_repair)
