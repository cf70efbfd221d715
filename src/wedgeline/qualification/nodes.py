"""The processes that faults act on: the clients of this host, and the servers of a local cluster."""

import contextlib
import os
import signal
import sys
import threading
import time
from abc import ABC, abstractmethod
from pathlib import Path

from wedgeline.cluster.local import WEDGELINE_COMMAND, LocalCluster, NodeStatus
from wedgeline.cluster.node_process import NodeProcess
from wedgeline.config import CLUSTER_VARIABLE
from wedgeline.qualification.context import Context
from wedgeline.qualification.process_hooks import clear_conditions, get_hook_variables
from wedgeline.qualification.processor import LOG_VARIABLE, PROCESSOR_NAME
from wedgeline.qualification.scenario import Action

SCENARIO_FILE = "scenario.toml"
EXIT_TIMEOUT = 60.0


class Node(ABC):
    """Whoever stops the process holds `lock` until it runs again, or clears `should_run`."""

    def __init__(self, name: str, directory: Path) -> None:
        self.name = name
        self.process = NodeProcess(directory, name)
        self.lock = threading.Lock()
        self.should_run = False

    @abstractmethod
    def start(self) -> None: ...

    @abstractmethod
    def send_signal(self, signal_number: int) -> None: ...

    def is_running(self) -> bool:
        return self.process.get_pid() is not None

    def wait_for_exit(self) -> bool:
        deadline = time.monotonic() + EXIT_TIMEOUT
        while self.is_running():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.02)
        return True


class ServerNode(Node):
    def __init__(self, cluster: LocalCluster, status: NodeStatus) -> None:
        super().__init__(status.name, cluster.directory)
        self.should_run = True
        self.data_directory = status.data_directory
        self._cluster = cluster

    def start(self) -> None:
        self._cluster.start_node(self.name)

    def replace_receiver(self) -> None:
        """Start a new receiver, which gets the faults of this retired one from now on."""
        self.name = self._cluster.add_receiver()
        self.data_directory = self._cluster.config.get_receiver(self.name).data_directories[0]
        self.process = NodeProcess(self._cluster.directory, self.name)

    def send_signal(self, signal_number: int) -> None:
        self._cluster.signal_node(self.name, signal_number)


class ClientNode(Node):
    """`role` is worker, archiver, sender, reader or lease-client."""

    def __init__(self, role: str, index: int, context: Context) -> None:
        super().__init__(f"{role}-{index}", context.output_directory)
        self.role, self.index = role, index
        self._context = context
        # The log exists already if an earlier `record` command was killed.
        self._has_started = self.process.log_path.exists()
        clear_conditions(context.log_directory, self.name)

    def start(self) -> None:
        context, scenario = self._context, self._context.scenario
        log_file = str(self.process.log_path)
        command = ["env", f"{CLUSTER_VARIABLE}={context.cluster_file}", f"{LOG_VARIABLE}={log_file}"]
        if scenario.has_action(Action.PARTITION, self.role):
            command += get_hook_variables(context.log_directory, has_proxy=True, node_name=self.name)
        if self.role == "worker":
            command += [*WEDGELINE_COMMAND, "worker", "--processor", PROCESSOR_NAME, "--name", self.name]
            command += ["--slots", str(scenario.list_workers()[self.index].slots)]
            command += ["--lease-duration", f"{scenario.processing.lease_duration:f}"]
        elif self.role == "archiver":
            command += [*WEDGELINE_COMMAND, "archive", str(context.archive_directory)]
            command += ["--slots", str(scenario.archivers.slots), "--keep", scenario.archivers.keep]
            command += ["--release"] if scenario.archivers.release else []
        else:
            resume_time = time.time() if self._has_started else 0
            command += [sys.executable, "-m", "wedgeline.qualification.role_main"]
            command += [str(context.output_directory / SCENARIO_FILE), context.name, self.role, str(self.index)]
            command += [str(resume_time), log_file]
        self.process.start(command, has_parent_death_signal=True)
        self._has_started = self.should_run = True

    def send_signal(self, signal_number: int) -> None:
        if self.role != "archiver":
            self.process.send_signal(signal_number)
        elif pid := self.process.get_pid():  # Its slots do the work. It leads their process group.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)


def kill_nodes(nodes: list[ClientNode]) -> None:
    for node in nodes:
        node.should_run = False
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.wait_for_exit()
