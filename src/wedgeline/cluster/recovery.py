"""The operator's override, for a registry that has lost its quorum for good or has halted after a rollback."""

import asyncio
import functools
from typing import NamedTuple

from wedgeline.cluster import probes
from wedgeline.cluster.etcd_member import EtcdMember, find_quorum, get_peer_url
from wedgeline.cluster.quorum_rebuild import raise_epoch_past
from wedgeline.config import ClusterConfig, ReceiverConfig
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.protocol.records import EPOCH_MARGIN

ELECTION_TIMEOUT = 3.0  # Seconds that a registry between two leaders gets to show that it has a quorum.


def recover_registry(config: ClusterConfig, node_name: str | None) -> str:
    """Rebuild the quorum if none runs, raise the epoch and clear a halt. Return a sentence that says what was done.

    The quorum is rebuilt from `node_name`, or if that is None, from the most advanced log that etcd can start from.
    """
    credential = config.load_credential()
    members = [EtcdMember(config, node) for node in config.registry_nodes]
    candidates = config.registry_nodes if node_name is None else [config.get_registry_node(node_name)]
    has_quorum = asyncio.run(_wait_for_quorum(members))
    seen_epoch, silent_receivers, _ = collect_conclusive_evidence(config)
    evidence = f"{len(config.receivers) - len(silent_receivers)} of {len(config.receivers)} receivers answered"
    get_report = functools.partial(probes.get_guard_report, include_log=True, timeout=probes.COMMAND_TIMEOUT)
    reports = probes.probe_nodes(get_report, config.registry_nodes, credential)
    if any(report.is_rebuilding for report in reports.values()):
        raise PreconditionError("another command is rebuilding the quorum; see `wedgeline cluster check`")
    logs = [report.state.log for report in reports.values() if report.state.log]
    seen_epoch = max([seen_epoch, *(log.head.position.epoch for log in logs if log.head)])
    if has_quorum:
        if node_name in reports and reports[node_name].needs_operator:
            raise PreconditionError(f"a quorum runs without {node_name}; stop the other registry nodes first")
        epoch = asyncio.run(raise_epoch_past(config, seen_epoch))
        return (
            f"etcd has a quorum. Cleared any halt and raised the epoch to {epoch} ({evidence}). "
            "Halted coordinators resume by themselves; start any that has exited."
        )

    positions = {
        node: (not reports[node.name].state.is_failing, log.position)
        for node in candidates
        if node.name in reports
        and (log := reports[node.name].state.log)
        and log.configurations
        and log.configurations[-1].get(get_peer_url(node)) == log.member_id
    }
    if not positions:
        raise UnavailableError(
            f"no running node among {', '.join(node.name for node in candidates)} has the log of a voter; "
            "run `wedgeline registry serve` on the surviving nodes first"
        )
    source_node = max(positions, key=positions.__getitem__)
    epoch = probes.request_quorum_rebuild(source_node, credential, seen_epoch, node_name is not None)
    return (
        f"Rebuilt the registry from {source_node.name} and raised the epoch to {epoch} ({evidence}). "
        "Start the other registry nodes now: until they have joined, the registry has one copy."
    )


class Evidence(NamedTuple):
    seen_epoch: int  # The highest that a receiver or a coordinator has seen.
    silent_receivers: list[ReceiverConfig]  # Also those with only new or refused disks, which may be mount points.
    registry_ids: dict[str, str]  # By receiver name.

    @property
    def is_conclusive(self) -> bool:
        """Whatever was saved under an id is in two failure domains, so one that answers has seen its epoch."""
        return len({receiver.domain for receiver in self.silent_receivers}) <= 1

    def excludes_recovery_after(self, epoch: int) -> bool:
        """A recovery skips `EPOCH_MARGIN` epochs, and a log trails the registry by a few at most."""
        return bool(self.registry_ids) and self.is_conclusive and self.seen_epoch < epoch + EPOCH_MARGIN // 2


def collect_seen_epoch(config: ClusterConfig) -> Evidence:
    credential = config.load_credential()
    get_report = functools.partial(probes.get_receiver_report, timeout=probes.COMMAND_TIMEOUT)
    ping_coordinator = functools.partial(probes.ping_coordinator, timeout=probes.COMMAND_TIMEOUT)
    reports = probes.probe_nodes(get_report, config.receivers, credential)
    pongs = probes.probe_nodes(ping_coordinator, config.registry_nodes, credential)
    epochs = [*(report.seen_position.epoch for report in reports.values()), *(pong.epoch for pong in pongs.values())]
    registry_ids = {name: report.registry_id for name, report in reports.items() if report.registry_id}
    silent_receivers = [receiver for receiver in config.receivers if receiver.name not in registry_ids]
    return Evidence(max(epochs, default=0), silent_receivers, registry_ids)


def collect_conclusive_evidence(config: ClusterConfig) -> Evidence:
    """Raise `PreconditionError` unless `seen_epoch` covers every id under which a record was saved.

    `EPOCH_MARGIN` covers unseen takeovers, but not an unseen recovery or restore, which has added the same margin.
    """
    evidence = collect_seen_epoch(config)
    if not evidence.is_conclusive:
        message = (
            f"{', '.join(receiver.name for receiver in evidence.silent_receivers)} do not answer or have only empty "
            "data directories, so the ids that were issued last are unknown; start them with their disks mounted, or "
            "pass --cluster with a copy of the cluster file that omits those that are retired, unused or lost for good"
        )
        raise PreconditionError(message)
    return evidence


async def _wait_for_quorum(members: list[EtcdMember]) -> bool:
    deadline = asyncio.get_running_loop().time() + ELECTION_TIMEOUT
    while not await find_quorum(members):
        if asyncio.get_running_loop().time() > deadline:
            return False
        await asyncio.sleep(0.2)
    return True
