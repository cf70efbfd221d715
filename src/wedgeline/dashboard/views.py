"""What the page gets as JSON. Numbers are formatted here, so that the page and the terminal agree."""

from collections.abc import Iterable

import msgspec
import numpy as np

from wedgeline.health import indicators
from wedgeline.health.findings import shorten_reason
from wedgeline.health.history import RECENT_SECONDS
from wedgeline.health.indicators import Indicator
from wedgeline.health.run_rules import format_frame_range
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus

GAP_PAGE_SIZE = 20


class Sample(msgspec.Struct, frozen=True):
    """One point of the trend charts."""

    sample_time: float
    values: dict[str, float | None]  # By the key of the indicator. None while a figure is unknown.


class Fault(msgspec.Struct, frozen=True):
    """A gap, a range of unreachable frames or a failing wedge."""

    wedge_index: int
    state: str  # The wedge state whose symbol marks it.
    label: str
    reason: str


class GapPage(msgspec.Struct, frozen=True):
    faults: list[Fault]
    next_frame: int | None  # The first frame of the next page, if there is one.


class RunRow(msgspec.Struct, frozen=True):
    state: Indicator
    hit_rate: str


class RunPage(msgspec.Struct, frozen=True):
    runs: list[RunRow]
    match_count: int


class RunView(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    details: str
    indicators: dict[str, Indicator]
    wedge_size: int
    frame_count: int | None
    planned_wedge_count: int
    map_states: list[int]  # The wedge map, run-length encoded.
    map_lengths: list[int]
    failures: list[Fault]
    gaps: GapPage
    unlisted_faults: str
    samples: list[Sample]


class ClusterView(msgspec.Struct, frozen=True, kw_only=True):
    headline: Indicator
    notices: list[Indicator]
    space: Indicator
    replication: Indicator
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


def create_sample(sample_time: float, cluster: ClusterStatus, run: RunStatus) -> Sample:
    values = {
        "ingest": None if run.is_recovering else run.ingest_bytes_per_second,
        "backlog": run.backlog_wedge_count,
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
        replication=indicators.describe_replication(cluster),
        nodes=indicators.list_node_indicators(cluster),
    )


def create_run_page(result: control.RunSearchResult) -> RunPage:
    rows = [
        RunRow(indicators.describe_finding(run.name, run.findings[0]), indicators.format_mean_rate(run, "hits"))
        for run in result.runs
    ]
    return RunPage(rows, result.match_count)


def create_gap_page(gaps: list[Gap], lost_frames: list[Gap], wedge_size: int, limit: int) -> GapPage:
    """Merge the lists in frame order. Each must hold more than `limit` ranges, unless it is complete."""
    entries = [(gap, "missing") for gap in gaps]
    entries += [(gap, "unreachable") for gap in lost_frames]
    entries.sort(key=lambda entry: entry[0].first_frame)
    faults = []
    for gap, condition in entries[:limit]:
        label = f"Frame{'s' * (gap.last_frame > gap.first_frame)} {format_frame_range(gap)} {condition}"
        faults.append(Fault(gap.first_frame // wedge_size, "gap", label, shorten_reason(gap.reason)))
    return GapPage(faults, entries[limit][0].first_frame if len(entries) > limit else None)


def create_run_view(run: RunStatus, wedge_map: bytes, samples: Iterable[Sample]) -> RunView:
    states = np.frombuffer(wedge_map, np.int8)
    starts = np.flatnonzero(np.diff(states, prepend=np.int8(-1)))
    gaps = [gap for gap in run.gaps if indicators.is_missing(run, gap)]
    page = create_gap_page(gaps, run.lost_frames, run.wedge_size, GAP_PAGE_SIZE)
    stop = MAX_FRAME_COUNT if page.next_frame is None else page.next_frame
    listed = msgspec.structs.replace(
        run,
        gaps=[gap for gap in gaps if gap.first_frame < stop],
        lost_frames=[gap for gap in run.lost_frames if gap.first_frame < stop],
        failing_wedges=run.failing_wedges[:GAP_PAGE_SIZE],
    )
    return RunView(
        name=run.name,
        details=indicators.describe_run_details(run),
        indicators=indicators.list_run_indicators(run),
        wedge_size=run.wedge_size,
        frame_count=run.frame_count,
        planned_wedge_count=max(indicators.count_planned_wedges(run), len(states)),
        map_states=states[starts].tolist(),
        map_lengths=np.diff(starts, append=len(states)).tolist(),
        failures=[
            Fault(wedge.wedge_index, "failing", f"Wedge {wedge.wedge_index} fails", indicators.describe_failure(wedge))
            for wedge in listed.failing_wedges
        ],
        gaps=page,
        unlisted_faults=indicators.describe_unlisted_faults(listed),
        samples=list(samples),
    )


def create_history_view(history: control.WedgeHistory, missing_frames: list[Fault]) -> HistoryView:
    events = [
        EventView(event.kind, event.event_time, str(event.token), event.worker_id, event.detail)
        for event in history.events
    ]
    return HistoryView(events, history.omitted_event_count, missing_frames)
