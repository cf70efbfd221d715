"""What slow and paused uploaders cost another client, and how often a result crosses its worker's link.

The workers are behind one capped link, in a network namespace, so this needs root. Every result is checked.
"""

import contextlib
import ctypes
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import cyclopts

import wedgeline
from benchmarks.scale_model.network import FRAMING_OVERHEAD, create_namespaces, limit_link
from wedgeline.cluster import layout
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE, Placement
from wedgeline.protocol.records import ObjectPointer

RECEIVERS = [f"receiver-{index}" for index in range(6)]
PROCESSOR = "benchmarks.uploads:process_wedge"
GIGABIT_RATE = 117e6
SLOW_RATE = 12e6
PROBE_SECONDS = 4.0
PROBE_RESULT_SIZES = {"commit 20 kB": 20_000, "commit 10 MB": 10_000_000}
TIMEOUT = 120.0

_run_indexes = itertools.count()


def create_result(wedge_index, size):
    return random.Random(wedge_index).randbytes(size)


def process_wedge(wedge):
    (frame,) = wedge.iter_frames()
    return create_result(frame.number, wedge.metadata["result_size"])


def create_run(client, processor, wedge_count, result_size=0):
    run = client.create_run(f"run-{next(_run_indexes)}", processor, wedge_size=1, metadata={"result_size": result_size})
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * wedge_count)
    run.finish()
    return run


class Site(contextlib.ExitStack):
    """A cluster and its client in one namespace, and a host for workers in another."""

    def start_cluster(self, directory, buffer_pool):
        self._directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=directory)))
        (self._cluster_namespace, address), (self._worker_namespace, _) = self.enter_context(
            create_namespaces(2)
        ).items()
        with open(f"/run/netns/{self._cluster_namespace}") as namespace_file:
            assert ctypes.CDLL(None).setns(namespace_file.fileno(), 0) == 0
        ports = iter(range(7400, 7500))

        def plan_node(name, port_keys):
            (self._directory / name).mkdir()
            return {"name": name, "host": address, **layout.assign_ports(port_keys, ports)}

        receivers = [
            plan_node(name, layout.RECEIVER_PORT_KEYS)
            | {"data_directories": [name], "failure_domain": name, "buffer_pool": buffer_pool}
            for name in RECEIVERS
        ]
        registry_node = plan_node("registry", layout.REGISTRY_PORT_KEYS) | {"data_directory": "registry"}
        layout.create_cluster_files(self._directory, [registry_node], receivers, {})
        self.callback(self._start_process(self._cluster_namespace, "registry", "serve", "--name", "registry").terminate)
        self.receivers = [
            self._start_process(self._cluster_namespace, "receiver", "serve", "--name", name) for name in RECEIVERS
        ]
        for receiver in self.receivers:
            self.callback(receiver.kill)
        self.client = self.connect_client()
        while sum(receiver.is_up for receiver in self.client.get_status(TIMEOUT).receivers) < len(RECEIVERS):
            time.sleep(0.2)

    def connect_client(self):
        return self.enter_context(wedgeline.connect(self._directory / layout.CONFIG_FILE, TIMEOUT))

    def _start_process(self, namespace, *arguments):
        command = ["ip", "netns", "exec", namespace, sys.executable, "-m", "wedgeline", *arguments]
        command += ["--cluster", self._directory / layout.CONFIG_FILE]
        with (self._directory / "nodes.log").open("ab") as log:
            return self.enter_context(subprocess.Popen(command, stdout=log, stderr=log))

    @contextlib.contextmanager
    def run_worker(self, slot_count, link_rate):
        """Yield once the worker has sent 5 MB."""
        limit_link(link_rate, self._worker_namespace)
        initial_bytes, deadline = self.get_sent_bytes(), time.monotonic() + TIMEOUT
        self._start_process(self._worker_namespace, "worker", "--processor", PROCESSOR, "--slots", str(slot_count))
        try:
            while self.get_sent_bytes() < initial_bytes + 5e6:
                assert time.monotonic() < deadline, f"the worker has uploaded nothing within {TIMEOUT} s"
                time.sleep(0.05)
            yield
        finally:
            self.signal_workers(signal.SIGKILL)

    def signal_workers(self, signal_number):
        for pid in subprocess.check_output(["ip", "netns", "pids", self._worker_namespace]).split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal_number)

    def get_sent_bytes(self):
        """Return how many bytes the workers have sent to the cluster, without the headers of the packets."""
        lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
        return next(int(line.split(":")[1].split()[0]) for line in lines if "link0:" in line) / FRAMING_OVERHEAD


def measure_transfers(site, link_rate, slot_count, wedge_count, result_size):
    run, initial_bytes = create_run(site.client, PROCESSOR, wedge_count, result_size), site.get_sent_bytes()
    with site.run_worker(slot_count, link_rate):
        start_time = time.monotonic()
        run.wait_until_complete(TIMEOUT)
        seconds, sent_bytes = time.monotonic() - start_time, site.get_sent_bytes() - initial_bytes
    assert all(run.get_result(index).payload == create_result(index, result_size) for index in range(wedge_count))
    run.delete(force=True)
    return {
        "transfers of a result": round(sent_bytes / wedge_count / result_size, 2),
        "time over that of two copies": round(seconds / (2 * wedge_count * result_size / link_rate), 2),
    }


def measure_other_client(client):
    """Return the median and the maximum, in milliseconds, of each call of a client that has no cap."""
    run, seconds = create_run(client, "probe", 200), {name: [] for name in (*PROBE_RESULT_SIZES, "create_run")}
    end_time, results = time.monotonic() + PROBE_SECONDS, {}
    payloads = {name: create_result(0, size) for name, size in PROBE_RESULT_SIZES.items()}
    while time.monotonic() < end_time:
        for name, payload in payloads.items():
            lease, start_time = client.claim_wedge("probe", lease_duration=TIMEOUT), time.monotonic()
            lease.commit(payload, timeout=TIMEOUT)
            seconds[name].append(time.monotonic() - start_time)
            results[lease.wedge_index] = payload
        start_time = time.monotonic()
        client.create_run(f"run-{next(_run_indexes)}", "absent", attachments={"mask": payloads["commit 20 kB"]})
        seconds["create_run"].append(time.monotonic() - start_time)
        time.sleep(0.1)
    assert all(run.get_result(index).payload == payload for index, payload in results.items())
    run.delete(force=True)
    return {name: [round(1000 * f(values)) for f in (statistics.median, max)] for name, values in seconds.items()}


def measure_interference(site, slot_count, is_paused=False):
    run = create_run(site.client, PROCESSOR, 100, 15_000_000)
    with site.run_worker(slot_count, SLOW_RATE):
        time.sleep(2)  # Every slot has started its upload by then.
        if is_paused:
            site.signal_workers(signal.SIGSTOP)
        figures = measure_other_client(site.client)
    run.delete(force=True)
    return figures


def measure_hung_receiver(site, result_size):
    """Time a commit whose first receiver is paused."""
    client, payload = site.connect_client(), create_result(0, result_size)
    run = create_run(client, "hung", 1)
    lease = client.claim_wedge("hung", lease_duration=TIMEOUT)
    placement = Placement(run.info.run_id, run.info.primaries, client.registry.get_membership())
    number = ObjectPointer.create(run.info.run_id, lease.token, payload).row[0]
    name = placement.get_preference_list(number // OBJECT_STRIPE_SIZE)[0].name
    (receiver := site.receivers[RECEIVERS.index(name)]).send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, receiver.pid, os.WSTOPPED)
    start_time = time.monotonic()
    lease.commit(payload)
    seconds = time.monotonic() - start_time
    receiver.send_signal(signal.SIGCONT)
    assert run.get_result(0).payload == payload
    run.delete(force=True)
    return {"commit ms": round(1000 * seconds)}


def run_benchmark(directory: Path, *, buffer_pool: str = "512MiB", has_slow_link: bool = True):
    """Keep the cluster's data in DIRECTORY. `--no-has-slow-link` omits the longest measurement."""
    with Site() as site:
        site.start_cluster(directory, buffer_pool)
        measurements = {
            "10 MB results, 5 slots, 1 Gbit/s": lambda: measure_transfers(site, GIGABIT_RATE, 5, 40, 10_000_000),
            "another client, alone": lambda: measure_other_client(site.client),
            "beside 5 slow slots": lambda: measure_interference(site, 5),
            "beside 20 slow slots": lambda: measure_interference(site, 20),
            "beside 20 paused slots": lambda: measure_interference(site, 20, is_paused=True),
            "a hung receiver, 20 kB": lambda: measure_hung_receiver(site, 20_000),
            "a hung receiver, 10 MB": lambda: measure_hung_receiver(site, 10_000_000),
        }
        if has_slow_link:
            measurements["10 MB results, 20 slots, 100 Mbit/s"] = lambda: measure_transfers(
                site, SLOW_RATE, 20, 20, 10_000_000
            )
        for name, measure in measurements.items():
            print(f"{name}: {json.dumps(measure())}", flush=True)
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
