"""Writes the accepted results of a run to one file, in wedge order."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
from pyroaring import BitMap

from wedgeline.client.run import Run, format_gaps
from wedgeline.errors import IncompleteRunError
from wedgeline.export.intervals import format_intervals, list_intervals
from wedgeline.formats.crystfel import InvalidStreamError, StreamJoiner
from wedgeline.protocol.status import Gap
from wedgeline.storage.atomic_file import replace_atomically

INDEX_SUFFIX = ".index.json"
ResultFormat = Literal["raw", "crystfel"]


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
    chunk_count: int | None = None  # Set for a CrystFEL stream.
    results: list[ExportedResult] = []

    def describe_missing(self) -> list[str]:
        """Return one phrase for each reason why the export is incomplete."""
        wedges = format_intervals(self.missing_wedges)
        phrases = [
            "" if self.is_finished else "it is not finished",
            wedges and f"wedges {wedges} have no result",
            format_gaps(self.gaps) and f"frames {format_gaps(self.gaps)} are missing",
        ]
        return [phrase for phrase in phrases if phrase]


def export_results(
    run: Run,
    output_path: Path,
    output_format: ResultFormat = "raw",
    allow_incomplete: bool = False,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
) -> ResultExport:
    """Replace `output_path` with the joined results, and `output_path` + `INDEX_SUFFIX` with their offsets."""
    status = run.get_status()
    entries = sorted(run.list_accepted_results(), key=lambda entry: entry.wedge_index)
    missing_wedges = BitMap(range(status.wedge_count)) - BitMap(entry.wedge_index for entry in entries)
    export = ResultExport(
        run_name=run.name,
        is_finished=status.is_finished,
        wedge_count=status.wedge_count,
        missing_wedges=list_intervals(missing_wedges),
        gaps=status.gaps,
    )
    if (missing := export.describe_missing()) and not allow_incomplete:
        raise IncompleteRunError(
            f"run {run.name} is incomplete: {'; '.join(missing)}. Pass --allow-incomplete to export what exists"
        )
    joiner = StreamJoiner() if output_format == "crystfel" else None
    if joiner and not entries:
        raise InvalidStreamError(f"run {run.name} has no result, so there is no geometry for a CrystFEL stream")
    index_path = Path(f"{output_path}{INDEX_SUFFIX}")
    with replace_atomically(output_path) as temporary_path, temporary_path.open("xb") as output_file:
        for result in run.read_results(entries):
            try:
                size = output_file.write(joiner.add_stream(result.payload) if joiner else result.payload)
            except InvalidStreamError as error:
                raise InvalidStreamError(
                    f"the result of wedge {result.wedge_index} cannot be part of one CrystFEL stream: {error}; "
                    "reprocess the run, or export it with --format raw"
                ) from None
            export.results.append(
                ExportedResult(result.wedge_index, export.size, size, result.token, result.worker_id, result.counters)
            )
            export.size += size
            report_progress(len(export.results), len(entries))
        index_path.unlink(missing_ok=True)  # A crash between the two renames must not leave a stale index.
    export.chunk_count = joiner.chunk_count if joiner else None
    with replace_atomically(index_path) as temporary_path:
        temporary_path.write_bytes(msgspec.json.encode(export) + b"\n")
    return export
