"""Native threads that share the calls of one C function with their caller, such as the copies of a frame's pieces.

Rules:
- The caller claims calls like any other thread. A job therefore ends even if no thread is scheduled, or none exists.
- A job is one foreign call, so no signal handler runs during it.
- The team serves one job at a time. A second caller makes its calls alone, and waits for nobody.
- If Python objects own all memory of a job, the caller does not wait for a thread that was preempted. That thread's
  call is *late*, and the caller repeats it. The owners stay alive until the late call has ended.
- Memory without such an owner may be unmapped as soon as the job has returned, so the caller waits for every call.
  It works alone while those waits have cost more time than the threads have saved.

journal/decisions/late-pieces.md has the measurements.
"""

import ctypes
import functools
import itertools
import os
import sys
import weakref
from array import array
from collections.abc import Iterable, Sequence
from typing import Any

from wedgeline.formats.kernels.compiler import Kernel, load_kernel
from wedgeline.sender.native import team_kernels
from wedgeline.sender.native.primitives import WORD_SIZE, get_function_address, get_read_address, keep_gil, libc
from wedgeline.sender.native.team_kernels import (
    ARGUMENT_COUNT,
    FUNCTION_COLUMN,
    LATE,
    RESULT_COLUMN,
    ROW_WORD_COUNT,
    JobField,
    JobKind,
    Team,
)
from wedgeline.transport.shared_memory import get_address

MAX_THREAD_COUNT = 12  # The count includes the caller. A team has at most three quarters of the cores.
PIECE_SIZE = 256 << 10  # A call should process about this many bytes.
INITIAL_CALL_NANOSECONDS = 50_000  # A call is assumed to take this long until some have been timed.
MAX_RETAINED_CALL_COUNT = 1024  # Jobs that may be late have at most this many calls in all, which bounds their memory.
MIN_PARALLEL_COPY_SIZE = 2 << 20  # One core copies less in about the time that it takes to wake another.

# A member of an enumeration is slow to look up.
_CALL_COUNT, _MAY_BE_LATE = int(JobField.CALL_COUNT), int(JobField.MAY_BE_LATE)
_UNFINISHED_COUNT, _ROWS = int(JobField.UNFINISHED_COUNT), int(JobField.ROWS)

_calloc = ctypes.CFUNCTYPE(ctypes.c_size_t, ctypes.c_size_t, ctypes.c_size_t)(("calloc", libc))
_memcpy_with_gil = ctypes.PYFUNCTYPE(*[ctypes.c_size_t] * 4)(("memcpy", libc))

# Each job that is running or may have a late call, with its owners. Each run of a job has a key of its own.
_retained_jobs: dict[object, tuple["Job", Sequence[object] | None]] = {}
ctypes.pythonapi.Py_IncRef(ctypes.py_object(_retained_jobs))  # A late call may outlast the interpreter's modules.


class Job:
    """One call of each C function in `function_addresses`. Their arguments and results are integers or pointers.

    The calls start in their order. A job can be changed and run again while it `is_finished`.
    """

    def __init__(self, function_addresses: Sequence[int]) -> None:
        self.call_count = len(function_addresses)  # Only this many calls are made, if it is lowered.
        self.words = array("q", bytes((_ROWS + self.call_count * ROW_WORD_COUNT) * WORD_SIZE))
        self.set_column(FUNCTION_COLUMN, function_addresses)
        self.address = self.words.buffer_info()[0]

    @property
    def is_finished(self) -> bool:
        return not self.words[_UNFINISHED_COUNT]

    def set_column(self, column: int, values: Iterable[int]) -> None:
        """Set the argument at `column` in the first calls, one for each of `values`."""
        words = array("q", values)
        self.words[_ROWS + column : _ROWS + len(words) * ROW_WORD_COUNT : ROW_WORD_COUNT] = words

    def get_arguments(self, call_index: int) -> "array[int]":
        return self.words[(start := _ROWS + call_index * ROW_WORD_COUNT) : start + ARGUMENT_COUNT]

    def get_results(self) -> "array[int]":
        return self.words[_ROWS + RESULT_COLUMN :: ROW_WORD_COUNT][: self.call_count]


def load_team_kernels() -> tuple[Kernel, Kernel, Kernel]:
    return load_kernel(team_kernels.run_job), load_kernel(team_kernels.serve_jobs), load_kernel(team_kernels.copy_piece)


def release_finished_jobs() -> None:
    """Drop the owners of the jobs whose late calls have ended. Any thread may call this."""
    for key, (job, _) in _retained_jobs.copy().items():
        if job.is_finished:
            _retained_jobs.pop(key, None)


def pin_memory(exporter: Any) -> tuple[object, ...] | None:
    """Return objects that keep the memory of `exporter` valid while they live, or None if no object can.

    The creator of a mapping or of a library's buffer may free it whatever refers to it. An export of a `bytearray`
    would make its next resize fail.
    """
    array_type: Any = getattr(sys.modules.get("numpy"), "ndarray", ())  # Opaque frames do not need NumPy.
    while isinstance(exporter, array_type):
        if exporter.flags.owndata:
            return exporter, weakref.ref(exporter)  # A weak reference makes `resize` refuse, even without `refcheck`.
        exporter = exporter.base
    return (exporter,) if type(exporter) is bytes else None


class ThreadTeam:
    """Thread-safe. Its threads and its state last as long as the process."""

    def __init__(self, thread_count: int) -> None:
        self._run_job, serve_jobs, copy_piece = load_team_kernels()
        self._copy_piece_address = get_function_address(copy_piece)
        self._run_job_with_gil = keep_gil(self._run_job)
        self._address: int = _calloc(max(Team) + 1, WORD_SIZE)
        for field in (Team.JOB_POSTED, Team.JOB_FINISHED):
            libc.sem_init(ctypes.c_void_p(self._address + field * WORD_SIZE), 0, 0)
        self.fields = (ctypes.c_int64 * (max(Team) + 1)).from_address(self._address)
        self.fields[Team.MEAN_CALL_TIME] = INITIAL_CALL_NANOSECONDS
        arguments = ctypes.byref(ctypes.c_void_p()), None, serve_jobs, ctypes.c_void_p(self._address)
        for _ in range(thread_count - 1):
            libc.pthread_create(*arguments)  # At a limit on threads, the caller makes more of the calls.

    def run_job(self, job: Job, owners: Sequence[object] | None, kind: JobKind = JobKind.FIRST) -> list[int]:
        """Make the calls of `job`, and return the indexes of the late ones, which may run at any later time.

        `owners` keep all memory valid that the arguments point to. If that is None, no call is late.
        """
        retained_call_count = job.call_count
        if _retained_jobs:
            release_finished_jobs()
            retained_call_count += sum(other.call_count for other, _ in _retained_jobs.copy().values())
        key, words, run_job = object(), job.words, self._run_job_with_gil if kind is JobKind.BRIEF else self._run_job
        words[_MAY_BE_LATE] = owners is not None and retained_call_count <= MAX_RETAINED_CALL_COUNT
        # Python raises `KeyboardInterrupt` only after a call, so a job runs if and only if it has been retained.
        words[_CALL_COUNT] = words[_UNFINISHED_COUNT] = job.call_count
        _retained_jobs[key] = job, owners
        late_count = run_job(self._address, job.address, kind)
        if not words[_UNFINISHED_COUNT]:
            _retained_jobs.pop(key, None)
        return [index for index, result in enumerate(job.get_results()) if result == LATE] if late_count else []

    def create_copy_job(self, piece_count: int) -> Job:
        return Job([self._copy_piece_address] * piece_count)

    def copy_pieces(
        self,
        job: Job,
        target_address: int,
        source_addresses: Sequence[int],
        sizes: Sequence[int],
        owners: Sequence[object] | None,
        kind: JobKind = JobKind.FIRST,
    ) -> None:
        """Concatenate the pieces at `target_address`. The sources may change as soon as this has returned."""
        job.set_column(0, itertools.accumulate(sizes[:-1], initial=target_address))
        job.set_column(1, source_addresses)
        job.set_column(2, sizes)
        for index in self.run_job(job, owners, kind):
            _memcpy_with_gil(*job.get_arguments(index)[:3])


def list_piece_sizes(size: int, piece_size: int) -> list[int]:
    """Return sizes whose sum is `size`. Only the last can be less than `piece_size`."""
    piece_count, remainder = divmod(size, piece_size)
    return [piece_size] * piece_count + [remainder] * bool(remainder)


@functools.cache
def load_thread_team() -> ThreadTeam:
    """Return the team of this process. The first call starts it."""
    return ThreadTeam(min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)) * 3 // 4))


def copy_buffer(target: memoryview, source: memoryview) -> None:
    """Copy between contiguous buffers of the same size. Releases the GIL."""
    target_address, source_address = get_address(target), get_read_address(source)
    if len(source) < MIN_PARALLEL_COPY_SIZE:
        ctypes.memmove(target_address, source_address, len(source))
    else:
        addresses = range(source_address, source_address + len(source), PIECE_SIZE)
        team, sizes, pin = load_thread_team(), list_piece_sizes(len(source), PIECE_SIZE), pin_memory(source.obj)
        team.copy_pieces(team.create_copy_job(len(sizes)), target_address, addresses, sizes, pin and (pin, target.obj))


os.register_at_fork(after_in_child=load_thread_team.cache_clear)  # A fork inherits no thread.
os.register_at_fork(after_in_child=_retained_jobs.clear)
