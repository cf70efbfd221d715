"""Reads the wedge files of a run back for `run delete`: in several processes if that pays, and with a progress bar."""

import contextlib
import multiprocessing
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import TYPE_CHECKING, TypeVar

from wedgeline.archive.pool import disable_blas_threads, resolve_process_count
from wedgeline.cli.progress import show_progress
from wedgeline.protocol.status import RunStatus

if TYPE_CHECKING:
    from wedgeline.audit.export_audit import FileMapper

FILE_COST_SIZE = 4 << 20  # Opening a wedge file takes about as long as reading this many bytes.
PARALLEL_SIZE = 1 << 30  # Below this cost in bytes, starting processes takes longer than it saves.
TASK_SIZE = 128 << 20  # A process gets files with this cost in bytes at once.

_Rows = TypeVar("_Rows")


@contextlib.contextmanager
def create_file_mapper(status: RunStatus) -> Iterator["FileMapper"]:
    """Yield the `map_files` of `Run.delete`. Processes start at its first call."""
    file_cost = status.saved_bytes // max(status.wedge_count, 1) + FILE_COST_SIZE
    disable_blas_threads()
    executor = ProcessPoolExecutor(resolve_process_count("", None), multiprocessing.get_context("spawn"))

    def map_files(read_rows: Callable[[int], _Rows], wedge_indexes: Iterable[int]) -> Iterator[_Rows]:
        indexes = list(wedge_indexes)
        values: Iterator[_Rows] = map(read_rows, indexes)
        if len(indexes) * file_cost > PARALLEL_SIZE:
            values = executor.map(read_rows, indexes, chunksize=max(TASK_SIZE // file_cost, 1))
        for completed_count, value in enumerate(values, 1):
            report_progress(completed_count, len(indexes))
            yield value

    try:
        with show_progress("wedge files read back") as report_progress:
            yield map_files
    finally:
        executor.shutdown(cancel_futures=True)
