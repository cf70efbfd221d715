"""`wedgeline merge`."""

import ctypes
from pathlib import Path
from typing import TYPE_CHECKING

from wedgeline.archive.pool import disable_blas_threads
from wedgeline.cli.common import DEFAULT_TIMEOUT, EXIT_GAPS, ClusterFile, ConnectTimeout, JsonFlag, print_json
from wedgeline.cli.source import ArchiveDirectory, GroupKeys, open_source
from wedgeline.cli.terminal import escape_text, print_table
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.labels import parse_labels
from wedgeline.units import format_count

if TYPE_CHECKING:
    from wedgeline.merging.statistics import Figures, GroupStatistics, MergeStatistics

FIGURE_NAMES = ("observations", "unique", "completeness", "multiplicity", "CC1/2")
MAX_LISTED_RUN_COUNT = 20
M_ARENA_MAX = -8  # The `mallopt` parameter in glibc's malloc.h.


def merge_runs(
    *runs: str,
    space_group: str,
    where: list[str] | None = None,
    exclude: list[str] | None = None,
    group_by: GroupKeys = None,
    follow: bool = False,
    output: Path | None = None,
    d_min: float | None = None,
    archive: ArchiveDirectory = None,
    cluster: ClusterFile = None,
    connect_timeout: ConnectTimeout = DEFAULT_TIMEOUT,
    json: JsonFlag = False,
) -> int:
    """Merge CrystFEL or DIALS results, and show completeness, multiplicity, CC1/2 and the cell.

    The exit status is 3 if results are lost, or if gaps leave wedges without a result.

    Parameters
    ----------
    runs
        The runs or stages whose results have integrated crystals.
    space_group
        A symbol such as P43212, or a number.
    where
        KEY=VALUE: merge the runs with this label, or their stages, instead of named runs. Repeat it to require more.
    exclude
        A run that --where must not select, or a shell pattern of such names. Its stages are omitted too. Repeatable.
    follow
        Report again whenever results arrive, until every run is drained, or with --where until Ctrl-C. With --json,
        each report is one line.
    output
        An MTZ file for the merged intensities. It is replaced atomically at each report.
    d_min
        The resolution limit in angstroms. The default is that of the highest observed reflection.
    """
    disable_blas_threads()
    _limit_malloc_arenas()
    # The import is not at the top, so that --help works without the extra.
    from wedgeline.merging import Merger, follow_runs

    merger = Merger(space_group, d_min)
    output_path = output and _resolve_output_path(output)
    labels, previous = parse_labels("--where", where or ()), None
    with open_source(archive, cluster, connect_timeout) as source:
        reports = follow_runs(source, runs, merger, follow, where=labels, exclude=exclude or (), group_by=group_by)
        for statistics in reports:
            if statistics == previous:
                continue
            is_drained = all(progress.is_drained for progress in statistics.runs.values())
            is_final = not follow or (is_drained and not labels)
            if output_path and (is_final or statistics.total.observation_count):
                merger.write_mtz(output_path, is_final)
            elif output_path and previous and previous.total.observation_count:
                output_path.unlink(missing_ok=True)  # It has the crystals of runs that no longer match.
            if json:
                print_json(statistics)
            else:
                _print_statistics(statistics, shows_shells=is_final or is_drained, shows_runs=bool(labels))
            previous = statistics
    return EXIT_GAPS if any(each.lost_wedges or each.blocked_wedges for each in statistics.runs.values()) else 0


def _limit_malloc_arenas() -> None:
    """Use one arena for all threads. Otherwise the arena of each prefetch thread retains freed result buffers.

    Call this before any thread starts. A C library without `mallopt`, such as musl, has no per-thread arenas.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_ARENA_MAX, 1)


def _resolve_output_path(path: Path) -> Path:
    if path.suffix.lower() != ".mtz" or (path.exists() and not path.is_file()):
        raise InvalidRequestError(f"--output is {path}, expected a regular file whose name ends in .mtz")
    if not path.resolve().parent.is_dir():
        raise InvalidRequestError(f"the directory of {path} does not exist; create it first")
    return path.resolve()


def _print_statistics(statistics: "MergeStatistics", shows_shells: bool, shows_runs: bool) -> None:
    groups = {"total": statistics.total} | {f"group {value}": group for value, group in statistics.groups.items()}
    for name, group in groups.items():
        if shows_shells and group.shells:
            print(f"{escape_text(name)}, by resolution shell")
            rows = [(f"{shell.d_max:.2f}-{shell.d_min:.2f}", *_format_figures(shell)) for shell in group.shells]
            print_table(("d (A)", *FIGURE_NAMES), rows)
            print()
    shells = statistics.total.shells
    resolution = f", {shells[0].d_max:.2f}-{shells[-1].d_min:.2f} A" if shells else ""
    result_count = sum(progress.result_count for progress in statistics.runs.values())
    print(f"{result_count} results in {statistics.space_group}{resolution}")
    if shows_runs and statistics.runs:
        print(f"from {format_count(len(statistics.runs), 'run')}: {_format_names(list(statistics.runs))}")
    print_table(
        ("", "crystals", *FIGURE_NAMES, "cell (standard deviation)"),
        [
            (name, str(group.crystal_count), *_format_figures(group), _format_cell(group))
            for name, group in groups.items()
        ],
    )
    if incomplete_names := [name for name, progress in statistics.runs.items() if not progress.is_drained]:
        print(f"more results are expected from {_format_names(incomplete_names)}")
    for warning in statistics.warnings:
        print(f"warning: {escape_text(warning)}")
    if not shows_shells:
        print()


def _format_names(names: list[str]) -> str:
    return escape_text(", ".join(names[:MAX_LISTED_RUN_COUNT]) + (", ..." if names[MAX_LISTED_RUN_COUNT:] else ""))


def _format_figures(figures: "Figures") -> tuple[str, ...]:
    return (
        str(figures.observation_count),
        str(figures.unique_count),
        f"{figures.completeness:.1%}",
        f"{figures.multiplicity:.1f}",
        "-" if figures.cc_half is None else f"{figures.cc_half:.3f}",
    )


def _format_cell(group: "GroupStatistics") -> str:
    if group.cell is None:
        return "-"
    pairs = zip(group.cell.mean, group.cell.standard_deviation, strict=True)
    return " ".join(f"{mean:.2f}({deviation:.2f})" for mean, deviation in pairs)
