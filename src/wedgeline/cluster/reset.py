"""`wedgeline registry reset`: ends the present registry, and starts an empty one with a new id.

The command chooses a *generation* above that of every earlier registry, and then takes two steps:

1. Each launch guard that answers stops etcd, keeps its log under another name, dumps it, and stores the
   generation.
2. One of them creates a log that holds only the new head, and the receivers of this command's cluster file. The
   others join it as learners.

A guard that learns of a higher generation from another one takes step 1 by itself. So a node that was down joins with
an empty log, and a reset that was interrupted after its first guard leaves no part of the old registry running. Nothing
is deleted, and a repetition chooses a still higher generation, so the command can be interrupted at any point.
"""

import functools
import secrets
import time
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec

from wedgeline.cluster import probes
from wedgeline.cluster.etcd_trial import LAUNCH_FREE_BYTES
from wedgeline.cluster.guard_messages import CreateRegistry, GuardReport, LogEnded, SavedDump
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.protocol.data import ReceiverReport
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.registry.election import create_reset_head
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

JOIN_TIMEOUT = 45.0
POLL_INTERVAL = 0.1


def reset_registry(config: ClusterConfig) -> str:
    """Return the lines that say what was done, and what remains to do."""
    credential = config.load_credential()
    get_report = functools.partial(probes.get_guard_report, include_log=True, timeout=probes.COMMAND_TIMEOUT)
    with ThreadPoolExecutor() as executor:
        receiver_probe = executor.submit(probes.probe_receivers, config, probes.COMMAND_TIMEOUT)
        guard_reports = probes.probe_nodes(get_report, config.registry_nodes, credential)
    receiver_reports = receiver_probe.result()
    nodes = [node for node in config.registry_nodes if node.name in guard_reports]
    if not nodes:
        raise UnavailableError(
            "no registry node answers, and nothing was changed; run `wedgeline registry serve` on each registry host, "
            "whose disk may be empty, and repeat the command"
        )
    generation = choose_generation(guard_reports.values(), receiver_reports.values())
    try:
        with ThreadPoolExecutor() as executor:
            replies = list(executor.map(lambda node: probes.end_log(node, credential, generation), nodes))
        earlier_ids = _list_earlier_registry_ids(receiver_reports.values(), replies)
        head = create_reset_head(secrets.token_hex(16), generation, earlier_ids)
        receivers = [ReceiverInfo(each.name, each.host, each.port, each.domain) for each in config.receivers]
        first_node = max(nodes, key=lambda node: guard_reports[node.name].free_bytes >= LAUNCH_FREE_BYTES)
        probes.create_registry(first_node, credential, CreateRegistry(head, receivers))
    except PreconditionError:
        raise
    except CONNECTION_ERRORS as error:
        raise UnavailableError(f"the reset is incomplete: {describe_error(error)}; repeat the command") from None
    waiting_names = _wait_for_nodes(config, nodes, list(receiver_reports), head.registry_id)
    lines = [
        f"Started the empty registry {head.registry_id}.",
        *describe_dumps(nodes, replies, receiver_reports.values()),
    ]
    absent_names = [node.name for node in config.registry_nodes if node not in nodes]
    absent_names += [receiver.name for receiver in config.receivers if receiver.name not in receiver_reports]
    if absent_names:
        lines.append(f"No answer from {', '.join(absent_names)}. Each joins the new registry when it is started.")
    if waiting_names:
        lines.append(f"Not joined yet: {', '.join(waiting_names)}. See `wedgeline cluster check`.")
    lines.append(
        "The receivers keep the frames of the old registry. Get them with `wedgeline export cluster DIR`, adding "
        "`--dump FILE` for the results, and then free their space with `wedgeline cluster purge DIR`."
    )
    return "\n".join(lines)


def choose_generation(guard_reports: Iterable[GuardReport], receiver_reports: Iterable[ReceiverReport]) -> int:
    """Return a generation above all that the nodes report. The clock orders it after those that no such node knows."""
    generations = [report.generation for report in receiver_reports]
    for state in (report.state for report in guard_reports):
        generations += [state.generation, state.log_generation]
    return max(time.time_ns() // 1_000_000, max(generations, default=0) + 1)


def _list_earlier_registry_ids(receiver_reports: Iterable[ReceiverReport], replies: list[LogEnded]) -> list[str]:
    """Return the id of each registry of this cluster that a receiver or a registry node knows."""
    registry_ids = [key for report in receiver_reports for key in (*report.earlier_registry_ids, report.registry_id)]
    registry_ids += [dump.history.head.registry_id for reply in replies for dump in reply.dumps]
    return list(dict.fromkeys(filter(None, registry_ids)))


def _wait_for_nodes(
    config: ClusterConfig, nodes: list[RegistryNodeConfig], receiver_names: list[str], registry_id: str
) -> list[str]:
    """Return the names of the `nodes` and receivers that have not joined `registry_id` within `JOIN_TIMEOUT`."""
    credential, deadline = config.load_credential(), time.monotonic() + JOIN_TIMEOUT
    config = msgspec.structs.replace(config, receivers=list(map(config.get_receiver, receiver_names)))
    while True:
        reports = probes.probe_nodes(probes.get_guard_report, nodes, credential)
        names = [node.name for node in nodes if not (node.name in reports and reports[node.name].is_voter)]
        pongs = probes.probe_nodes(probes.ping_coordinator, config.registry_nodes, credential).values()
        if pongs:  # Without a running coordinator, no receiver can join.
            if not any(pong.is_active and pong.registry_id == registry_id for pong in pongs):
                names.append("the coordinators")
            registry_ids = {name: report.registry_id for name, report in probes.probe_receivers(config).items()}
            names += [name for name in receiver_names if registry_ids.get(name) != registry_id]
        if not names or time.monotonic() > deadline:
            return names
        time.sleep(POLL_INTERVAL)


def describe_dumps(
    nodes: list[RegistryNodeConfig], replies: list[LogEnded], receiver_reports: Collection[ReceiverReport]
) -> list[str]:
    """Name the last dump of each history of each earlier registry, including those of an interrupted reset.

    A position orders only the dumps of one history, because a takeover after a rollback raises the epoch. Among several
    histories, the first is one that has not halted, and then the one that the most receivers have seen.
    """

    def rank_dump(dump: SavedDump) -> tuple[bool, int, Position]:
        history = dump.history
        seen_count = sum(history.has_position(each.registry_id, each.seen_position) for each in receiver_reports)
        return history.head.halt_reason is None, seen_count, history.head.position

    entries = [(dump, node) for node, reply in zip(nodes, replies, strict=True) for dump in reply.dumps]
    entries.sort(key=lambda entry: (entry[0].history.head.position, entry[0].is_intact), reverse=True)
    last_entries: list[tuple[SavedDump, RegistryNodeConfig]] = []
    for dump, node in entries:
        if not any(
            each.is_intact >= dump.is_intact and each.history.includes_dump(dump.history) for each, _ in last_entries
        ):
            last_entries.append((dump, node))
    lines, named_ids = [], set()
    for dump, node in sorted(last_entries, key=lambda entry: (entry[0].is_intact, rank_dump(entry[0])), reverse=True):
        registry_id, location = dump.history.head.registry_id, f"{dump.path} on {node.name} ({node.host})"
        lines.append(
            f"The dump {location} has other writes of registry {registry_id}, as after a rollback. Export it too, into "
            "another directory."
            if registry_id in named_ids
            else f"The newest dump of registry {registry_id} is {location}."
        )
        named_ids.add(registry_id)
    lines += [problem for reply in replies for problem in reply.problems]
    return lines or ["No registry node that answered had a log to dump."]
