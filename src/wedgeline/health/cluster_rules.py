"""The health of the cluster: its nodes, its data, and the findings of its runs."""

import itertools
from collections.abc import Iterator

from msgspec.structs import replace

from wedgeline.health.findings import StorageStatus, apply_rules, describe_disk_remedy, format_list, sort_findings
from wedgeline.health.run_rules import UNCONFIRMED_TITLES, describe_down_receiver, select_current_run
from wedgeline.health.space import (
    describe_storage_remedy,
    find_space_shortage,
    find_storage_outage,
    iter_archive_findings,
)
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, Finding, Health
from wedgeline.units import format_count, format_size


def check_space(_: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    if finding := find_storage_outage(storage) or find_space_shortage(storage):
        yield finding


def check_archive(_: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    yield from iter_archive_findings(storage)
    if (archive := storage.archive) and archive.releases_frames and archive.unconfirmed_mount:
        yield Finding(Health.WARNING, "Archive may be unmounted", archive.unconfirmed_mount, needs_action=True)


def check_registry(cluster: ClusterStatus, _: StorageStatus) -> Iterator[Finding]:
    if cluster.relayed_client_count:
        detail = (
            f"{format_count(cluster.relayed_client_count, 'client')} cannot reach the active coordinator "
            f"{cluster.coordinator}, so a standby relays the calls; check the network and firewall to that host"
        )
        yield Finding(Health.WARNING, "Coordinator cut off", detail, needs_action=True)
    for name, corruption in cluster.corrupt_registry_nodes.items():
        detail = (
            f"the etcd database of {name} is corrupt: {corruption}; it is replaced once every registry node runs, "
            "unless every database is corrupt, which needs `wedgeline registry reset`"
        )
        yield Finding(Health.WARNING, "Registry database corrupt", detail, needs_action=True)
    for name, is_up in cluster.registry_nodes.items():
        if name in cluster.unconfirmed_nodes:
            continue
        if not is_up:
            detail = f"the etcd member of {name} does not answer; start `wedgeline registry serve` on that node"
            yield Finding(Health.WARNING, "Registry node down", detail, needs_action=True)
        elif name in cluster.silent_standbys:
            detail = f"the standby coordinator of {name} does not answer; restart `wedgeline registry serve` there"
            yield Finding(Health.WARNING, "Registry node down", detail, needs_action=True)


def check_receivers(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    for receiver in cluster.receivers:
        name, problem = receiver.name, receiver.health and receiver.health.problem
        if name in storage.down_receivers:
            yield describe_down_receiver(name)
        elif problem and receiver.is_up and receiver.state == ReceiverState.ACTIVE:
            yield Finding(Health.WARNING, "Receiver degraded", f"receiver {name}: {problem}", needs_action=True)


def check_earlier_records(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    """No repair protects the records of an earlier registry, and nothing else frees their space."""
    receivers = [each for each in cluster.receivers if each.is_up or each.state != ReceiverState.RETIRED]
    holders = {each.name: sizes for each in receivers if each.health and (sizes := each.health.earlier_registry_bytes)}
    if holders:
        registry_ids = list(dict.fromkeys(itertools.chain.from_iterable(holders.values())))
        size = format_size(sum(sum(sizes.values()) for sizes in holders.values()))
        option = f" --registry-id {registry_ids[0]}" if len(registry_ids) > 1 else ""
        detail = (
            f"{size} of records from before a reset of the registry remain on {format_list(list(holders))}; they get "
            f"no repair, and no drain completes; run `wedgeline export cluster DIR{option}`, then "
            "`wedgeline cluster purge DIR`"
        )
        yield Finding(Health.CRITICAL, "Records of an earlier registry", detail, needs_action=True)
    for name in (each.name for each in receivers if each.has_unexamined_disk):
        if name not in storage.unaccepted_disk_receivers:
            detail = (
                f"a disk of {name} has been absent since the reset of the registry, and may hold earlier records; "
                f"{describe_disk_remedy([name])}"
            )
            yield Finding(Health.CRITICAL, "Disk absent since a reset", detail, needs_action=True)


def check_copies(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not storage.is_confirmed:
        return
    if not cluster.are_copies_counted:
        detail = f"the copies of up to {format_count(cluster.uncounted_record_count, 'record')} are being counted again"
        yield Finding(Health.WARNING, "Counting copies", detail)
    if cluster.lost_record_count:
        restart = f"restart {format_list(storage.down_receivers)}, or " if storage.down_receivers else ""
        records = format_count(cluster.lost_record_count, "record")
        detail = f"no reachable copy is left of {records}; {restart}see the runs in `wedgeline run list`"
        yield Finding(Health.CRITICAL, "Data unreachable", detail)
    if cluster.under_replicated_record_count:
        detail = f"the second copy of {format_count(cluster.under_replicated_record_count, 'record')} is missing"
        if shortfall := cluster.repair_shortfall_bytes:
            detail += ", and no other failure domain can store it"
            if storage.writable_domain_count >= 2:  # Otherwise no amount of free space would help.
                detail += f" (repair lacks {format_size(shortfall)}, and leaves space for new frames)"
            detail += f"; {describe_storage_remedy(storage)}"
        yield Finding(Health.WARNING, "One copy", detail, needs_action=shortfall > 0)


def check_drains(cluster: ClusterStatus, _: StorageStatus) -> Iterator[Finding]:
    for receiver in cluster.receivers:
        if receiver.remaining_record_count and cluster.repair_shortfall_bytes:
            detail = (
                f"the other receivers lack {format_size(cluster.repair_shortfall_bytes)} to drain {receiver.name}; "
                f"delete a run, add a receiver, or use `wedgeline drain {receiver.name} --cancel`"
            )
            yield Finding(Health.WARNING, "Drain blocked", detail, needs_action=True)


def check_recovery(cluster: ClusterStatus, _: StorageStatus) -> Iterator[Finding]:
    if cluster.unconfirmed_nodes:
        detail = f"the registry has just become available, and waits for {format_list(cluster.unconfirmed_nodes)}"
        yield Finding(Health.WARNING, "Recovering", detail)


def check_runs(cluster: ClusterStatus, _: StorageStatus) -> Iterator[Finding]:
    """The warnings of a drained run, such as its gaps, stop counting when another run becomes the current one.

    `cluster.findings` holds the findings of the cluster itself, which a run may repeat.
    """
    current_run, known_details = select_current_run(cluster.runs), {finding.detail for finding in cluster.findings}
    listed_names = {run.name for run in cluster.runs}
    for run in sorted(cluster.runs, key=lambda run: (run is not current_run, -run.creation_time)):
        is_current = current_run is not None and current_run.name in (run.name, run.parent)
        for finding in run.findings:
            is_historical = run.is_drained and not is_current and not finding.is_problem
            if finding.stage_name in listed_names:
                continue
            if finding.health != Health.OK and not is_historical and finding.detail not in known_details:
                yield replace(finding, detail=f"run {run.name}: {finding.detail}", run_name=run.name)


RULES = (
    check_archive,
    check_space,
    check_registry,
    check_receivers,
    check_copies,
    check_earlier_records,
    check_drains,
    check_recovery,
)


def _describe_ok_cluster(cluster: ClusterStatus) -> Finding:
    """The cluster is not called healthy while it is unknown whether a run keeps up."""
    if run := select_current_run([run for run in cluster.runs if run.findings[0].title in UNCONFIRMED_TITLES]):
        return replace(run.findings[0], detail=f"run {run.name}: {run.findings[0].detail}", run_name=run.name)
    return Finding(Health.OK, "Healthy", "every node is up, and no run needs attention")


def assess_cluster(cluster: ClusterStatus, storage: StorageStatus) -> None:
    """Set `findings`, `problems`, `health` and `summary`. The runs must have been assessed."""
    cluster.findings += apply_rules(RULES, cluster, storage)
    cluster.findings = sort_findings(cluster.findings + apply_rules([check_runs], cluster, storage)) or [
        _describe_ok_cluster(cluster)
    ]
    cluster.problems = [finding.detail for finding in cluster.findings if finding.is_problem]
    cluster.health = cluster.findings[0].health
    cluster.summary = cluster.findings[0].summary
