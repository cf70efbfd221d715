"""What one host of the model does. Hosts agree on times through the metadata of each trial's run, and their clocks."""

import contextlib
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import wedgeline
from benchmarks.failover_model import draw_pause
from benchmarks.scale_model.network import limit_link
from benchmarks.scale_model.trial import PartitionStream, format_run_name, run_trial
from wedgeline.cluster import layout
from wedgeline.cluster.parent_death import add_parent_death_signal

BASE_PORT = 7400
CONNECT_TIMEOUT = 120.0
POLL_INTERVAL = 0.5
CPU_SLICE = 0.05
MEDIAN_PAUSE_SECONDS = 0.03


def create_cluster_directory(directory, model, hosts):
    """Write the files that every host needs. Their data directories are relative to each host's own copy."""

    def plan_nodes(role, port_keys):
        ports = {key: BASE_PORT + index for index, key in enumerate(port_keys)}
        return [
            {"name": f"{role}-{index}", "host": host, "listen_host": "0.0.0.0", **ports}
            for index, host in enumerate(model.select_hosts(hosts, role))
        ]

    settings = {"data_directories": ["data"]} | ({"buffer_pool": model.buffer_pool} if model.buffer_pool else {})
    directory.mkdir(parents=True)
    layout.create_cluster_files(
        directory,
        [node | {"data_directory": "data"} for node in plan_nodes("registry", layout.REGISTRY_PORT_KEYS)],
        [
            node | settings | {"failure_domain": f"domain-{model.get_domain_index(index)}"}
            for index, node in enumerate(plan_nodes("receiver", layout.RECEIVER_PORT_KEYS))
        ],
        {},
    )


def _read_cpu_times():
    """Return the machine's ticks in each state. The last is stolen time."""
    return [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]


def _sleep_until(run, seconds):
    time.sleep(max(run.metadata["start_time"] + seconds - time.time(), 0))


def _wait_for_run(client, name):
    while True:
        with contextlib.suppress(wedgeline.RunNotFoundError):
            return client.get_run(name, CONNECT_TIMEOUT)
        time.sleep(POLL_INTERVAL)


@contextlib.contextmanager
def _drop_packets(hosts):
    """Silently discard what this host sends to `hosts`."""
    with contextlib.ExitStack() as routes:
        for address in map(socket.gethostbyname, hosts):
            subprocess.run(["ip", "route", "add", address, "dev", "lo"], check=True)
            routes.callback(subprocess.run, ["ip", "route", "del", address, "dev", "lo"], check=True)
        yield


class Host:
    def __init__(self, model, hosts, host_index, directory):
        self._model, self._hosts, self._host, self._directory = model, hosts, hosts[host_index], directory
        self._role = model.roles[host_index]
        self._role_index = model.roles[:host_index].count(self._role)
        self._name = f"{self._role}-{self._role_index}"
        self._config_path = directory / layout.CONFIG_FILE
        self._process = None
        self._joins_late = model.join_seconds is not None and self._name not in [
            f"workers-{index}" for index in range(model.early_host_count)
        ]

    def run_trials(self, cluster_directory, output_directory):
        shutil.copytree(cluster_directory, self._directory, dirs_exist_ok=True)
        (self._directory / "data").mkdir()
        self._log_path = output_directory / f"{self._name}.log"
        initial_times = _read_cpu_times()
        try:
            if self._role in ("registry", "receiver") or (self._role == "workers" and not self._joins_late):
                self._start_process()
            with wedgeline.connect(self._config_path, CONNECT_TIMEOUT) as client:
                for index in range(self._model.trial_count):
                    if self._name == "sender-0":
                        figures, samples = run_trial(client, self._model, index)
                        lines = [json.dumps(sample) + "\n" for sample in samples]
                        (output_directory / f"{format_run_name(index)}.jsonl").write_text("".join(lines))
                        print(json.dumps(figures), flush=True)
                    else:
                        self._follow_trial(_wait_for_run(client, format_run_name(index)))
                if self._name == "sender-0":
                    client.create_run("end", "none")
                _wait_for_run(client, "end")
                time.sleep(6 * POLL_INTERVAL if self._role == "registry" else 0)
        finally:
            self._stop_process()
            times = [final - initial for initial, final in zip(initial_times, _read_cpu_times(), strict=True)]
            print(json.dumps({"host": self._name, "stolen_cpu_share": round(times[-1] / sum(times), 3)}))

    def _start_process(self):
        self._process = self._launch_process(self._model.slots_per_host)

    def _launch_process(self, slot_count):
        module = self._model.receiver_module if self._role == "receiver" else "wedgeline"
        arguments = [self._role, "serve", "--name", self._name]
        if self._role == "workers":
            arguments = ["worker", "--processor", "synthetic", "--slots", str(slot_count)]
            arguments += ["--prefetch", self._model.prefetch] if self._model.prefetch else []
        command = [sys.executable, "-m", module, *arguments, "--cluster", str(self._config_path)]
        with self._log_path.open("ab") as log:
            return subprocess.Popen(add_parent_death_signal(command), stdout=log, stderr=log)

    def _stop_process(self):
        if self._process:
            self._process.kill()
            self._process.wait()

    def _follow_trial(self, run):
        model = self._model
        if self._role == "sender":
            with PartitionStream(model, run, self._role_index) as stream:
                stream.send_frames()
        if self._role == "workers" and self._joins_late:
            self._stop_process()
            _sleep_until(run, model.join_seconds)
            self._start_process()
        if self._name == "workers-0" and model.pause_seconds:
            with self._launch_process(1) as process:
                _sleep_until(run, model.fault_seconds)
                process.send_signal(signal.SIGSTOP)
                time.sleep(model.pause_seconds)
                process.send_signal(signal.SIGCONT)
                _sleep_until(run, model.seconds)
                process.terminate()
        if model.fault == "cut-coordinator":
            is_target = self._name == run.metadata["coordinator"]
        else:
            is_target = self._role == "receiver" and model.fault != "none" and model.is_faulty(self._role_index)
        if self._role == "receiver" and model.paused_share:
            self._pause_in_bursts(run, model.fault_seconds if is_target else model.seconds)
        if is_target:
            _sleep_until(run, model.fault_seconds)
            with contextlib.ExitStack() as undo:
                self._inject_fault(undo, run)
                _sleep_until(run, model.seconds + model.buffer_seconds)

    def _pause_in_bursts(self, run, end_seconds):
        generator = random.Random(f"{run.name} {self._name}")
        while time.time() < run.metadata["start_time"] + end_seconds:
            running_seconds, pause_seconds = draw_pause(generator, self._model.paused_share, MEDIAN_PAUSE_SECONDS)
            time.sleep(running_seconds)
            self._process.send_signal(signal.SIGSTOP)
            time.sleep(pause_seconds)
            self._process.send_signal(signal.SIGCONT)

    def _inject_fault(self, undo, run):
        model = self._model
        match model.fault:
            case "kill":
                self._stop_process()
                undo.callback(self._start_process)
            case "hang":
                self._process.send_signal(signal.SIGSTOP)
                undo.callback(self._process.send_signal, signal.SIGCONT)
            case "half-cpu":
                while time.time() < run.metadata["start_time"] + model.seconds:
                    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                        self._process.send_signal(signal_number)
                        time.sleep(CPU_SLICE)
            case "cut-receiver":
                undo.enter_context(_drop_packets(host for host in self._hosts if host != self._host))
            case "cut-coordinator":
                clients = model.select_hosts(self._hosts, "sender") + model.select_hosts(self._hosts, "workers")
                undo.enter_context(_drop_packets(clients))
            case "slow-link":
                limit_link(model.receiver_rate / 5)
                undo.callback(limit_link, model.receiver_rate)
