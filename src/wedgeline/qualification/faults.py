"""Plans faults from the seed, and injects those whose target runs on this host.

Faults stay within the fault model: after a receiver loses data, no other one does until everything has two copies
again, and a fault on etcd starts only when all three members answer.
"""

import contextlib
import functools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from wedgeline.cluster.local import LocalCluster
from wedgeline.config import Seconds
from wedgeline.errors import UnavailableError
from wedgeline.qualification import history
from wedgeline.qualification.audit import wait_for_two_copies
from wedgeline.qualification.context import POLL_SECONDS, Context, retry_call
from wedgeline.qualification.nodes import EXIT_TIMEOUT, ClientNode, Node, ServerNode
from wedgeline.qualification.scenario import (
    CLIENT_TARGETS,
    PROCESS_ACTIONS,
    VALID_ACTIONS,
    Action,
    Fault,
    Scenario,
    Target,
)
from wedgeline.qualification.worker_log import is_processing

FLIP_COUNT = 16
BLOCK_SIZE = 4096
LEASE_WAIT_SECONDS = 10.0


class AbortedError(Exception):
    """The runner is stopping."""


def draw_faults(scenario: Scenario, sequence_index: int) -> list[Fault]:
    """Return one sequence of `scenario.random_faults`. Every host draws the same one."""
    settings = scenario.random_faults[sequence_index]
    generator = random.Random(f"{scenario.seed}/faults/{sequence_index}")
    faults: list[Fault] = []
    end_time = 0.0
    while (at := end_time + settings.mean_interval * generator.uniform(0.5, 1.5)) < scenario.load_seconds:
        action = generator.choice(settings.actions or VALID_ACTIONS[settings.target])
        duration = Seconds(settings.max_duration * generator.random())
        is_leader = settings.target in (Target.COORDINATOR, Target.ETCD) and generator.random() < 0.5
        faults.append(
            Fault(
                at=Seconds(at),
                action=action,
                target=settings.target,
                node="leader" if is_leader else "any",
                duration=duration,
            )
        )
        end_time = at + duration
    return faults


def flip_bits(directory: Path, generator: random.Random) -> int:
    """Flip one bit in each of up to `FLIP_COUNT` written blocks of the files under `directory`. Return the count."""
    sizes = {}
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and (size := path.stat().st_size) > 4 * BLOCK_SIZE:
                sizes[path] = size
    flip_count = 0
    for path in generator.choices(list(sizes), list(sizes.values()), k=8 * FLIP_COUNT) if sizes else []:
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            offset = generator.randrange(sizes[path])
            data = os.pread(file.fileno(), 16, offset)
            if any(data) and flip_count < FLIP_COUNT:  # Zeros are preallocated space.
                os.pwrite(file.fileno(), bytes([data[0] ^ 1 << generator.randrange(8)]), offset)
                os.fsync(file.fileno())
                flip_count += 1
    return flip_count


class FaultInjector:
    """Without a local `cluster`, it injects only the faults on `clients`."""

    def __init__(
        self, context: Context, clients: list[ClientNode], cluster: LocalCluster | None, stopping: threading.Event
    ) -> None:
        self._context, self._scenario, self._record = context, context.scenario, context.recorder.record
        self._cluster, self._stopping = cluster, stopping
        self._clients = {node.name: node for node in clients}
        self.servers = {status.name: ServerNode(cluster, status) for status in cluster.get_nodes()} if cluster else {}
        self._disk_lock, self._etcd_lock = threading.Lock(), threading.Lock()
        self.descriptions: list[str] = []  # Of the faults that have started.

    def list_tasks(self, origin_time: float) -> list[Callable[[], None]]:
        """Return functions to run concurrently. Each returns when its faults are undone."""
        tasks: list[Callable[[], None]] = []
        for index, fault in enumerate(self._scenario.faults):
            generator = random.Random(f"{self._scenario.seed}/fault/{index}")
            if self._list_candidates(fault, random.Random(f"{self._scenario.seed}/fault/{index}")):
                self._record(history.FaultPlanned(f"{fault.action} {fault.target}"))
                tasks.append(functools.partial(self._inject_fault, fault, origin_time, generator))
        tasks += [
            functools.partial(self._inject_sequence, index, origin_time)
            for index in range(len(self._scenario.random_faults))
        ]
        return tasks + [
            functools.partial(self._schedule_group, index, origin_time) for index in range(len(self._scenario.workers))
        ]

    def _sleep(self, seconds: float) -> None:
        if self._stopping.wait(max(seconds, 0)):
            raise AbortedError

    @contextlib.contextmanager
    def _record_fault(self, description: str, detail: str) -> Iterator[None]:
        start_time = time.time()
        self.descriptions.append(f"{description}: {detail}")
        yield
        self._record(history.FaultInjected(description, start_time, time.time(), detail))

    def _schedule_group(self, group_index: int, origin_time: float) -> None:
        group = self._scenario.workers[group_index]
        first_index = sum(earlier.count for earlier in self._scenario.workers[:group_index])
        names = [f"worker-{index}" for index in range(first_index, first_index + group.count)]
        workers = [self._clients[name] for name in names if name in self._clients]
        if workers and group.start is not None:
            self._sleep(origin_time + group.start - time.time())
            with self._record_fault("join worker", f"{len(workers)} processes"):
                for worker in workers:
                    with worker.lock:
                        worker.start()
        if workers and group.stop is not None:
            self._sleep(origin_time + group.stop - time.time())
            with self._record_fault("leave worker", f"{len(workers)} processes"):
                for worker in workers:
                    with worker.lock:
                        worker.should_run = False
                        worker.send_signal(signal.SIGTERM)

    def _inject_sequence(self, sequence_index: int, origin_time: float) -> None:
        settings = self._scenario.random_faults[sequence_index]
        for index, fault in enumerate(draw_faults(self._scenario, sequence_index)):
            if time.time() < origin_time + fault.at + settings.mean_interval:  # Else the last recovery took its turn.
                generator = random.Random(f"{self._scenario.seed}/faults/{sequence_index}/{index}")
                self._inject_fault(fault, origin_time, generator)

    def _list_candidates(self, fault: Fault, generator: random.Random) -> list[Node]:
        """Return the nodes of this host that the fault selects. For "leader", any node of the target."""
        indexes = list(range(self._scenario.get_node_count(fault.target)))
        if fault.target == Target.WORKER:
            groups = self._scenario.list_workers()
            indexes = [i for i in indexes if (groups[i].start or 0) <= fault.at < (groups[i].stop or fault.at + 1)]
        if isinstance(fault.node, int):
            indexes = [fault.node]
        elif fault.node != "all":
            indexes = generator.sample(indexes, min(len(indexes), 1))
        nodes: dict[str, Node] = {**self._clients, **self.servers}
        return [nodes[name] for index in indexes if (name := f"{fault.target}-{index}") in nodes]

    def _inject_fault(self, fault: Fault, origin_time: float, generator: random.Random) -> None:
        nodes = self._list_candidates(fault, generator)
        if not nodes:
            return
        self._sleep(origin_time + fault.at - time.time())
        with contextlib.ExitStack() as stack:
            is_data_loss = fault.target == Target.RECEIVER and fault.action not in PROCESS_ACTIONS
            if is_data_loss:
                stack.enter_context(self._disk_lock)
            if fault.target == Target.ETCD:
                stack.enter_context(self._etcd_lock)
            if fault.node == "leader":
                nodes = [self._wait_for_leader(fault.target)]
            elif fault.node == "any" and fault.target == Target.WORKER:
                nodes = [self._wait_for_busy_worker() or nodes[0]]
            for node in nodes:
                stack.enter_context(node.lock)
            nodes = [node for node in nodes if node.should_run]
            detail = f"{', '.join(node.name for node in nodes)} for {fault.duration:.1f} s"
            if nodes:
                with self._record_fault(f"{fault.action} {fault.target}", detail):
                    self._apply_action(fault, nodes, generator)
            if fault.target not in CLIENT_TARGETS:
                self._wait_for_recovery(fault, is_data_loss)

    def _wait_for_leader(self, target: Target) -> Node:
        assert self._cluster is not None
        deadline = time.monotonic() + self._scenario.checks.timeout
        while time.monotonic() < deadline:
            for status in self._cluster.get_nodes():
                if status.role == target and status.is_leader:
                    return self.servers[status.name]
            self._sleep(POLL_SECONDS)
        raise UnavailableError(f"no {target} became the leader within {self._scenario.checks.timeout:g} s")

    def _wait_for_busy_worker(self) -> Node | None:
        deadline = time.monotonic() + LEASE_WAIT_SECONDS
        while time.monotonic() < deadline:
            for node in self._clients.values():
                is_available = node.role == "worker" and node.should_run and not node.lock.locked()
                if is_available and is_processing(node.process.log_path):
                    return node
            self._sleep(0.01)
        return None

    def _apply_action(self, fault: Fault, nodes: list[Node], generator: random.Random) -> None:
        if fault.action == Action.PAUSE:
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            try:
                self._sleep(fault.duration)
            finally:
                for node in nodes:
                    node.send_signal(signal.SIGCONT)
        elif fault.action in PROCESS_ACTIONS:
            signal_number = signal.SIGKILL if fault.action == Action.KILL else signal.SIGTERM
            with self._stop_nodes(nodes, signal_number):
                self._sleep(fault.duration)
        else:
            assert isinstance(nodes[0], ServerNode)
            self._damage_disk(fault, nodes[0], generator)

    def _damage_disk(self, fault: Fault, node: ServerNode, generator: random.Random) -> None:
        directory = node.data_directory
        if fault.action == Action.FLIP_BITS:
            flip_bits(directory, generator)
            self._sleep(fault.duration)
        elif fault.action == Action.EMPTY_DISK:
            with self._stop_nodes([node], signal.SIGKILL):
                shutil.rmtree(directory)
                self._sleep(fault.duration)
        else:
            snapshot = directory.with_name(f"{directory.name}.snapshot")
            with self._stop_nodes([node], signal.SIGKILL):
                subprocess.run(["cp", "--archive", "--sparse=always", directory, snapshot], check=True)
            if fault.target == Target.ETCD:
                self._wait_for_recovery(fault, is_data_loss=False)
            self._sleep(fault.duration)
            with self._stop_nodes([node], signal.SIGKILL):
                shutil.rmtree(directory)
                snapshot.rename(directory)

    @contextlib.contextmanager
    def _stop_nodes(self, nodes: list[Node], signal_number: int) -> Iterator[None]:
        """Stop the nodes for the duration of the block."""
        for node in nodes:
            node.send_signal(signal_number)
        for node in nodes:
            if not node.wait_for_exit():
                raise UnavailableError(f"{node.name} is still running {EXIT_TIMEOUT:g} s after signal {signal_number}")
        yield
        for node in nodes:
            self._sleep(0)
            node.start()

    def _wait_for_recovery(self, fault: Fault, is_data_loss: bool) -> None:
        assert self._cluster is not None
        timeout = self._scenario.checks.timeout
        if is_data_loss:
            self._sleep(1)  # Frames that were acknowledged just before the loss are reported by then.
            if problem := wait_for_two_copies(self._context, self._cluster.config_path, is_live=True):
                self._record(history.CopiesChecked(problem))
                raise UnavailableError(f"{timeout:g} s after {fault.action}, two copies are not restored: {problem}")
        deadline = time.monotonic() + timeout
        while fault.target == Target.ETCD and not self._is_etcd_healthy(self._cluster):
            if time.monotonic() > deadline:
                raise UnavailableError(f"{timeout:g} s after {fault.action}, etcd does not have three voters")
            self._sleep(POLL_SECONDS)

    def _is_etcd_healthy(self, cluster: LocalCluster) -> bool:
        # For a node that is running, `start_node` only reports why it is not a voter.
        if any(cluster.start_node(name) for name in self.servers if name.startswith(Target.ETCD)):
            return False
        return all(retry_call(self._context.client.get_status).registry_nodes.values())
