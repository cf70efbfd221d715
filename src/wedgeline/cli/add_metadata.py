"""`wedgeline run add-metadata`: store the values of a timing system from a CSV file."""

from collections.abc import Sequence
from pathlib import Path

from wedgeline.cli.common import ClusterFile, JsonFlag, RunName, Timeout, print_json
from wedgeline.cli.terminal import escape_text
from wedgeline.client.added_metadata import ChunkStore
from wedgeline.client.client import Client
from wedgeline.config import load_config
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.metadata_csv import CsvOptions, DecimalSeparator, read_csv_chunks
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.units import format_count


def add_metadata(
    run: RunName,
    file: Path,
    /,
    *,
    frame_column: str | None = None,
    frame_offset: int = 0,
    first_frame: int | None = None,
    decimal_separator: DecimalSeparator | None = None,
    text: Sequence[str] = (),
    encoding: str = CsvOptions.encoding,
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Store values for each frame, such as laser states and delays. It stores the whole file or nothing.

    Parameters
    ----------
    file
        CSV with a header of keys, and a row for each frame. An empty cell is a value that has not come.
    frame_column
        The column that numbers the frames. Default: frame_number or frame.
    frame_offset
        The value that this column has for frame 0, such as 1 or the first pulse id.
    first_frame
        The file has no such column, and its rows are consecutive frames from this number on.
    decimal_separator
        Needed only if the file does not show it.
    text
        A key whose cells stay text, even if they look like numbers. Repeat the option for each such key.
    encoding
        The encoding of the file, such as utf-16 or cp1252.
    """
    if first_frame is not None and (frame_column is not None or frame_offset):
        raise InvalidRequestError(
            "--first-frame is for a file without frame numbers; omit --frame-column and --frame-offset"
        )
    with Client(load_config(cluster)) as client:
        info = client.get_run(run, timeout).info
        options = CsvOptions(frame_column, frame_offset, first_frame, decimal_separator, text, encoding)
        chunks = read_csv_chunks(file, options)
        ChunkStore(client.registry, client.records, info).add_chunks(chunks, timeout)
    value_counts: dict[str, int] = {}
    for chunk in chunks:
        for key, column in chunk.columns.items():
            value_counts[key] = value_counts.get(key, 0) + len(column) - column.count(None)
    first, last = chunks[0].first_frame, chunks[-1].first_frame + chunks[-1].frame_count - 1
    if json:
        print_json({"first_frame": first, "last_frame": last, "value_counts": value_counts})
    else:
        counts = ", ".join(f"{format_count(count, 'value')} of {key}" for key, count in value_counts.items())
        print(escape_text(f"run {run} has the file's values for frames {first}-{last}: {counts}"))
