"""The terminal layout of `wedgeline status`."""

from collections.abc import Iterable, Iterator

import numpy as np
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from wedgeline.cli.terminal import escape_text
from wedgeline.dashboard import summary
from wedgeline.dashboard.summary import Indicator, Level, format_count
from wedgeline.protocol.status import ClusterStatus, RunStatus, WedgeState

LIST_LIMIT = 5
MAP_ROW_COUNT = 4
LEVEL_STYLES = {
    Level.NEUTRAL: "bold",
    Level.GOOD: "bold cyan",
    Level.WARNING: "bold yellow",
    Level.CRITICAL: "bold red",
}
# A cell of the map stands for several wedges, and shows the state among them that comes last here.
STATE_SYMBOLS = {
    WedgeState.DONE: ("#", "blue"),
    WedgeState.FILLING: (".", "dim"),
    WedgeState.READY: ("o", "default"),
    WedgeState.LEASED: (">", "bold yellow"),
    WedgeState.GAP: ("x", "bold magenta"),
    WedgeState.FAILING: ("!", "bold red"),
}


def render_text(text: str, level: Level | None = None) -> Text:
    return Text(escape_text(text), LEVEL_STYLES[level] if level else "")


def _render_indicators(indicators: Iterable[Indicator]) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_column(min_width=13, overflow="fold")
    table.add_column(min_width=14, no_wrap=True)
    table.add_column(overflow="fold")
    for indicator in indicators:
        value = render_text(indicator.value, indicator.level)
        table.add_row(render_text(indicator.label), value, render_text(indicator.detail))
    return table


def _render_wedge_map(wedge_map: bytes, width: int) -> Iterator[Text]:
    states = np.frombuffer(wedge_map, np.uint8)
    cell_size = -(-len(states) // (width * MAP_ROW_COUNT))
    ranks = np.argsort(list(STATE_SYMBOLS)).astype(np.uint8)[states]
    symbols = list(STATE_SYMBOLS.values())
    cells = [symbols[rank] for rank in np.maximum.reduceat(ranks, range(0, len(states), cell_size))]
    for start in range(0, len(cells), width):
        yield Text.assemble(*cells[start : start + width])
    legend = Text()
    for state in WedgeState:
        legend.append(*STATE_SYMBOLS[state]).append(f" {state.name.lower()} {wedge_map.count(state):,}  ")
    yield legend.append(f"({format_count(cell_size, 'wedge')} a cell)", "dim")


def _iter_run_faults(run: RunStatus) -> Iterator[Indicator]:
    failed_gaps = [gap for gap in run.gaps if not gap.is_pending]
    for label, gaps, level in (("Gap", failed_gaps, Level.WARNING), ("Unreachable", run.lost_frames, Level.CRITICAL)):
        for gap in gaps[:LIST_LIMIT]:
            yield Indicator(label, summary.format_frame_range(gap), gap.reason[: summary.REASON_LENGTH_LIMIT], level)
    if max(len(failed_gaps), len(run.lost_frames)) > LIST_LIMIT:
        yield Indicator("", "...", f"see `wedgeline gaps {run.name}`")
    for wedge in run.failing_wedges[:LIST_LIMIT]:
        yield Indicator("Failing", f"wedge {wedge.wedge_index}", summary.describe_failure(wedge), Level.WARNING)
    if run.failing_wedge_count > LIST_LIMIT:
        yield Indicator("", "...", f"{run.failing_wedge_count - LIST_LIMIT:,} more; see `wedgeline history RUN WEDGE`")


def render_status(cluster: ClusterStatus, run: RunStatus | None, wedge_map: bytes, width: int) -> Group:
    parts: list[RenderableType] = [render_text(f"Problem: {problem}", Level.CRITICAL) for problem in cluster.problems]
    cluster_indicators = [summary.describe_space(cluster), summary.describe_replication(cluster)]
    if run is None:
        parts += ["No runs", _render_indicators(cluster_indicators)]
    else:
        verdict = summary.assess_run(run)
        value = render_text(verdict.value, verdict.level)
        parts += [
            Text.assemble(f"Run {run.name}: ", value, render_text(f" ({verdict.detail})")),
            _render_indicators(
                [*summary.list_run_indicators(run).values(), *cluster_indicators, *_iter_run_faults(run)]
            ),
            render_text(summary.describe_run_details(run)),
        ]
    if wedge_map:
        parts += ["", *_render_wedge_map(wedge_map, width)]
    parts += ["", _render_indicators(summary.list_node_indicators(cluster))]
    if other_runs := [other for other in reversed(cluster.runs) if run is None or other.name != run.name]:
        parts += ["", _render_indicators(map(summary.assess_run, other_runs))]
    return Group(*parts)
