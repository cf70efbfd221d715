"""The health of the cluster: its nodes, its data, and the findings of its runs."""

from collections.abc import Iterator

from msgspec.structs import replace

from wedgeline.health.findings import (
    ARCHIVE_TITLE,
    StorageStatus,
    describe_storage_remedy,
    find_storage_outage,
    format_list,
    iter_archive_findings,
    sort_findings,
)
from wedgeline.health.run_rules import select_current_run
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, Finding, Health
from wedgeline.units import format_count, format_duration, format_size

LOW_SPACE_SECONDS = 600.0


def check_space(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    if outage := find_storage_outage(storage):
        yield outage
    elif (seconds := cluster.seconds_until_full) is not None and seconds < LOW_SPACE_SECONDS:
        detail = f"the receivers are full in {format_duration(seconds)}; {describe_storage_remedy(storage)}"
        yield Finding(Health.WARNING, "Disks filling", detail, needs_action=True)


def check_archive(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    return iter_archive_findings(storage, cluster.seconds_until_full)


def check_registry(cluster: ClusterStatus, _: StorageStatus) -> Iterator[Finding]:
    if cluster.relayed_client_count:
        detail = (
            f"{format_count(cluster.relayed_client_count, 'client')} cannot reach the active coordinator "
            f"{cluster.coordinator}, so a standby relays the calls; check the network and firewall to that host"
        )
        yield Finding(Health.WARNING, "Coordinator cut off", detail, needs_action=True)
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
            detail = f"receiver {name} is down; restart it, or use `wedgeline drain {name} --dead` if it is gone"
            yield Finding(Health.WARNING, "Receiver down", detail, needs_action=True)
        elif problem and receiver.is_up and receiver.state == ReceiverState.ACTIVE:
            yield Finding(Health.WARNING, "Receiver degraded", f"receiver {name}: {problem}", needs_action=True)


def check_copies(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not storage.is_confirmed:
        return
    if cluster.lost_record_count:
        restart = f"restart {format_list(storage.down_receivers)}, or " if storage.down_receivers else ""
        records = format_count(cluster.lost_record_count, "record")
        detail = f"no reachable copy is left of {records}; {restart}see the runs in `wedgeline run list`"
        yield Finding(Health.CRITICAL, "Data unreachable", detail)
    if cluster.under_replicated_record_count:
        detail = f"the second copy of {format_count(cluster.under_replicated_record_count, 'record')} is missing"
        if shortfall := cluster.repair_shortfall_bytes:
            detail += (
                f", and no other failure domain can store it (repair lacks {format_size(shortfall)}, and leaves space "
                f"for new frames); {describe_storage_remedy(storage)}"
            )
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


def check_runs(cluster: ClusterStatus, storage: StorageStatus) -> Iterator[Finding]:
    """The warnings of a drained run, such as its gaps, stop counting when another run becomes the current one."""
    current_run, outage = select_current_run(cluster.runs), find_storage_outage(storage)
    for run in sorted(cluster.runs, key=lambda run: (run is not current_run, -run.creation_time)):
        for finding in run.findings:
            is_historical = run.is_drained and run is not current_run and not finding.is_problem
            is_duplicate = finding.title == ARCHIVE_TITLE or (outage is not None and finding.detail == outage.detail)
            if finding.health != Health.OK and not is_historical and not is_duplicate:
                yield replace(finding, detail=f"run {run.name}: {finding.detail}", run_name=run.name)


RULES = (
    check_archive,
    check_space,
    check_registry,
    check_receivers,
    check_copies,
    check_drains,
    check_recovery,
    check_runs,
)


def assess_cluster(cluster: ClusterStatus, storage: StorageStatus) -> None:
    """Set `findings`, `problems`, `health` and `summary`. The runs must have been assessed."""
    cluster.findings = sort_findings(finding for rule in RULES for finding in rule(cluster, storage)) or [
        Finding(Health.OK, "Healthy", "every node is up, and no run needs attention")
    ]
    cluster.problems = [finding.detail for finding in cluster.findings if finding.is_problem]
    cluster.health = cluster.findings[0].health
    cluster.summary = cluster.findings[0].summary
