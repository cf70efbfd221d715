"""Native threads that share the calls of one C function with their caller, such as the copies of a frame's pieces.

Rules:
- The caller claims calls like any other thread. A job therefore ends even if no thread is scheduled, or none exists.
- A thread reads the fields of a job only after it has claimed a call. The job cannot end before that call has, so a
  thread that wakes late finds either nothing or a call of the current job.
- A job is one foreign call, so no signal handler runs during it, and no thread uses its memory after it has returned.
- The team serves one job at a time. A second caller makes its calls alone, and waits for nobody.
"""

import ctypes
import functools
import itertools
import os
import time
from array import array
from collections.abc import Iterable
from enum import IntEnum
from typing import Any

from wedgeline.formats.kernels.builder import I64, FunctionBuilder, Value
from wedgeline.formats.kernels.compiler import Kernel, load_kernel
from wedgeline.sender.native.primitives import (
    WORD_SIZE,
    allocate_words,
    call_function,
    get_field_address,
    get_function_address,
    get_read_address,
    is_success,
    keep_gil,
    libc,
    load_field,
    store_field,
    update_field,
)
from wedgeline.transport.shared_memory import get_address

MAX_THREAD_COUNT = 12  # The count includes the caller. A team has at most half of the cores.
# Waking an idle virtual CPU costs the waker 0.05 ms, and takes longer. So a thread polls for the next job before it
# sleeps: briefly, unless the callers' mean pause between jobs shows that they can hardly keep up.
SHORT_SPIN_NANOSECONDS = 100_000
LONG_SPIN_NANOSECONDS = 1_000_000
MAX_BUSY_PAUSE_SECONDS = 0.0004
PAUSE_WEIGHT = 1 / 16  # The weight of the latest pause in their mean.
# A caller that waits this long for the last calls has a thread that was preempted, so it uses one thread less. The
# team grows again by one thread in `RECOVERY_JOB_COUNT` jobs.
STALL_NANOSECONDS = 1_000_000
RECOVERY_JOB_COUNT = 32
WAKE_FAN_OUT = 2  # The caller wakes this many threads, and so does each thread that wakes.
PIECE_SIZE = 256 << 10  # A call should process about this many bytes.
MIN_PARALLEL_COPY_SIZE = 2 << 20  # One core copies less in about the time that it takes to wake another.
ARGUMENT_COUNT = 5

_calloc = ctypes.CFUNCTYPE(ctypes.c_size_t, ctypes.c_size_t, ctypes.c_size_t)(("calloc", libc))


class _Team(IntEnum):
    JOB_POSTED = 0  # This and the next are semaphores.
    JOB_FINISHED = 16
    FUNCTION = 32
    ARGUMENTS = 33
    RESULTS = 34
    CALL_COUNT = 35
    UNCLAIMED_COUNT = 36  # It may fall below zero. The next job overwrites it.
    UNFINISHED_COUNT = 37
    IS_RUNNING = 38
    WAKE_COUNT = 39  # The threads that remain to be woken. It may fall below zero too.
    SPIN_NANOSECONDS = 40


def _read_clock(code: FunctionBuilder) -> Value:
    call_function(code, libc.clock_gettime, time.CLOCK_MONOTONIC, timespec := allocate_words(code, 2))
    return load_field(timespec, 0) * 10**9 + load_field(timespec, 1)


def _acquire_semaphore(code: FunctionBuilder, team: Value, field: _Team) -> None:
    semaphore = get_field_address(team, field)
    sleep_time = _read_clock(code) + load_field(team, _Team.SPIN_NANOSECONDS)
    with code.loop_forever() as break_if:  # `sem_wait` fails if a signal interrupts it.
        break_if(is_success(call_function(code, libc.sem_trywait, semaphore)))
        with code.branch_if(_read_clock(code) >= sleep_time):
            break_if(is_success(call_function(code, libc.sem_wait, semaphore)))


def _wake_threads(code: FunctionBuilder, team: Value) -> None:
    for _ in range(WAKE_FAN_OUT):
        with code.branch_if(update_field("sub", team, _Team.WAKE_COUNT, 1) > 0):
            call_function(code, libc.sem_post, get_field_address(team, _Team.JOB_POSTED))


def _make_call(code: FunctionBuilder, function: Value, arguments: Value, results: Value, index: Value) -> None:
    row = arguments + index * (ARGUMENT_COUNT * WORD_SIZE)
    values = [code.load(get_field_address(row, column), I64) for column in range(ARGUMENT_COUNT)]
    code.store(results + index * WORD_SIZE, call_function(code, function, *values))


def _make_unclaimed_calls(code: FunctionBuilder, team: Value) -> None:
    with code.loop_forever() as break_if:
        break_if((unclaimed_count := update_field("sub", team, _Team.UNCLAIMED_COUNT, 1)) <= 0)
        function, arguments, results = (load_field(team, f) for f in (_Team.FUNCTION, _Team.ARGUMENTS, _Team.RESULTS))
        _make_call(code, function, arguments, results, load_field(team, _Team.CALL_COUNT) - unclaimed_count)
        with code.branch_if(update_field("sub", team, _Team.UNFINISHED_COUNT, 1) == 1):
            call_function(code, libc.sem_post, get_field_address(team, _Team.JOB_FINISHED))


def _serve_jobs(code: FunctionBuilder, team: Value) -> Value:
    with code.loop_forever():
        _acquire_semaphore(code, team, _Team.JOB_POSTED)
        _wake_threads(code, team)
        _make_unclaimed_calls(code, team)
    return code.create_constant(0)


def _run_job(
    code: FunctionBuilder,
    team: Value,
    function: Value,
    arguments: Value,
    results: Value,
    call_count: Value,
    wake_count: Value,
    spin_nanoseconds: Value,
) -> Value:
    """Return how many nanoseconds the caller has waited for other threads. `call_count` is at least 1."""
    with code.branch_if(update_field("xchg", team, _Team.IS_RUNNING, 1) == 1):
        with code.loop_range(0, call_count, 1) as index:
            _make_call(code, function, arguments, results, index)
        code.return_value(0)
    store_field(team, _Team.FUNCTION, function)
    store_field(team, _Team.ARGUMENTS, arguments)
    store_field(team, _Team.RESULTS, results)
    for field in (_Team.CALL_COUNT, _Team.UNFINISHED_COUNT, _Team.UNCLAIMED_COUNT):  # The last publishes the job.
        store_field(team, field, call_count)
    store_field(team, _Team.WAKE_COUNT, wake_count)
    store_field(team, _Team.SPIN_NANOSECONDS, spin_nanoseconds)
    _wake_threads(code, team)
    _make_unclaimed_calls(code, team)
    wait_start_time = _read_clock(code)
    _acquire_semaphore(code, team, _Team.JOB_FINISHED)
    store_field(team, _Team.IS_RUNNING, 0)
    return _read_clock(code) - wait_start_time


def load_team_kernels() -> tuple[Kernel, Kernel]:
    return load_kernel(_run_job), load_kernel(_serve_jobs)


class ThreadTeam:
    """Thread-safe. Its threads and its state last as long as the process."""

    def __init__(self, thread_count: int) -> None:
        self._run_job, serve_jobs = load_team_kernels()
        self._run_job_with_gil = keep_gil(self._run_job)
        self._job_end_time, self._mean_pause = 0.0, 2 * MAX_BUSY_PAUSE_SECONDS
        self._address: int = _calloc(max(_Team) + 1, WORD_SIZE)
        for field in (_Team.JOB_POSTED, _Team.JOB_FINISHED):
            libc.sem_init(ctypes.c_void_p(self._address + field * WORD_SIZE), 0, 0)
        arguments = ctypes.byref(ctypes.c_void_p()), None, serve_jobs, ctypes.c_void_p(self._address)
        # At a limit on threads, the caller makes more of the calls.
        self._native_thread_count = sum(libc.pthread_create(*arguments) == 0 for _ in range(thread_count - 1))
        self._wake_limit: float = self._native_thread_count

    def map_function(self, function: Any, *columns: Iterable[int], keeps_gil: bool = False) -> list[int]:
        """Like `map`, for a `ctypes` function whose arguments and result are integers or pointers.

        One of `columns` must be finite. The caller keeps the memory that they point to alive. `keeps_gil` suits a
        job that is shorter than the wait for the GIL that would follow it.
        """
        padding = (itertools.repeat(0),) * (ARGUMENT_COUNT - len(columns))
        arguments = array("q", list(itertools.chain.from_iterable(zip(*columns, *padding, strict=False))))
        if results := arguments[::ARGUMENT_COUNT]:
            addresses = (
                self._address,
                get_function_address(function),
                arguments.buffer_info()[0],
                results.buffer_info()[0],
            )
            run_job = self._run_job_with_gil if keeps_gil else self._run_job
            wake_count = min(round(self._wake_limit), len(results) - 1)
            self._adapt_wake_limit(run_job(*addresses, len(results), wake_count, self._choose_spin_nanoseconds()))
            self._job_end_time = time.monotonic()
        return results.tolist()

    def _adapt_wake_limit(self, wait_nanoseconds: int) -> None:
        change = -1 if wait_nanoseconds > STALL_NANOSECONDS else 1 / RECOVERY_JOB_COUNT
        self._wake_limit = min(max(self._wake_limit + change, 0), self._native_thread_count)

    def _choose_spin_nanoseconds(self) -> int:
        pause = min(time.monotonic() - self._job_end_time, 4 * MAX_BUSY_PAUSE_SECONDS)
        self._mean_pause += PAUSE_WEIGHT * (pause - self._mean_pause)
        return LONG_SPIN_NANOSECONDS if self._mean_pause < MAX_BUSY_PAUSE_SECONDS else SHORT_SPIN_NANOSECONDS


def list_piece_sizes(size: int, piece_size: int) -> list[int]:
    """Return sizes whose sum is `size`. Only the last can be less than `piece_size`."""
    piece_count, remainder = divmod(size, piece_size)
    return [piece_size] * piece_count + [remainder] * bool(remainder)


@functools.cache
def load_thread_team() -> ThreadTeam:
    """Return the team of this process. The first call starts it."""
    return ThreadTeam(min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)) // 2))


def copy_buffer(target: memoryview, source: memoryview) -> None:
    """Copy between contiguous buffers of the same size. Releases the GIL."""
    target_address, source_address = get_address(target), get_read_address(source)
    if len(source) < MIN_PARALLEL_COPY_SIZE:
        ctypes.memmove(target_address, source_address, len(source))
    else:
        targets, sources = itertools.count(target_address, PIECE_SIZE), itertools.count(source_address, PIECE_SIZE)
        load_thread_team().map_function(libc.memcpy, targets, sources, list_piece_sizes(len(source), PIECE_SIZE))


os.register_at_fork(after_in_child=load_thread_team.cache_clear)  # A fork inherits no thread.
