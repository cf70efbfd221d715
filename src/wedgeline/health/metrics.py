"""The figures of the cluster's status that the active coordinator exports to Prometheus."""

import math
from collections import defaultdict

from wedgeline.health.findings import SEVERITIES
from wedgeline.protocol.status import ClusterStatus

LabeledSamples = dict[tuple[tuple[str, str], ...], float]


def compute_status_metrics(cluster: ClusterStatus) -> dict[str, float]:
    return {
        "health": SEVERITIES[cluster.health],
        "problems": len(cluster.problems),
        "workers": cluster.worker_count,
        "runs_losing_frames": sum(run.is_losing_frames for run in cluster.runs),
        "runs_with_overloaded_gateway": sum(bool(run.overloaded_reader_count) for run in cluster.runs),
        "free_frame_bytes": cluster.free_frame_bytes,
        "seconds_until_full": math.inf if cluster.seconds_until_full is None else cluster.seconds_until_full,
        "archive_backlog_frames": cluster.archive.backlog_frame_count if cluster.archive else 0,
        "unarchived_runs": cluster.archive.unarchived_run_count if cluster.archive else 0,
    }


def compute_group_metrics(cluster: ClusterStatus) -> dict[str, LabeledSamples]:
    """Cover the runs of `cluster.runs`, so the number of series does not grow with the number of finished runs."""
    metrics: dict[str, LabeledSamples] = defaultdict(dict)
    for run in cluster.runs:
        for name, group in run.groups.items():
            labels = (("run", run.name), ("group", name))
            metrics["group_frames"][labels] = group.frame_count
            if not group.unmarked_frame_count:
                metrics["group_hits"][labels] = group.hit_count
            metrics["group_indexed_frames"][labels] = group.indexed_count
            metrics["group_crystals"][labels] = group.crystal_count
            if group.indexing_rate is not None:
                metrics["group_indexing_rate"][labels] = group.indexing_rate
    return dict(metrics)
