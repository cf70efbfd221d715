"""The processes that faults act on: the clients of this host, and the servers of a local cluster."""

import signal
import sys
import threading
import time
from abc import ABC, abstractmethod
from pathlib import Path

from wedgeline.cluster.local import WEDGELINE_COMMAND, LocalCluster, NodeStatus
from wedgeline.cluster.node_process import NodeProcess
from wedgeline.config import CLUSTER_VARIABLE
from wedgeline.qualification.processor import LOG_VARIABLE, PROCESSOR_NAME
from wedgeline.qualification.scenario import Scenario

SCENARIO_FILE = "scenario.toml"
EXIT_TIMEOUT = 60.0


class Node(ABC):
    """Whoever stops the process holds `lock` until it runs again, or clears `should_run`."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.lock = threading.Lock()
        self.should_run = False

    @abstractmethod
    def start(self) -> None: ...

    @abstractmethod
    def send_signal(self, signal_number: int) -> None: ...

    @abstractmethod
    def is_running(self) -> bool: ...

    def wait_for_exit(self) -> bool:
        deadline = time.monotonic() + EXIT_TIMEOUT
        while self.is_running():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.02)
        return True


class ServerNode(Node):
    def __init__(self, cluster: LocalCluster, status: NodeStatus) -> None:
        super().__init__(status.name)
        self.should_run = True
        self.data_directory = status.data_directory
        self.process = NodeProcess(cluster.directory, status.name)
        self._cluster = cluster

    def start(self) -> None:
        self._cluster.start_node(self.name)

    def send_signal(self, signal_number: int) -> None:
        self._cluster.signal_node(self.name, signal_number)

    def is_running(self) -> bool:
        return self.process.get_pid() is not None


class ClientNode(Node):
    """`role` is worker, sender, reader or lease-client."""

    def __init__(
        self, role: str, index: int, scenario: Scenario, qualification_name: str, cluster_file: Path, directory: Path
    ) -> None:
        super().__init__(f"{role}-{index}")
        self.role, self.index = role, index
        self.process = NodeProcess(directory, self.name)
        self._scenario, self._qualification_name = scenario, qualification_name
        self._cluster_file, self._directory = cluster_file, directory
        self._has_started = self.process.log_path.exists()  # True if an earlier `record` command was killed.

    def start(self) -> None:
        log_file = str(self.process.log_path)
        command = ["env", f"{CLUSTER_VARIABLE}={self._cluster_file}", f"{LOG_VARIABLE}={log_file}"]
        if self.role == "worker":
            command += [*WEDGELINE_COMMAND, "worker", "--processor", PROCESSOR_NAME, "--name", self.name]
            command += ["--slots", str(self._scenario.list_workers()[self.index].slots)]
            command += ["--lease-duration", f"{self._scenario.processing.lease_duration:f}"]
        else:
            resume_time = time.time() if self._has_started else 0
            command += [sys.executable, "-m", "wedgeline.qualification.role_main", str(self._directory / SCENARIO_FILE)]
            command += [self._qualification_name, self.role, str(self.index), str(resume_time), log_file]
        self.process.start(command, has_parent_death_signal=True)
        self._has_started = self.should_run = True

    def send_signal(self, signal_number: int) -> None:
        self.process.send_signal(signal_number)

    def is_running(self) -> bool:
        return self.process.get_pid() is not None


def kill_nodes(nodes: list[ClientNode]) -> None:
    for node in nodes:
        node.should_run = False
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.wait_for_exit()
