"""Exports wedges in child processes. Threads would not help: h5py holds one lock for every call into HDF5."""

import contextlib
import multiprocessing
import os
import queue
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from multiprocessing.connection import Connection
from typing import Self

from wedgeline.client.client import Client
from wedgeline.config import ClusterConfig
from wedgeline.errors import WedgelineError
from wedgeline.export.directory import ExportDirectory
from wedgeline.export.wedges import WedgeExporter, WedgeOutcome
from wedgeline.protocol.control import RunInfo
from wedgeline.protocol.limits import validate_range

DEFAULT_PROCESS_COUNT = 8
PROCESSES_PER_CORE = 2  # A process also waits for the registry, the receivers and the disk.
MAX_PROCESS_COUNT = 256

_exporter: WedgeExporter | None = None  # One in each child process.


class ExportPool:
    """The children exit at once when the pool is closed or its process dies."""

    def __init__(self, config: ClusterConfig, run_info: RunInfo, directory: ExportDirectory, job_count: int) -> None:
        context = multiprocessing.get_context("spawn")  # A client has threads, so fork is unsafe.
        self._pipe_reader, self._pipe_writer = context.Pipe(duplex=False)
        self._executor = ProcessPoolExecutor(job_count, context, exit_with_parent, (self._pipe_reader,))
        self._directory = directory
        self._arguments = (config, run_info, directory)
        self._futures: dict[Future[WedgeOutcome], int] = {}  # With the wedge index.
        # `concurrent.futures.wait` would visit every pending future for each one that ends.
        self._done_futures: queue.SimpleQueue[Future[WedgeOutcome]] = queue.SimpleQueue()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._pipe_writer.close()
        self._executor.shutdown()
        self._pipe_reader.close()

    @property
    def pending_count(self) -> int:
        return len(self._futures)

    def submit_wedge(self, wedge_index: int, frame_numbers: range) -> None:
        with block_interrupts():  # `submit` can start a child.
            future = self._executor.submit(_export_wedge, *self._arguments, wedge_index, frame_numbers)
        self._futures[future] = wedge_index
        future.add_done_callback(self._done_futures.put)

    def wait_for_outcome(self, timeout: float) -> tuple[int, WedgeOutcome | WedgelineError] | None:
        """Return the index and outcome of one wedge, or None after `timeout`."""
        try:
            future = self._done_futures.get(timeout=max(timeout, 0))
        except queue.Empty:
            return None
        wedge_index = self._futures.pop(future)
        try:
            return wedge_index, future.result()
        except WedgelineError as error:
            return wedge_index, error
        except BrokenProcessPool:
            raise WedgelineError(
                f"a process of the export to {self._directory.path} was killed; repeat the command to resume"
            ) from None


def resolve_process_count(parameter: str, count: int | None) -> int:
    if count is None:
        return min(DEFAULT_PROCESS_COUNT, PROCESSES_PER_CORE * len(os.sched_getaffinity(0)))
    validate_range(parameter, count, 1, MAX_PROCESS_COUNT)
    return count


def disable_blas_threads() -> None:
    """Importing NumPy would start one spinning thread a core in each child, which costs 1.8 CPU seconds on 32 cores."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"


@contextlib.contextmanager
def block_interrupts() -> Iterator[None]:
    """A child that starts meanwhile inherits the signal mask, so Ctrl-C during its imports prints no traceback."""
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def exit_with_parent(pipe_reader: Connection) -> None:
    def exit_at_end_of_file() -> None:
        pipe_reader.poll(None)
        os._exit(0)

    threading.Thread(target=exit_at_end_of_file, daemon=True).start()


def _export_wedge(
    config: ClusterConfig,
    run_info: RunInfo,
    directory: ExportDirectory,
    wedge_index: int,
    frame_numbers: range,
) -> WedgeOutcome:
    global _exporter
    _exporter = _exporter or WedgeExporter(Client(config), run_info, directory)
    return _exporter.export_wedge(wedge_index, frame_numbers)
