"""The launch guard: an etcd member never votes on the strength of its own disk.

If a quorum runs without this member, the guard removes the member, deletes its log, adds it as a learner and promotes
it once it has caught up. Otherwise `launch_policy` decides. The guard stores nothing: each attempt starts from what
etcd and the other guards report, so the guard can be killed at any step.
"""

import asyncio
import contextlib
import functools
import importlib.metadata
import logging
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import (
    EtcdMember,
    build_etcd_command,
    build_etcd_environment,
    get_etcd_directory,
    get_peer_url,
)
from wedgeline.cluster.files import sync_directory
from wedgeline.cluster.launch_policy import Action, MemberState, decide_launch
from wedgeline.cluster.probes import GetGuardReport, GuardEndpoint, GuardReport, get_guard_report, probe_nodes
from wedgeline.cluster.tether import tether_command
from wedgeline.config import ClusterConfig, Role
from wedgeline.errors import AuthenticationError, ConfigurationError, UnavailableError
from wedgeline.protocol.codec import PREFIX_SIZE, decode_length, decode_message, encode_message
from wedgeline.transport.connection import describe_error
from wedgeline.transport.listener import Listener, receive_exactly

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL = 0.05
MAX_POLL_INTERVAL = 1.0
STATUS_TIMEOUT = 0.5
_MAX_REQUEST_SIZE = 1024
_request_decoder = msgspec.msgpack.Decoder(GetGuardReport)


class LaunchGuard:
    """The constructor binds `guard_port`, which also keeps a second guard away from the data directory."""

    def __init__(self, config: ClusterConfig, node_name: str, binary: Path, bootstrap_marker: Path) -> None:
        self._config, self._binary, self._bootstrap_marker = config, binary, bootstrap_marker
        self._node = config.get_registry_node(node_name)
        self._credential = config.load_credential()
        self._names = {get_peer_url(node): node.name for node in config.registry_nodes}
        self._peers = [EtcdMember(config, node) for node in config.registry_nodes if node != self._node]
        self._member = EtcdMember(config, self._node)
        self._version = importlib.metadata.version("wedgeline")
        self._process: subprocess.Popen[bytes] | None = None
        self._is_running = self._has_served = self._needs_operator = False
        self._wait_reason: str | None = None
        self._failure_count = 0
        self._node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        endpoint = GuardEndpoint.create(self._node)
        self._listener = Listener(
            endpoint.name, self._node.bind_host, endpoint.port, self._credential, self._answer_request
        )
        for port in (self._node.etcd_client_port, self._node.etcd_peer_port):
            _check_port_is_free(self._node.bind_host, port)

    async def serve_reports(self) -> None:
        await self._listener.serve_forever()

    async def supervise_etcd(self, exit_if_killed: bool) -> None:
        """Launch etcd whenever that is safe. With `exit_if_killed`, raise if a signal ends it."""
        while True:
            exit_status = await self.run_etcd(await self._wait_for_launch())
            if exit_status < 0 and exit_if_killed:
                raise UnavailableError(f"the etcd of {self._node.name} ended with {signal.Signals(-exit_status).name}")
            self._failure_count = 0 if self._has_served else self._failure_count + 1
            logger.warning("etcd exited", extra={"exit_status": exit_status, "failure_count": self._failure_count})
            await asyncio.sleep(min(self._failure_count * MIN_POLL_INTERVAL * 4, 5 * MAX_POLL_INTERVAL))

    async def run_etcd(self, command: list[str]) -> int:
        """Return the exit status. Cancellation kills etcd, which is as safe as stopping it."""
        self._is_running, self._has_served = True, False
        self._set_wait_reason(None)
        # The subprocess support of uvloop would run the fork handlers of gRPC; `Popen` uses vfork, which does not.
        process = subprocess.Popen(tether_command(command), env=build_etcd_environment(), start_new_session=True)
        self._process = process
        promotion = asyncio.create_task(self._become_voter())
        try:
            return await asyncio.to_thread(process.wait)
        finally:
            promotion.cancel()
            process.kill()
            process.wait()
            self._process, self._is_running = None, False

    async def find_quorum(self, peers: Iterable[EtcdMember] | None = None) -> tuple[EtcdMember, list[Any]] | None:
        """Return a peer that belongs to a running quorum, and the members of that quorum."""
        tasks = {asyncio.create_task(peer.list_members()): peer for peer in (self._peers if peers is None else peers)}
        try:
            while tasks:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                finished = {task: tasks.pop(task) for task in done}
                for task in [task for task in done if task.exception() is None]:
                    return finished[task], task.result()
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def _wait_for_launch(self) -> list[str]:
        interval = MIN_POLL_INTERVAL
        while True:
            try:
                if command := await self._prepare_launch():
                    return command
            except UnavailableError as error:
                self._set_wait_reason(str(error))
            await asyncio.sleep(interval)
            interval = min(interval * 1.05, MAX_POLL_INTERVAL)

    async def _prepare_launch(self) -> list[str] | None:
        """Return the command line of etcd, or None if it may not start yet."""
        reports = await self._get_peer_reports(include_log=False)
        # An etcd that has never had a leader accepts connections but does not answer, so a call to it would time out.
        peers = [peer for peer in self._peers if peer.node.name not in reports or reports[peer.node.name].has_served]
        if quorum := await self.find_quorum(peers):
            return await self._rejoin_as_learner(*quorum, present_names=set(reports))

        reports = await self._get_peer_reports(include_log=True)
        states = {url: reports[name].state for url, name in self._names.items() if name in reports}
        states[get_peer_url(self._node)] = await self._get_state(include_log=True)
        decision = decide_launch(get_peer_url(self._node), self._names, states)
        if decision.action in (Action.WAIT_FOR_ELECTION, Action.WAIT_FOR_OPERATOR):
            self._set_wait_reason(decision.reason, decision.action == Action.WAIT_FOR_OPERATOR)
            return None
        logger.info("starting etcd", extra={"action": decision.action.name, "reason": decision.reason})
        if decision.action == Action.START_EMPTY:
            self._delete_log()
            return self._build_command(decision.peer_urls)
        return self._build_command(self._names, is_new=decision.action == Action.BOOTSTRAP)

    async def _rejoin_as_learner(self, peer: EtcdMember, members: list[Any], present_names: set[str]) -> list[str]:
        own_url = get_peer_url(self._node)
        self._set_wait_reason(None)
        for member in members:
            name = self._names.get(member.peerURLs[0], member.name)
            # etcd admits one learner at a time, so one whose guard has died would block every other node.
            if name == self._node.name or (member.isLearner and name not in present_names):
                await peer.remove_member(member.ID)
        self._delete_log()
        members = await peer.add_learner(own_url)
        logger.info("starting etcd", extra={"action": "REJOIN_AS_LEARNER", "reason": "a quorum runs without it"})
        return self._build_command(member.peerURLs[0] for member in members)

    async def _become_voter(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status()
                self._has_served = True
                if not status.isLearner:
                    break
                if quorum := await self.find_quorum():
                    await self._promote_if_current(quorum[0], status.header.member_id)
            await asyncio.sleep(MIN_POLL_INTERVAL)
        logger.info("etcd is a voter")
        try:
            self._bootstrap_marker.unlink(missing_ok=True)
        except OSError as error:
            logger.warning("cannot delete the bootstrap marker", extra={"error": describe_error(error)})

    async def _promote_if_current(self, peer: EtcdMember, member_id: int) -> None:
        """etcd itself would promote a learner that has only 90% of the log."""
        commit_index = (await peer.get_status()).raftIndex
        await asyncio.sleep(MIN_POLL_INTERVAL)
        if (await self._member.get_status()).raftIndex >= commit_index:
            await peer.promote_learner(member_id)

    def _build_command(self, peer_urls: Iterable[str], is_new: bool = False) -> list[str]:
        names = {url: self._names.get(url, f"unconfigured-{index}") for index, url in enumerate(peer_urls)}
        return build_etcd_command(self._binary, self._config, self._node, names, is_new)

    def _delete_log(self) -> None:
        """Rename first, so that a crash leaves the whole log or none of it."""
        directory = get_etcd_directory(self._node)
        deleted_directory = directory.with_suffix(".deleted")
        shutil.rmtree(deleted_directory, ignore_errors=True)
        if directory.exists():
            directory.rename(deleted_directory)
            sync_directory(directory.parent)
            shutil.rmtree(deleted_directory)

    def _set_wait_reason(self, reason: str | None, needs_operator: bool = False) -> None:
        if reason is not None and reason != self._wait_reason:
            logger.warning("etcd is not started", extra={"reason": reason})
        self._wait_reason, self._needs_operator = reason, needs_operator

    async def _get_peer_reports(self, include_log: bool) -> dict[str, GuardReport]:
        probe = functools.partial(get_guard_report, include_log=include_log)
        return await asyncio.to_thread(probe_nodes, probe, [peer.node for peer in self._peers], self._credential)

    async def _get_state(self, include_log: bool) -> MemberState:
        log = None
        if include_log:
            try:
                log = await asyncio.to_thread(read_log_summary, get_etcd_directory(self._node))
            except OSError as error:  # Not the same as an empty disk: the node counts as absent.
                raise UnavailableError(f"cannot read {error.filename}: {describe_error(error)}") from None
        return MemberState(log, self._is_running, self._bootstrap_marker.exists(), self._failure_count)

    async def _answer_request(self, tcp_socket: socket.socket, role: Role) -> None:
        if role != Role.ADMIN:
            raise AuthenticationError("the launch guard needs the admin credential")
        length = decode_length(await receive_exactly(tcp_socket, PREFIX_SIZE), _MAX_REQUEST_SIZE)
        request = decode_message(_request_decoder, await receive_exactly(tcp_socket, length))
        status = None
        if self._is_running and self._has_served and not request.include_log:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status(STATUS_TIMEOUT)
        self._node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        report = GuardReport(
            version=self._version,
            state=await self._get_state(request.include_log),
            etcd_pid=self._process.pid if self._process else None,
            etcd_version=status.version if status else None,
            has_served=self._is_running and self._has_served,
            is_voter=status is not None and not status.isLearner,
            is_leader=status is not None and status.leader == status.header.member_id,
            wait_reason=self._wait_reason,
            needs_operator=self._needs_operator,
            free_bytes=shutil.disk_usage(self._node.data_directory).free,
        )
        await asyncio.get_running_loop().sock_sendall(tcp_socket, encode_message(report))


def _check_port_is_free(host: str, port: int) -> None:
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError as error:
        raise ConfigurationError(f"etcd cannot listen on {host}:{port}: {describe_error(error)}") from None
