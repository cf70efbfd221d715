"""Which process limits the rate without a disk. See journal/decisions/past-the-gil.md.

Usage: python -m experiments.interpreters VARIANT...
A VARIANT is a comma-separated list of the keys of `DEFAULTS`, such as `receivers=2,workers=8`. `processes` is the
number of receiver processes in each failure domain, which is the other way past a receiver's GIL. `python` runs the
senders. An upper-case key is an environment variable, such as
`WEDGELINE_FREE_THREADING=0` for receivers with a GIL.

Senders saturate. With workers, they stay at most `WEDGE_WINDOW` wedges ahead, so the rate is one that workers hold.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import wedgeline

DEFAULTS = {"receivers": "6", "processes": "1", "senders": "1", "workers": "0", "python": "", "seconds": "3"}
FRAME_SIZE, WEDGE_SIZE, BUFFER_BYTES, WARM_UP_SECONDS, WEDGE_WINDOW = 9_000_000, 100, 1 << 30, 3.0, 12
CACHE_BYTES = 15 << 30


def send_partition(config_path, index, count, has_workers):
    with wedgeline.connect(config_path) as client:
        run = client.get_run("probe")
        sender = run.open_sender(buffer_bytes=BUFFER_BYTES // count, partition=wedgeline.Partition(index, count))
        payload = os.urandom(FRAME_SIZE)
        buffers = [sender.allocate_frame(FRAME_SIZE) for _ in range(BUFFER_BYTES // count // FRAME_SIZE + 4)]
        while buffers:
            buffers.pop()[:] = payload
        print(flush=True)
        number, limit = index, 0
        while True:
            while has_workers and number >= limit:
                limit = (run.get_status(0).watermark + WEDGE_WINDOW) * WEDGE_SIZE
                time.sleep(0.02 * (number >= limit))
            sender.send_frame(number, sender.allocate_frame(FRAME_SIZE))
            number += count


def count_bytes(wedge):
    return b"%d" % sum(len(frame.payload) for frame in wedge.iter_frames())


def read_usage(pids):
    """Return the CPU seconds and the thread switches of `pids` and their descendants."""
    cpu_seconds = switch_count = 0
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        cpu_seconds += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                switch_count += int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", (task / "status").read_text())[1])
                child_seconds, child_count = read_usage((task / "children").read_text().split())
                cpu_seconds, switch_count = cpu_seconds + child_seconds, switch_count + child_count
            except (FileNotFoundError, ProcessLookupError):
                pass
    return cpu_seconds, switch_count


def create_cluster(directory, options):
    from wedgeline.cluster.local import LocalCluster

    process_count = int(options["processes"])
    count = int(options["receivers"]) * process_count
    pool_size = (768 << 20) + (CACHE_BYTES // count if int(options["workers"]) else 256 << 20)
    cluster = LocalCluster.create(directory, count, receiver_settings={"buffer_pool": pool_size})
    text = cluster.config_path.read_text()
    pattern = r'failure_domain = "receiver-(\d+)"'
    cluster.config_path.write_text(re.sub(pattern, lambda m: f'failure_domain = "{int(m[1]) // process_count}"', text))
    cluster.receiver_command = [sys.executable, "-m", "benchmarks.discarding_receiver"]
    return cluster, pool_size


def measure_variant(variant):
    from benchmarks.harness import get_memory_bytes, list_pids

    options = DEFAULTS | dict(item.split("=") for item in variant.split(",") if item)
    os.environ.update({key: value for key, value in options.items() if key.isupper()})
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        cluster, pool_size = create_cluster(directory, options)
        with cluster, wedgeline.connect(cluster.config_path) as client:
            pids = {"receivers": list_pids(cluster, "receiver")}
            while min(map(get_memory_bytes, pids["receivers"])) < pool_size:
                time.sleep(0.1)
            run = client.create_run("probe", "experiments.interpreters:count_bytes", wedge_size=WEDGE_SIZE)
            command = [options["python"] or sys.executable, __file__, "send", cluster.config_path]
            processes = [
                subprocess.Popen([*command, str(index), options["senders"], options["workers"]], stdout=subprocess.PIPE)
                for index in range(int(options["senders"]))
            ]
            pids["senders"] = [process.pid for process in processes]
            if int(options["workers"]):
                command = [sys.executable, "-m", "wedgeline", "worker", "--cluster", cluster.config_path]
                arguments = ["--processor", run.processor, "--slots", options["workers"]]
                processes.append(subprocess.Popen([*command, *arguments], stderr=subprocess.DEVNULL))
                pids["workers"] = [processes[-1].pid]
            try:
                for process in processes[: int(options["senders"])]:
                    process.stdout.readline()
                Path(os.environ.get("PID_FILE", os.devnull)).write_text(json.dumps(pids))
                samples = []
                for seconds in (WARM_UP_SECONDS, float(options["seconds"])):
                    time.sleep(seconds)
                    status = run.get_status(0)
                    samples.append((time.monotonic(), status, {role: read_usage(pids[role]) for role in pids}))
            finally:
                for process in processes:
                    process.kill()
                    process.wait()
            assert all(int(result.payload) == WEDGE_SIZE * FRAME_SIZE for result in run.iter_results())
    (start, first, first_usage), (end, last, last_usage) = samples
    frame_count = max(last.saved_frame_count - first.saved_frame_count, 1)
    costs = [
        f"{role} {(last_usage[role][0] - first_usage[role][0]) / (end - start):.1f}"
        f"/{max(last_usage[role][1] - first_usage[role][1], 0) / frame_count:.0f}"
        for role in pids
    ]
    rate = frame_count * FRAME_SIZE / (end - start) / 1e9
    print(f"{variant}: {rate:.1f} GB/s; cores/switches a frame: {', '.join(costs)}", flush=True)
    for key in filter(str.isupper, options):
        del os.environ[key]


if __name__ == "__main__":
    if sys.argv[1] == "send":
        send_partition(sys.argv[2], *map(int, sys.argv[3:]))
    else:
        os.environ["PYTHONPATH"] = os.pathsep.join([os.getcwd(), os.path.abspath("src")])
        for argument in sys.argv[1:]:
            measure_variant(argument)
