"""Control experiments for `qualify capacity`: limit one resource, and check the resource and the rate that it reports.

python -m benchmarks.capacity_controls [NAME ...]. Each host is a network namespace, so it needs root.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import cyclopts

from benchmarks.scale_model.network import create_namespaces, limit_link
from tests.support import slow_disk_receiver, wait_until
from wedgeline.cluster import layout
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.config import CLUSTER_VARIABLE

RECEIVERS = [f"receiver-{index}" for index in range(4)]
HOSTS = ["sender", "registry", "workers", *RECEIVERS]
START_SECONDS = 12
BUSY_PROCESS_COUNT = 10
STALL_DELAY, STALL_SECONDS = 3.0, 3.0  # From the first stored frame, so that the stall covers the end of a short trial.
MAX_SHARE = 1.02  # Of the roofline: the resolution of a trial.
ONE_CPU = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]


@dataclass(frozen=True)
class Control:
    resource: str
    roofline: float | None = None  # Bytes per second.
    link_rates: dict = field(default_factory=dict)
    slow_disks: tuple = ()
    starved_hosts: tuple = ()  # They share one CPU with busy processes.
    capacity: str = "16GB"
    slot_count: int = 8
    archive_slot_count: int = 0
    stalled_trials: tuple = ()  # The indexes of the trials in which the receivers are paused.
    options: tuple = ("--frame-size", "1MB")


CONTROLS = {
    "sender-link": Control("sender link", 50e6, {"sender": 50e6}),
    "receiver-links": Control("receiver link", 80e6, dict.fromkeys(RECEIVERS, 40e6)),
    "one-receiver-link": Control("receiver link", None, {"receiver-1": 20e6}),
    "worker-link": Control("worker link", 50e6, {"workers": 50e6}),
    "disks": Control("receiver disk", 2 * slow_disk_receiver.BYTES_PER_SECOND, slow_disks=RECEIVERS),
    "sender-cpu": Control("sender CPU", starved_hosts=["sender"], options=("--frame-size", "20kB")),
    "receiver-cpu": Control("receiver CPU", starved_hosts=RECEIVERS),
    "space": Control("receiver space", 25e6, capacity="516MB"),
    "workers": Control("workers", 100e6, slot_count=2, options=("--frame-size", "1MB", "--wedge-time", "2s")),
    "archive": Control("archive", starved_hosts=["archiver"], archive_slot_count=1),
    "one-stall": Control("sender link", 50e6, {"sender": 50e6}, stalled_trials=(2,)),
    "recurring-stalls": Control("stalls", 50e6, {"sender": 50e6}, stalled_trials=(2, 3, 4)),
}


def create_cluster_files(directory, addresses, control):
    def plan_node(name, port_keys):
        (directory / name).mkdir()
        return {"name": name, "host": addresses[name], **layout.assign_ports(port_keys, iter(range(7400, 7500)))}

    settings = {"buffer_pool": "512MiB", "result_reserve": "16MB", "capacity": control.capacity}
    registry_node = plan_node("registry", layout.REGISTRY_PORT_KEYS) | {"data_directory": "registry"}
    receivers = [
        plan_node(name, layout.RECEIVER_PORT_KEYS) | {"data_directories": [name], "failure_domain": name}
        for name in RECEIVERS
    ]
    layout.create_cluster_files(directory, [registry_node], [receiver | settings for receiver in receivers], {})


def stall_next_trial(directory, processes):
    def list_collections():
        return {name.partition("-")[0] for _, _, names in os.walk(directory) for name in names if ".segment" in name}

    earlier_collections = list_collections()
    wait_until(lambda: list_collections() - earlier_collections)
    for seconds, signal_number in (STALL_DELAY, signal.SIGSTOP), (STALL_SECONDS, signal.SIGCONT):
        time.sleep(seconds)
        for process in processes:
            process.send_signal(signal_number)


def run_control(control, directory):
    with create_namespaces(len(HOSTS)) as addresses, contextlib.ExitStack() as stack:
        namespaces = dict(zip(HOSTS, addresses, strict=True))
        namespaces["archiver"] = namespaces["workers"]
        create_cluster_files(directory, dict(zip(HOSTS, addresses.values(), strict=True)), control)
        environment = os.environ | {CLUSTER_VARIABLE: str(directory / layout.CONFIG_FILE)}

        def start_process(host, *command, **options):
            prefix = ["ip", "netns", "exec", namespaces[host], *(ONE_CPU if host in control.starved_hosts else ())]
            options = {"env": environment, "stderr": subprocess.DEVNULL} | options
            process = stack.enter_context(subprocess.Popen([*prefix, *map(str, command)], **options))
            stack.callback(process.terminate)
            return process

        for host, bytes_per_second in control.link_rates.items():
            limit_link(bytes_per_second, namespaces[host])
        start_process("registry", *WEDGELINE_COMMAND, "registry", "serve", "--name", "registry")
        receivers = []
        for name in RECEIVERS:
            is_slow = name in control.slow_disks
            command = slow_disk_receiver.COMMAND if is_slow else [*WEDGELINE_COMMAND, "receiver", "serve"]
            receivers.append(start_process(name, *command, "--name", name))
            stack.callback(receivers[-1].send_signal, signal.SIGCONT)
        start_process(
            "workers", *WEDGELINE_COMMAND, "worker", "--processor", "synthetic", "--slots", control.slot_count
        )
        if control.archive_slot_count:
            (directory / "archive").mkdir()
            options = directory / "archive", "--slots", control.archive_slot_count
            start_process("archiver", *WEDGELINE_COMMAND, "archive", *options)
        time.sleep(START_SECONDS)
        for _ in range(BUSY_PROCESS_COUNT if control.starved_hosts else 0):
            start_process(control.starved_hosts[0], "sha256sum", "/dev/zero")
        command = *WEDGELINE_COMMAND, "qualify", "capacity", "--json", "--slots", 0, *control.options
        search = start_process("sender", *command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        trial_count = 0
        for line in search.stderr:
            print(line, end="", file=sys.stderr, flush=True)
            if " frames/s, " in line and (trial_count := trial_count + 1) in control.stalled_trials:
                stall_next_trial(directory, receivers)
        return json.loads(search.stdout.read())


def run_controls(*names: str, directory: Path = Path("/var/tmp")):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failed_names = []
    for name in names or CONTROLS:
        control = CONTROLS[name]
        with tempfile.TemporaryDirectory(dir=directory, prefix="wedgeline-control-") as path:
            report = run_control(control, Path(path))
        share = report["bytes_per_second"] / control.roofline if control.roofline else None
        roofline = f", {share:.0%} of the roofline" if share else ""
        print(f"{name}: {report['bytes_per_second'] / 1e6:.1f} MB/s{roofline}; {': '.join(report['limit'].values())}")
        if report["limit"]["resource"] != control.resource or not report["holds"] or (share or 0) > MAX_SHARE:
            failed_names.append(name)
    assert not failed_names, f"wrong reports: {failed_names}"


if __name__ == "__main__":
    cyclopts.run(run_controls)
