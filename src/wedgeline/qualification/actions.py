"""Applies one fault to its nodes, undoes it, and waits for the cluster to recover."""

import contextlib
import errno
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from wedgeline.cluster.local import LocalCluster
from wedgeline.errors import InvalidRequestError, PreconditionError, UnavailableError
from wedgeline.protocol.placement import ReceiverState
from wedgeline.qualification import history
from wedgeline.qualification.context import POLL_SECONDS, Context, poll_until_no_error, retry_call
from wedgeline.qualification.copy_audit import wait_for_two_copies
from wedgeline.qualification.double_loss import recover_lost_frames
from wedgeline.qualification.nodes import EXIT_TIMEOUT, Node, ServerNode
from wedgeline.qualification.process_hooks import Conditions, apply_conditions
from wedgeline.qualification.scenario import Action, Fault, Peers, Target
from wedgeline.transport.connection import Endpoint

FLIP_COUNT = 16
BLOCK_SIZE = 4096


class AbortedError(Exception):
    """The runner is stopping."""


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


class ActionExecutor:
    """The caller holds the lock of each node that it passes."""

    def __init__(self, context: Context, cluster: LocalCluster | None, stopping: threading.Event) -> None:
        self._context = context
        self._scenario = context.scenario
        self._record = context.recorder.record
        self._cluster = cluster
        self._stopping = stopping
        self.servers = {status.name: ServerNode(cluster, status) for status in cluster.get_nodes()} if cluster else {}

    def sleep(self, seconds: float) -> None:
        if self._stopping.wait(max(seconds, 0)):
            raise AbortedError

    def wait_for_leader(self, target: Target) -> Node:
        assert self._cluster is not None
        deadline = time.monotonic() + self._scenario.checks.timeout
        while time.monotonic() < deadline:
            for status in self._cluster.get_nodes():
                if status.role == target and status.is_leader:
                    return self.servers[status.name]
            self.sleep(POLL_SECONDS)
        raise UnavailableError(f"no {target} became the leader within {self._scenario.checks.timeout:g} s")

    def apply_action(self, fault: Fault, nodes: list[Node], generator: random.Random) -> None:
        servers = [node for node in nodes if isinstance(node, ServerNode)]
        match fault.action:
            case Action.PAUSE:
                self._pause_nodes(nodes, fault.duration)
            case Action.KILL | Action.TERMINATE:
                with self._stop_nodes(nodes, signal.SIGKILL if fault.action == Action.KILL else signal.SIGTERM):
                    self.sleep(fault.duration)
            case Action.PARTITION:
                addresses = self._resolve_peers(fault.peers or generator.choice(list(Peers)), generator)
                self._hold_conditions(nodes, Conditions(blocked_addresses=addresses), fault.duration)
            case Action.READ_ERRORS:
                self._hold_conditions(nodes, Conditions(read_error_fraction=generator.choice([0.5, 1])), fault.duration)
            case Action.FULL_DISK:
                conditions = Conditions(write_errno=generator.choice([errno.ENOSPC, errno.EDQUOT]))
                self._hold_conditions(nodes, conditions, fault.duration)
            case Action.FLIP_BITS:
                flip_bits(servers[0].data_directory, generator)
                self.sleep(fault.duration)
            case Action.EMPTY_DISK | Action.DOUBLE_LOSS:
                with self._stop_nodes(nodes, signal.SIGKILL):
                    self._delete_disks(servers)
                    self.sleep(fault.duration)
                if fault.action == Action.DOUBLE_LOSS:
                    recover_lost_frames(self._context, [node.name for node in servers])
            case Action.OLD_DISK:
                self._roll_back_disk(fault, servers[0])
            case Action.DRAIN | Action.RETIRE:
                self._drain_receiver(fault, servers[0])

    def _pause_nodes(self, nodes: list[Node], duration: float) -> None:
        with contextlib.ExitStack() as stack:
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
                stack.callback(node.send_signal, signal.SIGCONT)
            self.sleep(duration)

    def _hold_conditions(self, nodes: list[Node], conditions: Conditions, duration: float) -> None:
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(apply_conditions(self._context.log_directory, node.name, conditions))
            self.sleep(duration)

    def _resolve_peers(self, peers: Peers, generator: random.Random) -> frozenset[tuple[str, int]]:
        config, status = self._context.client.config, retry_call(self._context.client.get_status)
        receivers = [receiver for receiver in status.receivers if receiver.state != ReceiverState.RETIRED]
        endpoints: dict[Peers, Sequence[Endpoint]] = {
            Peers.LEADER: [config.get_registry_node(status.coordinator)],
            Peers.REGISTRY: config.registry_nodes,
            Peers.ONE_RECEIVER: [generator.choice(receivers)],
            Peers.RECEIVERS: receivers,
            Peers.ALL: [*config.registry_nodes, *receivers],
        }
        return frozenset(
            (str(address[0]), endpoint.port)
            for endpoint in endpoints[peers]
            for *_, address in socket.getaddrinfo(endpoint.host, endpoint.port, socket.AF_INET)
        )

    def _delete_disks(self, nodes: list[ServerNode]) -> None:
        self._record(history.DisksLost([node.name for node in nodes], time.time()))
        for node in nodes:
            shutil.rmtree(node.data_directory)

    def _roll_back_disk(self, fault: Fault, node: ServerNode) -> None:
        directory = node.data_directory
        snapshot = directory.with_name(f"{directory.name}.snapshot")
        with self._stop_nodes([node], signal.SIGKILL):
            subprocess.run(["cp", "--archive", "--sparse=always", directory, snapshot], check=True)
        self.wait_for_recovery(fault, is_data_loss=False)
        self.sleep(fault.duration)
        with self._stop_nodes([node], signal.SIGKILL):
            self._record(history.DisksLost([node.name], time.time(), is_rollback=True))
            shutil.rmtree(directory)
            snapshot.rename(directory)

    def _drain_receiver(self, fault: Fault, node: ServerNode) -> None:
        client, timeout = self._context.client, self._scenario.checks.timeout

        def describe_unretired_state() -> str | None:
            self.sleep(0)
            receiver = next(entry for entry in retry_call(client.get_status).receivers if entry.name == node.name)
            if receiver.state == ReceiverState.RETIRED:
                return None
            return f"{node.name} is {receiver.state}, and {receiver.remaining_record_count} records remain"

        try:
            retry_call(lambda: client.drain_receiver(node.name))
        except PreconditionError:
            if self._scenario.cluster.capacity or self._scenario.random_faults:
                return  # The other receivers are full or down.
            raise
        if fault.action == Action.DRAIN:
            self.sleep(fault.duration)
            with contextlib.suppress(InvalidRequestError):  # It is retired already.
                retry_call(lambda: client.drain_receiver(node.name, cancel=True))
                return
        if problem := poll_until_no_error(describe_unretired_state, timeout):
            raise UnavailableError(f"{timeout:g} s after its drain began, {problem}")
        node.send_signal(signal.SIGKILL)
        self._delete_disks([node])
        node.replace_receiver()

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
            self.sleep(0)
            node.start()

    def wait_for_recovery(self, fault: Fault, is_data_loss: bool) -> None:
        assert self._cluster is not None
        timeout = self._scenario.checks.timeout
        if is_data_loss:
            self.sleep(1)  # Frames that were acknowledged just before the loss are reported by then.
            if problem := wait_for_two_copies(self._context, is_live=True):
                self._record(history.CopiesChecked(problem))
                raise UnavailableError(f"{timeout:g} s after {fault.action}, two copies are not restored: {problem}")
        deadline = time.monotonic() + timeout
        while fault.target == Target.ETCD and not self._is_etcd_healthy(self._cluster):
            if time.monotonic() > deadline:
                raise UnavailableError(f"{timeout:g} s after {fault.action}, etcd does not have three voters")
            self.sleep(POLL_SECONDS)

    def _is_etcd_healthy(self, cluster: LocalCluster) -> bool:
        # For a node that is running, `start_node` only reports why it is not a voter.
        if any(cluster.start_node(name) for name in self.servers if name.startswith(Target.ETCD)):
            return False
        return all(retry_call(self._context.client.get_status).registry_nodes.values())
