"""`wedgeline registry recover`: continues the registry without the nodes that an operator has declared lost.

The command changes no log and no record. It tells each launch guard to count the lost nodes as empty members, which
`launch_policy` accepts only if a majority of the voters has its log. Every confirmed write is on a majority too, so one
of those logs has it, and Raft elects a leader that has it.
"""

import asyncio
import functools
import time
from collections.abc import Sequence

from wedgeline.cluster import probes
from wedgeline.cluster.etcd_member import EtcdMember, find_quorum, get_peer_url
from wedgeline.cluster.launch_policy import Action, decide_launch, describe_lost_history, find_newest_log
from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.registry.schema import RESET_HINT

ELECTION_TIMEOUT = 3.0  # Seconds that a registry between two leaders gets to show that it has a quorum.
START_TIMEOUT = 60.0
POLL_INTERVAL = 0.1


def recover_registry(config: ClusterConfig, lost_names: Sequence[str] = ()) -> str:
    """Return a sentence that says what was done. Without `lost_names`, each node that does not answer is lost."""
    credential, nodes = config.load_credential(), config.registry_nodes
    lost_nodes = [config.get_registry_node(name) for name in lost_names]
    members = [EtcdMember(config, node) for node in nodes]
    if asyncio.run(_wait_for_quorum(members, ELECTION_TIMEOUT)):
        return "The registry has a quorum, so there is nothing to recover."
    receiver_reports = probes.probe_receivers(config, probes.COMMAND_TIMEOUT)
    get_report = functools.partial(probes.get_guard_report, include_log=True, timeout=probes.COMMAND_TIMEOUT)
    reports = probes.probe_nodes(get_report, nodes, credential)
    if any(report.is_resetting for report in reports.values()):
        raise PreconditionError("`wedgeline registry reset` is running; see `wedgeline cluster check`")
    absent_nodes = [node for node in nodes if node.name not in reports]
    if undeclared_names := [node.name for node in absent_nodes if lost_nodes and node not in lost_nodes]:
        raise PreconditionError(
            f"no answer from {', '.join(undeclared_names)}; run `wedgeline registry serve` there, or pass --lost for "
            f"each node that is lost. If most logs are lost, {RESET_HINT}"
        )
    if not reports:
        raise PreconditionError(
            "no registry node answers; run `wedgeline registry serve` on each that has survived. If most logs are "
            f"lost, {RESET_HINT}"
        )
    names, lost_urls = {get_peer_url(node): node.name for node in nodes}, [get_peer_url(node) for node in absent_nodes]
    states = {url: reports[name].state for url, name in names.items() if name in reports}
    decision = decide_launch(min(states), names, states, lost_urls=lost_urls)
    if decision.action == Action.WAIT_FOR_OPERATOR:
        raise PreconditionError(decision.reason)
    if reason := describe_lost_history(find_newest_log(states), receiver_reports):
        raise PreconditionError(reason)
    declare_lost = functools.partial(probes.declare_members_lost, peer_urls=lost_urls)
    probes.probe_nodes(declare_lost, [node for node in nodes if node.name in reports], credential)
    if not asyncio.run(_wait_for_quorum(members, START_TIMEOUT)):
        raise UnavailableError(f"etcd has no quorum after {START_TIMEOUT:g} s; see `wedgeline cluster check`")
    if not absent_nodes:
        return "Every registry node answers, and the registry has started by itself."
    return (
        f"The registry continues without {', '.join(node.name for node in absent_nodes)}. It has lost nothing, "
        "provided that no survivor's disk is an older copy. Start or replace each lost node, on an empty disk or on "
        "its old one."
    )


async def _wait_for_quorum(members: list[EtcdMember], timeout: float) -> bool:
    """Raise `PreconditionError` if the quorum holds a halted registry."""
    deadline = time.monotonic() + timeout
    while not (quorum := await find_quorum(members)):
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(POLL_INTERVAL)
    if (head := await quorum[0].read_head()) and head.halt_reason:
        raise PreconditionError(head.halt_reason)
    return True
