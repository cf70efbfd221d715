"""What the coordinator and a receiver cost with 100, 1,000 and 10,000 runs.

Each count gets a new cluster. Its runs are created without workers or archivers, so that each phase meets the whole
backlog, and every run stays on the receivers. CPU times are those of all coordinators, in milliseconds.
"""

import contextlib
import json
import os
import signal
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cyclopts

from benchmarks.harness import get_cpu_seconds, get_memory_bytes, list_pids, start_cluster
from benchmarks.short_runs import PROCESSOR, WEDGE_SIZE, RunPlan, Services, check_run, measure_command
from wedgeline.protocol import control

THREAD_COUNT = 16
TIMEOUT = 1200.0
IDLE_SECONDS = 5.0
SAMPLED_RUN_COUNT = 50  # This many runs are read back and deleted.


def wait_until(condition, description, interval=0.5):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"waited {TIMEOUT} s until {description}"
        time.sleep(interval)


def store_run(client, plan):
    run = client.create_run(plan.name, PROCESSOR, WEDGE_SIZE, labels={"digit": plan.name[-1], "sample": "lysozyme"})
    with run.open_sender(1 << 20) as sender:
        sender.send_frames(0, [plan.create_frame(number) for number in range(plan.frame_count)])
    run.finish(plan.frame_count)


def measure_median_ms(function):
    durations = []
    for _ in range(9):
        start_time = time.monotonic()
        function()
        durations.append(time.monotonic() - start_time)
    return 1000 * statistics.median(durations)


class Measurement:
    def __init__(self, cluster, client, plans):
        self._cluster, self._client, self._plans = cluster, client, plans
        self.figures = {"runs": len(plans)}

    def _record_figure(self, name, value):
        self.figures[name] = round(value, 2)

    @contextlib.contextmanager
    def _record_cpu(self, name, item_count):
        pids = list_pids(self._cluster, "coordinator")
        start_cpu_seconds = get_cpu_seconds(pids)
        yield
        self._record_figure(name, 1000 * (get_cpu_seconds(pids) - start_cpu_seconds) / item_count)

    def _get_active_coordinator(self):
        return next(node for node in self._cluster.get_nodes() if node.role == "coordinator" and node.is_leader)

    def _measure_idle_cluster(self, prefix):
        with self._record_cpu(f"{prefix}_idle_cpu_ms_per_s", IDLE_SECONDS):
            time.sleep(IDLE_SECONDS)
        self._record_figure(f"{prefix}_status_ms", measure_median_ms(self._client.get_status))

    def measure_backlogs(self, services):
        client, run_count = self._client, len(self._plans)
        with self._record_cpu("creation_cpu_ms_per_run", run_count), ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(lambda plan: store_run(client, plan), self._plans))
        self._measure_idle_cluster("backlog")
        with self._record_cpu("processing_cpu_ms_per_run", run_count):
            services.start_command("worker", "--processor", PROCESSOR, "--slots", 4)
            wait_until(lambda: all(run.is_drained for run in client.get_status().runs), "every run is drained")
        with self._record_cpu("archive_cpu_ms_per_run", run_count):
            for _ in range(2):
                services.start_archiver()
            wait_until(lambda: (each := client.get_status().archive) and not each.unarchived_run_count, "archived")

    def measure_queries(self):
        client, cluster = self._client, self._cluster
        last_runs = [client.get_run(plan.name) for plan in self._plans[-THREAD_COUNT:]]
        wait_until(lambda: all(run.get_status(0).is_packed for run in last_runs), "the last runs are packed")
        time.sleep(IDLE_SECONDS)
        self._measure_idle_cluster("archived")
        search = control.SearchRuns("scan", True, 0, 10)
        self._record_figure("search_ms", measure_median_ms(lambda: client.registry.call_any(search)))
        self._record_figure("status_command_core_s", measure_command(cluster, "status")[1])
        seconds, _, table = measure_command(cluster, "run", "list")
        assert sum(b" complete " in line and b" yes  " in line[-40:] for line in table.splitlines()) == len(self._plans)
        self._record_figure("run_list_s", seconds)
        seconds, _, text = measure_command(cluster, "run", "list", "--json")
        assert sum(run["is_archived"] for run in json.loads(text)["runs"]) == len(self._plans)
        self._record_figure("run_list_json_s", seconds)
        seconds, _, table = measure_command(cluster, "run", "list", "--where", "digit=7")
        assert table.count(b" digit=7 ") == len(table.splitlines()) - 1 == len(self._plans) // 10
        self._record_figure("run_list_where_s", seconds)

    def measure_takeover(self):
        node = self._get_active_coordinator()
        self._record_figure("coordinator_mb", get_memory_bytes(node.pid, "VmRSS") / 1e6)
        self._record_figure("etcd_file_mb", self._client.get_status().etcd_size_bytes / 1e6)
        start_time = time.monotonic()
        os.kill(node.pid, signal.SIGKILL)
        self._client.get_run(self._plans[0].name, TIMEOUT)
        self._record_figure("takeover_s", time.monotonic() - start_time)
        store_run(self._client, RunPlan("after-takeover", 1, 100, 0))
        self._client.get_run("after-takeover").wait_until_complete(TIMEOUT)
        self._record_figure("first_result_after_takeover_s", time.monotonic() - start_time)

    def measure_receiver(self):
        node = next(node for node in self._cluster.get_nodes() if node.role == "receiver")
        paths = list(node.data_directory.glob("*.seg*"))
        self._record_figure("receiver_mb", get_memory_bytes(node.pid, "VmRSS") / 1e6)
        self._record_figure("receiver_files", len(paths))
        self._record_figure("receiver_disk_mb", sum(path.stat().st_blocks for path in paths) * 512 / 1e6)
        self._record_figure("receiver_descriptors", len(os.listdir(f"/proc/{node.pid}/fd")))
        start_cpu_seconds = get_cpu_seconds([node.pid])
        time.sleep(IDLE_SECONDS)
        cpu_seconds = get_cpu_seconds([node.pid]) - start_cpu_seconds
        self._record_figure("receiver_idle_cpu_ms_per_s", 1000 * cpu_seconds / IDLE_SECONDS)
        self._cluster.signal_node(node.name, signal.SIGKILL)
        start_time = time.monotonic()
        self._cluster.start_node(node.name)
        wait_until(lambda: all(each.is_up for each in self._client.get_status(TIMEOUT).receivers), "it is up", 0.05)
        self._record_figure("receiver_restart_s", time.monotonic() - start_time)

    def measure_deletion(self, archive_directory):
        plans = self._plans[:: max(len(self._plans) // SAMPLED_RUN_COUNT, 1)]
        for plan in plans:
            check_run(self._client, plan, archive_directory)
        wait_until(lambda: not self._client.get_status().uncounted_record_count, "the copies are counted")
        with self._record_cpu("deletion_cpu_ms_per_run", len(plans)):
            for plan in plans:
                self._client.get_run(plan.name).delete()


def run_benchmark(
    *run_counts: int, directory: Path = Path("/var/tmp"), output_directory: Path = Path("build/run-count")
):
    """Print one line of figures for each of RUN_COUNTS, by default 100, 1,000 and 10,000. Needs 3 GB."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for run_count in run_counts or (100, 1000, 10_000):
        plans = [RunPlan(f"scan-{index}", 10, 1000, 0) for index in range(run_count)]
        with (
            start_cluster(directory, receiver_settings={"buffer_pool": "64MiB"}) as (cluster, client),
            tempfile.TemporaryDirectory(dir=directory, prefix="wedgeline-archive-") as path,
            Services(cluster, Path(path), output_directory, may_release=False) as services,
        ):
            measurement = Measurement(cluster, client, plans)
            try:
                measurement.measure_backlogs(services)
                measurement.measure_queries()
                measurement.measure_takeover()
                measurement.measure_receiver()
                measurement.measure_deletion(Path(path))
            finally:
                print(json.dumps(measurement.figures), flush=True)


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
