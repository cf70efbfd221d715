"""Converts the statistics of a merge to what the page plots."""

from wedgeline.dashboard.views import MergeSeries, MergeView, PlotPoint
from wedgeline.health.indicators import NO_VALUE, Indicator, Level
from wedgeline.merging.statistics import CellDistribution, GroupStatistics, HistoryFigures, MergeStatistics
from wedgeline.units import format_count

TOTAL_LABEL = "All crystals"


def create_merge_view(run_name: str, statistics: MergeStatistics | None, error: str | None = None) -> MergeView:
    """`statistics` is the last report, if there is one. `error` is why the merge has ended early."""
    problems = [Indicator("", "Merge failed", error, Level.CRITICAL)] if error else []
    if statistics is None:
        return MergeView(run_name, problems)
    problems += [Indicator("", "Warning", warning, Level.WARNING) for warning in statistics.warnings]
    progress = statistics.runs[run_name]
    state = "stopped" if error else "final" if progress.is_drained else "following"
    shells = statistics.total.shells
    resolution = f", {shells[0].d_max:.2f} to {shells[-1].d_min:.2f} Å" if shells else ""
    results = format_count(progress.result_count, "result")
    note = f"{results} of {run_name} in {statistics.space_group}{resolution}; {state}"
    if not statistics.total.crystal_count:
        return MergeView(note, problems)
    series = [_create_series(TOTAL_LABEL, statistics.total, [point.total for point in statistics.history])]
    for name, group in statistics.groups.items():
        history = [point.groups[name] for point in statistics.history if name in point.groups]
        series.append(_create_series(name, group, history))
    return MergeView(note, problems, series)


def _create_series(label: str, group: GroupStatistics, history: list[HistoryFigures]) -> MergeSeries:
    cells = [
        f"{group.crystal_count:,}",
        f"{group.completeness:.1%}",
        f"{group.multiplicity:.1f}",
        NO_VALUE if group.cc_half is None else f"{group.cc_half:.3f}",
        _format_cell(group.cell),
    ]
    return MergeSeries(
        label,
        cells,
        [PlotPoint(point.crystal_count, point.completeness, point.multiplicity, point.cc_half) for point in history],
        [PlotPoint(shell.d_min**-2, shell.completeness, shell.multiplicity, shell.cc_half) for shell in group.shells],
    )


def _format_cell(cell: CellDistribution | None) -> str:
    if cell is None:
        return NO_VALUE
    pairs = zip(cell.mean, cell.standard_deviation, strict=True)
    return ", ".join(f"{mean:.2f}±{deviation:.2f}" for mean, deviation in pairs)
