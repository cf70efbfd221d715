"""The launch guard: an etcd member never votes on the strength of its own disk.

If a quorum runs without this member, the guard removes it, sets its log aside, adds it as a learner and promotes
it once it has caught up. It refuses if that quorum lacks a write which the log shows as confirmed, or has no intact
database to copy. Without a quorum, `launch_policy` decides. Each attempt starts from what etcd and the other guards
report, so the guard can be killed at any step. A voter's records are verified periodically, and replaced in the same
way if they are corrupt. A member is stopped if its registry has halted, if it has no quorum and the logs show a
rollback that forbids its launch, or if another guard knows of a later reset.

It changes neither the log nor the membership before the executable has passed a trial launch, and has a version that
fits the data. Otherwise it ends with a `ConfigurationError`, or waits if its disk is full.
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

import msgspec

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
    CheckQuorum,
    CreateRegistry,
    DeclareLost,
    EndLog,
    GetGuardReport,
    GetGuardSummary,
    GuardEndpoint,
    GuardReport,
    GuardSummary,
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
    describe_lost_history,
    find_newest_log,
    find_rollback_reason,
    has_missed_halt,
    select_logs,
)
from wedgeline.cluster.node_files import NodeFiles
from wedgeline.cluster.private_etcd import create_log, read_log_dump
from wedgeline.cluster.probes import get_guard_report, get_guard_summary, probe_nodes, probe_receivers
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
from wedgeline.protocol.control import Done
from wedgeline.protocol.messages import Failure, Message
from wedgeline.registry.election import create_reset
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.verification import find_corruption
from wedgeline.rpc.framing import read_message
from wedgeline.storage.directory import describe_missing_disk
from wedgeline.transport.connection import describe_error
from wedgeline.transport.listener import Listener

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL = 0.05
MAX_POLL_INTERVAL = 1.0
RELAUNCH_DELAY = 0.2  # Each consecutive failure adds this much to the delay before the next launch.
MAX_RELAUNCH_DELAY = 5.0
STATUS_TIMEOUT = 0.5
VERIFICATION_INTERVAL = 60.0
VERIFICATION_TIME_SHARE = 0.02
VERIFICATION_RETRY_DELAY = 2.0
WATCH_INTERVAL = 1.0  # The guard checks for a halt and for a later reset at this interval.
_MAX_REQUEST_SIZE = 1 << 16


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
        self._has_served = self._needs_operator = self._has_new_registry = False
        self._is_stopping_etcd = False  # This guard has killed the etcd process.
        self._reset_request_count = 0  # This counts the reset requests that are being served.
        self._lost_urls: list[str] = []
        self._files = NodeFiles(config, self._node)
        self._generation = 0  # This generation was stored at the last attempt to launch etcd.
        self._corruption: str | None = None
        # Until this event is set, another host may turn out to have this name.
        self.address_confirmed = asyncio.Event()
        self._wait_reason: str | None = None
        self._failure_count = 0
        self._learner_timer = rejoin.LearnerTimer()
        # This is the change time of the executable that passed the trial for the next launch.
        self._binary_change_time: int | None = None
        self._launch_lock = asyncio.Lock()  # Any task that may start etcd or change its directory holds this lock.
        self._reset_requested = asyncio.Event()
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
                await run_until_first_ends(self._launch_etcd(exit_if_killed), self._reset_requested.wait())

    async def _launch_etcd(self, exit_if_killed: bool) -> None:
        exit_status = await self._run_etcd(await self._wait_for_launch())
        if exit_status < 0 and exit_if_killed and not self._is_stopping_etcd:
            raise UnavailableError(f"the etcd of {self._node.name} ended with {signal.Signals(-exit_status).name}")
        self._failure_count = 0 if self._has_served else self._failure_count + 1
        logger.warning("etcd exited", extra={"exit_status": exit_status, "failure_count": self._failure_count})
        await asyncio.sleep(min(self._failure_count * RELAUNCH_DELAY, MAX_RELAUNCH_DELAY))

    async def _run_etcd(self, command: list[str]) -> int:
        self._set_wait_reason(None)
        with start_etcd(command) as process:
            self._process = process
            self._has_served = self._is_stopping_etcd = False
            self._corruption = None
            supervision = asyncio.create_task(self._supervise_member(process))
            try:
                return await asyncio.to_thread(process.wait)
            finally:
                supervision.cancel()
                self._process = None

    @contextlib.asynccontextmanager
    async def _suspend_for_reset(self) -> AsyncIterator[None]:
        """Stop etcd for a block that replaces its log. Such blocks run one at a time."""
        self._reset_request_count += 1
        self._reset_requested.set()
        try:
            async with self._launch_lock:
                yield
        except OSError as error:
            raise UnavailableError(f"{self._node.name} cannot take part in the reset: {error}") from None
        finally:
            self._reset_request_count -= 1
            if not self._reset_request_count:
                self._reset_requested.clear()

    async def _end_log(self, generation: int) -> list[str]:
        """Set aside and dump the log, unless it has `generation`, and then store that. etcd must not be running.

        Return a sentence for each kept log that has no dump. It is kept, so that must not stop a reset.
        """
        if generation < self._files.read_generation():
            raise PreconditionError(f"a later `wedgeline registry reset` has reached {self._node.name}")
        directories = await asyncio.to_thread(self._files.list_log_directories)
        with contextlib.suppress(UnavailableError):
            if (state := await self._get_state(include_log=True)).log and state.log_generation >= generation:
                directories = []
        if directories:
            logger.warning("a reset has ended the registry in this log", extra={"generation": generation})
        for directory in directories:
            self._files.keep_log(directory)
        problems = [each for path in self._files.iter_undumped_logs() if (each := await self._save_dump(path))]
        self._files.write_generation(generation)
        self._generation, self._failure_count, self._has_new_registry, self._lost_urls = generation, 0, False, []
        return problems

    async def _save_dump(self, directory: Path) -> str | None:
        """Return a sentence about what went wrong, or None."""
        try:
            dump = await read_log_dump(self._binary, self._config, self._node, directory)
            await asyncio.to_thread(self._files.write_dump, dump)
        except (WedgelineError, OSError, msgspec.DecodeError) as error:
            logger.error("cannot dump a kept log", extra={"path": str(directory), "error": str(error)})
            return (
                f"A log of {self._node.name} is kept, but has no dump: {error!s:.300}. To dump it, run `wedgeline "
                f"registry dump FILE --log {directory}` on {self._node.host}, with FILE on a disk that has space."
            )
        return None

    async def _create_registry(self, request: CreateRegistry) -> None:
        if self._files.read_generation() != request.head.generation or self._files.log_directory.exists():
            raise PreconditionError(f"another `wedgeline registry reset` has reached {self._node.name}")
        await create_log(self._binary, self._config, self._node, create_reset(request.head, request.receivers))
        self._has_new_registry = True

    async def _wait_for_launch(self) -> list[str]:
        interval = MIN_POLL_INTERVAL
        self._binary_change_time = None
        while True:
            try:
                await self._check_binary()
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
        await self._follow_reset(max((report.state.generation for report in reports.values()), default=0))
        # An etcd that has never had a leader accepts connections but does not answer, so a call to it would time out.
        idle_names = {
            name
            for name, report in reports.items()
            if not report.has_served or report.state.generation < self._generation
        }
        quorum = await find_quorum(peer for peer in self._peers if peer.node.name not in idle_names)
        if quorum and not await self._has_replaced_registry(quorum[0]):
            if (head := await quorum[0].read_head()) and head.halt_reason:  # Its guards are about to stop it.
                self._set_wait_reason(head.halt_reason, needs_operator=True)
                return None
            return await self._rejoin_as_learner(*quorum, reports)

        own_url, states = get_peer_url(self._node), await self._collect_states()
        if (own_log := states[own_url].log) and has_missed_halt(own_log, states):
            logger.warning("setting the log aside, because another log shows that its history has halted")
            self._files.set_log_aside(is_kept=True)  # The halted logs are gone once the newest disks are back.
            return None
        decision = await self._decide_launch(states)
        if decision.action != Action.WAIT_FOR_OPERATOR and (newest_log := find_newest_log(states)):
            reason = describe_lost_history(newest_log, await asyncio.to_thread(probe_receivers, self._config))
            decision = Decision(Action.WAIT_FOR_OPERATOR, reason) if reason else decision
        if decision.action in (Action.WAIT_FOR_ELECTION, Action.WAIT_FOR_OPERATOR):
            self._set_wait_reason(decision.reason, decision.action == Action.WAIT_FOR_OPERATOR)
            return None
        if decision.action == Action.BOOTSTRAP and await asyncio.to_thread(
            self._bootstrap_marker.has_registered_receiver
        ):
            self._set_wait_reason(LOST_REGISTRY_REASON, needs_operator=True)
            return None
        versions = {url: state.log.cluster_version for url, state in states.items() if state.log}
        for url, version in versions.items():  # An older log is not started, or gets the entries that upgrade it.
            if version and version == max(versions.values()):
                self._binary.check_log_compatible(version, states[url].etcd_version, f"the log of {self._names[url]}")
        logger.info("starting etcd", extra={"action": decision.action.name, "reason": decision.reason})
        if decision.action == Action.START_EMPTY:
            nodes = [self._config.get_registry_node(self._names[url]) for url in decision.peer_urls]
            peer_urls = await asyncio.to_thread(read_peer_urls, self._config, nodes)
            self._files.set_log_aside(is_kept=own_log is not None and own_url not in select_logs(states))
            return self._build_command(peer_urls)
        return self._build_command(self._names, is_new=decision.action == Action.BOOTSTRAP)

    async def _collect_states(self) -> dict[str, MemberState]:
        """Return the state and the log of this node and of each peer that answers, by peer URL."""
        reports = await self._get_peer_reports(include_log=True)
        states = {url: reports[name].state for url, name in self._names.items() if name in reports}
        return states | {get_peer_url(self._node): await self._get_state(include_log=True)}

    async def _has_replaced_registry(self, peer: EtcdMember) -> bool:
        """Return whether `peer` still runs a registry from before the latest reset, as it does if its guard hangs."""
        if not self._generation:
            return False
        head = await peer.read_head()
        return head is None or head.generation < self._generation

    async def _follow_reset(self, peer_generation: int) -> None:
        """End a log that is older than the latest reset that this node or a peer knows of."""
        try:
            self._generation = self._files.read_generation()
            generation = max(self._generation, peer_generation)
            is_outdated = generation > self._generation
            if generation and not is_outdated:  # An operator may have put an old log back.
                with contextlib.suppress(UnavailableError):
                    is_outdated = (await self._get_state(include_log=True)).log_generation < generation
            if is_outdated:
                await self._end_log(generation)
        except OSError as error:
            raise UnavailableError(f"cannot access {error.filename}: {describe_error(error)}") from None

    async def _decide_launch(self, states: dict[str, MemberState]) -> Decision:
        """The receivers are asked only if the decision depends on them."""
        own_url = get_peer_url(self._node)
        decide = functools.partial(decide_launch, own_url, self._names, states, lost_urls=self._lost_urls)
        decision = decide(is_reset_excluded=False)
        if decision == decide(is_reset_excluded=True):
            return decision
        # What a later registry has saved is in two failure domains, so `describe_lost_history` would learn of it.
        reports = await asyncio.to_thread(probe_receivers, self._config)
        names = {name for name, report in reports.items() if report.registry_id}
        silent_domains = {receiver.domain for receiver in self._config.receivers if receiver.name not in names}
        return decide(is_reset_excluded=bool(names) and len(silent_domains) <= 1)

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
            if self._get_member_name(member) == self._node.name:
                await peer.remove_member(member.ID)
        self._files.set_log_aside(is_log_kept)
        await self._remove_other_learner(peer, reports)
        members = await peer.add_learner(own_url)
        self._learner_timer.record_attempt()
        logger.info("starting etcd", extra={"action": "REJOIN_AS_LEARNER", "reason": "a quorum runs without it"})
        return self._build_command(member.peerURLs[0] for member in members)

    async def _remove_other_learner(self, peer: EtcdMember, reports: dict[str, GuardReport]) -> None:
        """Remove a learner whose guard is down or that has timed out. Raise `UnavailableError` for any other."""
        for member in await peer.list_members():  # An earlier list may show a learner that has been promoted since.
            if member.isLearner:
                name = self._get_member_name(member)
                if name in reports and not self._learner_timer.has_timed_out(name, time.monotonic()):
                    raise UnavailableError(f"waiting for {name} to catch up, because etcd admits one learner at a time")
                logger.warning("removing a learner that has not caught up", extra={"learner": name})
                await peer.remove_member(member.ID)

    def _get_member_name(self, member: Any) -> str:
        return self._names.get(member.peerURLs[0], str(member.name))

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
        """Kill `process` when the member must stop. An error restarts the supervision, and leaves the member running.

        A cause such as a shared file system can affect every node at once, so stopping would cost the quorum.
        """
        watchers = self._maintain_member, self._wait_for_halt, self._wait_for_rollback, self._wait_for_later_reset
        while True:
            try:
                await run_until_first_ends(*(watch() for watch in watchers))
                break
            except Exception:
                logger.exception("the supervision of etcd failed, and is restarted")
                await asyncio.sleep(WATCH_INTERVAL)
        self._is_stopping_etcd = True
        process.kill()

    async def _maintain_member(self) -> None:
        """Return when the member must stop, to get an intact database."""
        await run_until_first_ends(self._wait_until_voter(), self._promote_when_current())
        logger.info("etcd is a voter")
        self._learner_timer = rejoin.LearnerTimer()
        self._has_new_registry, self._lost_urls = False, []
        self.address_confirmed.set()
        try:
            await asyncio.to_thread(self._files.write_etcd_version, self._binary.version)
        except OSError as error:
            logger.warning("cannot record the version of etcd", extra={"error": describe_error(error)})
        await self._wait_for_replaceable_corruption()
        logger.error("replacing the corrupt database from the other members", extra={"error": self._corruption})

    async def _wait_for_halt(self) -> None:
        """A halted member must not vote, because its later terms would outrank the newest disks when those return."""
        while True:
            await asyncio.sleep(WATCH_INTERVAL)
            with contextlib.suppress(UnavailableError):
                if (head := await self._member.read_head()) and head.halt_reason:
                    logger.critical("stopping etcd, because the registry has halted", extra={"error": head.halt_reason})
                    await asyncio.sleep(WATCH_INTERVAL)  # The standbys read the halt meanwhile.
                    return

    async def _wait_for_rollback(self) -> None:
        """Return when no quorum runs, and the logs show a rollback that forbids a launch of this member.

        A member that lags, or has only just joined, never receives the halt once the others have stopped.
        """
        own_url = get_peer_url(self._node)
        while True:
            await asyncio.sleep(WATCH_INTERVAL)
            with contextlib.suppress(UnavailableError):
                await self._member.get_status()
                continue
            if await find_quorum(self._peers):
                continue
            with contextlib.suppress(UnavailableError):
                states = await self._collect_states()
                if reason := find_rollback_reason(states):
                    is_excluded = states[own_url].log is not None and own_url not in select_logs(states)
                    if is_excluded or (await self._decide_launch(states)).action == Action.WAIT_FOR_OPERATOR:
                        logger.critical("stopping etcd, because the logs show a rollback", extra={"error": reason})
                        return

    async def _wait_for_later_reset(self) -> None:
        nodes = [peer.node for peer in self._peers]
        while True:
            await asyncio.sleep(WATCH_INTERVAL)
            summaries = await asyncio.to_thread(probe_nodes, get_guard_summary, nodes, self._credential)
            if any(summary.generation > self._generation for summary in summaries.values()):
                return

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
                        await asyncio.to_thread(shutil.rmtree, self._files.replaced_directory, ignore_errors=True)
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
            name: report for name, report in (await self._probe_peers(include_log)).items() if not report.is_resetting
        }

    async def _probe_peers(self, include_log: bool) -> dict[str, GuardReport]:
        probe = functools.partial(get_guard_report, include_log=include_log)
        return await asyncio.to_thread(probe_nodes, probe, [peer.node for peer in self._peers], self._credential)

    async def _get_state(self, include_log: bool) -> MemberState:
        try:
            generation, etcd_version = self._files.read_generation(), self._files.read_etcd_version()
            log = await asyncio.to_thread(read_log_summary, self._files.log_directory) if include_log else None
        except OSError as error:  # An unreadable disk is not an empty disk: the node counts as absent.
            raise UnavailableError(f"cannot read {error.filename}: {describe_error(error)}") from None
        return MemberState(
            log,
            self._process is not None,
            self._bootstrap_marker.is_present(),
            self._failure_count,
            self._bootstrap_marker.is_used(),
            self._has_new_registry,
            generation,
            etcd_version,
        )

    async def _answer_request(self, tcp_socket: socket.socket, role: Role) -> None:
        if role != Role.ADMIN:
            raise AuthenticationError("the launch guard needs the admin credential")
        read = functools.partial(asyncio.get_running_loop().sock_recv, tcp_socket)
        request = await read_message(read, guard_request_decoder, _MAX_REQUEST_SIZE)
        reply: Message = Done()
        try:
            if isinstance(request, EndLog):
                async with self._suspend_for_reset():
                    problems = await self._end_log(request.generation)
                reply = await asyncio.to_thread(self._files.describe_dumps, problems)
            elif isinstance(request, CreateRegistry):
                async with self._suspend_for_reset():
                    await self._create_registry(request)
            elif isinstance(request, CheckQuorum):
                await self._member.list_members()
                if (head := await self._member.read_head()) and head.halt_reason:
                    raise PreconditionError(head.halt_reason)
            elif isinstance(request, DeclareLost):
                self._lost_urls = request.peer_urls
            elif isinstance(request, GetGuardSummary):
                reply = GuardSummary(self._corruption, self._generation)
            else:
                reply = await self._create_report(request)
        except WedgelineError as error:
            reply = Failure.create(error)
        await asyncio.get_running_loop().sock_sendall(tcp_socket, encode_message(reply))

    async def _create_report(self, request: GetGuardReport) -> GuardReport:
        status, was_resetting = None, self._reset_request_count > 0
        if self._process is not None and self._has_served and not request.include_log:
            with contextlib.suppress(UnavailableError):
                status = await self._member.get_status(STATUS_TIMEOUT)
        self._node.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return GuardReport(
            version=self._version,
            state=await self._get_state(request.include_log and not was_resetting),
            etcd_pid=self._process.pid if self._process else None,
            etcd_version=status.version if status else None,
            has_served=self._process is not None and self._has_served,
            is_voter=status is not None and not status.isLearner,
            is_leader=status is not None and status.leader == status.header.member_id,
            wait_reason="a reset is replacing its log" if was_resetting else self._describe_wait(),
            needs_operator=self._needs_operator,
            free_bytes=shutil.disk_usage(self._node.data_directory).free,
            is_resetting=was_resetting or self._reset_request_count > 0,
            corruption=self._corruption,
            peer_urls={name: url for url, name in self._names.items()},
        )

    def _describe_wait(self) -> str | None:
        if self._failure_count < MAX_FAILURE_COUNT or (self._process is not None and self._has_served):
            return self._wait_reason
        failure = f"etcd has exited at {self._failure_count} launches in a row, so its database may be corrupt"
        return "; ".join(filter(None, [failure, self._wait_reason]))
