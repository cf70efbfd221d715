"""The roles of the benchmark, and the hosts that they run on. One host can have all of them."""

import contextlib
import functools
import itertools
import json
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec

from benchmarks import discarding_receiver
from benchmarks.harness import get_cpu_seconds
from benchmarks.jungfrau.answers import PROCESSES, create_calibration, create_model
from wedgeline.cluster import layout
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.cluster.node_process import list_child_pids
from wedgeline.cluster.python_installation import ensure_python
from wedgeline.config import load_config
from wedgeline.jungfrau.calibration import encode_calibration
from wedgeline.jungfrau.conversion import PHOTON_ENERGY_KEY
from wedgeline.synthetic.jungfrau import PHOTON_ENERGY
from wedgeline.synthetic.sls_stream import BLOCKING_HIGH_WATER_MARK, HIGH_WATER_MARK, Acquisition, SlsPublisher

PLAN_FILE = "plan.json"
FIRST_CLUSTER_PORT = 7400
START_TIMEOUT = 300.0
SILENCE_TIMEOUT = 10.0  # It ends a run whose end messages an overloaded gateway has made the detector drop.


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """Each list holds addresses of hosts. The modules are divided evenly among `detectors`, and among `gateways`."""

    module_count: int
    detectors: list[str]
    gateways: list[str]  # The first one leads.
    workers: list[str]
    ports: list[int]  # There is one for each module, and the last is that of the leading gateway.
    slot_count: int  # On each worker host.
    assembler_count: int | None = None  # On each gateway host.
    gateway_options: list[str] = []  # The leading gateway gets these too.
    discards_frames: bool = True
    checked_frame_count: int = 0  # With a real store, the pixels of this many last frames are checked; with 0, all.

    def list_modules(self, hosts, address):
        """Return the indexes of the modules that `address` serves as one of `hosts`."""
        return [index for index in range(self.module_count) if self._get_host(hosts, index) == address]

    @property
    def endpoints(self):
        return [f"tcp://{self._get_host(self.detectors, i)}:{self.ports[i]}" for i in range(self.module_count)]

    def _get_host(self, hosts, module_index):
        return hosts[module_index * len(hosts) // self.module_count]


def write_cluster_files(directory, registry_host, receiver_hosts, data_directory, buffer_pool):
    ports = itertools.count(FIRST_CLUSTER_PORT)
    registry = {"name": "registry", "host": registry_host, "data_directory": str(data_directory / "registry")}
    receivers = [
        {
            "name": (name := f"receiver-{index}"),
            "host": host,
            "data_directories": [str(data_directory / name)],
            "failure_domain": name,
            "buffer_pool": buffer_pool,
            **layout.assign_ports(layout.RECEIVER_PORT_KEYS, ports),
        }
        for index, host in enumerate(receiver_hosts)
    ]
    layout.create_cluster_files(
        directory, [registry | layout.assign_ports(layout.REGISTRY_PORT_KEYS, ports)], receivers, {}
    )


def create_acquisition(frame_count, rate, start_time):
    """Acquisitions with different start times have different frame numbers, and so different run names."""
    parameters = {PHOTON_ENERGY_KEY: f"{PHOTON_ENERGY:.6f}"}
    return Acquisition(frame_count, "beam", round(start_time * 1e4), rate, json_parameters=parameters)


def get_run_name(acquisition):
    return f"jungfrau-{acquisition.first_frame_number}"


@functools.cache
def _open_publisher(module_count, endpoints, module_indexes, high_water_mark):
    publisher = SlsPublisher(create_model(module_count), endpoints, module_indexes, START_TIMEOUT, high_water_mark)
    publisher.cache_images(Acquisition(1000))
    return publisher


def _prepare_publisher(*publisher_arguments):
    return os.getpid(), _open_publisher(*publisher_arguments).endpoints


def _publish(publisher_arguments, acquisition, start_time):
    return _open_publisher(*publisher_arguments).publish(acquisition, start_time)


class DetectorProcess(contextlib.ExitStack):
    """Publishes the streams of some modules from a child process, whose sockets stay bound between acquisitions."""

    def __init__(self, module_count, endpoints, module_indexes, is_open_loop=True):
        super().__init__()
        high_water_mark = HIGH_WATER_MARK if is_open_loop else BLOCKING_HIGH_WATER_MARK
        self._arguments = module_count, tuple(endpoints), tuple(module_indexes), high_water_mark
        self._executor = self.enter_context(ProcessPoolExecutor(1, PROCESSES))
        self.pid, self.endpoints = self._executor.submit(_prepare_publisher, *self._arguments).result()
        self.callback(os.kill, self.pid, 9)

    def start_acquisition(self, acquisition, start_time=None):
        """Return a future of the `PublicationReport`."""
        return self._executor.submit(_publish, self._arguments, acquisition, start_time)


class Host(contextlib.ExitStack):
    """Runs the roles that `plan` gives to `address`, with their logs in `directory`, and kills them at the exit."""

    def __init__(self, plan, address, config_path, directory):
        super().__init__()
        self.plan, self.address, self.config_path, self.directory = plan, address, config_path, directory
        self.pids = {}  # The processes of each role, without their children.
        self.detector = None

    def start_cluster_nodes(self):
        config = load_config(self.config_path)
        for node in config.registry_nodes:
            if node.host == self.address:
                node.data_directory.mkdir(0o700, parents=True, exist_ok=True)
                self._start_process("registry", *WEDGELINE_COMMAND, "registry", "serve", "--name", node.name)
        command = (
            discarding_receiver.COMMAND if self.plan.discards_frames else [*WEDGELINE_COMMAND, "receiver", "serve"]
        )
        for receiver in config.receivers:
            if receiver.host == self.address:
                ensure_python()
                receiver.data_directories[0].mkdir(0o700, parents=True, exist_ok=True)
                self._start_process("receivers", *command, "--name", receiver.name)

    def start_pipeline(self):
        """Start the workers, the gateway and the detector. Return when the gateway has subscribed to its modules."""
        plan = self.plan
        if self.address in plan.workers:
            options = "--processor", "peakfinder", "--slots", plan.slot_count
            self._start_process("workers", *WEDGELINE_COMMAND, "worker", *options)
        if module_indexes := plan.list_modules(plan.gateways, self.address):
            self._start_gateway([plan.endpoints[index] for index in module_indexes])
        if detector_modules := plan.list_modules(plan.detectors, self.address):
            self.detector = self.enter_context(DetectorProcess(plan.module_count, plan.endpoints, detector_modules))
            self.pids["detector"] = [self.detector.pid]
        deadline = time.monotonic() + START_TIMEOUT
        while module_indexes and len(self.list_gateway_events("connected")) < len(module_indexes):
            assert time.monotonic() < deadline, f"the gateway did not connect; see {self.directory / 'gateway.log'}"
            time.sleep(0.2)

    def list_gateway_events(self, event):
        lines = (self.directory / "gateway.log").read_text().split("\n")[:-1]
        records = [json.loads(line) for line in lines if line.startswith("{")]
        return [record for record in records if record.get("event") == event]

    def list_pids(self):
        """Return the processes of each role, with their descendants. The gateway's children have roles of their own."""
        pids = {role: [*itertools.chain(*map(_list_process_tree, roots))] for role, roots in self.pids.items()}
        for pid in pids.pop("gateway", ()):
            with contextlib.suppress(OSError):
                command = Path(f"/proc/{pid}/cmdline").read_text()
                role = next((f"{name}s" for name in ("reader", "assembler") if f".sls.{name}" in command), "gateway")
                pids.setdefault(role, []).append(pid)
        return pids

    def get_cpu_seconds(self):
        return sum_cpu_seconds(self.list_pids())

    def _start_gateway(self, endpoints):
        plan, leader = self.plan, f"{self.plan.gateways[0]}:{self.plan.ports[-1]}"
        options = ["--join", leader]
        if self.address == plan.gateways[0]:
            calibration_path = self.directory / "calibration"
            calibration_path.write_bytes(encode_calibration(create_calibration(create_model(plan.module_count))))
            options = ["--processor", "peakfinder", "--name", "jungfrau-{series_id}", "--exclude-gaps"]
            options += ["--calibration", calibration_path, "--silence-timeout", SILENCE_TIMEOUT]
            options += plan.gateway_options
            options += ["--listen", leader] if len(plan.gateways) > 1 else []
        options += ["--assemblers", plan.assembler_count] if plan.assembler_count else []
        self._start_process("gateway", *WEDGELINE_COMMAND, "gateway", "--protocol", "sls", *endpoints, *options)

    def _start_process(self, role, *arguments):
        with (self.directory / f"{role}.log").open("ab") as log:
            command = [*map(str, arguments), "--cluster", self.config_path]
            process = self.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.callback(_kill_process_tree, process.pid)
        self.pids.setdefault(role, []).append(process.pid)


def sum_cpu_seconds(pids_by_role):
    seconds = Counter()
    for role, pids in pids_by_role.items():
        for pid in pids:
            with contextlib.suppress(OSError):
                seconds[role] += get_cpu_seconds([pid])
    return seconds


def _list_process_tree(pid):
    return [pid, *itertools.chain(*map(_list_process_tree, list_child_pids(pid)))]


def _kill_process_tree(root_pid):
    for pid in _list_process_tree(root_pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, 9)
