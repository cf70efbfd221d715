"""A whole cluster on this machine: each node is its own process, on loopback."""

import contextlib
import itertools
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self

import msgspec

from wedgeline.cluster import local_files, probes
from wedgeline.cluster.etcd_installation import ensure_etcd_binary
from wedgeline.cluster.files import lock_file
from wedgeline.cluster.guard_messages import GuardReport
from wedgeline.cluster.layout import CONFIG_FILE, WORKER_CONFIG_FILE
from wedgeline.cluster.node_process import (
    PID_DIRECTORY,
    NodeProcess,
    get_start_time,
    is_paused_or_ended,
    list_child_pids,
)
from wedgeline.cluster.python_installation import ensure_python
from wedgeline.config import ClusterConfig, load_config
from wedgeline.errors import InvalidRequestError, UnavailableError
from wedgeline.protocol.placement import ReceiverState
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

START_TIMEOUT = 120.0
REJOIN_TIMEOUT = 20.0
STOP_TIMEOUT = 5.0
KILL_TIMEOUT = 120.0  # A killed process does not exit until its disk I/O has completed.
EXIT_DELAY = 1.0
POLL_INTERVAL = 0.05
WEDGELINE_COMMAND = [sys.executable, "-m", "wedgeline"]

NodeRole = Literal["etcd", "coordinator", "receiver", "worker"]


class NodeStatus(msgspec.Struct, frozen=True):
    name: str
    role: NodeRole
    # The pid is None if the node is down. An etcd node has the pid of its launch guard while the guard withholds etcd.
    pid: int | None
    data_directory: Path  # Coordinators and workers store nothing in theirs.
    is_leader: bool  # The node is the active coordinator, or the leader of etcd.


class _Node(NamedTuple):
    role: NodeRole
    config_name: str  # This is the name in the cluster file. A coordinator and an etcd member share one.
    data_directory: Path
    process: NodeProcess


class LocalCluster:
    """All state is in `directory`, so any process can control the cluster. Nothing restarts a killed node.

    As a context manager it starts and stops the cluster, and the nodes that it starts die with the calling process.
    """

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory).absolute()
        self.config_path = self.directory / CONFIG_FILE
        self.worker_config_path = self.directory / WORKER_CONFIG_FILE
        self.receiver_command = [*WEDGELINE_COMMAND, "receiver", "serve"]  # `--cluster` and `--name` are appended.
        self.coordinator_prefix: list[str] = []  # This program, such as `env`, runs the command of a coordinator.
        self._has_parent_death_signal = False
        self._last_unblocked_time = 0.0
        local_files.read_settings(self.directory)
        self._credential = self.config.load_credential()

    @classmethod
    def create(
        cls,
        directory: str | os.PathLike[str],
        receiver_count: int = 6,
        worker_count: int = 0,
        receiver_settings: Mapping[str, Any] | None = None,
        cluster_settings: Mapping[str, Any] | None = None,
        registry_node_count: int = 3,
    ) -> Self:
        """Write a new cluster's files. The settings are keys of the cluster file."""
        settings = local_files.LocalSettings(worker_count, dict(receiver_settings or {}))
        local_files.create_local_files(
            Path(directory), receiver_count, settings, dict(cluster_settings or {}), registry_node_count
        )
        return cls(directory)

    @property
    def config(self) -> ClusterConfig:
        return load_config(self.config_path)

    def __enter__(self) -> Self:
        self._has_parent_death_signal = True
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self) -> None:
        """Start every node that is down, and return when the cluster is ready. On failure, stop those nodes."""
        nodes = self._list_nodes().values()
        started_nodes: list[_Node] = []
        self._last_unblocked_time = time.monotonic()
        try:
            self._launch_nodes([node for node in nodes if node.role != "worker"], started_nodes)
            if reason := self._wait_for_nodes(started_nodes, self._describe_unready_cluster, START_TIMEOUT):
                raise UnavailableError(f"the cluster is not ready: {reason}; see {self.directory / 'logs'}")
            self._launch_nodes([node for node in nodes if node.role == "worker"], started_nodes)
        except BaseException:
            _stop_nodes(started_nodes)
            raise

    def start_registry_nodes(self) -> None:
        """Start each launch guard and coordinator that is down, and return when they answer, with or without a log."""
        nodes = [node for node in self._list_nodes().values() if node.role in ("etcd", "coordinator")]
        self._launch_nodes(nodes, [])
        for node in nodes:
            if reason := self._wait_for_nodes([node], partial(self._describe_silent_node, node), START_TIMEOUT):
                raise UnavailableError(f"{reason}; see {node.process.log_path}")

    def stop(self) -> None:
        with lock_file(self.directory / "lock"):
            nodes = self._list_nodes().values()
            _stop_nodes([node for node in nodes if node.role == "worker"])  # They release their leases.
            _stop_nodes(nodes)
            shutil.rmtree(self.directory / PID_DIRECTORY, ignore_errors=True)

    def wait_until_stopped(self) -> None:
        """Return when `stop` has run, in this process or another."""
        while (self.directory / PID_DIRECTORY).exists():
            time.sleep(POLL_INTERVAL * 4)

    def start_node(self, name: str) -> str | None:
        """Start one node on whatever its data directory holds, unless it is running, and wait until it serves.

        If the node runs but cannot serve because other nodes are down, return the reason.
        """
        node = self._get_node(name)
        started_nodes: list[_Node] = []
        self._launch_nodes([node], started_nodes)
        timeout = START_TIMEOUT if started_nodes else 0
        if reason := self._wait_for_nodes([node], lambda: self._describe_silent_node(node), timeout):
            raise UnavailableError(f"{reason}; see {node.process.log_path}")
        self._wait_for_nodes([node], lambda: self._describe_joining_node(node, ignore_blocked=True), REJOIN_TIMEOUT)
        return self._describe_joining_node(node, ignore_blocked=False)

    def add_receiver(self) -> str:
        """Add a receiver to the cluster file and start it. Return its name."""
        name = self._append_receiver()
        self.start_node(name)
        return name

    def resize(self, receiver_count: int | None, worker_count: int | None) -> None:
        """Set the number of nodes for the next `start`. None keeps a number."""
        settings, present_count = local_files.read_settings(self.directory), len(self.config.receivers)
        local_files.check_node_counts(receiver_count or 0, worker_count or 0)
        if receiver_count is not None and receiver_count < present_count:
            raise InvalidRequestError(
                f"{self.directory} has {present_count} receivers, which may hold frames; "
                f"ask for {present_count} or more, and retire one with `wedgeline drain`"
            )
        for _ in range(present_count, receiver_count or 0):
            self._append_receiver()
        if worker_count is not None:
            _stop_nodes([self._get_node(f"worker-{index}") for index in range(worker_count, settings.worker_count)])
            local_files.write_settings(self.directory, msgspec.structs.replace(settings, worker_count=worker_count))

    def update_receiver_settings(self, settings: Mapping[str, Any]) -> list[str]:
        """Set keys of the cluster file for every receiver, present and future, from its next start.

        Return the names of the running receivers whose settings have changed.
        """
        with lock_file(self.directory / "lock"):
            previous_receivers = self.config.receivers
            local_files.update_receiver_settings(self.config_path, dict(settings))
        names = [receiver.name for receiver in self.config.receivers if receiver not in previous_receivers]
        return [name for name in names if self._get_node(name).process.get_pid()]

    def get_nodes(self) -> list[NodeStatus]:
        registry_nodes = self.config.registry_nodes
        reports = probes.probe_nodes(probes.get_guard_report, registry_nodes, self._credential)
        pongs = probes.probe_nodes(probes.ping_coordinator, registry_nodes, self._credential)
        # A deposed coordinator may not know it yet.
        active_names = [name for name, pong in pongs.items() if pong.is_active]
        active_name = max(active_names, key=lambda name: pongs[name].epoch, default=None)
        statuses = []
        for name, node in self._list_nodes().items():
            pid, is_leader = node.process.get_pid(), node.role == "coordinator" and node.config_name == active_name
            if node.role == "etcd" and (report := reports.get(node.config_name)):
                pid, is_leader = report.etcd_pid or pid, report.is_leader
            statuses.append(NodeStatus(name, node.role, pid, node.data_directory, is_leader))
        return statuses

    def signal_node(self, name: str, signal_number: int) -> None:
        """Send a signal to the node, unless it is down. Wait until SIGKILL or SIGSTOP has taken effect."""
        node = self._get_node(name)
        if pid := self._get_etcd_pid(node) or node.process.get_pid():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        if signal_number == signal.SIGKILL:
            _wait_for_exit([node], KILL_TIMEOUT)
        elif signal_number == signal.SIGSTOP and pid:
            _wait_for_pause(pid)

    def _list_nodes(self) -> dict[str, _Node]:
        config, nodes = self.config, {}

        def add_node(name: str, role: NodeRole, config_name: str, data_directory: Path | None = None) -> None:
            process = NodeProcess(self.directory, name)
            nodes[name] = _Node(role, config_name, data_directory or self.directory / name, process)

        for index, registry_node in enumerate(config.registry_nodes):
            add_node(f"etcd-{index}", "etcd", registry_node.name, registry_node.data_directory)
        for index, registry_node in enumerate(config.registry_nodes):
            add_node(f"coordinator-{index}", "coordinator", registry_node.name)
        for receiver in config.receivers:
            add_node(receiver.name, "receiver", receiver.name, receiver.data_directories[0])
        for index in range(local_files.read_settings(self.directory).worker_count):
            add_node(f"worker-{index}", "worker", "")
        return nodes

    def _get_node(self, name: str) -> _Node:
        nodes = self._list_nodes()
        if name not in nodes:
            raise InvalidRequestError(f"no node is named {name!r}; the names are {', '.join(nodes)}")
        return nodes[name]

    def _append_receiver(self) -> str:
        with lock_file(self.directory / "lock"):
            names = self._list_nodes()
            name = next(name for index in itertools.count() if (name := f"receiver-{index}") not in names)
            local_files.append_local_receiver(self.config_path, name)
        return name

    def _get_guard_report(self, node: _Node) -> GuardReport:
        return probes.get_guard_report(self.config.get_registry_node(node.config_name), self._credential)

    def _get_etcd_pid(self, node: _Node) -> int | None:
        """Ask a late guard again, because the caller would otherwise signal the guard instead of its etcd."""
        deadline = time.monotonic() + STOP_TIMEOUT
        with contextlib.suppress(*CONNECTION_ERRORS):
            while node.role == "etcd" and node.process.get_pid() and time.monotonic() < deadline:
                with contextlib.suppress(TimeoutError, BlockingIOError):
                    return self._get_guard_report(node).etcd_pid
        return None

    def _build_command(self, node: _Node) -> list[str]:
        if node.role == "worker":
            options = ["--cluster", str(self.worker_config_path), "--processor", "synthetic", "--slots", "1"]
            return [*WEDGELINE_COMMAND, "worker", *options]
        options = ["--cluster", str(self.config_path), "--name", node.config_name]
        if node.role == "receiver":
            return [*self.receiver_command, *options]
        prefix = self.coordinator_prefix if node.role == "coordinator" else []
        return [*prefix, *WEDGELINE_COMMAND, "registry", "serve", *options, "--only", node.role]

    def _launch_nodes(self, nodes: list[_Node], started_nodes: list[_Node]) -> None:
        """Start those of `nodes` that are down, and append them to `started_nodes`."""
        if any(node.role == "etcd" for node in nodes):
            ensure_etcd_binary(self.config)
        if any(node.role == "receiver" for node in nodes):
            ensure_python()
        with lock_file(self.directory / "lock"):
            # A process that was killed just now may still be exiting.
            _wait_for_exit(nodes, EXIT_DELAY)
            _wait_for_exit([node for node in nodes if self._describe_silent_node(node)], STOP_TIMEOUT)
            for node in nodes:
                if node.process.get_pid() is None:
                    if node.data_directory.parent == self.directory:  # Another path may be on a disk that is absent.
                        node.data_directory.mkdir(mode=0o700, exist_ok=True)
                    node.process.start(self._build_command(node), self._has_parent_death_signal)
                    started_nodes.append(node)

    def _wait_for_nodes(self, nodes: list[_Node], describe: Callable[[], str | None], timeout: float) -> str | None:
        """Poll until `describe` returns None. At the timeout, return its text. Raise if one of `nodes` exits."""
        deadline = time.monotonic() + timeout
        while True:
            reason = describe()
            for node in nodes:
                if node.process.get_pid() is None:
                    process = node.process
                    raise UnavailableError(
                        f"{process.name} exited at start: {process.read_last_log_line()} (see {process.log_path})"
                    )
            if reason is None or time.monotonic() > deadline:
                return reason
            time.sleep(POLL_INTERVAL)

    def _describe_silent_node(self, node: _Node) -> str | None:
        config = self.config
        try:
            if node.role == "etcd":
                self._get_guard_report(node)
            elif node.role == "coordinator":
                probes.ping_coordinator(config.get_registry_node(node.config_name), self._credential)
            elif node.role == "receiver":
                probes.get_receiver_report(config.get_receiver(node.config_name), self._credential)
        except CONNECTION_ERRORS as error:
            return f"{node.process.name} does not answer: {describe_error(error)}"
        return None

    def _describe_joining_node(self, node: _Node, ignore_blocked: bool) -> str | None:
        """Say why `node` does not serve. With `ignore_blocked`, return None if it waits for a node that is down."""
        config = self.config
        try:
            if node.role == "etcd":
                report = self._get_guard_report(node)
                if not report.is_voter and not (ignore_blocked and report.needs_operator):
                    return report.wait_reason or "it has not joined a quorum"
            elif node.role == "receiver":
                if probes.get_receiver_report(config.get_receiver(node.config_name), self._credential).is_serving:
                    return None
                pongs = probes.probe_nodes(probes.ping_coordinator, config.registry_nodes, self._credential)
                if not ignore_blocked or any(pong.is_active for pong in pongs.values()):
                    return "it has not reached the registry"
        except CONNECTION_ERRORS as error:
            return describe_error(error)
        return None

    def _describe_unready_cluster(self) -> str | None:
        for name, node in self._list_nodes().items():
            if reason := self._describe_silent_node(node):
                return reason
            if node.role == "etcd" and (reason := self._describe_joining_node(node, ignore_blocked=False)):
                self._raise_if_registry_is_blocked()
                return f"{name}: {reason}"
        config = self.config
        statuses = probes.probe_nodes(probes.get_cluster_status, config.registry_nodes, self._credential)
        if not statuses:
            return "no coordinator is active"
        receivers = {receiver.name: receiver for status in statuses.values() for receiver in status.receivers}
        reports = probes.probe_nodes(probes.get_receiver_report, config.receivers, self._credential)
        for name in (receiver.name for receiver in config.receivers):
            if name in receivers and receivers[name].state == ReceiverState.RETIRED:
                continue
            if not (name in receivers and receivers[name].is_up and name in reports and reports[name].is_serving):
                return f"{name} has not reached the registry"
            if reports[name].is_populating_pools:
                return f"{name} is still faulting its buffer pools in"
        return None

    def _raise_if_registry_is_blocked(self) -> None:
        """Every guard is running, so one that still needs an operator after its next attempt will not proceed."""
        registry_nodes = self.config.registry_nodes
        now = time.monotonic()
        reports = probes.probe_nodes(probes.get_guard_report, registry_nodes, self._credential).values()
        if sum(report.needs_operator for report in reports) < len(registry_nodes):
            self._last_unblocked_time = now
        elif now - self._last_unblocked_time > STOP_TIMEOUT:
            raise UnavailableError(f"the registry cannot start: {next(iter(reports)).wait_reason}")


def _wait_for_exit(nodes: Iterable[_Node], timeout: float) -> None:
    deadline = time.monotonic() + timeout
    for node in nodes:
        while (node.process.get_pid() or node.process.is_exiting()) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL / 5)


def _wait_for_pause(pid: int) -> None:
    deadline = time.monotonic() + STOP_TIMEOUT
    while not is_paused_or_ended(pid) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL / 50)


def _stop_nodes(nodes: Iterable[_Node]) -> None:
    nodes = list(nodes)
    for node, signal_number in itertools.product(nodes, (signal.SIGTERM, signal.SIGCONT)):
        node.process.send_signal(signal_number)
    _wait_for_exit(nodes, STOP_TIMEOUT)
    _kill_nodes(nodes)


def _kill_nodes(nodes: list[_Node]) -> None:
    """Also wait for the etcd of each killed launch guard, which exits after the guard and holds no pid file lock."""
    guard_pids = filter(None, (node.process.get_pid() for node in nodes if node.role == "etcd"))
    etcd_start_times = {pid: get_start_time(pid) for guard_pid in guard_pids for pid in list_child_pids(guard_pid)}
    for node in nodes:
        node.process.send_signal(signal.SIGKILL)
    deadline = time.monotonic() + KILL_TIMEOUT
    while True:
        names = [node.process.name for node in nodes if node.process.get_pid() or node.process.is_exiting()]
        names += [f"pid {pid}" for pid, value in etcd_start_times.items() if value and get_start_time(pid) == value]
        if not names:
            return
        if time.monotonic() > deadline:
            raise UnavailableError(f"{', '.join(names)} did not exit within {KILL_TIMEOUT:g} s of SIGKILL")
        time.sleep(POLL_INTERVAL / 5)
