"""Plans faults from the seed, and injects those whose target runs on this host.

Faults stay within the fault model, except for a double loss: after a receiver loses data, no other one does until
everything has two copies again, and a fault on etcd starts only when all three members answer.
"""

import contextlib
import functools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from wedgeline.cluster.local import LocalCluster
from wedgeline.config import Seconds
from wedgeline.qualification import history
from wedgeline.qualification.actions import ActionExecutor
from wedgeline.qualification.context import Context
from wedgeline.qualification.log_events import is_processing
from wedgeline.qualification.nodes import ClientNode, Node
from wedgeline.qualification.scenario import (
    CLIENT_TARGETS,
    TRANSIENT_ACTIONS,
    Action,
    Fault,
    Scenario,
    Target,
)

LEASE_WAIT_SECONDS = 10.0


def draw_faults(scenario: Scenario, sequence_index: int) -> list[Fault]:
    """Return one sequence of `scenario.random_faults`. Every host draws the same one."""
    settings = scenario.random_faults[sequence_index]
    generator = random.Random(f"{scenario.seed}/faults/{sequence_index}")
    faults: list[Fault] = []
    end_time = 0.0
    while (at := end_time + settings.mean_interval * generator.uniform(0.5, 1.5)) < scenario.load_seconds:
        action = generator.choice(settings.list_actions())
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


class FaultInjector:
    """Without a local `cluster`, it injects only the faults on `clients`."""

    def __init__(
        self, context: Context, clients: list[ClientNode], cluster: LocalCluster | None, stopping: threading.Event
    ) -> None:
        self._context, self._scenario, self._record = context, context.scenario, context.recorder.record
        self._executor = ActionExecutor(context, cluster, stopping)
        self._sleep = self._executor.sleep
        self._clients = {node.name: node for node in clients}
        self.servers = self._executor.servers
        self._disk_lock, self._etcd_lock = threading.Lock(), threading.Lock()
        self.descriptions: list[str] = []  # Each fault that has started has a description.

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
                if fault.action == Action.DOUBLE_LOSS:  # It has blocked the driver.
                    self._sleep(settings.mean_interval / 2)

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
            is_data_loss = fault.target == Target.RECEIVER and fault.action not in TRANSIENT_ACTIONS
            if fault.action == Action.DOUBLE_LOSS:
                stack.enter_context(self._context.double_loss_lock)
            if is_data_loss:
                stack.enter_context(self._disk_lock)
            if fault.target == Target.ETCD:
                stack.enter_context(self._etcd_lock)
            if fault.node == "leader":
                nodes = [self._executor.wait_for_leader(fault.target)]
            elif fault.node == "any" and fault.target == Target.WORKER:
                nodes = [self._wait_for_busy_worker() or nodes[0]]
            locked_nodes = nodes
            if fault.action == Action.DOUBLE_LOSS:  # Every other receiver stays up, so that the loss can be measured.
                locked_nodes = self._list_candidates(replace(fault, action=Action.KILL, node="all"), generator)
                nodes = [nodes[0], generator.choice([node for node in locked_nodes if node is not nodes[0]])]
            for node in locked_nodes:
                stack.enter_context(node.lock)
            nodes = [node for node in nodes if node.should_run]
            detail = f"{', '.join(node.name for node in nodes)} for {fault.duration:.1f} s"
            if nodes:
                with self._record_fault(f"{fault.action} {fault.target}", detail):
                    self._executor.apply_action(fault, nodes, generator)
            if fault.target not in CLIENT_TARGETS:
                self._executor.wait_for_recovery(fault, is_data_loss)

    def _wait_for_busy_worker(self) -> Node | None:
        deadline = time.monotonic() + LEASE_WAIT_SECONDS
        while time.monotonic() < deadline:
            for node in self._clients.values():
                is_available = node.role == "worker" and node.should_run and not node.lock.locked()
                if is_available and is_processing(node.process.log_path):
                    return node
            self._sleep(0.01)
        return None
