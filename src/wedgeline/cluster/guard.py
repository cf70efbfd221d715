"""The launch guard: an etcd member never votes on the strength of its own disk.

If a quorum runs without this member, the guard removes the member, deletes its log, adds it as a learner and promotes
it once it has caught up. Otherwise `launch_policy` decides. The guard stores nothing: each attempt starts from what
etcd and the other guards report, so the guard can be killed at any step.

It changes neither the log nor the membership before the executable has passed a trial launch, and has a version that
fits the data. Otherwise it ends with a `ConfigurationError`.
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

from wedgeline.cluster.etcd_binary import EtcdBinary, inspect_etcd_binary, parse_version
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import (
    EtcdMember,
    build_etcd_command,
    find_quorum,
    get_etcd_directory,
    get_peer_url,
    start_etcd,
)
from wedgeline.cluster.etcd_trial import run_etcd_trial
from wedgeline.cluster.files import find_existing_ancestor
from wedgeline.cluster.guard_messages import (
    GetGuardReport,
    GuardEndpoint,
    GuardReport,
    PermitBootstrap,
    QuorumRebuilt,
    RebuildQuorum,
    guard_request_decoder,
)
from wedgeline.cluster.hosts import listen_on
from wedgeline.cluster.launch_policy import Action, MemberState, decide_launch
from wedgeline.cluster.probes import get_guard_report, probe_nodes
from wedgeline.cluster.quorum_rebuild import rebuild_quorum
from wedgeline.cluster.tasks import run_until_first_ends
from wedgeline.config import ClusterConfig, Role
from wedgeline.errors import AuthenticationError, ConfigurationError, UnavailableError, WedgelineError
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.messages import Failure, Message
from wedgeline.rpc.framing import read_message
from wedgeline.storage.directory import describe_missing_disk
from wedgeline.storage.files import sync_directory
from wedgeline.transport.connection import describe_error
from wedgeline.transport.listener import Listener

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL = 0.05
MAX_POLL_INTERVAL = 1.0
RELAUNCH_DELAY = 0.2  # For each consecutive failure.
MAX_RELAUNCH_DELAY = 5.0
STATUS_TIMEOUT = 0.5
_MAX_REQUEST_SIZE = 1024


class LaunchGuard:
    """The constructor binds `guard_port`, which also keeps a second guard away from the data directory."""

    def __init__(self, config: ClusterConfig, node_name: str, binary: EtcdBinary, bootstrap_marker: Path) -> None:
        self._config = config
        self._binary = binary
        self._bootstrap_marker = bootstrap_marker
        self._node = config.get_registry_node(node_name)
        self._credential = config.load_credential()
        self._names = {get_peer_url(node): node.name for node in config.registry_nodes}
        self._peers = [EtcdMember(config, node) for node in config.registry_nodes if node != self._node]
        self._member = EtcdMember(config, self._node)
        self._version = importlib.metadata.version("wedgeline")
        self._process: subprocess.Popen[bytes] | None = None
        self._is_rebuilding = self._has_served = self._needs_operator = False
        self._is_bootstrap_permitted = False
        self._wait_reason: str | None = None
        self._failure_count = 0
        self._binary_change_time: int | None = None  # Of the executable that passed the trial for the next launch.
        self._launch_lock = asyncio.Lock()  # Held by whatever may start etcd or change its directory.
        self._rebuild_requested = asyncio.Event()
        if problem := describe_missing_disk(find_existing_ancestor(self._node.data_directory)):
            raise ConfigurationError(problem)
        self._node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        endpoint = GuardEndpoint.create(self._node)
        self._listener = Listener(
            endpoint.name, self._node.bind_host, endpoint.port, self._credential, self._answer_request
        )
        for port in (self._node.etcd_client_port, self._node.etcd_peer_port):
            listen_on(self._node.bind_host, port).close()

    async def serve_reports(self) -> None:
        await self._listener.serve_forever()

    async def supervise_etcd(self, exit_if_killed: bool) -> None:
        """Launch etcd whenever that is safe. With `exit_if_killed`, raise if a signal ends it."""
        while True:
            async with self._launch_lock:
                await run_until_first_ends(self._launch_etcd(exit_if_killed), self._rebuild_requested.wait())

    async def _launch_etcd(self, exit_if_killed: bool) -> None:
        exit_status = await self._run_etcd(await self._wait_for_launch())
        if exit_status < 0 and exit_if_killed:
            raise UnavailableError(f"the etcd of {self._node.name} ended with {signal.Signals(-exit_status).name}")
        self._failure_count = 0 if self._has_served else self._failure_count + 1
        logger.warning("etcd exited", extra={"exit_status": exit_status, "failure_count": self._failure_count})
        await asyncio.sleep(min(self._failure_count * RELAUNCH_DELAY, MAX_RELAUNCH_DELAY))

    async def _run_etcd(self, command: list[str]) -> int:
        self._set_wait_reason(None)
        with start_etcd(command) as process:
            self._process = process
            self._has_served = False
            promotion = asyncio.create_task(self._become_voter())
            try:
                return await asyncio.to_thread(process.wait)
            finally:
                promotion.cancel()
                self._process = None

    async def _rebuild_quorum(self, seen_epoch: int) -> QuorumRebuilt:
        self._rebuild_requested.set()
        async with self._launch_lock:
            self._rebuild_requested.clear()
            logger.warning("rebuilding the quorum from this member alone, as an operator asked")
            self._is_rebuilding = True
            try:
                return QuorumRebuilt(await rebuild_quorum(self._binary, self._config, self._node, seen_epoch))
            except OSError as error:
                raise UnavailableError(f"{self._node.name} could not rebuild the quorum: {error}") from None
            finally:
                self._is_rebuilding = False

    async def _wait_for_launch(self) -> list[str]:
        interval = MIN_POLL_INTERVAL
        self._binary_change_time = None
        while True:
            await self._check_binary()
            try:
                if command := await self._prepare_launch():
                    return command
            except UnavailableError as error:
                self._set_wait_reason(str(error))
            await asyncio.sleep(interval)
            interval = min(interval * 1.05, MAX_POLL_INTERVAL)

    async def _check_binary(self) -> None:
        """A package upgrade can replace the executable while the guard runs or waits."""
        with contextlib.suppress(OSError):  # `inspect_etcd_binary` reports a missing file.
            if self._binary.path.stat().st_ctime_ns == self._binary_change_time:
                return
        self._binary = await asyncio.to_thread(inspect_etcd_binary, self._binary.path)
        if get_etcd_directory(self._node).exists() or self._failure_count:
            await run_etcd_trial(self._binary, self._config, self._node)
        self._binary_change_time = self._binary.path.stat().st_ctime_ns

    async def _prepare_launch(self) -> list[str] | None:
        """Return the command line of etcd, or None if it may not start yet."""
        reports = await self._get_peer_reports(include_log=False)
        # An etcd that has never had a leader accepts connections but does not answer, so a call to it would time out.
        peers = [peer for peer in self._peers if peer.node.name not in reports or reports[peer.node.name].has_served]
        if quorum := await find_quorum(peers):
            return await self._rejoin_as_learner(*quorum, present_names=set(reports))

        reports = await self._get_peer_reports(include_log=True)
        states = {url: reports[name].state for url, name in self._names.items() if name in reports}
        states[get_peer_url(self._node)] = await self._get_state(include_log=True)
        decision = decide_launch(get_peer_url(self._node), self._names, states)
        if decision.action in (Action.WAIT_FOR_ELECTION, Action.WAIT_FOR_OPERATOR):
            self._set_wait_reason(decision.reason, decision.action == Action.WAIT_FOR_OPERATOR)
            return None
        versions = {url: state.log.cluster_version if state.log else () for url, state in states.items()}
        newest_url = max(versions, key=versions.__getitem__)
        if versions[newest_url]:
            self._binary.check_compatible(versions[newest_url], f"the log of {self._names[newest_url]}")
        logger.info("starting etcd", extra={"action": decision.action.name, "reason": decision.reason})
        if decision.action == Action.START_EMPTY:
            self._delete_log()
            return self._build_command(decision.peer_urls)
        return self._build_command(self._names, is_new=decision.action == Action.BOOTSTRAP)

    async def _rejoin_as_learner(self, peer: EtcdMember, members: list[Any], present_names: set[str]) -> list[str]:
        own_url = get_peer_url(self._node)
        self._set_wait_reason(None)
        await self._check_quorum_version(members)
        for member in members:
            name = self._names.get(member.peerURLs[0], member.name)
            # etcd admits one learner at a time, so one whose guard has died would block every other node.
            if name == self._node.name or (member.isLearner and name not in present_names):
                await peer.remove_member(member.ID)
        self._delete_log()
        members = await peer.add_learner(own_url)
        logger.info("starting etcd", extra={"action": "REJOIN_AS_LEARNER", "reason": "a quorum runs without it"})
        return self._build_command(member.peerURLs[0] for member in members)

    async def _check_quorum_version(self, members: list[Any]) -> None:
        """Once this member is removed, etcd raises the cluster version to the oldest version among the others."""
        peer_urls = {member.peerURLs[0] for member in members if not member.isLearner}
        calls = [peer.get_status() for peer in self._peers if get_peer_url(peer.node) in peer_urls]
        statuses = await asyncio.gather(*calls, return_exceptions=True)
        versions = [parse_version(status.version) for status in statuses if not isinstance(status, BaseException)]
        if not versions:
            raise UnavailableError("no member of the quorum has reported its version")
        self._binary.check_compatible(min(versions), "the running quorum")

    async def _become_voter(self) -> None:
        await run_until_first_ends(self._wait_until_voter(), self._promote_when_current())
        logger.info("etcd is a voter")
        self._is_bootstrap_permitted = False
        try:
            self._bootstrap_marker.unlink(missing_ok=True)
        except OSError as error:
            logger.warning("cannot delete the bootstrap marker", extra={"error": describe_error(error)})

    async def _wait_until_voter(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status()
                self._has_served = True
                if not status.isLearner:
                    return
            await asyncio.sleep(MIN_POLL_INTERVAL)

    async def _promote_when_current(self) -> None:
        """Promote this member, if it is a learner, once its log holds what was committed a moment ago.

        etcd itself would promote a learner with 90% of the log, or with none. The log is read from disk because a
        learner that got a snapshot answers no client for 6 s, and until its promotion the quorum has no spare voter.
        """
        while True:
            await asyncio.sleep(MIN_POLL_INTERVAL)
            with contextlib.suppress(UnavailableError):
                if quorum := await find_quorum(self._peers):
                    peer, members = quorum
                    commit_index = (await peer.get_status()).raftIndex
                    await asyncio.sleep(MIN_POLL_INTERVAL)
                    learner_ids = {member.ID for member in members if member.isLearner}
                    log = (await self._get_state(include_log=bool(learner_ids))).log
                    if log and log.member_id in learner_ids and log.position[1] >= commit_index:
                        await peer.promote_learner(log.member_id)
                        logger.info("promoted the learner")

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
        self._wait_reason = reason
        self._needs_operator = needs_operator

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
        has_bootstrap_marker = self._is_bootstrap_permitted or self._bootstrap_marker.exists()
        return MemberState(log, self._process is not None, has_bootstrap_marker, self._failure_count)

    async def _answer_request(self, tcp_socket: socket.socket, role: Role) -> None:
        if role != Role.ADMIN:
            raise AuthenticationError("the launch guard needs the admin credential")
        read = functools.partial(asyncio.get_running_loop().sock_recv, tcp_socket)
        request = await read_message(read, guard_request_decoder, _MAX_REQUEST_SIZE)
        reply: Message
        try:
            if self._is_rebuilding:  # The node counts as absent, so that no other guard builds on its old log.
                raise UnavailableError(f"{self._node.name} is rebuilding the quorum")
            if isinstance(request, RebuildQuorum):
                reply = await self._rebuild_quorum(request.seen_epoch)
            elif isinstance(request, PermitBootstrap):
                self._is_bootstrap_permitted = True
                reply = await self._create_report(GetGuardReport())
            else:
                reply = await self._create_report(request)
        except WedgelineError as error:
            reply = Failure.create(error)
        await asyncio.get_running_loop().sock_sendall(tcp_socket, encode_message(reply))

    async def _create_report(self, request: GetGuardReport) -> GuardReport:
        status = None
        if self._process is not None and self._has_served and not request.include_log:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status(STATUS_TIMEOUT)
        self._node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return GuardReport(
            version=self._version,
            state=await self._get_state(request.include_log),
            etcd_pid=self._process.pid if self._process else None,
            etcd_version=status.version if status else None,
            has_served=self._process is not None and self._has_served,
            is_voter=status is not None and not status.isLearner,
            is_leader=status is not None and status.leader == status.header.member_id,
            wait_reason=self._wait_reason,
            needs_operator=self._needs_operator,
            free_bytes=shutil.disk_usage(self._node.data_directory).free,
        )
