"""Runs slots in child processes. Threads would not help: h5py holds one lock for every call into HDF5."""

import contextlib
import multiprocessing
import multiprocessing.connection
import multiprocessing.resource_tracker
import os
import signal
import threading
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Generic, NamedTuple, Self, TypeVar

from wedgeline.errors import WedgelineError
from wedgeline.protocol.limits import validate_range

DEFAULT_PROCESS_COUNT = 16
PROCESSES_PER_CORE = 2  # A process also waits for the registry, the receivers and the disk.
MAX_PROCESS_COUNT = 256

_Report = TypeVar("_Report")


class SlotExit(NamedTuple):
    exit_status: int | None


class SlotPool(Generic[_Report]):
    """Each slot is a process that iterates over `iter_reports()`. It exits when the pool closes or its process dies."""

    def __init__(self, iter_reports: Callable[[], Iterator[_Report]]) -> None:
        self._iter_reports = iter_reports
        # The value is None for a forked slot, whose parent reports a failure.
        self._processes: dict[Connection, BaseProcess | None] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for connection in self._processes:
            connection.close()
        for process in filter(None, self._processes.values()):
            process.join()

    def start_slots(self, slot_count: int) -> None:
        """Each slot yields a `SlotExit` of its own."""
        for _ in range(slot_count):
            self._spawn_process(_run_slot)

    def start_slot_group(self, slot_count: int) -> None:
        """Fork the slots from one new process, because the imports of each would cost as much as 25 wedge files.

        The group yields one `SlotExit`: when all its slots have ended, or when one has died, which ends the others.
        """
        with contextlib.ExitStack() as stack:
            child_connections = []
            for _ in range(slot_count):
                connection, child_connection = multiprocessing.Pipe()
                self._processes[connection] = None
                child_connections.append(stack.enter_context(child_connection))
            if child_connections:
                self._spawn_process(_run_slot_group, child_connections)

    def _spawn_process(self, target: Callable[..., None], *arguments: object) -> None:
        context = multiprocessing.get_context("spawn")  # A client has threads, so fork is unsafe.
        multiprocessing.resource_tracker.ensure_running()  # A later start of the resource tracker would unblock SIGINT.
        connection, child_connection = context.Pipe()
        process = context.Process(target=target, args=(self._iter_reports, child_connection, *arguments))
        with child_connection, block_interrupts():
            process.start()
            self._processes[connection] = process

    def iter_events(self) -> Iterator[_Report | SlotExit]:
        """Yield events until no slot runs, or raise the `WedgelineError` that has ended a slot."""
        while self._processes:
            for connection in multiprocessing.connection.wait(self._processes):
                assert isinstance(connection, Connection)
                try:
                    event = connection.recv()
                except (EOFError, OSError):
                    process = self._processes.pop(connection)
                    connection.close()
                    if process is None:
                        continue
                    process.join()
                    event = SlotExit(process.exitcode)
                if isinstance(event, WedgelineError):
                    raise event
                yield event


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
    """A child that starts meanwhile inherits the signal mask, so Ctrl-C never makes it print a traceback."""
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def _run_slot_group(
    iter_reports: Callable[[], Iterator[object]], connection: Connection, slot_connections: list[Connection]
) -> None:
    """This process has only imported modules, so it has no client whose threads would make a fork unsafe."""

    def run_forked_slot(slot_connection: Connection) -> None:
        for other in (connection, *slot_connections):
            other.close()
        _run_slot(iter_reports, slot_connection)

    processes: dict[int, BaseProcess] = {}  # The keys are the sentinels.
    try:
        while slot_connections:
            with slot_connections.pop() as slot_connection:
                process = multiprocessing.get_context("fork").Process(target=run_forked_slot, args=(slot_connection,))
                process.start()
                processes[process.sentinel] = process
        while processes:
            for sentinel in multiprocessing.connection.wait(processes):
                assert isinstance(sentinel, int)
                (ended_process := processes.pop(sentinel)).join()
                if ended_process.exitcode:
                    raise SystemExit(1)
    finally:
        for running_process in processes.values():
            running_process.kill()
            running_process.join()
    os._exit(0)


def _run_slot(iter_reports: Callable[[], Iterator[object]], connection: Connection) -> None:
    def exit_at_end_of_file() -> None:
        connection.poll(None)
        os._exit(0)

    threading.Thread(target=exit_at_end_of_file, daemon=True).start()
    with contextlib.suppress(BrokenPipeError):  # The pool has closed.
        try:
            for report in iter_reports():
                connection.send(report)
        except WedgelineError as error:
            connection.send(error)
    os._exit(0)  # The client's threads can crash an interpreter that shuts down.
