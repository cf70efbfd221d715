"""Writes the accepted results of a run to one file, in wedge order."""

from collections.abc import Callable
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.client.run import Run, format_gaps
from wedgeline.errors import IncompleteRunError
from wedgeline.export.files import replace_atomically, write_json
from wedgeline.protocol.records import format_ranges, iter_ranges
from wedgeline.protocol.status import Gap

INDEX_SUFFIX = ".index.json"


class ExportedResult(msgspec.Struct, frozen=True):
    """`offset` and `size` locate the part of the output file that came from this wedge."""

    wedge_index: int
    offset: int
    size: int
    token: int
    worker_id: str
    counters: dict[str, int]


class ResultExport(msgspec.Struct, kw_only=True):
    """The content of the index file."""

    run_name: str
    is_finished: bool
    wedge_count: int
    missing_wedges: list[tuple[int, int]]  # First and last, inclusive.
    gaps: list[Gap]
    size: int = 0
    results: list[ExportedResult] = []

    def describe_missing(self) -> list[str]:
        """Return one phrase for each reason why the export is incomplete."""
        wedges = format_ranges(range(first, last + 1) for first, last in self.missing_wedges)
        phrases = [
            "" if self.is_finished else "it is not finished",
            wedges and f"wedges {wedges} have no result",
            format_gaps(self.gaps) and f"frames {format_gaps(self.gaps)} are missing",
        ]
        return [phrase for phrase in phrases if phrase]


def export_results(
    run: Run,
    output_path: Path,
    allow_incomplete: bool = False,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
) -> ResultExport:
    """Replace `output_path` with the concatenated results, and `output_path` + `INDEX_SUFFIX` with their offsets."""
    status = run.get_status()
    entries = sorted(run.list_accepted_results(), key=lambda entry: entry.wedge_index)
    missing_wedges = BitMap(range(status.wedge_count)) - BitMap(entry.wedge_index for entry in entries)
    export = ResultExport(
        run_name=run.name,
        is_finished=status.is_finished,
        wedge_count=status.wedge_count,
        missing_wedges=[(indexes[0], indexes[-1]) for indexes in iter_ranges(missing_wedges)],
        gaps=status.gaps,
    )
    if (missing := export.describe_missing()) and not allow_incomplete:
        raise IncompleteRunError(
            f"run {run.name} is incomplete: {'; '.join(missing)}. Pass --allow-incomplete to export what exists"
        )
    index_path = output_path.with_name(output_path.name + INDEX_SUFFIX)
    with replace_atomically(output_path) as temporary_path, temporary_path.open("xb") as output_file:
        for result in run.read_results(entries):
            size = output_file.write(result.payload)
            export.results.append(
                ExportedResult(result.wedge_index, export.size, size, result.token, result.worker_id, result.counters)
            )
            export.size += size
            report_progress(len(export.results), len(entries))
        index_path.unlink(missing_ok=True)  # A crash between the two renames must not leave a stale index.
    write_json(index_path, export)
    return export
