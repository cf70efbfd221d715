"""What the page gets as JSON. Numbers are formatted here, so that the page and the terminal agree."""

from collections.abc import Iterable

import msgspec
import numpy as np

from wedgeline.health import indicators
from wedgeline.health.findings import shorten_gap_reason
from wedgeline.health.group_table import GroupTable, create_group_table, select_indexing_run
from wedgeline.health.history import RECENT_SECONDS
from wedgeline.health.indicators import Indicator
from wedgeline.health.result_rules import has_crystals
from wedgeline.health.run_rules import format_frame_range
from wedgeline.protocol import control
from wedgeline.protocol.labels import format_labels
from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus

FAULT_PAGE_SIZE = 20
SKIPPED_STATE = 7  # The index of "skipped" in `STATES` of wedge_map.js. `WedgeState` has such a wedge as done.


class Sample(msgspec.Struct, frozen=True):
    """One point of the trend charts."""

    sample_time: float
    # The values are keyed by the key of their indicator. A value is None while it is unknown.
    values: dict[str, float | None]


class Fault(msgspec.Struct, frozen=True):
    """A gap, a range of unreachable frames or a failing wedge."""

    wedge_index: int
    state: str  # The wedge state whose symbol marks it.
    label: str
    reason: str


class FaultPage(msgspec.Struct, frozen=True):
    faults: list[Fault]
    next_frame: int | None  # The first frame of the next page, if there is one.


class RunRow(msgspec.Struct, frozen=True):
    state: Indicator
    hit_rate: str
    is_archived: bool
    labels: str


class RunPage(msgspec.Struct, frozen=True):
    runs: list[RunRow]
    match_count: int


class PlotPoint(msgspec.Struct, frozen=True):
    x: float  # A crystal count, or 1/d^2 at the high-resolution limit of a shell.
    completeness: float
    multiplicity: float
    cc_half: float | None


class MergeSeries(msgspec.Struct, frozen=True):
    label: str
    cells: list[str]  # Its row of the table, after the label.
    history: list[PlotPoint]
    shells: list[PlotPoint]


class MergeView(msgspec.Struct, frozen=True):
    note: str
    problems: list[Indicator] = []
    series: list[MergeSeries] = []  # The total, then each group. Empty until a crystal is merged.


class LabelView(msgspec.Struct, frozen=True):
    key: str
    value: str
    search: str  # This text in the search field selects the runs that have the label.


class RunView(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    labels: list[LabelView]
    details: str
    indicators: dict[str, Indicator]
    wedge_size: int
    frame_count: int | None
    planned_wedge_count: int
    progress: float  # This fraction of the wedges is done, in the run or in its slowest stage.
    map_states: list[int]  # The wedge map, run-length encoded.
    map_lengths: list[int]
    fault_counts: str
    samples: list[Sample]
    parent: str | None
    stages: list[str]
    groups: GroupTable | None  # The table is None unless the run has `group_by`.
    hit_run: str | None  # The parent of a stage, or else the run itself if its results give a hit rate.
    merged_run: str | None  # The run itself or else its first stage that has indexed a frame.


class ClusterView(msgspec.Struct, frozen=True, kw_only=True):
    headline: Indicator
    notices: list[Indicator]
    space: Indicator
    copies: list[Indicator]
    nodes: list[Indicator]


class EventView(msgspec.Struct, frozen=True):
    kind: str
    event_time: float
    token: str  # A JavaScript number would round a token above 2**53.
    worker_id: str
    detail: str


class HistoryView(msgspec.Struct, frozen=True):
    events: list[EventView]
    omitted_event_count: int
    missing_frames: list[Fault]
    excluded_frames: list[Fault]


def create_sample(sample_time: float, cluster: ClusterStatus, run: RunStatus) -> Sample:
    values = {
        "ingest": None if run.is_recovering else run.ingest_bytes_per_second,
        "backlog": indicators.count_backlog_wedges(run),
        "workers": None if run.is_recovering else run.worker_count,
        "needed_workers": run.needed_worker_count,
        "space": None if indicators.has_unconfirmed_receiver(cluster) else cluster.free_frame_bytes,
    }
    for name in indicators.list_counter_names(run):
        is_current = not run.is_drained and run.seconds_since_result < RECENT_SECONDS
        values[indicators.get_counter_key(name)] = indicators.compute_recent_rate(run, name) if is_current else None
    return Sample(sample_time, values)


def create_cluster_view(cluster: ClusterStatus, run: RunStatus | None) -> ClusterView:
    return ClusterView(
        headline=indicators.select_headline(cluster, run),
        notices=indicators.list_notices(cluster, run),
        space=indicators.describe_space(cluster),
        copies=indicators.list_copy_indicators(cluster, run),
        nodes=indicators.list_node_indicators(cluster),
    )


def create_run_page(result: control.RunSearchResult) -> RunPage:
    rows = [
        RunRow(
            indicators.describe_finding(run.name, run.findings[0]),
            indicators.NO_VALUE if run.parent else indicators.format_mean_rate(run, "hits"),
            run.is_archived,
            format_labels(run.labels),
        )
        for run in result.runs
    ]
    return RunPage(rows, result.match_count)


def create_gap_fault(gap: Gap, condition: str, wedge_size: int) -> Fault:
    label = f"Frame{'s' * (gap.last_frame > gap.first_frame)} {format_frame_range(gap)} {condition}"
    return Fault(gap.first_frame // wedge_size, "gap", label, shorten_gap_reason(gap.reason))


def create_fault_page(faults: control.FaultList, wedge_size: int) -> FaultPage:
    """Merge the lists in frame order. Each must hold more than `FAULT_PAGE_SIZE` entries, unless it is complete."""
    entries = []
    for wedge in faults.failing_wedges:
        fault = Fault(
            wedge.wedge_index, "failing", f"Wedge {wedge.wedge_index} fails", indicators.describe_failure(wedge)
        )
        entries.append((wedge.wedge_index * wedge_size, fault))
    for condition, gaps in (("missing", faults.missing_frames), ("unreachable", faults.lost_frames)):
        entries += [(gap.first_frame, create_gap_fault(gap, condition, wedge_size)) for gap in gaps]
    entries.sort(key=lambda entry: entry[0])
    if len(entries) <= FAULT_PAGE_SIZE:
        return FaultPage([fault for _, fault in entries], None)
    next_frame = entries[FAULT_PAGE_SIZE][0]
    return FaultPage([fault for first_frame, fault in entries if first_frame < next_frame], next_frame)


def create_run_view(
    run: RunStatus, wedge_map: bytes, samples: Iterable[Sample], skipped_wedges: Iterable[int] = ()
) -> RunView:
    indexing_run = select_indexing_run(run)
    counts_hits = "hits" in run.counters or run.unmarked_wedge_count < run.completed_wedge_count
    states = np.frombuffer(wedge_map, np.int8).copy()
    states[np.fromiter(skipped_wedges, np.int64)] = SKIPPED_STATE
    starts = np.flatnonzero(np.diff(states, prepend=np.int8(-1)))
    return RunView(
        name=run.name,
        labels=[LabelView(key, value, format_labels({key: value})) for key, value in run.labels.items()],
        details=indicators.describe_run_details(run),
        indicators=indicators.list_run_indicators(run),
        wedge_size=run.wedge_size,
        frame_count=run.frame_count,
        planned_wedge_count=max(indicators.count_planned_wedges(run), len(states)),
        progress=indicators.compute_progress(run),
        map_states=states[starts].tolist(),
        map_lengths=np.diff(starts, append=len(states)).tolist(),
        fault_counts=indicators.describe_fault_counts(run),
        samples=list(samples),
        parent=run.parent,
        stages=run.stages,
        groups=create_group_table(run),
        hit_run=run.parent or (run.name if counts_hits and not run.has_selected_frames else None),
        merged_run=indexing_run.name if indexing_run and has_crystals(indexing_run) else None,
    )


def create_history_view(
    history: control.WedgeHistory, missing_frames: list[Fault], excluded_frames: list[Fault]
) -> HistoryView:
    events = [
        EventView(event.kind, event.event_time, str(event.token), event.worker_id, event.detail)
        for event in history.events
    ]
    return HistoryView(events, history.omitted_event_count, missing_frames, excluded_frames)
