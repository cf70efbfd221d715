"""The status of runs and nodes as short texts with a severity, for both the terminal and the page. No I/O."""

import enum
from collections.abc import Sequence

import msgspec

from wedgeline.config import format_address
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, FailingWedge, Gap, ReceiverStatus, RunStatus
from wedgeline.units import format_duration, format_size

STEADY_BACKLOG_FRACTION = 0.05  # A trend below this fraction of the ingest rate is noise.
LOW_SPACE_SECONDS = 3600.0
REASON_LENGTH_LIMIT = 300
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


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_frame_range(gap: Gap) -> str:
    return str(gap.first_frame) if gap.first_frame == gap.last_frame else f"{gap.first_frame}-{gap.last_frame}"


def count_failed_frames(run: RunStatus) -> int:
    """Return the number of missing frames that no open sender is still expected to save."""
    return run.missing_frame_count - run.pending_frame_count


def count_planned_wedges(run: RunStatus) -> int:
    """Return the wedge count, which for an open run includes the frames that are still expected."""
    expected_frame_count = 0 if run.is_finished else run.expected_frame_count or 0
    return max(run.wedge_count, -(-expected_frame_count // run.wedge_size))


def select_current_run(runs: Sequence[RunStatus]) -> RunStatus | None:
    """Return the newest run that gets frames, or else the newest that has a backlog, or else the newest."""
    return max(runs, key=lambda run: (_is_ingesting(run), run.backlog_wedge_count > 0, run.creation_time), default=None)


def _is_ingesting(run: RunStatus) -> bool:
    return run.sender_count > 0 and run.ingest_frames_per_second > 0


def _count_waiting_wedges(run: RunStatus) -> int:
    return max(run.backlog_wedge_count - run.leased_wedge_count - run.failing_wedge_count, 0)


def _get_backlog_direction(run: RunStatus) -> int:
    """Return 1 if the backlog grows, -1 if it shrinks, and 0 if it is steady or no wedge waits for a worker."""
    tolerance = STEADY_BACKLOG_FRACTION * run.ingest_frames_per_second / run.wedge_size
    if not _count_waiting_wedges(run) or abs(run.backlog_wedges_per_second) <= tolerance:
        return 0
    return 1 if run.backlog_wedges_per_second > 0 else -1


def _describe_worker_shortage(run: RunStatus) -> str:
    shortage = (run.needed_worker_count or 0) - run.worker_count
    return f"; add {format_count(shortage, 'worker')} to keep up" if shortage > 0 else ""


def _assess_progress(run: RunStatus) -> tuple[str, str, Level]:
    backlog = f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')}"
    if run.is_drained:
        value = "Complete" if run.is_complete else "Finished with gaps"
        return value, f"{format_count(run.completed_wedge_count, 'wedge')} done", Level.GOOD
    if _count_waiting_wedges(run) and not run.leased_wedge_count and not run.completed_wedges_per_second:
        if not run.worker_count:
            return "No workers", f"{backlog}; start workers for processor {run.processor}", Level.CRITICAL
        return "Not served", f"{backlog}; the workers serve other runs or have another fingerprint", Level.WARNING
    if _is_ingesting(run):
        direction = _get_backlog_direction(run)
        if direction > 0:
            return "Falling behind", f"{backlog} and grows{_describe_worker_shortage(run)}", Level.WARNING
        if direction < 0:
            return "Catching up", f"{backlog} and shrinks", Level.GOOD
        return "Keeping up", f"{backlog} and is steady", Level.GOOD
    if run.backlog_wedge_count > run.failing_wedge_count:
        return "Draining", f"no frames arrive; {backlog}", Level.GOOD
    if run.failing_wedge_count:
        return "Retrying", "every other saved wedge is done", Level.WARNING
    return "Waiting for frames", "every saved wedge is done", Level.NEUTRAL


def assess_run(run: RunStatus) -> Indicator:
    """Return the state of the run in a few words. Missing frames and failing wedges raise the level."""
    if run.lost_frame_count or run.lost_object_count:
        counts = f"{format_count(run.lost_frame_count, 'frame')} and {format_count(run.lost_object_count, 'object')}"
        return Indicator(run.name, "Data unreachable", f"{counts} have no reachable copy", Level.CRITICAL)
    value, detail, level = _assess_progress(run)
    if level == Level.GOOD and not run.is_drained and (count_failed_frames(run) or run.failing_wedge_count):
        value += ", with gaps" if count_failed_frames(run) else ", with failures"
    for count, noun, condition in (
        (count_failed_frames(run), "frame", "missing"),
        (run.failing_wedge_count, "wedge", "failing"),
    ):
        if count:
            detail += f"; {format_count(count, noun)} {condition}"
            level = Level.CRITICAL if level == Level.CRITICAL else Level.WARNING
    return Indicator(run.name, value, detail, level)


def _describe_ingest(run: RunStatus) -> Indicator:
    detail = f"{run.ingest_frames_per_second:,.0f} frames/s, {format_count(run.sender_count, 'sender')}"
    return Indicator("Ingest", f"{format_size(run.ingest_bytes_per_second)}/s", detail)


def _describe_backlog(run: RunStatus) -> Indicator:
    direction = _get_backlog_direction(run)
    trend = "steady"
    if direction:
        trend = f"{'up' if direction > 0 else 'down'} {abs(run.backlog_wedges_per_second) * 60:,.0f} a minute"
    level = Level.WARNING if direction > 0 else Level.NEUTRAL
    return Indicator("Backlog", f"{run.backlog_wedge_count:,}", f"wedges, {trend}", level)


def _describe_workers(run: RunStatus) -> Indicator:
    details, level = [], Level.NEUTRAL
    if run.needed_worker_count is not None and _is_ingesting(run):
        details.append(f"{run.needed_worker_count:,} needed")
        level = Level.WARNING if run.needed_worker_count > run.worker_count else Level.NEUTRAL
    if run.mean_wedge_seconds is not None:
        details.append(f"{format_duration(run.mean_wedge_seconds)} a wedge")
    return Indicator("Workers", f"{run.worker_count:,}", ", ".join(details), level)


def compute_hit_rate(run: RunStatus) -> float | None:
    if "hits" not in run.counters or not run.completed_frame_count:
        return None
    return run.counters["hits"] / run.completed_frame_count


def _describe_hit_rate(run: RunStatus) -> Indicator:
    hit_rate = compute_hit_rate(run)
    if hit_rate is None:
        return Indicator("Hit rate", NO_VALUE, "no hits counter so far")
    return Indicator("Hit rate", f"{hit_rate:.1%}", f"{run.counters['hits']:,} of {run.completed_frame_count:,} frames")


def _describe_progress(run: RunStatus) -> Indicator:
    detail = f"of {format_count(count_planned_wedges(run), 'wedge')}"
    if run.eta_seconds:
        detail += f", {format_duration(run.eta_seconds)} left"
    return Indicator("Done", f"{run.completed_wedge_count:,}", detail)


def list_run_indicators(run: RunStatus) -> dict[str, Indicator]:
    return {
        "ingest": _describe_ingest(run),
        "backlog": _describe_backlog(run),
        "workers": _describe_workers(run),
        "hit_rate": _describe_hit_rate(run),
        "progress": _describe_progress(run),
    }


def describe_space(cluster: ClusterStatus) -> Indicator:
    seconds, detail = cluster.seconds_until_full, f"space for {format_size(cluster.free_frame_bytes)} of frames"
    if not cluster.free_frame_bytes:
        return Indicator("Disks full in", "now", "no space for two copies of a frame", Level.CRITICAL)
    if seconds is None:
        return Indicator("Disks full in", NO_VALUE, detail)
    level = Level.WARNING if seconds < LOW_SPACE_SECONDS else Level.NEUTRAL
    return Indicator("Disks full in", format_duration(seconds), detail, level)


def describe_replication(cluster: ClusterStatus) -> Indicator:
    if cluster.lost_record_count:
        detail = f"{format_count(cluster.lost_record_count, 'record')} with no reachable copy"
        return Indicator("Copies", "unreachable", detail, Level.CRITICAL)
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
    if cluster.registry_nodes[name]:
        return Indicator(name, "up", detail, Level.GOOD)
    return Indicator(name, "etcd down", detail, Level.CRITICAL)


def list_node_indicators(cluster: ClusterStatus) -> list[Indicator]:
    """Return the nodes that need attention first, so that they are visible without scrolling."""
    receivers = sorted(cluster.receivers, key=lambda receiver: (len(receiver.name), receiver.name))
    nodes = [_describe_receiver(receiver) for receiver in receivers]
    nodes += [_describe_registry_node(cluster, name) for name in sorted(cluster.registry_nodes)]
    return sorted(nodes, key=lambda node: node.level not in (Level.WARNING, Level.CRITICAL))


def describe_run_details(run: RunStatus) -> str:
    details = [
        f"processor {run.processor}",
        f"{format_count(run.saved_frame_count, 'frame')} saved ({format_size(run.saved_bytes)})",
        f"watermark {run.watermark:,}",
        *(f"{name} {value:,}" for name, value in run.counters.items() if name != "hits"),
    ]
    if run.finish_reason:
        details.append(f"finished: {run.finish_reason}")
    return ", ".join(details)


def describe_unlisted_faults(run: RunStatus) -> str:
    """Return what the lists in `run` omit, because their length is limited. Empty if they omit nothing."""
    failed_gaps = [gap for gap in run.gaps if not gap.is_pending]
    descriptions = [
        format_count(count, noun)
        for count, noun in (
            (run.lost_frame_count - _count_frames(run.lost_frames), "unreachable frame"),
            (run.failing_wedge_count - len(run.failing_wedges), "failing wedge"),
            (count_failed_frames(run) - _count_frames(failed_gaps), "missing frame"),
        )
        if count > 0
    ]
    return f"Not listed: {', '.join(descriptions)}" if descriptions else ""


def _count_frames(gaps: Sequence[Gap]) -> int:
    return sum(gap.last_frame - gap.first_frame + 1 for gap in gaps)


def describe_failure(wedge: FailingWedge) -> str:
    """Keep the end of a long reason: that is where a traceback or a program's stderr names the cause."""
    reason = " ".join(wedge.reason.split())
    if len(reason) > REASON_LENGTH_LIMIT:
        reason = f"...{reason[-REASON_LENGTH_LIMIT:]}"
    return f"{format_count(wedge.failure_count, 'failure')}: {reason}"
