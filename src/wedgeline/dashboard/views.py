"""What the page gets as JSON. Numbers are formatted here, so that the page and the terminal agree."""

from collections.abc import Iterable

import msgspec
import numpy as np

from wedgeline.dashboard import summary
from wedgeline.dashboard.summary import Indicator
from wedgeline.protocol import control
from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus


class Sample(msgspec.Struct, frozen=True):
    """One point of the trend charts."""

    sample_time: float
    ingest_bytes_per_second: float
    backlog_wedge_count: int
    worker_count: int
    needed_worker_count: int | None
    hit_rate: float | None
    free_frame_bytes: int


class Fault(msgspec.Struct, frozen=True):
    """A gap, a range of unreachable frames or a failing wedge."""

    wedge_index: int
    state: str  # The wedge state whose symbol marks it.
    label: str
    reason: str


class RunView(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    verdict: Indicator
    details: str
    indicators: dict[str, Indicator]
    wedge_size: int
    frame_count: int | None
    planned_wedge_count: int
    map_states: list[int]  # The wedge map, run-length encoded.
    map_lengths: list[int]
    faults: list[Fault]
    unlisted_faults: str
    samples: list[Sample]


class ClusterView(msgspec.Struct, frozen=True, kw_only=True):
    problems: list[str]
    space: Indicator
    replication: Indicator
    nodes: list[Indicator]
    runs: list[Indicator]  # Newest first.


class EventView(msgspec.Struct, frozen=True):
    kind: str
    event_time: float
    token: str  # A JavaScript number would round a token above 2**53.
    worker_id: str
    detail: str


class HistoryView(msgspec.Struct, frozen=True):
    events: list[EventView]
    omitted_event_count: int


def create_sample(sample_time: float, cluster: ClusterStatus, run: RunStatus) -> Sample:
    return Sample(
        sample_time,
        run.ingest_bytes_per_second,
        run.backlog_wedge_count,
        run.worker_count,
        run.needed_worker_count,
        summary.compute_hit_rate(run),
        cluster.free_frame_bytes,
    )


def create_cluster_view(cluster: ClusterStatus) -> ClusterView:
    return ClusterView(
        problems=cluster.problems,
        space=summary.describe_space(cluster),
        replication=summary.describe_replication(cluster),
        nodes=summary.list_node_indicators(cluster),
        runs=[summary.assess_run(run) for run in reversed(cluster.runs)],
    )


def _list_faults(run: RunStatus) -> list[Fault]:
    def describe_gap(gap: Gap, condition: str) -> Fault:
        label = f"Frame{'s' * (gap.last_frame > gap.first_frame)} {summary.format_frame_range(gap)} {condition}"
        return Fault(gap.first_frame // run.wedge_size, "gap", label, gap.reason)

    return [
        *(describe_gap(gap, "unreachable") for gap in run.lost_frames),
        *(
            Fault(wedge.wedge_index, "failing", f"Wedge {wedge.wedge_index} fails", summary.describe_failure(wedge))
            for wedge in run.failing_wedges
        ),
        *(describe_gap(gap, "missing") for gap in run.gaps if not gap.is_pending),
    ]


def create_run_view(run: RunStatus, wedge_map: bytes, samples: Iterable[Sample]) -> RunView:
    states = np.frombuffer(wedge_map, np.int8)
    starts = np.flatnonzero(np.diff(states, prepend=np.int8(-1)))
    return RunView(
        name=run.name,
        verdict=summary.assess_run(run),
        details=summary.describe_run_details(run),
        indicators=summary.list_run_indicators(run),
        wedge_size=run.wedge_size,
        frame_count=run.frame_count,
        planned_wedge_count=max(summary.count_planned_wedges(run), len(states)),
        map_states=states[starts].tolist(),
        map_lengths=np.diff(starts, append=len(states)).tolist(),
        faults=_list_faults(run),
        unlisted_faults=summary.describe_unlisted_faults(run),
        samples=list(samples),
    )


def create_history_view(history: control.WedgeHistory) -> HistoryView:
    events = [
        EventView(event.kind, event.event_time, str(event.token), event.worker_id, event.detail)
        for event in history.events
    ]
    return HistoryView(events, history.omitted_event_count)
