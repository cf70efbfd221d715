"""`python -m benchmarks.jungfrau --help`. benchmarks/README.md describes the method."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import cyclopts
import msgspec

import wedgeline
from benchmarks import discarding_receiver
from benchmarks.harness import list_pids, start_cluster
from benchmarks.jungfrau.hosts import PLAN_FILE, Host, Plan, create_acquisition, write_cluster_files
from benchmarks.jungfrau.probe import measure_probe
from benchmarks.jungfrau.tcp import measure_tcp
from benchmarks.jungfrau.trial import observe_run, wait_for_run
from benchmarks.scale_model.network import create_namespaces
from wedgeline.cluster import layout
from wedgeline.config import load_config

LOOPBACK = "127.0.0.1"
FIRST_STREAM_PORT = 7700  # The ports of the cluster start at 7400.
START_DELAY = 1.0
MAX_EMISSION_DELAY = 0.5  # A detector that falls further behind its schedule has not offered the rate.
RATE_STEP = 0.05
PROBE_FRAME_COUNT = 10_000
REHEARSAL_INTERVAL = 30
REBOOT_SECONDS = 5
THROTTLE_DIRECTORY = Path(__file__).with_name("throttle")

app = cyclopts.App(default_parameter=cyclopts.Parameter(consume_multiple=True))


def format_cpu_times(seconds_per_frame):
    times = ", ".join(f"{role} {seconds * 1000:.2f}" for role, seconds in sorted(seconds_per_frame.items()))
    return f"CPU ms a frame: {times}; all {sum(seconds_per_frame.values()) * 1000:.2f}"


def run_trial(host, client, rate, seconds, start_time, title="", kills_process=False):
    """Take one acquisition with the roles of `host`, and print its figures. Return whether the rate holds there."""
    acquisition = create_acquisition(round(rate * seconds), rate, start_time)
    publication = host.detector and host.detector.start_acquisition(acquisition, start_time)
    time.sleep(max(start_time - time.time(), 0))
    cpu_samples, holds, figures = [host.get_cpu_seconds()], True, []
    if host.address == host.plan.gateways[0]:
        outcome = observe_run(host, client, acquisition, start_time, lambda: cpu_samples.append(host.get_cpu_seconds()))
        holds, figures = outcome.holds, [outcome.describe()]
    else:
        wait_for_run(client, acquisition, start_time).wait_until_complete(allow_gaps=True)
        cpu_samples.append(host.get_cpu_seconds())
    if publication:
        report = publication.result()
        holds &= not report.dropped_image_count and report.max_emission_delay_seconds < MAX_EMISSION_DELAY
        figures.append(
            f"detector: {report.dropped_image_count} dropped, {report.max_emission_delay_seconds:.2f} s late"
        )
    if not kills_process:  # The CPU time of a killed process is lost.
        cpu_seconds = cpu_samples[1] - cpu_samples[0]
        figures.append(format_cpu_times({role: value / acquisition.frame_count for role, value in cpu_seconds.items()}))
    sys.stdout.write(f"{title}{rate:.0f}/s {'holds' if holds else 'does not hold'}: {'; '.join(figures)}\n")
    sys.stdout.flush()
    return holds


@contextlib.contextmanager
def start_single_host(directory, module_count, slot_count, assembler_count, discards_frames, gateway_options=()):
    """Yield the host, its cluster and a client, after a short acquisition that warms up every process."""
    command = discarding_receiver.COMMAND if discards_frames else None
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((LOOPBACK, 0))) for _ in range(module_count + 1)]
        ports = [listener.getsockname()[1] for listener in listeners]
        cluster, client = stack.enter_context(
            start_cluster(directory, receiver_command=command, receiver_settings={"buffer_pool": "1GiB"})
        )
        for listener in listeners:
            listener.close()
        plan = Plan(
            module_count=module_count,
            detectors=[LOOPBACK],
            gateways=[LOOPBACK],
            workers=[LOOPBACK],
            ports=ports,
            slot_count=slot_count,
            assembler_count=assembler_count,
            gateway_options=list(gateway_options),
            discards_frames=discards_frames,
        )
        host = stack.enter_context(Host(plan, LOOPBACK, cluster.config_path, cluster.directory))
        host.pids["receivers"] = list_pids(cluster, "receiver")
        host.pids["registry"] = list_pids(cluster, "etcd") + list_pids(cluster, "coordinator")
        host.start_pipeline()
        try:
            run_trial(host, client, 100, 3, time.time() + START_DELAY, "warm-up: ")
            yield host, cluster, client
        except Exception:
            print((host.directory / "gateway.log").read_text()[-3000:], file=sys.stderr)
            raise


def report_probe(module_count, frame_count, lane_count, **options):
    rate, cpu_seconds = measure_probe(module_count, frame_count, lane_count, **options)
    print(f"probe with {lane_count} lanes: {rate:.0f}/s; {format_cpu_times(cpu_seconds)}", flush=True)
    return rate


@app.command(name="probe")
def run_probe(
    *,
    modules: int = 8,
    frames: int = PROBE_FRAME_COUNT,
    lanes: Sequence[int] = (16,),
    batch_size: int = 1,
    split_frames: bool = False,
):
    """Print the peak rate of the probe with each number of lanes. `measure_probe` explains the last two options."""
    for lane_count in lanes:
        report_probe(modules, frames, lane_count, batch_size=batch_size, splits_frames=split_frames)


@app.command(name="rate")
def find_rate(
    *,
    directory: Path = Path("/var/tmp"),
    modules: int = 8,
    seconds: float = 10,
    rates: Sequence[float] = (),
    slots: int = 16,
    assemblers: int | None = None,
    discard: bool = True,
):
    """Find the highest rate that holds on this host, in steps of 5% down from the probe's. Or try the given `rates`."""
    probe_rate = None if rates else report_probe(modules, PROBE_FRAME_COUNT, slots)
    best_rate = 0
    with start_single_host(directory, modules, slots, assemblers, discard) as (host, _, client):
        rate = probe_rate
        for rate in rates:
            best_rate = max(best_rate, rate * run_trial(host, client, rate, seconds, time.time() + START_DELAY))
        while probe_rate and not best_rate:
            holds = run_trial(host, client, rate, seconds, time.time() + START_DELAY)
            best_rate, rate = rate * holds, rate - RATE_STEP * probe_rate
    share = f", {best_rate / probe_rate:.0%} of the probe's {probe_rate:.0f}" if probe_rate else ""
    print(f"holds: {best_rate:.0f} frames/s{share}")


@app.command(name="overload")
def measure_overload(
    *,
    directory: Path = Path("/var/tmp"),
    capacities: Sequence[float] = (0.94, 0.95, 0.96, 2, 2, 2),
    rate: float = 400,
    seconds: float = 100,
    slots: int = 6,
    buffer: str = "1GiB",
    reader_cores: int | None = None,
):
    """Limit each port's reader to its `capacities` times `rate`, and count the whole frames of one acquisition.

    With `reader_cores`, the readers share that many CPUs, which no other process of the benchmark uses.
    """
    os.environ["READER_RATE_LIMITS"] = " ".join(str(capacity * rate) for capacity in capacities)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(THROTTLE_DIRECTORY), *filter(None, [os.getenv("PYTHONPATH")])])
    with start_single_host(directory, len(capacities), slots, None, True, ["--buffer", buffer]) as (host, _, client):
        cpus = sorted(os.sched_getaffinity(0))
        for role, pids in host.list_pids().items() if reader_cores else ():
            for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
                with contextlib.suppress(ProcessLookupError):
                    role_cpus = cpus[:reader_cores] if role == "readers" else cpus[reader_cores:]
                    os.sched_setaffinity(int(task.name), role_cpus)
        run_trial(host, client, rate, seconds, time.time() + START_DELAY)
        print(f"late pieces: {sum(event['piece_count'] for event in host.list_gateway_events('late_pieces'))}")


@app.command(name="faults")
def inject_faults(
    *,
    directory: Path = Path("/dev/shm"),
    modules: int = 8,
    rate: float = 1100,
    seconds: float = 6,
    slots: int = 16,
    roles: Sequence[str] = ("readers", "assemblers", "receivers"),
):
    """In one acquisition for each role, kill one of its processes after 1 s. Check every pixel of every frame."""
    with start_single_host(directory, modules, slots, None, discards_frames=False) as (host, _, client):
        for role in roles:
            start_time = time.time() + START_DELAY
            threading.Timer(START_DELAY + 1, os.kill, (host.list_pids()[role][-1], signal.SIGKILL)).start()
            run_trial(host, client, rate, seconds, start_time, f"one of the {role} killed: ", kills_process=True)
            for run in client.list_runs():
                client.get_run(run.name).delete(force=True)


@app.command(name="plan")
def write_plan(
    directory: Path,
    /,
    *,
    modules: int,
    registry: str,
    detectors: Sequence[str],
    gateways: Sequence[str],
    receivers: Sequence[str],
    workers: Sequence[str],
    slots: int = 8,
    assemblers: int | None = None,
    discard: bool = True,
    checked_frames: int = 0,
    gateway_options: str = "",
    buffer_pool: str = "4GiB",
    data_directory: Path = Path("/var/tmp/wedgeline-jungfrau"),
):
    """Write the files of a benchmark on several hosts. Copy `directory` to each, and run `host` there."""
    directory.mkdir(parents=True)
    write_cluster_files(directory, registry, receivers, data_directory, buffer_pool)
    plan = Plan(
        module_count=modules,
        detectors=list(detectors),
        gateways=list(gateways),
        workers=list(workers),
        ports=list(range(FIRST_STREAM_PORT, FIRST_STREAM_PORT + modules + 1)),
        slot_count=slots,
        assembler_count=assemblers,
        gateway_options=gateway_options.split(),
        discards_frames=discard,
        checked_frame_count=checked_frames,
    )
    (directory / PLAN_FILE).write_bytes(msgspec.json.encode(plan))


@app.command(name="host")
def run_host(
    directory: Path,
    address: str,
    /,
    *,
    start_time: float,
    rates: Sequence[float],
    seconds: float = 10,
    interval: float = 40,
    log_directory: Path = Path("/var/tmp/wedgeline-jungfrau/logs"),
):
    """Run the roles of `address`. Trial `i` starts `i * interval` seconds after the Unix time `start_time`.

    Give every host the same options, and a clock that agrees within about 0.1 s.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    plan = msgspec.json.decode((directory / PLAN_FILE).read_bytes(), type=Plan)
    log_directory.mkdir(parents=True, exist_ok=True)
    with Host(plan, address, directory / layout.CONFIG_FILE, log_directory) as host:
        host.start_cluster_nodes()
        client = host.enter_context(wedgeline.connect(host.config_path, start_time - time.time()))
        host.start_pipeline()
        for index, rate in enumerate(rates):
            assert time.time() < start_time + index * interval, f"{address} is not ready for trial {index}"
            run_trial(host, client, rate, seconds, start_time + index * interval, f"{address}: ")
            if address == plan.gateways[0]:
                for run in client.list_runs():
                    client.get_run(run.name).delete(force=True)
        time.sleep(max(start_time + len(rates) * interval - time.time(), 0))


@app.command(name="tcp")
def print_tcp_rate(directory: Path, address: str, /, *, start_time: float, seconds: float = 10):
    """Carry the traffic of the plan over raw TCP. Run it on every host; each gateway host prints its rate."""
    plan = msgspec.json.decode((directory / PLAN_FILE).read_bytes(), type=Plan)
    receivers = [receiver.host for receiver in load_config(directory / layout.CONFIG_FILE).receivers]
    if rate := measure_tcp(plan, receivers, address, start_time, seconds):
        print(f"{address}: raw TCP carries the pieces of {rate:.0f} frames/s")


@app.command(name="rehearse")
def rehearse_hosts(
    *,
    directory: Path = Path("/var/tmp"),
    modules: int = 8,
    rates: Sequence[float] = (50, 100),
    delay: float = 40,
    lose: Literal["detectors", "gateways", "receivers", "workers"] | None = None,
):
    """Run `plan` and `host` with the hosts as network namespaces of this machine. Needs root.

    With `lose`, the last host of that role fails silently 2 s into the last trial, and reboots without its programs.
    """
    with tempfile.TemporaryDirectory(dir=directory) as path, create_namespaces(10) as addresses:
        registry, *hosts = addresses.values()
        roles = {"detectors": hosts[:2], "gateways": hosts[2:4], "workers": hosts[4:6], "receivers": hosts[6:]}
        plan_directory, start_time = Path(path, "plan"), time.time() + delay
        plan_options = {"slots": 2, "buffer_pool": "1GiB", "discard": False, "data_directory": Path(path)}
        write_plan(plan_directory, modules=modules, registry=registry, **plan_options, **roles)
        options = ["--start-time", start_time, "--seconds", 5, "--interval", REHEARSAL_INTERVAL, "--rates", *rates]
        processes = {}
        for namespace, address in addresses.items():
            command = ["ip", "netns", "exec", namespace, sys.executable, "-m", __package__, "host", plan_directory]
            command += [address, *options, "--log-directory", Path(path, address)]
            processes[namespace] = subprocess.Popen(list(map(str, command)))
        if lose:
            time.sleep(start_time + (len(rates) - 1) * REHEARSAL_INTERVAL + 2 - time.time())
            namespace = next(name for name, address in addresses.items() if address == roles[lose][-1])
            subprocess.run(["ip", "-n", namespace, "link", "set", "link0", "down"], check=True)
            processes[namespace].terminate()
            processes.pop(namespace).wait()
            time.sleep(REBOOT_SECONDS)
            subprocess.run(["ip", "-n", namespace, "link", "set", "link0", "up"], check=True)
        return max(abs(process.wait()) for process in processes.values())


if __name__ == "__main__":
    app()
