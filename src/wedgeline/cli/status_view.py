"""The terminal layout of `wedgeline status`."""

from collections.abc import Iterable, Iterator

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from wedgeline.cli.terminal import escape_text
from wedgeline.health import indicators
from wedgeline.health.findings import LIST_LIMIT, shorten_gap_reason
from wedgeline.health.group_table import GroupTable, create_group_table
from wedgeline.health.indicators import Indicator, Level
from wedgeline.health.run_rules import format_frame_range
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.labels import format_labels
from wedgeline.protocol.status import ClusterStatus, RunStatus, WedgeState
from wedgeline.units import format_count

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


def _render_indicators(rows: Iterable[Indicator]) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_column(min_width=13, overflow="fold")
    table.add_column(min_width=14, no_wrap=True)
    table.add_column(overflow="fold")
    for indicator in rows:
        value = render_text(indicator.value, indicator.level)
        table.add_row(render_text(indicator.label), value, render_text(indicator.detail))
    return table


def _render_wedge_map(wedge_map: bytes, skipped_count: int, width: int) -> Iterator[Text]:
    """A cell shows its last state in `STATE_SYMBOLS`. A wedge without frames is drawn, but not counted, as done."""
    cell_size = -(-len(wedge_map) // (width * MAP_ROW_COUNT))
    cell_states = (wedge_map[start : start + cell_size] for start in range(0, len(wedge_map), cell_size))
    cells = [STATE_SYMBOLS[next(filter(states.__contains__, reversed(STATE_SYMBOLS)))] for states in cell_states]
    for start in range(0, len(cells), width):
        yield Text.assemble(*cells[start : start + width])
    legend = Text()
    for state in WedgeState:
        count = max(wedge_map.count(state) - skipped_count * (state == WedgeState.DONE), 0)
        legend.append(*STATE_SYMBOLS[state]).append(f" {state.name.lower()} {count:,}  ")
    if skipped_count:
        legend.append(*STATE_SYMBOLS[WedgeState.DONE]).append(f" skipped {skipped_count:,}  ")
    yield legend.append(f"({format_count(cell_size, 'wedge')} a cell)", "dim")


def _iter_run_faults(run: RunStatus) -> Iterator[Indicator]:
    exclusions = [gap for gap in run.excluded_frames if gap.reason != NON_HIT_REASON]
    for label, gaps, frame_count, level in (
        ("Gap", run.blocking_frames, run.blocking_frame_count, Level.WARNING),
        ("Overdue", run.overdue_frames, run.overdue_frame_count, Level.WARNING),
        ("Unreachable", run.lost_frames[:LIST_LIMIT], run.lost_frame_count, Level.CRITICAL),
        ("Excluded", exclusions[:LIST_LIMIT], 0, Level.NEUTRAL),
    ):
        for gap in gaps:
            yield Indicator(label, format_frame_range(gap), shorten_gap_reason(gap.reason), level)
        if frame_count > sum(gap.last_frame - gap.first_frame + 1 for gap in gaps):
            yield Indicator("", "...", f"see `wedgeline gaps {run.name}`")
    for wedge in run.failing_wedges[:LIST_LIMIT]:
        yield Indicator("Failing", f"wedge {wedge.wedge_index}", indicators.describe_failure(wedge), Level.WARNING)
    if run.failing_wedge_count > LIST_LIMIT:
        yield Indicator(
            "", "...", f"{run.failing_wedge_count - LIST_LIMIT:,} more; see `wedgeline failures {run.name}`"
        )


def _render_groups(groups: GroupTable) -> Iterator[RenderableType]:
    table = Table(box=None, padding=(0, 1), pad_edge=False)
    table.add_column(groups.columns[0], overflow="fold")
    for header in groups.columns[1:]:
        table.add_column(header, justify="right", no_wrap=True)
    for row in groups.rows:
        table.add_row(*map(render_text, row))
    yield table
    yield render_text(groups.note)


def _render_finding(prefix: str, finding: Indicator) -> Text:
    return Text.assemble(prefix, render_text(finding.value, finding.level), render_text(f": {finding.detail}"))


def render_status(cluster: ClusterStatus, run: RunStatus | None, wedge_map: bytes, width: int) -> Group:
    headline = indicators.select_headline(cluster, run)
    notices = [*([headline] if headline.detail and not headline.label else []), *indicators.list_notices(cluster, run)]
    level = indicators.describe_finding("", cluster.findings[0]).level
    parts: list[RenderableType] = [Text.assemble("Health: ", render_text(cluster.health, level))]
    parts += [_render_finding("  ", notice) for notice in notices]
    cluster_indicators = [indicators.describe_space(cluster), *indicators.list_copy_indicators(cluster, run)]
    if run is None:
        parts += ["No runs", _render_indicators(cluster_indicators)]
    else:
        finding = indicators.describe_finding("", run.findings[0])
        if indicators.find_cluster_finding(cluster, run.findings[0]):
            finding = Indicator("", finding.value, "see above", finding.level)
        parts += [
            _render_finding(f"Run {run.name} ({run.health}): ", finding),
            *([render_text(f"Labels: {format_labels(run.labels)}")] if run.labels else []),
            _render_indicators(
                [*indicators.list_run_indicators(run).values(), *cluster_indicators, *_iter_run_faults(run)]
            ),
            render_text(indicators.describe_run_details(run)),
        ]
    if run and run.groups and (groups := create_group_table(run)):
        parts += ["", *_render_groups(groups)]
    if run and wedge_map:
        parts += ["", *_render_wedge_map(wedge_map, run.skipped_wedge_count, width)]
    parts += ["", _render_indicators(indicators.list_node_indicators(cluster))]
    if other_runs := [other for other in reversed(cluster.runs) if run is None or other.name != run.name]:
        rows = [indicators.describe_finding(other.name, other.findings[0]) for other in other_runs]
        parts += ["", _render_indicators(rows)]
    return Group(*parts)
