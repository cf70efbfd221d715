"""`wedgeline registry recover`: continues the registry without the nodes that an operator has declared lost.

The command changes no log and no record. It tells each launch guard to count the lost nodes as empty members, which
`launch_policy` accepts only if a majority of the voters has its log. Every confirmed write is on a majority too, so one
of those logs has it, and Raft elects a leader that has it.
"""

import functools
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from wedgeline.cluster import probes
from wedgeline.cluster.etcd_member import get_peer_url
from wedgeline.cluster.launch_policy import Action, decide_launch, describe_lost_history, find_newest_log
from wedgeline.config import ClusterConfig, Credential, RegistryNodeConfig
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.registry.schema import RESET_HINT

ELECTION_TIMEOUT = 3.0  # A registry that is between two leaders gets this many seconds to show its quorum.
START_TIMEOUT = 60.0
POLL_INTERVAL = 0.1


def recover_registry(config: ClusterConfig, lost_names: Sequence[str] = ()) -> str:
    """Return a sentence that says what was done. Without `lost_names`, each node that does not answer is lost."""
    credential, nodes = config.load_credential(), config.registry_nodes
    lost_nodes = [config.get_registry_node(name) for name in lost_names]
    if _wait_for_quorum(nodes, credential, ELECTION_TIMEOUT):
        return "The registry has a quorum, so there is nothing to recover."
    get_report = functools.partial(probes.get_guard_report, include_log=True, timeout=probes.COMMAND_TIMEOUT)
    with ThreadPoolExecutor() as executor:
        receiver_probe = executor.submit(probes.probe_receivers, config, probes.COMMAND_TIMEOUT)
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
    if reason := describe_lost_history(find_newest_log(states), receiver_probe.result()):
        raise PreconditionError(reason)
    declare_lost = functools.partial(probes.declare_members_lost, peer_urls=lost_urls)
    present_nodes = [node for node in nodes if node.name in reports]
    probes.probe_nodes(declare_lost, present_nodes, credential)
    if not _wait_for_quorum(present_nodes, credential, START_TIMEOUT):
        raise UnavailableError(f"etcd has no quorum after {START_TIMEOUT:g} s; see `wedgeline cluster check`")
    if not absent_nodes:
        return "Every registry node answers, and the registry has started by itself."
    sentences = [
        f"The registry continues without {', '.join(node.name for node in absent_nodes)}.",
        "It has lost nothing, provided that no survivor's disk is an older copy.",
    ]
    if restarted_names := [name for name, report in sorted(reports.items()) if not report.state.is_running]:
        sentences.append(f"That is unverified for {', '.join(restarted_names)}, whose etcd had stopped.")
        if silent_names := [each.name for each in config.receivers if each.name not in receiver_probe.result()]:
            sentences.append(f"No answer came from {', '.join(silent_names)}, which may have seen a lost write.")
    return " ".join([*sentences, "Start or replace each lost node, on an empty disk or on its old one."])


def _wait_for_quorum(nodes: Sequence[RegistryNodeConfig], credential: Credential, timeout: float) -> bool:
    """Return whether a guard reports a quorum within `timeout`. Raise `PreconditionError` if its registry has halted.

    The guards ask etcd, so that this command needs only the admin credential, and not etcd's keys.
    """

    def find_halt(node: RegistryNodeConfig, credential: Credential) -> PreconditionError | None:
        try:
            probes.check_quorum(node, credential, ELECTION_TIMEOUT)
        except PreconditionError as error:
            return error
        return None

    deadline = time.monotonic() + timeout
    while not (halts := probes.probe_nodes(find_halt, nodes, credential)):
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL)
    if halt := next(filter(None, halts.values()), None):
        raise halt
    return True
