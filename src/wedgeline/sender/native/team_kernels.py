"""The native code of `thread_team`, which states the rules.

A thread reads a job only between its claim of a call and its decrement of `UNFINISHED_COUNT`. The claim is one
compare-and-swap of a word that holds both the job's address and the number of unclaimed calls, so a thread that is
preempted at any point continues with the job that it claimed from, whichever jobs have followed.
"""

import time
from enum import IntEnum

from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE, I8, FunctionBuilder, Value, create_vector_type
from wedgeline.sender.native.primitives import (
    WORD_SIZE,
    allocate_words,
    call_function,
    get_field_address,
    is_success,
    libc,
    load_field,
    order_loads,
    replace_field,
    store_field,
    store_uncached,
    update_field,
)

ARGUMENT_COUNT = 5
# The row of a call has its arguments, and then these.
RESULT_COLUMN, FUNCTION_COLUMN, ROW_WORD_COUNT = range(ARGUMENT_COUNT, ARGUMENT_COUNT + 3)
PENDING = -(1 << 63)  # A call's result is this until the call has finished, or has been declared `LATE`.
LATE = PENDING + 1
CALL_COUNT_BITS = 16  # An address has at most 48 bits.
# A job gets as many threads as make it shorter than the caller's pause before it, divided by this. More threads would
# hardly speed that caller up, and each costs CPU time, which a contended host then takes from the caller.
PAUSE_DIVISOR = 4
MAX_PAUSE_NANOSECONDS = 16_000_000  # A longer pause counts as this, so that a large job always gets threads.
# Waking an idle virtual CPU costs the waker 0.05 ms, and takes longer. So while the mean pause is shorter than this,
# the threads poll for the next job for this long.
POLL_NANOSECONDS = 1_000_000
# A thread that has lost its CPU while it polled competes with a process that computes. Only a sleeping thread preempts
# such a process, so it polls no more for this multiple of its absence.
ABSENCE_FACTOR = 4
MEAN_JOB_COUNT = 16  # The weight of the latest job in a mean is the inverse of this.
WAKE_FAN_OUT = 2  # The caller wakes this many threads, and so does each thread that wakes.
# A call is late if it has not finished this long, plus twice the time of one call, after the caller's last call.
MIN_GRACE_NANOSECONDS = 20_000
MAX_BALANCE_NANOSECONDS = 100_000_000  # `Team.BALANCE` stays within this distance of zero.
RECOVERY_DIVISOR = 8  # A caller that works alone adds its time, divided by this, to `Team.BALANCE`.
COPY_STEP = 4 * CACHE_LINE_SIZE


class Team(IntEnum):
    JOB_POSTED = 0  # This and the next are semaphores.
    JOB_FINISHED = 16
    CLAIMS = 32  # The address of the latest job, followed by `CALL_COUNT_BITS` bits that count its unclaimed calls.
    WAKE_COUNT = 48  # The threads that remain to be woken. It may fall below zero.
    SLEEPING_COUNT = 49  # The threads that wait for `JOB_POSTED`, less those for which it has been posted.
    POLLING_COUNT = 50
    POLLING_LIMIT = 51
    IS_RUNNING = 64  # The caller that has set this owns the remaining fields, whose times are in nanoseconds.
    JOB_END_TIME = 65
    MEAN_PAUSE = 66
    MEAN_CALL_TIME = 67  # This is CPU time.
    BALANCE = 68  # The time that other threads have saved the callers who wait for them, less those waits.
    THREAD_COUNT = 69  # The threads besides the caller that the latest `JobKind.FIRST` was to get.


class JobKind(IntEnum):
    FIRST = 0  # The first job after a pause of the caller.
    FOLLOW_UP = 1  # It gets as many threads as the previous job.
    BRIEF = 2  # It keeps the GIL and wakes no thread, because it is shorter than a wait for either.


class JobField(IntEnum):
    CALL_COUNT = 0
    MAY_BE_LATE = 1  # If this is 0, the caller waits for every call.
    HAS_RETURNED = 2
    JOIN_TARGET = 3  # This and the next two are for `join_output`.
    JOIN_CAPACITY = 4  # A call that gives up sets it to 0, so that the others do not wait too.
    JOIN_TIMEOUT = 5
    UNFINISHED_COUNT = 16
    ROWS = 24


def _read_clock(code: FunctionBuilder, clock: int = time.CLOCK_MONOTONIC) -> Value:
    call_function(code, libc.clock_gettime, clock, timespec := allocate_words(code, 2))
    return load_field(timespec, 0) * 10**9 + load_field(timespec, 1)


def _acquire_semaphore(code: FunctionBuilder, team: Value, field: Team) -> None:
    with code.loop_forever() as break_if:  # `sem_wait` fails if a signal interrupts it.
        break_if(is_success(call_function(code, libc.sem_wait, get_field_address(team, field))))


def _wake_threads(code: FunctionBuilder, team: Value) -> None:
    for _ in range(WAKE_FAN_OUT):
        sleeping_count = load_field(team, Team.SLEEPING_COUNT)
        with (
            code.branch_if((sleeping_count > 0) & (update_field("sub", team, Team.WAKE_COUNT, 1) > 0)),
            code.branch_if(replace_field(team, Team.SLEEPING_COUNT, sleeping_count, sleeping_count - 1)),
        ):
            call_function(code, libc.sem_post, get_field_address(team, Team.JOB_POSTED))


def _count_unclaimed_calls(claims: Value) -> Value:
    return claims & (1 << CALL_COUNT_BITS) - 1


def _get_row(job: Value, index: Value) -> Value:
    return get_field_address(job, JobField.ROWS) + index * (ROW_WORD_COUNT * WORD_SIZE)


def _make_unclaimed_calls(code: FunctionBuilder, team: Value) -> Value:
    """Return the number of calls that this thread has made. Each call also gets its job as a last argument."""
    call_count = code.create_variable(0)
    with code.loop_forever() as break_if:
        break_if(_count_unclaimed_calls(claims := load_field(team, Team.CLAIMS)) == 0)
        with code.branch_if(replace_field(team, Team.CLAIMS, claims, claims - 1)):
            job = claims >> CALL_COUNT_BITS
            row = _get_row(job, load_field(job, JobField.CALL_COUNT) - _count_unclaimed_calls(claims))
            arguments = [load_field(row, column) for column in range(ARGUMENT_COUNT)]
            result = call_function(code, load_field(row, FUNCTION_COLUMN), *arguments, job)
            replace_field(row, RESULT_COLUMN, PENDING, result)
            is_awaited = load_field(job, JobField.MAY_BE_LATE) == 0
            with code.branch_if((update_field("sub", job, JobField.UNFINISHED_COUNT, 1) == 1) & is_awaited):
                call_function(code, libc.sem_post, get_field_address(team, Team.JOB_FINISHED))
            call_count.increment(1)
    return call_count


def serve_jobs(code: FunctionBuilder, team: Value) -> Value:
    """Never returns. A thread that falls asleep just as a job is posted misses only that job."""
    resume_time = code.create_variable(0)
    with code.loop_forever():
        _make_unclaimed_calls(code, team)
        is_idle, now = code.create_variable(1), code.create_variable(_read_clock(code))
        is_needed = update_field("add", team, Team.POLLING_COUNT, 1) < load_field(team, Team.POLLING_LIMIT)
        end_time = now + POLL_NANOSECONDS
        with code.loop_while(lambda: is_needed & (is_idle == 1) & (now >= resume_time) & (now < end_time)):
            call_function(code, libc.sched_yield)  # Polling takes no time from a thread that has work.
            absence = _read_clock(code) - now
            now.increment(absence)
            with code.branch_if(absence > POLL_NANOSECONDS):
                resume_time.assign(now + ABSENCE_FACTOR * code.select_minimum(absence, MAX_PAUSE_NANOSECONDS))
            is_idle.assign((_count_unclaimed_calls(load_field(team, Team.CLAIMS)) == 0).extend())
        update_field("sub", team, Team.POLLING_COUNT, 1)
        with code.branch_if(is_idle == 1):
            update_field("add", team, Team.SLEEPING_COUNT, 1)
            _acquire_semaphore(code, team, Team.JOB_POSTED)
            _wake_threads(code, team)
    return code.create_constant(0)


def _update_mean(code: FunctionBuilder, team: Value, field: Team, value: Value) -> None:
    store_field(team, field, (load_field(team, field) * (MEAN_JOB_COUNT - 1) + value) // MEAN_JOB_COUNT)


def _plan_threads(code: FunctionBuilder, team: Value, call_count: Value) -> None:
    """Set how many threads take part in this job, and whether they poll after it."""
    pause = code.select_minimum(_read_clock(code) - load_field(team, Team.JOB_END_TIME), MAX_PAUSE_NANOSECONDS)
    _update_mean(code, team, Team.MEAN_PAUSE, code.select_minimum(pause, 2 * POLL_NANOSECONDS))
    is_polling = (mean_pause := load_field(team, Team.MEAN_PAUSE)) < POLL_NANOSECONDS
    work = call_count * load_field(team, Team.MEAN_CALL_TIME)
    thread_count = PAUSE_DIVISOR * work // (code.select(is_polling, mean_pause, pause) + 1)
    store_field(team, Team.THREAD_COUNT, thread_count := code.select_minimum(thread_count, call_count - 1))
    store_field(team, Team.POLLING_LIMIT, code.select(is_polling, thread_count, 0))


def _finish_job(code: FunctionBuilder, team: Value, job: Value, grace_end_time: Value) -> Value:
    """Wait for the calls of other threads or declare them late, and return the number of late ones."""
    with code.loop_while(
        lambda: (load_field(job, JobField.UNFINISHED_COUNT) > 0) & (_read_clock(code) < grace_end_time)
    ):
        pass
    with code.branch_if(load_field(job, JobField.MAY_BE_LATE) == 0):
        _acquire_semaphore(code, team, Team.JOB_FINISHED)
    late_count = code.create_variable(0)
    with (
        code.branch_if(load_field(job, JobField.UNFINISHED_COUNT) > 0),
        code.loop_range(0, load_field(job, JobField.CALL_COUNT), 1) as index,
    ):
        late_count.increment(replace_field(_get_row(job, index), RESULT_COLUMN, PENDING, LATE).extend())
    update_field("xchg", job, JobField.HAS_RETURNED, 1)
    return late_count


def run_job(code: FunctionBuilder, team: Value, job: Value, kind: Value) -> Value:
    """Return the number of late calls. `job` has at least one call, and its `UNFINISHED_COUNT` counts them all."""
    call_count, is_awaited = load_field(job, JobField.CALL_COUNT), load_field(job, JobField.MAY_BE_LATE) == 0
    store_field(job, JobField.HAS_RETURNED, 0)
    store_field(job, JobField.JOIN_TIMEOUT, MIN_GRACE_NANOSECONDS + 4 * load_field(team, Team.MEAN_CALL_TIME))
    with code.loop_range(0, call_count, 1) as index:
        store_field(_get_row(job, index), RESULT_COLUMN, PENDING)
    has_team = replace_field(team, Team.IS_RUNNING, 0, 1)
    is_alone = has_team ^ 1 | is_awaited & (load_field(team, Team.BALANCE) < 0)
    serving_team = code.select(is_alone, allocate_words(code, max(Team) + 1), team)
    with code.branch_if_else(is_alone) as (if_alone, otherwise):
        with if_alone:  # No other thread knows this team.
            for field in Team:
                store_field(serving_team, field, 0)
            call_function(code, libc.sem_init, get_field_address(serving_team, Team.JOB_FINISHED), 0, 0)
        with otherwise, code.branch_if(kind != int(JobKind.BRIEF)):
            with code.branch_if(kind == int(JobKind.FIRST)):
                _plan_threads(code, team, call_count)
            wake_count = load_field(team, Team.THREAD_COUNT) - load_field(team, Team.POLLING_COUNT)
            store_field(team, Team.WAKE_COUNT, wake_count)
    store_field(serving_team, Team.CLAIMS, job << CALL_COUNT_BITS | call_count)
    _wake_threads(code, serving_team)
    start_cpu_time = _read_clock(code, time.CLOCK_THREAD_CPUTIME_ID)
    own_call_count = _make_unclaimed_calls(code, serving_team)
    cpu_time = _read_clock(code, time.CLOCK_THREAD_CPUTIME_ID) - start_cpu_time
    call_time, wait_start_time = cpu_time // code.select_maximum(own_call_count, 1), _read_clock(code)
    store_field(serving_team, Team.WAKE_COUNT, 0)
    late_count = _finish_job(code, serving_team, job, wait_start_time + MIN_GRACE_NANOSECONDS + 2 * call_time)
    with code.branch_if(has_team):
        end_time = _read_clock(code)
        store_field(team, Team.JOB_END_TIME, end_time)
        with code.branch_if((kind == int(JobKind.FIRST)) & (own_call_count > 0)):
            _update_mean(code, team, Team.MEAN_CALL_TIME, call_time)
        with code.branch_if(is_awaited):
            saved_time = (call_count - own_call_count) * call_time - (end_time - wait_start_time)
            balance = load_field(team, Team.BALANCE) + code.select(is_alone, cpu_time // RECOVERY_DIVISOR, saved_time)
            balance = code.select_minimum(balance, MAX_BALANCE_NANOSECONDS)
            store_field(team, Team.BALANCE, code.select_maximum(balance, -MAX_BALANCE_NANOSECONDS))
        store_field(team, Team.IS_RUNNING, 0)
    return late_count


def copy_piece(
    code: FunctionBuilder, target: Value, source: Value, size: Value, _: Value, __: Value, job: Value
) -> Value:
    """Copy `size` bytes, but write none that were read after `job` had returned, when the source may have changed.

    A late thread therefore writes at most `COPY_STEP` more bytes, and those equal the bytes that the target has.
    """
    offset, line_type = code.create_variable(0), create_vector_type(I8, CACHE_LINE_SIZE)
    line_offsets = range(0, COPY_STEP, CACHE_LINE_SIZE)

    def return_if_late() -> None:
        order_loads(code)
        code.return_if(load_field(job, JobField.HAS_RETURNED) != 0, LATE)

    with code.loop_while(lambda: offset < size):
        has_lines = (target + offset & CACHE_LINE_SIZE - 1 == 0) & (offset + COPY_STEP <= size)
        with code.branch_if_else(has_lines, is_likely=True) as (if_lines, otherwise):
            with if_lines:
                lines = [code.load(source + offset + line_offset, line_type) for line_offset in line_offsets]
                return_if_late()
                for line_offset, line in zip(line_offsets, lines, strict=True):
                    store_uncached(target + offset + line_offset, line)
                offset.increment(COPY_STEP)
            with otherwise:
                byte = code.load(source + offset, I8)
                return_if_late()
                code.store(target + offset, byte)
                offset.increment(1)
    return size


def join_output(code: FunctionBuilder, index: Value, _1: Value, _2: Value, _3: Value, _4: Value, job: Value) -> Value:
    """Copy the output of the call at `index` to `JOIN_TARGET`, after the outputs of all earlier calls.

    Each of those calls has the address of its output as its second argument, and returns the size. Return that size,
    or `LATE` if one of them has failed or takes too long, or if the output would exceed `JOIN_CAPACITY`.
    """
    deadline = _read_clock(code) + load_field(job, JobField.JOIN_TIMEOUT)
    end_offset, size = code.create_variable(0), code.create_variable(0)
    with code.loop_range(0, index + 1, 1) as other_index:
        with code.loop_forever() as break_if:
            code.return_if(load_field(job, JobField.JOIN_CAPACITY) == 0, LATE)
            size.assign(load_field(_get_row(job, other_index), RESULT_COLUMN))
            break_if(size != PENDING)
            break_if(_read_clock(code) > deadline)
        end_offset.increment(size)
        with code.branch_if((size < 0) | (end_offset > load_field(job, JobField.JOIN_CAPACITY))):
            store_field(job, JobField.JOIN_CAPACITY, 0)
            code.return_value(LATE)
    target = load_field(job, JobField.JOIN_TARGET) + end_offset - size
    return copy_piece(code, target, load_field(_get_row(job, index), 1), size, _3, _4, job)
