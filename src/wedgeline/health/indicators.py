"""The figures of runs and nodes as short texts, for both the terminal and the page."""

import enum

import msgspec

from wedgeline.config import format_address
from wedgeline.health import space
from wedgeline.health.demand import is_read_bound
from wedgeline.health.findings import SEVERITIES, shorten_reason
from wedgeline.health.history import RECENT_SECONDS
from wedgeline.health.hit_rate import count_run_hits, format_percentage
from wedgeline.health.result_rules import count_offered_hits
from wedgeline.health.run_rules import NEUTRAL_TITLES, count_excluded_frames, is_ingesting
from wedgeline.protocol.limits import MAX_COUNTER_COUNT
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import (
    ArchiveStatus,
    ClusterStatus,
    FailingWedge,
    Finding,
    Health,
    ReceiverStatus,
    RunStatus,
    Trend,
)
from wedgeline.units import format_count, format_duration, format_size

# A run's finding with one of these titles is covered by the cluster's, whose figures change from one reply to the next.
CHANGING_CLUSTER_TITLES = (*space.SHORTAGE_TITLES, space.ARCHIVE_TITLE, "Disks full", "One copy")
NO_VALUE = "-"


class Level(enum.StrEnum):
    NEUTRAL = "neutral"
    GOOD = "good"
    WARNING = "warning"
    CRITICAL = "critical"


class Indicator(msgspec.Struct, frozen=True):
    label: str
    value: str
    detail: str = ""
    level: Level = Level.NEUTRAL


def describe_finding(label: str, finding: Finding) -> Indicator:
    level = Level.NEUTRAL if finding.title in NEUTRAL_TITLES else Level.GOOD
    return Indicator(
        label, finding.title, finding.detail, level if finding.health == Health.OK else Level(finding.health)
    )


def find_cluster_finding(cluster: ClusterStatus, run_finding: Finding) -> Finding | None:
    """Return the warning or critical finding of the cluster itself that `run_finding` repeats, if there is one."""
    for finding in cluster.findings if run_finding.health != Health.OK else ():
        is_alike = (finding.title, finding.health, finding.run_name) == (run_finding.title, run_finding.health, None)
        if is_alike and (finding.title in CHANGING_CLUSTER_TITLES or finding.detail == run_finding.detail):
            return finding
    return None


def select_headline(cluster: ClusterStatus, run: RunStatus | None) -> Indicator:
    """Return the worst finding of `run` and of the cluster itself, unless only another run has a critical one.

    The label is the name of `run` only if the finding is its own. A run may repeat a finding of the cluster.
    """
    shared = [finding for finding in cluster.findings if finding.health != Health.OK and not finding.run_name]
    if run and Health.CRITICAL not in (run.health, *(finding.health for finding in shared)):
        other = next((finding for finding in cluster.findings if finding.run_name not in (None, run.name)), None)
        if other and other.health == Health.CRITICAL:
            return Indicator("", f"{other.title} in another run", other.detail, Level.CRITICAL)
    if run and all(SEVERITIES[finding.health] <= SEVERITIES[run.health] for finding in shared):
        original = find_cluster_finding(cluster, run.findings[0])
        return describe_finding("", original) if original else describe_finding(run.name, run.findings[0])
    return describe_finding("", shared[0]) if shared else Indicator("", "No runs")


def list_notices(cluster: ClusterStatus, run: RunStatus | None) -> list[Indicator]:
    """Return the warnings and critical findings that the headline omits: of the run, the cluster, then other runs."""
    own_names = (run.name, *run.stages) if run else ()
    findings = [finding for finding in cluster.findings if finding.run_name not in own_names]
    cluster_titles = {finding.title for finding in findings if not finding.run_name}
    run_findings = [finding for finding in (run.findings if run else ()) if finding.title not in cluster_titles]
    findings = [*run_findings, *sorted(findings, key=lambda finding: bool(finding.run_name))]
    headline = select_headline(cluster, run)
    return [
        describe_finding(finding.run_name or "", finding)
        for finding in findings
        if finding.health != Health.OK and finding.detail != headline.detail
    ]


def count_failed_frames(run: RunStatus) -> int:
    """Return the number of missing frames that no open sender is still expected to save."""
    return run.missing_frame_count - run.pending_frame_count


def count_planned_wedges(run: RunStatus) -> int:
    """Return the wedge count, which for an open run includes the frames that are still expected."""
    expected_frame_count = 0 if run.is_finished else run.expected_frame_count or 0
    return max(run.wedge_count, -(-expected_frame_count // run.wedge_size))


def _describe_ingest(run: RunStatus) -> Indicator:
    senders = format_count(run.sender_count, "sender")
    if run.is_recovering:
        return Indicator("Ingest", NO_VALUE, senders)
    detail = f"{run.ingest_frames_per_second:,.0f} frames/s, {senders}"
    return Indicator("Ingest", f"{format_size(run.ingest_bytes_per_second)}/s", detail)


def count_backlog_wedges(run: RunStatus) -> int:
    """Return the backlog of `run` and of its stages together."""
    return sum(status.backlog_wedge_count for status in (run, *run.stage_statuses))


def _describe_backlog(run: RunStatus) -> Indicator:
    def format_trend(status: RunStatus) -> str:
        return "" if status.backlog_trend == Trend.STEADY else f", {status.backlog_trend}"

    wedge_count = count_backlog_wedges(run)
    detail = ("wedge" if wedge_count == 1 else "wedges") + format_trend(run)
    for stage in run.stage_statuses:
        detail += f"; {stage.backlog_wedge_count:,} in {stage.name}{format_trend(stage)}"
    is_growing = any(status.backlog_trend == Trend.GROWING for status in (run, *run.stage_statuses))
    return Indicator("Backlog", f"{wedge_count:,}", detail, Level.WARNING if is_growing else Level.NEUTRAL)


def _describe_workers(run: RunStatus) -> Indicator:
    details = []
    if run.additional_worker_count:
        details.append(f"add {run.additional_worker_count:,}")
    elif run.needed_worker_count is not None and is_ingesting(run):
        details.append(f"{run.needed_worker_count:,} needed")
    if run.mean_wedge_seconds is not None:
        details.append(f"{format_duration(run.mean_wedge_seconds)} a wedge")
    if is_read_bound(run):
        details.append(f"{run.read_share:.0%} of it reading")
    level = Level.WARNING if run.additional_worker_count else Level.NEUTRAL
    return Indicator("Workers", f"{run.worker_count:,}", "; ".join(details), level)


def list_counter_names(run: RunStatus) -> list[str]:
    return ["hits", *sorted(run.counters.keys() - {"hits"})[:MAX_COUNTER_COUNT]]


def get_counter_key(name: str) -> str:
    """Return the key of a counter in `list_run_indicators`."""
    return "hit_rate" if name == "hits" else f"counter-{name}"


def compute_recent_rate(run: RunStatus, name: str) -> float | None:
    """Return the counter's value for each frame, over the latest results."""
    if name not in run.recent_counters or not run.recent_frame_count or run.omitted_non_hit_count:
        return None
    if name == "hits" and run.has_selected_frames:
        return None
    return run.recent_counters[name] / run.recent_frame_count


def _get_counter(run: RunStatus, name: str) -> int | None:
    return count_run_hits(run) if name == "hits" else run.counters.get(name)


def _format_rate(run: RunStatus, count: int, rate: float) -> str:
    """`count` is the total of the counter. One that can be a number of frames is shown as a percentage."""
    return format_percentage(rate) if 0 <= count <= run.completed_frame_count else f"{rate:.3g}/frame"


def _count_rated_frames(run: RunStatus, name: str) -> int:
    """A discarded frame is known not to be a hit. Its other counters are unknown."""
    return run.completed_frame_count + (run.omitted_non_hit_count if name == "hits" else 0)


def format_mean_rate(run: RunStatus, name: str) -> str:
    count = _get_counter(run, name)
    if count is None or not run.completed_frame_count or (name == "hits" and run.has_selected_frames):
        return NO_VALUE
    return _format_rate(run, count, count / _count_rated_frames(run, name))


def _describe_counter(run: RunStatus, name: str) -> Indicator:
    label, mean = "Hit rate" if name == "hits" else name, format_mean_rate(run, name)
    if name == "hits" and run.has_selected_frames:
        return Indicator(label, NO_VALUE, f"its frames are the hits of {run.parent or 'another run'}")
    if (count := _get_counter(run, name)) is None or mean == NO_VALUE:
        return Indicator(label, NO_VALUE, f"no {name} counter so far")
    if name == "crystals":  # A frame can have several, so a percentage would be mistaken for the indexing rate.
        return Indicator(label, f"{count:,}", f"in {format_count(run.completed_frame_count, 'processed frame')}")
    total = f"{count:,} in {format_count(_count_rated_frames(run, name), 'frame')}"
    if name == "indexed" and not (run.parent or run.has_selected_frames) and (hit_count := count_offered_hits(run)):
        total += f", which is {format_percentage(count / hit_count)} of {format_count(hit_count, 'hit')}"
    if run.is_finished or (rate := compute_recent_rate(run, name)) is None:
        return Indicator(label, mean, f"mean, {total}")
    period = f"last {RECENT_SECONDS:g} s" if run.seconds_since_result < RECENT_SECONDS else "last results"
    return Indicator(label, _format_rate(run, count, rate), f"{period}; mean {mean}, {total}")


def count_wedges_to_process(run: RunStatus) -> int:
    return count_planned_wedges(run) - run.skipped_wedge_count


def compute_progress(run: RunStatus) -> float:
    """Return the fraction of its wedges that `run` has done, or that its slowest stage has."""
    wedge_count = count_wedges_to_process(run)
    fraction = run.completed_wedge_count / wedge_count if wedge_count else float(run.skipped_wedge_count > 0)
    return min([fraction, *map(compute_progress, run.stage_statuses)])


def _describe_progress(run: RunStatus) -> Indicator:
    def format_time_left(status: RunStatus) -> str:
        is_known = status.is_finished or (status.expected_frame_count and is_ingesting(status))
        return f", {format_duration(status.eta_seconds)} left" if status.eta_seconds and is_known else ""

    detail = f"of {format_count(count_wedges_to_process(run), 'wedge')}{format_time_left(run)}"
    for stage in run.stage_statuses:
        counts = f"{stage.completed_wedge_count:,} of {count_wedges_to_process(stage):,}"
        detail += f"; {stage.name}: {counts}{format_time_left(stage)}"
    return Indicator("Done", f"{run.completed_wedge_count:,}", detail)


def list_run_indicators(run: RunStatus) -> dict[str, Indicator]:
    if not run.processor:
        return {"ingest": _describe_ingest(run)}
    return {
        "ingest": _describe_ingest(run),
        "backlog": _describe_backlog(run),
        "workers": _describe_workers(run),
        **{get_counter_key(name): _describe_counter(run, name) for name in list_counter_names(run)},
        "progress": _describe_progress(run),
    }


def has_unconfirmed_receiver(cluster: ClusterStatus) -> bool:
    return any(receiver.name in cluster.unconfirmed_nodes for receiver in cluster.receivers)


def describe_space(cluster: ClusterStatus) -> Indicator:
    seconds, detail = cluster.seconds_until_full, f"space for {format_size(cluster.free_frame_bytes)} of frames"
    if has_unconfirmed_receiver(cluster):
        return Indicator("Disks full in", NO_VALUE, "waiting for the receivers")
    if cluster.writable_domain_count < 2:
        return Indicator("Disks full in", NO_VALUE, "too few receivers for two copies")
    if not cluster.free_frame_bytes:
        return Indicator("Disks full in", "now", "no space for two copies of a frame", Level.CRITICAL)
    levels = [Level(finding.health) for finding in cluster.findings if finding.title in space.SHORTAGE_TITLES]
    level, archive = levels[0] if levels else Level.NEUTRAL, cluster.archive
    if archive and archive.is_freeing_space and any(map(is_ingesting, cluster.runs)):
        return Indicator("Disks full in", "never", f"while releases keep up; {detail}", level if levels else Level.GOOD)
    if cluster.fill_bytes_per_second is None:
        return Indicator("Disks full in", NO_VALUE, f"measuring the releases; {detail}", level)
    if seconds is None:
        return Indicator("Disks full in", NO_VALUE, detail, level)
    if archive and space.is_releasing(archive):
        detail = f"releases lag by {format_size(cluster.fill_bytes_per_second)}/s; {detail}"
    return Indicator("Disks full in", format_duration(seconds), detail, level)


def describe_replication(cluster: ClusterStatus) -> Indicator:
    if has_unconfirmed_receiver(cluster):
        return Indicator("Copies", NO_VALUE, "waiting for the receivers")
    # Only the runs count released records, and several runs can share them.
    lost_counts = [cluster.lost_record_count, *(run.lost_frame_count + run.lost_result_count for run in cluster.runs)]
    if lost_count := max(lost_counts):
        detail = f"{format_count(lost_count, 'record')} with no reachable copy"
        return Indicator("Copies", "unreachable", detail, Level.CRITICAL)
    if not cluster.under_replicated_record_count and not cluster.are_copies_counted:
        detail = f"up to {format_count(cluster.uncounted_record_count, 'record')} to count again"
        return Indicator("Copies", "counting", detail, Level.WARNING)
    if not cluster.under_replicated_record_count and cluster.archive_only_frame_count:
        detail = f"no reachable receiver has {format_count(cluster.archive_only_frame_count, 'archived frame')}"
        return Indicator("Copies", "archive only", detail)
    if not cluster.under_replicated_record_count and cluster.uncounted_record_count:
        detail = f"{format_count(cluster.uncounted_record_count, 'record')} too recent to count"
        return Indicator("Copies", "no repair due", detail, Level.GOOD)
    if not cluster.under_replicated_record_count:
        return Indicator("Copies", "no repair due", "two of every record", Level.GOOD)
    detail = f"{format_count(cluster.under_replicated_record_count, 'record')} with one copy"
    detail += f", {format_size(cluster.repair_bytes)}"
    if cluster.repair_eta_seconds is None:
        return Indicator("Copies", "repair pending", detail, Level.WARNING)
    return Indicator(
        "Copies", "repairing", f"{detail}, {format_duration(cluster.repair_eta_seconds)} left", Level.WARNING
    )


def list_copy_indicators(cluster: ClusterStatus, run: RunStatus | None) -> list[Indicator]:
    """Return the state of the copies on the receivers and, if there is an archive, that of `run` in it."""
    figures = [describe_replication(cluster)]
    if run and run.saved_frame_count and run.is_archived:
        figures.append(Indicator("Archived", "yes", "frames, master file and results", Level.GOOD))
    elif run and run.saved_frame_count and cluster.archive:
        kept_frames = format_count(run.saved_frame_count - run.discarded_frame_count, "frame")
        remainder = format_count(run.backlog_wedge_count, "result") if run.backlog_wedge_count else "the master file"
        detail = f"{run.archived_frame_count:,} of {kept_frames}, then {remainder}"
        if run.stages:
            detail += f" and the results of {', '.join(run.stages)}"
        figures.append(Indicator("Archived", "not yet", detail))
    return figures


def _describe_receiver(receiver: ReceiverStatus) -> Indicator:
    name, health = receiver.name, receiver.health
    if receiver.state == ReceiverState.RETIRED:
        return Indicator(name, "retired")
    if not receiver.is_up or health is None:
        return Indicator(name, "down", format_address(receiver.host, receiver.port), Level.CRITICAL)
    if receiver.state == ReceiverState.DRAINING:
        return Indicator(name, "draining", f"{format_count(receiver.remaining_record_count, 'record')} to move")
    if health.problem:
        return Indicator(name, "degraded", health.problem, Level.WARNING)
    detail = f"{format_size(receiver.write_bytes_per_second)}/s, {format_size(max(health.free_bytes, 0))} free"
    return Indicator(name, "up", detail, Level.GOOD)


def _describe_registry_node(cluster: ClusterStatus, name: str) -> Indicator:
    detail = f"active coordinator, epoch {cluster.epoch}" if name == cluster.coordinator else "etcd member"
    if cluster.registry_nodes[name] and name in cluster.silent_standbys:
        return Indicator(name, "standby down", detail, Level.WARNING)
    if cluster.registry_nodes[name]:
        return Indicator(name, "up", detail, Level.GOOD)
    return Indicator(name, "etcd down", detail, Level.CRITICAL)


def _describe_archive(cluster: ClusterStatus, archive: ArchiveStatus) -> Indicator:
    detail = (
        f"{format_count(archive.slot_count, 'slot')}, {format_count(archive.backlog_frame_count, 'frame')} to write"
    )
    if archive.unarchived_run_count:
        detail += f", {format_count(archive.unarchived_run_count, 'run')} not archived"
    if any(finding.title == space.ARCHIVE_TITLE for finding in cluster.findings):
        return Indicator("archive", "stopped", detail, Level.WARNING)
    return (
        Indicator("archive", "up", detail, Level.GOOD) if archive.slot_count else Indicator("archive", "idle", detail)
    )


def list_node_indicators(cluster: ClusterStatus) -> list[Indicator]:
    """Return the nodes that need attention first, so that they are visible without scrolling."""
    receivers = sorted(cluster.receivers, key=lambda receiver: (len(receiver.name), receiver.name))
    nodes = [_describe_receiver(receiver) for receiver in receivers]
    nodes += [_describe_registry_node(cluster, name) for name in sorted(cluster.registry_nodes)]
    nodes = [
        Indicator(node.label, "reconnecting") if node.label in cluster.unconfirmed_nodes else node for node in nodes
    ]
    if cluster.archive:
        nodes.append(_describe_archive(cluster, cluster.archive))
    return sorted(nodes, key=lambda node: node.level not in (Level.WARNING, Level.CRITICAL))


def describe_run_details(run: RunStatus) -> str:
    details = [
        f"processor {run.processor}" if run.processor else "stored only",
        f"{format_count(run.saved_frame_count, 'frame')} saved ({format_size(run.saved_bytes)})",
        f"watermark {run.watermark:,}",
    ]
    if run.parent:
        details.insert(0, f"stage of {run.parent}")
    frame_counts = {
        "skipped as non-hits": run.non_hit_frame_count,
        "excluded": count_excluded_frames(run),
        "archived": run.archived_frame_count,
        "released": run.released_frame_count,
        "discarded": run.discarded_frame_count,
    }
    details += [f"{format_count(count, 'frame')} {state}" for state, count in frame_counts.items() if count]
    if run.unverified_result_count:
        details.append(f"{format_count(run.unverified_result_count, 'result')} not known to cover every frame")
    if run.finish_reason:
        details.append(f"finished: {run.finish_reason}")
    return ", ".join(details)


def describe_fault_counts(run: RunStatus) -> str:
    counts = {
        "failing wedge": run.failing_wedge_count,
        "missing frame": run.blocking_frame_count + run.overdue_frame_count,
        "unreachable frame": run.lost_frame_count,
    }
    return ", ".join(format_count(count, noun) for noun, count in counts.items() if count)


def describe_failure(wedge: FailingWedge) -> str:
    return f"{format_count(wedge.failure_count, 'failure')}: {shorten_reason(wedge.reason)}"
