"""The launch guard: an etcd member never votes on the strength of its own disk.

If a quorum runs without this member, the guard removes it, sets its log aside, adds it as a learner and promotes
it once it has caught up. It refuses if that quorum lacks a write which the log shows as confirmed, or has no intact
database to copy. Without a quorum, `launch_policy` decides. Each attempt starts from what etcd and the other guards
report, so the guard can be killed at any step. A voter's records are verified periodically, and replaced in the same
way if they are corrupt.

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
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from typing import Any

from wedgeline.cluster import rejoin
from wedgeline.cluster.bootstrap import BootstrapMarker
from wedgeline.cluster.etcd_binary import EtcdBinary, inspect_etcd_binary, parse_version
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import (
    EtcdMember,
    build_etcd_command,
    find_quorum,
    get_etcd_directory,
    get_peer_url,
    read_peer_urls,
    start_etcd,
)
from wedgeline.cluster.etcd_trial import run_etcd_trial
from wedgeline.cluster.files import find_existing_ancestor
from wedgeline.cluster.guard_messages import (
    CorruptionReport,
    GetCorruption,
    GetGuardReport,
    GuardEndpoint,
    GuardReport,
    PermitBootstrap,
    QuorumRebuilt,
    RebuildQuorum,
    guard_request_decoder,
)
from wedgeline.cluster.hosts import listen_on
from wedgeline.cluster.launch_policy import (
    LOST_REGISTRY_REASON,
    MAX_FAILURE_COUNT,
    Action,
    Decision,
    MemberState,
    decide_launch,
)
from wedgeline.cluster.probes import get_guard_report, probe_nodes
from wedgeline.cluster.quorum_rebuild import create_quorum, rebuild_quorum
from wedgeline.cluster.recovery import collect_seen_epoch
from wedgeline.cluster.tasks import run_until_first_ends
from wedgeline.config import ClusterConfig, Role
from wedgeline.errors import (
    AuthenticationError,
    ConfigurationError,
    PreconditionError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.messages import Failure, Message
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.verification import find_corruption
from wedgeline.rpc.framing import read_message
from wedgeline.storage.directory import describe_missing_disk
from wedgeline.transport.connection import describe_error
from wedgeline.transport.listener import Listener

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL = 0.05
MAX_POLL_INTERVAL = 1.0
RELAUNCH_DELAY = 0.2  # For each consecutive failure.
MAX_RELAUNCH_DELAY = 5.0
STATUS_TIMEOUT = 0.5
VERIFICATION_INTERVAL = 60.0
VERIFICATION_TIME_SHARE = 0.02
VERIFICATION_RETRY_DELAY = 2.0
_MAX_REQUEST_SIZE = 1024
_CONCURRENT_REBUILD_REASON = (
    "another command is rebuilding the quorum, or has just done so; see `wedgeline cluster check`"
)


class LaunchGuard:
    """The constructor binds `guard_port`, which also keeps a second guard away from the data directory."""

    def __init__(self, config: ClusterConfig, node_name: str, binary: EtcdBinary, bootstrap_marker: Path) -> None:
        self._config = config
        self._binary = binary
        self._bootstrap_marker = BootstrapMarker(config, bootstrap_marker)
        self._node = config.get_registry_node(node_name)
        self._credential = config.load_credential()
        self._names = {get_peer_url(node): node.name for node in config.registry_nodes}
        self._peers = [EtcdMember(config, node) for node in config.registry_nodes if node != self._node]
        self._member = EtcdMember(config, self._node)
        self._version = importlib.metadata.version("wedgeline")
        self._process: subprocess.Popen[bytes] | None = None
        self._is_rebuilding = self._has_served = self._needs_operator = False
        self._is_recovered = self._is_replacing_records = False
        self._corruption: str | None = None
        self.address_confirmed = asyncio.Event()  # Until then, another host may turn out to have this name.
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
        if exit_status < 0 and exit_if_killed and not self._is_replacing_records:
            raise UnavailableError(f"the etcd of {self._node.name} ended with {signal.Signals(-exit_status).name}")
        self._failure_count = 0 if self._has_served else self._failure_count + 1
        logger.warning("etcd exited", extra={"exit_status": exit_status, "failure_count": self._failure_count})
        await asyncio.sleep(min(self._failure_count * RELAUNCH_DELAY, MAX_RELAUNCH_DELAY))

    async def _run_etcd(self, command: list[str]) -> int:
        self._set_wait_reason(None)
        with start_etcd(command) as process:
            self._process = process
            self._has_served = self._is_replacing_records = False
            self._corruption = None
            supervision = asyncio.create_task(self._supervise_member(process))
            try:
                return await asyncio.to_thread(process.wait)
            finally:
                supervision.cancel()
                self._process = None

    @contextlib.asynccontextmanager
    async def _suspend_for_rebuild(self) -> AsyncIterator[None]:
        """Stop etcd for a block that replaces its log, unless another command is doing the same."""
        if self._is_rebuilding:
            raise PreconditionError(_CONCURRENT_REBUILD_REASON)
        self._is_rebuilding = True
        try:
            await self._check_sole_rebuild()
            self._rebuild_requested.set()
            async with self._launch_lock:
                self._rebuild_requested.clear()
                logger.warning("rebuilding the quorum from this member alone, as an operator asked")
                yield
                self._is_recovered, self._failure_count = True, 0
        except OSError as error:
            raise UnavailableError(f"{self._node.name} could not rebuild the quorum: {error}") from None
        finally:
            self._is_rebuilding = False

    async def _check_sole_rebuild(self) -> None:
        """Each guard sets its flag before it reads the others', so of two at least one sees the other.

        The one with the higher name gives up. The other waits, because its rival may have been past this check.
        """
        while True:
            reports = await self._probe_peers(include_log=False)
            rival_names = [name for name, report in reports.items() if report.is_rebuilding]
            if not rival_names or min(rival_names) < self._node.name:
                break
            await asyncio.sleep(MIN_POLL_INTERVAL)
        states = [await self._get_state(include_log=False), *(report.state for report in reports.values())]
        is_recovered = any(state.is_recovered and not state.failure_count for state in states)
        if rival_names or is_recovered or await find_quorum([self._member, *self._peers]):
            raise PreconditionError(_CONCURRENT_REBUILD_REASON)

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
            return await self._rejoin_as_learner(*quorum, reports)

        reports = await self._get_peer_reports(include_log=True)
        states = {url: reports[name].state for url, name in self._names.items() if name in reports}
        states[get_peer_url(self._node)] = await self._get_state(include_log=True)
        decision = await self._decide_launch(states)
        if decision.action in (Action.WAIT_FOR_ELECTION, Action.WAIT_FOR_OPERATOR):
            self._set_wait_reason(decision.reason, decision.action == Action.WAIT_FOR_OPERATOR)
            return None
        if decision.action == Action.BOOTSTRAP and await asyncio.to_thread(
            self._bootstrap_marker.has_registered_receiver
        ):
            self._set_wait_reason(LOST_REGISTRY_REASON, needs_operator=True)
            return None
        versions = {url: state.log.cluster_version if state.log else () for url, state in states.items()}
        newest_url = max(versions, key=versions.__getitem__)
        if versions[newest_url]:
            self._binary.check_compatible(versions[newest_url], f"the log of {self._names[newest_url]}")
        logger.info("starting etcd", extra={"action": decision.action.name, "reason": decision.reason})
        if decision.action == Action.START_EMPTY:
            nodes = [self._config.get_registry_node(self._names[url]) for url in decision.peer_urls]
            peer_urls = await asyncio.to_thread(read_peer_urls, self._config, nodes)
            rejoin.set_log_aside(get_etcd_directory(self._node), is_permanent=False)
            return self._build_command(peer_urls)
        return self._build_command(self._names, is_new=decision.action == Action.BOOTSTRAP)

    async def _decide_launch(self, states: dict[str, MemberState]) -> Decision:
        """The receivers are asked only if the decision depends on them."""
        decide = functools.partial(decide_launch, get_peer_url(self._node), self._names, states)
        decision = decide(is_recovery_excluded=False)
        if decision == decide(is_recovery_excluded=True):
            return decision
        epochs = [state.log.head.position.epoch for state in states.values() if state.log and state.log.head]
        evidence = await asyncio.to_thread(collect_seen_epoch, self._config)
        return decide(is_recovery_excluded=evidence.excludes_recovery_after(max(epochs, default=0)))

    async def _rejoin_as_learner(
        self, peer: EtcdMember, members: list[Any], reports: dict[str, GuardReport]
    ) -> list[str] | None:
        own_url, directory = get_peer_url(self._node), get_etcd_directory(self._node)
        try:
            log, is_unreadable = (await self._get_state(include_log=True)).log, False
        except UnavailableError:
            log, is_unreadable = None, True
        await rejoin.check_not_replaced(self._config, self._node, log, members, reports.values())
        self.address_confirmed.set()
        relation = await rejoin.compare_log(log, peer)
        if refusal := rejoin.describe_refusal(relation, self._node.name, directory):
            self._set_wait_reason(refusal, needs_operator=True)
            return None
        is_log_kept = is_unreadable or relation == rejoin.LogRelation.WRITTEN_OFF
        if not await rejoin.ensure_intact_leader(self._config, self._peers) and log and not is_log_kept:
            self._set_wait_reason(rejoin.describe_corrupt_quorum(self._node.name, directory), needs_operator=True)
            await asyncio.sleep(VERIFICATION_RETRY_DELAY)
            return None
        self._set_wait_reason(None)
        await self._check_quorum_version(members)
        for member in members:
            name = self._names.get(member.peerURLs[0], member.name)
            # etcd admits one learner at a time, so one whose guard has died would block every other node.
            if name == self._node.name or (member.isLearner and name not in reports):
                await peer.remove_member(member.ID)
        rejoin.set_log_aside(directory, is_permanent=is_log_kept)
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

    async def _supervise_member(self, process: "subprocess.Popen[bytes]") -> None:
        await run_until_first_ends(self._wait_until_voter(), self._promote_when_current())
        logger.info("etcd is a voter")
        self._is_recovered = False
        self.address_confirmed.set()
        await self._wait_for_replaceable_corruption()
        logger.error("replacing the corrupt database from the other members", extra={"error": self._corruption})
        self._is_replacing_records = True
        process.kill()

    async def _wait_for_replaceable_corruption(self) -> None:
        """Return when this member's records are corrupt, the leader's are intact, and no other member rejoins first."""
        own_index = self._config.registry_nodes.index(self._node)
        while True:
            start_time, delay = time.monotonic(), VERIFICATION_RETRY_DELAY
            with contextlib.suppress(WedgelineError):
                async with EtcdStore(self._config) as store:
                    self._corruption = await find_corruption(store, own_index)
                    if self._corruption is None:
                        delay = max(VERIFICATION_INTERVAL, (time.monotonic() - start_time) / VERIFICATION_TIME_SHARE)
                        replaced_directory = rejoin.get_replaced_directory(get_etcd_directory(self._node))
                        await asyncio.to_thread(shutil.rmtree, replaced_directory, ignore_errors=True)
                    elif await rejoin.prepare_replacement(self._config, own_index):
                        return
            await asyncio.sleep(max(delay, time.monotonic() - start_time))

    async def _wait_until_voter(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status()
                self._has_served = True
                if not status.isLearner:
                    await asyncio.to_thread(self._bootstrap_marker.mark_used)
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

    def _set_wait_reason(self, reason: str | None, needs_operator: bool = False) -> None:
        if reason is not None and reason != self._wait_reason:
            logger.warning("etcd is not started", extra={"reason": reason})
        self._wait_reason = reason
        self._needs_operator = needs_operator

    async def _get_peer_reports(self, include_log: bool) -> dict[str, GuardReport]:
        return {
            name: report for name, report in (await self._probe_peers(include_log)).items() if not report.is_rebuilding
        }

    async def _probe_peers(self, include_log: bool) -> dict[str, GuardReport]:
        probe = functools.partial(get_guard_report, include_log=include_log)
        return await asyncio.to_thread(probe_nodes, probe, [peer.node for peer in self._peers], self._credential)

    async def _get_state(self, include_log: bool) -> MemberState:
        log = None
        if include_log:
            try:
                log = await asyncio.to_thread(read_log_summary, get_etcd_directory(self._node))
            except OSError as error:  # Not the same as an empty disk: the node counts as absent.
                raise UnavailableError(f"cannot read {error.filename}: {describe_error(error)}") from None
        marker, is_running = self._bootstrap_marker, self._process is not None
        return MemberState(
            log, is_running, marker.is_present(), self._failure_count, marker.is_used(), self._is_recovered
        )

    async def _answer_request(self, tcp_socket: socket.socket, role: Role) -> None:
        if role != Role.ADMIN:
            raise AuthenticationError("the launch guard needs the admin credential")
        read = functools.partial(asyncio.get_running_loop().sock_recv, tcp_socket)
        request = await read_message(read, guard_request_decoder, _MAX_REQUEST_SIZE)
        reply: Message
        try:
            if isinstance(request, RebuildQuorum):
                async with self._suspend_for_rebuild():
                    reply = QuorumRebuilt(await rebuild_quorum(self._binary, self._config, self._node, request))
            elif isinstance(request, PermitBootstrap):
                async with self._suspend_for_rebuild():
                    await create_quorum(self._binary, self._config, self._node, request.head)
                reply = await self._create_report(GetGuardReport())
            elif isinstance(request, GetCorruption):
                reply = CorruptionReport(self._corruption)
            else:
                reply = await self._create_report(request)
        except WedgelineError as error:
            reply = Failure.create(error)
        await asyncio.get_running_loop().sock_sendall(tcp_socket, encode_message(reply))

    async def _create_report(self, request: GetGuardReport) -> GuardReport:
        status, was_rebuilding = None, self._is_rebuilding
        if self._process is not None and self._has_served and not request.include_log:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status(STATUS_TIMEOUT)
        self._node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return GuardReport(
            version=self._version,
            state=await self._get_state(request.include_log and not was_rebuilding),
            etcd_pid=self._process.pid if self._process else None,
            etcd_version=status.version if status else None,
            has_served=self._process is not None and self._has_served,
            is_voter=status is not None and not status.isLearner,
            is_leader=status is not None and status.leader == status.header.member_id,
            wait_reason="it is rebuilding the quorum" if was_rebuilding else self._describe_wait(),
            needs_operator=self._needs_operator,
            free_bytes=shutil.disk_usage(self._node.data_directory).free,
            is_rebuilding=was_rebuilding or self._is_rebuilding,
            corruption=self._corruption,
            peer_urls={name: url for url, name in self._names.items()},
        )

    def _describe_wait(self) -> str | None:
        if self._failure_count < MAX_FAILURE_COUNT or (self._process is not None and self._has_served):
            return self._wait_reason
        failure = f"etcd has exited at {self._failure_count} launches in a row, so its database may be corrupt"
        return "; ".join(filter(None, [failure, self._wait_reason]))
