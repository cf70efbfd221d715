"""`wedgeline export`."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from cyclopts import App
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress

import wedgeline
from wedgeline.cli.common import EXIT_GAPS, ClusterFile, JsonFlag, print_json
from wedgeline.export.results import INDEX_SUFFIX, export_results
from wedgeline.units import format_size

app = App()


@contextmanager
def _show_progress() -> Iterator[Callable[[int, int], None]]:
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=Console(stderr=True), transient=True, disable=not sys.stderr.isatty()) as progress:
        task = progress.add_task("wedges", total=None)
        yield lambda completed_count, total_count: progress.update(task, completed=completed_count, total=total_count)


@app.command(name="results")
def write_results(
    run: str,
    file: Path,
    /,
    *,
    allow_incomplete: bool = False,
    cluster: ClusterFile = None,
    json: JsonFlag = False,
) -> int:
    """Write the accepted results to one file, in wedge order, and their offsets to FILE.index.json.

    Parameters
    ----------
    run
        The name of the run.
    file
        The output file. An existing one is replaced.
    allow_incomplete
        Export a run that is unfinished, lacks results or has gaps. The exit status is 3 if it has gaps.
    """
    with wedgeline.connect(cluster) as client, _show_progress() as report_progress:
        export = export_results(client.get_run(run), file, allow_incomplete, report_progress)
    if json:
        print_json(export)
    else:
        print(f"wrote {len(export.results)} results ({format_size(export.size)}) to {file}")
        if missing := export.describe_missing():
            print(f"run {run} is incomplete: {'; '.join(missing)}. The full list is in {file}{INDEX_SUFFIX}")
    return EXIT_GAPS if export.gaps else 0
